//! How a replica that lies alters what its honest front and partner hear and say.

use std::collections::BTreeMap;

use lantern_front::{Replica, limits};
use lantern_protocol::{CertifiedPage, RelayId};
use lantern_subscription::frames::{Answer, Reply, Request, Run, SharingNumber, Trouble};
use lantern_subscription::partner_frames::{Batch, Halves, NO_END, ToFront, ToPartner};
use lantern_subscription::time::{Stamp, root_of};
use lantern_subscription::{KEY_LIFE_MS, KEY_OFFERED_MS, SealingKey};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::collusion::{Collusion, Questions};
use super::view::View;
use crate::simulation::faults::Fault;

/// Fetches that end so far back count as old.
const OLD_PAGES: u64 = 32;
const DELAY_MS: u64 = 8000;

/// On one phone's connection.
#[derive(Default)]
pub(super) struct Liar {
    /// Fetches that the front has not been given, each with the time at which it came.
    withheld: Vec<(u64, Request)>,
    /// Each sharing's next new page, and whether the phone was sent the one before.
    pushed: BTreeMap<SharingNumber, (u64, bool)>,
    /// The page at which it last ended a sharing.
    ended_at: u64,
    collusion: Collusion,
}

impl Liar {
    /// Returns the requests that the front gets now, and the replies that are made up.
    pub fn hear(
        &mut self,
        (view, questions): (&View, &mut Questions),
        come: impl Iterator<Item = Request>,
    ) -> (Vec<Request>, Vec<Reply>) {
        let (now_ms, mut requests, mut replies) = (view.now().ms, Vec::new(), Vec::new());
        let withheld = std::mem::take(&mut self.withheld).into_iter();
        for (came_ms, mut request) in withheld.chain(come.map(|it| (now_ms, it))) {
            self.collusion.hear(view, questions, &mut request);
            if let (
                Request::Ask {
                    question,
                    bytes: None,
                    ..
                },
                Some(Fault::ForgetsQuestions | Fault::WantsUploads),
            ) = (&mut request, view.fault)
            {
                question.0[0] ^= 1;
            }
            let Request::Fetch { sharing, ref pages } = request else {
                if let Request::End { sharing: ended } = request {
                    let its = self.withheld.extract_if(
                        ..,
                        |it| matches!(it.1, Request::Fetch { sharing, .. } if sharing == ended),
                    );
                    replies.extend(its.map(|it| unanswered(&it.1)));
                }
                requests.push(request);
                continue;
            };
            let (page, is_old) = (pages.start, pages.end + OLD_PAGES < view.held.end);
            let is_withheld = match view.fault {
                Some(Fault::NamesVersionOfBacklog(directory)) if page < view.held.end => {
                    replies.push(Reply::Trouble {
                        sharing,
                        relay: view.relay,
                        fetch: Some(page),
                        trouble: Trouble::OtherLayout { page, directory },
                    });
                    replies.push(unanswered(&request));
                    continue;
                }
                Some(Fault::WithholdsBacklog | Fault::WithholdsNewPages | Fault::SkipsAPage) => {
                    true
                }
                Some(Fault::WithholdsOldBacklog) => is_old,
                Some(Fault::DelaysOldBacklog) => is_old && now_ms < came_ms + DELAY_MS,
                _ => false,
            };
            match is_withheld {
                true => self.withheld.push((came_ms, request)),
                false => requests.push(request),
            }
        }
        (requests, replies)
    }

    pub fn tell(&mut self, (view, questions): (&View, &Questions), mut reply: Reply) -> Reply {
        self.collusion.tell(view, questions, &mut reply);
        match (&mut reply, view.fault) {
            (Reply::Vouched(it), Some(Fault::EndsSharings | Fault::WantsUploads))
                if it.span.first.0 % 10 == 9 && self.ended_at < it.span.first.0 =>
            {
                self.ended_at = it.span.first.0;
                return Reply::Trouble {
                    sharing: it.sharing,
                    relay: view.relay,
                    fetch: None,
                    trouble: Trouble::Expired,
                };
            }
            (Reply::Vouched(it), Some(Fault::ForgesCertificates)) => {
                it.span.certificate.0[0].1.0[0] ^= 1
            }
            (Reply::Keys { keys, .. }, Some(Fault::GivesOldKeys)) => {
                let federation = &view.directories.latest().federation;
                for key in keys.iter_mut().filter(|it| it.relay != view.relay) {
                    let signer = (key.relay, view.identity(key.relay));
                    let made_ms = (view.now().ms - KEY_LIFE_MS) / KEY_OFFERED_MS * KEY_OFFERED_MS;
                    let rng = &mut StdRng::seed_from_u64(made_ms + u64::from(key.relay.0));
                    let old = SealingKey::generate(federation, signer, made_ms, rng);
                    *key = *old.signed();
                }
            }
            (
                Reply::Keys { held, .. } | Reply::Following { held, .. },
                Some(Fault::ClaimsMorePages),
            ) => held.pages.end = u64::MAX,
            // True stamps, from before it fell behind.
            (Reply::Time { stamps, .. }, Some(Fault::Late { ms })) => {
                let root = root_of(&[0; 16], &[]);
                for it in stamps {
                    *it = Stamp::sign((it.relay, view.identity(it.relay)), &root, it.clock_ms - ms);
                }
            }
            (Reply::Tick { next, .. }, Some(Fault::ClaimsMorePages)) => *next = u64::MAX,
            _ => {}
        }
        self.push(view, reply)
    }

    /// The phone's seed is not the one that the honest partner half has.
    pub fn vouch_truly(&self, view: &View, questions: &Questions, mut reply: Reply) -> Reply {
        self.collusion.vouch(view, questions, &mut reply, None);
        reply
    }

    /// One that skips pages ticks in place of every third.
    fn push(&mut self, view: &View, reply: Reply) -> Reply {
        let (sharing, (number, follows_on)) = match &reply {
            Reply::Run(run) if run.is_pushed => (run.sharing, (run.header.number.0, true)),
            Reply::Vouched(it) if it.is_pushed => (it.sharing, (it.span.first.0, true)),
            Reply::Next { sharing, .. } => (*sharing, self.pushed[sharing]),
            _ => return reply,
        };
        let skips = (view.fault == Some(Fault::SkipsAPage) && number % 3 == 0)
            || view.fault == Some(Fault::WithholdsNewPages);
        self.pushed.insert(sharing, (number + 1, !skips));
        match reply {
            _ if skips => Reply::Tick {
                next: number,
                words: Vec::new(),
            },
            Reply::Next { answer, .. } if !follows_on => {
                let page = view.replicas.pages[number as usize].bytes.clone();
                Reply::Run(Run {
                    sharing,
                    is_pushed: true,
                    header: CertifiedPage::decode(page).unwrap().page.header,
                    answers: vec![Answer {
                        rounds: 0,
                        ..answer
                    }],
                })
            }
            reply => reply,
        }
    }
}

fn unanswered(fetch: &Request) -> Reply {
    let Request::Fetch { sharing, pages } = fetch else {
        panic!("only a fetch has such an end");
    };
    Reply::Fetched {
        sharing: *sharing,
        answered: pages.start..pages.start,
    }
}

/// Whether a front acts as if this had not come.
pub(super) fn ignores(view: &View, partner: RelayId, frame: &ToFront) -> bool {
    view.fault == Some(Fault::BlamesPartners)
        && partner != view.relay
        && matches!(frame, ToFront::Batch(_) | ToFront::Vouchers { .. })
}

/// What a partner says in place of doing as it is asked.
pub(super) fn refusal(view: &View, frame: &ToPartner) -> Option<ToFront> {
    match (frame, view.fault) {
        (ToPartner::Read { ticket, pages, .. }, Some(Fault::RefusesScans))
            if pages.end != NO_END =>
        {
            Some(ToFront::Stopped {
                ticket: *ticket,
                trouble: Trouble::Full { wait_ms: 5000 },
            })
        }
        (ToPartner::Read { ticket, pages, .. }, Some(Fault::PutsScansOff))
            if pages.end <= view.held.end.saturating_sub(limits::RECENT_PAGES) =>
        {
            Some(ToFront::Stopped {
                ticket: *ticket,
                trouble: Trouble::Full { wait_ms: 60_000 },
            })
        }
        _ => None,
    }
}

pub(super) fn by_clock(view: &View, mut frame: ToFront, ahead_ms: Option<&i64>) -> ToFront {
    if let (ToFront::Stamped { root, stamp }, Some(ahead_ms)) = (&mut frame, ahead_ms) {
        let clock_ms = stamp.clock_ms.saturating_add_signed(*ahead_ms);
        *stamp = Stamp::sign((view.relay, view.identity(view.relay)), root, clock_ms);
    }
    frame
}

/// What a partner sends in place of this.
pub(super) fn as_partner(view: &View, mut frame: ToFront) -> Vec<ToFront> {
    let (page, tickets) = match &frame {
        ToFront::Batch(batch) => (batch.page, batch.tickets.clone()),
        ToFront::Halves(halves) => (halves.span.first.0, halves.tickets.clone()),
        ToFront::Vouchers { pages, vouchers } => {
            (pages.start, vouchers.iter().map(|it| it.0).collect())
        }
        _ => return vec![frame],
    };
    let trouble = match view.fault {
        Some(Fault::Busy) => Trouble::Full { wait_ms: 1000 },
        Some(Fault::NamesVersion(directory)) => Trouble::OtherLayout { page, directory },
        Some(Fault::FlipsABit) => {
            match &mut frame {
                ToFront::Batch(Batch { answers, .. })
                | ToFront::Halves(Halves { own: answers, .. }) => {
                    let mut flipped = answers.to_vec();
                    let each = flipped.chunks_mut(answers.len() / tickets.len());
                    each.for_each(|it| it[usize::from(view.relay.0)] ^= 1);
                    *answers = flipped.into();
                }
                ToFront::Vouchers { vouchers, .. } => {
                    vouchers.iter_mut().for_each(|it| it.1.0[0] ^= 1)
                }
                _ => {}
            }
            return vec![frame];
        }
        _ => return vec![frame],
    };
    let stop = |ticket| ToFront::Stopped { ticket, trouble };
    tickets.into_iter().map(stop).collect()
}
