//! Listing, revoking, replacing and resizing organizers.

use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{
    Directories, Directory, OrganizerEntry, OrganizerId, Round, Settings, sizing,
};

use crate::doubt::Doubt;
use crate::error::Error;
use crate::outline::Outline;
use crate::plan;
use crate::request::{self, is_same_name};
use crate::timeline::Timeline;

pub fn add(next: &mut Directory, requests: &[Request], outline: &mut Outline) -> Result<(), Error> {
    let used = outline
        .directories()
        .iter()
        .filter_map(|it| it.organizers.last());
    let mut unused = used.map(|entry| entry.id.0 + 1).max().unwrap_or(0)..;
    let mut known = Timeline::of(outline.directories()).organizers();
    let listed_before = known.len();
    for (place, request) in (1..).zip(requests) {
        // Members may have joined her under the id of a listing that was dropped.
        let mut versions = outline.directories().iter().rev();
        let dropped = versions.find_map(|it| it.organizer_with_key(&request.card.signing));
        let id = (dropped.map(|it| it.id)).filter(|id| known.iter().all(|it| it.id != *id));
        let id = (id.or_else(|| unused.next().map(OrganizerId))).ok_or(Error::NoIdLeft)?;
        let refused = |error: Error| match &request.role {
            _ if requests.len() == 1 => error,
            Role::Organizer { name, .. }
            | Role::Relay {
                cooperative: name, ..
            } => Error::AmongRequests(place, name.clone(), error.into()),
        };
        let entry = sized(next, id, request).map_err(refused)?;
        if let Some(was) = (known.iter()).rposition(|was| was.card.signing == entry.card.signing) {
            return Err(refused(match was.checked_sub(listed_before) {
                None => Error::OldOrganizerKey(known[was].id),
                Some(earlier) => Error::RequestTwice(earlier + 1),
            }));
        }
        if let Some(was) = known
            .iter()
            .rfind(|was| is_same_name(&was.name, &entry.name))
        {
            let (id, name) = (was.id, was.name.clone());
            outline.doubts.push(Doubt::Namesake { id, name });
        }
        count_in(&mut next.settings, request, 0);
        known.push(entry.clone());
        next.organizers.push(entry);
    }
    next.organizers.sort_by_key(|it| it.id);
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
    let entry = succeeding(&next, was, request)?;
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
        let successor = succeeding(plan, planned, request)?;
        list(plan, successor);
    }
    versions.dedup_by(|plan, before| *plan == before.taking_effect(plan.activation));
    Ok(versions)
}

/// Her name and her size, from a request by the device that she has.
pub fn resize(next: &mut Directory, id: OrganizerId, request: &Request) -> Result<(), Error> {
    let entry = sized(next, id, request)?;
    let was = next.organizer(id).ok_or(Error::NoSuchId)?;
    if was.card != entry.card {
        return Err(Error::OtherDevice(id));
    }
    if let Some(counted) = was.roster {
        count_in(&mut next.settings, request, counted);
    }
    list(next, entry);
    Ok(())
}

/// Her entry for the roster that she states. Lanes are always her share at the whole pace.
fn sized(next: &Directory, id: OrganizerId, request: &Request) -> Result<OrganizerEntry, Error> {
    let mut whole = next.clone();
    whole.pace_for_whole();
    request::organizer(id, request, |roster| {
        (
            sizing::lanes(&whole.settings, roster),
            Some(next.settings.listed_roster(roster)),
        )
    })
}

/// A new device's entry, of the size that `was` has.
fn succeeding(
    next: &Directory,
    was: &OrganizerEntry,
    request: &Request,
) -> Result<OrganizerEntry, Error> {
    let lanes = match next.layout {
        Some(_) => was.lanes,
        None => sizing::usable_lanes(&next.settings, was.lanes),
    };
    request::organizer(was.id, request, |_| (lanes, was.roster))
}

/// Adds her members beyond those `counted` to the phones that the uplinks must carry. It adds them as
/// listed, or two versions would give her exact number away.
fn count_in(settings: &mut Settings, request: &Request, counted: u32) {
    if let Role::Organizer { roster, .. } = request.role {
        let more = settings.listed_roster(roster).saturating_sub(counted);
        settings.members = settings.members.map(|it| it.saturating_add(more.into()));
    }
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
