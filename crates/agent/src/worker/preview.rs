//! Saying what a draft would do.

use roaring::RoaringBitmap;

use super::Worker;
use crate::outbox::Stored;
use crate::outbox::check::Checked;
use crate::outbox::submission::{Example, Submission};
use crate::roster::rows;
use crate::store::unless_damaged;
use crate::{Concern, Error, Named, Preview, Shown, State, TextPreview, Traffic, Unmatched};

impl Worker {
    pub fn preview(
        &self,
        draft: impl Into<Submission>,
        shown: Shown,
        traffic: &Traffic,
    ) -> Result<Preview, Error> {
        let submission = draft.into();
        let earlier = self.checker().earlier(&submission)?;
        let (repeat, is_edit) = (earlier.is_some(), submission.edits.is_some());
        let mut checked = match earlier {
            None => self.check(submission)?,
            Some((_, alert)) => Checked {
                keeps_rank: false,
                plan: alert.readers().plan(alert.recipients(), 0),
                original: None,
                outdated: Vec::new(),
                not_enrolled: RoaringBitmap::new(),
                examples: alert.all_texts().map(Example::from).collect(),
                alert,
            },
        };
        if !repeat {
            let (mut allowance, per_minute) =
                (self.dispatch.express, self.settings().express_per_minute);
            let express = allowance.take(&checked.alert, per_minute, self.clock.wall_ms());
            let alert = &mut checked.alert;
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
        let uncorrected = (holders & self.roster.enrolled()).difference_len(alert.recipients());
        let problems = self.problems(traffic);
        let stopped = self.stopped_buckets(&problems, traffic);
        let buckets = (alert.recipients().iter()).filter_map(|it| self.roster.bucket(it));
        let delayed = buckets.filter(|it| stopped.contains(it)).count() as u64;
        let is_going = delayed == 0
            && problems
                .iter()
                .all(|it| it.kind.is_partial() && it.kind != Concern::SecondCopy);
        let parts = alert.readers().split(alert.recipients());
        let first = alert.recipients().min().unwrap_or(u32::MAX);
        let taken_in = alert.to.mix().map(|it| self.checker().taken_in(it));
        let left_out = (taken_in.unwrap_or_default() & self.roster.enrolled()) - alert.recipients();
        let replaces = checked.original.as_ref().map_or(alert.id, |it| it.1.id);
        let lengths = examples.iter().map(|it| it.longest.len());
        Ok(Preview {
            recipients: alert.recipients().len(),
            plan: checked.plan.clone(),
            people: self.names(alert.recipients().range(shown.from..).take(shown.people))?,
            next: alert.recipients().range(shown.from..).nth(shown.people),
            not_enrolled: checked.not_enrolled.len(),
            opted_out: self.roster.count_opted_out(&checked.not_enrolled),
            left_out: left_out.len(),
            text_bytes: lengths.max().unwrap_or(0),
            estimated_ms: self.estimate_ms(alert, replaces)?.filter(|_| is_going),
            yields: !alert.is_express() || alert.send_ms > self.clock.now_ms(),
            sample: examples[alert.readers().text_of(first)].first.clone(),
            texts: self.texts(alert, &parts, examples, shown.values)?,
            unmatched: self.unmatched(alert, left_out, shown.values)?,
            send_ms: alert.send_ms,
            expires_ms: alert.expires_ms,
            in_place,
            uncorrected,
            delayed,
            repeat,
            queued: self.outbox.counts.queued,
        })
    }

    fn names(&self, people: impl Iterator<Item = u32>) -> Result<Vec<Named>, Error> {
        let named = |number: u32| {
            let record = unless_damaged(rows::record(&self.store, number))?;
            Ok(Named {
                id: self.roster.id(number).unwrap_or_default().into(),
                name: record.map(|it| it.person.name).unwrap_or_default(),
            })
        };
        people.map(named).collect()
    }

    fn texts(
        &self,
        alert: &Stored,
        parts: &[RoaringBitmap],
        examples: &[Example],
        most: usize,
    ) -> Result<Vec<TextPreview>, Error> {
        let Some(texts) = &alert.texts else {
            return Ok(Vec::new());
        };
        let preview = |(people, example): (&RoaringBitmap, &Example)| {
            Ok(TextPreview {
                recipients: people.len(),
                values: self.roster.tally(&self.store, &texts.field, people, most)?,
                sample: example.first.clone(),
                text_bytes: example.longest.len(),
            })
        };
        parts.iter().zip(examples).map(preview).collect()
    }

    /// What those whom each filter drops have instead, so that `Espanol` beside `Spanish` is seen.
    fn unmatched(
        &self,
        alert: &Stored,
        left_out: RoaringBitmap,
        most: usize,
    ) -> Result<Vec<Unmatched>, Error> {
        let excepted = |it| self.checker().excepted(it, &alert.left_out);
        let unnamed = left_out - alert.to.mix().map(excepted).unwrap_or_default();
        let unmatched = |it: &crate::Filter| {
            let dropped = &unnamed - self.roster.holders(&self.store, &it.field, &it.values)?;
            Ok(Unmatched {
                field: it.field.clone(),
                values: self.roster.tally(&self.store, &it.field, &dropped, most)?,
            })
        };
        alert.to.filters().iter().map(unmatched).collect()
    }
}
