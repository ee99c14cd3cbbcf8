//! What an organizer believes, and from that, who may see which text. It knows nothing of the agent.

use std::collections::{BTreeMap, BTreeSet};

use crate::{AlertId, Person};

/// A human being. No two share a number, whatever becomes of their ids and names.
pub type Human = usize;
pub type Humans = BTreeSet<Human>;

/// Each language, as people type it.
pub const LANGUAGES: [[&str; 3]; 3] = [
    ["English", "english ", "ENGLISH."],
    ["Español", " espanol", "Espan\u{303}ol"],
    ["Haitian Creole", "haitian  creole", "Haitian\u{a0}Creole"],
];

#[derive(Clone)]
pub struct Tenant {
    pub person: Person,
    /// Its label on the bench.
    pub phone: Option<String>,
    pub opted_out: bool,
}

#[derive(Clone)]
pub enum Aim {
    Everyone,
    Group(String),
    These(Humans),
    Mixed(Mixed),
    /// Those who may have the alert with this text.
    Holders(String),
}

#[derive(Clone)]
pub struct Mixed {
    /// With none it is for everyone.
    pub groups: Vec<String>,
    pub people: Humans,
    /// A language.
    pub only: Option<usize>,
    pub except_groups: Vec<String>,
    pub except_people: Humans,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Scheduled,
    Going,
    /// Cancelled, or replaced by a correction.
    Stopped,
}

#[derive(Clone)]
pub struct Alert {
    pub id: AlertId,
    pub aim: Aim,
    pub phase: Phase,
    pub urgent: bool,
    /// The text of the alert that began its series of corrections.
    pub first: String,
    /// It stopped an alert that was going out.
    pub is_in_place: bool,
    /// Once it goes: whom it may reach, and whom it must.
    pub allowed: Humans,
    pub owed: Humans,
    /// Those that have a text of their own, and everyone's language when it started.
    pub languages: Vec<usize>,
    pub spoken: BTreeMap<Human, Option<usize>>,
}

/// All that a backup takes back to an earlier time.
#[derive(Clone, Default)]
pub struct Model {
    pub tenants: BTreeMap<Human, Tenant>,
    /// By text, since no two have the same.
    pub alerts: BTreeMap<String, Alert>,
    /// The new name of each group whose old one nobody has had since.
    pub renamed: BTreeMap<String, String>,
}

/// What has happened, whatever the organizer's computer remembers.
#[derive(Default)]
pub struct Facts {
    pub owners: BTreeMap<String, Human>,
    /// Phones that were cut off or replaced, or whose owners left.
    pub lost_phones: BTreeSet<String>,
    /// By text: who has it, and who might as far as the agent can know.
    pub holders: BTreeMap<String, Humans>,
    pub doubted: BTreeMap<String, Humans>,
    /// Those whom a leader that has kept a column could show it.
    pub exposed: BTreeMap<String, Humans>,
    /// The alerts whose time has come.
    pub due: BTreeSet<String>,
    /// Of those who have changed theirs.
    pub former_languages: BTreeSet<(Human, Option<usize>)>,
}

impl Tenant {
    pub fn language(&self) -> Option<usize> {
        let typed = self.person.fields.values().next()?;
        LANGUAGES.iter().position(|it| it.contains(&typed.as_str()))
    }

    fn is_in(&self, groups: &[String]) -> bool {
        groups.iter().any(|it| self.person.groups.contains(it))
    }
}

impl Model {
    pub fn rename_group(&mut self, old: &str, new: &str) {
        for Tenant { person, .. } in self.tenants.values_mut() {
            if person.groups.remove(old) {
                person.groups.insert(new.into());
            }
        }
        let aims = self.alerts.values_mut().map(|it| &mut it.aim);
        let named = aims.flat_map(|aim| match aim {
            Aim::Group(name) => vec![name],
            Aim::Mixed(it) => it.groups.iter_mut().chain(&mut it.except_groups).collect(),
            _ => Vec::new(),
        });
        (named
            .chain(self.renamed.values_mut())
            .filter(|it| *it == old))
        .for_each(|it| *it = new.into());
        self.renamed.insert(old.into(), new.into());
    }

    pub fn forget_reused_names(&mut self) {
        let is_had = |name| (self.tenants.values()).any(|it| it.person.groups.contains(name));
        let unused = self.renamed.iter().filter(|it| !is_had(it.0));
        self.renamed = unused.map(|it| (it.0.clone(), it.1.clone())).collect();
    }

    /// Whether anyone who stays has lost a group or a language that a scheduled alert names.
    pub fn has_departures_since(&self, before: &Self) -> bool {
        let mut alerts = before.alerts.values();
        alerts.any(|it| it.phase == Phase::Scheduled && self.has_left(it, before))
    }

    /// The same of one alert, in any phase.
    pub fn has_left(&self, alert: &Alert, before: &Self) -> bool {
        let (groups, only) = match &alert.aim {
            Aim::Group(name) => (vec![name.clone()], None),
            Aim::Mixed(it) => ([&it.groups[..], &it.except_groups].concat(), it.only),
            _ => (Vec::new(), None),
        };
        let has_left = |(human, was): (&Human, &Tenant)| {
            self.tenants.get(human).is_some_and(|is| {
                let lost = was.language().filter(|it| is.language() != Some(*it));
                lost.is_some_and(|it| only == Some(it) || alert.languages.contains(&it))
                    || (groups.chunks(1)).any(|it| was.is_in(it) && !is.is_in(it))
            })
        };
        before.tenants.iter().any(has_left)
    }

    pub fn enrolled(&self, aim: &Aim) -> Humans {
        let is_aimed_at = |(human, tenant): &(&Human, &Tenant)| match aim {
            Aim::Everyone => true,
            Aim::Group(name) => tenant.person.groups.contains(name),
            Aim::These(humans) => humans.contains(human),
            Aim::Mixed(it) => {
                (it.groups.is_empty() || tenant.is_in(&it.groups) || it.people.contains(human))
                    && it.only.is_none_or(|only| tenant.language() == Some(only))
                    && !tenant.is_in(&it.except_groups)
                    && !it.except_people.contains(human)
            }
            Aim::Holders(_) => unreachable!("facts decide that"),
        };
        let enrolled = self.tenants.iter().filter(|it| it.1.phone.is_some());
        enrolled.filter(is_aimed_at).map(|it| *it.0).collect()
    }

    pub fn start(&mut self, text: &str, facts: &Facts) {
        let (allowed, owed) = match &self.alerts[text].aim {
            Aim::Holders(of) => {
                let (original, holders) = (&self.alerts[of], facts.holders.get(of));
                let owed = holders.into_iter().flatten().copied().collect();
                let owed = &self.enrolled(&Aim::These(owed)) & &original.owed;
                (original.allowed.clone(), owed)
            }
            aim => (self.enrolled(aim), self.enrolled(aim)),
        };
        let alert = self.alerts.get_mut(text).unwrap();
        (alert.phase, alert.allowed, alert.owed) = (Phase::Going, allowed, owed);
        alert.spoken = self
            .tenants
            .iter()
            .map(|it| (*it.0, it.1.language()))
            .collect();
    }

    /// Each text, and each phone that an offer made now may show it to.
    pub fn permits(&self, facts: &Facts) -> BTreeSet<(String, String)> {
        let mut permits = BTreeSet::new();
        for (text, alert) in self.alerts.iter().filter(|it| it.1.phase == Phase::Going) {
            let tenants = alert.allowed.iter().filter_map(|it| self.tenants.get(it));
            let phones = tenants.filter_map(|it| it.phone.clone());
            let phones = phones.filter(|it| !facts.lost_phones.contains(it));
            permits.extend(phones.map(|phone| (text.clone(), phone)));
        }
        permits
    }

    /// Her phone is to get nothing more, and what is unsent to her may be dropped.
    pub fn lose_phone(&mut self, human: Human, facts: &mut Facts) {
        let tenant = self.tenants.get_mut(&human).unwrap();
        facts.lost_phones.extend(tenant.phone.take());
        for alert in self.alerts.values_mut() {
            alert.owed.remove(&human);
        }
    }
}
