//! Turning relays' and organizers' requests into entries of the directory.

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use lantern_protocol::founding::{Request, Role, address};
use lantern_protocol::{Directory, OrganizerEntry, OrganizerId, RelayEntry, RelayId};

use crate::error::Error;

/// Many times the longest request.
const MAX_BYTES: u64 = 1 << 16;

pub fn read(path: &Path) -> Result<Request, Error> {
    let mut file = String::new();
    let read =
        std::fs::File::open(path).and_then(|it| it.take(MAX_BYTES).read_to_string(&mut file));
    read.map_err(|error| Error::File(path.into(), error))?;
    parse(&file).map_err(|error| Error::InRequest(path.into(), error.into()))
}

fn parse(file: &str) -> Result<Request, Error> {
    let request = Request::parse(file)?;
    match &request.role {
        Role::Organizer { name, .. } => check_name(name)?,
        Role::Relay {
            cooperative,
            mesh_address,
            public_address,
        } => {
            check_name(cooperative)?;
            for text in [mesh_address, public_address] {
                address::check(text).map_err(|error| Error::Address(text.clone(), error))?;
            }
        }
    }
    Ok(request)
}

/// A name must be fit to show on every terminal and phone of the federation.
pub(crate) fn check_name(name: &str) -> Result<(), Error> {
    let fits = !name.trim().is_empty() && name.len() <= 255 && !name.contains(char::is_control);
    fits.then_some(()).ok_or(Error::Name)
}

/// Whether a person would take the two for one name.
pub(crate) fn is_same_name(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(str::to_lowercase);
    one.split_whitespace().eq(other.split_whitespace())
}

/// A cooperative keeps the spelling that it has among `others`, or it could hold two replicas of a shard.
pub(crate) fn relay(
    id: RelayId,
    request: &Request,
    others: &[RelayEntry],
) -> Result<RelayEntry, Error> {
    match request.role.clone() {
        Role::Relay {
            cooperative,
            mesh_address: mesh,
            public_address: public,
        } => {
            let mut known = others.iter().map(|relay| &relay.cooperative);
            let known = known.find(|name| is_same_name(name, &cooperative));
            let cooperative = known.cloned().unwrap_or(cooperative);
            Ok(RelayEntry::new(id, cooperative, request.card, mesh, public))
        }
        Role::Organizer { name, .. } => Err(Error::NotARelay(name)),
    }
}

/// `size` gives her lanes and her listed roster size, from the one that she states.
pub(crate) fn organizer(
    id: OrganizerId,
    request: &Request,
    size: impl Fn(u32) -> (u16, Option<u32>),
) -> Result<OrganizerEntry, Error> {
    match request.role.clone() {
        Role::Organizer { name, roster } => {
            let (lanes, roster) = size(roster);
            let mut entry = OrganizerEntry::new(id, name, request.card, lanes);
            entry.roster = roster;
            Ok(entry)
        }
        Role::Relay { .. } => Err(Error::NotAnOrganizer),
    }
}

/// Refuses an address that is listed twice, unless `before` had that fault: it must not stop a revocation.
pub(crate) fn check_addresses(directory: &Directory, before: &[RelayEntry]) -> Result<(), Error> {
    let mut owners = HashMap::new();
    let is_new = |is: &RelayEntry| {
        !before.iter().any(|was| {
            (was.id, &was.mesh_address, &was.public_address)
                == (is.id, &is.mesh_address, &is.public_address)
        })
    };
    for relay in &directory.relays {
        for text in [&relay.mesh_address, &relay.public_address] {
            let spelling = address::check(text).unwrap_or_else(|_| text.clone());
            if let Some(owner) = owners.insert(spelling, relay)
                && (is_new(owner) || is_new(relay))
            {
                return Err(Error::AddressTwice {
                    address: text.clone(),
                    one: (owner.id, owner.cooperative.clone()),
                    other: (relay.id, relay.cooperative.clone()),
                });
            }
        }
    }
    Ok(())
}
