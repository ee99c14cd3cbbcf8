//! The half that faces relays, against relays that lie.

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    CertifiedReceipt, ColumnHash, Directories, PageNumber, RelayId, Round, Settings, Shard,
};
use lantern_round::{Invite, Task, ToRelay};
use lantern_sending::{Downlink, Follower, Invites, Rejection};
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
        let settings = Settings::sized_for(12, 1000);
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

    fn replica(&self, nth: usize) -> RelayId {
        self.keys.directory.replicas(SHARD)[nth]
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

fn task(round: Round, directory: u32, lanes: u16) -> Task {
    Task {
        shard: SHARD,
        round,
        directory,
        lanes,
    }
}

#[test]
fn only_a_replica_can_invite_and_only_to_a_lawful_round() {
    let relays = Relays::new();
    let (leader, agent) = (relays.replica(0), &mut relays.agent());
    let replicas = relays.keys.directory.replicas(SHARD);
    let stranger = (0..).map(RelayId).find(|it| !replicas.contains(it));
    for (from, task, rejection) in [
        (stranger.unwrap(), task(ROUND, 1, 2), Rejection::WrongRole),
        (leader, task(ROUND, 1, 0), Rejection::Malformed),
        (leader, task(ROUND, 2, 2), Rejection::Malformed),
        (leader, task(Round(ROUND.0 + 9), 1, 2), Rejection::Misdated),
    ] {
        assert_eq!(relays.invite(agent, from, task, 0), Err(rejection));
    }
    assert!(agent.poll(&relays.directories, relays.offer_ms()).is_none());
    let twice = [(); 2].map(|()| relays.invite(agent, leader, task(ROUND, 1, 2), 0));
    assert_eq!(twice, [Ok(()), Err(Rejection::Repeated)]);
}

#[test]
fn a_round_is_answered_once_and_its_leader_cannot_make_the_offer_late() {
    let relays = Relays::new();
    for wait_ms in [1000, u16::MAX] {
        let agent = &mut relays.agent();
        (relays.invite(agent, relays.replica(0), task(ROUND, 1, 2), wait_ms)).unwrap();
        assert_eq!(agent.next_due_ms(), Some(relays.offer_ms() - 10));
        assert!(agent.poll(&relays.directories, relays.offer_ms()).is_some());
        (relays.invite(agent, relays.replica(1), task(ROUND, 1, 1), 0)).unwrap();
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
    let relays = Relays::new();
    let (leader, agent) = (
        relays.keys.directory.replicas(SHARD)[0],
        &mut relays.agent(),
    );
    let far = task(Round(ROUND.0 + 30), 1, 2);
    for (page, rejection) in [
        (ROUND.0 - 2, Rejection::Misdated),
        (ROUND.0 + 28, Rejection::Untimely),
    ] {
        agent.handle_receipt(&relays.receipt(page, 4), relays.directories.latest());
        assert_eq!(relays.invite(agent, leader, far, 0), Err(rejection));
    }
}

#[test]
fn old_replicas_can_invite_until_a_new_one_does_though_they_were_replaced_one_by_one() {
    let mut relays = Relays::new();
    let (old, agent) = (
        relays.keys.directory.replicas(SHARD).to_vec(),
        &mut relays.agent(),
    );
    let new = Vec::from_iter((0..12).map(RelayId).filter(|it| !old.contains(it)));
    for (place, relay) in new.iter().enumerate() {
        let mut next = relays
            .directories
            .latest()
            .successor(Round(ROUND.0 - 10 + place as u64));
        next.shards[usize::from(SHARD.0)][place] = *relay;
        let next = next.sign(&relays.keys.federation).unwrap();
        relays.directories.add(next).unwrap();
    }
    let outcomes =
        [old[0], new[0], old[1]].map(|it| relays.invite(agent, it, task(ROUND, 7, 2), 0));
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(Rejection::WrongRole)]);
}

#[test]
fn a_later_round_under_an_old_number_shows_that_the_disks_went_back() {
    let mut relays = Relays::new();
    let follower = &mut relays.follower();
    let source = relays.asked(follower, 0)[0].0;
    let mut takes = |number: u64, round: u64, signers: usize| {
        let mut receipt = relays.receipt(number, 4).receipt;
        (receipt.round, receipt.previous_round) = (Round(round), Round(round - 1));
        let certified = crate::receipts::certify(&relays.keys, (receipt, None), signers);
        follower.handle_receipt(&certified, source, &relays.directories, 0)
    };
    assert!(takes(100, 101, 4));
    assert!(!takes(40, 41, 4), "a replica that is only behind");
    assert!(!takes(40, 200, 3), "no majority signed it");
    assert!(takes(40, 200, 4));
    assert!(!takes(100, 101, 4), "the page that was lost");
    assert!(takes(41, 201, 4));
}

#[test]
fn rounds_that_go_back_with_mended_clocks_are_followed_and_show_no_lost_page() {
    let mut relays = Relays::new();
    let follower = &mut relays.follower();
    let source = relays.asked(follower, 0)[0].0;
    let mut takes = |number: u64, previous: u64, round: u64| {
        let mut receipt = relays.receipt(number, 4).receipt;
        (receipt.previous_round, receipt.round) = (Round(previous), Round(round));
        let certified = crate::receipts::certify(&relays.keys, (receipt, None), 4);
        follower.handle_receipt(&certified, source, &relays.directories, 0)
    };
    assert!(takes(100, 1999, 2000));
    assert!(takes(101, 2000, 200));
    assert!(!takes(100, 1999, 2000), "an old page of the false time");
    assert!(takes(102, 200, 201));
    assert!(takes(103, 201, 202));
    assert!(!takes(102, 200, 201), "a replica that is only behind");
    assert!(takes(102, 200, 260), "the disks go back after the mending");

    // The disks go back while the clocks are ahead again.
    assert!(takes(40, 39, 3000));
    assert!(takes(41, 3000, 300));
    assert!(takes(42, 300, 301));
}

#[test]
fn an_agent_that_was_away_when_clocks_were_mended_takes_the_newest_receipt() {
    let mut relays = Relays::new();
    let follower = &mut relays.follower();
    for (now_ms, receipts) in [(0, &[(100, 100), (40, 3000)][..]), (600_000, &[(60, 319)])] {
        let source = relays.asked(follower, now_ms)[0].0;
        for &(number, round) in receipts {
            let mut receipt = relays.receipt(number, 4).receipt;
            (receipt.round, receipt.previous_round) = (Round(round), Round(round - 1));
            let certified = crate::receipts::certify(&relays.keys, (receipt, None), 4);
            assert!(follower.handle_receipt(&certified, source, &relays.directories, now_ms));
        }
    }
}
