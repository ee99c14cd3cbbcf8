//! Making every party's key and the first directory in one step.

use lantern_protocol::{
    CHANNEL_MEMBERS, Directory, DirectoryError, Identity, OrganizerEntry, OrganizerId, PaceFor,
    RelayEntry, RelayId, Settings, SignedDirectory,
};
use rand::CryptoRng;

/// A federation whose keys are all in one place.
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
/// cooperative, and an organizer for each count of lanes. At the light pace she has as many channels.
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
    let mut directory = Directory::first(
        "Local federation".into(),
        &federation,
        settings,
        relay_entries.collect(),
        organizer_entries.collect(),
    );
    if directory.settings.pace_for == PaceFor::Light {
        let members = CHANNEL_MEMBERS * u32::from(directory.settings.buckets);
        (directory.organizers.iter_mut())
            .for_each(|it| it.roster = Some(u32::from(it.lanes) * members));
        let page_rounds = directory.settings.page_rounds.unwrap_or(1);
        (directory.lay_out(page_rounds, CHANNEL_MEMBERS)).map_err(DirectoryError::Invalid)?;
    }
    let directory = directory.sign(&federation)?;
    Ok(Local {
        federation,
        relays,
        organizers,
        directory,
    })
}
