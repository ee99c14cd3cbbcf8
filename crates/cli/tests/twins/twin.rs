//! One `lantern org run`, with a long roster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use lantern_agent::http::Client;
use lantern_agent::{
    Accepted, Agent, AlertStatus, Audience, Draft, Enrolment, Lock, Options, Person, Status,
};
use lantern_cluster::{Cluster, within};
use lantern_notification::Pair;
use lantern_protocol::{Directory, Shard, clock};

use crate::host::Host;
use crate::support::{PASSPHRASE, create_agent};
use crate::{PEOPLE, TIMEOUT};

pub struct Twin {
    client: Client,
    /// When each offer that has been seen left, and how long after the middle of the round before.
    offers_ms: BTreeSet<(u64, u64)>,
}

/// Makes the folder of the cluster's `nth` organizer, with everyone enrolled.
#[tokio::main]
pub async fn create(cluster: &Cluster, nth: usize, root: &Path) -> PathBuf {
    let dir = root.join(format!("twin-{nth}"));
    create_agent(cluster, nth, &dir);
    let options = Options {
        key_delay: None,
        ..Options::default()
    };
    let agent = Agent::start(&dir, &Lock::passphrase(PASSPHRASE), options).await;
    let (agent, ids) = (agent.unwrap(), || (0..PEOPLE).map(|it| it.to_string()));
    let people = ids().map(|id| Person {
        id,
        ..Person::default()
    });
    agent.upsert(people.collect()).await.unwrap();
    let device = cluster.federation().organizers[nth].public_key().0;
    let device = device[..].try_into().unwrap();
    let enrolments = ids().map(|id| Enrolment {
        id,
        pair: Pair::from_shared_secret(&rand::random(), rand::random(), &device, clock::now_ms()),
    });
    agent.enrol(enrolments.collect()).await.unwrap();
    agent.stop().await;
    dir
}

impl Twin {
    /// Returns once its start's work is done.
    pub fn start(host: &mut Host, dir: &Path) -> Self {
        host.start_agent(dir);
        let is_offering = |it: &Client| it.get("status", &()).is_ok_and(|it: Status| it.offering);
        let client = within(TIMEOUT, || Client::open(dir).ok().filter(is_offering));
        Self {
            client: client.expect("the agent never offered"),
            offers_ms: BTreeSet::new(),
        }
    }

    pub fn status(&self) -> Status {
        self.client.get("status", &()).unwrap()
    }

    pub fn send(&self, draft: Draft) -> Accepted {
        self.client.post("alerts", &draft).unwrap()
    }

    pub fn has_saved(&self, it: &Accepted) -> bool {
        let path = format!("alerts/{}", it.alert);
        self.client.get::<AlertStatus>(&path, &()).unwrap().saved == it.recipients
    }

    /// How long an urgent alert to one person takes to be saved.
    pub fn time_lone_alert(&self) -> Duration {
        let began = Instant::now();
        let accepted = self.send(Draft {
            to: Audience::People(vec!["1".into()]),
            urgent: true,
            text: "Gas leak. Leave now.".into(),
            ..Draft::default()
        });
        while !self.has_saved(&accepted) && began.elapsed() < TIMEOUT {
            sleep(Duration::from_millis(500));
        }
        began.elapsed()
    }

    /// Notes each shard's last offer.
    pub fn note_offers(&mut self, directory: &Directory) {
        let half_ms = u64::from(directory.settings.round_ms) / 2;
        for (shard, it) in (0..).map(Shard).zip(self.status().traffic.shards) {
            let left_ms = it.offer_ms.expect("every shard has had an offer");
            let round = directory.next_page_round(shard, left_ms - 3 * half_ms);
            let due_ms = directory.offer_time_ms(shard, round);
            self.offers_ms
                .insert((left_ms, (left_ms + half_ms).saturating_sub(due_ms)));
        }
    }

    /// Those of the median offer, and of the slowest tenth.
    pub fn offer_times_ms(&self) -> [u64; 2] {
        let mut times_ms = Vec::from_iter(self.offers_ms.iter().map(|it| it.1));
        times_ms.sort_unstable();
        [5, 9].map(|tenths| times_ms[times_ms.len() * tenths / 10])
    }
}
