//! The edition of a directory that phones keep, and the changes from which they rebuild it.
//!
//! Every phone needs a new version at the same moment, and the whole file would fill the relays'
//! uplinks for many seconds. [`Changes`] are not trusted: what is rebuilt from them must have the
//! signature of the abridged edition, which is the directory's JSON and nothing else.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::signed::Signatures;
use crate::{
    CHANNEL_MEMBERS, Directory, DirectoryError, Layout, OrganizerId, RelayId, Signature,
    SignedDirectory,
};

/// What turns one version into the abridged edition of the next.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    signature: Signature,
    /// Its lists have only the entries that are new or differ, and its shards are empty if none does.
    /// It has no layout.
    next: Directory,
    removed_relays: Vec<RelayId>,
    removed_organizers: Vec<OrganizerId>,
    /// At the light pace, the organizers who have other than their [expected](expected_channels) channels.
    #[serde(skip_serializing_if = "Option::is_none")]
    channels: Option<Vec<(OrganizerId, u16)>>,
}

impl Directory {
    pub(crate) fn abridged(&self) -> Self {
        let mut abridged = self.clone();
        let relays = abridged
            .relays
            .iter_mut()
            .filter(|it| it.sealed_key.is_some());
        let relays = relays.map(|it| &mut it.sealed_key);
        let organizers = abridged
            .organizers
            .iter_mut()
            .filter(|it| it.sealed_key.is_some());
        let organizers = organizers.map(|it| &mut it.sealed_key);
        relays.chain(organizers).flatten().for_each(String::clear);
        abridged
    }

    /// What `next` takes its unchanged entries from.
    fn basis_of(&self, next: &Self) -> Self {
        let mut basis = self.abridged();
        if next.settings.parcel_buckets.is_none() {
            basis.drop_unused();
        }
        basis
    }
}

impl Changes {
    /// `None` if the federation signed no abridged edition of `next`.
    pub fn between(previous: &Directory, next: &SignedDirectory) -> Option<Self> {
        let signature = next.signatures.abridged()?;
        let (previous, mut next) = (previous.basis_of(next), next.abridged());
        let relays = previous.relays.iter().map(|relay| relay.id);
        let removed_relays = relays.filter(|id| next.relay(*id).is_none()).collect();
        let organizers = previous.organizers.iter().map(|entry| entry.id);
        let removed_organizers = organizers
            .filter(|id| next.organizer(*id).is_none())
            .collect();
        let channels = next.layout.take().map(|layout| {
            let mut expected = expected_channels(&previous, &next);
            let mut other = Vec::from_iter(
                layout
                    .counts()
                    .filter(|(id, count)| expected.remove(id) != Some(*count)),
            );
            other.extend(expected.into_keys().map(|id| (id, 0)));
            other
        });
        (next.relays).retain(|relay| previous.relay(relay.id) != Some(relay));
        (next.organizers).retain(|entry| previous.organizer(entry.id) != Some(entry));
        if next.shards == previous.shards {
            next.shards.clear();
        }
        Some(Self {
            signature,
            next,
            removed_relays,
            removed_organizers,
            channels,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("changes are plain data")
    }

    /// Rebuilds the version after `previous` from encoded changes, and checks its signature.
    pub fn apply(encoded: &[u8], previous: &Directory) -> Result<SignedDirectory, DirectoryError> {
        Self::apply_unchecked(encoded, previous, None)?.checked()
    }

    /// Given the signature of the `whole` file, it rebuilds that edition.
    pub(crate) fn apply_unchecked(
        encoded: &[u8],
        previous: &Directory,
        whole: Option<Signature>,
    ) -> Result<SignedDirectory, DirectoryError> {
        let changes: Self = serde_json::from_slice(encoded).map_err(DirectoryError::Malformed)?;
        let (mut previous, mut next) = (previous.basis_of(&changes.next), changes.next);
        merge(
            &mut next.relays,
            std::mem::take(&mut previous.relays),
            changes.removed_relays,
            |relay| relay.id,
        );
        merge(
            &mut next.organizers,
            std::mem::take(&mut previous.organizers),
            changes.removed_organizers,
            |entry| entry.id,
        );
        if changes.channels.as_ref().is_some_and(Vec::is_empty) && previous.layout.is_some() {
            next.layout = previous.layout;
        } else if let Some(other) = changes.channels {
            let mut counts = expected_channels(&previous, &next);
            counts.extend(other);
            let layout = Layout::new(counts.into_iter().filter(|(_, count)| *count > 0));
            next.layout = Some(layout.map_err(DirectoryError::Invalid)?);
        }
        if next.shards.is_empty() {
            next.shards = previous.shards;
        }
        let signatures = match whole {
            Some(whole) => Signatures::Whole(whole, Some(changes.signature)),
            None => Signatures::Abridged(changes.signature),
        };
        Ok(SignedDirectory::unchecked(next, signatures))
    }
}

/// The last layout, or else the one that the rosters give. During a notice, every change is followed by
/// the plan again, so versions with no layout alternate with versions that have one.
fn expected_channels(previous: &Directory, next: &Directory) -> BTreeMap<OrganizerId, u16> {
    match &previous.layout {
        Some(layout) => layout.counts().collect(),
        None => next.wanted_channels(CHANNEL_MEMBERS).collect(),
    }
}

/// Adds the old entries that were neither changed nor removed.
fn merge<T, Id: Ord>(changed: &mut Vec<T>, old: Vec<T>, mut gone: Vec<Id>, id: impl Fn(&T) -> Id) {
    gone.extend(changed.iter().map(&id));
    gone.sort();
    changed.reserve_exact(old.len());
    changed.extend((old.into_iter()).filter(|entry| gone.binary_search(&id(entry)).is_err()));
    changed.sort_by_key(id);
}
