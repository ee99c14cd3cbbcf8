//! The members, made from the seed and enrolled with the organizers before anything starts.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ed25519_dalek::VerifyingKey;
use lantern_agent::{Agent, Enrolment, Lock, Person};
use lantern_cluster::Cluster;
use lantern_notification::{MemberKey, Pair};
use lantern_phone::{Member, Phone};
use lantern_protocol::{Directories, OrganizerId};

use super::Shape;
use crate::check::Options;
use crate::members::{Population, device};
use lantern_judge::record::Node;
use lantern_workload::Id;

pub const PASSPHRASE: &str = "a passphrase for the check";

/// Every member's name holds this, so that a search of a relay needs one pattern.
pub const NAME_MARKER: &str = "Tenant of the lighthouse";
/// Every organizer has this many standing groups.
pub const GROUPS: usize = 7;

pub struct Members {
    /// The bucket of each member whom every organizer has.
    pub buckets: Arc<Vec<usize>>,
    pub member_keys: Vec<[u8; 32]>,
    pub devices: Vec<VerifyingKey>,
    population: Population,
}

impl Members {
    /// Writes the folder of every agent and phone.
    pub fn enrol(
        cluster: &Cluster,
        folder: &Path,
        options: &Options,
        shape: Shape,
    ) -> Result<Self> {
        let federation = cluster.federation();
        let population = Population::new(options.seed, crate::time::now_ms());
        let member_keys: Vec<_> = (0..shape.members)
            .map(|member| population.key(member as Id).public())
            .collect();
        let bucket = |key| federation.directory.settings.bucket_of(key).0.into();
        let directories = Directories::new(federation.directory.clone())?;
        let members = Self {
            buckets: Arc::new(member_keys.iter().map(bucket).collect()),
            devices: federation.organizers.iter().map(device).collect(),
            member_keys,
            population,
        };
        for member in 0..shape.phones {
            let folder = folder.join(Node::Phone(member).to_string());
            let mut phone = Phone::create(&folder, directories.clone(), members.member(member))?;
            if options.subscribes() {
                phone.agree(options.reads)?;
            }
            let encrypted = phone.status().pace.now.encrypted;
            ensure!(
                !options.encrypts() || encrypted.is_some_and(|it| !it.reads_whole),
                "pages are too small for encrypted reads"
            );
        }
        for (organizer, identity) in federation.organizers[..shape.organizers].iter().enumerate() {
            let roster = shape.members
                + if organizer + 1 == shape.organizers {
                    shape.extra_members
                } else {
                    0
                };
            let enrolment = |member: usize| Enrolment {
                id: member.to_string(),
                pair: members.pair(organizer, member, &members.devices[organizer]),
            };
            let folder = folder.join(Node::Agent(organizer).to_string());
            let lock = Lock::passphrase(PASSPHRASE);
            Agent::create(&folder, identity, &directories, &lock)?;
            tokio::runtime::Runtime::new()?.block_on(async {
                let agent = Agent::start(&folder, &lock, Default::default()).await?;
                agent
                    .upsert(
                        (0..shape.members)
                            .map(|member| person(member, shape))
                            .collect(),
                    )
                    .await?;
                agent.enrol((0..roster).map(enrolment).collect()).await?;
                agent.stop().await;
                anyhow::Ok(())
            })?;
        }
        Ok(members)
    }

    pub fn key(&self, member: usize) -> MemberKey {
        self.population.key(member as Id)
    }

    pub fn member(&self, member: usize) -> Member {
        let mut joined = Member::new(self.key(member));
        for (organizer, device) in self.devices.iter().enumerate() {
            joined.add_contact(
                OrganizerId(organizer as u32),
                self.pair(organizer, member, device),
            );
        }
        joined
    }

    pub fn pair(&self, organizer: usize, member: usize, device: &VerifyingKey) -> Pair {
        let public = self.member_keys.get(member).copied();
        let public = public.unwrap_or_else(|| self.key(member).public());
        self.population.pair(public, organizer, device)
    }
}

/// The members of a standing group. Those with phones are in every even one, and in no other.
pub fn group(number: usize, shape: Shape) -> impl Iterator<Item = usize> {
    (0..shape.members).filter(move |&member| is_in(member, number, shape))
}

fn is_in(member: usize, group: usize, shape: Shape) -> bool {
    match member < shape.phones {
        true => group.is_multiple_of(2),
        false => member % GROUPS == group,
    }
}

/// What `{{name}}` becomes. Lengths differ, and it holds a placeholder that must stay as it is.
pub fn name(member: usize) -> String {
    format!(
        "{NAME_MARKER} {member} {}{{{{name}}}}",
        "é".repeat(member % 9)
    )
}

fn person(member: usize, shape: Shape) -> Person {
    let groups = (0..GROUPS).filter(|&group| is_in(member, group, shape));
    Person {
        id: member.to_string(),
        name: name(member),
        groups: groups.map(|group| format!("group {group}")).collect(),
        ..Person::default()
    }
}
