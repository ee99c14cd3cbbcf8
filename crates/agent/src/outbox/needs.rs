//! What an alert needs of the roster, and so what a change to the roster is held against.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::alert::State;
use super::checker::Checker;
use super::editions::Editions;
use super::kept::View;
use super::merge::{self, Template};
use super::mergings::{Merging, Mergings};
use super::stored::Stored;
use crate::error::Error;
use crate::roster::departures::{Naming, Watched};
use crate::store::{Store, unless_damaged};
use crate::{Audience, group_key};

enum Need<'a> {
    /// It takes the group in, or leaves it out.
    Group(&'a str),
    /// A field's value decides who gets it, or which text.
    Value(&'a str, &'a str),
    /// The text with this number has each reader's value for the field.
    Merged(usize, &'a str),
}

/// The merged alerts that have ended, and may be sent again or corrected. Each row is read once.
#[derive(Default)]
pub struct Ended {
    alerts: BTreeMap<u32, Arc<Merging>>,
    unread_from: u32,
    were_open: RoaringBitmap,
    erasures: u64,
}

impl Stored {
    /// All that decides who gets it, and with which words.
    fn needs(&self) -> impl Iterator<Item = Need<'_>> {
        let filters = self.to.filters().iter().map(|it| (&it.field, &it.values));
        let variants = (self.texts.iter())
            .flat_map(|texts| texts.variants.iter().map(|it| (&texts.field, &it.values)));
        let values = (filters.chain(variants))
            .flat_map(|(field, values)| values.iter().map(|it| Need::Value(field, it)));
        let texts = self.all_texts().filter(|_| self.merge).enumerate();
        let merged = texts.flat_map(|(number, text)| {
            let fields = Template::parse(text).into_iter().flat_map(|it| it.fields);
            fields.map(move |it| Need::Merged(number, it))
        });
        self.to
            .groups()
            .map(|it| Need::Group(it))
            .chain(values)
            .chain(merged)
    }

    /// Whether it has yet to look anything up.
    pub(super) fn is_watching(&self) -> bool {
        self.state() == State::Scheduled && self.needs().next().is_some()
    }

    /// The fields whose indexes are needed to say how it would go.
    pub(super) fn fields(&self) -> BTreeSet<&str> {
        let field = |need| match need {
            Need::Group(_) => None,
            Need::Value(field, _) => Some(field),
            Need::Merged(_, field) => Some(field).filter(|it| !merge::is_built_in(it)),
        };
        self.needs().filter_map(field).collect()
    }

    /// Each with the number of its text.
    fn merged_fields(&self) -> impl Iterator<Item = (&str, usize)> {
        self.needs().filter_map(|need| match need {
            Need::Merged(text, field) => Some((field, text)),
            _ => None,
        })
    }

    fn naming(&self) -> Arc<Naming> {
        let (id, text, send_ms) = (self.id, format!("{:.100}", self.text), self.send_ms);
        Arc::new(Naming { id, text, send_ms })
    }

    /// Where its texts take their values from, if it has this number.
    pub fn view(&self, store: &Store, number: u32) -> Result<View, Error> {
        View::load(store, self.place.series.unwrap_or(number), Some(number))
    }

    fn merging(&self, number: u32, people: RoaringBitmap) -> Arc<Merging> {
        Arc::new(Merging {
            number,
            series: self.place.series.unwrap_or(number),
            naming: self.naming(),
            fields: self.merged_fields().map(|it| it.0.into()).collect(),
            is_scheduled: self.state() == State::Scheduled,
            may_grow: self.state() == State::Scheduled && !matches!(self.to, Audience::People(_)),
            unsent: match self.state() {
                State::Scheduled => people.clone(),
                State::Queued => self.unsaved().clone(),
                _ => RoaringBitmap::new(),
            },
            people,
        })
    }
}

impl Ended {
    pub fn note_erasure(&mut self) {
        *self = Self {
            erasures: self.erasures + 1,
            ..Self::default()
        };
    }

    fn note(&mut self, number: u32, alert: &Stored) {
        if alert.merge && matches!(alert.state(), State::Saved | State::Expired) {
            (self.alerts).insert(number, alert.merging(number, alert.recipients().clone()));
        } else if alert.state() == State::Scheduled || (alert.merge && alert.is_open()) {
            self.were_open.insert(number);
        } else if alert.merge && alert.started_ms().is_some() {
            // It was stopped part way. It makes no more texts, but its correction needs its editions.
            (self.alerts).insert(number, alert.merging(number, RoaringBitmap::new()));
        }
    }
}

impl Checker<'_> {
    pub fn watched(&self) -> Result<Watched, Error> {
        let mut watched = Watched::default();
        let erasures = self.outbox.ended.borrow().erasures;
        watched.merged = Mergings::new(Editions::all(self.store)?, erasures);
        self.watch_ended(&mut watched)?;
        for number in &self.outbox.watching | &self.outbox.merging {
            let Some(alert) = unless_damaged(self.outbox.read(self.store, number))? else {
                continue;
            };
            let naming = alert.naming();
            for need in alert.needs().filter(|_| alert.state() == State::Scheduled) {
                match need {
                    Need::Group(name) => watched.add_group(name, &naming),
                    Need::Value(field, value) => watched.add_value(field, value, &naming),
                    Need::Merged(..) => {}
                }
            }
            if alert.merge {
                (watched.merged).add(alert.merging(number, self.audience_now(&alert)?));
            }
        }
        Ok(watched)
    }

    fn watch_ended(&self, watched: &mut Watched) -> Result<(), Error> {
        let (outbox, mut ended) = (self.outbox, self.outbox.ended.borrow_mut());
        self.store
            .scan(ended.unread_from, |number, row: Option<Stored>| {
                (outbox.cached(number).or(row.as_ref())).inspect(|it| ended.note(number, it));
                ControlFlow::Continue(())
            })?;
        ended.unread_from = outbox.open.next_number;
        for number in &ended.were_open - &outbox.open.numbers {
            if outbox.has(self.store, number)?
                && let Some(alert) = unless_damaged(outbox.read(self.store, number))?
            {
                ended.note(number, &alert);
            }
            ended.were_open.remove(number);
        }
        (ended.alerts.values()).for_each(|it| watched.merged.add(it.clone()));
        Ok(())
    }

    /// In words, the fields that a scheduled alert merges and some of its recipients lack.
    pub fn unfilled(&self, alert: &Stored) -> Result<Vec<String>, Error> {
        if !alert.merge || alert.state() != State::Scheduled || self.roster.summary.importing {
            return Ok(Vec::new());
        }
        let recipients = self.audience_now(alert)? & self.roster.enrolled();
        let readers = (self.readers(alert.texts.as_ref(), &recipients)?).split(&recipients);
        let number = self.store.alert_number(alert.id.0)?;
        let view = number.map(|it| alert.view(self.store, it)).transpose()?;
        let (view, mut unfilled) = (view.unwrap_or_default(), BTreeSet::new());
        let fields = alert.merged_fields().filter(|it| !merge::is_built_in(it.0));
        for (field, text) in BTreeSet::from_iter(fields) {
            let others = view.editions.may_lack(&group_key(field), &readers[text]);
            let blank = self.roster.blank(self.store, field)? & &readers[text];
            for person in blank | others {
                let details = view.details((self.store, &self.roster.roles), person)?;
                if details.is_some_and(|it| merge::value(&it, field).is_none()) {
                    unfilled.insert(format!("the field {field:?}"));
                    break;
                }
            }
        }
        Ok(Vec::from_iter(unfilled))
    }
}
