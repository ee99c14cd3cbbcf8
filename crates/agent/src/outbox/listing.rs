//! Reading the outbox for callers.

use sha2::{Digest, Sha256};

use super::alert::{AlertStatus, AlertsPage, AlertsQuery, State};
use super::audience::Audience;
use super::check::Checker;
use super::correction::corrector;
use super::merge::Template;
use super::stored::Stored;
use crate::error::{Affected, Error};
use crate::roster::rows;
use crate::store::unless_damaged;

/// A page ends early once its alerts name this many people, groups and values.
const PAGE_NAMES: u64 = 100_000;

impl Checker<'_> {
    pub fn status(&self, number: u32, alert: &Stored) -> Result<AlertStatus, Error> {
        let mut status = match alert.state {
            State::Scheduled => self.looked_up(alert)?.status(),
            _ => alert.status(),
        };
        status.to = self.worded(alert);
        status.to_hash = self.audience_hash(alert);
        let series = self.outbox.series_of(self.store, alert)?;
        status.corrected_by = corrector(&series, alert);
        status.latest = series.latest().map(|it| it.trace.id);
        status.held = self.held(number, alert)?;
        Ok(status)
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
                    let is_brief = self
                        .outbox
                        .too_soon
                        .is_some_and(|it| it.is_brief(self.now_ms));
                    let reason = match is_brief || self.basis.is_some() {
                        false => "a key for their phone was erased too soon, so invite them again",
                        true => "this computer's clock may be behind",
                    };
                    held.add(id, &record.person.name, reason.into());
                }
                Some(record) => {
                    let text = alert.text(alert.readers.text_of(person));
                    let person = self.roster.roles.expand(record.person);
                    let unfilled = Template::parse(text)?.fill(&person).err();
                    let reason = unfilled.map_or("about to go".into(), |it| it.to_string());
                    held.add(id, &person.name, reason);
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
                    names += alert.recipients.len();
                }
                if alert.state == State::Scheduled {
                    names += alert.look_up_cost();
                }
                alerts.push(self.status(number, &alert)?);
            }
            end = number;
        }
        Ok(AlertsPage { alerts, next: None })
    }
}
