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
    /// They stay out if their group is renamed.
    pub once_excepted: Humans,
    /// The later names of the groups that it leaves out.
    pub heirs: Vec<String>,
    /// Left out at any edit. A group of only these may be a renaming that has just begun.
    pub ever_excepted: Humans,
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
    /// An aim as it stands once it is sent or edited.
    pub fn accept(&self, mut aim: Aim) -> Aim {
        if let Aim::Mixed(mixed) = &mut aim {
            let excepted = self
                .tenants
                .iter()
                .filter(|it| self.is_excepted(mixed, it.0));
            mixed.once_excepted = excepted.map(|it| *it.0).collect();
            mixed.ever_excepted.extend(&mixed.once_excepted);
        }
        aim
    }

    fn is_excepted(&self, mixed: &Mixed, human: &Human) -> bool {
        let groups = &mixed.except_groups;
        mixed.except_people.contains(human)
            || self.tenants[human].is_in(groups)
            || self.tenants[human].is_in(&mixed.heirs)
            || (mixed.once_excepted.contains(human)
                && !self.tenants.values().any(|it| it.is_in(groups)))
    }

    pub fn enrolled(&self, aim: &Aim) -> Humans {
        let is_aimed_at = |(human, tenant): &(&Human, &Tenant)| match aim {
            Aim::Everyone => true,
            Aim::Group(name) => tenant.person.groups.contains(name),
            Aim::These(humans) => humans.contains(human),
            Aim::Mixed(it) => {
                (it.groups.is_empty() || tenant.is_in(&it.groups) || it.people.contains(human))
                    && it.only.is_none_or(|only| tenant.language() == Some(only))
                    && !self.is_excepted(it, human)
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
            aim @ Aim::Mixed(mixed) => {
                let others = || {
                    self.tenants
                        .iter()
                        .filter(|it| !mixed.ever_excepted.contains(it.0))
                };
                let has_others = |group| others().any(|it| it.1.person.groups.contains(group));
                let mut owed = self.enrolled(aim);
                owed.retain(|it| self.tenants[it].person.groups.iter().all(has_others));
                (self.enrolled(aim), owed)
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
