//! A simulated shard, and members who subscribe to it.

use std::sync::Arc;

use lantern_fronts::{Archive, Phone, Simulation, Subscriber};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{Reply, Request, Trouble};

pub const FULL: Trouble = Trouble::Full { wait_ms: 5000 };

pub struct Member {
    pub phone: Phone,
    pub subscriber: Subscriber,
}

/// The pages that were answered, and each relay that was named with its trouble.
pub type Heard = (Vec<u64>, Vec<(u16, Trouble)>);

pub fn shard(pages: u64, most_subscriptions: usize) -> Simulation {
    let archive = Archive::new(&Default::default(), 1, 20);
    (0..pages).for_each(|_| _ = archive.grow());
    Simulation::new(Arc::new(archive), most_subscriptions)
}

/// Its pages can be borrowed and vouched for.
pub fn signed_shard(pages: u64, most_subscriptions: usize) -> Simulation {
    let mut archive = Archive::new(&Default::default(), 1, 20);
    archive.signs = true;
    (0..pages).for_each(|_| _ = archive.grow());
    Simulation::new(Arc::new(archive), most_subscriptions)
}

/// `check` gives the pages that a reply answers.
pub fn heard(
    shard: &mut Simulation,
    phone: Phone,
    mut check: impl FnMut(&Archive, &Reply) -> Vec<u64>,
) -> Heard {
    let mut heard = Heard::default();
    for reply in shard.receive(phone) {
        heard.0.extend(check(&shard.archive, &reply));
        if let Reply::Trouble { relay, trouble, .. } = reply {
            heard.1.push((relay.0, trouble));
        }
    }
    heard
}

pub fn offered(shard: &mut Simulation, front: usize) -> Vec<SignedKey> {
    let phone = shard.connect(front, 0);
    shard.send(phone, Request::Keys);
    let reply = shard.receive(phone).pop();
    shard.fronts[front].handle_hang_up(phone.1);
    match reply {
        Some(Reply::Keys { keys, .. }) => keys,
        other => panic!("{other:?}"),
    }
}

pub fn key(shard: &mut Simulation, front: usize, relay: usize) -> SignedKey {
    offered(shard, front)
        .into_iter()
        .find(|it| usize::from(it.relay.0) == relay)
        .unwrap()
}

pub fn pages(numbers: impl IntoIterator<Item = u64>) -> Heard {
    (numbers.into_iter().collect(), Vec::new())
}

pub fn trouble(relay: u16, trouble: Trouble) -> Heard {
    (Vec::new(), vec![(relay, trouble)])
}

impl Member {
    /// The first of the relays is her front.
    pub fn subscribe(shard: &mut Simulation, relays: [usize; 4], network: u32) -> Self {
        let phone = shard.connect(relays[0], network);
        Self::subscribe_on(shard, (phone, 0), relays)
    }

    pub fn subscribe_on(
        shard: &mut Simulation,
        (phone, number): (Phone, u8),
        relays: [usize; 4],
    ) -> Self {
        let keys = relays.map(|it| key(shard, relays[0], it));
        Self::subscribe_with(shard, (phone, number), &keys)
    }

    pub fn subscribe_with(
        shard: &mut Simulation,
        (phone, number): (Phone, u8),
        keys: &[SignedKey],
    ) -> Self {
        let place = (Bucket(0), Some(keys[0].relay));
        let mut subscriber = Subscriber::new(&shard.archive, number, place, &mut shard.rng);
        let request = subscriber.subscribe(&shard.archive, keys, &mut shard.rng);
        shard.send(phone, request);
        Self { phone, subscriber }
    }

    /// With relay 0 as her front and the next three as partners, from the page to come.
    pub fn following(shard: &mut Simulation) -> Self {
        let member = Self::subscribe(shard, [0, 1, 2, 3], 0);
        shard.send(member.phone, member.subscriber.follow(shard.archive.end()));
        shard.settle();
        member
    }

    pub fn fetch(&self, shard: &mut Simulation, pages: std::ops::Range<u64>) {
        shard.send(self.phone, self.subscriber.fetch(pages));
    }

    /// The old partner's index is also its share's.
    pub fn replace(&mut self, shard: &mut Simulation, old: u16, new: usize) {
        let key = key(shard, 0, new);
        let sealed = self
            .subscriber
            .seal(&shard.archive, old.into(), &key, &mut shard.rng);
        shard.send(
            self.phone,
            Request::Replace {
                sharing: self.subscriber.number,
                old: RelayId(old),
                new: key.relay,
                sealed,
            },
        );
    }

    pub fn hear(&mut self, shard: &mut Simulation) -> Heard {
        heard(shard, self.phone, |archive, it| {
            self.subscriber.check(archive, it)
        })
    }
}
