//! Whole-bucket reads: the newest pages first, from any relay, and the cursor behind them in order.
//!
//! Each pass takes what the connections have, and then decides whom to ask:
//!
//! | Part | Asks | When |
//! | --- | --- | --- |
//! | [`feeds`] | Any relay, for new pages and the recent backlog | Always |
//! | [`super::pull`] | A replica, for the rest of the backlog | No feed owes it |
//! | [`super::search`] | A replica, for pages that an earlier release has read | The phone has every other page |
//! | [`super::watch`] | A majority of the replicas, whether there is a newer page | One is 4 s overdue, and they have not [vouched](super::vouched) that there is none |
//! | [`lookout`] | A relay that answers, whether there is a newer directory | The replicas have not explained that, or it has lasted a minute |

mod feed;
mod feeds;
mod lookout;
mod timeouts;

use std::ops::Range;
use std::task::Poll;

use lantern_protocol::feed::{MAX_NEWEST, RECENT_PAGES, Signal};
use lantern_protocol::{CertifiedPage, Round};
use rand::RngExt;

use super::backlog::Mixed;
use super::backoff::Backoff;
use super::held::Held;
use super::opinions::RECHECK_MS;
use super::paces::Hint;
use super::pull::{Backlog, Pull};
use super::search::Search;
use super::visit::Reading;
use super::vouched::Vouched;
use super::watch::Watch;
use crate::consent::Way;
use crate::error::Trouble;
use crate::options::Reads;
use crate::transport::{Fed, Source};
use feed::{Feed, NEW_FEED_MS};
use feeds::Feeds;
use lookout::Lookout;

/// What a phone that has just woken gives its first answer. It may be one of a great many.
const WAKING_MS: u64 = 5000;
/// What a replica's word that it has a newer page gets, before the next replica's is tried.
const WITNESS_MS: u64 = 700;
/// What the replicas get to explain a late page, before the phone asks other relays too.
const EXPLAIN_MS: u64 = 4000;
/// How long the phone takes their word for it that the shard is stalled.
const BELIEVE_MS: u64 = 60_000;
/// What a feed that brings new pages gets for each page of the backlog. When many phones return
/// together, their first pages leave no room for any.
const WITHHELD_MS: Range<u64> = 30_000..60_000;
/// How long a backlog waits for a link that cannot keep up, before it shares that with new pages.
/// A crowd of returning phones has passed by then.
const STARVED_MS: u64 = 300_000;
/// For feeds that are opened only to ask for another part of the backlog.
const RENEWALS: Backoff = Backoff::new(2, 2000, 30_000);
/// For a directory that no page names.
const LOOKS: Backoff = Backoff::new(0, 8000, 120_000);

struct Whole<'a> {
    feeds: Feeds,
    held: &'a mut Held,
    pull: Pull,
    /// Behind a cache, for the pages at the cursor while `pull` is on newer ones.
    cursor_pull: Option<Box<Pull>>,
    search: Option<Box<Search>>,
    watch: Watch,
    vouched: Vouched,
    lookout: Lookout,
    /// No page counts as late before this.
    grace_ms: u64,
    /// A source whose answers suggest that the shard was repaired or has moved.
    suggests_directory: Option<Source>,
    /// The version of a page that came, and is not to be read whole.
    refused: Option<Hint>,
    looks: Backoff,
    renewals: Backoff,
    /// Drawn from [`WITHHELD_MS`].
    withheld_ms: u64,
    /// When the present backlog first had to wait for new pages that were late.
    starved_ms: Option<u64>,
}

/// Returns after a repair, a change of network or a dozing phone's sleep, or when new pages are no longer to be read whole.
pub(super) async fn read(reading: &mut Reading, held: &mut Held, mixed: &mut Mixed) {
    let mut whole = Whole {
        feeds: Feeds::new(reading),
        held,
        pull: Pull::default(),
        cursor_pull: None,
        search: reading.unsearched.is_some().then(|| Search::new().into()),
        watch: Watch::new(),
        vouched: Vouched::default(),
        lookout: Lookout::new(),
        grace_ms: reading.now_ms() + WAKING_MS,
        suggests_directory: None,
        refused: None,
        looks: LOOKS,
        renewals: RENEWALS,
        withheld_ms: reading.rng.random_range(WITHHELD_MS),
        starved_ms: None,
    };
    reading.list_sources();
    while reading.heed_repair().is_ok() && !reading.clock.has_new_network.get() {
        let before = reading.activity();
        whole.take_pages(reading).await;
        if let Some(hint) = whole.refused.take()
            && !mixed.paces.hint_newest(reading, hint)
        {
            reading.blame(hint.source, Trouble::Stale);
        }
        let is_mixed = mixed.paces.is_mixed(reading, whole.held);
        if is_mixed {
            Box::pin(mixed.listen(reading, whole.held)).await;
            if reading.way(mixed.paces.of_newest(reading)) != Some(Way::Whole) {
                return;
            }
        }
        if reading.opinions.is_some() && Box::pin(reading.hear_opinions()).await {
            reading.announce(whole.held.top(reading));
            // It has seen the page that it asked about.
            _ = reading.place();
            whole.release(reading);
        }
        let is_searching = whole.search.is_some() && Box::pin(whole.search(reading)).await;
        if !is_searching
            && whole.is_level(reading)
            && reading.report_if_level()
            && let Reads::Doze { every } = reading.reads
        {
            drop(whole);
            mixed.hang_up();
            reading.connections.hang_up(None);
            return reading.await_push((every.as_millis() as u64).max(1)).await;
        }
        whole.look_for_directory(reading).await;
        whole.feeds.wants_only_new = is_mixed;
        whole.seek_new_pages(reading);
        if !is_mixed {
            whole.seek_backlog(reading);
            whole.seek_at_cursor(reading);
        }
        mixed.stand_by(reading, whole.held, is_mixed);
        reading.connections.close_old_spares();
        if reading.activity() == before {
            reading.clock.next_step().await;
        }
    }
}

impl Whole<'_> {
    fn is_level(&self, reading: &Reading) -> bool {
        let is_reached = |feed: &Feed| feed.next <= Some(reading.next());
        reading.cursor.is_some()
            && reading.opinions.is_none()
            && self.held.is_empty()
            && self.feeds.answered().any(is_reached)
    }

    /// Returns whether the run should wait for the search.
    async fn search(&mut self, reading: &mut Reading) -> bool {
        let (is_level, has_gaps) = (self.is_level(reading), !self.held.is_empty());
        let Some(search) = &mut self.search else {
            return false;
        };
        let is_searching = search.go_on(reading, is_level, has_gaps).await;
        self.search.take_if(|_| reading.unsearched.is_none());
        is_searching
    }

    async fn take_pages(&mut self, reading: &mut Reading) {
        // The latest first, so that a feed which floods the phone cannot starve its rivals.
        let sources = Vec::from_iter(
            self.feeds
                .open
                .iter()
                .rev()
                .map(|it| (it.source, it.opened_ms)),
        );
        for id in sources {
            let Some(index) =
                (self.feeds.open.iter()).position(|it| (it.source, it.opened_ms) == id)
            else {
                continue;
            };
            let feed = self.feeds.open.remove(index);
            if let Some(feed) = self.read_feed(reading, feed).await {
                let place = (self.feeds.open).partition_point(|it| it.opened_ms <= feed.opened_ms);
                self.feeds.open.insert(place, feed);
            }
        }
        self.release(reading);
        for pull in std::iter::once(&mut self.pull).chain(self.cursor_pull.as_deref_mut()) {
            if let Err((source, trouble)) = pull.read(reading, self.held).await {
                reading.blame(source, trouble);
            }
        }
        self.release(reading);
    }

    fn release(&mut self, reading: &mut Reading) {
        let was_contradicted = self.held.is_contradicted;
        if let Err((source, trouble)) = self.held.release(reading) {
            self.suggests_directory = Some(source);
            reading.blame(source, trouble);
        }
        // The pages that were dropped would not come again.
        if self.held.is_contradicted && (!was_contradicted || !self.pull.is_idle()) {
            (self.feeds.open.drain(..)).for_each(|feed| feed.close(reading));
            self.pull.hang_up();
            self.cursor_pull = None;
        }
    }

    /// Returns the feed unless it has failed.
    async fn read_feed(&mut self, reading: &mut Reading, mut feed: Feed) -> Option<Feed> {
        while self.held.batch.has_room(reading)
            && let Poll::Ready(fed) = feed.read(reading, self.held.is_contradicted)
        {
            self.held.batch.count_frame();
            reading.tell_the_date(feed.connection().lead);
            let top = self.held.top(reading);
            let outcome = match fed {
                Ok(Fed::Page(page)) => self.take_page(reading, &mut feed, page).await,
                Ok(Fed::Signal(Signal::Start { next, .. })) => {
                    if next.saturating_add(MAX_NEWEST) < top {
                        self.suggests_directory = Some(feed.source);
                    }
                    if self.feeds.is_first_answer()
                        || feed.is_successor
                        || (self.feeds.seeks_replica && !self.watch.is_on())
                    {
                        self.grace_ms = reading.now_ms() + NEW_FEED_MS;
                    }
                    reading.announce(next);
                    reading.connections.note_dial(feed.connection());
                    self.pull.note_progress(reading.now_ms());
                    feed = self.feeds.started(reading, feed, top)?;
                    feed.is_successor = false;
                    Ok(())
                }
                Ok(Fed::Signal(Signal::Tick { .. })) => {
                    self.feeds.ticked(reading, &feed);
                    Ok(())
                }
                Ok(Fed::Signal(Signal::Word(word))) => {
                    self.vouched.add(word);
                    Ok(())
                }
                Ok(Fed::Signal(Signal::Move)) => {
                    reading.order.put_last(feed.source);
                    self.feeds.must_move = true;
                    Ok(())
                }
                Err(trouble) => Err(trouble),
            };
            match outcome {
                Ok(()) => {}
                Err(Trouble::NeedsDirectory(version)) => {
                    reading.source = feed.source;
                    drop(feed);
                    Box::pin(self.note_refusal(reading, version)).await;
                    return None;
                }
                Err(trouble) => {
                    if matches!(trouble, Trouble::Status(400 | 404) | Trouble::Forked) {
                        self.suggests_directory = Some(feed.source);
                    }
                    self.feeds.fail(reading, feed, trouble);
                    return None;
                }
            }
        }
        Some(feed)
    }

    /// For a page that was broken off, or whose version has repaired the shard.
    async fn note_refusal(&mut self, reading: &mut Reading, version: u32) {
        let source = reading.source;
        match reading.fetch_directories(version).await {
            Ok(()) if reading.way(version) == Some(Way::Whole) => {}
            Ok(()) => self.refused = Some(Hint { version, source }),
            Err(trouble) => reading.blame(source, trouble),
        }
    }

    async fn take_page(
        &mut self,
        reading: &mut Reading,
        feed: &mut Feed,
        page: CertifiedPage,
    ) -> Result<(), Trouble> {
        let (came_ms, steps) = (reading.now_ms(), reading.clock.steps.get());
        reading.source = feed.source;
        let page = reading.verify(page).await?;
        let (header, top) = (*page.header(), self.held.top(reading));
        // One that the feed began with was the newest when the feed said so.
        let began_ms = feed.connection().item_ms;
        let seen_ms = if Some(header.number.0) < feed.next {
            feed.signal_ms
        } else {
            began_ms
        };
        feed.check_start(reading, &header);
        if let Some(waited_ms) = feed.note(&page, came_ms)? {
            (self.feeds.timeouts)
                .saw_lag(waited_ms.saturating_sub(reading.settings().page_gap_ms()));
        }
        self.feeds.timeouts.saw_transfer(came_ms - began_ms);
        let is_link_full = self.feeds.timeouts.is_congested() || self.feeds.timeouts.is_link_thin();
        let is_newest = Some(header.number.next().0) >= feed.next;
        if is_newest && reading.must_check_clock() {
            let lead = feed.connection().lead;
            Box::pin(reading.check_clock((header, seen_ms), lead, is_link_full)).await;
            reading.announce(header.number.next().0);
        }
        if reading.clock.steps.get() > steps {
            reading.connections.hang_up(None);
        }
        if reading.alive_from.is_some() {
            reading.saw(&header);
            if is_newest
                && !reading.timetable.has_told()
                && reading.alive_from <= Some(header.number)
            {
                reading.recheck_ms.get_or_insert(came_ms + RECHECK_MS);
            }
            reading.place()?;
        }
        self.held.add(reading, feed.source, page)?;
        if self.held.top(reading) > top {
            self.feeds.won(reading, feed, !reading.is_overdue());
            (self.looks, self.suggests_directory) = (LOOKS, None);
            self.lookout.note_page();
        } else {
            self.pull.note_page(reading.now_ms());
        }
        Ok(())
    }

    /// After a repair the shard goes on from an earlier page, so no page may name the directory.
    async fn look_for_directory(&mut self, reading: &mut Reading) {
        let has_newer = self.lookout.listen(reading, &self.feeds);
        self.suggests_directory = has_newer.or(self.suggests_directory);
        if self.suggests_directory.is_some()
            && reading.clock.has_come(self.looks.at_ms)
            && let Some(source) = self.suggests_directory.take()
        {
            let known = reading.replicas();
            Box::pin(reading.look_for_directories(source)).await;
            // Those that it has been asking would go on passing for a majority.
            if reading.replicas().iter().any(|it| !known.contains(it)) {
                self.watch.end(reading);
            }
            reading.connections.hang_up(None);
            // A fork ends only by a repair, and no alert comes until the phone has heard of that.
            if self.held.is_contradicted {
                self.looks.reset();
            }
            self.looks.note_try(reading);
        }
    }

    fn seek_new_pages(&mut self, reading: &mut Reading) {
        let (top, is_sending) = (
            self.held.top(reading),
            self.feeds.are_sending_pages(reading),
        );
        let late_ms = (due_ms(reading)
            + self.feeds.timeouts.late_ms(is_sending, reading.settings()))
        .max(self.grace_ms);
        let late_ms = self.vouched.put_off(reading, top, late_ms);
        let is_late = reading.clock.has_come(late_ms)
            && !self.feeds.are_connecting(reading)
            && !reading.may_blame_clock();
        if is_late && is_sending && !std::mem::replace(&mut self.feeds.must_move, true) {
            self.feeds.timeouts.left_slow_feed();
            self.grace_ms = reading.now_ms() + NEW_FEED_MS;
        }
        let (must_ask, is_thin) = (
            is_late && !is_sending && !reading.cached,
            self.feeds.timeouts.is_link_thin(),
        );
        // A phone with no feed asks the replicas for one instead. When all relays have just started,
        // every handshake that it spares gets another phone its pages.
        let has_feed = self.feeds.answered().next().is_some();
        self.feeds.seeks_replica = must_ask && !has_feed;
        if !is_thin && ((must_ask && has_feed) || (is_late && self.watch.is_on())) {
            self.watch.run(reading, self.feeds.is_one_alive(reading));
            self.suggests_directory = self.suggests_directory.or(self.watch.behind(top));
            let is_new = |feed: &Feed| {
                feed.connection().heard_ms > 0
                    && !reading.clock.has_come(feed.opened_ms + WITNESS_MS)
            };
            if !self.held.is_contradicted
                && !self.feeds.open.iter().any(is_new)
                && let Some((source, connection)) = self.watch.take_ahead(reading, top)
            {
                self.feeds
                    .dial(reading, self.held, (source, Some(connection)));
            }
        } else {
            self.watch.end(reading);
        }
        let is_explained = self.watch.confirms(reading, top) || (is_late && reading.cached);
        if is_explained {
            reading.timetable.excuse_newest_page();
        }
        let timeout_ms = match (is_explained, is_thin) {
            (true, _) => BELIEVE_MS,
            (false, false) => EXPLAIN_MS,
            (false, true) => 0,
        };
        let must_tour = must_ask && reading.clock.has_come(late_ms + timeout_ms);
        self.feeds.dial_if_due(reading, self.held, must_tour);
        // On a slow path a relay that answers and then refuses is idle only within the grace that
        // its answer won. Without a feed the question goes on a spare connection, or waits.
        if must_ask || (!has_feed && self.lookout.is_on()) {
            self.lookout.ask_if_due(reading, &self.feeds, timeout_ms);
        }
    }

    fn seek_backlog(&mut self, reading: &mut Reading) {
        if !self.pull.is_idle() {
            return;
        }
        let (gaps, top) = (self.held.gaps(reading), self.held.top(reading));
        let Some(newest) = gaps.last() else {
            (self.pull, self.renewals) = (Pull::default(), RENEWALS);
            self.pull.note_progress(reading.now_ms());
            self.starved_ms = None;
            return;
        };
        if reading.is_overdue() && self.feeds.are_sending_pages(reading) {
            // The link has no room even for new pages. If that lasts, old alerts must get their part of it.
            self.pull.note_progress(reading.now_ms());
            let since_ms = *self.starved_ms.get_or_insert(reading.now_ms());
            let is_owed = (self.feeds.answered()).any(|feed| feed.owes(gaps[0].start, top));
            if !is_owed
                && self.feeds.timeouts.is_link_thin()
                && reading.now_ms() >= since_ms + STARVED_MS
            {
                self.pull.ask_for_oldest(reading, &gaps[0], top);
            }
        } else if self
            .feeds
            .answered()
            .any(|feed| feed.owes(newest.end - 1, top))
        {
            self.pull.hang_up();
            let least_ms = if newest.end - newest.start > 1 {
                self.withheld_ms
            } else {
                0
            };
            if self.pull.has_timed_out(reading, 0, least_ms) {
                self.feeds.must_move = true;
                self.feeds.dial_if_due(reading, self.held, false);
            }
        } else if let [feed] = &self.feeds.open[..]
            && newest.end - newest.start > 2
            && feed.could_send(newest.end - 1, top)
        {
            // A feed takes only one run of missing pages, so the next needs a new feed.
            self.pull.hang_up();
            if reading.clock.has_come(self.renewals.at_ms) {
                let to = (feed.source, None);
                self.feeds.dial(reading, self.held, to).is_successor = true;
                self.renewals.note_try(reading);
            }
        } else if self.feeds.open.iter().any(|feed| feed.is_successor) {
            // It may be about to bring them.
        } else if self.cursor_pull.as_ref().is_some_and(|it| !it.is_idle())
            && newest.end <= top.saturating_sub(RECENT_PAGES).max(gaps[0].start + 1)
        {
            // The page that it would ask for is on its way.
        } else if self.feeds.answered().next().is_some() && self.held.batch.has_room(reading) {
            self.pull.ask(reading, &gaps, top);
        }
    }

    /// A cache takes a round trip for each page, and a run's end drops those that are ahead of the
    /// cursor. So short runs would read the newest part again and again, and never the rest.
    fn seek_at_cursor(&mut self, reading: &mut Reading) {
        if !reading.cached || self.cursor_pull.as_ref().is_some_and(|it| !it.is_idle()) {
            return;
        }
        let oldest = self.held.gaps(reading).first().map(|gap| gap.start);
        match oldest.filter(|page| self.pull.is_ahead_of(*page) && !reading.is_overdue()) {
            Some(page) => {
                let top = self.held.top(reading);
                (self.cursor_pull.get_or_insert_default()).ask_for(reading, page..page + 1, top);
            }
            None => self.cursor_pull = None,
        }
    }
}

/// When the next page would usually have come. Before a run's first, that goes by the cursor.
fn due_ms(reading: &Reading) -> u64 {
    let round = reading.anchor.map_or(Round(0), |cursor| cursor.round);
    let settings = reading.settings();
    let by_cursor_ms =
        settings.round_start_ms(round) + settings.page_gap_ms() + u64::from(settings.page_lag_ms());
    match reading.newest {
        Some(_) => reading.timetable.due_ms(),
        None => by_cursor_ms.min(reading.began_ms + settings.page_gap_ms()),
    }
}
