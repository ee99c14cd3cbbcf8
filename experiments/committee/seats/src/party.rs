//! What seats do together with shares. Each method is one trip, and returns only checked values.

use bytes::Bytes;
use ctr::cipher::StreamCipher;
use lantern_protocol::Hash;
use lantern_protocol::committee::SEATS;
use zeroize::Zeroizing;

use crate::mailbox::{Abort, Mailbox, Step};
use crate::planted::{self, Bug};
use crate::ring::Ring;
use crate::shared::{PAIRS, Shared, Terms};
use crate::stream::{Key, Stream, stream};

/// One seat, with keys that the others have confirmed.
pub(crate) struct Party {
    pub me: usize,
    pub mailbox: Mailbox,
    /// Its own is all zeros, and is never used.
    keys: Zeroizing<[Key; SEATS]>,
}

/// A message that two seats can work out: all but `to` and `blind`.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub to: usize,
    pub blind: usize,
}

/// What a key's stream is for. No two draws from one key share a purpose.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Mask(Step, usize),
    Secret(Step),
}

impl Route {
    /// The seat that sends the value, and the one that sends its hash.
    fn senders(self) -> [usize; 2] {
        let mut others = (1..SEATS).map(|step| (self.blind + step) % SEATS);
        [(); 2].map(|()| others.find(|seat| *seat != self.to).expect("two of four"))
    }
}

pub(crate) fn others(seat: usize) -> impl Iterator<Item = usize> + Clone {
    (0..SEATS).filter(move |other| *other != seat)
}

impl Party {
    /// Two trips. The seat after `i` deals key `i`. Then each pair compares the duty and the two keys
    /// that both should hold.
    pub async fn deal(me: usize, duty: &Hash, dealt: Key, mailbox: Mailbox) -> Result<Self, Abort> {
        let mut keys = Zeroizing::new([Key::default(); SEATS]);
        let own = (me + SEATS - 1) % SEATS;
        for holder in others(me).filter(|seat| *seat != own) {
            mailbox.send(Step::Deal, holder, &dealt);
        }
        for key in others(me) {
            let dealt = match key == own {
                true => dealt,
                false => mailbox.receive(Step::Deal, (key + 1) % SEATS).await?,
            };
            let bound = Hash::of(&[b"lantern key\0", &duty.0, &[key as u8], &dealt]);
            keys[key] = *bound.0.first_chunk().expect("a hash is longer than a key");
        }
        let party = Self { me, mailbox, keys };
        let common = |other: usize| {
            let both = others(me).filter(|key| *key != other);
            let both = Zeroizing::new(Vec::from_iter(both.flat_map(|key| party.keys[key])));
            Hash::of(&[b"lantern keys\0", &both])
        };
        party.agree(Step::Compare, common).await?;
        Ok(party)
    }

    /// Checks that each other seat has the same `hash(seat)`.
    pub async fn agree(&self, step: Step, hash: impl Fn(usize) -> Hash) -> Result<(), Abort> {
        others(self.me).for_each(|seat| self.mailbox.send(step, seat, &hash(seat)));
        for seat in others(self.me) {
            if self.mailbox.receive::<Hash>(step, seat).await? != hash(seat) {
                return Err(Abort::Mismatch(step));
            }
        }
        Ok(())
    }

    pub fn stream(&self, key: usize, purpose: Purpose) -> Stream<impl StreamCipher + use<>> {
        assert_ne!(key, self.me, "a seat lacks its own key");
        let (step, part) = match purpose {
            Purpose::Mask(step, part) => (step, part as u8),
            Purpose::Secret(step) => (step, u8::MAX),
        };
        let mut label = [part, 0, 0, 0, 0, 0, 0, 0];
        postcard::to_slice(&step, &mut label[1..]).expect("a step takes two bytes");
        stream(&self.keys[key], u64::from_be_bytes(label))
    }

    pub fn mask<R: Ring>(
        &self,
        ring: R,
        step: Step,
        route: Route,
        count: usize,
    ) -> Vec<R::Element> {
        let mut stream = self.stream(route.to, Purpose::Mask(step, route.blind));
        ring.random(&mut stream, count)
    }

    /// Sends or vouches for `value(route)` on each route that this seat can work out, and returns the
    /// values on the routes to it, each with its `blind`.
    pub async fn exchange<R: Ring>(
        &self,
        (step, ring, count): (Step, R, usize),
        routes: &[Route],
        mut value: impl FnMut(Route) -> Vec<R::Element>,
    ) -> Result<Vec<(usize, Vec<R::Element>)>, Abort> {
        let me = self.me;
        for to in others(me) {
            let mine = |route: &&Route| route.to == to && route.blind != me;
            let parts = Vec::from_iter(routes.iter().filter(mine).map(|route| {
                let encoded = ring.encode(&value(*route));
                Bytes::from(match route.senders()[0] == me {
                    true => encoded,
                    false => Hash::of(&[&encoded]).0.to_vec(),
                })
            }));
            if !parts.is_empty() {
                self.mailbox.send(step, to, &parts);
            }
        }
        let incoming = Vec::from_iter(routes.iter().copied().filter(|route| route.to == me));
        let mut parts: [std::vec::IntoIter<Bytes>; SEATS] = Default::default();
        for from in others(me) {
            let expected = incoming.iter().filter(|it| it.blind != from).count();
            if expected > 0 {
                parts[from] = (self.mailbox.receive::<Vec<_>>(step, from).await?).into_iter();
            }
            (parts[from].len() == expected)
                .then_some(())
                .ok_or(Abort::Malformed(step))?;
        }
        let check = |route: Route| {
            let [value, hash] = route
                .senders()
                .map(|from| parts[from].next().expect("counted"));
            if Hash::of(&[&value]).0 != *hash && !planted::has(Bug::UncheckedValues) {
                return Err(Abort::Mismatch(step));
            }
            let value = ring.decode(&value, count).ok_or(Abort::Malformed(step))?;
            Ok((route.blind, value))
        };
        incoming.into_iter().map(check).collect()
    }

    /// Tells every seat the value.
    pub async fn open<R: Ring>(
        &self,
        (step, ring): (Step, R),
        shared: &Shared<R::Element>,
    ) -> Result<Vec<R::Element>, Abort> {
        let routes = [0, 1, 2, 3].map(|to| Route {
            to,
            blind: (to + 1) % SEATS,
        });
        let lacking = |route: Route| shared.share(route.to).to_vec();
        let sizes = (step, ring, shared.len());
        let (_, mut sum) = self.exchange(sizes, &routes, lacking).await?.remove(0);
        (shared.0.iter().flatten()).for_each(|share| ring.add(&mut sum, share));
        Ok(sum)
    }

    /// Turns a product's terms back into shares. Of the term for shares g and h, a mask from key g
    /// goes into share g, and the rest into share h.
    pub async fn reshare<R: Ring>(
        &self,
        (step, ring): (Step, R),
        terms: &Terms<R::Element>,
    ) -> Result<Shared<R::Element>, Abort> {
        let count = terms.len();
        let mut shares = Shared::held_by(self.me, |_| vec![Default::default(); count]);
        let mut add = |share: usize, more: &[R::Element]| {
            ring.add(
                shares.0[share].as_mut().expect("a share that is held"),
                more,
            );
        };
        let routes = PAIRS.map(|(to, blind)| Route { to, blind });
        let mask = |route| match planted::has(Bug::UnmaskedTerms) {
            true => vec![Default::default(); count],
            false => self.mask(ring, step, route, count),
        };
        for route in routes.into_iter().filter(|route| route.blind == self.me) {
            add(route.to, &mask(route));
        }
        let rest = |route: Route| {
            let (mask, mut rest) = (mask(route), terms.of(route.to, route.blind).to_vec());
            ring.subtract(&mut rest, &mask);
            add(route.to, &mask);
            add(route.blind, &rest);
            rest
        };
        for (share, rest) in self.exchange((step, ring, count), &routes, rest).await? {
            add(share, &rest);
        }
        Ok(shares)
    }

    /// Tells the seats from `first` on a product's value, without making shares of it first. A seat
    /// gets the three terms that it lacks, under masks that add up to zero.
    pub async fn reveal<R: Ring>(
        &self,
        (step, ring): (Step, R),
        terms: &Terms<R::Element>,
        first: usize,
    ) -> Result<Option<Vec<R::Element>>, Abort> {
        let count = terms.len();
        let to_seat = |to| others(to).map(move |blind| Route { to, blind });
        let routes = Vec::from_iter((first..SEATS).flat_map(to_seat));
        let masked = |route @ Route { to, blind }| {
            let next = others(to).cycle().skip_while(|it| *it != blind).nth(1);
            let next = Route {
                to,
                blind: next.expect("a cycle has no end"),
            };
            let mut masked = ring.sum(terms.of(to, blind), &self.mask(ring, step, route, count));
            ring.subtract(&mut masked, &self.mask(ring, step, next, count));
            masked
        };
        let lacking = self.exchange((step, ring, count), &routes, masked).await?;
        let mut sum = vec![Default::default(); count];
        let all = lacking
            .iter()
            .map(|(_, term)| term)
            .chain(terms.0.iter().flatten());
        all.for_each(|term| ring.add(&mut sum, term));
        Ok((self.me >= first).then_some(sum))
    }
}
