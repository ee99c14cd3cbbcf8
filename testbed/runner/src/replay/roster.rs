//! One organizer's part of a workload, in her agent's terms.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use lantern_agent::{Agent, Audience, Draft, Enrolment, Mix, Person, Texts, Variant};
use lantern_notification::Kind;
use lantern_workload::{Change, ChangeKind, Id, LANGUAGE, Recipients, Send, Workload};
use rayon::prelude::*;
use tokio::runtime::Handle;

use super::Stage;
use crate::members::device;

/// Bounds the members handed over in one call.
const PEOPLE_AT_ONCE: usize = 50_000;

pub struct Roster<'a> {
    stage: &'a Stage,
    /// Only single calls block on it: a thread that waits for `rayon` takes up other rosters.
    runtime: &'a Handle,
    /// The organizer's place in the directory.
    place: usize,
    organizer: Id,
    changes: HashMap<Id, &'a Change>,
}

impl<'a> Roster<'a> {
    pub fn new(stage: &'a Stage, place: usize, organizer: Id, runtime: &'a Handle) -> Self {
        let changes = (stage.workload.changes.iter()).filter(|one| one.organizer == organizer);
        Self {
            stage,
            runtime,
            place,
            organizer,
            changes: changes.map(|change| (change.member, change)).collect(),
        }
    }

    /// Imports and enrols everyone, as they were before the workload's changes.
    pub fn enrol(&self, agent: &Agent) -> Result<()> {
        let mut members = self.stage.workload.roster(self.organizer).to_vec();
        members.retain(|member| self.change(*member) != Some(ChangeKind::Joined));
        members.extend(self.changed(ChangeKind::Left));
        // Any other key stands for the phone that she had before.
        let phone = |member: Id| match self.change(member) {
            Some(ChangeKind::NewPhone) => !member,
            _ => member,
        };
        self.add(agent, &members, phone)
    }

    pub fn make_changes(&self, agent: &Agent) -> Result<()> {
        let left = self.changed(ChangeKind::Left).map(|id| id.to_string());
        self.runtime.block_on(agent.remove(left.collect()))?;
        let new = (self.changed(ChangeKind::Joined)).chain(self.changed(ChangeKind::NewPhone));
        self.add(agent, &new.collect::<Vec<_>>(), |member| member)
    }

    fn change(&self, member: Id) -> Option<ChangeKind> {
        self.changes.get(&member).map(|one| one.change)
    }

    fn changed(&self, kind: ChangeKind) -> impl Iterator<Item = Id> {
        let changes = self.changes.values().filter(move |one| one.change == kind);
        changes.map(|one| one.member)
    }

    fn add(&self, agent: &Agent, members: &[Id], phone: impl Fn(Id) -> Id + Sync) -> Result<()> {
        let (population, device) = (
            self.stage.population,
            device(&self.stage.organizers[self.place]),
        );
        let enrolment = |&member: &Id| Enrolment {
            id: member.to_string(),
            pair: population.pair(population.key(phone(member)).public(), self.place, &device),
        };
        for members in members.chunks(PEOPLE_AT_ONCE) {
            let people = members.iter().filter_map(|member| self.person(*member));
            self.runtime.block_on(agent.upsert(people.collect()))?;
            self.runtime
                .block_on(agent.enrol(members.par_iter().map(enrolment).collect()))?;
        }
        Ok(())
    }

    /// `None` for one of whom the workload knows only the id.
    fn person(&self, member: Id) -> Option<Person> {
        let workload = &self.stage.workload;
        let former = self.changes.get(&member).map_or(&[][..], |one| &one.groups);
        let groups = workload.groups_of(self.organizer, member);
        let groups = groups.chain(former.iter().map(String::as_str));
        let fields = workload.fields.get(&(self.organizer, member));
        let mut fields = fields.cloned().unwrap_or_default();
        let person = Person {
            id: member.to_string(),
            name: fields.remove("name").unwrap_or_default(),
            fields,
            groups: groups.map(group_name).collect(),
        };
        let known =
            !(person.name.is_empty() && person.fields.is_empty() && person.groups.is_empty());
        known.then_some(person)
    }
}

/// An agent takes `North` and `north` for one group, and a workload does not.
fn group_name(name: &str) -> String {
    hex::encode(&lantern_judge::sha256(name.as_bytes())[..6])
}

/// A send to exactly a standing group names the group, as the console would.
pub fn draft(workload: &Workload, send: &Send) -> Draft {
    let mut groups = workload.groups.get(&send.organizer).into_iter().flatten();
    let group = groups.find(|(_, members)| *members == workload.recipients(send));
    Draft {
        to: match (&send.to, group) {
            _ if workload.is_marked(send) => Audience::Everyone,
            _ if !send.groups.is_empty() => Audience::Mix(Box::new(mix(workload, send))),
            (Recipients::All, _) => Audience::Everyone,
            (_, Some((name, _))) => Audience::Group(group_name(name)),
            _ => Audience::People(workload.audience(send).map(|id| id.to_string()).collect()),
        },
        kind: Some(match send.kind {
            lantern_workload::Kind::Vote => Kind::Vote,
            lantern_workload::Kind::Eviction => Kind::Eviction,
            lantern_workload::Kind::Safety => Kind::Safety,
        }),
        urgent: send.urgent,
        text: send.text.clone(),
        texts: (!send.translations.is_empty()).then(|| Texts {
            field: LANGUAGE.into(),
            variants: send.translations.iter().map(variant).collect(),
        }),
        merge: send.merge,
        pass_on: workload.is_marked(send),
        ..Draft::default()
    }
}

/// Exactly its recipients, whoever is in its groups.
fn mix(workload: &Workload, send: &Send) -> Mix {
    let all = workload.groups.get(&send.organizer).into_iter().flatten();
    let groups = Vec::from_iter(all.filter(|it| send.groups.contains(it.0) && !it.1.is_empty()));
    let members = BTreeSet::from_iter(groups.iter().flat_map(|it| it.1).copied());
    let wanted = BTreeSet::from_iter(workload.audience(send));
    Mix {
        groups: groups.iter().map(|it| group_name(it.0)).collect(),
        people: wanted.difference(&members).map(Id::to_string).collect(),
        except_people: members.difference(&wanted).map(Id::to_string).collect(),
        ..Mix::default()
    }
}

fn variant((language, text): (&String, &String)) -> Variant {
    Variant {
        values: vec![language.clone()],
        text: text.clone(),
    }
}
