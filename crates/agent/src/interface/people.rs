//! Keeping the roster.

use std::collections::HashSet;

use lantern_notification::{Code, find_codes};

use super::{Agent, aside, slices};
use crate::roster::person::{check_batch, check_id, check_limit};
use crate::roster::uid::Uid;
use crate::roster::upsert::check_distinct;
use crate::worker::{Worker, once_each};
use crate::{
    Affected, Answer, Answered, Arrival, Change, Enrolment, Error, Group, Invited, Listed, Named,
    Others, PeoplePage, PeopleQuery, Person, Print, ReplyOutcome, Roles, TakenBack, Tally, Upsert,
    Upserted,
};

/// Each is about twenty milliseconds' work, which a starved machine makes thirty times as long.
pub(super) const ROW_SLICE: usize = 2_000;
const CURVE_SLICE: usize = 200;

impl Agent {
    /// Adds people, and replaces the details of those whose ids are known, all or none. Enrolments
    /// and opt-outs are kept. Each change of name needs an answer.
    pub async fn upsert(&self, people: Vec<impl Into<Upsert>>) -> Result<Upserted, Error> {
        self.upsert_answering(people, Vec::new()).await
    }

    /// The same, with what has been renamed and what people have left. With no people it only renames.
    pub async fn upsert_answering(
        &self,
        people: Vec<impl Into<Upsert>>,
        answers: Vec<Answer>,
    ) -> Result<Upserted, Error> {
        let people = Vec::<Upsert>::from_iter(people.into_iter().map(Into::into));
        people.iter().try_for_each(|it| it.person.check())?;
        let mut import = self.begin_import().await?;
        self.check_distinct(&people).await?;
        if people.len() <= ROW_SLICE && answers.is_empty() {
            return self.call(|worker| worker.upsert(people)).await;
        }
        let (mut changes, mut undecided);
        undecided = Affected::default();
        for slice in slices(people, ROW_SLICE) {
            let planned = self.call(|worker| worker.plan_upserts(slice, undecided));
            (changes, undecided) = planned.await?;
            import.push(changes).await?;
        }
        match undecided.count {
            0 => import.commit_answering(answers).await,
            _ => Err(Error::Renamed(undecided)),
        }
    }

    async fn check_distinct(&self, people: &[Upsert]) -> Result<(), Error> {
        let uids = people.iter().filter_map(|it| it.uid.clone()).collect();
        check_distinct(people, self.details(uids).await?)
    }

    /// Erases people, all or none, and drops what is unsent to them. Their phones are told.
    pub async fn remove(&self, ids: Vec<String>) -> Result<(), Error> {
        let mut import = self.begin_import().await?;
        if ids.len() <= ROW_SLICE {
            return self.call(|worker| worker.remove(ids)).await;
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
    pub async fn cut_off(
        &self,
        ids: Vec<String>,
        others: Option<Others>,
    ) -> Result<Vec<Named>, Error> {
        check_limit(ids.len())?;
        self.call(move |worker| worker.cut_off(ids, others)).await
    }

    /// Someone who has opted out has no phone and cannot be invited, whatever is imported.
    pub async fn opt_out(&self, ids: Vec<String>, opted_out: bool) -> Result<(), Error> {
        check_limit(ids.len())?;
        self.call(move |worker| worker.opt_out(ids, opted_out))
            .await
    }

    pub async fn withdraw_invitations(&self, ids: Vec<String>) -> Result<(), Error> {
        check_limit(ids.len())?;
        self.call(|worker| worker.withdraw_invitations(ids)).await
    }

    /// How many more people the roster can take.
    pub async fn room(&self) -> Result<u64, Error> {
        self.call(|worker| Ok(worker.room())).await
    }

    /// What the headings of earlier imports stand for.
    pub async fn roles(&self) -> Result<Roles, Error> {
        self.call(|worker| Ok(worker.roles())).await
    }

    /// The name of every field that someone has.
    pub async fn fields(&self) -> Result<Vec<String>, Error> {
        self.call(|worker| Ok(worker.fields())).await
    }

    /// The commonest values of a field among those who have enrolled.
    pub async fn values(&self, field: String) -> Result<Vec<Tally>, Error> {
        loop {
            let field = field.clone();
            if let Some(values) = self.call(move |worker| worker.values(&field)).await? {
                return Ok(values);
            }
        }
    }

    pub async fn person(&self, id: String) -> Result<Listed, Error> {
        self.call(move |worker| worker.person(&id)).await
    }

    /// Everyone else on her phone, where [`Listed`] has only the first few.
    pub async fn sharers(&self, id: String) -> Result<Vec<Named>, Error> {
        self.call(move |worker| worker.sharers(&id)).await
    }

    /// The details of each id, or `None` for one that is not on the roster.
    pub async fn details(&self, ids: Vec<String>) -> Result<Vec<Option<Listed>>, Error> {
        let mut details = Vec::with_capacity(ids.len());
        for slice in slices(ids, ROW_SLICE) {
            let find = |worker: &mut Worker, id: &String| match worker.person(id) {
                Err(Error::UnknownPerson(_) | Error::Damaged(_)) => Ok(None),
                listed => listed.map(Some),
            };
            let found = self.call(move |worker| slice.iter().map(|id| find(worker, id)).collect());
            details.extend::<Vec<_>>(found.await?);
        }
        Ok(details)
    }

    /// What each of these people, who are not on the roster, would meet there.
    pub async fn arrivals(&self, people: Vec<Person>) -> Result<Vec<Arrival>, Error> {
        let mut arrivals = Vec::with_capacity(people.len());
        for slice in slices(people, ROW_SLICE) {
            let found =
                self.call(move |worker| slice.iter().map(|it| worker.arrival(it)).collect());
            arrivals.extend::<Vec<_>>(found.await?);
        }
        Ok(arrivals)
    }

    pub async fn people(&self, query: PeopleQuery) -> Result<PeoplePage, Error> {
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
            let more = self.call(move |worker| worker.people(&rest)).await?;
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
            let (more, after) = self.call(move |worker| worker.count_people(&rest)).await?;
            (*found, next) = (*found + more, after);
        }
        Ok(page)
    }

    pub async fn groups(&self) -> Result<Vec<Group>, Error> {
        self.call(|worker| Ok(worker.groups())).await
    }

    /// Single-use invitations. One that is unanswered is given again, unless `renew` withdraws it.
    /// For someone who is enrolled, the reply replaces their phone.
    pub async fn invite(&self, ids: Vec<String>, renew: bool) -> Result<Vec<Invited>, Error> {
        // Each is answered with her name, so repeats would make an answer far larger than the roster.
        if ids.len() - HashSet::<_>::from_iter(&ids).len() > ROW_SLICE {
            let limit = format!("a list of people to invite can have at most {ROW_SLICE} repeats");
            return Err(Error::Invalid(limit));
        }
        let mut numbers = Vec::with_capacity(ids.len());
        for slice in slices(ids.clone(), ROW_SLICE) {
            numbers.extend(self.call(move |worker| worker.invitees(&slice)).await?);
        }
        let (distinct, places) = once_each(ids, &numbers);
        let mut invited = Vec::new();
        for slice in slices(distinct, CURVE_SLICE) {
            let more = self.call(move |worker| worker.hand_out(slice, renew)).await;
            let done = "people at the head of the list were invited, and asking without renewing gives their invitations";
            invited.extend(more.map_err(|it| it.after(invited.len() as u64, done))?);
        }
        Ok(match invited.len() == numbers.len() {
            true => invited,
            false => Vec::from_iter(places.iter().map(|it| invited[*it].clone())),
        })
    }

    /// As [`Self::invite`], for slips that may fail to print.
    pub async fn print(&self, ids: Vec<String>, renew: bool) -> Result<Print, Error> {
        if ids.len() > CURVE_SLICE {
            let limit = format!("a print can have at most {CURVE_SLICE} invitations");
            return Err(Error::Invalid(limit));
        }
        self.call(move |worker| worker.print(ids, renew)).await
    }

    /// Withdraws those of a print's invitations of which nobody else has a copy.
    pub async fn take_back(&self, print: u32) -> Result<TakenBack, Error> {
        self.call(move |worker| worker.take_back(print)).await
    }

    /// Takes or rejects each reply code and leave code in `texts` by itself, in order. A text that
    /// holds no code is rejected too.
    pub async fn accept(&self, texts: Vec<String>) -> Result<Vec<Answered>, Error> {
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
            self.call(|worker| worker.check_reviewed()).await?;
        }
        let done = "codes at the head of the list were dealt with, and can safely be given again";
        for slice in slices(all, CURVE_SLICE) {
            let codes = slice.iter().flatten().cloned().collect();
            let taken = self.call(|worker| worker.take_codes(codes)).await;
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
                let taken = self.call(|worker| worker.take_codes(codes)).await;
                *answered = taken.map_err(|it| it.after(count, done))?.remove(0);
            }
        }
        Ok(outcomes)
    }

    /// Enrols people with no invitation, adding those who are not on the roster.
    pub async fn enrol(&self, enrolments: Vec<Enrolment>) -> Result<(), Error> {
        enrolments.iter().try_for_each(|each| check_id(&each.id))?;
        for (done, slice) in (0..).step_by(ROW_SLICE).zip(slices(enrolments, ROW_SLICE)) {
            let enrolled = self.call(move |worker| worker.enrol(slice)).await;
            enrolled
                .map_err(|it| it.after(done, "people at the head of the list were enrolled"))?;
        }
        Ok(())
    }
}
