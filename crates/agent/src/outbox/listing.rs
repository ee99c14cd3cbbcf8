//! Reading the outbox for callers.

use sha2::{Digest, Sha256};

use super::alert::{AlertStatus, AlertsPage, AlertsQuery, State};
use super::audience::Audience;
use super::checker::Checker;
use super::series::Version;
use super::stored::Stored;
use crate::error::Result;
use crate::store::unless_damaged;

/// A page ends early once its alerts name this many people, groups and values.
const PAGE_NAMES: u64 = 100_000;

impl Checker<'_> {
    pub fn status(&self, number: u32, alert: &Stored) -> Result<AlertStatus> {
        let looked_up = (alert.state() == State::Scheduled).then(|| self.looked_up(alert));
        let looked_up = looked_up.transpose()?;
        let (now, delivery) = (looked_up.as_ref().unwrap_or(alert), alert.delivery());
        let series = self.outbox.series_of(self.store, alert)?;
        let id = |it: &Version| it.trace.id;
        let saved = now.recipients().len() - now.unsaved().len();
        let may_have = match alert.is_open() {
            true => 0,
            false => alert.reached().len() - saved,
        };
        let held = self.held_people(number, now)?;
        Ok(AlertStatus {
            alert: alert.id,
            state: alert.state(),
            saved,
            recipients: now.recipients().len(),
            held: self.held((number, now), &held)?,
            release_plan: self.release_plan(alert, &held),
            dropped: delivery.map_or(0, |it| it.dropped),
            unsure: may_have > 0,
            may_have,
            to: self.worded(alert),
            to_uids: alert.to.clone(),
            to_hash: self.audience_hash(alert),
            kind: alert.kind,
            urgent: alert.urgent,
            express: alert.is_express(),
            text: alert.text.clone(),
            texts: alert.texts.clone(),
            readers: (alert.texts.iter())
                .flat_map(|_| now.readers_as_written())
                .map(|it| it.len())
                .collect(),
            missing: now.missing().into(),
            merge: alert.merge,
            pass_on: alert.is_marked(),
            corrections_pass_on: match series.versions.is_empty() {
                true => {
                    alert.is_marked()
                        && self.is_with_followers(&self.outbox.series(self.store, number, alert)?)
                }
                false => self.is_with_followers(&series),
            },
            passes_on: alert.credit(),
            send_ms: alert.send_ms,
            expires_ms: alert.shown_expiry_ms(),
            started_ms: alert.started_ms(),
            expected_ms: None,
            slowed: self.outbox.undecided.contains(&(alert.send_ms, number)),
            first_saved_ms: delivery.and_then(|it| it.first_saved_ms),
            ended_ms: alert.ended_ms(),
            corrects: alert.place.corrects,
            correction: series.correction(alert).map(id),
            corrected_by: series.corrected_by(alert).map(id),
            uncorrected: series
                .uncorrected(alert)
                .intersection_len(self.roster.enrolled()),
            last_word: series.last_word(alert).map_or(alert.id, id),
            to_correct: series.to_correct(alert).map(|it| it.id),
            latest: series.latest().map(id),
            login_removed: false,
            sent_by: alert.origin.login.clone(),
        })
    }

    fn audience_hash(&self, alert: &Stored) -> String {
        let whom = (&alert.to, Vec::from_iter(self.rest_of_list(alert)));
        let bytes = postcard::to_stdvec(&whom).expect("an audience is plain data");
        hex::encode(&Sha256::digest(bytes)[..16])
    }

    /// Notices and damaged rows are passed over.
    pub fn page(&self, query: &AlertsQuery) -> Result<AlertsPage> {
        let before = |end: u32| match (query.open, query.lately) {
            (true, _) => Ok(self.outbox.open.numbers.range(..end).next_back()),
            (_, true) => self.outbox.ended_lately_before(self.store, end),
            _ => self.store.number_before::<Stored>(end),
        };
        let mut end = query.before.unwrap_or(u32::MAX);
        let (mut alerts, mut names) = (Vec::new(), 0);
        while let Some(number) = before(end)? {
            if let Some(alert) = unless_damaged(self.outbox.read(self.store, number))?
                && !alert.is_notice
            {
                if alerts.len() == query.limit || names >= PAGE_NAMES {
                    let next = Some(end);
                    return Ok(AlertsPage { alerts, next });
                }
                if let Audience::People(_) = alert.to {
                    names += alert.recipients().len();
                }
                if alert.state() == State::Scheduled {
                    names += alert.look_up_cost();
                }
                alerts.push(self.status(number, &alert)?);
            }
            end = number;
        }
        Ok(AlertsPage { alerts, next: None })
    }
}
