//! One subscription, of the kind that the run is for.

use std::ops::Range;

use lantern_fronts::{Archive, Asker, Subscriber};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::frames::{Reply, Request, SharingNumber};
use rand::seq::SliceRandom;

use crate::Reads;
use crate::crowd::Crowd;

pub struct Reader {
    sharing: SharingNumber,
    subscriber: Option<Subscriber>,
    /// Her partner, unless she is at another front than relay 0 or takes any.
    pub partner: Option<RelayId>,
    /// With her partner's place among the keys. She keeps both when she returns.
    asker: Option<(Asker, usize)>,
}

impl Reader {
    pub fn new(number: u8) -> Self {
        Self {
            sharing: SharingNumber(number),
            subscriber: None,
            partner: None,
            asker: None,
        }
    }

    pub fn subscribe(&mut self, crowd: &Crowd, bucket: Bucket) -> Request {
        let (archive, mut keys, rng) = (&crowd.archive, crowd.keys.clone(), &mut rand::rng());
        let (number, front) = (self.sharing.0, keys[0].relay);
        if crowd.options.reads == Reads::Light {
            keys[1..].shuffle(rng);
            let subscriber = Subscriber::new(archive, number, (bucket, Some(front)), rng);
            return (self.subscriber.insert(subscriber)).subscribe(archive, &keys[..4], rng);
        }
        let (asker, partner) = self.asker.get_or_insert_with(|| {
            let measured = keys
                .iter()
                .position(|it| it.relay.0 == 0 && it.relay != front);
            let chosen = keys.iter().position(|it| Some(it.relay) == self.partner);
            let partner = measured
                .or(chosen)
                .unwrap_or(rand::random_range(1..keys.len()));
            (Asker::new(archive, bucket, 2, rng), partner)
        });
        let request = asker.ask(archive, (number, front), &keys[*partner], rng);
        asker.forget_bytes();
        request
    }

    pub fn follow(&self, from: u64) -> Request {
        Request::Follow {
            sharing: self.sharing,
            from,
            newest: u8::MAX,
        }
    }

    pub fn fetch(&self, pages: Range<u64>) -> Request {
        let sharing = self.sharing;
        Request::Fetch { sharing, pages }
    }

    /// The pages that a reply answers, which must be rightly.
    pub fn check(&mut self, archive: &Archive, reply: &Reply) -> Vec<u64> {
        match (&mut self.subscriber, &self.asker) {
            (Some(subscriber), _) => subscriber.check(archive, reply),
            (_, Some((asker, _))) => asker.check(archive, reply),
            _ => Vec::new(),
        }
    }
}
