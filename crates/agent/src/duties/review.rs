//! The review that a store needs when it may be an earlier state: a backup, or a folder that was put back.

use std::time::{Duration, Instant};

use roaring::RoaringBitmap;

use super::backups::Backups;
use super::{alerts, editing, logins};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::index_alerts;
use crate::outbox::inherited::Inherited;
use crate::profile::Unreviewed;
use crate::review::{AFTERWARDS, CHECK, NO_PROXY, REDO};
use crate::roster::rows;
use crate::sending::budget;
use crate::store::unless_damaged;
use crate::{
    AlertDecision, AlertId, AlertsQuery, Decisions, Error, InvitationDecision, Result, Review,
    State,
};

/// The most alerts, and the most invitations, that a review lists.
const LISTED: usize = 1_000;
/// Time to dial, and for the relays to hand their stamps back.
const HEARING: Duration = Duration::from_secs(5);

/// Which of `all` are to be undone, if each has one decision.
fn undone(
    (what, all): (&str, RoaringBitmap),
    (kept, undone): (RoaringBitmap, RoaringBitmap),
    undo_others: Option<bool>,
) -> Result<RoaringBitmap> {
    if !kept.is_disjoint(&undone) {
        return Err(Error::Invalid(format!(
            "one of the {what} has two decisions"
        )));
    }
    match ((&all - &kept - &undone).len(), undo_others) {
        (_, Some(true)) => Ok(all - kept),
        (0, _) | (_, Some(false)) => Ok(all & undone),
        (left, None) => Err(Error::Invalid(format!(
            "each of the {what} needs a decision, and {left} lack one"
        ))),
    }
}

/// While a review that was confirmed before the first dial waits for the relays, when it gives up.
#[derive(Default)]
pub struct Hearing {
    pub ends: Option<Instant>,
}

impl Hearing {
    /// Acts on what relays have said of the store, and marks its changes.
    pub fn follow_stamps(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        backups: &mut Backups,
    ) -> Result<()> {
        let has_news = books.store.take_news();
        if self.is_ending_review(books) && books.store.put_back_to_ms().is_some() {
            books.store.write_off_losses()?;
        }
        if has_news && dispatch.paused != books.must_pause() {
            dispatch.requeue(books)?;
        }
        if let Some(at_ms) = books
            .store
            .put_back_to_ms()
            .filter(|_| !self.is_ending_review(books))
        {
            ask_for_review(dispatch, books, backups, Some(at_ms).filter(|it| *it > 0))?;
        }
        if books.store.mark_is_due() {
            // It is tried again, and a full disk must not stop what was accepted.
            let _unwritten = books.store.mark();
        }
        Ok(())
    }

    /// A review accounts for what was lost before it ended, and only clocks that were right can show that
    /// afterwards. So one that came before the first dial lasts until the relays have had their say.
    pub fn is_ending_review(&self, books: &Books) -> bool {
        !books.clock.has_reached(self.ends) && books.store.is_in_doubt()
    }

    /// The decisions and the end of the review are one commit. What comes before it can be repeated.
    pub fn confirm(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        given: Decisions,
    ) -> Result<()> {
        if books.profile.unreviewed.is_none() {
            return Err(Error::Conflict("there is no restore to review".into()));
        }
        let alerts = |ids: &[AlertId]| -> Result<RoaringBitmap> {
            let number = |id: &AlertId| Ok(books.find(*id)?.0);
            ids.iter().map(number).collect()
        };
        let people = |ids: &[String]| -> Result<RoaringBitmap> {
            ids.iter().map(|id| books.roster.number(id)).collect()
        };
        let cancelled = undone(
            ("open alerts", open_alerts(books)?),
            (alerts(&given.send)?, alerts(&given.cancel)?),
            (given.other_alerts).map(|it| it == AlertDecision::Cancel),
        )?;
        let withdrawn = undone(
            ("unanswered invitations", books.roster.invited()),
            (people(&given.keep)?, people(&given.withdraw)?),
            (given.other_invitations).map(|it| it == InvitationDecision::Withdraw),
        )?;
        let now = books.clock.present();
        for number in books
            .checker()
            .affirmed(&alerts(&given.send)?, &cancelled)?
        {
            books.change(number, |it| it.revision.affirm(now))?;
        }
        // A full disk may have kept the start from it.
        logins::suspend_deputies(dispatch, books)?;
        // She may have entered people since the restore, and they may have what was due.
        dispatch.requeue(books)?;
        books.flush()?;
        books.store.write_off_losses()?;
        let inherited = inherited_after_review(books, &cancelled);
        let mut profile = books.profile.clone();
        profile.unreviewed = None;
        let mut ended = Vec::new();
        for number in &cancelled {
            // This keeps the open row in memory, for `end` to take out of the counts.
            let mut alert = books.outbox.get(&books.store, number)?.clone();
            let ended_ms = books.ended_ms(&alert);
            alert.end.get_or_insert((State::Cancelled, ended_ms));
            ended.push((number, alert));
        }
        editing::edit_with(
            dispatch,
            books,
            |edit| withdrawn.iter().try_for_each(|it| edit.withdraw(it)),
            |store, outbox| {
                ended.iter().try_for_each(|it| store.put(it.0, &it.1))?;
                outbox.note_review(store)?;
                store.put(0, &inherited)?;
                store.put(0, &profile)
            },
        )?;
        self.ends = (!books.knows_route()).then(|| books.clock.instant() + HEARING);
        (books.inherited, books.profile) = (inherited, profile);
        dispatch.attempt(books, |dispatch, books| {
            (cancelled.iter())
                .try_for_each(|number| dispatch.end(books, number, State::Cancelled))?;
            dispatch.requeue(books)
        });
        Ok(())
    }
}

/// Any row may be out of date then, as in a folder that was copied back.
pub fn follow_lost_write(
    dispatch: &mut Dispatch,
    books: &mut Books,
    backups: &mut Backups,
) -> Result<()> {
    if !books.store.has_lost_write()? {
        return Ok(());
    }
    books.profile.change(&books.store, |it| {
        it.unreviewed.get_or_insert(Unreviewed { backup_ms: None });
        it.salvaged = true;
    })?;
    ask_for_review(dispatch, books, backups, None)?;
    books.store.transaction(|| index_alerts(&books.store))?;
    books.store.forget_lost_write()
}

/// Does to a folder that was copied back what a restore does to a backup.
pub fn ask_for_review(
    dispatch: &mut Dispatch,
    books: &mut Books,
    backups: &mut Backups,
    backup_ms: Option<u64>,
) -> Result<()> {
    dispatch.keys.cohorts.retire_if(|_| true);
    dispatch.keys.note_change(books.clock.instant());
    dispatch.keys.flush(&books.store)?;
    dispatch.claims.handle_gap();
    budget::note_gap(&books.store, backup_ms)?;
    books.profile.change(&books.store, |it| {
        it.unreviewed.get_or_insert(Unreviewed { backup_ms });
        it.backup_serial = None;
    })?;
    *backups = Default::default();
    logins::suspend_deputies(dispatch, books)?;
    books.store.write_off_losses()?;
    dispatch.requeue(books)
}

pub fn review(dispatch: &Dispatch, books: &Books) -> Result<Option<Review>> {
    let Some(unreviewed) = books.profile.unreviewed else {
        return Ok(None);
    };
    let query = AlertsQuery {
        limit: LISTED,
        open: true,
        ..AlertsQuery::default()
    };
    let (invited, mut invitations) = (books.roster.invited(), Vec::new());
    for number in invited.iter().take(LISTED) {
        let record = unless_damaged(rows::record(&books.store, number))?;
        invitations.extend(record.and_then(|it| books.roster.identified(it.person.named())));
    }
    let no_proxy = (!books.knows_route()).then_some(NO_PROXY);
    let redo = unreviewed.backup_ms.map_or(CHECK, |_| REDO);
    Ok(Some(Review {
        backup_ms: unreviewed.backup_ms,
        redo: Vec::from_iter(redo.into_iter().chain(no_proxy).map(String::from)),
        afterwards: AFTERWARDS.map(String::from).into(),
        alerts: alerts::page(dispatch, books, &query)?.alerts,
        alerts_total: open_alerts(books)?.len(),
        undated: Vec::from_iter(books.checker().undated()?.into_iter().map(|it| it.1)),
        invitations,
        invitations_total: invited.len(),
    }))
}

fn open_alerts(books: &Books) -> Result<RoaringBitmap> {
    let mut open = RoaringBitmap::new();
    for number in &books.outbox.open.numbers {
        let alert = books.sound_alert(number)?;
        open.extend(alert.filter(|it| !it.is_notice).map(|_| number));
    }
    Ok(open)
}

/// What is overdue at a review, she decides there. What she cancels, the other device may still have sent.
fn inherited_after_review(books: &Books, cancelled: &RoaringBitmap) -> Inherited {
    let overdue = books
        .outbox
        .starts
        .range(..=(books.clock.now_ms(), u32::MAX));
    let mut inherited = books.inherited.clone();
    inherited.numbers -= RoaringBitmap::from_iter(overdue.map(|it| it.1)) - cancelled;
    inherited
}
