//! One sharing in use: checking its answers, and judging whether it still serves.

use std::time::Duration;

use lantern_subscription::frames::{self, Reply, Run, SILENT_WITHIN_MS, Vouched};

use super::asking::Asking;
use super::deadline::Backlog;
use super::doubts::Plan;
use super::leg::{AGAIN_MS, Following, Leg, Wants};
use super::parts::{Part, Slots};
use super::patience::{HELD_MS, PATIENT_MS};
use super::pipe::URGENT_PAGES;
use super::purpose::{Purpose, count};
use super::relays::{Claim, Claimant, Relays};
use super::sums::Sums;
use crate::chain::Unread;
use crate::error::Trouble;
use crate::reader::connections::timed_out;
use crate::reader::paces::Hint;
use crate::reader::reading::Reading;
use crate::report::Report;

/// An honest front may say nothing for this long after a page, while it waits for a partner.
const SILENCE_MS: u64 = SILENT_WITHIN_MS + 300;
/// What a new sharing gets for a page that is late already, beyond the time that keys take. Its front can name a silent partner in that time.
const FIRST_ANSWER_MS: u64 = SILENT_WITHIN_MS / 2 + 400;

/// How far the phone relies on a sharing. It takes the answers of any that is not over, until another has given one.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// She looks for no other.
    Counted,
    /// Its question is overdue, and still on its way. Nobody is blamed, and it counts again once that has arrived.
    Straining,
    /// It counts again if it is on time before another is made.
    Late,
    /// It will not count again.
    Retired,
    /// Nothing more is asked or checked under it.
    Over,
}

pub(super) struct Attempt {
    pub plan: Plan,
    pub asking: Asking,
    /// One to the front, or one to each replica.
    pub legs: Vec<Leg>,
    pub standing: Standing,
    sums: Sums,
    /// The page after the last that it pushed, while it goes on from there.
    pushes: Option<u64>,
    /// Its front says that the next new page exists, or has not begun to follow.
    pub owes_page: bool,
    backlog: Backlog,
    /// Since when she has had word of a crowd without a break.
    crowded_ms: Option<u64>,
}

impl Attempt {
    pub fn new(plan: Plan, asking: Asking, legs: Vec<Leg>) -> Self {
        Self {
            plan,
            asking,
            legs,
            standing: Standing::Counted,
            sums: Sums::default(),
            pushes: None,
            owes_page: false,
            backlog: Backlog::default(),
            crowded_ms: None,
        }
    }

    pub fn is_counted(&self) -> bool {
        self.standing == Standing::Counted
    }

    /// Unless she has ceased to count on it already.
    pub fn demote(&mut self, to: Standing) {
        if self.is_counted() {
            self.standing = to;
        }
    }

    pub fn end(self, relays: &mut Relays) {
        (self.legs.iter()).for_each(|it| relays.lines.end_sharing(it.line, it.sharing));
    }

    /// Whether its question is still on its way.
    pub fn is_uploading(&self, relays: &Relays) -> bool {
        let leg = &self.legs[0];
        (relays.lines.upload()).is_some_and(|(id, it)| (id, it.sharing) == (leg.line, leg.sharing))
    }

    /// Asks for what is wanted, and gives up on what has taken too long.
    pub fn go_on(&mut self, reading: &mut Reading, relays: &mut Relays, purpose: &mut Purpose) {
        let most = purpose.sort_fetches(reading, &mut self.backlog);
        let (mut owes_new, mut silent) = (false, Vec::new());
        let room = relays.lines.pipe.room(
            count(reading, purpose.way) * self.legs.len(),
            purpose.is_encrypted(),
        );
        if purpose.is_encrypted() && purpose.wants.follows && room < URGENT_PAGES {
            purpose.wants.split_newest(room);
        }
        let (wants, now_ms) = (&purpose.wants, reading.now_ms());
        for leg in &mut self.legs {
            let Some(line) = relays.lines.open.get_mut(&leg.line) else {
                self.standing = Standing::Over;
                return;
            };
            leg.ask(reading, line, wants, room.min(most));
            owes_new |=
                wants.follows && (leg.following != Following::Yes || line.next > wants.next);
            let silent_ms =
                line.connection.heard_ms + purpose.layout.settings.page_gap_ms() + SILENCE_MS;
            if self.standing == Standing::Counted
                && leg.following == Following::Yes
                && reading.clock.has_come(silent_ms)
            {
                silent.push(leg.line.source());
            }
        }
        self.pushes.take_if(|_| !wants.follows);
        for source in silent {
            self.standing = Standing::Late;
            reading.blame(source, timed_out());
            reading.order.note_silence(source);
        }
        if self.asking.is_due_for_renewal(reading) {
            self.demote(Standing::Retired);
        }
        self.owes_page = owes_new;
        let page_ms = owes_new.then(|| purpose.deadlines.of_page(wants, now_ms));
        let backlog_ms = purpose
            .deadlines
            .of_backlog(&mut self.backlog, wants, now_ms);
        let first_ms = self.asking.owes_ms + FIRST_ANSWER_MS + relays.lines.path_ms();
        let is_missed = |at_ms: u64| reading.clock.has_come(at_ms.max(first_ms));
        // In a crowd she could only ask the same front again.
        let is_crowded = relays.lines.crowd.holds(reading);
        self.crowded_ms = is_crowded.then(|| self.crowded_ms.unwrap_or(now_ms));
        if is_crowded || relays.lines.is_full(reading) {
            purpose.deadlines.note_crowd();
        }
        let is_excused = |since_ms: u64| !reading.clock.has_come(since_ms + HELD_MS);
        if !self.is_counted() || self.crowded_ms.is_some_and(is_excused) {
            return;
        }
        if self.is_uploading(relays) {
            if is_missed(if wants.follows {
                0
            } else {
                backlog_ms.unwrap_or(0)
            }) {
                self.standing = Standing::Straining;
                relays.lines.note_overdue_upload();
            }
        } else if page_ms.is_some_and(is_missed)
            || (self.lags(reading, relays, wants) && is_missed(0))
        {
            self.give_up(reading, Standing::Late);
        } else if backlog_ms.is_some_and(is_missed) {
            if self.asking.has_passed || !wants.follows {
                purpose.deadlines.note_slow_front();
            }
            // The front need not have named a partner that withholds old pages.
            if let Some([front, partner]) = purpose.last_pair {
                relays.doubts.was_busy(front, partner, now_ms);
            }
            self.give_up(reading, Standing::Retired);
        }
    }

    /// Whether another replica says that it has a page which is overdue here.
    fn lags(&self, reading: &Reading, relays: &Relays, wants: &Wants) -> bool {
        let overdue = relays
            .overdue
            .filter(|page| wants.follows && wants.next <= *page);
        overdue.is_some_and(|page| {
            (relays.lines.witnesses(reading, page)).any(|it| Some(it) != self.plan.front)
        })
    }

    /// Whether it has brought the last new page.
    pub fn keeps_up(&self, wants: &Wants) -> bool {
        self.pushes == Some(wants.next)
    }

    fn give_up(&mut self, reading: &mut Reading, standing: Standing) {
        self.standing = standing;
        let lacking = (self.legs.iter().enumerate()).filter(|(leg, _)| self.sums.lacks(*leg));
        lacking.for_each(|(_, leg)| reading.blame(leg.line.source(), Trouble::Stale));
    }

    /// Returns whether a page has passed the check. An error is the line's.
    pub fn hear(
        &mut self,
        (reading, relays, purpose): (&mut Reading, &mut Relays, &mut Purpose),
        leg: usize,
        reply: Reply,
    ) -> Result<bool, Trouble> {
        if self.is_uploading(relays) {
            relays.lines.end_upload(reading.now_ms());
            (self.asking.owes_ms, self.backlog) = (reading.now_ms(), Backlog::default());
            if self.standing == Standing::Straining {
                self.standing = Standing::Counted;
            }
        }
        let own = &mut self.legs[leg];
        match reply {
            Reply::Vouched(it) if purpose.is_encrypted() => {
                return self.take_vouched((reading, relays, purpose), &it);
            }
            Reply::Vouched(_) => return Err(Trouble::Malformed),
            Reply::Run(_) if purpose.is_encrypted() => return Err(Trouble::Malformed),
            Reply::Run(run) => return self.take_run((reading, relays, purpose), leg, run),
            Reply::Next { answer, .. } => {
                let run = own.run_of(answer)?;
                return self.take_run((reading, relays, purpose), leg, run);
            }
            Reply::Following { .. } if own.following == Following::Asked => {
                own.following = Following::Yes
            }
            Reply::Fetched { answered, .. } => own.end_fetch(&answered, reading.now_ms()),
            Reply::Trouble {
                relay,
                fetch,
                trouble,
                ..
            } => {
                let claimant = Claimant {
                    front: own.line.0,
                    relay,
                };
                if relay != claimant.front
                    && !(self.plan.front.is_some() && self.asking.key_of(relay).is_some())
                {
                    return Err(Trouble::Malformed);
                }
                self.meet((reading, relays, purpose), (leg, claimant), fetch, trouble);
            }
            _ => {}
        }
        Ok(false)
    }

    fn take_run(
        &mut self,
        (reading, relays, purpose): (&mut Reading, &mut Relays, &mut Purpose),
        leg: usize,
        run: Run,
    ) -> Result<bool, Trouble> {
        let (source, mut has_passed) = (self.legs[leg].line.source(), false);
        for sum in self.legs[leg].sums(reading, &purpose.layout, run)? {
            let checked = match self.sums.add((leg, self.legs.len()), sum, reading.now_ms()) {
                Ok(None) => continue,
                Ok(Some(sum)) => self.asking.open(&sum).map(|part| (sum, part)),
                Err(_) => None,
            };
            let Some((sum, part)) = checked else {
                // Each verdict tests a guess at the check's secret, so there is no second.
                self.standing = Standing::Over;
                relays.doubts.failed_check(&self.plan, reading.now_ms());
                reading.report(Report::Left(source, Trouble::WrongColumn));
                return Ok(false);
            };
            self.note_page(reading, purpose, sum.header.number.0, sum.is_pushed);
            relays.parts.push((purpose.index, source, part));
            has_passed = true;
        }
        Ok(has_passed)
    }

    fn take_vouched(
        &mut self,
        (reading, relays, purpose): (&mut Reading, &mut Relays, &mut Purpose),
        vouched: &Vouched,
    ) -> Result<bool, Trouble> {
        let (leg, span) = (&self.legs[0], &vouched.span);
        let (source, named) = (leg.line.source(), (span.directory, span.first.0));
        let directory = leg.admit(reading, &purpose.layout, named, vouched.is_pushed)?;
        let is_hers = span.bucket == reading.setup.bucket;
        let pages = is_hers.then(|| reading.setup.pool.span(directory, span));
        let pages = pages.flatten().ok_or(Trouble::WrongPage)?;
        let Some(accepted) = self.asking.accept(reading, purpose.index, pages, vouched) else {
            self.standing = Standing::Over;
            reading.blame(source, Trouble::WrongColumn);
            return Ok(false);
        };
        for (place, &(header, head)) in accepted.pages.pages().iter().enumerate() {
            let is_new = vouched.is_pushed || self.legs[0].wakes_to(header.number.0);
            self.note_page(reading, purpose, header.number.0, is_new);
            let answer = accepted.answer.clone();
            let slots = Slots::Encrypted(Unread { answer, place });
            let part = Part {
                header,
                head,
                slots,
            };
            relays.parts.push((purpose.index, source, part));
        }
        relays.accepted = Some(accepted.into());
        Ok(true)
    }

    fn note_page(
        &mut self,
        reading: &mut Reading,
        purpose: &mut Purpose,
        number: u64,
        is_new: bool,
    ) {
        let wants = &mut purpose.wants;
        if is_new {
            // A front that skips new pages has made backlog of them, for which it gets longer.
            if self.is_counted()
                && self
                    .pushes
                    .is_some_and(|next| number > next.max(wants.next))
            {
                self.give_up(reading, Standing::Retired);
            }
            self.pushes = self.pushes.max(Some(number + 1));
            wants.next = wants.next.max(number + 1);
        }
        if let Some(pages) = wants.fetches.iter_mut().find(|it| it.start == number) {
            pages.start += 1;
            wants.fetches.retain(|it| !it.is_empty());
            purpose
                .deadlines
                .note_old_page(&mut self.backlog, reading.now_ms());
        }
    }

    fn meet(
        &mut self,
        (reading, relays, purpose): (&mut Reading, &mut Relays, &mut Purpose),
        (leg, claimant): (usize, Claimant),
        fetch: Option<u64>,
        trouble: frames::Trouble,
    ) {
        use frames::Trouble::{Expired, Full, OtherLayout, Pruned, Silent, Unasked, Unopened};
        let (is_encrypted, is_counted) = (purpose.is_encrypted(), self.is_counted());
        let (leg, wants, now_ms) = (&mut self.legs[leg], &mut purpose.wants, reading.now_ms());
        let (source, is_own) = (leg.line.source(), claimant.relay == claimant.front);
        let asked =
            (leg.fetches.iter().find(|it| Some(it.start) == fetch)).map_or(0..0, Clone::clone);
        let hint = |version| Hint { version, source };
        let was_pushing = fetch.is_none() && self.pushes.take().is_some();
        if fetch.is_none() {
            (leg.following, leg.follow_ms) = (Following::No, now_ms + AGAIN_MS);
        }
        if matches!(trouble, Expired | Unopened) && is_counted {
            relays.lines.outdate_keys();
        }
        match trouble {
            // Following will meet it again.
            _ if fetch.map(Following::Waking) == Some(leg.following) => {
                leg.following = Following::No
            }
            OtherLayout { page, directory } if is_own && asked.contains(&page) => {
                wants.fetches.retain(|it| !it.contains(&page));
                relays.claims.push(Claim::Page(page, hint(directory)));
            }
            Pruned { first } if fetch.is_some() && first > asked.start => {
                wants.fetches.retain(|it| it.start >= first);
                relays.claims.push(Claim::Pruned(first, claimant));
            }
            // That may be one of the pages before the newest, which the backlog then brings.
            OtherLayout { .. } if is_own && fetch.is_none() && !was_pushing && leg.newest > 1 => {
                (leg.newest, leg.follow_ms) = (1, 0)
            }
            OtherLayout { page, directory } if is_own && fetch.is_none() => {
                relays.claims.extend(
                    wants
                        .follows
                        .then_some(Claim::Newest(page, hint(directory))),
                );
            }
            // Only her clock says that this layout has begun. Its version may have been signed, and not published.
            Unopened
                if is_own
                    && wants.follows
                    && reading.newest().is_none()
                    && let Some(line) = relays.lines.open.get(&leg.line)
                    && line.directory < purpose.layout.version =>
            {
                self.standing = Standing::Over;
                (relays.claims).push(Claim::Newest(line.next, hint(line.directory)));
            }
            Unasked if is_own && self.asking.was_by_hash() => {
                self.standing = Standing::Over;
                relays
                    .lines
                    .note_call(leg.line, now_ms - self.asking.began_ms);
                if let Some(question) = &mut purpose.question {
                    question.note_call(claimant.front);
                    // It could otherwise use up her data.
                    if question.has_had_enough(claimant.front) {
                        reading.blame(source, Trouble::Refused(trouble));
                        reading.order.put_last(source);
                    }
                }
                // It must not get a second stand-in by this.
                purpose.stays_at = self.asking.has_stand_in.then_some(claimant.front);
            }
            // The pair is crowded, and will have time for it at its departure.
            Full { wait_ms } if is_encrypted && fetch.is_some() && wants.is_scan(&asked) => {
                leg.scan_ms = now_ms + u64::from(wait_ms);
                self.backlog.put_off(leg.scan_ms);
            }
            // When many phones return together, any other partner is as busy.
            Full { wait_ms } if fetch.is_some() && (is_own || wants.is_scan(&asked)) => {
                leg.fetch_ms = now_ms + u64::from(wait_ms);
                relays
                    .doubts
                    .was_busy(claimant.front, claimant.relay, now_ms);
            }
            _ if !is_own => self.replace(reading, relays, purpose, claimant),
            // Its partners have a page that it lacks, as when its disk is full.
            Silent if fetch.is_none() && is_counted => self.give_up(reading, Standing::Late),
            _ if !trouble.ends_sharing(fetch.is_none()) => {}
            _ => {
                self.standing = Standing::Over;
                relays.doubts_clock |= trouble == Expired;
                match trouble {
                    Full { wait_ms } => {
                        reading.blame(source, Trouble::Busy(Duration::from_millis(wait_ms.into())))
                    }
                    // A sharing that has served is ended for good reasons too, as when the replicas change.
                    _ if was_pushing && now_ms > self.asking.began_ms + PATIENT_MS => {}
                    _ => reading.blame(source, Trouble::Refused(trouble)),
                }
            }
        }
    }

    /// Seals a partner's seed to another, if one is left whose cooperative has had no share. One that has
    /// restarted may get it again, under its new key. An encrypted question is asked again instead, and
    /// only once at the same front.
    fn replace(
        &mut self,
        reading: &mut Reading,
        relays: &mut Relays,
        purpose: &mut Purpose,
        claimant: Claimant,
    ) {
        let (Claimant { front, relay: old }, now_ms) = (claimant, reading.now_ms());
        if !self.plan.team.contains(&old) {
            return;
        }
        let (is_counted, leg) = (self.is_counted(), &mut self.legs[0]);
        let offered = (relays.lines.open.get(&leg.line)).and_then(|it| it.key_of(old));
        let has_new_key = offered.is_some_and(|it| Some(it.id()) != self.asking.key_of(old));
        match has_new_key {
            true => relays.doubts.was_busy(front, old, now_ms),
            false => relays.doubts.not_heard(front, old, now_ms),
        }
        if purpose.is_encrypted() && is_counted {
            let is_allowed = (purpose.question.iter()).all(|it| it.home.allows_stand_in());
            purpose.stays_at = (is_allowed && !self.asking.has_stand_in).then_some(front);
        }
        let replicas = relays.candidates(reading, purpose);
        let stand_ins = relays.doubts.stand_ins(&replicas, front, now_ms);
        let new = relays.lines.open.get_mut(&leg.line).and_then(|line| {
            // The stand-in's key may be hours old. If it is gone, the new one comes before word of that.
            line.ask_for_keys(now_ms);
            (self.asking).replace(reading, (line, leg.sharing), old, &stand_ins)
        });
        match new {
            Some(new) => {
                self.plan.team.remove(&old);
                self.plan.team.insert(new);
                leg.follow_ms = 0;
            }
            None => self.demote(Standing::Late),
        }
    }
}
