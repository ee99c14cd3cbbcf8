//! Keeping the roster.

use std::collections::HashSet;

use lantern_notification::{Code, find_codes};

use super::{Agent, aside, slices};
use crate::books::Books;
use crate::duties::invitations::{self, once_each};
use crate::duties::{codes, imports};
use crate::roster::Edit;
use crate::roster::person::{check_batch, check_id, check_limit};
use crate::roster::uid::Uid;
use crate::roster::upsert::check_distinct;
use crate::threads;
use crate::{
    Affected, Answer, Answered, Arrival, Change, Enrolment, Error, Group, Invited, Listed, Named,
    Others, PeoplePage, PeopleQuery, Person, Print, ReplyOutcome, Result, Roles, TakenBack, Tally,
    Upsert, Upserted,
};

/// Each is about twenty milliseconds' work, which a starved machine makes thirty times as long.
pub(super) const ROW_SLICE: usize = 2_000;
const CURVE_SLICE: usize = 200;

impl Agent {
    /// Adds people, and replaces the details of those whose ids are known, all or none. Enrolments
    /// and opt-outs are kept. Each change of name needs an answer.
    pub async fn upsert(&self, people: Vec<impl Into<Upsert>>) -> Result<Upserted> {
        self.upsert_answering(people, Vec::new()).await
    }

    /// The same, with what has been renamed and what people have left. With no people it only renames.
    pub async fn upsert_answering(
        &self,
        people: Vec<impl Into<Upsert>>,
        answers: Vec<Answer>,
    ) -> Result<Upserted> {
        let people = Vec::<Upsert>::from_iter(people.into_iter().map(Into::into));
        people.iter().try_for_each(|it| it.person.check())?;
        let mut import = self.begin_import().await?;
        self.check_distinct(&people).await?;
        if people.len() <= ROW_SLICE && answers.is_empty() {
            return self
                .call(|it| imports::upsert(&mut it.dispatch, &mut it.books, &it.follower, people))
                .await;
        }
        let (mut changes, mut undecided);
        undecided = Affected::default();
        for slice in slices(people, threads::slice(ROW_SLICE)) {
            let planned = self.perform(|_, it| {
                Ok((it.roster.plan(&it.store, slice, &mut undecided)?, undecided))
            });
            (changes, undecided) = planned.await?;
            import.push(changes).await?;
        }
        match undecided.count {
            0 => import.commit_answering(answers).await,
            _ => Err(Error::Renamed(undecided)),
        }
    }

    async fn check_distinct(&self, people: &[Upsert]) -> Result<()> {
        let uids = people.iter().filter_map(|it| it.uid.clone()).collect();
        check_distinct(people, self.details(uids).await?)
    }

    /// Erases people, all or none, and drops what is unsent to them. Their phones are told.
    pub async fn remove(&self, ids: Vec<String>) -> Result<()> {
        let mut import = self.begin_import().await?;
        if ids.len() <= ROW_SLICE {
            return self
                .edit_roster(move |it| it.each(&ids, Edit::remove))
                .await;
        }
        if ids.iter().any(|id| Uid::with_version(id).is_some()) {
            let limit =
                format!("at most {ROW_SLICE} people can be removed at once with their versions");
            return Err(Error::Invalid(limit));
        }
        import
            .push(ids.into_iter().map(Change::Remove).collect())
            .await?;
        import.commit().await.map(drop)
    }

    /// Ends these people's enrolments and keeps their details. Returns all who lost a phone. If one
    /// is shared, `others` must say what becomes of the rest.
    pub async fn cut_off(&self, ids: Vec<String>, others: Option<Others>) -> Result<Vec<Named>> {
        check_limit(ids.len())?;
        self.edit_roster(move |it| it.cut_off(&ids, others)).await
    }

    /// Someone who has opted out has no phone and cannot be invited, whatever is imported.
    pub async fn opt_out(&self, ids: Vec<String>, opted_out: bool) -> Result<()> {
        check_limit(ids.len())?;
        self.edit_roster(move |it| it.each(&ids, |it, number| it.opt_out(number, opted_out)))
            .await
    }

    pub async fn withdraw_invitations(&self, ids: Vec<String>) -> Result<()> {
        check_limit(ids.len())?;
        self.edit_roster(move |it| it.each(&ids, Edit::withdraw))
            .await
    }

    /// How many more people the roster can take.
    pub async fn room(&self) -> Result<u64> {
        self.read(|it| it.roster.room()).await
    }

    /// What the headings of earlier imports stand for.
    pub async fn roles(&self) -> Result<Roles> {
        self.read(|it| it.roster.roles.clone()).await
    }

    /// The name of every field that someone has.
    pub async fn fields(&self) -> Result<Vec<String>> {
        self.read(|it| it.roster.fields()).await
    }

    /// The commonest values of a field among those who have enrolled.
    pub async fn values(&self, field: String) -> Result<Vec<Tally>> {
        loop {
            let field = field.clone();
            if let Some(values) = self
                .perform(move |_, it| it.roster.commonest(&it.store, &field))
                .await?
            {
                return Ok(values);
            }
        }
    }

    pub async fn person(&self, id: String) -> Result<Listed> {
        self.perform(move |_, it| it.roster.person(&it.store, &id))
            .await
    }

    /// Everyone else on her phone, where [`Listed`] has only the first few.
    pub async fn sharers(&self, id: String) -> Result<Vec<Named>> {
        self.perform(move |_, it| it.roster.sharers(&it.store, &id))
            .await
    }

    /// The details of each id, or `None` for one that is not on the roster.
    pub async fn details(&self, ids: Vec<String>) -> Result<Vec<Option<Listed>>> {
        let mut details = Vec::with_capacity(ids.len());
        for slice in slices(ids, ROW_SLICE) {
            let find = |it: &Books, id: &String| match it.roster.person(&it.store, id) {
                Err(Error::UnknownPerson(_) | Error::Damaged(_)) => Ok(None),
                listed => listed.map(Some),
            };
            let found = self.perform(move |_, it| slice.iter().map(|id| find(it, id)).collect());
            details.extend::<Vec<_>>(found.await?);
        }
        Ok(details)
    }

    /// What each of these people, who are not on the roster, would meet there.
    pub async fn arrivals(&self, people: Vec<Person>) -> Result<Vec<Arrival>> {
        let mut arrivals = Vec::with_capacity(people.len());
        for slice in slices(people, ROW_SLICE) {
            let meet = |it: &Books, person: &Person| it.roster.opt_outs.arrival(&it.store, person);
            let found = self.perform(move |_, it| slice.iter().map(|one| meet(it, one)).collect());
            arrivals.extend::<Vec<_>>(found.await?);
        }
        Ok(arrivals)
    }

    pub async fn people(&self, query: PeopleQuery) -> Result<PeoplePage> {
        check_limit(query.limit)?;
        let mut page = PeoplePage {
            next: Some(query.from),
            ..PeoplePage::default()
        };
        while let Some(from) = page.next
            && page.people.len() < query.limit
        {
            let limit = query.limit - page.people.len();
            let rest = PeopleQuery {
                from,
                limit,
                ..query.clone()
            };
            let more = self.perform(move |_, it| it.roster.page(&it.store, &rest));
            let more = more.await?;
            (page.next, page.total) = (more.next, more.total);
            page.people.extend(more.people);
        }
        page.found = query.count.then_some(page.people.len() as u64);
        let mut next = page.next;
        while let (Some(from), Some(found)) = (next, &mut page.found) {
            let rest = PeopleQuery {
                from,
                ..query.clone()
            };
            let counted = self.perform(move |_, it| it.roster.count(&it.store, &rest));
            let (more, after) = counted.await?;
            (*found, next) = (*found + more, after);
        }
        Ok(page)
    }

    pub async fn groups(&self) -> Result<Vec<Group>> {
        self.read(|it| it.roster.groups()).await
    }

    /// Single-use invitations. One that is unanswered is given again, unless `renew` withdraws it.
    /// For someone who is enrolled, the reply replaces their phone.
    pub async fn invite(&self, ids: Vec<String>, renew: bool) -> Result<Vec<Invited>> {
        // Each is answered with her name, so repeats would make an answer far larger than the roster.
        if ids.len() - HashSet::<_>::from_iter(&ids).len() > ROW_SLICE {
            let limit = format!("a list of people to invite can have at most {ROW_SLICE} repeats");
            return Err(Error::Invalid(limit));
        }
        let mut numbers = Vec::with_capacity(ids.len());
        for slice in slices(ids.clone(), ROW_SLICE) {
            let found = self.perform(move |_, it| invitations::invitees(it, &slice));
            numbers.extend(found.await?);
        }
        let (distinct, places) = once_each(ids, &numbers);
        let mut invited = Vec::new();
        for slice in slices(distinct, CURVE_SLICE) {
            let more = self.call(move |it| {
                (it.prints).hand_out(&mut it.dispatch, &mut it.books, slice, renew)
            });
            let done = "people at the head of the list were invited, and asking without renewing gives their invitations";
            invited.extend(
                more.await
                    .map_err(|it| it.after(invited.len() as u64, done))?,
            );
        }
        Ok(match invited.len() == numbers.len() {
            true => invited,
            false => Vec::from_iter(places.iter().map(|it| invited[*it].clone())),
        })
    }

    /// As [`Self::invite`], for slips that may fail to print.
    pub async fn print(&self, ids: Vec<String>, renew: bool) -> Result<Print> {
        if ids.len() > CURVE_SLICE {
            let limit = format!("a print can have at most {CURVE_SLICE} invitations");
            return Err(Error::Invalid(limit));
        }
        self.call(move |it| (it.prints).print(&mut it.dispatch, &mut it.books, ids, renew))
            .await
    }

    /// Withdraws those of a print's invitations of which nobody else has a copy.
    pub async fn take_back(&self, print: u32) -> Result<TakenBack> {
        self.call(move |it| (it.prints).take_back(&mut it.dispatch, &mut it.books, print))
            .await
    }

    /// Takes or rejects each reply code and leave code in `texts` by itself, in order. A text that
    /// holds no code is rejected too.
    pub async fn accept(&self, texts: Vec<String>) -> Result<Vec<Answered>> {
        check_batch("texts", texts.len())?;
        let find = move || {
            let found = texts.into_iter().flat_map(|text| match find_codes(&text) {
                codes if codes.is_empty() => vec![Err(format!("{text:.200}"))],
                codes => codes.into_iter().map(Ok).collect(),
            });
            Ok(Vec::from_iter(found))
        };
        let (all, mut outcomes) = (aside(find).await?, Vec::new());
        if (all.iter().flatten()).any(|it| matches!(it.code, Ok(Code::Reply(_)))) {
            self.perform(|_, books| books.check_reviewed()).await?;
        }
        let take =
            |found| self.perform(|dispatch, books| codes::take_codes(dispatch, books, found));
        let done = "codes at the head of the list were dealt with, and can safely be given again";
        for slice in slices(all, CURVE_SLICE) {
            let codes = slice.iter().flatten().cloned().collect();
            let taken = take(codes).await;
            let taken = taken.map_err(|it| it.after(outcomes.len() as u64, done));
            let mut taken = taken?.into_iter();
            outcomes.extend(slice.into_iter().filter_map(|found| match found {
                Ok(_) => taken.next(),
                Err(code) => {
                    let reason = "a reply code begins with lantern:reply:".into();
                    let outcome = ReplyOutcome::Rejected { reason };
                    Some(Answered { code, outcome })
                }
            }));
        }
        // A leave code may have come before its own reply code.
        let count = outcomes.len() as u64;
        for answered in &mut outcomes {
            let mut codes = find_codes(&answered.code);
            codes.retain(|it| matches!(it.code, Ok(Code::Leave(_))));
            if !codes.is_empty() && matches!(answered.outcome, ReplyOutcome::Rejected { .. }) {
                let taken = take(codes).await;
                *answered = taken.map_err(|it| it.after(count, done))?.remove(0);
            }
        }
        Ok(outcomes)
    }

    /// Enrols people with no invitation, adding those who are not on the roster.
    pub async fn enrol(&self, enrolments: Vec<Enrolment>) -> Result<()> {
        enrolments.iter().try_for_each(|each| check_id(&each.id))?;
        for (done, slice) in (0..).step_by(ROW_SLICE).zip(slices(enrolments, ROW_SLICE)) {
            let enrolled =
                self.perform(|dispatch, books| invitations::enrol(dispatch, books, slice));
            enrolled
                .await
                .map_err(|it| it.after(done, "people at the head of the list were enrolled"))?;
        }
        Ok(())
    }
}
