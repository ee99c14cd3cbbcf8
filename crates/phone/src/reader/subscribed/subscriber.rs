//! All of a phone's subscriptions, as one source of pages.

use std::ops::Range;
use std::task::Poll;

use lantern_protocol::{RelayId, SignedDirectory};
use lantern_subscription::frames::{self, Reply};
use rand::RngExt;

use super::doubts::Teams;
use super::fallback::Fallback;
use super::line::{Line, LineId};
use super::parts::{Parts, page_of};
use super::patience::{HEAD_START_MS, RECENT_MS};
use super::purpose::count;
use super::relays::{Claim, Claimant, Relays};
use super::stamps::Stamps;
use super::subscription::Subscription;
use super::versions::Versions;
use crate::buffered::Lead;
use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::auditor;
use crate::reader::paces::Hint;
use crate::reader::progress::Progress;
use crate::reader::pull::Sink;
use crate::reader::reading::Reading;
use crate::reader::time::by_dates::ByDates;
use crate::reader::vouched::Vouched;
use crate::transport::Source;

/// Phones share for a new layout at random within this time before it begins.
const AHEAD_MS: u64 = 1_200_000;

pub(in crate::reader) struct Subscriber {
    relays: Relays,
    subscriptions: Vec<Subscription>,
    parts: Parts,
    pub(super) versions: Versions,
    stamps: Stamps,
    pub(super) vouched: Vouched,
    /// The version that new pages are taken to name, and the latest known then.
    followed: Option<(u32, u32)>,
    /// Since when the time or a directory has been awaited.
    holding_ms: Option<u64>,
    fallback: Option<Fallback>,
}

impl Subscriber {
    pub fn new() -> Self {
        Self {
            relays: Relays::new(),
            subscriptions: Vec::new(),
            parts: Parts::default(),
            versions: Versions::default(),
            stamps: Stamps::default(),
            vouched: Vouched::default(),
            followed: None,
            holding_ms: None,
            fallback: None,
        }
    }

    /// Ends every sharing.
    pub fn hang_up(&mut self, reading: &mut Reading) {
        self.fallback
            .take()
            .into_iter()
            .for_each(|it| it.end(reading));
        self.subscriptions.clear();
        self.relays.lines.open.clear();
        self.followed = None;
    }

    /// Those under a version's layout and of its way, which are made if need be. Their number depends on nothing but
    /// how many organizers the member follows.
    fn under(
        &mut self,
        reading: &mut Reading,
        directory: &SignedDirectory,
    ) -> impl Iterator<Item = &mut Subscription> + use<'_> {
        let way = self.way(reading, directory.version);
        let kind = (directory.layout_id(), way);
        let is_of_kind = move |it: &Subscription| (it.layout, Some(it.purpose.way)) == kind;
        if let Some(way) = way.filter(|_| !self.subscriptions.iter().any(is_of_kind)) {
            let new = (0..count(reading, way))
                .map(|index| Subscription::new(reading, (way, index), directory.clone()));
            self.subscriptions.extend(new);
        }
        (self.subscriptions.iter_mut()).filter(move |it| is_of_kind(it))
    }

    /// `None` if the pages of this version do not come by subscription.
    fn way(&self, reading: &Reading, version: u32) -> Option<Way> {
        let way = reading.way(version).filter(|it| it.is_subscribed());
        way.map(|it| self.fallback.as_ref().map_or(it, |_| Way::Encrypted))
    }

    /// Turns a light reader to encrypted reads, if a pair can serve her. Returns whether it has.
    pub fn fall_back(&mut self, reading: &mut Reading) -> bool {
        let version = self.relays.directory(reading).version;
        if self.way(reading, version) != Some(Way::Subscription)
            || !self.lone_holders_for(reading, Teams::Pairs).is_empty()
        {
            return false;
        }
        self.fallback = Fallback::begin(reading);
        if self.fallback.is_some() {
            self.change_way(reading);
        }
        self.fallback.is_some()
    }

    /// Pays for what has been asked, and goes back to light reads if they work again or she cannot.
    fn review_fallback(&mut self, reading: &mut Reading) {
        let uploaded_bytes = std::mem::take(&mut self.relays.uploaded_bytes);
        let Some(mut fallback) = self.fallback.take() else {
            return;
        };
        fallback.count(uploaded_bytes);
        let shares = self.relays.teams(reading, Way::Subscription);
        let shares = shares.map_or(0, Teams::size);
        if fallback.is_needless(reading, &mut self.relays.lines, shares)
            || !fallback.cover(reading, self.fetched_pages())
        {
            fallback.end(reading);
            return self.change_way(reading);
        }
        self.fallback = Some(fallback);
    }

    /// The next pass asks for everything again. The old sharings end as they would for an old layout.
    fn change_way(&mut self, reading: &Reading) {
        self.followed = None;
        for subscription in &mut self.subscriptions {
            (subscription.purpose.wants, subscription.ahead_ms) = Default::default();
        }
        reading.clock.has_come(reading.now_ms() + 1);
    }

    /// Of the subscription that has the most to bring.
    fn fetched_pages(&self) -> u64 {
        let pages = |it: &Subscription| {
            it.purpose
                .wants
                .fetches
                .iter()
                .map(|it| it.end - it.start)
                .sum()
        };
        self.subscriptions.iter().map(pages).max().unwrap_or(0)
    }

    /// Follows new pages under this version's layout, from page `from` on, and gets ready for the next layout.
    pub fn follow(&mut self, reading: &mut Reading, version: u32, from: u64) {
        let followed = Some((version, reading.directories.latest().version));
        if std::mem::replace(&mut self.followed, followed) == followed {
            return;
        }
        self.relays.in_force = version;
        let subscribed = |it: &&SignedDirectory| self.way(reading, it.version).is_some();
        let directory = reading
            .directories
            .version(version)
            .filter(subscribed)
            .cloned();
        let layout = directory.as_ref().and_then(|it| it.layout_id());
        let mut later = reading
            .directories
            .current_and_coming(reading.federation_ms());
        let coming = later.find(|it| it.version > version && it.layout_id() != layout);
        let coming = coming.filter(subscribed).cloned();
        drop(later);
        for subscription in &mut self.subscriptions {
            subscription.purpose.wants.follows = false;
            (subscription.ahead_ms).take_if(|_| {
                coming
                    .as_ref()
                    .is_none_or(|it| it.layout_id() != subscription.layout)
            });
        }
        if let Some(directory) = directory {
            for Subscription { purpose, .. } in self.under(reading, &directory) {
                purpose.layout = directory.clone();
                (purpose.wants.follows, purpose.wants.next) = (true, purpose.wants.next.max(from));
            }
        }
        if let Some(coming) = coming {
            let left_ms = (coming.settings.round_start_ms(coming.activation))
                .saturating_sub(reading.federation_ms());
            for subscription in self.under(reading, &coming) {
                let within_ms = left_ms.min(AHEAD_MS);
                let early_ms = reading.rng.random_range(within_ms / 16..=within_ms);
                subscription
                    .ahead_ms
                    .get_or_insert(reading.now_ms().saturating_add(left_ms - early_ms));
            }
        }
    }

    /// Stops following, and keeps the sharings.
    pub fn pause(&mut self, reading: &mut Reading, time: &mut ByDates, for_ms: u64) {
        (self.followed, self.relays.overdue) = (None, None);
        for subscription in self
            .subscriptions
            .iter_mut()
            .filter(|it| it.purpose.wants.follows)
        {
            subscription.purpose.wants.follows = false;
            subscription.used_ms = reading.now_ms().saturating_add(for_ms);
        }
        self.ask(reading, time);
    }

    /// Asks every subscription for these pages, which are thought to name this version.
    pub fn fetch(&mut self, reading: &mut Reading, version: u32, mut pages: Range<u64>) {
        if let Some(fallback) = &self.fallback {
            let room = fallback.room(reading).saturating_sub(self.fetched_pages());
            pages.start = pages.start.max(pages.end.saturating_sub(room));
        }
        let directory = reading.directories.version(version).cloned();
        if let Some(directory) = directory.filter(|_| !pages.is_empty()) {
            (self.under(reading, &directory))
                .for_each(|it| it.purpose.wants.fetches.push(pages.clone()));
        }
    }

    /// What some subscription has yet to bring of the backlog.
    pub fn fetches(&self) -> impl Iterator<Item = &Range<u64>> {
        self.subscriptions
            .iter()
            .flat_map(|it| &it.purpose.wants.fetches)
    }

    pub fn is_in_a_crowd(&self) -> bool {
        (self.subscriptions.iter()).any(|it| it.purpose.deadlines.is_in_a_crowd())
    }

    pub fn is_level(&self) -> bool {
        let mut following = self
            .subscriptions
            .iter()
            .filter(|it| it.purpose.wants.follows)
            .peekable();
        following.peek().is_some() && following.all(|it| it.is_level(&self.relays))
    }

    /// One that she counts on.
    pub fn front(&self) -> Option<RelayId> {
        let attempts = self.subscriptions.iter().flat_map(|it| &it.attempts);
        attempts
            .filter(|it| it.is_counted())
            .find_map(|it| it.plan.front)
    }

    pub fn awaits_directory(&self) -> bool {
        !self.versions.is_idle()
    }

    pub fn has_line(&self) -> bool {
        self.relays
            .lines
            .open
            .values()
            .any(|it| !it.keys.is_empty())
    }

    /// While there is an `overdue` page, a majority is asked whether it exists.
    pub fn watch(&mut self, reading: &mut Reading, overdue: Option<u64>) {
        self.relays.overdue = overdue;
        if overdue.is_some() {
            self.relays.lines.watch(reading);
        }
    }

    /// The replicas that can give pages only whole, each with its next page. None while a sharing may work.
    pub fn lone_holders(&self, reading: &Reading) -> Vec<(RelayId, u64)> {
        let way = self.way(reading, self.relays.directory(reading).version);
        let teams = self.relays.teams(reading, way.unwrap_or(Way::Subscription));
        self.lone_holders_for(reading, teams.unwrap_or(Teams::Majorities(0)))
    }

    fn lone_holders_for(&self, reading: &Reading, teams: Teams) -> Vec<(RelayId, u64)> {
        let replicas = self.relays.directory(reading).replicas(reading.setup.shard);
        self.relays.lines.lone_holders(reading, replicas, teams)
    }

    pub fn is_queued(&self, reading: &Reading) -> bool {
        self.relays.lines.await_first_keys(reading)
    }

    /// Asks a front for the replicas' times, until it returns the phone's lead over each that came.
    pub fn poll_clocks(&mut self, reading: &mut Reading) -> Poll<Vec<Lead>> {
        self.stamps.poll(reading, &mut self.relays.lines)
    }

    /// Whether whatever is slow is likely to be so everywhere, so that more dials would only make it worse.
    pub fn was_in_crowd(&self, reading: &Reading) -> bool {
        self.relays.lines.crowd.was_lately(reading) || self.relays.lines.is_strained(reading)
    }

    pub fn is_uploading(&self) -> bool {
        self.relays.lines.upload().is_some()
    }

    pub fn queues(&self) -> usize {
        self.relays.lines.queues()
    }

    pub fn path_ms(&self) -> u64 {
        self.relays.lines.path_ms()
    }

    /// Hangs up on a source, which ends the sharings there.
    pub fn leave(&mut self, reading: &mut Reading, source: Source, trouble: Trouble) {
        self.relays.lines.open.retain(|id, _| id.source() != source);
        reading.blame(source, trouble);
    }

    /// For a claim that has proved false.
    pub fn distrust(
        &mut self,
        reading: &mut Reading,
        Claimant { front, relay }: Claimant,
        trouble: Trouble,
    ) {
        if relay != front {
            self.relays.doubts.not_heard(front, relay, reading.now_ms());
        }
        self.leave(reading, Source::Relay(front), trouble);
    }

    /// Takes what has come, and gives `progress` each page that is complete. Returns what relays claim of the others.
    pub fn listen(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &ByDates,
    ) -> Vec<Claim> {
        for (source, trouble) in self.versions.listen(reading) {
            let is_held_up = |(id, line): (&LineId, &Line)| {
                id.source() == source
                    && line.held_back.as_ref().map(|it| needed_version(*id, it))
                        > Some(reading.directories.latest().version)
            };
            if self.relays.lines.open.iter().any(is_held_up) {
                self.leave(reading, source, trouble);
            }
        }
        for id in Vec::from_iter(self.relays.lines.open.keys().copied()) {
            if let Err(trouble) = self.read_line(reading, progress, time, id) {
                self.relays.lines.fail(reading, id, trouble);
            }
        }
        self.parts.forget_before(progress.next().saturating_sub(1));
        std::mem::take(&mut self.relays.claims)
    }

    fn read_line(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &ByDates,
        id: LineId,
    ) -> Result<(), Trouble> {
        while let Some(line) = self.relays.lines.open.get_mut(&id)
            && reading.heed_repair().is_ok()
            && line.batch.has_room(reading)
            && progress.batch.has_room(reading)
            && let Poll::Ready(reply) = line.read(
                reading,
                id.0,
                &mut self.relays.lines.pipe,
                &mut self.relays.lines.crowd,
            )?
        {
            reading.tell_the_date(line.connection.lead);
            if needed_version(id, &reply) > reading.directories.latest().version {
                self.versions.ask(reading, id.source());
                line.held_back = Some(reply);
                break;
            }
            line.batch.count_frame();
            if let Reply::Keys { held, .. } | Reply::Following { held, .. } = &reply {
                line.note_next(held.pages.end, reading.now_ms());
                (line.is_current, line.directory) = (held.is_current, held.directory);
                if held.directory > reading.directories.latest().version {
                    self.versions.ask(reading, id.source());
                }
            }
            match reply {
                Reply::Keys { keys, .. } => {
                    let replicas = self.relays.directory(reading).replicas(reading.setup.shard);
                    self.relays.doubts.note_keys(id.0, replicas, &keys);
                    self.relays.lines.take_keys(reading, id, keys)
                }
                Reply::Tick { next, words } => {
                    line.note_next(next, reading.now_ms());
                    self.relays.lines.note_tick(reading, id);
                    words.into_iter().for_each(|word| self.vouched.add(word));
                }
                Reply::Time { path, stamps } => self.stamps.hear(reading, id, &path, &stamps),
                Reply::Following { sharing, .. }
                | Reply::Run(frames::Run { sharing, .. })
                | Reply::Vouched(frames::Vouched { sharing, .. })
                | Reply::Next { sharing, .. }
                | Reply::Fetched { sharing, .. }
                | Reply::Trouble { sharing, .. } => {
                    line.fetches = (line.fetches)
                        .saturating_sub(matches!(reply, Reply::Fetched { .. }).into());
                    let mut all = self.subscriptions.iter_mut();
                    if let Some((place, subscription)) =
                        all.find_map(|it| Some((it.find(id, sharing)?, it)))
                    {
                        subscription.hear(reading, &mut self.relays, place, reply)?;
                        self.assemble(reading, progress, time)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn assemble(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &ByDates,
    ) -> Result<(), Trouble> {
        if let Some(it) = self.relays.accepted.take() {
            // Otherwise a front could bring on audits by sending one answer again and again.
            let is_news = |page| progress.lacks(page) && !self.parts.has_answer(it.index, page);
            if it.pages.pages().iter().any(|it| is_news(it.0.number.0)) {
                let answer = &it.answer.ciphertext;
                auditor::choose(reading, (it.pair, &it.asked), &it.pages, answer);
            } else {
                // What no audit could choose must not take the place of an answer that is held.
                (self.relays.parts).retain(|(.., part)| part.header.number.0 < progress.next());
            }
        }
        let mut is_late = false;
        for (index, source, part) in std::mem::take(&mut self.relays.parts) {
            let (header, way) = (part.header, part.way());
            // A later version may keep the layout, and change the pace by more than she has agreed to.
            let (consent, directories) = (reading.setup.choices.consent, &reading.directories);
            let named = directories.version(header.directory);
            if named.and_then(|it| consent.way(directories, it)) != Some(way)
                && self.way(reading, header.directory) != Some(way)
            {
                let hint = Hint {
                    version: header.directory,
                    source,
                };
                let is_new = header.number.0 >= progress.top()
                    && self.subscriptions.iter().any(|it| it.purpose.wants.follows);
                self.relays.claims.push(Claim::Page(header.number.0, hint));
                self.relays
                    .claims
                    .extend(is_new.then_some(Claim::Newest(header.number.0, hint)));
                for subscription in &mut self.subscriptions {
                    let fetches = &mut subscription.purpose.wants.fetches;
                    fetches.retain(|it| {
                        !(it.start.saturating_sub(frames::MAX_RUN_PAGES as u64)..it.end)
                            .contains(&header.number.0)
                    });
                }
                continue;
            }
            let Some(parts) =
                (self.parts.add(index, count(reading, way), part)).or(Err(Trouble::Forked))?
            else {
                continue;
            };
            let page = page_of(reading, parts)?;
            self.fallback.iter_mut().for_each(Fallback::count_page);
            if reading.newest().is_none_or(|it| it.number < header.number) {
                is_late = !time.saw(reading, &header);
                if !is_late {
                    let is_first = self.relays.lines.crowd.lasts(reading);
                    self.relays.lines.saw_timely_page();
                    (self.subscriptions.iter_mut()).for_each(|it| it.saw_timely_page(is_first));
                }
            }
            progress.batch.count(&page);
            progress.add(reading, source, page)?;
        }
        self.relays.doubts_clock |=
            is_late && self.is_level() && !self.relays.lines.bear_out_clock(reading);
        Ok(())
    }

    /// Sends what is wanted and has not been asked for.
    pub fn ask(&mut self, reading: &mut Reading, time: &mut ByDates) {
        self.review_fallback(reading);
        let is_holding = time.is_asking() || !self.versions.is_idle();
        self.holding_ms = is_holding.then(|| self.holding_ms.unwrap_or(reading.now_ms()));
        let may_share = (self.holding_ms)
            .is_none_or(|since_ms| reading.clock.has_come(since_ms + HEAD_START_MS));
        let fronts = self.subscriptions.iter().flat_map(|subscription| {
            let hopes = subscription.attempts.iter().filter(|it| it.is_counted());
            hopes.filter_map(|it| Some((subscription.purpose.index, it.plan.front?)))
        });
        self.relays.fronts = fronts.collect();
        self.subscriptions.retain_mut(|it| {
            it.go_on(reading, &mut self.relays, may_share);
            if it.is_wanted() || it.ahead_ms.is_some() {
                it.used_ms = reading.now_ms();
            } else if reading.clock.has_come(it.used_ms.saturating_add(RECENT_MS)) {
                it.attempts
                    .drain(..)
                    .for_each(|it| it.end(&mut self.relays));
                return false;
            }
            true
        });
        if std::mem::take(&mut self.relays.doubts_clock) && self.followed.is_some() {
            time.doubt(reading);
        }
        self.relays.lines.flush(reading);
    }
}

/// The version of the directory without which a reply cannot be understood.
fn needed_version(line: LineId, reply: &Reply) -> u32 {
    use frames::Trouble::{Changed, OtherLayout};
    match reply {
        Reply::Run(run) => run.header.directory,
        Reply::Vouched(it) => it.span.directory,
        Reply::Trouble {
            trouble: OtherLayout { directory, .. } | Changed { directory },
            relay,
            ..
        } if *relay == line.0 => *directory,
        _ => 0,
    }
}
