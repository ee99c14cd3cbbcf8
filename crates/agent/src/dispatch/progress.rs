//! An alert's way through the sender: saved for each recipient, ended, or queued again.

use lantern_sending::Notification;
use roaring::RoaringBitmap;

use super::Dispatch;
use super::keys::KEY;
use super::marks::MARK;
use crate::books::Books;
use crate::outbox::Stored;
use crate::roster::Roster;
use crate::{Event, Result, State};

impl Dispatch {
    pub fn end(&mut self, books: &mut Books, number: u32, state: State) -> Result<()> {
        let alert = books.outbox.get(&books.store, number)?;
        if !alert.is_open() {
            return Ok(());
        }
        if state != State::Saved {
            self.sender.cancel(alert.id, books.clock.wall_ms());
        }
        let alert = books.alert(number)?;
        books.outbox.doubts.handle_end(number, &alert);
        self.places.remove(&number);
        let ended_ms = books.ended_ms(&alert);
        if state == State::Expired && !alert.is_notice {
            books.outbox.lately.expired = Some((number, ended_ms));
        }
        books.change(number, |it| it.end = Some((state, ended_ms)))?;
        match alert.is_notice {
            true => books
                .roster
                .note_told(&books.store, alert.recipients(), ended_ms)?,
            false => books.announce(Event::Ended {
                alert: alert.id,
                state,
            }),
        }
        Ok(())
    }

    pub fn settle_doubts(&mut self, books: &mut Books) -> Result<()> {
        self.settle(books)?;
        match books.health.troubled {
            true => Ok(()),
            false => {
                books
                    .outbox
                    .settle_doubts(&books.store, &books.roster, self.sender.unanswered())
            }
        }
    }

    /// Gives up the sender, and with it any answer to the offers that are under way.
    fn close_sender(&mut self, books: &mut Books) -> Result<()> {
        self.sender.close(books.clock.wall_ms());
        if books.health.troubled {
            (books.outbox.doubts).handle_lost_receipts(&books.outbox.open.numbers);
            return Ok(());
        }
        let unsure = [self.sender.unanswered(), self.take_unsure()].concat();
        books
            .outbox
            .note_lasting(&books.store, &books.roster, unsure)
    }

    /// Divides the roster as the next sender will. No other may be left, with channels of its own.
    fn follow_layout(&mut self, books: &mut Books) -> Result<()> {
        let arrangement = books.listing.arrangement(books.clock.wall_ms());
        if arrangement != books.roster.arrangement() {
            books.roster = Roster::load(&books.store, self.settings(), arrangement)?;
            (self.keys).handle_arrangement(&books.roster, books.clock.instant());
        }
        Ok(())
    }

    /// Before the last flush, so that the next start doubts no more people than it must.
    pub fn close(&mut self, books: &mut Books) -> Result<()> {
        self.close_sender(books)?;
        self.settle_doubts(books)?;
        books.outbox.narrow_open(&books.store)
    }

    /// A notice, or a correction that nobody turns out to need, is no cause for a warning.
    pub fn end_unaddressed(
        &mut self,
        books: &mut Books,
        number: u32,
        alert: &Stored,
    ) -> Result<()> {
        if !alert.is_notice && !alert.follows() {
            books.outbox.lately.unaddressed = Some((number, books.clock.now_ms()));
        }
        self.end(books, number, State::NoRecipients)
    }

    pub fn settle(&mut self, books: &mut Books) -> Result<()> {
        let unsure = self.take_unsure();
        books
            .outbox
            .note_lasting(&books.store, &books.roster, unsure)?;
        let mut saved = std::mem::take(&mut self.saved);
        saved.sort_unstable();
        let kind = |it: &Notification| (it.alert, it.cohort_of().is_some());
        for run in saved.chunk_by(|a, b| kind(a) == kind(b)) {
            match kind(&run[0]) {
                (MARK, _) => self.marks.handle_saved(run),
                (number, _) if number & KEY != 0 => {
                    self.keys.handle_delivered(run, books.clock.instant())
                }
                (number, _) if !books.outbox.has(&books.store, number)? => {}
                (_, true) => self.keys.records_saved += run.len() as u64,
                (number, false) => {
                    self.note_saved(books, number, run.iter().map(|it| it.person))?
                }
            }
        }
        Ok(())
    }

    fn note_saved(
        &mut self,
        books: &mut Books,
        number: u32,
        people: impl Iterator<Item = u32>,
    ) -> Result<()> {
        let at_ms = books.clock.wall_ms();
        let (alert, people, finished) = books.change(number, |alert| {
            let mut saved = Vec::new();
            alert.progress(|it| {
                saved.extend(people.filter(|person| it.unsaved.remove(*person)));
                it.unsure -= RoaringBitmap::from_iter(&saved);
                it.first_saved_ms.get_or_insert(at_ms);
            });
            let id = Some(alert.id).filter(|_| !alert.is_notice);
            (id, saved, alert.unsaved().is_empty())
        })?;
        if let Some(alert) = alert.filter(|_| books.options.events.is_some()) {
            let ids = people.into_iter().filter_map(|it| books.roster.id(it));
            let people = ids.map(str::to_owned).collect();
            books.announce(Event::Saved {
                alert,
                people,
                at_ms,
            });
        }
        match finished {
            true => self.end(books, number, State::Saved),
            false => Ok(()),
        }
    }

    /// Has the sender take the version that is in force, or else makes another sender. `is_new` if a version has come.
    pub fn follow_directory(&mut self, books: &mut Books, is_new: bool) -> Result<()> {
        let (is_outdated, was_unlisted) = (self.is_outdated(books), self.sender.pace().lanes == 0);
        let directory = (books.in_force(), &books.listing.directories);
        if books.health.troubled
            || ((is_outdated || is_new) && self.paused != books.must_pause())
            || (is_outdated && (was_unlisted || !self.sender.adopt(directory)))
        {
            self.requeue(books)?;
        }
        Ok(())
    }

    /// Forgets all work in progress, and queues every unsaved notification again.
    pub fn requeue(&mut self, books: &mut Books) -> Result<()> {
        self.close_sender(books)?;
        books.health.troubled = true;
        self.follow_layout(books)?;
        let paused = books.must_pause();
        self.reset(books, paused);
        self.keys.cohorts.handle_reset();
        self.marks.handle_reset();
        books.outbox.too_soon = books.too_soon();
        books.outbox.lapsed = (books.clock.now_ms(), u32::MAX);
        for number in books.outbox.reset() {
            let Some(alert) = books.sound_alert(number)? else {
                continue;
            };
            books.outbox.count(number, &alert);
            let alert = self.doubt_if_restored(books, number, alert)?;
            if alert.state() == State::Queued {
                self.resume(books, number, alert)?;
            }
        }
        books.health.troubled = false;
        if std::mem::take(&mut books.outbox.behind.at_start) {
            books.outbox.flush_ahead(&books.store)?;
        }
        Ok(())
    }

    /// An older copy of the store cannot know whom an alert has reached since, nor can one that
    /// took no writes. Nor can a new device while the old one is still listed, since that sends what is due.
    fn doubt_if_restored(
        &mut self,
        books: &mut Books,
        number: u32,
        alert: Stored,
    ) -> Result<Stored> {
        let now_ms = books.clock.wall_ms();
        let is_to_come = alert.state() == State::Scheduled && alert.send_ms > now_ms;
        let is_hers_alone = is_to_come && !books.is_unsettled(number, &alert);
        if is_hers_alone && !alert.unsure().is_empty() {
            return books.clear_doubts(number);
        }
        let is_behind = books.outbox.behind.at_start && !is_to_come;
        if !is_behind && (books.check_reviewed().is_ok() || is_hers_alone) {
            return Ok(alert);
        }
        let mut audience = books.checker().audience_now(&alert)?;
        // A store that only took no writes enrolled nobody meanwhile.
        if books.check_reviewed().is_ok() {
            audience &= books.roster.enrolled();
        }
        books.doubt(number, audience)
    }

    pub fn resume(&mut self, books: &mut Books, number: u32, alert: Stored) -> Result<()> {
        let all = alert.unsaved().clone();
        self.resume_for(books, number, alert, &all)
    }

    /// Drops those who have no phone, and queues the rest of those whom the sender `lacks`.
    pub fn resume_for(
        &mut self,
        books: &mut Books,
        number: u32,
        mut alert: Stored,
        lacks: &RoaringBitmap,
    ) -> Result<()> {
        let gone = books.roster.unreachable(alert.unsaved());
        if !gone.is_empty() {
            let shown = (books.outbox.doubts).lasting_among(number, &gone & alert.unsure());
            alert = books.changed(number, |alert| {
                alert.progress(|it| it.drop_people(&gone, shown))
            })?;
        }
        match (alert.recipients().is_empty(), alert.unsaved().is_empty()) {
            (true, _) => self.end_unaddressed(books, number, &alert)?,
            (_, true) => self.end(books, number, State::Saved)?,
            _ if self.paused => {}
            _ => self.enqueue_for(books, number, alert, lacks)?,
        }
        Ok(())
    }
}
