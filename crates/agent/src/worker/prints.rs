//! Invitations that were made for a printer, and can be taken back if it printed nothing.
//!
//! An unanswered invitation is given to whoever asks for it, so several people may hold copies. A print
//! withdraws one only if every copy that ever left the agent was in a print that has been taken back.
//! Nothing here is stored: what is forgotten counts as handed out, and so stays valid.

use std::collections::{HashMap, VecDeque};

use lantern_protocol::fresh;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Worker;
use crate::roster::{Edit, rows};
use crate::{Error, Flagged, Invited, Named};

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

impl Worker {
    /// Their numbers. It fails where inviting them would be refused, and changes nothing.
    pub fn invitees(&mut self, ids: &[String]) -> Result<Vec<u32>, Error> {
        self.check_may_send(self.clock.wall_ms())?;
        let mut edit = Edit::new(&mut self.roster, &self.store);
        ids.iter().map(|id| edit.invitee(id)).collect()
    }

    /// Gives out invitations for good.
    pub fn hand_out(&mut self, ids: Vec<String>, renew: bool) -> Result<Vec<Invited>, Error> {
        let invited = self.invite(ids, renew)?;
        if !self.prints.copies.is_empty() {
            for (_, invitation) in self.invitations_of(&invited)? {
                self.prints.copies.remove(&invitation);
            }
        }
        Ok(invited)
    }

    pub fn print(&mut self, ids: Vec<String>, renew: bool) -> Result<Print, Error> {
        let had = self.roster.invited();
        let numbers = self.invitees(&ids)?;
        let (distinct, places) = once_each(ids, &numbers);
        let invited = self.invite(distinct, renew)?;
        let slips = Vec::from_iter(places.iter().map(|it| invited[*it].clone()));
        let invitations = self.invitations_of(&slips)?;
        for (uid, invitation) in &invitations {
            if renew || !had.contains(self.roster.number(uid)?) {
                self.prints.copies.entry(*invitation).or_default();
            }
            (self.prints.copies.entry(*invitation)).and_modify(|copies| *copies += 1);
        }
        if self.prints.recent.len() == REMEMBERED_PRINTS {
            for (_, invitation) in self.prints.recent.pop_front().unwrap_or_default().1 {
                self.prints.copies.remove(&invitation);
            }
        }
        let print = fresh::rng().random();
        self.prints.recent.push_back((print, invitations));
        Ok(Print { print, slips })
    }

    pub fn take_back(&mut self, print: u32) -> Result<TakenBack, Error> {
        let Some(at) = self.prints.recent.iter().position(|it| it.0 == print) else {
            let reason = "Lantern no longer knows who else has those invitations, so they still \
                          work; print them again, or withdraw them";
            return Err(Error::Conflict(reason.into()));
        };
        let (mut outcome, mut unused) = (TakenBack::default(), Vec::new());
        for (uid, invitation) in &self.prints.recent[at].1 {
            let Ok(number) = self.roster.number(uid) else {
                continue;
            };
            let record = rows::record(&self.store, number)?;
            let reason = match record.invitation.as_ref().map(|it| it.id()) {
                _ if record.answered == Some(*invitation) => "it has been answered",
                None => continue,
                Some(now) if now != *invitation => "it has been replaced by another",
                Some(_) if self.prints.copies.get(invitation) != Some(&1) => {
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
        self.withdraw_invitations(unused)?;
        for (_, invitation) in self.prints.recent.remove(at).unwrap_or_default().1 {
            if let Some(copies @ 2..) = self.prints.copies.remove(&invitation) {
                self.prints.copies.insert(invitation, copies - 1);
            }
        }
        Ok(outcome)
    }

    /// Each person's uid and the id of her invitation, once.
    fn invitations_of(&self, invited: &[Invited]) -> Result<Vec<(String, u64)>, Error> {
        let mut all = Vec::new();
        for Invited { uid, .. } in invited {
            let record = rows::record(&self.store, self.roster.number(uid)?)?;
            let hers = record.invitation.map(|it| (uid.clone(), it.id()));
            all.extend(hers.filter(|it| !all.contains(it)));
        }
        Ok(all)
    }
}
