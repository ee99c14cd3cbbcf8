use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::committee::{Absent, Attestation, Duty, DutyError, Seats, apply};
use lantern_protocol::{Hash, RelayId, Round, Selection, Settings, Shard};
use rand::SeedableRng;
use rand::rngs::StdRng;

fn federation(relays: u16) -> Local {
    let addresses = (0..relays).map(|n| (format!("relay{n}:7400"), format!("relay{n}:7401")));
    let settings = Settings {
        selection: Some(Selection::Committee),
        ..Settings::sized_for(relays, 600_000)
    };
    let rng = &mut StdRng::seed_from_u64(1);
    founding::local(settings, &Vec::from_iter(addresses), &[1], rng).unwrap()
}

fn duty(keys: &Local) -> Duty {
    let (shard, round) = (Shard(3), Round(900));
    let leader = keys.directory.replicas(shard)[0];
    let mut helpers = keys.directory.candidates(shard, round);
    helpers.retain(|relay| *relay != leader);
    Duty {
        shard,
        round,
        directory: 1,
        seats: Seats([leader, helpers[0], helpers[1], helpers[2]]),
        columns: 5,
    }
}

#[test]
fn a_small_federation_lists_each_cooperative_once() {
    let mut candidates = federation(5).directory.candidates(Shard(1), Round(7));
    candidates.sort();
    assert_eq!(candidates, Vec::from_iter((0..5).map(RelayId)));
}

#[test]
fn a_leader_cannot_seat_whom_it_likes_or_shrink_the_page() {
    let keys = federation(48);
    let (good, directory) = (duty(&keys), &keys.directory);
    assert_eq!(good.check(directory), Ok(()));
    let candidates = directory.candidates(good.shard, good.round);
    let replicas = directory.replicas(good.shard);
    let mut relays = (0..48).map(RelayId);
    let outsider = relays.find(|it| !candidates.contains(it) && !replicas.contains(it));
    let (outsider, Seats([leader, a, b, c])) = (outsider.unwrap(), good.seats);
    for seats in [
        [outsider, a, b, c],
        [leader, a, b, outsider],
        [leader, a, b, a],
        [leader, a, b, leader],
    ] {
        let seats = Seats(seats);
        let verdict = Duty { seats, ..good }.check(directory);
        assert_eq!(verdict, Err(DutyError::WrongSeats));
    }
    let verdict = Duty { columns: 3, ..good }.check(directory);
    assert_eq!(verdict, Err(DutyError::WrongSize));
}

#[test]
fn an_attestation_fits_only_its_own_pages_round_and_pads() {
    let keys = federation(48);
    let (duty, directory) = (duty(&keys), &keys.directory);
    let page = Bytes::from(vec![7; 5 * usize::from(directory.settings.column_bytes)]);
    let pages = vec![page; directory.settings.buckets_of(duty.shard).len()];
    let (pads @ [a, b, c], offers) = ([[1; 16], [2; 16], [3; 16]], Hash([9; 32]));
    let mut padded = pages.concat();
    pads.iter().for_each(|pad| apply(pad, &mut padded));
    let sign = |(seat, known): (usize, _)| {
        let helper = &keys.relays[usize::from(duty.seats.0[seat].0)];
        duty.attest(
            helper,
            (&offers, &Default::default()),
            &Hash::of(&[&padded]),
            known,
        )
    };
    let mut attestation = Attestation {
        seats: duty.seats,
        offers,
        pads,
        absent: Some(Default::default()),
        signatures: [(1, [b, c]), (2, [a, c]), (3, [a, b])].map(sign),
    };
    let (shard, round) = (duty.shard, duty.round);
    assert_eq!(attestation.verify(directory, shard, round, &pages), Ok(()));
    assert!((attestation.verify(directory, shard, round.next(), &pages)).is_err());

    for absent in [None, Some(postcard::from_bytes::<Absent>(&[1, 1]).unwrap())] {
        let other = Attestation {
            absent,
            ..attestation.clone()
        };
        assert!(other.verify(directory, shard, round, &pages).is_err());
    }

    // A leader that changes a pad can keep the padded bytes as they were signed.
    attestation.pads[0] = [4; 16];
    (attestation.pads.iter()).for_each(|pad| apply(pad, &mut padded));
    let others = Vec::from_iter(padded.chunks(pages[0].len()).map(Bytes::copy_from_slice));
    let verdict = attestation.verify(directory, shard, round, &others);
    assert_eq!(verdict, Err(DutyError::Unsigned(duty.seats.0[2])));
}
