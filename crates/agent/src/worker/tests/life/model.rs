//! What an organizer believes, and from that, who may see which text. It knows nothing of the agent.

use std::collections::{BTreeMap, BTreeSet};

use crate::{AlertId, Person};

/// A human being. No two share a number, whatever becomes of their ids and names.
pub type Human = usize;
pub type Humans = BTreeSet<Human>;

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
    /// Those who may have the alert with this text.
    Holders(String),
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
    /// Once it goes: whom it may reach, and whom it must.
    pub allowed: Humans,
    pub owed: Humans,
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
    /// The alerts whose time has come.
    pub due: BTreeSet<String>,
}

impl Model {
    pub fn enrolled(&self, aim: &Aim) -> Humans {
        let is_aimed_at = |(human, tenant): &(&Human, &Tenant)| match aim {
            Aim::Everyone => true,
            Aim::Group(name) => tenant.person.groups.contains(name),
            Aim::These(humans) => humans.contains(human),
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
