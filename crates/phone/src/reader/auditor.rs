//! Comparing encrypted answers with whole pages: a few that were vouched for, and each that was not.
//!
//! Only ciphertexts are compared, so any relay that has the question can predict the verdict.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::ops::Range;

use lantern_protocol::{Header, RelayId};
use lantern_subscription::encrypted::{Asked, Certified, Ciphertext, PAGES_AN_AUDIT, Sample};
use rand::RngExt;

use super::audits::{Audit, Fault, Pair, Stretch};
use super::backoff::Backoff;
use super::batch::Batch;
use super::progress::Progress;
use super::pull::{Pull, Sink};
use super::reading::Reading;
use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Source;

/// An audit has stalled once new pages have come so often while replicas withheld its own. Nothing counts while the
/// phone gets no pages, and it is minutes since every replica is tried: reading again must not deepen an overload.
const MAX_WAITS: u32 = 150;
/// While other replicas are full or her link is slow, only one page in so many counts. That takes five hours, so no
/// overload convicts anybody, and no excuse lasts for ever.
const EXCUSED_PAGES: u64 = 32;
/// Whatever the excuse, she leaves a pair whose audit has waited for so many new pages. Its successor can
/// then still bring them before the audit fails.
const PATIENT_PAGES: u64 = 128;
/// No more are chosen while so many wait, which takes two days' backlog. One that is withheld has then stalled.
const MAX_PENDING: usize = 16;
const RETRIES: Backoff = Backoff::new(3, 2000, 60_000);

/// Fetches the pages of the oldest audit.
pub(super) struct Auditor {
    pull: Pull,
    pages: Vec<VerifiedPage>,
    retries: Backoff,
    /// A source has failed it since the phone woke.
    has_failed: bool,
    /// Those that have failed it in this run, and whether each had an excuse the last time.
    failures: HashMap<Source, bool>,
    /// The phone's top when an audit last began, or she last left a pair.
    waits_since: u64,
    /// The page after the phone's newest, when it last looked.
    top: u64,
}

/// Why she needs another pair.
pub(super) enum Break {
    /// An audit has failed, which puts these pages in doubt.
    Convicted(Stretch),
    /// One has stalled, and stays pending.
    Stalled,
}

/// What keeps an audit's pages from her.
#[derive(Clone, Copy, PartialEq)]
enum Hindrance {
    None,
    Withheld,
    /// A replica had no room for her, or a page was too slow in crossing her link.
    Excused,
}

struct Fetched<'a> {
    progress: &'a mut Progress,
    pages: &'a mut Vec<VerifiedPage>,
}

/// Call it once an answer has come and passed, so that its relays cannot know whether it will be audited.
pub(super) fn choose(
    reading: &mut Reading,
    (pair, asked): (Pair, &Asked),
    pages: &Certified,
    answer: &Ciphertext,
) {
    let first = pages.pages()[0].0;
    let page_ms = reading.time_ms(&first);
    let mut is_news = reading.audits.note_vouched(pair, first.number, page_ms);
    // A new page has one part. Auditing all of a run at once would take megabytes.
    for part in 0..pages.parts() {
        if reading.rng.random_ratio(1, PAGES_AN_AUDIT as u32)
            && reading.audits.pending.len() <= MAX_PENDING
        {
            is_news = true;
            reading.audits.pending.push_back(Audit {
                pair,
                sample: Sample::of(asked, pages, answer.halves(), part..part + 1),
                page_ms,
                was_vouched: true,
                waits: 0,
            });
        }
    }
    if is_news {
        reading.report_audits();
    }
}

/// Drops both relays at once, for an answer whose voucher is wrong. Whole pages may then clear the partner.
pub(super) fn dispute(reading: &mut Reading, pair: Pair, pages: &Certified, sample: Sample) {
    let (now_ms, page_ms) = (
        reading.federation_ms(),
        reading.time_ms(&pages.pages()[0].0),
    );
    reading.audits.drop_pair(pair, Fault::Either, now_ms);
    // Liars must not be able to make her fetch one run after another.
    if reading.audits.pending.iter().all(|it| it.was_vouched) {
        reading.audits.pending.push_back(Audit {
            pair,
            sample,
            page_ms,
            was_vouched: false,
            waits: 0,
        });
    }
    reading.report_audits();
}

impl Auditor {
    pub fn new(progress: &Progress) -> Self {
        Self {
            pull: Pull::default(),
            pages: Vec::new(),
            retries: RETRIES,
            has_failed: false,
            failures: HashMap::new(),
            waits_since: progress.top(),
            top: progress.top(),
        }
    }

    /// Whether a dozing phone should stay awake for it, and a short run go on.
    pub fn is_busy(&self) -> bool {
        !self.has_failed
    }

    pub fn hang_up(&mut self) {
        self.pull.hang_up();
        self.has_failed = false;
    }

    /// `front` has her address already, so it is asked first.
    pub async fn go_on(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        front: Option<RelayId>,
    ) -> Option<Break> {
        let pages = &mut self.pages;
        if let Err((source, trouble)) = self
            .pull
            .read(reading, &mut Fetched { progress, pages })
            .await
        {
            self.has_failed = true;
            let is_slow = matches!(trouble, Trouble::Unreachable(_)) && self.pull.is_within_page();
            (self.failures).insert(source, is_slow || may_be_full(&trouble));
            self.retries.note_try(reading);
            reading.blame(source, trouble);
        }
        let (before, top) = (std::mem::replace(&mut self.top, progress.top()), self.top);
        let counts = match self.hindrance(reading) {
            Hindrance::None => false,
            Hindrance::Withheld => before < top,
            Hindrance::Excused => before / EXCUSED_PAGES < top / EXCUSED_PAGES,
        };
        if counts {
            (reading.audits.pending.iter_mut()).for_each(|it| it.waits += 1);
            reading.report_audits();
        }
        while let Some(audit) = reading.audits.pending.front() {
            let wanted = audit.sample.pages();
            let lacking = wanted.start + self.pages.len() as u64..wanted.end;
            let is_true = if is_gone(reading, audit) {
                true
            } else if lacking.is_empty() && self.pull.is_idle() {
                self.compare(reading, &audit.sample)
            } else if audit.waits > MAX_WAITS
                || (self.hindrance(reading) == Hindrance::Withheld
                    && reading.audits.pending.len() > MAX_PENDING)
            {
                if !audit.was_vouched {
                    self.end(reading, true);
                    continue;
                }
                false
            } else if top >= self.waits_since + PATIENT_PAGES
                && reading.audits.awaits_last_pair()
                && reading.replicas().len() > audit.pair.len()
            {
                self.waits_since = top;
                return Some(Break::Stalled);
            } else {
                self.ask(reading, front, lacking);
                return None;
            };
            if let Some(doubted) = self.end(reading, is_true) {
                return Some(Break::Convicted(doubted));
            }
        }
        None
    }

    /// The pair that is audited cannot excuse itself once the others have failed her too. Where it is
    /// most of the replicas, the others may well be down while pages come.
    fn hindrance(&self, reading: &Reading) -> Hindrance {
        let Some(audit) = (reading.audits.pending.front()).filter(|_| !self.failures.is_empty())
        else {
            return Hindrance::None;
        };
        let is_other = |it: &Source| !audit.pair.map(Source::Relay).contains(it);
        let only_others =
            self.failures.keys().any(is_other) && reading.replicas().len() >= 2 * audit.pair.len();
        let mut heard = (self.failures.iter()).filter(|it| is_other(it.0) || !only_others);
        match heard.any(|it| *it.1) {
            true => Hindrance::Excused,
            false => Hindrance::Withheld,
        }
    }

    fn ask(&mut self, reading: &mut Reading, front: Option<RelayId>, pages: Range<u64>) {
        if !self.pull.is_idle() || !reading.clock.has_come(self.retries.at_ms) {
            return;
        }
        match front.map(Source::Relay) {
            Some(front) if !reading.order.record(front).0 => {
                self.pull.ask_of(reading, front, pages)
            }
            _ => self.pull.ask_replica(reading, pages),
        }
    }

    fn compare(&self, reading: &Reading, sample: &Sample) -> bool {
        let pages = Vec::from_iter(self.pages.iter().filter_map(|it| Some(&it.whole()?.page)));
        let basis = (reading.setup.pool).basis(self.pages[0].directory(), reading.setup.bucket);
        basis.is_some_and(|basis| sample.is_true(&basis, &pages))
    }

    fn end(&mut self, reading: &mut Reading, is_true: bool) -> Option<Stretch> {
        let audit = reading.audits.pending.pop_front()?;
        if !self.pull.is_idle() {
            self.pull.hang_up();
        }
        self.pages.clear();
        self.retries.reset();
        self.failures.clear();
        self.waits_since = self.top;
        let (now_ms, mut doubted) = (reading.federation_ms(), None);
        match (is_true, audit.was_vouched) {
            (true, _) => {}
            (false, false) => reading.audits.clear_partner(audit.pair),
            (false, true) => {
                doubted = reading.audits.convict(audit.pair, now_ms);
                (audit.pair.into_iter())
                    .for_each(|it| reading.blame(Source::Relay(it), Trouble::WrongColumn));
            }
        }
        // The keeper hears this first, so that no crash can forget both the audit and its outcome.
        if let Some(Stretch { from, from_ms, .. }) = doubted {
            reading.report(Report::ReadAgain(from, from_ms));
        }
        reading.report_audits();
        doubted
    }
}

/// Whether it may come of a relay that is full. One that has no room even to say so takes the
/// connection and closes it. One that is silent or down says nothing for the pair.
fn may_be_full(trouble: &Trouble) -> bool {
    use ErrorKind::*;
    match trouble {
        Trouble::Busy(_) => true,
        Trouble::Unreachable(it) => !matches!(
            it.kind(),
            TimedOut | ConnectionRefused | HostUnreachable | NetworkUnreachable | InvalidData
        ),
        _ => false,
    }
}

/// Whether a repair has made its pages void, or relays need no longer keep them.
fn is_gone(reading: &Reading, Audit { sample, .. }: &Audit) -> bool {
    let (directories, pages) = (&reading.directories, sample.pages());
    let is_pruned = |newest: Header| {
        newest.number.0.saturating_sub(pages.start)
            >= directories.kept_pages(reading.named_by(&newest), newest.round)
    };
    let last = lantern_protocol::PageNumber(pages.end - 1);
    directories.is_void(reading.setup.shard, last, sample.directory())
        || reading.newest().is_some_and(is_pruned)
}

impl Sink for Fetched<'_> {
    const TAKES_ANY_PACE: bool = true;

    fn batch(&mut self) -> &mut Batch {
        self.progress.batch()
    }

    fn edge(&self, _: u64) -> Option<Range<u64>> {
        None
    }

    fn skip_to(&mut self, reading: &mut Reading, _: &Header) -> Result<(), Trouble> {
        Err(reading.withheld())
    }

    /// She also reads her rows from the page, if she still lacks them.
    fn add(
        &mut self,
        reading: &mut Reading,
        source: Source,
        page: VerifiedPage,
    ) -> Result<(), Trouble> {
        let heads = reading.audits.pending.front().map(|it| it.sample.heads());
        if heads.and_then(|it| it.get(self.pages.len())) != Some(&page.head()) {
            return Err(Trouble::Forked);
        }
        self.pages.push(page.clone());
        match reading.way(page.header().directory) {
            Some(_) => self.progress.add(reading, source, page),
            None => Ok(()),
        }
    }
}
