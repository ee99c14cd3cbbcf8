//! Saying what a draft would do.

use roaring::RoaringBitmap;

use super::{forecast, intake, status};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::outbox::check::Checked;
use crate::outbox::merges::{Example, Merges};
use crate::outbox::submission::Submission;
use crate::roster::rows;
use crate::store::unless_damaged;
use crate::{
    Concern, Error, Named, Preview, Result, Shown, State, TextPreview, Traffic, Unmatched,
};

pub fn preview(
    dispatch: &Dispatch,
    books: &Books,
    draft: impl Into<Submission>,
    shown: Shown,
    traffic: &Traffic,
) -> Result<Preview> {
    let submission = draft.into();
    let earlier = books.checker().earlier(&submission)?;
    let (repeat, is_edit) = (earlier.is_some(), submission.edits.is_some());
    let mut checked = match earlier {
        None => intake::check(dispatch, books, submission)?,
        Some((_, alert)) => Checked {
            keeps_rank: false,
            plan: alert.readers().plan(alert.recipients(), 0),
            original: None,
            merges: Merges::default(),
            outdated: Vec::new(),
            not_enrolled: RoaringBitmap::new(),
            unreached: books.checker().unreached_by(&submission, &alert)?,
            examples: alert.all_texts().map(Example::from).collect(),
            alert,
        },
    };
    let mut failure = None;
    if !repeat {
        let mut allowance = dispatch.express;
        let per_minute = dispatch.settings().express_per_minute;
        let express = allowance.take(&checked.alert, per_minute, books.clock.wall_ms());
        let (alert, original) = (&mut checked.alert, &checked.original);
        alert.progress(|it| it.express = express);
        let mut counts = books.outbox.counts;
        failure = intake::check_may_take(dispatch, books, alert, original, &mut counts).err();
        alert.start(alert.send_ms + 1);
        alert.progress(|it| it.express = express);
    }
    let (alert, examples) = (&checked.alert, &checked.examples);
    let in_place = match &checked.original {
        _ if is_edit => 0,
        Some((_, it)) if it.state() == State::Queued => it.unsaved().len(),
        Some((_, it)) if it.state() == State::Scheduled => alert.recipients().len(),
        _ => 0,
    };
    let corrected = checked.original.as_ref().filter(|_| !is_edit);
    let holders = corrected.map(|it| it.1.reached()).unwrap_or_default();
    let uncorrected = (holders & books.roster.enrolled()).difference_len(alert.recipients());
    let problems = status::problems(dispatch, books, traffic);
    let stopped = status::stopped_buckets(dispatch, books, &problems, traffic);
    let buckets = (alert.recipients().iter()).filter_map(|it| books.roster.bucket(it));
    let delayed = buckets.filter(|it| stopped.contains(it)).count() as u64;
    let is_going = failure.is_none()
        && delayed == 0
        && problems
            .iter()
            .all(|it| it.kind.is_partial() && it.kind != Concern::SecondCopy);
    let parts = alert.readers_as_written();
    let first = alert.recipients().min().unwrap_or(u32::MAX);
    let taken_in = alert.to.mix().map(|it| books.checker().taken_in(it));
    let left_out = (taken_in.unwrap_or_default() & books.roster.enrolled()) - alert.recipients();
    let replaces = checked.original.as_ref().map_or(alert.id, |it| it.1.id);
    let lengths = examples.iter().map(|it| it.longest.len());
    let mut listed = alert.recipients().range(shown.from..);
    Ok(Preview {
        recipients: alert.recipients().len(),
        merge: alert.merge,
        pass_on: alert.is_marked(),
        languages_passed_on: alert.languages_passed_on(),
        followers: books.roster.followers().len(),
        followers_reached: (books.roster.followers()).intersection_len(alert.recipients()),
        plan: checked.plan.clone(),
        people: names(books, listed.by_ref().take(shown.people))?,
        next: listed.next(),
        not_enrolled: checked.not_enrolled.len(),
        opted_out: books.roster.count_opted_out(&checked.not_enrolled),
        left_out: left_out.len(),
        unreached: checked.unreached.clone(),
        error: failure.as_ref().map(|it| match it {
            Error::Refused(refusal) => refusal.to_string(),
            error => error.to_string(),
        }),
        refusal: match failure {
            Some(Error::Refused(refusal)) => Some(refusal),
            _ => None,
        },
        text_bytes: lengths.max().unwrap_or(0),
        estimated_ms: forecast::estimate_ms(dispatch, books, alert, replaces)?.filter(|_| is_going),
        yields: !alert.is_express() || alert.send_ms > books.clock.now_ms(),
        held: Some(checked.merges.held.clone()).filter(|it| it.count > 0),
        differing: Some(checked.merges.differing.clone()).filter(|it| it.count > 0),
        sample: examples[alert.readers().text_of(first)].first.clone(),
        texts: texts(books, alert, &parts, examples, shown.values)?,
        unmatched: unmatched(books, alert, left_out, shown.values)?,
        send_ms: alert.send_ms,
        expires_ms: alert.expires_ms,
        in_place,
        uncorrected,
        delayed,
        repeat,
        queued: books.outbox.counts.queued,
    })
}

fn names(books: &Books, people: impl Iterator<Item = u32>) -> Result<Vec<Named>> {
    let named = |number: u32| {
        let record = unless_damaged(rows::record(&books.store, number))?;
        Ok(Named {
            id: books.roster.id(number).unwrap_or_default().into(),
            name: record.map(|it| it.person.name).unwrap_or_default(),
        })
    };
    people.map(named).collect()
}

fn texts(
    books: &Books,
    alert: &Stored,
    parts: &[RoaringBitmap],
    examples: &[Example],
    most: usize,
) -> Result<Vec<TextPreview>> {
    let (roster, store) = (&books.roster, &books.store);
    let Some(texts) = &alert.texts else {
        return Ok(Vec::new());
    };
    let preview = |(people, example): (&RoaringBitmap, &Example)| {
        Ok(TextPreview {
            recipients: people.len(),
            values: roster.tally(store, &texts.field, people, most)?,
            sample: example.first.clone(),
            text_bytes: example.longest.len(),
        })
    };
    parts.iter().zip(examples).map(preview).collect()
}

/// What those whom each filter drops have instead, so that `Espanol` beside `Spanish` is seen.
fn unmatched(
    books: &Books,
    alert: &Stored,
    left_out: RoaringBitmap,
    most: usize,
) -> Result<Vec<Unmatched>> {
    let (roster, store) = (&books.roster, &books.store);
    let excepted = |it| books.checker().excepted(it, &alert.left_out);
    let unnamed = left_out - alert.to.mix().map(excepted).unwrap_or_default();
    let unmatched = |it: &crate::Filter| {
        let dropped = &unnamed - roster.holders(store, &it.field, &it.values)?;
        Ok(Unmatched {
            field: it.field.clone(),
            values: roster.tally(store, &it.field, &dropped, most)?,
        })
    };
    alert.to.filters().iter().map(unmatched).collect()
}
