//! Where a change to the roster differs from the snapshots of alerts that are still to go.
//!
//! The answer to the change says so. The alerts take nothing of it, unless it came with `take_new`.

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::AlertId;
use roaring::{MultiOps, RoaringBitmap};

use super::{Mending, Reader};
use crate::error::{Error, Result};
use crate::outbox::merge;
use crate::roster::departures::is_named_alike;
use crate::roster::renamings::Renamings;
use crate::roster::renewed::Merging;
use crate::roster::{Roster, rows};
use crate::store::{Store, unless_damaged};
use crate::{Answer, Differing, Person, group_key};

/// A merged alert that is scheduled or queued.
pub struct Unsent {
    pub number: u32,
    pub id: AlertId,
    /// Each as its texts name it, and as the roster does.
    pub fields: Vec<(String, String)>,
    /// To whom it is still to go.
    pub people: RoaringBitmap,
    /// Anyone may have come into its audience by the time that it starts.
    pub may_grow: bool,
    pub reader: Reader,
}

/// One person's value for a field. A blank stands for none.
struct Changed {
    field: String,
    old: String,
    new: String,
    /// `new` is in a new column with a similar name, which may be something else.
    is_beside: bool,
}

#[derive(Default)]
pub struct Differences {
    pub alerts: Vec<Unsent>,
    /// Those that they merge, as the roster names them.
    fields: BTreeSet<String>,
    /// Whether alerts take the new values, by the field's key. `None` stands for all other fields.
    takes_new: BTreeMap<Option<String>, bool>,
    /// What has yet to be held against the snapshots.
    noted: BTreeMap<u32, Vec<Changed>>,
    /// These two are by the alert's number.
    differing: BTreeMap<u32, RoaringBitmap>,
    pub mendings: BTreeMap<u32, Mending>,
}

impl Differences {
    pub fn new(alerts: Vec<Unsent>, answers: &[Answer]) -> Result<Self> {
        let mut new = Self::default();
        for answer in answers.iter().filter(|it| it.keep || it.take_new) {
            let field = answer.field.as_deref().map(group_key);
            let earlier = new.takes_new.insert(field, answer.take_new);
            let is_both = answer.keep == answer.take_new || earlier == Some(answer.keep);
            if is_both || answer.group.is_some() || answer.value.is_some() {
                let reason = "say either keep or take_new, of one field or of all";
                return Err(Error::Invalid(reason.into()));
            }
        }
        new.watch(alerts);
        Ok(new)
    }

    /// Takes the alerts as they are now. Returns false if everyone must be noted again.
    pub fn watch(&mut self, alerts: Vec<Unsent>) -> bool {
        let is_known = |now: &Unsent| {
            let place = self
                .alerts
                .binary_search_by_key(&now.number, |it| it.number);
            place.map(|it| &self.alerts[it]).is_ok_and(|it| {
                (it.id, &it.reader.snapshot) == (now.id, &now.reader.snapshot)
                    && (it.may_grow || now.people.is_subset(&it.people))
            })
        };
        let holds = alerts.iter().all(is_known);
        let mut mendings = std::mem::take(&mut self.mendings);
        for alert in &alerts {
            if let Some(mut mending) = mendings.remove(&alert.number) {
                (!alert.may_grow).then(|| mending.keep_only(&alert.people));
                self.mendings.insert(alert.number, mending);
            }
        }
        let fields = alerts.iter().flat_map(|it| &it.fields);
        self.fields = fields.map(|it| it.1.clone()).collect();
        self.alerts = alerts;
        holds
    }

    pub fn restart(&mut self) {
        (self.noted, self.differing, self.mendings) = Default::default();
    }

    fn takes_new(&self, field: &str) -> bool {
        let own = self.takes_new.get(&Some(group_key(field)));
        own.or(self.takes_new.get(&None)) == Some(&true)
    }

    /// For the field with this key.
    pub fn merging(&self, key: &str) -> Merging {
        let has_it = |it: &&Unsent| it.fields.iter().any(|it| group_key(&it.1) == key);
        let alerts =
            RoaringBitmap::from_iter(self.alerts.iter().filter(has_it).map(|it| it.number));
        let take_new = !alerts.is_empty() && self.takes_new(key);
        Merging { alerts, take_new }
    }

    /// Takes her details, with what headings stand for, before the change and after it.
    pub fn note(&mut self, renamings: &Renamings, number: u32, before: &Person, after: &Person) {
        let changed = |field: &String| {
            let old = merge::value(before, field).unwrap_or_default();
            let new = merge::value(after, renamings.field(field).unwrap_or(field));
            let new = new.unwrap_or_default();
            let is_gained =
                |it: &(&String, _)| !before.fields.contains_key(it.0) && !merge::names_her(field);
            let mut gained = after.fields.iter().filter(is_gained);
            let (new, is_beside) = match old == new {
                true => (
                    gained.find(|it| is_named_alike(it.0, field))?.1.into(),
                    true,
                ),
                false => (new, false),
            };
            Some(Changed {
                field: field.clone(),
                old: old.into(),
                new: new.into(),
                is_beside,
            })
        };
        let values = Vec::from_iter(self.fields.iter().filter_map(changed));
        (self.noted).extend((!values.is_empty()).then_some((number, values)));
    }

    /// Alerts that take a field's new values lose the old ones of those whom `outdated` gives for it.
    pub fn note_outdated(
        &mut self,
        (store, roster): (&Store, &Roster),
        outdated: impl Fn(&str) -> RoaringBitmap,
    ) -> Result<()> {
        for field in Vec::from_iter(self.fields.iter().filter(|it| self.takes_new(it)).cloned()) {
            for number in outdated(&field) & roster.present() {
                let record = unless_damaged(rows::record(store, number))?;
                let old = (record.as_ref()).and_then(|it| merge::value(&it.person, &field));
                self.noted.entry(number).or_default().push(Changed {
                    field: field.clone(),
                    old: old.unwrap_or_default().into(),
                    new: String::new(),
                    is_beside: false,
                });
            }
        }
        self.settle(store)
    }

    /// Holds those who have been noted against the snapshots.
    pub fn settle(&mut self, store: &Store) -> Result<()> {
        let noted = std::mem::take(&mut self.noted);
        let people = RoaringBitmap::from_iter(noted.keys());
        let taken = self.fields.iter().filter(|it| self.takes_new(it));
        let taken = BTreeSet::from_iter(taken.cloned());
        for alert in &mut self.alerts {
            let concerned = match alert.may_grow {
                true => &people,
                false => &(&people & &alert.people),
            };
            for (person, it) in
                (concerned.iter()).flat_map(|n| noted[&n].iter().map(move |it| (n, it)))
            {
                let takes_new = !it.is_beside && taken.contains(&it.field);
                for (field, _) in alert.fields.iter().filter(|(_, today)| *today == it.field) {
                    if alert.reader.snapshot.leaves_to_roster(field, person) {
                        continue;
                    }
                    let kept = alert.reader.value(store, person, field)?;
                    if kept.unwrap_or_default() == it.new {
                        continue;
                    }
                    // Where it has none, nothing says that the value is not another ballot's.
                    if takes_new && kept == Some(&it.old) {
                        (self.mendings.entry(alert.number).or_default())
                            .set(person, field, &it.new);
                    } else if alert.people.contains(person) {
                        (self.differing.entry(alert.number).or_default()).insert(person);
                    }
                }
            }
        }
        Ok(())
    }

    /// `held` gives those whom the change has brought into an alert's audience, and whose values it lacks.
    pub fn sum_up(
        mut self,
        held: impl Fn(&Unsent) -> Result<RoaringBitmap>,
    ) -> Result<Option<Differing>> {
        let mut all = Vec::new();
        for alert in &self.alerts {
            let mut people = self.differing.remove(&alert.number).unwrap_or_default();
            if alert.may_grow {
                people |= held(alert)?;
            }
            all.extend((!people.is_empty()).then_some((alert.id, people)));
        }
        Ok(all.first().map(|(alert, _)| Differing {
            alert: *alert,
            alerts: all.len() as u64,
            people: all.iter().map(|it| &it.1).union().len(),
        }))
    }
}
