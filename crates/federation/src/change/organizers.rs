//! Listing, revoking and replacing organizers' devices.

use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Directory, OrganizerEntry, OrganizerId, sizing};

use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::outline::Outline;
use crate::request::{self, is_same_name};

pub fn add(next: &mut Directory, request: &Request, outline: &mut Outline) -> Result<(), Error> {
    let used = outline.directories().iter().flat_map(|it| &it.organizers);
    let id = OrganizerId(used.map(|entry| entry.id.0 + 1).max().unwrap_or(0));
    let entry = entry(id, request, next, outline)?;
    if let Some(was) = newest(outline, |was| was.card.signing == entry.card.signing) {
        return Err(Error::OldOrganizerKey(was.id));
    }
    if let Some(was) = newest(outline, |was| is_same_name(&was.name, &entry.name)) {
        let (id, name) = (was.id, was.name.clone());
        outline.doubts.push(Doubt::Namesake { id, name });
    }
    if let (Role::Organizer { roster, .. }, Some(members)) =
        (&request.role, &mut next.settings.members)
    {
        *members = members.saturating_add(u64::from(*roster));
    }
    next.organizers.push(entry);
    Ok(())
}

pub fn revoke(next: &mut Directory, id: OrganizerId, outline: &Outline) -> Result<(), Error> {
    if next.organizer(id).is_some() {
        next.organizers.retain(|entry| entry.id != id);
        return Ok(());
    }
    let mut planned = outline
        .effective()
        .filter(|it| it.activation > outline.from);
    Err(match planned.find(|it| it.organizer(id).is_some()) {
        Some(plan) => Error::OnlyPlanned(id, plan.version),
        None if newest(outline, |was| was.id == id).is_some() => Error::Revoked(id),
        None => Error::NoSuchId,
    })
}

pub fn replace(
    next: &mut Directory,
    id: OrganizerId,
    request: &Request,
    outline: &mut Outline,
) -> Result<(), Error> {
    let was = newest(outline, |was| was.id == id).ok_or(Error::NoSuchId)?;
    let mut entry = entry(id, request, next, outline)?;
    let (key, current) = (entry.card.signing, next.organizer(id));
    if !is_same_name(&was.name, &entry.name) {
        let (name, asking) = (was.name.clone(), entry.name.clone());
        outline.doubts.push(Doubt::OtherName { id, name, asking });
    }
    if current.is_none_or(|current| current.card != entry.card) {
        if newest(outline, |past| past.id == id && past.card.signing == key).is_some() {
            return Err(Error::OldOrganizerKey(id));
        }
        // A request gives the people enrolled so far, where her first gave those she expected.
        let lanes = current.unwrap_or(was).lanes;
        entry.lanes = sizing::usable_lanes(&next.settings, entry.lanes.max(lanes));
        // Her new device may have been added as another organizer by mistake.
        if let Some(twin) = newest(outline, |past| past.card.signing == key)
            && !(is_same_name(&twin.name, &was.name) && next.organizer(twin.id).is_some())
        {
            let (id, name) = (twin.id, twin.name.clone());
            outline.doubts.push(Doubt::AnothersKey { id, name });
        }
    }
    (next.organizers).retain(|it| it.id != id && it.card.signing != key);
    next.organizers.push(entry);
    next.organizers.sort_by_key(|entry| entry.id);
    Ok(())
}

/// An entry made after founding, when the other rosters' sizes are no longer known.
fn entry(
    id: OrganizerId,
    request: &Request,
    next: &Directory,
    outline: &mut Outline,
) -> Result<OrganizerEntry, Error> {
    (outline.remarks).extend(sizing::has_few_lanes(next).then_some(Remark::FewLanes));
    let is_resized = next.organizer(id).is_some_and(|it| it.card == request.card);
    request::organizer(id, request, |roster| match is_resized {
        true => sizing::lanes(&next.settings, roster),
        false => sizing::lanes_beside(next, roster),
    })
}

/// The last entry of its kind that has been in force, or will be.
fn newest<'a>(
    outline: &Outline<'a>,
    wanted: impl Fn(&OrganizerEntry) -> bool,
) -> Option<&'a OrganizerEntry> {
    let mut entries = outline.effective().rev().flat_map(|it| &it.organizers);
    entries.find(|entry| wanted(entry))
}
