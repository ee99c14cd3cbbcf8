//! Lists of changes to the roster. None alters whom an alert is for or what it says, unless the organizer has said how.
//!
//! An audience comes from one whole roster, although a long list is applied in slices. A draft that asks about
//! groups or details waits for the list's end. A scheduled alert never waits: its audience is looked up just
//! before the list begins, and holds until it has ended.

use roaring::RoaringBitmap;
use tokio::sync::oneshot;

use super::vetting::{self, Vetting};
use super::{editing, release};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::following::Follower;
use crate::outbox::Stored;
use crate::outbox::snapshot::differences::Unsent;
use crate::outbox::snapshot::{self, differences::Differences};
use crate::roster::import;
use crate::roster::naming::Names;
use crate::roster::renamings::Renamings;
use crate::roster::renewals::Renewals;
use crate::roster::renewed::Renewed;
use crate::{
    Affected, Answer, Audience, Differing, Error, Regrouping, Result, Upsert, Upserted, tokens,
};

#[derive(Default)]
pub struct Imports {
    /// Of the import that is staged.
    vetting: Option<Vetting>,
    pub renewals: Renewals,
    waiter: Option<ImportWaiter>,
}

/// Who waits for the import that is being applied, and its counts so far.
struct ImportWaiter {
    sender: oneshot::Sender<Result<Upserted>>,
    counts: Upserted,
    differences: Differences,
}

impl Imports {
    /// `false` while an earlier import is still being applied.
    pub fn begin(&mut self, books: &Books) -> Result<bool> {
        if books.health.store_error.is_some() {
            books.check_whole()?;
        }
        (self.vetting, self.renewals) = Default::default();
        import::discard(&books.roster, &books.store)?;
        Ok(!books.roster.summary.importing)
    }

    /// Begins to go through the staged import, with these answers.
    pub fn answer(&mut self, books: &Books, follower: &Follower, answers: &[Answer]) -> Result<()> {
        self.vetting = Some(Vetting::new(books, follower, answers)?);
        Ok(())
    }

    /// Goes through one more slice, and returns whether that was the last.
    pub fn vet(&mut self, books: &Books) -> Result<bool> {
        let vetting = self.vetting.as_mut();
        vetting.map_or(Ok(true), |it| it.step(books))
    }

    /// The answer comes once it has all been applied.
    pub fn commit(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        follower: &mut Follower,
    ) -> Result<oneshot::Receiver<Result<Upserted>>> {
        let differences = self.commit_vetted(dispatch, books, follower)?;
        let (sender, answer) = oneshot::channel();
        self.waiter = Some(ImportWaiter {
            sender,
            counts: Upserted::default(),
            differences,
        });
        Ok(answer)
    }

    /// The renamings of people, of alerts, of rules, of tokens and of names that drafts may use take effect in one
    /// write, and so do the values that alerts are to take.
    fn commit_vetted(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        follower: &mut Follower,
    ) -> Result<Differences> {
        let mut vetting = match self.vetting.take() {
            Some(vetting) => vetting,
            None => Vetting::new(books, follower, &[])?,
        };
        // An alert may have been scheduled meanwhile, or a rule or a token made.
        vetting.watch(
            vetting::watched(books, follower)?,
            books.checker().unsent()?,
        );
        while !vetting.step(books)? {}
        let (regrouping, mut differences) = (vetting.regrouping, vetting.differences);
        regrouping.check(&books.roster, &books.store)?;
        // It also leaves no alert in memory, so that the rows below are the only copies.
        look_up_scheduled(books)?;
        let alerts = renamed_alerts(books, &regrouping)?;
        let all = Renamings::clone(&books.roster.renamings).then(&regrouping.renamings);
        let (roster, renamings) = (&books.roster, &regrouping.renamings);
        let (earlier, mut language) = (roster.renamings.clone(), roster.language_to_keep());
        language.follow(renamings, &regrouping.after);
        let renewals = std::mem::take(&mut self.renewals);
        let merging = |key: &str| differences.merging(key);
        let mut renewed = Renewed::load(&books.store, renamings, merging)?;
        let outdated = renewals.outdated(roster, renamings, &mut renewed, merging);
        let is_outdating = outdated != roster.outdated;
        let newly = |field: &str| outdated.since(&roster.outdated, renamings, field);
        differences.note_outdated((&books.store, roster), newly)?;
        let (store, mendings) = (&books.store, std::mem::take(&mut differences.mendings));
        let series = mendings.keys().map(|it| books.versions_of(*it));
        let series: Vec<_> = series.collect::<Result<_, _>>()?;
        import::commit(&mut books.roster, store, || {
            (alerts.iter()).try_for_each(|(number, alert)| store.put(*number, alert))?;
            for ((number, mending), series) in mendings.iter().zip(&series) {
                mending.save((store, &earlier), (*number, series))?;
            }
            if !regrouping.renamings.is_empty() {
                let reworded = alerts.iter().map(|it| it.0).collect();
                snapshot::follow(store, &regrouping.renamings, &reworded)?;
                follower.store_renamed(store, &regrouping.renamings)?;
                for (number, mut row) in tokens::all(store)? {
                    row.token.may.follow(renamings, &regrouping.after);
                    store.put(number, &row)?;
                }
                store.put(0, &language)?;
                store.put(0, &all)?;
            }
            if is_outdating {
                store.put(0, &outdated)?;
            }
            renewed.save(store)
        })?;
        let roster = &mut books.roster;
        (roster.renamings, roster.language, roster.outdated) = (all, language, outdated);
        if is_outdating {
            books.outbox.details_stamp = rand::random();
        }
        follower.rename(&regrouping.renamings);
        (mendings.iter())
            .for_each(|(number, it)| release::follow_mending(dispatch, books, *number, it));
        Ok(differences)
    }

    pub fn apply(&mut self, dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
        let waiter = self.waiter.take();
        editing::advance_serials(books);
        let applied = import::apply_slice(&mut books.roster, &books.store, snapshot::erase_people);
        if let Ok((_, changes)) = &applied {
            editing::follow(dispatch, books, changes);
        }
        match (waiter, &applied) {
            (None, _) => {}
            (Some(mut it), Ok((more, _))) if books.roster.summary.importing => {
                it.counts += *more;
                self.waiter = Some(it);
            }
            (Some(mut it), Ok(_)) => {
                it.counts.differing = sum_up(books, it.differences);
                let _gone = it.sender.send(Ok(it.counts));
            }
            (Some(ImportWaiter { sender, .. }), Err(error)) => {
                let reason =
                    format!("{error}; the import will finish by itself once that is put right");
                drop(sender.send(Err(Error::Storage(reason))));
            }
        }
        applied.map(drop)
    }

    /// The store has this fault, and is about to be read again.
    pub fn handle_fault(&mut self, fault: &Error) {
        if let Some(waiter) = self.waiter.take() {
            let reason = format!("{fault}; the import will finish by itself");
            let _gone = waiter.sender.send(Err(Error::Storage(reason)));
        }
    }
}

pub fn upsert(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &Follower,
    people: Vec<impl Into<Upsert>>,
) -> Result<Upserted> {
    let (people, mut undecided) = (people.into_iter().map(Into::into), Affected::default());
    let mut changes = books.roster.plan(&books.store, people, &mut undecided)?;
    if undecided.count > 0 {
        return Err(Error::Renamed(undecided));
    }
    let mut vetting = Vetting::new(books, follower, &[])?;
    vetting.follow(books, &mut changes)?;
    vetting.regrouping.check(&books.roster, &books.store)?;
    let mut counts = Upserted::default();
    editing::edit(dispatch, books, |edit| {
        (changes.into_iter()).try_for_each(|it| edit.apply(it).map(|more| counts += more))
    })?;
    counts.differing = sum_up(books, vetting.differences);
    Ok(counts)
}

/// Fails with the open questions, or if a renaming would spoil an alert.
pub fn check_regrouping(books: &Books, regrouping: Regrouping) -> Result<()> {
    renamed_alerts(books, &regrouping)?;
    regrouping.check(&books.roster, &books.store)
}

/// Puts on disk whom each scheduled alert is for, by the roster as it is now.
fn look_up_scheduled(books: &mut Books) -> Result<()> {
    for (_, number) in books.outbox.starts.clone() {
        let alert = books.alert(number)?;
        let is_named = matches!(alert.to, Audience::People(_));
        if is_named && alert.texts.is_none() {
            continue;
        }
        let now = books.checker().refreshed(&alert)?;
        books.change(number, |it| *it = now)?;
    }
    books.flush()
}

fn renamed_alerts(books: &Books, regrouping: &Regrouping) -> Result<Vec<(u32, Stored)>> {
    let (renamings, mut renamed) = (&regrouping.renamings, Vec::new());
    for number in (books.outbox.open.numbers.iter()).take_while(|_| !renamings.is_empty()) {
        if let Some(alert) = books.sound_alert(number)? {
            snapshot::check_renamings(&books.store, (number, &alert), renamings)?;
            let new = alert.under(renamings, &regrouping.after)?;
            renamed.extend(new.map(|it| (number, it)));
        }
    }
    Ok(renamed)
}

/// What the answer to a change says of unsent alerts. The change has been made, so a failed read leaves that out.
pub fn sum_up(books: &Books, differences: Differences) -> Option<Differing> {
    let held = |it: &Unsent| {
        let is_open = books.outbox.merging.contains(it.number);
        let row = is_open.then(|| books.sound_alert(it.number));
        let Some(alert) = row.transpose()?.flatten() else {
            return Ok(RoaringBitmap::new());
        };
        let added = books.checker().awaiting(&alert)? - &it.people;
        books.checker().lacking((it.number, &alert), &added)
    };
    differences.sum_up(held).ok().flatten()
}
