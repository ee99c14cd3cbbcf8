//! Changing the roster, and all that must follow from a change.

use std::collections::BTreeSet;

use lantern_notification::Found;
use lantern_protocol::founding::address;
use roaring::RoaringBitmap;
use tokio::sync::oneshot;

use super::Worker;
use crate::outbox::{Outbox, Stored};
use crate::roster::{self, Changes, Edit, Inviter, import};
use crate::store::Store;
use crate::{
    Affected, Answered, Arrival, Change, Enrolment, Error, Group, Invited, Listed, Named, Others,
    PeoplePage, PeopleQuery, Person, Refusal, Roles, Tally, Upsert, Upserted,
};

/// Notices go in batches of this many, two at most at a time, so that an alert waits behind few.
const NOTICE_BATCH: usize = 256;
const LISTED_VALUES: usize = 1_000;

impl Worker {
    pub fn person(&self, id: &str) -> Result<Listed, Error> {
        self.roster.person(&self.store, id)
    }

    pub fn sharers(&self, id: &str) -> Result<Vec<Named>, Error> {
        self.roster.sharers(&self.store, id)
    }

    pub fn people(&self, query: &PeopleQuery) -> Result<PeoplePage, Error> {
        self.roster.page(&self.store, query)
    }

    pub fn count_people(&self, query: &PeopleQuery) -> Result<(u64, Option<u32>), Error> {
        self.roster.count(&self.store, query)
    }

    pub fn arrival(&self, person: &Person) -> Result<Arrival, Error> {
        self.roster.arrival(&self.store, person)
    }

    pub fn groups(&self) -> Vec<Group> {
        self.roster.groups()
    }

    pub fn roles(&self) -> Roles {
        self.roster.roles.clone()
    }

    pub fn fields(&self) -> Vec<String> {
        self.roster.fields()
    }

    /// `None` while there is more of the roster to read.
    pub fn values(&self, field: &str) -> Result<Option<Vec<Tally>>, Error> {
        let (store, roster) = (&self.store, &self.roster);
        let tally = || roster.tally(store, field, roster.enrolled(), LISTED_VALUES);
        roster.index_ahead(store, field)?.then(tally).transpose()
    }

    /// Indexes one more slice of the roster, and returns whether that was the last.
    pub fn index_ahead(&self, field: &str) -> Result<bool, Error> {
        self.roster.index_ahead(&self.store, field)
    }

    pub fn foreseen_fields(&self) -> BTreeSet<String> {
        self.checker().foreseen_fields()
    }

    pub fn room(&self) -> u64 {
        self.roster.room()
    }

    /// Makes the changes together, or none of them.
    pub(super) fn edit<T>(
        &mut self,
        change: impl FnOnce(&mut Edit) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.edit_with(change, |_, _| Ok(()))
    }

    /// `also` writes in the same transaction.
    pub(super) fn edit_with<T>(
        &mut self,
        change: impl FnOnce(&mut Edit) -> Result<T, Error>,
        also: impl FnOnce(&Store, &Outbox) -> Result<(), Error>,
    ) -> Result<T, Error> {
        self.advance_serials();
        let mut edit = Edit::new(&mut self.roster, &self.store);
        if self.profile.unreviewed.is_some() {
            edit.doubt_slips()?;
        }
        let outcome = change(&mut edit)?;
        // Otherwise a crash would send the new phone what was saved for the one before.
        if edit.gives_a_phone() {
            self.outbox.flush(&self.store)?;
        }
        let changes = edit.commit_with(|| also(&self.store, &self.outbox))?;
        self.attempt(|worker| worker.roster_changed(&changes));
        Ok(outcome)
    }

    /// Any store that has gone back needs a review, which ends with an edit. So that is stored too.
    fn advance_serials(&mut self) {
        let has_gone_back = self.profile.unreviewed.is_some();
        let now = self.clock.present();
        (self.roster).advance_serials(now.is_proved.then_some(now.ms), has_gone_back);
    }

    /// Every removal, opt-out, cut-off, new phone and change of details comes here once it is on
    /// disk, and before anything more is signed.
    fn roster_changed(&mut self, changes: &Changes) -> Result<(), Error> {
        self.upkeep.compaction.is_wanted |= changes.is_removal;
        self.keys
            .handle_roster_change(&changes.lost_phone, self.clock.instant());
        if self.health.troubled || self.dispatch.paused != self.must_pause() {
            return self.requeue();
        }
        self.follow_phones(changes)?;
        self.note_stale_texts(changes)
    }

    /// Applies `change` to each of these people.
    fn edit_each(
        &mut self,
        ids: &[String],
        change: impl Fn(&mut Edit, u32) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.edit(|edit| {
            let numbers = ids.iter().map(|id| edit.number(id));
            let numbers: RoaringBitmap = numbers.collect::<Result<_, _>>()?;
            numbers.iter().try_for_each(|number| change(edit, number))
        })
    }

    pub fn upsert(&mut self, people: Vec<impl Into<Upsert>>) -> Result<Upserted, Error> {
        let (mut changes, undecided) = self.plan_upserts(people, Affected::default())?;
        if undecided.count > 0 {
            return Err(Error::Renamed(undecided));
        }
        self.check_departures(&mut changes)?;
        self.edit(|edit| {
            let mut counts = Upserted::default();
            for change in changes {
                counts += edit.apply(change)?;
            }
            Ok(counts)
        })
    }

    /// The changes, and `undecided` with those of these people who need an answer first.
    pub fn plan_upserts(
        &self,
        people: Vec<impl Into<Upsert>>,
        mut undecided: Affected,
    ) -> Result<(Vec<Change>, Affected), Error> {
        let people = people.into_iter().map(Into::into);
        let changes = self.roster.plan(&self.store, people, &mut undecided)?;
        Ok((changes, undecided))
    }

    pub fn remove(&mut self, ids: Vec<String>) -> Result<(), Error> {
        self.edit_each(&ids, |edit, number| edit.remove(number))
    }

    pub fn opt_out(&mut self, ids: Vec<String>, opted_out: bool) -> Result<(), Error> {
        self.edit_each(&ids, |edit, number| edit.opt_out(number, opted_out))
    }

    pub fn withdraw_invitations(&mut self, ids: Vec<String>) -> Result<(), Error> {
        self.edit_each(&ids, |edit, number| edit.withdraw(number))
    }

    pub fn cut_off(
        &mut self,
        ids: Vec<String>,
        others: Option<Others>,
    ) -> Result<Vec<Named>, Error> {
        self.edit(|edit| edit.cut_off(&ids, others))
    }

    pub fn enrol(&mut self, enrolments: Vec<Enrolment>) -> Result<(), Error> {
        let device = self.listing.device.clone();
        self.edit(|edit| (enrolments.into_iter()).try_for_each(|it| edit.enrol(it, &device)))
    }

    pub fn invite(&mut self, ids: Vec<String>, renew: bool) -> Result<Vec<Invited>, Error> {
        let organizer = self.check_may_send(self.clock.wall_ms())?;
        if self.profile.organizer != Some(organizer) {
            (self.profile).change(&self.store, |it| it.organizer = Some(organizer))?;
        }
        let inviter = Inviter {
            organizer,
            federation: self.listing.directories.latest().federation.0,
            device: self.listing.key,
            now_ms: self.clock.now_ms(),
        };
        let mut invited: Vec<Invited> = self
            .edit(|edit| (ids.into_iter().map(|id| edit.invite(id, renew, &inviter))).collect())?;
        if let Some(app) = &self.listing.directories.latest().app_address {
            (invited.iter_mut()).for_each(|it| it.invitation = address::link(app, &it.invitation));
        }
        Ok(invited)
    }

    pub fn take_codes(&mut self, codes: Vec<Found>) -> Result<Vec<Answered>, Error> {
        let desk = self.desk();
        let is_reply = |it: &Found| matches!(it.code, Ok(lantern_notification::Code::Reply(_)));
        if codes.iter().any(is_reply) {
            self.check_reviewed()?;
        }
        if self.listing.has_left(self.clock.wall_ms()) {
            return Err(Error::Refused(Refusal::NotInDirectory));
        }
        roster::file_early_leaves(&self.store)?;
        let taken: Vec<_> = self.edit(|edit| {
            let take = |found: &Found| match &found.code {
                Ok(code) => edit.take_code(code, &desk),
                Err(error) => Ok(roster::rejected(error)),
            };
            codes.iter().map(take).collect()
        })?;
        let outcomes = taken
            .into_iter()
            .map(|it| it.outcome(&self.roster, &self.store));
        let answered = |(code, outcome): (Found, Result<_, Error>)| {
            let (code, outcome) = (code.text, outcome?);
            Ok(Answered { code, outcome })
        };
        codes.into_iter().zip(outcomes).map(answered).collect()
    }

    /// `false` while an earlier import is still being applied.
    pub fn begin_import(&mut self) -> Result<bool, Error> {
        if let Some(error) =
            (self.health.store_error.clone()).filter(|_| self.roster.summary.importing)
        {
            return Err(error);
        }
        self.vetting = None;
        import::discard(&self.roster, &self.store)?;
        Ok(!self.roster.summary.importing)
    }

    pub fn stage_import(&mut self, slice: Vec<Change>, added: u64) -> Result<u64, Error> {
        import::stage(&self.roster, &self.store, slice, added)
    }

    /// The answer comes once it has all been applied.
    pub fn commit_import(&mut self) -> Result<oneshot::Receiver<Result<Upserted, Error>>, Error> {
        self.commit_vetted()?;
        let (sender, answer) = oneshot::channel();
        self.import_waiter = Some((sender, Upserted::default()));
        Ok(answer)
    }

    pub(super) fn apply_import(&mut self) -> Result<(), Error> {
        let waiter = self.import_waiter.take();
        self.advance_serials();
        let applied = import::apply_slice(&mut self.roster, &self.store);
        if let Ok((_, changes)) = &applied {
            self.attempt(|worker| worker.roster_changed(changes));
        }
        match (waiter, &applied) {
            (None, _) => {}
            (Some((sender, mut counts)), Ok((more, _))) => {
                counts += *more;
                match self.roster.summary.importing {
                    true => self.import_waiter = Some((sender, counts)),
                    false => drop(sender.send(Ok(counts))),
                }
            }
            (Some((sender, _)), Err(error)) => {
                let reason =
                    format!("{error}; the import will finish by itself once that is put right");
                drop(sender.send(Err(Error::Storage(reason))));
            }
        }
        applied.map(drop)
    }

    pub(super) fn owes_notices(&self) -> bool {
        !self.dispatch.paused
            && self.clock.certified().is_some()
            && !self.roster.summary.untold.is_empty()
            && self.outbox.counts.notices <= NOTICE_BATCH as u64 + self.outbox.count_held()
    }

    /// Notices claim nothing under a budget, and go at whatever pace there is.
    pub(super) fn queue_notices(&mut self) -> Result<(), Error> {
        let Some(now) = self.clock.certified() else {
            return Ok(());
        };
        let (number, now_ms) = (self.outbox.open.next_number, self.clock.now_ms());
        let mut notice = Stored::new(
            self.checker().new_id(&number.to_be_bytes()),
            String::new(),
            now_ms,
        );
        self.advance_serials();
        let mut edit = Edit::new(&mut self.roster, &self.store);
        notice.is_notice = true;
        notice.replan(|it| it.expected = edit.take_untold(NOTICE_BATCH, now.present_ms()));
        // Phones rank by its stamp the end of a pair that an older release took off the roster.
        notice.start(now.present_ms().max(self.outbox.open.notice_ms + 1));
        edit.commit_with(|| self.store.put(number, &notice))?;
        self.outbox.count(number, &notice);
        self.resume(number, notice)
    }
}
