//! Subscriptions' frames, and six real fronts and partners among which a stranger and relay 5 say anything.
//! A phone that uses neither must get its next page, and nothing may outlast its connection or link.
#![no_main]

use std::fmt::Debug;
use std::sync::Arc;

use lantern_fronts::{Archive, Phone, Simulation, Subscriber};
use lantern_fuzz::{Splice, splice};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{Reply, Request};
use lantern_subscription::partner_frames::{Batch, NO_END, ShareId, Ticket, ToFront, ToPartner};
use lantern_subscription::wire::Frame;

const LIAR: usize = 5;

fn decode<T: Frame + Debug>(bytes: Vec<u8>) -> Option<T> {
    let frame = T::decode(bytes.clone().into()).ok()?;
    assert_eq!(frame.encode(), bytes, "{frame:?} has one encoding");
    Some(frame)
}

fn altered<T: Frame + Debug>(genuine: &T, edit: &Splice) -> Option<T> {
    decode(edit.2.clone()).or_else(|| decode(splice(&genuine.encode(), edit)))
}

fn subscribe(shard: &mut Simulation, keys: [SignedKey; 4]) -> (Subscriber, Request) {
    let mut subscriber = Subscriber::new(
        &shard.archive,
        0,
        (Bucket(0), Some(keys[0].relay)),
        &mut shard.rng,
    );
    let request = subscriber.subscribe(&shard.archive, &keys, &mut shard.rng);
    (subscriber, request)
}

fn misbehave(
    shard: &mut Simulation,
    (phone, keys): (Phone, &[SignedKey]),
    steps: &[(u8, u8, Splice)],
) {
    let (mut stranger, subscription) = subscribe(shard, [0, 1, 2, LIAR].map(|it| keys[it]));
    let (sharing, seed) = (
        stranger.number,
        stranger.seal(&shard.archive, 3, &keys[3], &mut shard.rng),
    );
    let (mut liar, _) = subscribe(shard, [LIAR, 1, 2, 3].map(|it| keys[it]));
    let sealed = liar.seal(&shard.archive, 1, &keys[1], &mut shard.rng);
    for (kind, number, edit) in steps.iter().take(40) {
        let (page, id) = (u64::from(number / 4), u32::from(number % 4 + 3));
        let (ticket, share, answers) = (Ticket(id), ShareId(id / 2), vec![0; 426].into());
        let mut ask = |request| altered(&request, edit).map(|it| shard.send(phone, it));
        let read = |pages| {
            altered(
                &ToPartner::Read {
                    ticket,
                    share,
                    pages,
                },
                edit,
            )
        };
        match kind % 14 {
            0 => _ = ask(subscription.clone()),
            1 => _ = ask(stranger.follow(page)),
            2 => _ = ask(stranger.fetch(page..page + 3)),
            3 => {
                _ = ask(Request::Replace {
                    sharing,
                    old: RelayId(5),
                    new: RelayId(3),
                    sealed: seed.clone(),
                })
            }
            4 => _ = ask(Request::End { sharing }),
            5 => {
                let open = ToPartner::Open {
                    share,
                    terms: liar.sharing.terms(),
                    sealed: sealed.clone(),
                };
                altered(&open, edit).inspect(|it| shard.tell_partner(LIAR, 1, it));
            }
            6 => _ = read(page..page + 3).inspect(|it| shard.tell_partner(LIAR, 1, it)),
            7 => _ = read(page..NO_END).inspect(|it| shard.tell_partner(LIAR, 1, it)),
            8 => {
                let batch = ToFront::Batch(Batch {
                    page,
                    facts: None,
                    tickets: vec![ticket],
                    answers,
                });
                altered(&batch, edit).inspect(|it| shard.tell_front(LIAR, 0, it));
            }
            9 => shard.link(0, LIAR),
            10 => shard.unlink(0, LIAR),
            11 => shard.publish(&[LIAR]),
            12 => shard.wait(20 * u64::from(*number)),
            _ => shard
                .receive(phone)
                .iter()
                .for_each(|it| _ = altered(it, edit)),
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u8, Splice)>| {
    let archive = Arc::new(Archive::new(&Default::default(), 1, 2));
    (0..45).for_each(|_| _ = archive.grow());
    let shard = &mut Simulation::new(archive.clone(), 100);
    let [phone, stranger] = [0, 1].map(|network| shard.connect(0, network));
    shard.send(phone, Request::Keys);
    let Some(Reply::Keys { keys, .. }) = shard.receive(phone).pop() else {
        panic!("the front has no keys");
    };
    let (mut member, subscription) = subscribe(shard, [0, 1, 2, 3].map(|it| keys[it]));
    shard.send(phone, subscription);
    shard.send(phone, member.follow(45));

    misbehave(shard, (stranger, &keys), &steps);

    shard.publish(&[]);
    let pages = Vec::from_iter(
        shard
            .receive(phone)
            .iter()
            .flat_map(|it| member.check(&archive, it)),
    );
    assert_eq!(pages, Vec::from_iter(45..archive.end()));
    shard.fronts[0].handle_hang_up(stranger.1);
    shard.unlink(LIAR, 1);
    shard.settle();
    assert_eq!(shard.fronts[0].counts().subscriptions, 1);
    assert_eq!(
        [1, 2, 3, 4].map(|it| shard.partners[it].shares()),
        [1, 1, 1, 0]
    );
});
