//! All of a phone's feeds, as one source of pages.

use std::ops::Range;
use std::task::Poll;

use lantern_protocol::CertifiedPage;
use lantern_protocol::feed::{MAX_NEWEST, Signal};

use super::feed::{Feed, NEW_FEED_MS};
use super::feeds::{Aim, Feeds};
use super::lookout::{LOOKS, Lookout};
use super::timeouts::LATE_MS;
use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::paces::Hint;
use crate::reader::progress::Progress;
use crate::reader::pull::Sink;
use crate::reader::reading::Reading;
use crate::reader::time::by_pages::ByPages;
use crate::reader::vouched::Vouched;
use crate::reader::watch::Watch;
use crate::transport::{Fed, Source};

/// What a phone that has just woken gives its first answer. It may be one of a great many.
const WAKING_MS: u64 = 5000;
/// What a replica's word that it has a newer page gets, before the next replica's is tried.
const WITNESS_MS: u64 = 700;
/// What the replicas get to explain a late page, before the phone asks other relays too.
const EXPLAIN_MS: u64 = 4000;
/// How long the phone takes their word for it that the shard is stalled.
const BELIEVE_MS: u64 = 60_000;

pub(in crate::reader) struct Whole {
    feeds: Feeds,
    watch: Watch,
    vouched: Vouched,
    lookout: Lookout,
    /// What the last pass wanted of a new feed.
    aim: Aim,
    /// No page counts as late before this.
    grace_ms: u64,
    /// A source whose answers suggest that the shard was repaired or has moved.
    suggests_directory: Option<Source>,
    looks: Backoff,
    has_renewed: bool,
}

/// What a feed has done, beside bringing new pages.
pub(in crate::reader) enum News {
    Answered {
        at_ms: u64,
    },
    BroughtBacklog {
        at_ms: u64,
    },
    /// This page came, and is not to be read whole.
    OtherPace(u64, Hint),
}

/// What the feeds can do about a run of missing pages.
pub(in crate::reader) enum Prospect {
    /// The link has no room even for new pages.
    NoRoom {
        is_thin: bool,
    },
    Owed,
    /// A new feed from this source would bring them.
    FromNewFeed(Source),
    /// No feed has answered, or one that may bring them is about to.
    Unsettled,
    None,
}

impl Whole {
    pub fn new(reading: &mut Reading) -> Self {
        Self {
            feeds: Feeds::new(reading),
            watch: Watch::new(),
            vouched: Vouched::default(),
            lookout: Lookout::new(),
            aim: Aim::default(),
            grace_ms: reading.now_ms() + WAKING_MS,
            suggests_directory: None,
            looks: LOOKS,
            has_renewed: false,
        }
    }

    /// Whether some feed has nothing from page `next` on.
    pub fn is_level(&self, next: u64) -> bool {
        self.feeds.answered().any(|feed| feed.next <= Some(next))
    }

    pub fn owes(&self, page: u64, top: u64) -> bool {
        self.feeds.answered().any(|feed| feed.owes(page, top))
    }

    pub fn prospect(&self, reading: &Reading, pages: &Range<u64>, top: u64) -> Prospect {
        let feeds = &self.feeds;
        match &feeds.open[..] {
            _ if reading.is_overdue() && feeds.are_sending_pages(reading) => Prospect::NoRoom {
                is_thin: feeds.timeouts.is_link_thin(),
            },
            [feed] if let Some(replica) = self.fuller_source(reading, feed, pages, top) => {
                Prospect::FromNewFeed(replica)
            }
            _ if self.owes(pages.end - 1, top) => Prospect::Owed,
            [feed] if pages.end - pages.start > 2 && feed.could_send(pages.end - 1, top) => {
                Prospect::FromNewFeed(feed.source)
            }
            _ if feeds.await_successor(reading) || feeds.answered().next().is_none() => {
                Prospect::Unsettled
            }
            _ => Prospect::None,
        }
    }

    /// A follower that has just started lacks what a dozing phone slept through. Pulls would wait
    /// for their turn one after another, where a replica's feed has one deadline for all of it.
    fn fuller_source(
        &self,
        reading: &Reading,
        feed: &Feed,
        pages: &Range<u64>,
        top: u64,
    ) -> Option<Source> {
        let is_wanted = reading.setup.reads.dozes_for().is_some()
            && !self.has_renewed
            && feed.lacks_recent(pages, top) > 2
            && !reading.replicas().contains(&feed.source);
        let now_ms = reading.now_ms();
        let (replica, at_ms) = reading
            .order
            .best(now_ms, |it| is_wanted && it.is_replica)?;
        (at_ms <= now_ms).then_some(replica)
    }

    /// For a feed that withholds the backlog.
    pub fn move_on(&mut self, reading: &mut Reading, progress: &Progress) {
        self.feeds.replace();
        self.feeds.dial_if_due(reading, progress, self.aim, false);
    }

    /// A feed takes only one run of missing pages, so the next needs a new feed.
    pub fn renew(&mut self, reading: &mut Reading, progress: &Progress, source: Source) {
        self.has_renewed = true;
        self.feeds
            .dial(reading, progress, self.aim, (source, None))
            .is_successor = true;
    }

    /// For a source whose page did not extend the cursor.
    pub fn suspect_repair(&mut self, source: Source) {
        self.suggests_directory = Some(source);
    }

    pub fn close_feeds(&mut self, reading: &mut Reading) {
        (self.feeds.open.drain(..)).for_each(|feed| feed.close(reading));
    }

    /// Gives `progress` the pages that have come.
    pub async fn listen(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &mut ByPages,
    ) -> Vec<News> {
        let mut news = Vec::new();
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
            if let Some(feed) = self
                .read_feed(reading, progress, time, feed, &mut news)
                .await
            {
                let place = (self.feeds.open).partition_point(|it| it.opened_ms <= feed.opened_ms);
                self.feeds.open.insert(place, feed);
            }
        }
        news
    }

    /// Returns the feed unless it has failed.
    async fn read_feed(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &mut ByPages,
        mut feed: Feed,
        news: &mut Vec<News>,
    ) -> Option<Feed> {
        while progress.batch.has_room(reading)
            && let Poll::Ready(fed) = feed.read(reading, progress.is_contradicted())
        {
            progress.batch.count_frame();
            reading.tell_the_date(feed.connection().lead);
            let top = progress.top();
            let number = match &fed {
                Ok(Fed::Page(page)) => page.page.header.number.0,
                _ => top,
            };
            let outcome = match fed {
                Ok(Fed::Page(page)) => {
                    let taken = self
                        .take_page(reading, progress, time, &mut feed, page)
                        .await;
                    let (is_old, at_ms) =
                        (taken.is_ok() && progress.top() <= top, reading.now_ms());
                    news.extend(is_old.then_some(News::BroughtBacklog { at_ms }));
                    taken
                }
                Ok(Fed::Signal(Signal::Start { next, .. })) => {
                    if next.saturating_add(MAX_NEWEST) < top {
                        self.suggests_directory = Some(feed.source);
                    }
                    if self.feeds.is_first_answer()
                        || feed.is_successor
                        || (self.aim.seeks_replica && !self.watch.is_on())
                    {
                        self.grace_ms = reading.now_ms() + NEW_FEED_MS;
                    }
                    time.announce(reading, next);
                    reading.connections.note_dial(feed.connection());
                    news.push(News::Answered {
                        at_ms: reading.now_ms(),
                    });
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
                    self.feeds.replace();
                    Ok(())
                }
                Err(trouble) => Err(trouble),
            };
            match outcome {
                Ok(()) => {}
                Err(Trouble::NeedsDirectory(version)) => {
                    let source = feed.source;
                    drop(feed);
                    news.extend(Box::pin(refusal(reading, source, number, version)).await);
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

    async fn take_page(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &mut ByPages,
        feed: &mut Feed,
        page: CertifiedPage,
    ) -> Result<(), Trouble> {
        let (came_ms, steps) = (reading.now_ms(), reading.clock.steps.get());
        let page = reading.verify(feed.source, page).await?;
        let (header, top) = (*page.header(), progress.top());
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
        if is_newest && time.must_check(reading) {
            let lead = feed.connection().lead;
            Box::pin(time.check(reading, feed.source, (header, seen_ms), lead, is_link_full)).await;
        }
        if reading.clock.steps.get() > steps {
            reading.connections.hang_up();
        }
        if time.saw(reading, &header, is_newest.then_some(came_ms)) {
            progress.place(reading);
        }
        progress.add(reading, feed.source, page)?;
        if progress.top() > top {
            self.feeds.won(reading, feed, !reading.is_overdue());
            (self.looks, self.suggests_directory) = (LOOKS, None);
            self.lookout.note_page();
        }
        Ok(())
    }

    /// After a repair the shard goes on from an earlier page, so no page may name the directory.
    pub async fn look_for_directory(&mut self, reading: &mut Reading) {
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
            reading.connections.hang_up();
            // A fork ends only by a repair, and so does a log that has lost its end. No alert comes until
            // the phone has heard of that.
            self.looks.reset();
            self.looks.note_try(reading);
        }
    }

    /// Dials for new pages if it must. With `only_newest`, a feed is asked for so many pages and no backlog.
    pub fn ask(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        time: &ByPages,
        only_newest: Option<u64>,
    ) {
        let (top, is_sending) = (progress.top(), self.feeds.are_sending_pages(reading));
        let late_ms = (due_ms(reading, progress)
            + self.feeds.timeouts.late_ms(is_sending, reading.settings()))
        .max(self.grace_ms);
        let late_ms = self.vouched.put_off(reading, top, late_ms);
        let is_late = reading.clock.has_come(late_ms)
            && !self.feeds.are_connecting(reading)
            && !time.may_blame_clock(reading);
        if is_late && is_sending && self.feeds.replace() {
            self.feeds.timeouts.left_slow_feed();
            self.grace_ms = reading.now_ms() + NEW_FEED_MS;
        }
        let (must_ask, is_thin) = (
            is_late && !is_sending && !reading.setup.cached,
            self.feeds.timeouts.is_link_thin(),
        );
        // A phone with no feed asks the replicas for one instead. When all relays have just started,
        // every handshake that it spares gets another phone its pages.
        let has_feed = self.feeds.answered().next().is_some();
        self.aim = Aim {
            seeks_replica: must_ask && !has_feed,
            only_newest,
            checks_clock: time.must_check(reading),
        };
        // The phone takes the network to be full, which only the other relays can bear out.
        let must_compare = is_sending
            && !is_late
            && !reading.setup.cached
            && self.feeds.timeouts.is_congested()
            && reading
                .clock
                .has_come((due_ms(reading, progress) + LATE_MS).max(self.grace_ms));
        if !is_thin && (must_compare || (must_ask && has_feed) || (is_late && self.watch.is_on())) {
            if must_compare {
                let feeds = Vec::from_iter(self.feeds.open.iter().map(|it| it.source));
                self.watch.compare(reading, &feeds);
            } else {
                self.watch.run(reading, self.feeds.is_one_alive(reading));
            }
            self.suggests_directory = self.suggests_directory.or(self.watch.behind(top));
            let is_new = |feed: &Feed| {
                feed.connection().heard_ms > 0
                    && !reading.clock.has_come(feed.opened_ms + WITNESS_MS)
            };
            if !progress.is_contradicted()
                && !self.feeds.open.iter().any(is_new)
                && let Some((source, connection)) =
                    self.watch.take_ahead(reading, top, !must_compare)
            {
                self.feeds
                    .dial(reading, progress, self.aim, (source, Some(connection)));
            }
        } else {
            self.watch.end(reading);
        }
        let is_explained = self.watch.confirms(reading, top) || (is_late && reading.setup.cached);
        if is_explained {
            reading.timetable.excuse_newest_page();
        }
        let timeout_ms = match (is_explained, is_thin) {
            (true, _) => BELIEVE_MS,
            (false, false) => EXPLAIN_MS,
            (false, true) => 0,
        };
        let must_tour = must_ask && reading.clock.has_come(late_ms + timeout_ms);
        self.feeds
            .dial_if_due(reading, progress, self.aim, must_tour);
        // On a slow path a relay that answers and then refuses is idle only within the grace that
        // its answer won. Without a feed the question goes on a spare connection, or waits.
        if must_ask || (!has_feed && self.lookout.is_on()) {
            self.lookout.ask_if_due(reading, &self.feeds, timeout_ms);
        }
    }
}

/// When the next page would usually have come. Before a run's first, that goes by the cursor.
fn due_ms(reading: &Reading, progress: &Progress) -> u64 {
    let round = progress.first_round().unwrap_or_default();
    let settings = reading.settings();
    let by_cursor_ms =
        settings.round_start_ms(round) + settings.page_gap_ms() + u64::from(settings.page_lag_ms());
    match reading.newest() {
        Some(_) => reading.timetable.due_ms(),
        None => by_cursor_ms.min(reading.setup.began_ms + settings.page_gap_ms()),
    }
}

/// For a page that was broken off, or whose version has repaired the shard.
async fn refusal(reading: &mut Reading, source: Source, page: u64, version: u32) -> Option<News> {
    let fetched = reading.fetch_directories(source, version).await;
    fetched
        .map_err(|trouble| reading.blame(source, trouble))
        .ok()?;
    (reading.way(version) != Some(Way::Whole))
        .then_some(News::OtherPace(page, Hint { version, source }))
}
