//! Versions in the order of their numbers, signed or not, and what they list when.

use std::collections::BTreeSet;

use lantern_protocol::{Directories, Directory, OrganizerEntry, PublicKey, Round};

use crate::bridge::is_bridge;

/// From version 1 on, without bridges.
pub struct Timeline<'a>(pub Vec<&'a Directory>);

impl<'a> Timeline<'a> {
    pub fn of(directories: &'a Directories) -> Self {
        Self::up_to(directories, directories.latest().version)
    }

    pub fn up_to(directories: &'a Directories, version: u32) -> Self {
        let versions = directories.iter().take(version as usize).map(|it| &**it);
        Self(
            versions
                .filter(|it| !is_bridge(directories, it.version))
                .collect(),
        )
    }

    pub fn at(&self, round: Round) -> &'a Directory {
        let activated = self.0.iter().rfind(|it| it.activation <= round);
        activated.unwrap_or(&self.0[0])
    }

    /// The versions that have been in force or will be. What only a void one lists never happened.
    pub fn effective(&self) -> Vec<&'a Directory> {
        let mut effective: Vec<&Directory> = Vec::new();
        for version in &self.0 {
            while effective
                .pop_if(|it| it.activation >= version.activation)
                .is_some()
            {}
            effective.push(version);
        }
        effective
    }

    /// The entries that have been in force or will be, in the order in which they end.
    pub fn organizers(&self) -> Vec<OrganizerEntry> {
        let (versions, mut all) = (self.effective(), Vec::new());
        for (place, version) in versions.iter().enumerate() {
            let later = |id| versions.get(place + 1)?.organizer(id);
            all.extend(
                version
                    .organizers
                    .iter()
                    .filter(|it| later(it.id) != Some(it))
                    .cloned(),
            );
        }
        all
    }

    /// `from`, and each later round in which some version would take effect.
    pub fn moments(&self, from: Round) -> BTreeSet<Round> {
        (self.0.iter().map(|it| it.activation.max(from))).collect()
    }

    /// The keys that have been listed before this round, and are not listed in it.
    pub fn shut_out(&self, round: Round) -> BTreeSet<PublicKey> {
        let past = self
            .effective()
            .into_iter()
            .filter(|it| it.activation <= round);
        &BTreeSet::from_iter(past.flat_map(keys)) - &BTreeSet::from_iter(keys(self.at(round)))
    }
}

fn keys(directory: &Directory) -> impl Iterator<Item = PublicKey> {
    let relays = directory.relays.iter().map(|it| it.card.signing);
    relays.chain(directory.organizers.iter().map(|it| it.card.signing))
}
