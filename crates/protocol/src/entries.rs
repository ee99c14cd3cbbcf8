//! What the directory says of one relay, or one organizer.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Card, OrganizerId, RelayId};

pub type RelayEntry = Shared<ListedRelay>;
pub type OrganizerEntry = Shared<ListedOrganizer>;

/// A value that many versions of the directory hold in one place. Writing to it makes a copy, even if
/// nothing changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Shared<T: Eq>(Arc<T>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRelay {
    pub id: RelayId,
    pub cooperative: String,
    /// `host:port` for agents and other relays.
    pub mesh_address: String,
    /// `host:port` for phones.
    pub public_address: String,
    pub card: Card,
    /// Unused: see [`crate::Directory::drop_unused`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sealed_key: Option<String>,
    /// It is handing over its shards, and stays listed until it has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retiring: bool,
    /// It may link, and has no duty, since it may not have been started. If it is retiring too, it
    /// was silent, and has been relieved of its duties.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joining: bool,
    /// `None` is the federation's usual uplink: see [`crate::Directory::uplink_kbit`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_kbit: Option<u32>,
    /// What browsers put before `/v1/`. They cannot reach a relay that has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub web_address: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedOrganizer {
    pub id: OrganizerId,
    pub name: String,
    /// The keys of her current device.
    pub card: Card,
    /// Her columns for each bucket, in every cycle of the rota.
    pub lanes: u16,
    /// The members that she is sized for. Releases up to 0.5.0 listed only her lanes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub roster: Option<u32>,
    /// Unused: see [`crate::Directory::drop_unused`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sealed_key: Option<String>,
}

impl<T: Eq> From<T> for Shared<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T: Eq> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone + Eq> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// Holds each entry that `old` has too in the same place. Both are in order of `id`.
pub(crate) fn share<T: Clone + Eq, Id: Ord>(
    new: &mut [Shared<T>],
    old: &[Shared<T>],
    id: impl Fn(&T) -> Id,
) {
    let mut old = old.iter().peekable();
    for entry in new {
        while let Some(was) = old.next_if(|it| id(it) <= id(entry)) {
            if was == entry {
                entry.clone_from(was);
            }
        }
    }
}
