//! A phone that its caller steps, so that one thread can run tens of thousands.

use lantern_protocol::{Directories, Hash, PageNumber};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::chain::Cursor;
use crate::clock::Moment;
use crate::consent::{Choice, Consent};
use crate::error::Error;
use crate::keeper::{Event, Member, Record, State};
use crate::options::Reads;
use crate::pool::Pool;
use crate::reader::{Reader, Resources};
use crate::report::Report;
use crate::transport::Network;
use crate::verdict::Verdict;

/// The real reader and keeper, with storage in memory and no clock, thread or socket of their own.
///
/// Both halves run in each step, so the time spent on an alert delays the next step. That is why an
/// app must use [`crate::Phone`]. Times are Unix milliseconds, and must not go back.
pub struct SimulatedPhone {
    state: State,
    pool: Pool,
    run: Option<(Reader, Verdict)>,
}

impl SimulatedPhone {
    /// It will read from page `first`, or else all that is saved from `now_ms` on. It is offline,
    /// and has just been restarted, so its first run asks a majority for the time. It agrees to every pace.
    pub fn new(
        directories: Directories,
        member: Member,
        first: Option<PageNumber>,
        pool: Pool,
        now_ms: u64,
    ) -> Self {
        let record = Record::new(first.map(Cursor::starting_at), moment(now_ms));
        let mut state = State::new(directories, member, record);
        state.consent = Consent::ALWAYS;
        Self {
            state,
            pool,
            run: None,
        }
    }

    /// As a phone that has run since it was last restarted.
    pub fn trust_clock(&mut self, now_ms: u64) {
        self.state.record.time = Some((now_ms, moment(now_ms)));
    }

    /// For its next run.
    pub fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        self.state.answer(choice, self.state.record.created)
    }

    pub fn directories(&self) -> &Directories {
        &self.state.directories
    }

    pub fn is_online(&self) -> bool {
        self.run.is_some()
    }

    /// Begins a run, all of whose coins follow from `seed`. Step it next.
    pub fn go_online(&mut self, reads: Reads, network: Box<dyn Network>, seed: u64, now_ms: u64) {
        self.go_offline();
        let resources = Resources {
            reads,
            cached: false,
            network,
            rng: Box::new(StdRng::seed_from_u64(seed)),
            pool: self.pool.clone(),
        };
        let start = self.state.begin_run(reads, moment(now_ms));
        self.run = Some((Reader::new(start, resources, now_ms), Verdict::default()));
    }

    /// Ends the run, and drops its connections.
    pub fn go_offline(&mut self) {
        if self.run.take().is_some() {
            self.state.end_run();
        }
    }

    /// Does all that can be done at `now_ms`, and adds what happened to `events`. Returns when to
    /// step again if no connection has news before. A step too many does no harm.
    pub fn step(&mut self, now_ms: u64, events: &mut Vec<Event>) -> Result<u64, Error> {
        self.step_noting(now_ms, events, |_| {})
    }

    /// The same, and names each page that the keeper scans, in order or early. Some come twice.
    pub fn step_noting(
        &mut self,
        now_ms: u64,
        events: &mut Vec<Event>,
        mut note: impl FnMut(PageNumber),
    ) -> Result<u64, Error> {
        let Some((reader, verdict)) = &mut self.run else {
            return Ok(u64::MAX);
        };
        let (reports, wake_ms) = reader.step(now_ms);
        for report in reports {
            if let Report::Pages(pages) | Report::Preview(pages) = &report {
                pages.iter().for_each(|page| note(page.header().number));
            }
            self.state.apply(report, moment(now_ms), events)?;
        }
        let scanned = self.state.window.pages.iter_mut().rev();
        for page in scanned.take_while(|it| it.is_own()) {
            match (self.pool).columns(page, self.state.member.followed(page.directory())) {
                Some(pooled) => *page = pooled,
                None => break,
            }
        }
        self.state.announcements.heard_all();
        let (event, holds_ms) = verdict.review(&self.state, moment(now_ms));
        events.extend(event);
        Ok(wake_ms.min(now_ms.saturating_add(holds_ms)))
    }
}

fn moment(now_ms: u64) -> Moment {
    Moment {
        boot: Hash([1; 32]),
        uptime_ms: now_ms,
        wall_ms: now_ms,
    }
}
