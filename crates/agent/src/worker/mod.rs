//! The one task that holds all that depends on what is real, and decides what is done next.
//!
//! It works in short steps on low-priority threads, so nothing that it holds needs a lock and nothing
//! can hold up an offer. It reads the clock as a piece of work begins. The work is that of the
//! [duties](crate::duties), which know nothing of it.

mod reload;
mod schedule;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use lantern_notification::Priority;
use tokio::sync::oneshot;

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::duties::backups::Backups;
use crate::duties::erasing::Erasing;
use crate::duties::false_times::ShardTimes;
use crate::duties::imports::Imports;
use crate::duties::invitations::Prints;
use crate::duties::losses::Losses;
use crate::duties::review::{self, Hearing};
use crate::duties::{alerts, deadlines, following, handover, notices, repair, upkeep};
use crate::following::Follower;
use crate::links::Notice;
use crate::outbox::submission::Submission;
use crate::status::{Bars, Signs};
use crate::{Accepted, Error, Refusal, Result};
pub use schedule::{Queues, queues};

type Chore = fn(&mut Worker) -> Result<()>;

pub enum Job {
    Send(Vec<Submission>, oneshot::Sender<Vec<Result<Accepted>>>),
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
    /// A call that waits while a list of people is half applied.
    Whole(Box<dyn FnOnce(&mut Worker) + Send>),
}

pub struct Worker {
    pub books: Books,
    pub dispatch: Dispatch,
    pub imports: Imports,
    pub prints: Prints,
    pub hearing: Hearing,
    pub backups: Backups,
    pub erasing: Erasing,
    pub follower: Follower,
    /// For a monitor, if there is one.
    pub signs: Option<Arc<Signs>>,
    shard_times: ShardTimes,
    losses: Losses,
    /// Jobs that wait for the roster to be whole.
    waiting: Vec<Job>,
}

impl Worker {
    /// Nothing is sent until it has [begun](Self::begin).
    pub fn new(books: Books, dispatch: Dispatch, follower: Follower) -> Self {
        Self {
            books,
            dispatch,
            follower,
            signs: None,
            imports: Imports::default(),
            prints: Prints::default(),
            hearing: Hearing::default(),
            backups: Backups::default(),
            erasing: Erasing::default(),
            shard_times: ShardTimes::default(),
            losses: Losses::default(),
            waiting: Vec::new(),
        }
    }

    /// What keeps her from sending, as far as a monitor may know.
    pub fn bars(&self) -> Bars {
        let now_ms = self.books.clock.wall_ms();
        let refusal = self.books.check_may_send(now_ms).err();
        let needs_review = matches!(refusal, Some(Error::Refused(Refusal::NeedsReview)));
        let is_barred = (refusal.is_some() && !needs_review)
            || self.books.listing.has_old_records(now_ms)
            || !crate::duties::status::is_listed(&self.dispatch, &self.books)
            || self.dispatch.sender.arrangement().awaits_layout();
        Bars {
            needs_review,
            is_barred,
        }
    }

    /// Reads the outbox, and takes up what it holds.
    pub fn begin(&mut self) -> Result<()> {
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        books.load_outbox()?;
        review::follow_lost_write(dispatch, books, &mut self.backups)?;
        dispatch.requeue(books)?;
        if books.outbox.counts.queued > 0 {
            books.compaction.postpone(&books.clock);
        }
        handover::note_return(dispatch, books, &mut self.backups)
    }

    /// Most notices are about cover, and end here without a change of thread.
    fn hear(&mut self, notice: Notice) {
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        books.clock.read();
        match notice {
            Notice::Offered(it) => {
                (dispatch.sender).handle_offer(it.shard(), it.round(), books.clock.now())
            }
            Notice::Receipt(receipt) => {
                let settings = dispatch.settings();
                let certified_ms = settings.round_start_ms(receipt.round);
                books.clock.expect_receipts_every(settings.page_gap_ms());
                (self.shard_times).note_shard_time(books, receipt.shard, certified_ms);
                books.clock.handle_receipt(certified_ms);
                books.listing.handle_receipt(receipt.directory);
                books.outbox.doubts.handle_receipt();
                let (directories, now_ms) = (&books.listing.directories, books.clock.wall_ms());
                let risen = books.ratchet.handle_receipt(&receipt, directories, now_ms);
                dispatch.keys.handle_risen_floors(risen);
                dispatch.handle_receipt(books, &receipt);
            }
            Notice::Directory(next) => books.listing.add(next),
            Notice::Loss(loss) => self.losses.push(loss),
            Notice::Outage(outage) => books.health.outages.push(outage),
        }
    }

    /// Whether a step is due with no job to prompt it.
    fn has_work(&self) -> bool {
        let (dispatch, books) = (&self.dispatch, &self.books);
        let (health, store, now) = (&books.health, &books.store, books.clock.instant());
        if !self.waiting.is_empty() && !books.is_applying() {
            return true;
        }
        if books.check_sound().is_err() {
            return books.clock.has_reached(health.reload_at);
        }
        let flush_due = health.flush_is_due(now);
        if health.troubled || !health.begun {
            return flush_due;
        }
        dispatch.has_news()
            || (dispatch.claims.are_unpaid() && books.clock.certified().is_some())
            || !health.outages.is_empty()
            || books.listing.is_new()
            || following::is_due(books, &self.follower)
            || dispatch.sender.has_work(Priority::Express)
            || deadlines::has_deadlines(dispatch, books)
            || books.outbox.doubts.is_due(dispatch.round(), now)
            || dispatch.has_stale_texts()
            || dispatch.is_outdated(books)
            || store.mark_is_due()
            || store.has_news()
            || self.next_chore().is_some()
            || (flush_due
                && (books.outbox.holds_rows()
                    || !dispatch.held_back.is_empty()
                    || dispatch.keys.is_unwritten()
                    || store.write_failure().is_some()
                    || health.store_error.is_some()))
    }

    /// The most pressing piece of work that no alert waits for.
    fn next_chore(&self) -> Option<Chore> {
        let (dispatch, books) = (&self.dispatch, &self.books);
        let (is_idle, clock, keys) = (!dispatch.wants_signers(books), &books.clock, &dispatch.keys);
        let makes_keys = books.options.key_delay.is_some() && !dispatch.paused;
        Some(match () {
            () if books.health.store_error.is_some() => return None,
            () if books.listing.is_unsaved() => |it| it.books.listing.save(&it.books.store),
            () if books.too_soon() != books.outbox.too_soon => {
                |it| it.dispatch.requeue(&mut it.books)
            }
            () if repair::has_unread_repairs(books) => |it| it.with(repair::follow_repairs),
            () if !self.losses.is_empty() => {
                |it| it.losses.follow_loss(&mut it.dispatch, &mut it.books)
            }
            () if self.shard_times.back_to_ms.is_some() => {
                |it| (it.shard_times).follow_going_back(&mut it.dispatch, &mut it.books)
            }
            () if books.roster.summary.importing => {
                |it| it.imports.apply(&mut it.dispatch, &mut it.books)
            }
            () if notices::owes_notices(dispatch, books) => |it| it.with(notices::queue_notices),
            () if dispatch.marks_need_work(books) => {
                |it| (it.dispatch.marks).step(&mut it.books, &mut it.dispatch.sender)
            }
            () if keys.has_old_keys() => |it| it.dispatch.keys.forget_old_keys(&it.books.ratchet),
            () if makes_keys && keys.cohorts.has_due(clock.wall_ms()) => {
                |it| (it.dispatch.keys).release(&it.books, &mut it.dispatch.sender)
            }
            () if makes_keys && keys.plan_is_due(dispatch.round(), clock.instant()) => {
                |it| it.dispatch.keys.plan(&it.books)
            }
            () if !is_idle => return None,
            () if clock.is_unremembered() => |it| it.books.clock.keep(&it.books.store),
            () if books.ratchet.is_due() => |it| upkeep::step_ratchet(&mut it.books),
            () if self.erasing.is_due(books) => {
                |it| it.erasing.step(&mut it.books, &mut it.follower)
            }
            () if books.compaction.is_due(clock) => |it| {
                let books = &mut it.books;
                match (books.compaction).gives_way(books.outbox.counts.queued, &books.clock) {
                    true => Ok(()),
                    false => it.with(upkeep::compact),
                }
            },
            () if self.backups.is_due(books) => |it| it.backups.step(&mut it.books),
            () if books.roster.is_indexing() => {
                |it| it.books.roster.go_on_indexing(&it.books.store)
            }
            () => return None,
        })
    }

    pub fn with<T>(&mut self, duty: impl FnOnce(&mut Dispatch, &mut Books) -> T) -> T {
        duty(&mut self.dispatch, &mut self.books)
    }

    fn flush(&mut self) {
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        if books.check_sound().is_err() {
            return;
        }
        alerts::cancel_held_back(dispatch, books);
        let flushed = (books.flush()).and_then(|()| dispatch.keys.flush(&books.store));
        let _unwritten = books.store.write_mended();
        if flushed.is_ok() && books.store.write_failure().is_some() {
            let _still_failing = books.store.try_writing();
        }
        books.health.handle_flush(flushed, books.clock.instant());
        self.do_chore();
    }

    fn do_chore(&mut self) {
        if self.books.health.store_error.is_some() {
            self.backups.drop_copy();
        }
        self.books.store.forget_dropped_copies();
        if let Some(chore) = self.next_chore().filter(|_| self.books.health.begun) {
            let outcome = chore(self);
            self.books.health.handle_chore(outcome);
        }
    }

    fn work(&mut self) -> Result<()> {
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        if !books.health.begun {
            return Ok(());
        }
        let has_new_directory = books.listing.take_news(&books.store);
        if has_new_directory || books.health.troubled {
            handover::note_return(dispatch, books, &mut self.backups)?;
        }
        books.health.write_outages(&books.store);
        dispatch.attempt(books, Dispatch::settle);
        (self.hearing).follow_stamps(dispatch, books, &mut self.backups)?;
        dispatch.follow_directory(books, has_new_directory)?;
        following::step(dispatch, books, &mut self.follower);
        dispatch.remake_stale_texts(books)?;
        deadlines::meet_deadlines(dispatch, books)?;
        dispatch.sign(books, Priority::Express, 1)?;
        self.do_chore();
        Ok(())
    }
}
