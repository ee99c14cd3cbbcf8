//! The half that faces relays, against relays that lie.

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::committee::{Duty, DutyError, Seats};
use lantern_protocol::{
    CertifiedReceipt, ColumnHash, Directories, PageNumber, RelayId, Round, Selection, Settings,
    Shard,
};
use lantern_round::{Invite, Task, ToAgent, ToRelay};
use lantern_sending::{
    Downlink, Follower, Invites, LinkState, Links, Now, Output, Rejection, Transport,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::receipts::receipt;

const SHARD: Shard = Shard(1);
const ROUND: Round = Round(1000);

struct Relays {
    keys: Local,
    directories: Directories,
    rng: StdRng,
}

impl Relays {
    fn new() -> Self {
        Self::with(Selection::Committee)
    }

    fn with(selection: Selection) -> Self {
        let settings = Settings {
            selection: Some(selection),
            ..Settings::sized_for(12, 1000)
        };
        let mut rng = StdRng::seed_from_u64(1);
        let addresses = Vec::from_iter((0..12).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let keys = founding::local(settings, &addresses, &[2], &mut rng).unwrap();
        let directories = Directories::new(keys.directory.clone()).unwrap();
        Self {
            keys,
            directories,
            rng,
        }
    }

    fn duty(&self, round: Round, leader: usize) -> Duty {
        let directory = &self.keys.directory;
        let leader = directory.replicas(SHARD)[leader];
        let mut helpers = directory.candidates(SHARD, round);
        helpers.retain(|relay| *relay != leader);
        let seats = Seats([leader, helpers[0], helpers[1], helpers[2]]);
        Duty {
            shard: SHARD,
            round,
            directory: 1,
            seats,
            columns: directory.settings.pace,
        }
    }

    fn offer_ms(&self) -> u64 {
        self.keys.directory.offer_time_ms(SHARD, ROUND)
    }

    fn follower(&self) -> Follower {
        Follower::new(SHARD, self.keys.organizers[0].public_key())
    }

    fn agent(&self) -> Invites {
        Invites::new(
            self.keys.organizers[0].public_key(),
            self.keys.directory.settings.shards,
            Round(0),
        )
    }

    /// It arrives a second before the offer time of [`ROUND`].
    fn invite(
        &self,
        agent: &mut Invites,
        from: RelayId,
        task: Task,
        wait_ms: u16,
    ) -> Result<(), Rejection> {
        agent.handle_invite(
            (from, 0),
            Invite { task, wait_ms },
            &self.directories,
            self.offer_ms() - 1000,
        )
    }

    fn receipt(&self, number: u64, signers: usize) -> CertifiedReceipt {
        receipt(&self.keys, SHARD, number, signers)
    }

    /// The replicas that are newly asked, and from which page. One that is only watched has none.
    fn asked(&mut self, follower: &mut Follower, now_ms: u64) -> Vec<(RelayId, Option<u64>)> {
        let directory = &self.keys.directory;
        let linked = directory.replicas(SHARD).iter().copied();
        let frames = follower.poll_switch(
            linked,
            &mut Downlink::default(),
            &directory.settings,
            now_ms,
            &mut self.rng,
        );
        Vec::from_iter(frames.into_iter().filter_map(|(relay, frame)| match frame {
            ToRelay::Follow { from, .. } => Some((relay, from.map(|page| page.0))),
            ToRelay::Watch { .. } => Some((relay, None)),
            _ => None,
        }))
    }
}

#[test]
fn only_a_helper_of_a_lawful_committee_can_invite() {
    let relays = Relays::new();
    let (duty, agent) = (relays.duty(ROUND, 0), &mut relays.agent());
    let Seats([leader, a, b, _]) = duty.seats;
    let rota = Task::Rota {
        shard: SHARD,
        round: ROUND,
        directory: 1,
        lanes: 2,
    };
    let far = relays.duty(Round(ROUND.0 + 9), 0);
    for (from, task, rejection) in [
        (leader, Task::Committee(duty), Rejection::WrongRole),
        (leader, rota, Rejection::WrongRole),
        (
            a,
            Task::Committee(Duty {
                seats: Seats([leader, a, b, b]),
                ..duty
            }),
            DutyError::WrongSeats.into(),
        ),
        (
            a,
            Task::Committee(Duty { columns: 3, ..duty }),
            DutyError::WrongSize.into(),
        ),
        (
            a,
            Task::Committee(Duty {
                directory: 2,
                ..duty
            }),
            DutyError::WrongDirectory.into(),
        ),
        (far.seats.0[1], Task::Committee(far), Rejection::Misdated),
        (far.seats.0[2], Task::Committee(far), Rejection::Untimely),
    ] {
        assert_eq!(relays.invite(agent, from, task, 0), Err(rejection));
    }
    assert_eq!(relays.invite(agent, a, Task::Committee(duty), 0), Ok(()));
    assert_eq!(
        relays.invite(agent, a, Task::Committee(duty), 0),
        Err(Rejection::Repeated)
    );
    assert!(agent.poll(&relays.directories, relays.offer_ms()).is_none());
}

#[test]
fn a_round_is_answered_once_and_one_helper_cannot_move_the_time() {
    let relays = Relays::new();
    for lie_ms in [0, u16::MAX] {
        let (duty, agent) = (relays.duty(ROUND, 0), &mut relays.agent());
        for (seat, wait_ms) in [(1, lie_ms), (2, 1000)] {
            relays
                .invite(agent, duty.seats.0[seat], Task::Committee(duty), wait_ms)
                .unwrap();
        }
        assert_eq!(agent.next_due_ms(), Some(relays.offer_ms() - 10));
        assert!(agent.poll(&relays.directories, relays.offer_ms()).is_some());
        let rival = relays.duty(ROUND, 1);
        for helper in rival.seats.helpers() {
            relays
                .invite(agent, *helper, Task::Committee(rival), 0)
                .unwrap();
        }
        assert!(agent.poll(&relays.directories, relays.offer_ms()).is_none());
    }
}

#[test]
fn receipts_count_only_in_order_and_from_a_majority_and_silence_moves_on() {
    let mut relays = Relays::new();
    let follower = &mut relays.follower();
    let [(first, None), (second, None), (third, None)] = relays.asked(follower, 0)[..] else {
        panic!("three replicas are asked for the newest");
    };
    follower.handle_offer(Round(8));
    let mut takes = |receipt, from| follower.handle_receipt(&receipt, from, &relays.directories, 0);
    let mut replaced = relays.receipt(8, 4);
    replaced.receipt.buckets[0] = [ColumnHash([1; 16])].into_iter().collect();
    assert!(takes(relays.receipt(2, 4), first));
    assert!(
        takes(relays.receipt(7, 4), second),
        "one replica started the agent far back"
    );
    assert!(!takes(relays.receipt(7, 4), first) && !takes(relays.receipt(9, 4), first));
    assert!(!takes(relays.receipt(8, 3), first) && !takes(replaced, first));
    assert_eq!(relays.asked(follower, 1000), []);
    let others = relays.asked(follower, 10_000);
    assert!(matches!(others[..], [(_, Some(8)), (_, None), (_, None)]));
    assert!(
        others[..2]
            .iter()
            .all(|(relay, _)| ![first, second, third].contains(relay))
    );
    assert!(
        relays
            .asked(follower, 1_000_000)
            .iter()
            .all(|(_, from)| from.is_none())
    );
}

#[test]
fn a_receipt_that_does_not_follow_its_number_is_asked_of_the_other_replica() {
    let mut relays = Relays::new();
    let follower = &mut relays.follower();
    let [(first, _), (second, _), _] = relays.asked(follower, 0)[..] else {
        panic!("three replicas are asked");
    };
    follower.handle_offer(Round(3));
    follower.handle_published(PageNumber(2), second, &relays.keys.directory.settings, 0);
    assert!(follower.handle_receipt(&relays.receipt(2, 4), first, &relays.directories, 100));
    follower.handle_published(PageNumber(9), first, &relays.keys.directory.settings, 100);
    assert_eq!(relays.asked(follower, 1000), []);

    follower.handle_published(PageNumber(3), second, &relays.keys.directory.settings, 2000);
    assert_eq!(relays.asked(follower, 2199), []);
    assert_eq!(
        relays.asked(follower, 2200),
        [(second, Some(3)), (first, None)]
    );

    // A lie takes the place back, and skips nothing.
    follower.handle_published(
        PageNumber(u64::MAX),
        first,
        &relays.keys.directory.settings,
        2200,
    );
    assert!(follower.handle_receipt(&relays.receipt(3, 4), second, &relays.directories, 2300));
    assert_eq!(relays.asked(follower, 2499), [], "a receipt has just come");
    assert_eq!(
        relays.asked(follower, 2500),
        [(first, Some(4)), (second, None)]
    );
}

#[test]
fn a_replica_that_drips_out_old_receipts_is_left() {
    let mut relays = Relays::new();
    let mut asked = |lag: u64| {
        let (follower, mut asked) = (&mut relays.follower(), Vec::new());
        for (number, now_ms) in (0..10).zip((0..).step_by(2000)) {
            asked.extend(relays.asked(follower, now_ms));
            follower.handle_offer(Round(number + 1 + lag));
            for (relay, _) in &asked[asked.len() - 3..] {
                follower.handle_receipt(
                    &relays.receipt(number, 4),
                    *relay,
                    &relays.directories,
                    now_ms,
                );
            }
        }
        asked.len()
    };
    assert_eq!((asked(0), asked(5)), (3, 15));
}

#[test]
fn on_a_rota_she_blames_her_own_clock_only_if_a_receipt_bears_the_leader_out() {
    let relays = Relays::with(Selection::Rota);
    let (leader, agent) = (
        relays.keys.directory.replicas(SHARD)[0],
        &mut relays.agent(),
    );
    let far = Task::Rota {
        shard: SHARD,
        round: Round(ROUND.0 + 30),
        directory: 1,
        lanes: 2,
    };
    for (page, rejection) in [
        (ROUND.0 - 2, Rejection::Misdated),
        (ROUND.0 + 28, Rejection::Untimely),
    ] {
        agent.handle_receipt(&relays.receipt(page, 4));
        assert_eq!(relays.invite(agent, leader, far, 0), Err(rejection));
    }
}

struct Linked;

impl Transport for Linked {
    fn is_linked(&self, _: RelayId) -> bool {
        true
    }

    fn state(&self, _: RelayId) -> LinkState {
        LinkState::default()
    }

    fn counts(&self) -> (usize, usize) {
        (12, 12)
    }
}

/// The leader names rounds as far ahead as she allows, and asks for her offer after `wait_ms`. If that
/// raced the lease's sync, it could measure her disk, which her alerts also use.
#[test]
fn a_rotas_leader_cannot_time_her_disk_by_its_invites() {
    let mut relays = Relays::with(Selection::Rota);
    let (directory, start_ms) = (relays.keys.directory.clone(), relays.offer_ms());
    let mut offers_ms = |sync_ms: u64, wait_ms: u16| {
        let now = |steady_ms| Now {
            unix_ms: start_ms + steady_ms,
            steady_ms,
        };
        let (key, all) = (relays.keys.organizers[0].public_key(), &relays.directories);
        let mut links = Links::new(key, all.clone(), (Round(0), None), now(0));
        let (mut sync, mut offers_ms) = (None, Vec::new());
        for ms in 0..60_000 {
            if ms % 12_000 == 0 {
                let task = Task::Rota {
                    shard: SHARD,
                    round: directory.next_round(SHARD, start_ms + ms + 9_000),
                    directory: 1,
                    lanes: 2,
                };
                let invite = ToAgent::Invite(Invite { task, wait_ms });
                links.handle_frame(directory.replicas(SHARD)[0], invite, &Linked, now(ms));
            }
            if let Some((through, _)) = sync.take_if(|(_, done_ms)| *done_ms <= ms) {
                links.handle_lease(through);
            }
            while links.poll(&Linked, now(ms), &mut relays.rng) {}
            while let Some(output) = links.next_output() {
                match output {
                    Output::Lease(through) => _ = sync.get_or_insert((through, ms + sync_ms)),
                    Output::Offer(..) => offers_ms.push(ms),
                    _ => {}
                }
            }
        }
        offers_ms
    };
    for wait_ms in [15, 100, 1500] {
        let quick = offers_ms(1, wait_ms);
        assert_eq!(quick.len(), 5);
        for sync_ms in [10, 200, 30_000] {
            assert_eq!(offers_ms(sync_ms, wait_ms), quick);
        }
    }
}
