//! The reader's one loop: which pages the phone lacks, and which source is to bring each range of them.
//!
//! | Pages | Come from | Asked for by |
//! | --- | --- | --- |
//! | New ones | Feeds or subscriptions, as their pace and the member's word have it | [`Live`] |
//! | A backlog that is all read whole | Feeds, and a replica | [`fed`] |
//! | Any other backlog | Subscriptions, and a replica | [`mixed`] |
//! | Pruned ones, and those that wait for the member's word | Nowhere | [`skips`] |
//! | Those that an earlier release has read | A replica, once the phone has all others | [`Search`] |
//!
//! A pass takes what has come, and then asks. Passes follow each other until one has done neither.

mod fed;
mod mixed;
mod skips;
mod unplanned;

use std::io;
use std::rc::Rc;

use lantern_protocol::feed::SPAN_PAGES;

use super::auditor::{Auditor, Break};
use super::handed::Handed;
use super::order::Order;
use super::progress::Progress;
use super::reading::Reading;
use super::repairs::Setback;
use super::search::{Outcome, Search};
use super::signals::Signals;
use super::subscribed::Vigil;
use super::time::by_pages::ByPages;
use crate::chain::Cursor;
use crate::consent::Way;
use crate::error::Trouble;
use crate::report::Report;
use fed::Fed;
use mixed::Mixed;

/// A connection that idles for longer seldom outlives the routers on its way.
const LONGEST_IDLE_MS: u64 = 900_000;
/// What a pending audit may add to a run that stops once it is current. The next run would have to begin it again.
const AUDIT_MS: u64 = 8000;

pub(super) struct Scheduler {
    reading: Reading,
    progress: Progress,
    signals: Rc<Signals>,
    mixed: Mixed,
    handed: Handed,
    time: ByPages,
    search: Option<Box<Search>>,
    /// While an audit is pending.
    auditor: Option<Box<Auditor>>,
    /// When it first had every page.
    level_ms: Option<u64>,
    has_been_level: bool,
}

/// How new pages come. It lasts until a sleep, a repair, or a change of network or of pace.
enum Live {
    Fed(Box<Fed>),
    /// Or they wait for the member's word.
    Subscribed(Box<Vigil>),
}

impl Scheduler {
    pub fn new(
        reading: Reading,
        progress: Progress,
        search: Option<Search>,
        signals: Rc<Signals>,
    ) -> Self {
        Self {
            mixed: Mixed::new(&reading, &progress),
            reading,
            progress,
            signals,
            handed: Handed::new(),
            time: ByPages::default(),
            search: search.map(Box::new),
            auditor: None,
            level_ms: None,
            has_been_level: false,
        }
    }

    pub async fn run(mut self: Box<Self>) {
        loop {
            self.heed_changes();
            let live = self.go_live();
            let is_fed = matches!(live, Live::Fed(_));
            let dozes_ms = Box::pin(self.read(live)).await;
            self.search.iter_mut().for_each(|it| it.restart());
            if let Some(every_ms) = dozes_ms {
                self.doze(every_ms, is_fed).await;
            }
        }
    }

    /// Follows a directory that came by hand, a repair, and a change of network.
    fn heed_changes(&mut self) {
        let Self {
            reading, progress, ..
        } = self;
        if let Some(offered) = self.signals.offered.take() {
            reading.take_offered_directories(&offered);
        }
        let setback = reading
            .repairs
            .follow(&reading.directories, reading.setup.bucket);
        let (is_repaired, has_moved) = (setback.is_some(), self.signals.has_new_network.take());
        if let Some(setback) = setback {
            progress.go_back(setback);
            reading.timetable.forget_pages(
                reading.setup.began_ms,
                progress.past_ms(&reading.directories),
            );
            self.time.forget();
        }
        if has_moved {
            if let Some(source) = reading.newest().and(progress.source()) {
                let why = io::Error::new(io::ErrorKind::ConnectionAborted, "the network changed");
                reading.report(Report::Left(source, why.into()));
            }
            self.time.hang_up();
            reading.order = Order::default();
        }
        if is_repaired || has_moved {
            // No sharing, key or doubt outlasts either, or it would link the phone's addresses.
            (self.mixed, self.handed) = (Mixed::new(reading, progress), Handed::new());
            reading.connections.hang_up();
            self.auditor = None;
        }
        reading.order.forgive(reading.now_ms());
    }

    fn way_of_new_pages(&self) -> Option<Way> {
        self.reading.way(self.mixed.paces.of_newest(&self.reading))
    }

    fn go_live(&mut self) -> Live {
        let live = match self.way_of_new_pages() {
            Some(Way::Whole) => Live::Fed(Fed::new(&mut self.reading).into()),
            _ => {
                self.time.forget();
                self.reading.connections.hang_up();
                Live::Subscribed(Vigil::new(&self.reading).into())
            }
        };
        self.reading.list_sources();
        live
    }

    /// Makes passes while `live` lasts. If the phone is to sleep, it returns the time between its wake-ups.
    async fn read(&mut self, mut live: Live) -> Option<u64> {
        while self.reading.heed_repair().is_ok() && !self.signals.has_new_network.get() {
            let before = self.reading.activity();
            let is_mixed = match &mut live {
                Live::Fed(fed) => self.listen_to_feeds(fed).await?,
                Live::Subscribed(_) => Box::pin(self.listen_to_subscriptions())
                    .await
                    .and(Some(true))?,
            };
            self.handed.go_on(&mut self.reading, &self.progress);
            if !self.reading.audits.pending.is_empty() {
                Box::pin(self.audit()).await?;
            }
            self.forget_vouched();
            let is_level = self.is_level(&live);
            let is_searching = self.search.is_some() && Box::pin(self.search(is_level)).await;
            if is_level
                && !is_searching
                && self.report_level()
                && !self.is_auditing()
                && (matches!(live, Live::Fed(_)) || !self.mixed.subscriber.awaits_directory())
                && let Some(every) = self.reading.setup.reads.dozes_for()
            {
                return Some((every.as_millis() as u64).max(1));
            }
            self.ask(&mut live, is_mixed).await;
            self.reading.connections.close_old_spares();
            if self.reading.activity() == before {
                self.reading.clock.next_step().await;
            }
        }
        None
    }

    /// Returns whether some of the backlog may not be read whole, or `None` if new pages no longer are.
    async fn listen_to_feeds(&mut self, fed: &mut Fed) -> Option<bool> {
        let Self {
            reading,
            progress,
            mixed,
            time,
            ..
        } = self;
        let (fed_hint, pulled) = fed.listen(reading, progress, time).await;
        let fed_hint = fed_hint.filter(|(page, it)| !mixed.hint_newest(reading, *page, *it));
        for hint in fed_hint.map(|it| it.1).into_iter().chain(pulled) {
            if !mixed.paces.hint_backlog(hint) {
                reading.blame(hint.source, Trouble::Stale);
            }
        }
        let is_mixed = mixed.is_needed(reading, progress);
        if is_mixed {
            Box::pin(mixed.listen(reading, progress)).await;
            if reading.way(mixed.paces.of_newest(reading)) != Some(Way::Whole) {
                return None;
            }
        }
        if time.is_asking() && Box::pin(time.hear(reading)).await {
            time.announce(reading, progress.top());
            progress.place(reading);
            fed.release(reading, progress);
        }
        Some(is_mixed)
    }

    /// `None` after a repair, or if new pages are to be read whole.
    async fn listen_to_subscriptions(&mut self) -> Option<()> {
        let Self {
            reading,
            progress,
            mixed,
            ..
        } = self;
        loop {
            mixed.time.go_on(reading, &mut mixed.subscriber);
            mixed.listen(reading, progress).await;
            let version = mixed.paces.of_newest(reading);
            if reading.way(version) == Some(Way::Whole) || reading.heed_repair().is_err() {
                mixed.subscriber.pause(reading, &mut mixed.time, 0);
                return None;
            }
            // A phone that has just been placed may hold the page at its cursor.
            if !(mixed.time.is_known() && progress.place(reading)) {
                // Only a page can show the time, and the next may be a whole interval away.
                let from = progress
                    .top()
                    .saturating_sub(reading.newest().is_none().into());
                mixed.subscriber.follow(reading, version, from);
                return Some(());
            }
        }
    }

    async fn ask(&mut self, live: &mut Live, is_mixed: bool) {
        let is_agreed = self.way_of_new_pages().is_some();
        let Self {
            reading,
            progress,
            mixed,
            time,
            ..
        } = self;
        match live {
            Live::Fed(fed) => {
                fed.whole.look_for_directory(reading).await;
                let only_newest = match is_mixed {
                    // Earlier pages may not be read whole.
                    true => Some(1),
                    false => progress.is_oldest_first().then_some(1 + SPAN_PAGES),
                };
                fed.whole.ask(reading, progress, time, only_newest);
                match is_mixed {
                    true => fed.stand_by(),
                    false => fed.ask(reading, progress),
                }
                mixed.stand_by(reading, progress, is_mixed);
            }
            Live::Subscribed(vigil) => {
                match is_agreed {
                    true => vigil.watch(reading, progress, &mut mixed.subscriber),
                    false => vigil.wait(reading, &mut mixed.time, &mut mixed.subscriber),
                }
                mixed.ask(reading, progress);
            }
        }
    }

    /// Whether the cursor has passed all the pages that a source has said exist.
    fn is_level(&self, live: &Live) -> bool {
        let (progress, next) = (&self.progress, self.progress.next());
        progress.is_placed()
            && !progress.is_ahead()
            && !self.reading.names_unconfirmed()
            && match live {
                Live::Fed(fed) => !self.time.is_asking() && fed.whole.is_level(next),
                Live::Subscribed(_) => {
                    !progress.is_contradicted()
                        && self.reading.newest().is_none_or(|it| it.number.0 < next)
                        && self.mixed.subscriber.is_level()
                }
            }
    }

    /// Returns whether the newest page is recent, without which being level means nothing.
    fn report_level(&mut self) -> bool {
        let is_recent = self.reading.timetable.has_told() && !self.reading.is_overdue();
        if is_recent && !self.has_been_level {
            let since_ms = *self.level_ms.get_or_insert(self.reading.now_ms());
            if !self.is_auditing() || self.reading.clock.has_come(since_ms + AUDIT_MS) {
                self.has_been_level = true;
                self.reading.report(Report::Level);
                self.progress.note_level();
            }
        }
        is_recent
    }

    fn is_auditing(&self) -> bool {
        self.auditor.as_ref().is_some_and(|it| it.is_busy())
    }

    /// `None` if she leaves her pair. If its audit has failed, she goes back to the first page that it vouched for.
    async fn audit(&mut self) -> Option<()> {
        let Self {
            reading, progress, ..
        } = self;
        let auditor = (self.auditor).get_or_insert_with(|| Auditor::new(progress).into());
        let front = self.mixed.subscriber.front();
        let outcome = auditor.go_on(reading, progress, front).await;
        self.auditor.take_if(|_| reading.audits.pending.is_empty());
        match outcome {
            None => return Some(()),
            Some(Break::Stalled) => {}
            Some(Break::Convicted(doubted)) => {
                progress.go_back(Setback::To(Cursor::starting_at(doubted.from)))
            }
        }
        self.mixed = Mixed::new(reading, progress);
        None
    }

    fn forget_vouched(&mut self) {
        let reading = &mut self.reading;
        let settings = &reading.directories.at(self.progress.round()).settings;
        let cursor_ms = settings.round_start_ms(self.progress.round());
        if reading.audits.forget_old(cursor_ms, settings) {
            reading.report_audits();
        }
    }

    /// Returns whether the run should wait for the search.
    async fn search(&mut self, is_level: bool) -> bool {
        let Some(search) = &mut self.search else {
            return false;
        };
        let outcome = search
            .go_on(&mut self.reading, &self.progress, is_level)
            .await;
        self.search.take_if(|_| outcome == Outcome::Ended);
        outcome == Outcome::Busy
    }

    /// Sleeps until a push, real or simulated. A subscriber keeps her sharings meanwhile.
    async fn doze(&mut self, every_ms: u64, is_fed: bool) {
        let Self { reading, mixed, .. } = self;
        if !is_fed {
            mixed.subscriber.pause(reading, &mut mixed.time, every_ms);
        }
        if is_fed || every_ms > LONGEST_IDLE_MS {
            mixed.hang_up(reading);
        }
        self.auditor.iter_mut().for_each(|it| it.hang_up());
        reading.connections.hang_up();
        // Buckets are woken one after another, so that a relay does not meet all its phones at once.
        let buckets = u64::from(reading.directories.latest().settings.buckets);
        let phase_ms = every_ms / buckets * u64::from(reading.setup.bucket.0);
        let since_ms = reading.now_ms().saturating_sub(phase_ms) % every_ms;
        let wake_ms = reading.now_ms().saturating_add(every_ms - since_ms);
        while !self.signals.is_pushed.take() && !reading.clock.has_come(wake_ms) {
            reading.clock.next_step().await;
        }
    }
}
