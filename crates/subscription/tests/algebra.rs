//! What a phone accepts, and what each replica can be given.

mod world;

use lantern_protocol::{Bucket, LayoutId, Page, RelayId};
use lantern_subscription::{Columns, SealError, Share, Sharing, SignedKey, Table, Terms};
use world::{BUCKET, World};

fn answer(world: &World, page: &Page, shares: &[Share]) -> Vec<u8> {
    let table = Table::of(page, &world.directory).unwrap();
    let mut answer = vec![0; table.answer_bytes()];
    shares
        .iter()
        .for_each(|it| table.add_answers(&[it], &mut answer));
    answer
}

fn open(world: &World, sharing: &mut Sharing, page: &Page, answer: &[u8]) -> Option<Columns> {
    sharing.open(&page.head(&world.directory), page.header.number, answer)
}

#[test]
fn she_gets_any_two_channels_with_their_marks() {
    for count in [1, 8, 21] {
        let mut world = World::new(count.into());
        let page = world.page();
        for channels in (0..count).flat_map(|it| [[it, it], [it, count - 1 - it]]) {
            let (mut sharing, shares) = world.subscribe(channels);
            let got = open(&world, &mut sharing, &page, &answer(&world, &page, &shares)).unwrap();
            let sent = channels.map(|it| page.columns().nth(it.into()).filter(|_| it % 5 != 4));
            assert_eq!(got.each_ref().map(Option::as_deref), sent);
        }
    }
}

#[test]
fn a_batch_holds_the_answers_that_each_share_gets_alone() {
    let mut world = World::new(70);
    let page = world.page();
    let shares = Vec::from_iter((0..9).flat_map(|it| world.subscribe([it, 69]).1));
    let table = Table::of(&page, &world.directory).unwrap();
    let mut batch = vec![0; 35 * table.answer_bytes()];
    table.add_answers(&Vec::from_iter(&shares[..35]), &mut batch);
    assert_eq!(
        batch,
        Vec::from_iter(
            shares[..35]
                .chunks(1)
                .flat_map(|it| answer(&world, &page, it))
        )
    );
}

#[test]
fn any_changed_byte_fails_whatever_she_chose_and_ends_the_sharing() {
    let mut world = World::new(10);
    let page = world.page();
    let one_byte = (0..426)
        .step_by(17)
        .chain([204, 409, 410, 418])
        .map(|it| vec![it]);
    for places in one_byte.chain([vec![3, 208], vec![204, 409]]) {
        for channels in [[0, 1], [2, 2], [4, 9]] {
            let (mut sharing, shares) = world.subscribe(channels);
            let honest = answer(&world, &page, &shares);
            let mut altered = honest.clone();
            places.iter().for_each(|it| altered[*it] ^= 1);
            assert_eq!(open(&world, &mut sharing, &page, &altered), None);
            assert_eq!(open(&world, &mut sharing, &page, &honest), None);
        }
    }
}

#[test]
fn three_replicas_cannot_pass_off_a_page_that_the_fourth_lacks() {
    let mut world = World::new(10);
    let page = world.page();
    let mut body = page.body.to_vec();
    body[0] ^= 1;
    let forged = Page {
        body: body.into(),
        ..page.clone()
    };
    for (channels, named) in [
        ([0, 1], &page),
        ([0, 1], &forged),
        ([2, 3], &page),
        ([2, 3], &forged),
    ] {
        let (mut sharing, shares) = world.subscribe(channels);
        let parts = (
            answer(&world, &forged, &shares[..3]),
            answer(&world, &page, &shares[3..]),
        );
        let sum = Vec::from_iter(parts.0.iter().zip(parts.1).map(|(one, other)| one ^ other));
        assert_eq!(open(&world, &mut sharing, named, &sum), None);
    }
}

#[test]
fn a_share_goes_only_to_a_signed_key_of_a_cooperative_that_has_no_other() {
    let mut world = World::new(3);
    world.directory.relays[5].cooperative = world.directory.relays[1].cooperative.clone();
    let (mut sharing, _) = world.subscribe([0, 1]);
    let key = |relay: usize| *world.keys[relay].signed();
    let mut seal = |share, key| {
        sharing
            .seal(share, (&world.directory, &key), &mut world.rng)
            .err()
    };
    assert_eq!(
        seal(
            3,
            SignedKey {
                key: key(0).key,
                ..key(4)
            },
        ),
        Some(SealError::NotAReplica)
    );
    assert_eq!(seal(3, key(4)), None);
    for relay in [0, 1, 3, 4, 5] {
        assert_eq!(seal(2, key(relay)), Some(SealError::SecondShare));
    }
    assert!(Sharing::new(&world.directory, (BUCKET, None), [0, 1], 1, &mut world.rng).is_none());
}

#[test]
fn a_share_opens_only_under_its_own_terms() {
    let mut world = World::new(3);
    let (mut sharing, _) = world.subscribe([0, 1]);
    let (key, terms) = (&world.keys[1], sharing.terms());
    let sealed = sharing
        .seal(1, (&world.directory, key.signed()), &mut world.rng)
        .unwrap();
    for other in [
        Terms {
            bucket: Bucket(1),
            ..terms
        },
        Terms {
            layout: LayoutId([0; 16]),
            ..terms
        },
        Terms {
            front: Some(RelayId(2)),
            ..terms
        },
        Terms {
            front: None,
            ..terms
        },
    ] {
        assert!(key.open(&world.directory, &other, &sealed).is_none());
    }
    assert!(
        world.keys[2]
            .open(&world.directory, &terms, &sealed)
            .is_none()
    );
}
