//! Accepting or refusing drafts.

use super::{scripts, waits};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::check::Checked;
use crate::outbox::series::{self, Series, Version};
use crate::outbox::submission::Submission;
use crate::outbox::{Counts, Stored};
use crate::{Accepted, Audience, Error, Refusal, Result, State, Unreached};

/// An alert that is in the open transaction.
struct Written {
    number: u32,
    alert: Stored,
    /// The numbers of the alerts that it corrects.
    corrected: Vec<u32>,
}

/// Any number of drafts cost one sync. One that changes an earlier alert goes by itself, so
/// that it sees all before it and is seen by all after.
pub fn accept(
    dispatch: &mut Dispatch,
    books: &mut Books,
    drafts: Vec<impl Into<Submission>>,
) -> Vec<Result<Accepted>> {
    dispatch.attempt(books, waits::follow_waits);
    let mut outcomes = Vec::with_capacity(drafts.len());
    let mut drafts = drafts.into_iter().map(Into::into).peekable();
    while let Some(first) = drafts.next() {
        let is_alone = first.has_original();
        let more = || drafts.next_if(|it| !is_alone && !it.has_original());
        let run = [first].into_iter().chain(std::iter::from_fn(more));
        outcomes.extend(accept_together(dispatch, books, run.collect()));
    }
    outcomes
}

fn accept_together(
    dispatch: &mut Dispatch,
    books: &mut Books,
    drafts: Vec<Submission>,
) -> Vec<Result<Accepted>> {
    let (count, allowance) = (drafts.len(), dispatch.express);
    let (mut written, mut counts) = (Vec::new(), books.outbox.counts);
    let outcomes = books.store.begin().and_then(|()| {
        let take = |draft| match write(dispatch, books, draft, &mut written, &mut counts) {
            Err(error @ (Error::Storage(_) | Error::Refused(Refusal::DiskFull))) => Err(error),
            outcome => Ok(outcome),
        };
        drafts.into_iter().map(take).collect()
    });
    match books.store.finish(outcomes) {
        Ok(outcomes) => {
            for alert in written {
                books.orphans.adopt(alert.number, &alert.alert);
                dispatch.attempt(books, |dispatch, books| admit(dispatch, books, alert));
            }
            outcomes
        }
        Err(error) => {
            dispatch.express = allowance;
            vec![Err(error); count]
        }
    }
}

fn write(
    dispatch: &mut Dispatch,
    books: &mut Books,
    submission: Submission,
    written: &mut Vec<Written>,
    counts: &mut Counts,
) -> Result<Accepted> {
    if let Some((recipients, earlier)) = books.checker().earlier(&submission)? {
        return Ok(Accepted {
            alert: submission.edits.map_or(earlier.first_id(), |_| earlier.id),
            recipients,
            repeat: true,
            was_saved: books.checker().erased_as_saved(&submission.draft)?,
            unreached: books.checker().unreached_by(&submission, &earlier)?,
            pass_on: earlier.is_marked(),
            languages_passed_on: earlier.languages_passed_on(),
        });
    }
    let (is_mailing, is_edit) = (submission.is_mailing, submission.edits.is_some());
    let charged =
        (submission.script.as_ref()).map(|it| scripts::charged(books, it, &submission.draft));
    let charged = charged.transpose()?;
    let unknown_ids = books.checker().unknown_ids(&submission);
    let checked = check(dispatch, books, submission)?;
    let (mut alert, original) = (checked.alert, checked.original);

    let accepted = Accepted {
        alert: alert.id,
        recipients: alert.recipients().len(),
        repeat: false,
        was_saved: None,
        unreached: checked.unreached,
        pass_on: alert.is_marked(),
        languages_passed_on: alert.languages_passed_on(),
    };
    // An edit must not drop someone who was named and is between phones.
    // Nor one of the recipients of an alert that has been erased since.
    let is_only_record = match alert.to {
        Audience::People(_) => true,
        Audience::RecipientsOf(_) => original.is_some() && !alert.follows(),
        _ => false,
    };
    if alert.state() == State::Scheduled && is_only_record {
        alert.replan(|it| it.expected |= checked.not_enrolled);
    } else if alert.state() == State::Scheduled {
        let named = books.roster.kept_numbers(alert.to.people()) & checked.not_enrolled;
        alert.replan(|it| it.expected |= named);
    }
    let mut allowance = dispatch.express;
    let per_minute = dispatch.settings().express_per_minute;
    let express = alert.state() == State::Queued
        && !is_mailing
        && allowance.take(&alert, per_minute, books.clock.wall_ms());
    alert.progress(|it| it.express = express);
    check_may_take(dispatch, books, &alert, &original, counts)?;
    let number = match &original {
        Some((old, _)) if is_edit => *old,
        _ => books.outbox.open.next_number + written.len() as u32,
    };
    if let (Some(series), Some((old, _))) = (alert.place.series, &original)
        && !checked.keeps_rank
    {
        series::append(&books.store, series, *old, number)?;
    }
    // Once the rows are committed, `admit` needs those from before.
    if is_edit {
        books.outbox.get(&books.store, number)?;
    }
    let mut corrected = Vec::new();
    for (old, mut version) in checked.outdated {
        books.outbox.get(&books.store, old)?;
        if version.is_open() {
            version.end = Some((State::Replaced, books.ended_ms(&version)));
        }
        version.link_to(&alert);
        books.store.put(old, &version)?;
        corrected.push(old);
    }
    (checked.merges).save((&books.store, &books.roster), (number, &alert))?;
    books.store.put(number, &alert)?;
    (unknown_ids.iter()).try_for_each(|it| books.store.put(number, it))?;
    (charged.iter()).try_for_each(|(number, token)| books.store.put(*number, token))?;
    (alert.ids()).try_for_each(|id| books.store.index_alert(id.0, number))?;
    books.orphans.store_adoption(&books.store, number, &alert)?;
    dispatch.express = allowance;
    written.push(Written {
        number,
        alert,
        corrected,
    });
    Ok(accepted)
}

/// Scheduled alerts have a bound of their own, so that they crowd out nothing that goes now. Those
/// that have started past the other bound still count against it. An open `original` gives way to the alert.
pub fn check_may_take(
    dispatch: &Dispatch,
    books: &Books,
    alert: &Stored,
    original: &Option<(u32, Stored)>,
    counts: &mut Counts,
) -> Result<()> {
    books.check_may_send(alert.send_ms)?;
    (original.iter()).try_for_each(|(number, it)| books.check_is_hers(*number, it))?;
    let original = original.as_ref().map(|it| &it.1);
    let (recipients, bound) = (alert.recipients().len(), books.options.outbox_bound);
    let mut others = *counts;
    original.inspect(|it| others.remove(it));
    // A full outbox still takes a minute's worth of express alerts.
    let headroom =
        u64::from(alert.is_express()) * u64::from(dispatch.settings().express_per_minute);
    let queued = match alert.state() {
        State::Scheduled => others.scheduled + others.queued.saturating_sub(bound),
        _ => others.queued,
    };
    // A wrong text can always be put right.
    let is_no_more = |it: &Stored| {
        recipients <= it.recipients().len()
            && (it.state() == State::Scheduled || alert.send_ms <= books.clock.now_ms())
            && (it.is_open() || queued + recipients <= bound.saturating_mul(2))
    };
    let has_room = queued + recipients <= bound + headroom
        || (alert.urgent && others.pressing + recipients <= headroom)
        || original.is_some_and(is_no_more);
    if !has_room {
        return Err(Error::Refused(Refusal::OutboxFull { queued, bound }));
    }
    others.add(alert);
    *counts = others;
    Ok(())
}

/// Brings memory up to what has been committed.
fn admit(dispatch: &mut Dispatch, books: &mut Books, written: Written) -> Result<()> {
    let (number, mut alert) = (written.number, written.alert);
    if number < books.outbox.open.next_number {
        books.change(number, |old| *old = alert.clone())?;
    } else {
        books.outbox.count(number, &alert);
    }
    if !alert.place.due.is_empty() {
        dispatch.settle(books)?;
    }
    for &old in written.corrected.iter().rev() {
        books.change(old, |it| it.link_to(&alert))?;
        dispatch.end(books, old, State::Replaced)?;
    }
    if alert.state() == State::Queued {
        if !alert.place.due.is_empty() {
            alert = thread_again(dispatch, books, number, alert)?;
        }
        dispatch.claims.note(&alert);
        if !dispatch.paused {
            dispatch.enqueue(books, number, &alert)?;
        }
    }
    Ok(())
}

/// Only once a version has been stopped is it known whom no offer can have shown it.
fn thread_again(
    dispatch: &mut Dispatch,
    books: &mut Books,
    number: u32,
    alert: Stored,
) -> Result<Stored> {
    dispatch.settle_doubts(books)?;
    let mut narrowed = alert.clone();
    let series = books.outbox.series_of(&books.store, &alert)?;
    series.thread(&mut narrowed);
    // Later versions go by what is on disk.
    books.outbox.get(&books.store, number)?;
    let threads = |it: &Stored| it.delivery().map(|it| it.threads.clone());
    if threads(&narrowed) == threads(&alert) || books.store.put(number, &narrowed).is_err() {
        return Ok(alert);
    }
    books.change(number, |it| *it = narrowed.clone())?;
    Ok(narrowed)
}

/// The alert is started if it is due.
pub fn check(dispatch: &Dispatch, books: &Books, submission: Submission) -> Result<Checked> {
    if submission.needs_whole_roster() {
        books.check_whole()?;
    }
    let checker = books.checker();
    let mut checked = checker.check(submission)?;
    let alert = &mut checked.alert;
    let series = match &checked.original {
        Some((number, it)) => books.outbox.series(&books.store, *number, it)?,
        None => Series::default(),
    };
    let must_wait = awaits_original(dispatch, books, alert, &series);
    if alert.recipients().is_empty() && !must_wait {
        let needless = "nobody who is enrolled got that alert, so it needs no correction";
        return Err(match alert.follows() {
            true => Error::Invalid(needless.into()),
            false => Unreached::refusal(&checked.unreached),
        });
    }
    if checker.is_due(alert) && !must_wait {
        alert.start(checker.now_ms);
        series.thread(alert);
    }
    Ok(checked)
}

/// Whether a version of its series has only just ended, so that receipts have yet to say who got that.
pub fn awaits_original(
    dispatch: &Dispatch,
    books: &Books,
    alert: &Stored,
    series: &Series,
) -> bool {
    let is_settling =
        |number| (books.outbox.doubts).is_settling(number, dispatch.settings().shards);
    let is_in_doubt = |it: &Version| {
        let unsure = it.row.as_ref().map(|it| it.unsure() & alert.recipients());
        is_settling(it.number) && unsure.is_some_and(|it| !it.is_subset(&alert.place.due))
    };
    alert.follows() && series.versions.iter().any(is_in_doubt)
}
