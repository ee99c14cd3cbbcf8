//! Drawing up a directory: requests, addresses and the placement of shards.

pub mod address;
pub mod placement;
mod request;

use rand::CryptoRng;
pub use request::{Request, RequestError, Role};

use crate::{
    Card, Directory, DirectoryError, Identity, OrganizerEntry, OrganizerId, RelayEntry, RelayId,
    Round, Selection, Settings, SignedDirectory,
};

impl RelayEntry {
    pub fn new(id: RelayId, cooperative: String, card: Card, mesh: String, public: String) -> Self {
        Self {
            id,
            cooperative,
            mesh_address: mesh,
            public_address: public,
            card: card.signing.into(),
            sealed_key: None,
            retiring: false,
            joining: false,
            uplink_kbit: None,
        }
    }
}

impl OrganizerEntry {
    pub fn new(id: OrganizerId, name: String, card: Card, lanes: u16) -> Self {
        Self {
            id,
            name,
            card: card.signing.into(),
            lanes,
            sealed_key: None,
        }
    }
}

impl Directory {
    /// Stops insisting on a committee if the relays can no longer seat one.
    pub fn settle_selection(&mut self) {
        if self.settings.selection == Some(Selection::Committee) && !self.can_seat_a_committee() {
            self.settings.selection = None;
        }
    }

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
            keys: None,
        }
    }
}

/// A federation whose keys are all in one place, for demos, replays and tests.
#[derive(Clone, Debug)]
pub struct Local {
    pub federation: Identity,
    /// Indexed by id.
    pub relays: Vec<Identity>,
    /// Indexed by id.
    pub organizers: Vec<Identity>,
    pub directory: SignedDirectory,
}

/// Founds a federation with a relay for each pair of mesh and public addresses, each in its own
/// cooperative, and an organizer for each count of lanes.
pub fn local(
    settings: Settings,
    addresses: &[(String, String)],
    lanes: &[u16],
    rng: &mut impl CryptoRng,
) -> Result<Local, DirectoryError> {
    let federation = Identity::generate(rng);
    let relays: Vec<Identity> = addresses.iter().map(|_| Identity::generate(rng)).collect();
    let organizers: Vec<Identity> = lanes.iter().map(|_| Identity::generate(rng)).collect();
    let relay_entries = (0..).zip(&relays).zip(addresses).map(|((id, relay), at)| {
        let (mesh, public) = at.clone();
        let cooperative = format!("Cooperative {id}");
        RelayEntry::new(RelayId(id), cooperative, relay.card(), mesh, public)
    });
    let organizer_entries = (0..).zip(&organizers).zip(lanes).map(|((id, key), lanes)| {
        OrganizerEntry::new(
            OrganizerId(id),
            format!("Organizer {id}"),
            key.card(),
            *lanes,
        )
    });
    let directory = Directory::first(
        "Local federation".into(),
        &federation,
        settings,
        relay_entries.collect(),
        organizer_entries.collect(),
    )
    .sign(&federation)?;
    Ok(Local {
        federation,
        relays,
        organizers,
        directory,
    })
}
