//! The keeping half of the phone with which an agent follows desks. Its rows are the store's.
//!
//! Its inbox is emptied as alerts come, so nothing is kept of one that its desk did not mark.

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::{Invitation, MemberKey};
use lantern_phone::{
    Alert, Clocks, Event, KeeperHalf, Member, OrganizerState, PostingState, RowChanges, Status, Who,
};
use lantern_protocol::{Directories, OrganizerId, fresh};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::rule::Standing;
use super::thread::Heard;
use crate::books::clock::Clock;
use crate::error::{Error, Result};
use crate::links::reading::Line;
use crate::store::{Store, row};

/// So that a backlog holds up her own alerts by some tens of milliseconds at most.
const STEP_PARCELS: usize = 16;

const CLOCKS: Clocks = Clocks {
    steady_ms: || Clock::new().now().steady_ms,
    wall_ms: || Clock::new().wall_ms(),
    zone_offset_s: |_| 0,
};

type Key = (i64, i64);

#[derive(Serialize, Deserialize)]
struct PhoneRow {
    /// That of the release that wrote it.
    format: u32,
    key: Key,
    value: Zeroizing<Vec<u8>>,
}

row!(PhoneRow, FollowingPhone);

pub struct Phone {
    keeper: KeeperHalf,
    /// Of its rows in the store.
    numbers: BTreeMap<Key, u32>,
    /// When its reader began.
    pub began_ms: u64,
}

impl Phone {
    pub fn new(directories: Directories) -> Self {
        let member = Member::new(MemberKey::generate(&mut fresh::rng()));
        let keeper = KeeperHalf::create(directories, member, CLOCKS);
        Self::of(keeper, BTreeMap::new())
    }

    /// `None` if there is none, or damage has cost it its key.
    pub fn load(store: &Store, directories: &Directories) -> Result<Option<Self>> {
        let rows = store.select::<PhoneRow, _>(Some)?;
        let Some(format) = rows.iter().map(|it| it.1.format).max() else {
            return Ok(None);
        };
        let numbers = rows.iter().map(|(number, it)| (it.key, *number)).collect();
        let rows = rows.iter().map(|(_, it)| (it.key, it.value.to_vec()));
        let mut phone = match KeeperHalf::open(format, rows, CLOCKS) {
            Ok(keeper) => Self::of(keeper, numbers),
            Err(lantern_phone::Error::UnknownFormat(it)) => return Err(Error::UnknownFormat(it)),
            Err(_) => return Ok(None),
        };
        // She may have been handed versions that no relay can give. The reader settles any others.
        let _rival = phone.keeper.add_directories(directories);
        Ok(Some(phone))
    }

    fn of(keeper: KeeperHalf, numbers: BTreeMap<Key, u32>) -> Self {
        Self {
            keeper: keeper.unattended(),
            numbers,
            began_ms: 0,
        }
    }

    /// A second invitation from one desk renews the enrolment.
    pub fn join(&mut self, invitation: Invitation, directories: &Directories) -> Result<()> {
        let invitation = invitation.as_follower();
        let _rival = self.keeper.add_directories(directories);
        let earlier = self.keeper.candidates(&invitation).pop();
        let who = earlier.map(|it| Who::SameAs {
            enrolment: it.number,
        });
        match self.keeper.join(&invitation, who, &mut fresh::rng()) {
            Ok(_) => Ok(()),
            Err(lantern_phone::Error::SpentInvitation) => Err(Error::Conflict(
                "that invitation has been used; ask the desk for a new one".into(),
            )),
            Err(lantern_phone::Error::UnknownOrganizer(desk)) => Err(Error::Conflict(format!(
                "the directory that this agent has does not list organizer {desk}; if the desk is new, try again once it has been added"
            ))),
            Err(error) => Err(Error::Invalid(error.to_string())),
        }
    }

    /// Erases the secrets, and returns the codes that tell the desk.
    pub fn leave(&mut self, desk: OrganizerId) -> Vec<String> {
        let organizers = self.status().organizers.into_iter();
        let people = (organizers.filter(|it| it.id == desk)).flat_map(|it| it.people);
        let left = people.flat_map(|it| self.keeper.leave(desk, it.number).unwrap_or_default());
        let mut codes = Vec::from_iter(left.map(|it| it.code));
        codes.dedup();
        codes
    }

    /// Has a reader begin if one must, and returns whether it did.
    pub fn begin_run(&mut self, line: &Line) -> bool {
        let Some(start) = self.keeper.new_run() else {
            return false;
        };
        line.restart(Some(start));
        self.began_ms = (CLOCKS.wall_ms)();
        true
    }

    pub fn is_behind(&self) -> bool {
        self.keeper.is_behind()
    }

    /// Takes some of what the reader has left, and returns the marked alerts in that.
    pub fn step(&mut self, line: &Line, is_current: &mut Option<bool>) -> Vec<Heard> {
        if self.begin_run(line) {
            *is_current = None;
        }
        let room = if self.is_behind() { 0 } else { STEP_PARCELS };
        for parcel in std::iter::from_fn(|| line.take_parcel()).take(room) {
            match &parcel.reports {
                Some(reports) => self.keeper.give(reports, parcel.made_ms),
                None => self.keeper.give_gap(parcel.made_ms),
            }
        }
        let events = self.keeper.step().unwrap_or_else(|error| {
            tracing::error!(%error, "following reads its last pages again");
            self.keeper.give_gap((CLOCKS.wall_ms)());
            Vec::new()
        });
        if let Some(start) = self.keeper.go_back() {
            line.go_back(start);
        }
        for event in events {
            match event {
                Event::Current => *is_current = Some(true),
                Event::CutOff => *is_current = Some(false),
                _ => {}
            }
        }
        // A step that fails returns no events, but what it had found is in the inbox.
        let mut entries = self.keeper.inbox();
        if entries.is_empty() {
            return Vec::new();
        }
        self.keeper.announced();
        let ids = Vec::from_iter(entries.iter().map(|it| it.alert.entry_id()));
        let _gone_already = self.keeper.delete(&ids);
        let unmarked = entries.iter().filter(|it| it.alert.pass_on.is_none());
        let unmarked = BTreeSet::from_iter(unmarked.map(|it| Some(it.alert.id)));
        entries.retain(|it| !unmarked.contains(&it.corrected_by));
        entries.sort_by_key(|it| (it.alert.published_ms, it.alert.sent_ms));
        Vec::from_iter(entries.into_iter().filter_map(|it| self.marked(it.alert)))
    }

    fn marked(&self, alert: Alert) -> Option<Heard> {
        let directory = self.keeper.directories().version(alert.marked_under)?;
        Some(Heard {
            variants: alert.pass_on?.variants,
            desk: alert.organizer,
            device: directory.organizer(alert.organizer)?.card.signing,
            id: alert.id,
            revision: alert.revision,
            outranks: alert.outranks,
            corrects: alert.corrects,
            kind: alert.kind,
            urgent: alert.urgent,
            published_ms: alert.published_ms?,
            expires_ms: alert.expires_ms,
            text: alert.text,
        })
    }

    pub fn post(&mut self, line: &Line) {
        (line.take_posted().into_iter()).for_each(|it| self.keeper.finish_posting(it));
        line.post(|| self.keeper.begin_posting(&mut fresh::rng()));
    }

    pub fn has_posts_left(&self) -> bool {
        (self.keeper.postings().iter()).any(|it| it.state == PostingState::Waiting)
    }

    pub fn status(&self) -> Status {
        self.keeper.status()
    }

    /// With the reply, while the desk has not been heard to accept it.
    pub fn standing(&self, status: &Status, desk: OrganizerId) -> (Standing, Option<String>) {
        let Some(it) = status.organizers.iter().find(|it| it.id == desk) else {
            return (Standing::Ended, None);
        };
        let standing = match it.state {
            OrganizerState::Active => Standing::Active,
            OrganizerState::Waiting => Standing::Waiting,
            OrganizerState::Removed => Standing::Revoked,
            OrganizerState::Unconfirmed | OrganizerState::Unknown => Standing::Unconfirmed,
            _ => Standing::Ended,
        };
        let is_hers = |number| it.enrolments.iter().any(|it| it.number == number);
        let reply = self.keeper.replies().filter(|it| is_hers(it.0)).last();
        let reply = reply.filter(|_| standing == Standing::Waiting);
        (standing, reply.map(|it| it.1.to_string()))
    }

    /// What the caller's next transaction must [write](Self::write). With `afresh` that has emptied the table.
    pub fn changes(&mut self, afresh: bool) -> Option<RowChanges> {
        if afresh {
            self.numbers.clear();
            self.keeper.store_afresh();
        }
        self.keeper.changes()
    }

    pub fn write(&mut self, store: &Store, changes: &RowChanges) -> Result<()> {
        for (key, value) in changes.iter() {
            let number = match self.numbers.remove(&key) {
                Some(number) => number,
                None => store.next_number::<PhoneRow>()?,
            };
            let Some(value) = value else {
                store.delete::<PhoneRow>(number..=number)?;
                continue;
            };
            let (format, value) = (KeeperHalf::FORMAT, value.to_vec().into());
            store.put(number, &PhoneRow { format, key, value })?;
            self.numbers.insert(key, number);
        }
        Ok(())
    }

    pub fn handle_written(&mut self, changes: RowChanges, outcome: &Result<()>) {
        let failure = outcome.as_ref().err().map(Error::to_string);
        self.keeper.stored(changes, failure);
    }

    pub fn erase(store: &Store) -> Result<()> {
        store.delete::<PhoneRow>(0..=u32::MAX)
    }
}
