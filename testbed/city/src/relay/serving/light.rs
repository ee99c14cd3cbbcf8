//! Light readers. A source works out both sums, and the partner only puts as many bytes on its uplink.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::{Allowance, Class, Network, Refusal};
use lantern_protocol::light::{
    Ask, Fetch, Follow, Frame, Introduction, Key, Prepared, Query, Refused, Reply, Share, Ticket,
};
use lantern_protocol::{Bucket, RelayId};

use super::{Serving, Waiting};
use crate::packet::{ConnectionId, Packet, Post, ToClient, ToRelay};

/// What a source gives its partner.
const PARTNER_MS: u64 = 1200;
/// The least bytes at which a run of digests ends.
const LEAST_RUN_BYTES: usize = 8 << 10;
/// Relays dial from networks of their own.
const FIRST_RELAY_NETWORK: u32 = 1 << 31;

/// One connection's.
#[derive(Default)]
pub struct Session {
    introduction: Option<Introduction>,
    fetching: Option<Fetching>,
}

/// A fetch that waits for the partner.
struct Fetching {
    sums: Bytes,
    pages: Range<u64>,
    age_pages: u64,
    limit_ms: u64,
    push: Option<(u64, Bucket, Follow)>,
}

impl Serving<'_> {
    pub fn handle_light(
        &mut self,
        (connection, bucket): (ConnectionId, Bucket),
        ask: Ask,
        now_ms: u64,
        post: &mut Post,
    ) {
        let Some(&next) = self.memory.archived.get(&self.world.shard_of(bucket)) else {
            return self.answer(connection, Err(Refusal::CatchingUp), Class::Newest, now_ms);
        };
        let (new, fetch, after_ms) = match ask {
            Ask::Follow(follow) => {
                let digests = self.digests(bucket, follow, next);
                return self.reply(
                    connection,
                    (digests, next.saturating_sub(follow.from)),
                    None,
                    now_ms,
                );
            }
            Ask::Meet => {
                // A ticket is its own key here.
                let met = Reply::Met(Ticket(Default::default()), Key(Default::default()));
                return self.reply(connection, (met, 0), None, now_ms);
            }
            Ask::Fetch(new, fetch) => (new, fetch, None),
            Ask::FetchAndFollow(fetch, after_ms) => (None, fetch, Some(u64::from(after_ms))),
            Ask::Read(_) | Ask::Pass(_) => panic!("no nonce repeats, and phones pass nothing on"),
        };
        let Some(end) = self.ends.get(&connection) else {
            return;
        };
        let known = new.or(end.light.introduction).expect("an introduction");
        let fetching = Fetching {
            sums: self.sums(bucket, known, &fetch),
            pages: fetch.first..fetch.first + u64::from(fetch.pages),
            age_pages: next.saturating_sub(fetch.first),
            limit_ms: now_ms + PARTNER_MS,
            push: after_ms.map(|ms| (now_ms + ms, bucket, Follow::after(&fetch))),
        };
        let sent_ms = self.send_to_mesh(fetch.corrections.len(), now_ms);
        let pass = ToRelay::Pass(
            self.me,
            (connection, known.counter),
            (
                Class::of_light_reply(fetching.age_pages, fetching.sums.len()),
                fetching.sums.len(),
            ),
        );
        post.send((sent_ms, &mut 0), 1, Packet::Relay(known.partner, pass));
        self.partner_limits.push(fetching.limit_ms, connection);
        let counter = known.counter + 1;
        self.ends.entry(connection).and_modify(|end| {
            end.light = Session {
                introduction: Some(Introduction { counter, ..known }),
                fetching: Some(fetching),
            }
        });
    }

    pub fn handle_pass(
        &mut self,
        from: RelayId,
        id: (ConnectionId, u64),
        sums: (Class, usize),
        ms: u64,
    ) {
        let waiting = Waiting {
            packet: Packet::Relay(from, ToRelay::Passed(id)),
            bytes: sums.1,
            is_open: Rc::downgrade(&self.is_up),
        };
        let allowance = &mut Allowance::new(Network(FIRST_RELAY_NETWORK + u32::from(from.0)));
        let granted = (self.dispatcher).handle_answer(allowance, sums, waiting, 1000 * ms);
        self.granted.extend(granted);
    }

    pub fn handle_passed(&mut self, (connection, counter): (ConnectionId, u64), now_ms: u64) {
        let session = self.ends.get_mut(&connection).map(|end| &mut end.light);
        let session =
            session.filter(|it| it.introduction.is_some_and(|it| it.counter == counter + 1));
        if let Some(it) = session.and_then(|it| it.fetching.take()) {
            self.reply(
                connection,
                (Reply::Sums(it.sums), it.age_pages),
                Some(it.pages),
                now_ms,
            );
            if let Some((at_ms, bucket, follow)) = it.push {
                self.pushes.push(at_ms, (connection, bucket, follow));
            }
        }
    }

    pub(super) fn step_light(&mut self, now_ms: u64, post: &mut Post) {
        while let Some(connection) = self.partner_limits.pop(now_ms) {
            let session = self.ends.get_mut(&connection).map(|end| &mut end.light);
            if (session.and_then(|it| it.fetching.take_if(|it| it.limit_ms <= now_ms))).is_some() {
                let (status, retry_s) = (502, 0);
                let refused = Reply::PartnerRefused(Refused { status, retry_s });
                self.reply(connection, (refused, 0), None, now_ms);
            }
        }
        while let Some((connection, bucket, follow)) = self.pushes.pop(now_ms) {
            self.handle_light((connection, bucket), Ask::Follow(follow), now_ms, post);
        }
    }

    fn prepared(&self, bucket: Bucket, pages: Range<u64>) -> Vec<Arc<Prepared>> {
        pages.map(|it| self.world.prepared(bucket, it)).collect()
    }

    fn digests(&self, bucket: Bucket, follow: Follow, next: u64) -> Reply {
        let span = follow.span(next).expect("numbers in range");
        let bytes = self.dispatcher.longest_run(Class::Old).max(LEAST_RUN_BYTES);
        let (digests, sent) = follow.answer(&self.prepared(bucket, span), bytes);
        Reply::Digests {
            digests,
            more: follow.from + (sent as u64) < next,
            current: self.memory.current.contains(&self.world.shard_of(bucket)),
        }
    }

    fn sums(&self, bucket: Bucket, known: Introduction, fetch: &Fetch) -> Bytes {
        let [own, other] =
            Share::both(known.key, Key(known.ticket.0), known.counter).map(|share| {
                let query = Query::private(fetch.clone(), share).expect("a sound query");
                (query.answer(&self.prepared(bucket, query.pages()))).expect("a sound query")
            });
        own.iter().zip(other).map(|(a, b)| a ^ b).collect()
    }

    fn reply(
        &mut self,
        to: ConnectionId,
        (reply, age_pages): (Reply, u64),
        pages: Option<Range<u64>>,
        now_ms: u64,
    ) {
        if let Some(end) = self.ends.get_mut(&to) {
            let mut frame = reply.frame();
            let bytes = frame.len();
            let body = frame.split_off(bytes - reply.encoded_bytes());
            let class = Class::of_light_reply(age_pages, bytes);
            let waiting = end.waiting(to, ToClient::Light(body.into(), pages), bytes);
            let granted = (self.dispatcher).handle_answer(
                &mut end.allowance,
                (class, bytes),
                waiting,
                1000 * now_ms,
            );
            self.granted.extend(granted);
        }
    }
}
