//! Reading the outbox for callers.

use indexmap::IndexSet;
use sha2::{Digest, Sha256};

use super::alert::{AlertStatus, AlertsPage, AlertsQuery, State};
use super::audience::Audience;
use super::checker::Checker;
use super::merge::Template;
use super::series::Version;
use super::stored::Stored;
use crate::error::{Affected, Error};
use crate::roster::rows;
use crate::store::unless_damaged;

/// A page ends early once its alerts name this many people, groups and values.
const PAGE_NAMES: u64 = 100_000;

impl Checker<'_> {
    pub fn status(&self, number: u32, alert: &Stored) -> Result<AlertStatus, Error> {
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
        Ok(AlertStatus {
            alert: alert.id,
            state: alert.state(),
            saved,
            recipients: now.recipients().len(),
            held: self.held(number, alert)?,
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
                .flat_map(|_| now.readers().split(now.recipients()))
                .map(|it| it.len())
                .collect(),
            missing: Vec::from_iter(IndexSet::<_>::from_iter(
                [now.missing(), &self.unfilled(alert)?].concat(),
            )),
            merge: alert.merge,
            send_ms: alert.send_ms,
            expires_ms: alert.expires_ms,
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

    fn held(&self, number: u32, alert: &Stored) -> Result<Option<Affected>, Error> {
        let Some(people) = self.outbox.held.get(&number) else {
            return Ok(None);
        };
        let mut held = Affected::default();
        let is_stranded = |pair: &_| self.outbox.too_soon.is_some_and(|it| it.strands(pair));
        for person in people.iter().take(Affected::NAMED) {
            let id = self.roster.id(person).unwrap_or_default();
            match unless_damaged(rows::record(self.store, person))? {
                None => held.add(id, "", "their entry is damaged".into()),
                Some(record) if record.pair.as_ref().is_some_and(is_stranded) => {
                    let reason = "a key for their phone was erased too soon, so invite them again";
                    held.add(id, &record.person.name, reason.into());
                }
                Some(record) => {
                    let text = alert.text(alert.readers().text_of(person));
                    let template = Template::parse(text)?;
                    let view = alert.view(self.store, number)?;
                    let details = view.details((self.store, &self.roster.roles), person)?;
                    let reason = match details.map(|it| template.fill(&it)) {
                        None => "their entry is damaged".into(),
                        Some(Ok(_)) => "about to go".into(),
                        Some(Err(unfilled)) => unfilled.to_string(),
                    };
                    held.add(id, &record.person.name, reason);
                }
            }
        }
        held.count = people.len();
        Ok(Some(held))
    }

    /// Notices and damaged rows are passed over.
    pub fn page(&self, query: &AlertsQuery) -> Result<AlertsPage, Error> {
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
