//! What a replica does on one connection for subscriptions, as well or as badly as it is told.
//!
//! The keys, shares and answers are real. The partners' work is done in place.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::ops::Range;

use lantern_protocol::{CertifiedPage, Header, RelayId, Word, feed};
use lantern_subscription::frames::{
    Answer, Held, MAX_FETCH_PAGES, MAX_RUN_PAGES, MAX_SHARINGS, Reply, Request, Run,
    SILENT_WITHIN_MS, SharingNumber, Trouble,
};
use lantern_subscription::wire::Frame;
use lantern_subscription::{Sealed, SealingKey, Share, Table, Terms};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::faults::Fault;
use super::replicas::{self, Part, Replicas};
use super::world::SHARD;

pub const TLS_RECORD_BYTES: usize = 22;
const KEY_EVERY_MS: u64 = 3_600_000;
/// For so long a front still gives out the key of a replica that has fallen silent.
const NOTICES_MS: u64 = 30_000;

pub struct Front {
    relay: RelayId,
    /// Each with the time at which it arrives.
    pub requests: VecDeque<(u64, Request)>,
    sharings: BTreeMap<SharingNumber, Served>,
    sent_ms: u64,
    replies: Vec<Reply>,
}

struct Served {
    terms: Terms,
    shares: Vec<(RelayId, Option<Share>)>,
    /// The next page to push, since when that is asked for, and the last that was pushed.
    follows: Option<(u64, u64, Option<Header>)>,
    /// With the time at which each was asked for.
    fetches: Vec<(Range<u64>, u64)>,
}

/// Why there is no answer.
enum Lack {
    Until(u64),
    Trouble(RelayId, Trouble),
}

impl Replicas {
    fn sealing_key(&self, relay: RelayId, at_ms: u64) -> SealingKey {
        let made_ms = at_ms - (at_ms + u64::from(relay.0) * 600_000) % KEY_EVERY_MS;
        let (federation, identity) = (
            &self.directories.latest().federation,
            &self.identities[usize::from(relay.0)],
        );
        SealingKey::generate(
            federation,
            (relay, identity),
            made_ms,
            &mut StdRng::seed_from_u64(made_ms + u64::from(relay.0)),
        )
    }

    fn open_share(
        &self,
        relay: RelayId,
        terms: &Terms,
        sealed: &Sealed,
    ) -> (RelayId, Option<Share>) {
        let directory = self
            .directories
            .iter()
            .find(|it| it.layout_id() == Some(terms.layout));
        let mut keys = (0..4).map(|age| self.sealing_key(relay, self.at_ms - age * KEY_EVERY_MS));
        let key = keys.find(|it| it.signed().id() == sealed.key);
        (
            relay,
            key.and_then(|it| it.open(directory.unwrap(), terms, sealed)),
        )
    }

    fn hears(&self, front: RelayId, partner: RelayId, at_ms: u64) -> bool {
        use Fault::*;
        let is_cut = |one, other: RelayId| matches!(self.fault(one, at_ms), Some(IsCutFrom(ids)) if ids >> other.0 & 1 == 1);
        front == partner
            || !(is_cut(front, partner)
                || is_cut(partner, front)
                || matches!(
                    self.fault(partner, at_ms),
                    Some(Dead | Paused | Frozen | Cuts | HasNoPartners)
                )
                || matches!(
                    self.fault(front, at_ms),
                    Some(BlamesPartners | HasNoPartners)
                ))
    }

    fn in_force(&self) -> Vec<RelayId> {
        self.directories
            .at_time(self.at_ms)
            .replicas(SHARD)
            .to_vec()
    }

    fn what_is_held(&self, relay: RelayId) -> Held {
        Held {
            pages: self.claimed(relay),
            directory: self.latest_version(),
            is_current: !matches!(
                self.fault(relay, self.at_ms),
                Some(Fault::OutOfTouch | Fault::CatchesUp)
            ),
        }
    }

    fn first_answer_ms(&self, front: RelayId, served: &Served, number: u64) -> u64 {
        let heard = (served.shares.iter()).filter(|it| self.hears(front, it.0, self.at_ms));
        heard.map(|it| self.arrival_ms(it.0, number)).min().unwrap()
    }

    /// For a page that the front knows of. It names a silent replica as late as it may.
    fn sum(
        &self,
        front: RelayId,
        served: &Served,
        number: u64,
        asked_ms: u64,
    ) -> Result<(Header, Answer), Lack> {
        let page = CertifiedPage::decode(self.pages[number as usize].bytes.clone())
            .unwrap()
            .page;
        let directory = self.directories.version(page.header.directory).unwrap();
        let other_layout = |directory| Trouble::OtherLayout {
            page: number,
            directory,
        };
        let table = Table::of(&page, directory).filter(|it| it.layout() == served.terms.layout);
        let mut sum = vec![0; lantern_subscription::answer_bytes(&directory.settings)];
        let silent_ms =
            asked_ms.max(self.first_answer_ms(front, served, number)) + SILENT_WITHIN_MS;
        for (relay, share) in &served.shares {
            let (fault, first) = (self.fault(*relay, self.at_ms), self.claimed(*relay).start);
            let has_ms = match self.hears(front, *relay, self.at_ms) {
                true => self.arrival_ms(*relay, number),
                false => u64::MAX,
            };
            let trouble = match (&table, share, fault) {
                _ if has_ms > self.at_ms && silent_ms > self.at_ms => {
                    return Err(Lack::Until(has_ms.min(silent_ms)));
                }
                _ if has_ms > self.at_ms => Trouble::Silent,
                _ if !self.in_force().contains(relay) => Trouble::NotReplica,
                _ if number < first => Trouble::Pruned { first },
                (.., Some(Fault::Busy)) => Trouble::Full { wait_ms: 1000 },
                (.., Some(Fault::NamesVersion(version))) => other_layout(version),
                (None, ..) => other_layout(directory.version),
                (_, None, _) => Trouble::Unopened,
                (Some(table), Some(share), _) => {
                    table.add_answers(&[share], &mut sum);
                    sum[usize::from(relay.0)] ^= u8::from(fault == Some(Fault::FlipsABit));
                    continue;
                }
            };
            return Err(Lack::Trouble(*relay, trouble));
        }
        let (body_hash, sum) = (page.body_hash().unwrap(), sum.into());
        Ok((
            page.header,
            Answer {
                rounds: 0,
                body_hash,
                sum,
            },
        ))
    }
}

impl Front {
    pub fn new(relay: RelayId) -> Self {
        Self {
            relay,
            requests: VecDeque::new(),
            sharings: BTreeMap::new(),
            sent_ms: 0,
            replies: Vec::new(),
        }
    }

    /// Adds what it sends at `now_ms` to `out`, and returns when it may next have something.
    pub fn go_on(
        &mut self,
        replicas: &mut Replicas,
        now_ms: u64,
        out: &mut replicas::Answer,
    ) -> u64 {
        replicas.at_ms = now_ms;
        let own = replicas.periods.iter().filter(|it| it.relay == self.relay);
        let changes = own.flat_map(|it| [it.during.start, it.during.end]);
        let mut wake_ms = changes.filter(|ms| *ms > now_ms).min().unwrap_or(u64::MAX);
        match replicas.fault(self.relay, now_ms) {
            Some(Fault::Paused | Fault::Frozen) => return wake_ms,
            Some(Fault::Dead | Fault::Cuts | Fault::Full) => {
                out.push_back((now_ms, Part::Fails(ErrorKind::ConnectionReset)))
            }
            _ => {}
        }
        while let Some((_, request)) = self.requests.pop_front_if(|it| it.0 <= now_ms) {
            self.take(replicas, request);
        }
        for (sharing, mut served) in std::mem::take(&mut self.sharings) {
            wake_ms = wake_ms.min(self.push(replicas, sharing, &mut served));
            wake_ms = wake_ms.min(self.fetch(replicas, sharing, &mut served));
            self.sharings.insert(sharing, served);
        }
        wake_ms = wake_ms.min(self.tick(replicas));
        for reply in self.replies.drain(..) {
            out.extend(
                [
                    Part::Overhead(TLS_RECORD_BYTES),
                    Part::Bytes(reply.encode().into()),
                ]
                .map(|it| (now_ms, it)),
            );
        }
        wake_ms.min(self.requests.front().map_or(u64::MAX, |it| it.0))
    }

    fn take(&mut self, replicas: &Replicas, request: Request) {
        let (held, now_ms) = (replicas.what_is_held(self.relay), replicas.at_ms);
        match request {
            Request::Keys => {
                let is_heard = |it: &RelayId| {
                    [0, NOTICES_MS]
                        .iter()
                        .any(|ms| replicas.hears(self.relay, *it, now_ms - ms))
                };
                let is_old = replicas.fault(self.relay, now_ms) == Some(Fault::GivesOldKeys);
                let made_ms =
                    |it| now_ms - 5 * KEY_EVERY_MS * u64::from(is_old && it != self.relay);
                let keys = replicas.in_force().into_iter().filter(is_heard);
                let keys = keys
                    .map(|it| *replicas.sealing_key(it, made_ms(it)).signed())
                    .collect();
                self.replies.push(Reply::Keys { held, keys });
            }
            Request::Subscribe {
                sharing,
                terms,
                own,
                partners,
            } => {
                let sealed = [(self.relay, own)].into_iter().chain(partners);
                let shares = sealed
                    .map(|(relay, it)| replicas.open_share(relay, &terms, &it))
                    .collect();
                let served = Served {
                    terms,
                    shares,
                    follows: None,
                    fetches: Vec::new(),
                };
                assert!(
                    self.sharings.insert(sharing, served).is_none()
                        && self.sharings.len() <= MAX_SHARINGS
                );
            }
            Request::Replace {
                sharing,
                old,
                new,
                sealed,
            } => {
                let served = self.served(sharing);
                let share = replicas.open_share(new, &served.terms, &sealed);
                *served.shares[1..]
                    .iter_mut()
                    .find(|it| it.0 == old)
                    .unwrap() = share;
            }
            Request::Follow {
                sharing,
                from,
                newest,
            } => {
                let end = replicas.held(self.relay).end;
                let from = match end.saturating_sub(from) > newest.into() {
                    true => end - u64::from(newest.min(1)),
                    false => from,
                };
                (self.served(sharing).follows, self.sent_ms) = (Some((from, now_ms, None)), now_ms);
                self.replies.push(Reply::Following {
                    sharing,
                    from,
                    held,
                });
            }
            Request::Pause { sharing } => self.served(sharing).follows = None,
            Request::Fetch { sharing, pages } => {
                assert!(pages.end - pages.start <= MAX_FETCH_PAGES);
                self.served(sharing).fetches.push((pages, now_ms));
            }
            Request::End { sharing } => {
                for (pages, _) in self.sharings.remove(&sharing).unwrap().fetches {
                    self.replies.push(Reply::Fetched {
                        sharing,
                        answered: pages.start..pages.start,
                    });
                }
            }
        }
    }

    fn served(&mut self, sharing: SharingNumber) -> &mut Served {
        self.sharings.get_mut(&sharing).unwrap()
    }

    fn push(&mut self, replicas: &Replicas, sharing: SharingNumber, served: &mut Served) -> u64 {
        let skips = replicas.fault(self.relay, replicas.at_ms) == Some(Fault::SkipsAPage);
        while let Some((number, asked_ms, last)) = served.follows {
            let first_ms = replicas.first_answer_ms(self.relay, served, number);
            if first_ms > replicas.at_ms {
                return first_ms;
            }
            let reply = match replicas.sum(self.relay, served, number, asked_ms) {
                Err(Lack::Until(at_ms)) => return at_ms,
                Err(Lack::Trouble(relay, trouble)) => {
                    served.follows = None;
                    let others = served
                        .shares
                        .iter()
                        .map(|it| it.0)
                        .filter(|it| *it != relay && trouble == Trouble::Silent);
                    let silent = others.filter(|it| {
                        !replicas.hears(self.relay, *it, replicas.at_ms)
                            || replicas.held(*it).end <= number
                    });
                    self.replies.extend(silent.map(|relay| Reply::Trouble {
                        sharing,
                        relay,
                        fetch: None,
                        trouble,
                    }));
                    Reply::Trouble {
                        sharing,
                        relay,
                        fetch: None,
                        trouble,
                    }
                }
                Ok(_) if skips && number % 3 == 0 => {
                    served.follows = Some((number + 1, asked_ms, None));
                    Reply::Tick {
                        next: number,
                        words: Vec::new(),
                    }
                }
                Ok((header, answer)) => {
                    served.follows = Some((number + 1, asked_ms, Some(header)));
                    match last.and_then(|last| rounds_between(&last, &header)) {
                        Some(rounds) => Reply::Next {
                            sharing,
                            answer: Answer { rounds, ..answer },
                        },
                        None => Reply::Run(Run {
                            sharing,
                            is_pushed: true,
                            header,
                            answers: vec![answer],
                        }),
                    }
                }
            };
            self.replies.push(reply);
            self.sent_ms = replicas.at_ms;
        }
        u64::MAX
    }

    fn fetch(&mut self, replicas: &Replicas, sharing: SharingNumber, served: &mut Served) -> u64 {
        let withholds = matches!(
            replicas.fault(self.relay, replicas.at_ms),
            Some(Fault::WithholdsBacklog | Fault::SkipsAPage)
        );
        while let Some((pages, asked_ms)) = served.fetches.first().cloned().filter(|_| !withholds) {
            if pages.end + 32 < replicas.held(self.relay).end {
                match replicas.fault(self.relay, replicas.at_ms) {
                    Some(Fault::WithholdsOldBacklog) => break,
                    Some(Fault::DelaysOldBacklog) if replicas.at_ms < asked_ms + 8000 => {
                        return asked_ms + 8000;
                    }
                    _ => {}
                }
            }
            let (mut answered, mut replies, mut last) =
                (pages.start..pages.start, Vec::new(), None);
            for number in pages.start..pages.end.min(replicas.held(self.relay).end) {
                let refuses =
                    |it: &RelayId| replicas.fault(*it, replicas.at_ms) == Some(Fault::RefusesScans);
                let sum = match served.shares.iter().map(|it| it.0).find(refuses) {
                    Some(relay) => Err(Lack::Trouble(relay, Trouble::Full { wait_ms: 5000 })),
                    None if let Some(Fault::NamesVersionOfBacklog(directory)) =
                        replicas.fault(self.relay, replicas.at_ms) =>
                    {
                        Err(Lack::Trouble(
                            self.relay,
                            Trouble::OtherLayout {
                                page: number,
                                directory,
                            },
                        ))
                    }
                    None => replicas.sum(self.relay, served, number, asked_ms),
                };
                let (header, answer) = match sum {
                    Ok(sum) => sum,
                    Err(Lack::Until(at_ms)) => return at_ms,
                    Err(Lack::Trouble(relay, trouble)) => {
                        replies.push(Reply::Trouble {
                            sharing,
                            relay,
                            fetch: Some(pages.start),
                            trouble,
                        });
                        break;
                    }
                };
                let rounds = last
                    .replace(header)
                    .and_then(|last| rounds_between(&last, &header));
                match (replies.last_mut(), rounds) {
                    (Some(Reply::Run(run)), Some(rounds)) if run.answers.len() < MAX_RUN_PAGES => {
                        run.answers.push(Answer { rounds, ..answer })
                    }
                    _ => replies.push(Reply::Run(Run {
                        sharing,
                        is_pushed: false,
                        header,
                        answers: vec![answer],
                    })),
                }
                answered.end += 1;
            }
            served.fetches.remove(0);
            self.replies.extend(replies);
            self.replies.push(Reply::Fetched { sharing, answered });
        }
        u64::MAX
    }

    fn tick(&mut self, replicas: &Replicas) -> u64 {
        let (now_ms, directories) = (replicas.at_ms, &replicas.directories);
        let settings = &directories.at_time(now_ms).settings;
        if self.sharings.values().all(|it| it.follows.is_none())
            || !replicas.what_is_held(self.relay).is_current
        {
            return u64::MAX;
        } else if now_ms >= self.sent_ms + feed::tick_after_ms(settings) {
            let speaks = |it: &RelayId| {
                replicas.hears(self.relay, *it, now_ms) && replicas.what_is_held(*it).is_current
            };
            let word = |it: RelayId| {
                Word::sign(
                    (it, &replicas.identities[usize::from(it.0)]),
                    (directories, SHARD),
                    replicas.held(it).end,
                    now_ms,
                )
            };
            self.replies.push(Reply::Tick {
                next: replicas.claimed(self.relay).end,
                words: replicas
                    .in_force()
                    .into_iter()
                    .filter(speaks)
                    .map(word)
                    .collect(),
            });
            self.sent_ms = now_ms + u64::from(settings.round_ms) - feed::tick_after_ms(settings);
        }
        self.sent_ms + feed::tick_after_ms(settings)
    }
}

fn rounds_between(last: &Header, next: &Header) -> Option<u8> {
    u8::try_from(next.round.0 - last.round.0)
        .ok()
        .filter(|_| last.directory == next.directory)
}
