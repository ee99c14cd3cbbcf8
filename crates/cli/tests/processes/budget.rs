//! A budget above zero, on relay processes and the product's agent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lantern_agent::{Agent, AlertId, Audience, Draft, Enrolment, Lock, Options, State};
use lantern_audit as audit;
use lantern_budget::Terms;
use lantern_cluster::{Cluster, Plan};
use lantern_notification::Pair;
use lantern_phone::Client;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Bucket, Budget, Directories, Hash, PageNumber, Round, SignedDirectory};
use lantern_relay::operate::Status;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::time::sleep;

const FULL_PACE: u16 = 8;
const RELAYS: usize = 7;
const MEMBERS: u32 = 1000;
const DEADLINE: Duration = Duration::from_secs(90);

struct Federation {
    agents: Vec<Agent>,
    directory: SignedDirectory,
    cluster: Cluster,
    root: TempDir,
}

/// Eight buckets carry so little that only a large ε lets a load stand out of the noise. This one
/// gives a noise scale of one unit.
fn loud_budget() -> Budget {
    Budget {
        cap_epsilon: u32::MAX,
        sum_rounds: 4,
        ..Budget::new(2_000_000)
    }
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + DEADLINE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

impl Federation {
    /// Both organizers have every member. No agent runs yet.
    fn start(budget: Budget) -> Self {
        let mut plan = Plan::small(2);
        let settings = &mut plan.settings;
        (settings.round_ms, settings.pace, settings.budget) = (400, FULL_PACE, Some(budget));
        plan.relays = RELAYS;
        plan.lanes.fill(FULL_PACE);
        let root = crate::support::folder();
        let mut cluster = Cluster::found(env!("CARGO_BIN_EXE_lantern"), root.path(), plan).unwrap();
        cluster.start_all().unwrap();
        cluster.wait_for_pages(DEADLINE).unwrap();
        Self {
            agents: Vec::new(),
            directory: cluster.federation().directory.clone(),
            cluster,
            root,
        }
    }

    async fn start_agents(&mut self) {
        let directories = Directories::new(self.directory.clone()).unwrap();
        for (index, identity) in self.cluster.federation().organizers.iter().enumerate() {
            let (dir, lock) = (
                self.root.path().join(format!("agent-{index}")),
                Lock::key([0; 32]),
            );
            let new = !dir.exists();
            if new {
                Agent::create(&dir, identity, &directories, &lock).unwrap();
            }
            let agent = Agent::start(&dir, &lock, Options::default()).await.unwrap();
            let device = identity.public_key().0.as_slice().try_into().unwrap();
            let enrolment = |member: u32| Enrolment {
                id: member.to_string(),
                pair: Pair::from_shared_secret(
                    &[1; 32],
                    Hash::of(&[&member.to_be_bytes()]).0,
                    &device,
                    now_ms(),
                ),
            };
            if new {
                agent
                    .enrol((0..MEMBERS).map(enrolment).collect())
                    .await
                    .unwrap();
            }
            self.agents.push(agent);
        }
    }

    async fn stop_agents(&mut self) {
        for agent in self.agents.drain(..) {
            agent.stop().await;
        }
    }

    /// A personal text claims one unit for each recipient.
    async fn send(&self, organizer: usize, recipients: u32) -> AlertId {
        let draft = Draft {
            to: Audience::People((0..recipients).map(|id| id.to_string()).collect()),
            text: format!("{{{{id}}}}: {}", "The vote is tonight. ".repeat(6)),
            merge: true,
            ..Draft::default()
        };
        self.agents[organizer].send(draft).await.unwrap().alert
    }

    async fn until_saved(&self, organizer: usize, alert: AlertId) {
        let state = async || self.agents[organizer].alert(alert).await.unwrap().state;
        until("the alert is saved", async || state().await == State::Saved).await;
    }

    fn round(&self) -> Round {
        self.directory.settings.round_at(now_ms())
    }

    fn clients(&self) -> impl Iterator<Item = Client> {
        let running =
            (self.directory.relays.iter()).filter(|r| self.cluster.pid(r.id.0.into()).is_some());
        running.map(|relay| Client::new(relay, Duration::from_secs(2)))
    }

    /// The noisy sums that the running relays know between them.
    fn sums(&self) -> BTreeMap<Round, i64> {
        let status = |mut client: Client| {
            serde_json::from_slice::<Status>(&client.get("/v1/status").ok()?).ok()
        };
        (self.clients().filter_map(status))
            .flat_map(|status| status.noisy_sums)
            .collect()
    }

    /// The columns of each of a bucket's pages since `from`, by round.
    fn paces(&self, bucket: u16, from: Round) -> BTreeMap<Round, u16> {
        let read = |mut client: Client| {
            let mut pages = Vec::new();
            let end = client.head(Bucket(bucket)).ok()?.next;
            while (pages.len() as u64) < end {
                pages.extend(
                    client
                        .pages(Bucket(bucket), PageNumber(pages.len() as u64), 100)
                        .ok()?,
                );
            }
            Some(pages)
        };
        let pages = self.clients().find_map(read).unwrap_or_default();
        let paces = pages
            .iter()
            .map(|it| (it.page.header.round, it.page.columns().len() as u16));
        paces.filter(|(round, _)| *round >= from).collect()
    }

    /// Waits for three new pages in a row of four columns, in every third round.
    async fn until_at_rest(&self) {
        let from = self.round();
        let resting = |run: &[(Round, u16)]| {
            (0..)
                .step_by(3)
                .zip(run)
                .all(|(gap, page)| *page == (Round(run[0].0.0 + gap), 4))
        };
        until("the pace rests", async || {
            Vec::from_iter(self.paces(0, from)).windows(3).any(resting)
        })
        .await;
    }

    async fn until_at_full_pace(&self) {
        let from = self.round();
        until("the pace is full", async || {
            self.paces(0, from).values().any(|pace| *pace == FULL_PACE)
        })
        .await;
    }
}

#[tokio::test]
async fn a_surge_lifts_every_shard_and_is_counted_once_although_a_relay_on_duty_dies() {
    let mut federation = Federation::start(loud_budget());
    federation.start_agents().await;
    federation.until_at_rest().await;

    let lone = federation.send(1, 1).await;
    federation.until_saved(1, lone).await;
    let spending = federation.agents[1].status().await.unwrap().budget.unwrap();
    assert_eq!(spending.lifetime, 0.0);

    let from = federation.round();
    let surge = federation.send(0, MEMBERS).await;
    let next = Terms::of(&federation.directory)
        .unwrap()
        .attempt(Round(from.0 + 4 - from.0 % 4));
    sleep(Duration::from_millis(
        next.close_ms.saturating_sub(now_ms() + 50),
    ))
    .await;
    federation.cluster.kill(next.relays[0].0.into()).unwrap();
    federation.until_saved(0, surge).await;
    federation.until_at_rest().await;

    // One death loses at most one instalment, of at most 484 units. The next one, of 242, alone buys
    // 484 columns, which is 7.5 a page over two periods.
    for bucket in [0, 2, 4, 6] {
        let highest = federation.paces(bucket, from).into_values().max().unwrap();
        assert!((FULL_PACE - 1..=FULL_PACE).contains(&highest), "{highest}");
    }
    let spending = federation.agents[0].status().await.unwrap().budget.unwrap();
    assert_eq!(spending.lifetime, 2.0 * 968.0);
    let counted: i64 = federation.sums().values().sum();
    assert!((484 - 60..968 + 60).contains(&counted), "{counted}");
}

#[tokio::test]
async fn without_sums_the_pace_is_full() {
    let mut federation = Federation::start(loud_budget());
    federation.until_at_full_pace().await;
    federation.start_agents().await;
    federation.until_at_rest().await;
    federation.stop_agents().await;
    federation.until_at_full_pace().await;
}

#[tokio::test]
async fn a_surge_goes_on_after_every_relay_has_crashed() {
    let mut federation = Federation::start(loud_budget());
    federation.start_agents().await;
    federation.until_at_rest().await;
    let surge = federation.send(0, 600).await;
    let counted = |federation: &Federation| federation.sums().values().sum::<i64>();
    until("the surge is counted", async || counted(&federation) > 520).await;
    (0..RELAYS).for_each(|relay| federation.cluster.kill(relay).unwrap());
    federation.cluster.start_all().unwrap();
    until("the sums are back", async || counted(&federation) > 400).await;
    federation.until_saved(0, surge).await;
}

#[tokio::test]
async fn work_past_the_cap_claims_nothing_and_still_drains() {
    let mut federation = Federation::start(Budget {
        cap_epsilon: 10,
        ..loud_budget()
    });
    federation.start_agents().await;
    federation.until_at_rest().await;
    let first = federation.send(0, 40).await;
    federation.stop_agents().await;
    federation.start_agents().await;
    let second = federation.send(0, 20).await;
    federation.until_saved(0, first).await;
    federation.until_saved(0, second).await;
    let spending = federation.agents[0].status().await.unwrap().budget.unwrap();
    assert_eq!(spending.lifetime, 10.0);
}

/// Each trial gives 1,000 notifications to one of two times, and reads the public sums. A relay
/// crashes in every trial. Alerts are cancelled once claimed, since only the claims show.
async fn audit_real_runs(epsilon_milli: u32, trials: u32) -> f64 {
    const HALF_ROUNDS: u64 = 8;
    let mut federation = Federation::start(Budget {
        epsilon_milli,
        sum_rounds: 2,
        ..loud_budget()
    });
    federation.start_agents().await;
    until("a sum is open", async || !federation.sums().is_empty()).await;
    let settings = federation.directory.settings.clone();
    let reach = |round| {
        sleep(Duration::from_millis(
            settings
                .round_start_ms(Round(round))
                .saturating_sub(now_ms()),
        ))
    };
    let (mut rng, mut scores) = (StdRng::seed_from_u64(1), [Vec::new(), Vec::new()]);
    for _ in 0..trials {
        let (world, victim) = (rng.random_range(0..2), rng.random_range(0..RELAYS));
        let start = (federation.round().0 + 2).next_multiple_of(2);
        for half in 0..2 {
            reach(start + half * HALF_ROUNDS - 1).await;
            if half == world as u64 {
                let alert = federation.send(world, MEMBERS).await;
                federation.agents[world].cancel(alert).await.unwrap();
            }
        }
        sleep(Duration::from_millis(rng.random_range(0..2000))).await;
        federation.cluster.kill(victim).unwrap();
        federation.cluster.start(victim).unwrap();
        reach(start + 2 * HALF_ROUNDS).await;
        // Instalments halve, and so do the weights.
        let weigh = |(round, sum): (&Round, &i64)| {
            let offset = round.0 - start;
            let sign = if offset < HALF_ROUNDS { -1.0 } else { 1.0 };
            sign * *sum as f64 / f64::from(1 << (offset % HALF_ROUNDS / 2))
        };
        let sums = federation.sums();
        scores[world].push(
            sums.range(Round(start)..Round(start + 2 * HALF_ROUNDS))
                .map(weigh)
                .sum(),
        );
    }
    audit::lower_bound([&scores[0], &scores[1]], 0.05)
}

#[tokio::test]
#[ignore = "takes half an hour"]
async fn real_runs_stay_under_epsilon_one() {
    let bound = audit_real_runs(1000, 220).await;
    println!("lower bound {bound:.2}");
    assert!(bound <= 1.0);
}

#[tokio::test]
#[ignore = "takes half an hour"]
async fn real_runs_with_a_fiftieth_of_the_noise_are_caught() {
    let bound = audit_real_runs(50_000, 220).await;
    println!("lower bound {bound:.2}");
    assert!(bound > 1.0);
}
