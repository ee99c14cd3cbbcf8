//! Giving out invitations. Those that were made for a printer can be taken back if it printed nothing.
//!
//! An unanswered invitation is given to whoever asks for it, so several people may hold copies. A print
//! withdraws one only if every copy that ever left the agent was in a print that has been taken back.
//! No print is stored: what is forgotten counts as handed out, and so stays valid.

use std::collections::{HashMap, VecDeque};

use lantern_protocol::founding::address;
use lantern_protocol::fresh;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::editing;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::roster::{Edit, Inviter, rows};
use crate::{Enrolment, Error, Flagged, Invited, Named, Result};

/// A print is taken back within minutes, if at all.
const REMEMBERED_PRINTS: usize = 100;

/// The invitations for one run of the printer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Print {
    pub print: u32,
    pub slips: Vec<Invited>,
}

/// What became of the invitations of a print that was taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenBack {
    pub withdrawn: Vec<Named>,
    pub kept: Vec<Flagged>,
}

#[derive(Default)]
pub struct Prints {
    /// Oldest first, each with the uids of its people and the ids of their invitations.
    recent: VecDeque<(u32, Vec<(String, u64)>)>,
    /// For each invitation that has left only in prints, how many of them stand.
    copies: HashMap<u64, usize>,
}

/// Each person's first id, and where among those each of `ids` has hers. Renewing twice would
/// withdraw the first of her new invitations.
pub fn once_each(ids: Vec<String>, numbers: &[u32]) -> (Vec<String>, Vec<usize>) {
    let (mut known, mut distinct) = (HashMap::new(), Vec::new());
    let places = Vec::from_iter(ids.into_iter().zip(numbers).map(|(id, number)| {
        *known.entry(number).or_insert_with(|| {
            distinct.push(id);
            distinct.len() - 1
        })
    }));
    (distinct, places)
}

impl Prints {
    /// Gives out invitations for good.
    pub fn hand_out(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        ids: Vec<String>,
        renew: bool,
    ) -> Result<Vec<Invited>> {
        let invited = invite(dispatch, books, ids, renew)?;
        if !self.copies.is_empty() {
            for (_, invitation) in invitations_of(books, &invited)? {
                self.copies.remove(&invitation);
            }
        }
        Ok(invited)
    }

    pub fn print(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        ids: Vec<String>,
        renew: bool,
    ) -> Result<Print> {
        let had = books.roster.invited();
        let numbers = invitees(books, &ids)?;
        let (distinct, places) = once_each(ids, &numbers);
        let invited = invite(dispatch, books, distinct, renew)?;
        let slips = Vec::from_iter(places.iter().map(|it| invited[*it].clone()));
        let invitations = invitations_of(books, &slips)?;
        for (uid, invitation) in &invitations {
            if renew || !had.contains(books.roster.number(uid)?) {
                self.copies.entry(*invitation).or_default();
            }
            (self.copies.entry(*invitation)).and_modify(|copies| *copies += 1);
        }
        if self.recent.len() == REMEMBERED_PRINTS {
            for (_, invitation) in self.recent.pop_front().unwrap_or_default().1 {
                self.copies.remove(&invitation);
            }
        }
        let print = fresh::rng().random();
        self.recent.push_back((print, invitations));
        Ok(Print { print, slips })
    }

    pub fn take_back(
        &mut self,
        dispatch: &mut Dispatch,
        books: &mut Books,
        print: u32,
    ) -> Result<TakenBack> {
        let Some(at) = self.recent.iter().position(|it| it.0 == print) else {
            let reason = "Lantern no longer knows who else has those invitations, so they still \
                          work; print them again, or withdraw them";
            return Err(Error::Conflict(reason.into()));
        };
        let (mut outcome, mut unused) = (TakenBack::default(), Vec::new());
        for (uid, invitation) in &self.recent[at].1 {
            let Ok(number) = books.roster.number(uid) else {
                continue;
            };
            let record = rows::record(&books.store, number)?;
            let reason = match record.invitation.as_ref().map(|it| it.id()) {
                _ if record.answered == Some(*invitation) => "it has been answered",
                None => continue,
                Some(now) if now != *invitation => "it has been replaced by another",
                Some(_) if self.copies.get(invitation) != Some(&1) => {
                    "it was also printed or shown another time"
                }
                Some(_) => {
                    outcome.withdrawn.push(record.person.named());
                    unused.push(uid.clone());
                    continue;
                }
            };
            let (Named { id, name }, reason) = (record.person.named(), reason.into());
            outcome.kept.push(Flagged { id, name, reason });
        }
        editing::edit(dispatch, books, |edit| edit.each(&unused, Edit::withdraw))?;
        for (_, invitation) in self.recent.remove(at).unwrap_or_default().1 {
            if let Some(copies @ 2..) = self.copies.remove(&invitation) {
                self.copies.insert(invitation, copies - 1);
            }
        }
        Ok(outcome)
    }
}

/// Their numbers. It fails where inviting them would be refused, and changes nothing.
pub fn invitees(books: &mut Books, ids: &[String]) -> Result<Vec<u32>> {
    books.check_may_send(books.clock.wall_ms())?;
    let mut edit = Edit::new(&mut books.roster, &books.store);
    ids.iter().map(|id| edit.invitee(id)).collect()
}

pub fn invite(
    dispatch: &mut Dispatch,
    books: &mut Books,
    ids: Vec<String>,
    renew: bool,
) -> Result<Vec<Invited>> {
    let organizer = books.check_may_send(books.clock.wall_ms())?;
    if books.profile.organizer != Some(organizer) {
        (books.profile).change(&books.store, |it| it.organizer = Some(organizer))?;
    }
    let inviter = Inviter {
        organizer,
        federation: books.listing.directories.latest().federation.0,
        device: books.listing.key,
        now_ms: books.clock.now_ms(),
    };
    let mut invited: Vec<Invited> = editing::edit(dispatch, books, |edit| {
        (ids.into_iter().map(|id| edit.invite(id, renew, &inviter))).collect()
    })?;
    if let Some(app) = &books.listing.directories.latest().app_address {
        (invited.iter_mut()).for_each(|it| it.invitation = address::link(app, &it.invitation));
    }
    Ok(invited)
}

/// Each person's uid and the id of her invitation, once.
fn invitations_of(books: &Books, invited: &[Invited]) -> Result<Vec<(String, u64)>> {
    let mut all = Vec::new();
    for Invited { uid, .. } in invited {
        let record = rows::record(&books.store, books.roster.number(uid)?)?;
        let hers = record.invitation.map(|it| (uid.clone(), it.id()));
        all.extend(hers.filter(|it| !all.contains(it)));
    }
    Ok(all)
}

pub fn enrol(dispatch: &mut Dispatch, books: &mut Books, all: Vec<Enrolment>) -> Result<()> {
    let (device, floors) = (books.listing.device.clone(), books.ratchet.floors.clone());
    let enrol =
        |edit: &mut Edit| (all.into_iter()).try_for_each(|it| edit.enrol(it, &device, &floors));
    editing::edit(dispatch, books, enrol)
}
