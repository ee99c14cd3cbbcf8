//! One test for each rule that stops a single altered relay, or a single misbehaving agent.
//!
//! The rules on replaced columns and on offering once are the agent's, and are tested there.

use std::collections::HashSet;

use bytes::Bytes;
use lantern_protocol::seal::OpeningKey;
use lantern_protocol::{MacKey, RelayId};
use lantern_relay::duty::{Gatherer, ToGatherer};
use lantern_round::parcel::Wrapper;
use lantern_round::{Duty, InviteError, Refusal, SignedDuty, Slot};

use crate::fixture::Class::{Bulk, Cover, Express};
use crate::fixture::*;

fn signed(federation: &Federation, duty: Duty) -> SignedDuty {
    duty.sign(&federation.keys.relays[usize::from(duty.opener.0)])
}

fn parcels(batch: &Bytes, count: usize) -> Vec<&[u8]> {
    batch.chunks(batch.len() / count).collect()
}

#[test]
fn real_parcels_go_first_and_express_before_bulk() {
    let federation = Federation::new(&[1; 8]);
    for seed in 0..10 {
        let mut play = Play::new(&federation, seed);
        let (_, batches) = play.gather(&[Cover, Bulk, Cover, Express, Bulk, Cover, Express, Cover]);
        let pages = play.open(play.gatherer_id, batches).unwrap();
        assert_eq!(pages.len(), 3);
        assert_eq!(
            sorted(pages[0].clone()),
            sorted(pages[1].clone()),
            "a parcel stays whole"
        );
        for page in pages.into_iter().map(sorted) {
            assert!(page == [1, 3, 6] || page == [3, 4, 6], "{page:?}");
        }
    }
}

#[test]
fn no_relay_can_play_both_roles() {
    let federation = Federation::new(&[1]);
    let mut play = Play::new(&federation, 1);
    let honest = play.invite().remove(0);
    let directory = &federation.keys.directory;
    assert_eq!(honest.check(directory, play.gatherer_id, 1), Ok(()));
    for relay in (0..RELAYS).map(RelayId) {
        let mut invite = honest.clone();
        let (opener, gatherer) = (relay, relay);
        invite.duty = signed(
            &federation,
            Duty {
                opener,
                gatherer,
                ..honest.duty.duty
            },
        );
        let error = invite.check(directory, relay, 1).unwrap_err();
        assert!(matches!(
            error,
            InviteError::WrongOpener | InviteError::WrongGatherer
        ));
    }
    // Nor can the opener name an honest gatherer and then invite the agents itself.
    assert_eq!(
        honest.check(directory, play.opener_id, 1),
        Err(InviteError::WrongGatherer)
    );
}

#[test]
fn a_gatherer_cannot_swap_in_its_own_key() {
    let federation = Federation::new(&[1]);
    let mut play = Play::new(&federation, 1);
    let mut invite = play.invite().remove(0);
    invite.duty.duty.key = OpeningKey::generate(&mut play.rng).sealing_key();
    let check = |invite: &lantern_round::Invite| {
        invite.check(&federation.keys.directory, play.gatherer_id, 1)
    };
    assert_eq!(check(&invite), Err(InviteError::BadSignature));
    let gatherer = &federation.keys.relays[usize::from(play.gatherer_id.0)];
    invite.duty = invite.duty.duty.sign(gatherer);
    assert_eq!(check(&invite), Err(InviteError::BadSignature));
}

#[test]
fn a_gatherer_cannot_deal_slots_that_repeat_or_reach_into_another_class() {
    let federation = Federation::new(&[2, 2]);
    let mut play = Play::new(&federation, 1);
    let honest = play.invite().remove(0);
    for numbers in [&[1, 1][..], &[0, 4], &[0], &[0, 1, 2]] {
        let mut invite = honest.clone();
        invite.slots[1] = numbers.iter().copied().map(Slot::new).collect();
        let verdict = invite.check(&federation.keys.directory, play.gatherer_id, 2);
        assert_eq!(verdict, Err(InviteError::BadSlots), "{numbers:?}");
    }
}

#[test]
fn each_batch_is_dealt_a_fresh_permutation_of_all_slots() {
    let federation = Federation::new(&[4, 1, 3, 4]);
    let mut seen = HashSet::new();
    for seed in 0..10 {
        let invites = Play::new(&federation, seed).invite();
        for batch in 0..2 {
            let slots = invites.iter().flat_map(|invite| &invite.slots[batch]);
            let dealt: Vec<u64> = slots.map(|slot| slot.number().into()).collect();
            assert_eq!(sorted(dealt.clone()), Vec::from_iter(0..12));
            assert!(seen.insert(dealt));
        }
    }
}

#[test]
fn an_opener_cannot_have_one_round_gathered_twice() {
    let federation = Federation::new(&[1, 1]);
    let mut play = Play::new(&federation, 1);
    let first = play.invite()[0].duty;
    let key = OpeningKey::generate(&mut play.rng).sealing_key();
    let second = signed(&federation, Duty { key, ..first.duty });
    for duty in [first, second] {
        assert_eq!(
            play.tell_gatherer(play.opener_id, ToGatherer::Announce(duty)),
            []
        );
    }
    // A gatherer that has restarted cannot know whether it dealt this round.
    play.gatherer = Gatherer::new(
        play.gatherer_id,
        federation.directories.clone(),
        play.now_ms,
    );
    play.gatherer
        .handle_linked(federation.agent(0), play.now_ms);
    assert_eq!(
        play.tell_gatherer(play.opener_id, ToGatherer::Announce(first)),
        []
    );
}

#[test]
fn a_gatherer_takes_a_duty_only_from_the_replica_that_signed_it() {
    let federation = Federation::new(&[1]);
    let directory = &federation.keys.directory;
    let mut play = Play::new(&federation, 1);
    let honest = play.announce();
    let outsider = directory.gatherers(SHARD, ROUND)[1];
    let mut forged = honest;
    forged.signature.0[0] ^= 1;
    let cases = [
        (directory.replicas(SHARD)[1], honest),
        (play.opener_id, forged),
        (
            outsider,
            signed(
                &federation,
                Duty {
                    opener: outsider,
                    ..honest.duty
                },
            ),
        ),
        (
            play.opener_id,
            signed(
                &federation,
                Duty {
                    gatherer: outsider,
                    ..honest.duty
                },
            ),
        ),
        (
            play.opener_id,
            signed(
                &federation,
                Duty {
                    directory: 2,
                    ..honest.duty
                },
            ),
        ),
    ];
    for (from, duty) in cases {
        assert_eq!(play.tell_gatherer(from, ToGatherer::Announce(duty)), []);
    }
    assert_eq!(
        play.tell_gatherer(play.opener_id, ToGatherer::Announce(honest))
            .len(),
        1
    );
}

#[test]
fn a_gatherer_cannot_have_two_batches_opened_under_one_key() {
    let federation = Federation::new(&[1; 4]);
    let mut play = Play::new(&federation, 1);
    let (_, batches) = play.gather(&[Bulk; 4]);
    let stranger = federation.keys.directory.gatherers(SHARD, ROUND)[1];
    assert_eq!(
        play.open(stranger, batches.clone()),
        Err(Refusal::NotInvited)
    );
    assert!(play.open(play.gatherer_id, batches.clone()).is_ok());
    assert_eq!(play.open(play.gatherer_id, batches), Err(Refusal::Late));
}

#[test]
fn a_parcel_that_is_forwarded_many_times_is_published_once() {
    let federation = Federation::new(&[1; 4]);
    let mut play = Play::new(&federation, 1);
    let (_, batches) = play.gather(&[Bulk; 4]);
    let copies = |batch: &Bytes| Bytes::from(parcels(batch, 4)[0].repeat(4));
    let pages = play.open(play.gatherer_id, batches.iter().map(copies).collect());
    assert!(pages.unwrap().iter().all(|page| page.len() == 1));
}

#[test]
fn a_gatherer_cannot_insert_parcels_that_it_would_recognise() {
    let federation = Federation::new(&[1; 4]);
    let directory = &federation.keys.directory;
    let mut play = Play::new(&federation, 1);
    let duty = play.announce().duty;
    let gatherer = &federation.keys.relays[usize::from(play.gatherer_id.0)];
    let own_mac_key = MacKey::unseal(directory, gatherer).unwrap();
    let marked = directory.batches(SHARD).into_iter().map(|batch| {
        let columns = column(77).repeat(batch.width.into());
        let wrapper = Wrapper::new(directory, &duty, batch);
        Bytes::from(
            wrapper
                .seal(&own_mac_key, &plain_ticket(0, federation.shape()), &columns)
                .unwrap(),
        )
    });
    assert_eq!(
        play.open(play.gatherer_id, marked.collect()),
        Ok(vec![vec![]; 3])
    );
}

#[test]
fn parcels_from_another_round_or_with_a_changed_byte_are_dropped() {
    let federation = Federation::new(&[1; 2]);
    let mut play = Play::new(&federation, 1);
    let (_, old) = play.gather(&[Express; 2]);
    play.next_turn();
    let (_, new) = play.gather(&[Express; 2]);
    let mixed = old.iter().zip(&new).map(|(old, new)| {
        let mut changed = parcels(new, 2)[0].to_vec();
        *changed.last_mut().unwrap() ^= 1;
        Bytes::from([parcels(old, 2)[0], &changed].concat())
    });
    assert_eq!(
        play.open(play.gatherer_id, mixed.collect()),
        Ok(vec![vec![]; 3])
    );
}

#[test]
fn an_opener_refuses_more_parcels_than_slots_and_batches_of_the_wrong_shape() {
    let federation = Federation::new(&[1; 2]);
    let changes: [fn(&mut Vec<Bytes>); 3] = [
        |batches| batches[0] = batches[0].repeat(2).into(),
        |batches| batches[1] = batches[1].slice(1..),
        |batches| batches.truncate(1),
    ];
    for change in changes {
        let mut play = Play::new(&federation, 1);
        let (_, mut batches) = play.gather(&[Bulk; 2]);
        change(&mut batches);
        assert_eq!(
            play.open(play.gatherer_id, batches),
            Err(Refusal::Malformed)
        );
    }
}

#[test]
fn the_order_of_a_batch_says_nothing_of_who_offered_or_when() {
    let federation = Federation::new(&[1; 3]);
    let mut places = HashSet::new();
    for seed in 0..80 {
        let mut play = Play::new(&federation, seed);
        let lane = [Lane {
            class: Cover,
            label: 0,
        }];
        let invites = play.invite();
        let offers: Vec<_> = invites
            .iter()
            .map(|each| federation.offer(each, &lane))
            .collect();
        let sent: Vec<_> = (0..3).flat_map(|n| play.submit(n, &offers[n])).collect();
        let batches = gathered(&sent).unwrap();
        let place = |batch: usize| {
            let first = &offers[0].batches[batch];
            parcels(&batches[batch], 3)
                .iter()
                .position(|parcel| parcel == first)
        };
        places.insert((place(0).unwrap(), place(1).unwrap()));
    }
    assert_eq!(places.len(), 9, "each batch is shuffled on its own");
}

#[test]
fn a_columns_place_says_nothing_of_its_rank_or_its_parcel() {
    let federation = Federation::new(&[1; 3]);
    let mut places = HashSet::new();
    for seed in 0..80 {
        let mut play = Play::new(&federation, seed);
        let (_, batches) = play.gather(&[Express, Bulk, Cover]);
        let pages = play.open(play.gatherer_id, batches).unwrap();
        let place = |bucket: usize| pages[bucket].iter().position(|label| *label == 0);
        places.insert((place(0).unwrap(), place(1).unwrap()));
    }
    assert_eq!(places.len(), 9, "each bucket is shuffled on its own");
}

/// A gatherer can deal one slot to many agents, and so make their tickets tie.
#[test]
fn ties_do_not_follow_the_gatherers_order() {
    let federation = Federation::new(&[1; 4]);
    let mut losers = HashSet::new();
    for seed in 0..30 {
        let mut play = Play::new(&federation, seed);
        let duty = play.announce();
        let tied = |batch| {
            let seal =
                |label| federation.seal(&duty, batch, &plain_ticket(5, federation.shape()), label);
            (0..4).flat_map(seal).collect()
        };
        let pages = play.open(play.gatherer_id, vec![tied(0), tied(1)]).unwrap();
        losers.extend((0..4).filter(|label| !pages[2].contains(label)));
    }
    assert_eq!(losers.len(), 4);
}

#[test]
fn a_garbage_ticket_takes_at_most_its_own_place_and_one_more() {
    let federation = Federation::new(&[1; 8]);
    let shape = federation.shape();
    for seed in 0..30 {
        let mut play = Play::new(&federation, seed);
        let duty = play.announce();
        let mut garbage = random_bytes(shape.bytes(), &mut play.rng);
        garbage[0] *= u8::from(seed % 2 == 0);
        let batch = |batch| {
            let honest =
                |n: usize| federation.seal(&duty, batch, &plain_ticket(3 * n, shape), n as u64);
            let bad = federation.seal(&duty, batch, &garbage, 99);
            (0..7).flat_map(honest).chain(bad).collect()
        };
        for page in play
            .open(play.gatherer_id, vec![batch(0), batch(1)])
            .unwrap()
        {
            assert!(page.contains(&0), "{page:?}");
            assert!(
                page.iter().all(|label| [0, 1, 2, 3, 99].contains(label)),
                "{page:?}"
            );
        }
    }
}

#[test]
fn an_agent_gets_its_lanes_once_and_no_more() {
    let federation = Federation::new(&[1, 1, 1]);
    let mut play = Play::new(&federation, 1);
    play.gatherer.handle_unlinked(&federation.agent(2));
    let invites = play.invite();
    let offer = federation.offer(
        &invites[0],
        &[Lane {
            class: Bulk,
            label: 0,
        }],
    );
    let mut doubled = offer.clone();
    doubled.batches[1] = doubled.batches[1].repeat(2).into();
    let mut partial = offer.clone();
    partial.batches.truncate(1);

    assert_eq!(refusals(&play.submit(0, &doubled)), [Refusal::Malformed]);
    assert_eq!(refusals(&play.submit(0, &partial)), [Refusal::Malformed]);
    assert_eq!(refusals(&play.submit(2, &offer)), [Refusal::NotInvited]);
    assert_eq!(play.submit(0, &offer), []);
    assert_eq!(refusals(&play.submit(0, &offer)), [Refusal::Repeated]);
    let sent = play.gatherer_at(play.schedule().last_close_ms);
    assert_eq!(gathered(&sent), Some(offer.batches));
}
