//! What is remembered of phones that were cut off.
//!
//! Such a phone may have answered someone's invitation before it was stolen, and its owner may have
//! made a leave code on it. Both codes can arrive afterwards.

use std::collections::BTreeSet;

use lantern_notification::Pair;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::store::{Store, row};

/// The start of a member's key.
type Phone = [u8; 8];

/// Is "cut off" when the store has gone back or has a new key. Slips from before then may have been
/// answered already, or be known to whoever had the old one. No member can have this key.
pub const ANY_PHONE: [u8; 32] = [0; 32];

/// Invitations and cut-offs in the order of their making, from the oldest unanswered invitation on.
#[derive(Default, Serialize, Deserialize)]
pub struct CutOffs(Vec<Spell>);

#[derive(Serialize, Deserialize)]
struct Spell {
    /// Those who were invited since the spell before.
    invited: RoaringBitmap,
    then_cut_off: Vec<Phone>,
}

/// Under the number of someone who was cut off, until she has another phone or is removed.
#[derive(Serialize, Deserialize)]
pub struct LeaveCheck(pub Pair);

/// Where each phone's [`LeaveCheck`]s are, or were. Anyone can post leave codes, so none may cost a scan.
pub struct LeaveChecks(BTreeSet<(Phone, u32)>);

row!(CutOffs, CutOffs);
row!(LeaveCheck, LeaveChecks);

impl CutOffs {
    /// `unanswered` are all who have an invitation.
    pub fn add(&mut self, members: &[[u8; 32]], mut unanswered: RoaringBitmap) {
        for spell in &mut self.0 {
            spell.invited &= &unanswered;
            unanswered -= &spell.invited;
        }
        self.0.push(Spell {
            invited: unanswered,
            then_cut_off: members.iter().map(phone).collect(),
        });
        let needless = self.0.iter().take_while(|it| it.invited.is_empty());
        self.0.drain(..needless.count());
    }

    pub fn handle_new_invitation(&mut self, person: u32) {
        (self.0.iter_mut()).for_each(|spell| _ = spell.invited.remove(person));
    }

    /// Whether this phone was cut off after her invitation was made.
    pub fn bars(&self, person: u32, member: &[u8; 32]) -> bool {
        let mut since = self.0.iter().skip_while(|it| !it.invited.contains(person));
        since.any(|it| it.then_cut_off.contains(&phone(member)))
    }
}

impl LeaveCheck {
    pub fn of(mut pair: Pair) -> Self {
        pair.retire();
        Self(pair)
    }
}

impl LeaveChecks {
    pub fn load(store: &Store) -> Result<Self> {
        let mut checks = Self(BTreeSet::new());
        store.each(|number, check| checks.add(number, &check))?;
        Ok(checks)
    }

    pub fn add(&mut self, number: u32, check: &LeaveCheck) {
        self.0.insert((phone(check.0.member()), number));
    }

    pub fn candidates(&self, phone: Phone) -> impl Iterator<Item = u32> {
        self.0.range((phone, 0)..=(phone, u32::MAX)).map(|it| it.1)
    }
}

fn phone(member: &[u8; 32]) -> Phone {
    member.as_chunks().0[0]
}
