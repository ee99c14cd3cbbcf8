//! Listing, revoking, replacing and resizing organizers.

use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Directories, Directory, OrganizerEntry, OrganizerId, Round, sizing};

use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::outline::Outline;
use crate::plan;
use crate::request::{self, is_same_name};

pub fn add(next: &mut Directory, request: &Request, outline: &mut Outline) -> Result<(), Error> {
    let used = outline.directories().iter().flat_map(|it| &it.organizers);
    let id = OrganizerId(used.map(|entry| entry.id.0 + 1).max().unwrap_or(0));
    (outline.remarks).extend(sizing::has_few_lanes(next).then_some(Remark::FewLanes));
    // The other rosters' sizes are no longer known.
    let entry = request::organizer(id, request, |roster| sizing::lanes_beside(next, roster))?;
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

/// `next` with her new device, and the plans that follow it. Whatever those had in store for her
/// entry was meant for the old device, so this one stays in them all.
pub fn replace(
    mut next: Directory,
    id: OrganizerId,
    request: &Request,
    outline: &mut Outline,
) -> Result<Vec<Directory>, Error> {
    let current = next.organizer(id);
    let was = (current.or(newest(outline, |was| was.id == id))).ok_or(Error::NoSuchId)?;
    let lanes = sizing::usable_lanes(&next.settings, was.lanes);
    let entry = request::organizer(id, request, |_| lanes)?;
    let key = entry.card.signing;
    if current.is_some_and(|it| it.card.signing == key) {
        return Err(Error::SameDevice(id));
    }
    let past = outline
        .effective()
        .filter(|it| it.activation <= outline.from);
    if (past.filter_map(|it| it.organizer(id))).any(|it| it.card.signing == key) {
        return Err(Error::OldOrganizerKey(id));
    }
    if !is_same_name(&was.name, &entry.name) {
        let (name, asking) = (was.name.clone(), entry.name.clone());
        outline.doubts.push(Doubt::OtherName { id, name, asking });
    }
    let last = outline.directories().at(Round(u64::MAX));
    // Her new device may have been added as another organizer by mistake.
    if let Some(twin) = newest(outline, |past| past.id != id && past.card.signing == key)
        && !(is_same_name(&twin.name, &was.name) && last.organizer(twin.id).is_some())
    {
        let (id, name) = (twin.id, twin.name.clone());
        outline.doubts.push(Doubt::AnothersKey { id, name });
    }
    list(&mut next, entry.clone());
    let mut versions = plan::followed_by_plans(outline.directories(), next);
    for plan in &mut versions[1..] {
        let planned = plan.organizer(id).unwrap_or(&entry);
        let lanes = sizing::usable_lanes(&plan.settings, planned.lanes);
        list(plan, request::organizer(id, request, |_| lanes)?);
    }
    versions.dedup_by(|plan, before| *plan == before.taking_effect(plan.activation));
    Ok(versions)
}

/// Her name and her lanes, from a request by the device that she has.
pub fn resize(next: &mut Directory, id: OrganizerId, request: &Request) -> Result<(), Error> {
    let entry = request::organizer(id, request, |roster| sizing::lanes(&next.settings, roster))?;
    if next.organizer(id).ok_or(Error::NoSuchId)?.card != entry.card {
        return Err(Error::OtherDevice(id));
    }
    list(next, entry);
    Ok(())
}

/// The organizer who gets another device in this round, if any does.
pub fn replaced_in(directories: &Directories, round: Round) -> Option<OrganizerId> {
    let before = directories.at(Round(round.0.saturating_sub(1)));
    let is_new = |it: &&OrganizerEntry| {
        (before.organizer(it.id)).is_some_and(|was| was.card.signing != it.card.signing)
    };
    let organizers = &directories.at(round).organizers;
    organizers.iter().find(is_new).map(|it| it.id)
}

/// In the place of any entry with its id or its key.
fn list(directory: &mut Directory, entry: OrganizerEntry) {
    let organizers = &mut directory.organizers;
    organizers.retain(|it| it.id != entry.id && it.card.signing != entry.card.signing);
    organizers.push(entry);
    organizers.sort_by_key(|it| it.id);
}

/// The last entry of its kind that has been in force, or will be.
fn newest<'a>(
    outline: &Outline<'a>,
    wanted: impl Fn(&OrganizerEntry) -> bool,
) -> Option<&'a OrganizerEntry> {
    let mut entries = outline.effective().rev().flat_map(|it| &it.organizers);
    entries.find(|entry| wanted(entry))
}
