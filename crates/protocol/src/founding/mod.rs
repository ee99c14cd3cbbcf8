//! Drawing up a directory: requests, addresses and the placement of shards.

pub mod address;
pub mod placement;
mod request;

pub use request::{Request, RequestError, Role};

use crate::entries::{ListedOrganizer, ListedRelay};
use crate::{
    Card, Directory, Identity, OrganizerEntry, OrganizerId, RelayEntry, RelayId, Round, Settings,
};

impl RelayEntry {
    pub fn new(id: RelayId, cooperative: String, card: Card, mesh: String, public: String) -> Self {
        Self::from(ListedRelay {
            id,
            cooperative,
            mesh_address: mesh,
            public_address: public,
            card: card.signing.into(),
            sealed_key: None,
            retiring: false,
            joining: false,
            uplink_kbit: None,
            web_address: None,
        })
    }
}

impl OrganizerEntry {
    pub fn new(id: OrganizerId, name: String, card: Card, lanes: u16) -> Self {
        Self::from(ListedOrganizer {
            id,
            name,
            card: card.signing.into(),
            lanes,
            roster: None,
            sealed_key: None,
        })
    }
}

impl Directory {
    /// Version 1, ready to be signed.
    pub fn first(
        name: String,
        federation: &Identity,
        settings: Settings,
        relays: Vec<RelayEntry>,
        organizers: Vec<OrganizerEntry>,
    ) -> Self {
        Self {
            name,
            federation: federation.public_key(),
            version: 1,
            activation: Round(0),
            shards: placement::first(&settings, &relays),
            settings,
            relays,
            organizers,
            previous: None,
            oldest_named: None,
            repairs: Vec::new(),
            voids_pages: Vec::new(),
            keys: None,
            app_address: None,
            layout: None,
        }
    }
}
