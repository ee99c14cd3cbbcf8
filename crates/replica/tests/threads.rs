//! Replicas on their own threads, with real files and clocks, joined by channels.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{
    Bucket, CertifiedPage, Directories, Directory, Hash, Layout, OrganizerId, PageNumber, Places,
    RecordFormat, RelayId, Round, Settings, Shard,
};
use lantern_replica::{
    Config, Error, Event, Placing, Proposal, Refusal, Replica, Role, Witness, found,
};
use rand::SeedableRng;
use tempfile::TempDir;

type Channel<T> = (mpsc::Sender<T>, mpsc::Receiver<T>);

struct Group {
    local: Local,
    root: TempDir,
    replicas: Vec<Option<Replica>>,
    events: Channel<(RelayId, Event)>,
    round: Round,
}

impl Group {
    fn found(replicas: u8) -> Self {
        Self::found_with(replicas, |_| {})
    }

    fn found_with(replicas: u8, edit: impl FnOnce(&mut Directory)) -> Self {
        let settings = Settings {
            buckets: 2,
            shards: 1,
            replicas,
            pace: 2,
            round_ms: 200,
            ..Settings::sized_for(6, 1_000)
        };
        let addresses = vec![Default::default(); usize::from(replicas) + 1];
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut local = founding::local(settings, &addresses, &[2], &mut rng).unwrap();
        let mut first = (*local.directory).clone();
        edit(&mut first);
        local.directory = first.sign(&local.federation).unwrap();
        let mut group = Self {
            round: Round(0),
            replicas: addresses.iter().map(|_| None).collect(),
            local,
            root: TempDir::new().unwrap(),
            events: mpsc::channel(),
        };
        for id in group.ids() {
            found(&group.dir(id), &group.local.directory, Shard(0)).unwrap();
            group.start(id);
        }
        group
    }

    fn ids(&self) -> Vec<RelayId> {
        self.local.directory.replicas(Shard(0)).to_vec()
    }

    fn dir(&self, id: RelayId) -> std::path::PathBuf {
        self.root.path().join(id.to_string())
    }

    fn replica(&self, id: RelayId) -> &Replica {
        self.replicas[usize::from(id.0)].as_ref().unwrap()
    }

    fn start(&mut self, me: RelayId) {
        let config = Config {
            dir: self.dir(me),
            bookmark: Some(self.root.path().join(format!("run/{me}"))),
            shard: Shard(0),
            me,
            identity: Arc::new(self.local.relays[usize::from(me.0)].clone()),
            directories: Directories::new(self.local.directory.clone()).unwrap(),
        };
        let events = self.events.0.clone();
        let replica = Replica::start(config, move |event| _ = events.send((me, event)));
        self.replicas[usize::from(me.0)] = Some(replica.unwrap());
    }

    fn stop(&mut self, id: RelayId) {
        self.replicas[usize::from(id.0)] = None;
    }

    /// The relay that has no replica has seen nothing.
    fn answer_as_witness(&self, from: RelayId, me: RelayId, message: &[u8]) {
        let directories = Directories::new(self.local.directory.clone()).unwrap();
        let answers = Witness::default().handle(&directories, Shard(0), from, message);
        for (to, message) in answers.into_iter().flatten() {
            self.events
                .0
                .send((me, Event::Send { to, message }))
                .unwrap();
        }
    }

    fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !done(self) {
            assert!(Instant::now() < deadline, "the group made no progress");
            let first = self.events.1.recv_timeout(Duration::from_millis(20));
            for (from, event) in first.into_iter().chain(self.events.1.try_iter()) {
                match event {
                    Event::Send { to, message } => {
                        if let Some(replica) = &self.replicas[usize::from(to.0)] {
                            replica.deliver(from, message);
                        } else if !self.ids().contains(&to) {
                            self.answer_as_witness(from, to, &message);
                        }
                    }
                    Event::Fatal(error) => panic!("{error}"),
                    _ => {}
                }
            }
        }
    }

    /// Proposes until every running replica holds `pages` pages.
    fn publish(&mut self, pages: u64) {
        let mut proposed = Instant::now();
        self.run_until(|group| {
            let running = || group.replicas.iter().flatten();
            if proposed.elapsed() > Duration::from_millis(20)
                && running().all(|r| r.status().next_page.0 < pages)
            {
                let now = group.local.directory.settings.round_at(now_ms());
                let round = (group.round.next()).clamp(Round(now.0 - 5), Round(now.0 + 8));
                (proposed, group.round) = (Instant::now(), round);
                running().for_each(|replica| _ = replica.propose(group.proposal(group.round)));
            }
            running().all(|replica| replica.archive().pages().end >= pages)
        });
    }

    fn proposal(&self, round: Round) -> Proposal {
        let settings = &self.local.directory.settings;
        let bytes = usize::from(settings.pace) * usize::from(settings.column_bytes);
        Proposal {
            round,
            directory: 1,
            columns: vec![vec![round.0 as u8; bytes].into(); 2],
            attestation: None,
            placing: Some(Placing {
                places: Places::new(0, vec![false; settings.pace.into()]),
                is_repeated: false,
            }),
        }
    }

    /// The head after `pages` pages, if the replica can serve them all. They must verify and chain.
    fn head(&self, id: RelayId, pages: u64) -> Option<Hash> {
        let archive = self.replica(id).archive();
        (0..pages).try_fold(Hash::default(), |previous, number| {
            let page =
                CertifiedPage::decode(archive.page(Bucket(1), PageNumber(number)).ok()?).unwrap();
            assert_eq!(page.page.header.previous, previous);
            Some(page.verify(&self.local.directory).unwrap())
        })
    }
}

#[test]
fn every_group_size_publishes_and_comes_back_from_a_full_stop() {
    for size in [1, 3, 5] {
        let mut group = Group::found(size);
        group.publish(3);
        let head = group.head(group.ids()[0], 3).unwrap();
        group.ids().into_iter().for_each(|id| group.stop(id));
        fs::remove_dir_all(group.root.path().join("run")).unwrap();
        group.ids().into_iter().for_each(|id| group.start(id));
        group.publish(12);
        for id in group.ids() {
            assert_eq!(group.head(id, 3), Some(head));
            assert!(group.head(id, 12).is_some());
        }
    }
}

#[test]
fn a_bare_majority_goes_on_after_its_processes_restart() {
    let mut group = Group::found(3);
    group.publish(2);
    group.ids().into_iter().for_each(|id| group.stop(id));
    let majority = group.ids().split_off(1);
    majority.iter().for_each(|&id| group.start(id));
    group.publish(8);
    assert!(group.head(majority[0], 8).is_some());
}

#[test]
fn a_wiped_replica_and_a_damaged_archive_are_refilled_from_peers() {
    let mut group = Group::found(5);
    group.publish(80);
    let [wiped, damaged, witness, ..] = group.ids()[..] else {
        unreachable!()
    };
    let head = group.head(witness, 80).unwrap();
    group.stop(wiped);
    fs::remove_dir_all(group.dir(wiped)).unwrap();
    group.start(wiped);
    assert_eq!(group.replica(wiped).status().role, Role::Recovering);
    let segment = group.dir(damaged).join("0.pages");
    let file = fs::File::options().write(true).open(segment).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0xAA; 5_000], 30_000).unwrap();
    assert_eq!(group.head(damaged, 80), None);
    group.run_until(|group| {
        [wiped, damaged]
            .iter()
            .all(|&id| group.head(id, 80) == Some(head))
    });
    let counts = |group: &Group, id| {
        let status = group.replica(id).status();
        (status.missing_pages, status.repaired_pages > 0)
    };
    group
        .run_until(|group| [wiped, damaged].map(|id| counts(group, id)) == [(0, false), (0, true)]);
}

#[test]
fn bad_requests_get_typed_refusals() {
    let mut group = Group::found(1);
    group.publish(1);
    let id = group.ids()[0];
    // `propose` judges by the status, which follows the archive by a moment.
    group.run_until(|group| group.replica(id).status().next_page.0 > 0);
    let replica = group.replica(id);
    assert_eq!(
        replica.propose(group.proposal(Round(1))),
        Err(Refusal::StaleRound)
    );
    assert_eq!(
        replica.propose(Proposal {
            columns: Vec::new(),
            ..group.proposal(group.round.next())
        }),
        Err(Refusal::Malformed)
    );
    let again = found(&group.dir(id), &group.local.directory, Shard(0));
    assert!(matches!(again, Err(Error::AlreadyFounded(_))));
}

#[test]
fn pages_of_another_federation_are_refused_even_without_their_log() {
    let mut group = Group::found(1);
    group.publish(2);
    let (id, ours) = (group.ids()[0], group.local.directory.clone());
    group.stop(id);
    fs::remove_file(group.dir(id).join("log")).unwrap();
    let addresses = vec![Default::default(); 2];
    let other = founding::local(ours.settings.clone(), &addresses, &[2], &mut rand::rng());
    let check = |first| {
        lantern_replica::check_folder(&group.dir(id), &Directories::new(first).unwrap(), Shard(0))
    };
    assert!(matches!(
        check(other.unwrap().directory),
        Err(Error::OtherFederation(_))
    ));
    check(ours).unwrap();
}

/// Rounds are as large as a city's, and new ones come once a second.
#[test]
#[ignore = "a measurement, which holds 1.5 GB of files"]
fn a_wiped_disk_catches_up_at_the_light_pace() {
    const PAGES: u64 = 200;
    for uplink_mbit in [Some(1_000), None] {
        let mut group = Group::found_with(6, |it| {
            it.settings.set_columns(RecordFormat::Revised, 204);
            it.lay_out(1, 1).unwrap();
            it.set_layout(Layout::new([(OrganizerId(0), 1_620)]).unwrap());
            it.settings.uplink_mbit = uplink_mbit;
        });
        (1..=4).for_each(|part| group.publish(part * PAGES / 4));
        let (first, last) = (group.ids()[0], group.ids()[5]);
        let round = group.replica(first).archive().certified(PageNumber(0));
        let bits = 8 * round.unwrap().bytes() as u64;
        for is_wiped in [false, true, true, true] {
            group.run_until(|it| it.local.directory.settings.round_at(now_ms()) > it.round);
            let end = |it: &Group| it.replica(first).archive().pages().end;
            let (pages, started, mut waits) = (end(&group), Instant::now(), Vec::new());
            if is_wiped {
                group.stop(last);
                fs::remove_dir_all(group.dir(last)).unwrap();
                group.start(last);
            }
            let mut proposed = None;
            group.run_until(|it| {
                let round = it.local.directory.settings.round_at(now_ms());
                if let Some((_, at)) = proposed.take_if(|(before, _)| end(it) > *before) {
                    waits.push(Instant::elapsed(&at));
                }
                if proposed.is_none() && round.0 >= it.round.0 + 5 {
                    (it.round, proposed) = (round, Some((end(it), Instant::now())));
                    (it.replicas.iter().flatten())
                        .for_each(|to| _ = to.propose(it.proposal(round)));
                }
                let status = it.replica(last).status();
                status.current
                    && status.missing_pages == 0
                    && waits.len() >= if is_wiped { 1 } else { 8 }
            });
            waits.sort();
            let mbit = u64::from(is_wiped) * pages * bits / started.elapsed().as_micros() as u64;
            let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
            println!(
                "uplink {uplink_mbit:?}: old pages at {mbit} Mbit/s, new in {median:.0?}, at worst {worst:.0?}"
            );
            assert_eq!(
                group.head(last, pages).unwrap(),
                group.head(first, pages).unwrap()
            );
        }
    }
}
