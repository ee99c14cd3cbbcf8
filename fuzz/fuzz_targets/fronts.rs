//! Subscriptions' frames, and six real fronts and partners among which a stranger and relay 5 say anything.
//! A phone that uses neither must get its next page, by a light read and an encrypted one,
//! and nothing may outlast its connection or link.
#![no_main]

use std::fmt::Debug;
use std::sync::Arc;

use lantern_fronts::{Archive, Asker, Phone, Simulation, Subscriber};
use lantern_fuzz::{Splice, splice};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::SignedKey;
use lantern_subscription::encrypted::Voucher;
use lantern_subscription::frames::{Reply, Request, SharingNumber, Trouble};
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
    let mut asker = Asker::new(&shard.archive, Bucket(0), 2, &mut shard.rng);
    let mut asks = [(0, LIAR), (LIAR, 1)].map(|(front, partner)| {
        let place = (0, RelayId(front as u16));
        asker.ask(&shard.archive, place, &keys[partner], &mut shard.rng)
    });
    for (kind, number, edit) in steps.iter().take(40) {
        let (page, id) = (u64::from(number / 4), u32::from(number % 4 + 5));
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
        match kind % 20 {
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
            13 => {
                if let Request::Ask { bytes, .. } = &mut asks[0] {
                    *bytes = (number % 2 == 0).then(|| asker.asked.bytes.clone());
                }
                ask(asks[0].clone());
            }
            14 if let Request::Ask {
                terms,
                question,
                slots,
                partner,
                bytes,
                ..
            } = asks[1].clone() =>
            {
                let (seed, bytes) = (Some(partner.1), bytes.filter(|_| page % 2 == 0));
                let open = ToPartner::OpenQuestion {
                    share,
                    terms,
                    question,
                    slots,
                    seed,
                    bytes,
                };
                altered(&open, edit).inspect(|it| shard.tell_partner(LIAR, 1, it));
            }
            15 => {
                let (pages, vouchers) = (page..page + 1, vec![(ticket, Voucher([0; 16]))]);
                altered(&ToFront::Vouchers { pages, vouchers }, edit)
                    .inspect(|it| shard.tell_front(LIAR, 0, it));
            }
            16 => {
                let trouble = [Trouble::Unasked, Trouble::Full { wait_ms: 0 }][page as usize % 2];
                altered(
                    &ToFront::Dropped {
                        share: ShareId(id),
                        trouble,
                    },
                    edit,
                )
                .inspect(|it| shard.tell_front(LIAR, 0, it));
            }
            17 => _ = shard.clogged.insert(LIAR),
            18 => {
                shard.clogged.clear();
                for question in std::mem::take(&mut shard.unwritten) {
                    shard.write_question(question);
                }
            }
            _ => shard
                .receive(phone)
                .iter()
                .for_each(|it| _ = altered(it, edit)),
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u8, Splice)>| {
    let mut archive = Archive::new(&Default::default(), 1, 2);
    archive.signs = true;
    let archive = Arc::new(archive);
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
    let mut asker = Asker::new(&archive, Bucket(0), 2, &mut shard.rng);
    let ask = asker.ask(&archive, (1, RelayId(0)), &keys[1], &mut shard.rng);
    shard.send(phone, ask);
    let (sharing, from, newest) = (SharingNumber(1), 45, 4);
    shard.send(
        phone,
        Request::Follow {
            sharing,
            from,
            newest,
        },
    );

    misbehave(shard, (stranger, &keys), &steps);

    shard.publish(&[]);
    let (replies, published) = (shard.receive(phone), 45..archive.end());
    assert!((replies.iter().flat_map(|it| member.check(&archive, it))).eq(published.clone()));
    assert!((replies.iter().flat_map(|it| asker.check(&archive, it))).eq(published));
    shard.fronts[0].handle_hang_up(stranger.1);
    shard.unlink(LIAR, 1);
    shard.settle();
    assert_eq!(shard.fronts[0].counts().subscriptions, 2);
    assert_eq!(
        [1, 2, 3, 4].map(|it| shard.partners[it].shares()),
        [2, 1, 1, 0]
    );
});
