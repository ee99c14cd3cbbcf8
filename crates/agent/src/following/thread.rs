//! One alert of a desk's with its corrections, and what is to become of its newest version.
//!
//! Hearing a version only gathers facts, and gives the same in any order. [`Thread::judge`] alone
//! decides, by those facts, her rule, her decisions and what her members may have.

use std::collections::BTreeMap;

use lantern_notification::{AlertId, Kind, Variant};
use lantern_protocol::{OrganizerId, PublicKey};
use serde::{Deserialize, Serialize};

use super::rule::{Fate, Hold, Incoming, Rule};
use crate::outbox::copies::Copies;

/// As many versions as an honest desk's alert can have.
const MOST_OUTRANKED: usize = 1_000;

/// One version of a marked alert, as the phone verified it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    pub desk: OrganizerId,
    /// The desk's key that signed it.
    pub device: PublicKey,
    pub id: AlertId,
    pub revision: u64,
    /// The tags of versions that come before it whatever their revisions. Its thread takes them over.
    #[serde(skip)]
    pub outranks: Vec<u16>,
    pub corrects: Option<AlertId>,
    pub kind: Kind,
    pub urgent: bool,
    /// As relays certified it. The desk's own clock decides nothing.
    pub published_ms: u64,
    pub expires_ms: Option<u64>,
    pub text: String,
    pub variants: Vec<Variant>,
}

/// The versions of one kind, without their words.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Outline {
    kind: Kind,
    first_ms: u64,
    until_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Thread {
    pub newest: Heard,
    pub fate: Fate,
    pub hold: Option<Hold>,
    /// She has approved the newest version.
    pub is_approved: bool,
    /// Her alert for the last version that was passed on.
    pub copy: Option<AlertId>,
    /// When it took its place under the rate.
    pub(super) counted_ms: Option<u64>,
    earlier_text: Option<String>,
    /// The key of the newest version has been revoked, and all that waited has been stopped.
    pub(super) is_stopped: bool,
    was_approved: bool,
    /// A revocation cancelled that copy, and not she.
    pub(super) was_copy_stopped: bool,
    /// For each tag that is outranked, the lowest revision of those that say so.
    ceilings: BTreeMap<u16, u64>,
    /// The other versions that have come, or been overtaken while open, since it was last judged.
    earlier: Vec<Outline>,
    /// Until when a version stands that may have gone before a restore. Zero if none may have.
    doubted_until_ms: u64,
    /// The restored outbox knew of nobody who had one, so it may have gone to the rule's group.
    went_unrecorded: bool,
    /// What the outbox knew when it last erased a version.
    pub erased: Option<Copies>,
    /// Its newest version has been judged under today's rule, with every earlier page read.
    #[serde(skip)]
    pub(super) is_judged: bool,
    /// When the agent first looked at its newest version.
    #[serde(skip)]
    pub(super) seen_ms: Option<u64>,
}

/// What a thread is judged by, besides what it has heard.
pub struct Facts<'a> {
    pub rule: &'a Rule,
    pub now_ms: u64,
    /// What was published before this may have been passed on, dropped or cancelled by a store that is lost.
    pub reviewed_ms: u64,
    pub copies: &'a Copies,
    /// A member may have a version, or is due one.
    pub is_with_members: bool,
}

impl Heard {
    fn outline(&self) -> Outline {
        Outline {
            kind: self.kind,
            first_ms: self.published_ms,
            until_ms: self.expires_ms.unwrap_or(u64::MAX),
        }
    }
}

impl Thread {
    pub(super) fn new(rule: &Rule, heard: Heard) -> Self {
        let mut thread = Self {
            newest: heard.clone(),
            fate: Fate::Open,
            hold: rule.approve.then_some(Hold::Approval),
            is_approved: false,
            copy: None,
            counted_ms: None,
            earlier_text: None,
            is_stopped: false,
            was_approved: false,
            was_copy_stopped: false,
            ceilings: BTreeMap::new(),
            earlier: Vec::new(),
            doubted_until_ms: 0,
            went_unrecorded: false,
            erased: None,
            is_judged: false,
            seen_ms: None,
        };
        thread.hear(rule, heard);
        thread
    }

    pub(super) fn hear(&mut self, rule: &Rule, heard: Heard) {
        for tag in (heard.outranks.iter()).take(MOST_OUTRANKED.saturating_sub(self.ceilings.len()))
        {
            let ceiling = self.ceilings.entry(*tag).or_insert(u64::MAX);
            *ceiling = heard.revision.min(*ceiling);
        }
        if heard.id == self.newest.id {
            return;
        }
        if rule.kinds.contains(&heard.kind) {
            self.counted_ms = self.counted_ms.map(|ms| ms.min(heard.published_ms));
        }
        if !self.is_before(&self.newest, &heard) {
            return self.note_earlier(heard.outline());
        }
        let overtaken = std::mem::replace(&mut self.newest, heard);
        if self.is_open() {
            self.note_earlier(overtaken.outline());
        }
        self.earlier_text = Some(overtaken.text).filter(|it| !it.is_empty());
        self.hold = match self.hold.take() {
            _ if rule.approve => Some(Hold::Approval),
            // These were about that version alone.
            Some(Hold::Refused(_) | Hold::Review) => None,
            held => held,
        };
        (self.fate, self.is_approved, self.is_stopped) = (Fate::Open, false, false);
        (self.is_judged, self.seen_ms) = (false, None);
    }

    /// As phones rank them.
    fn is_before(&self, one: &Heard, other: &Heard) -> bool {
        let place = |it: &Heard| {
            let ceiling = self.ceilings.get(&it.id.tag());
            let most = ceiling.map_or(u64::MAX, |it| it.saturating_sub(1));
            (it.revision.min(most), it.published_ms, it.id)
        };
        one.corrects != Some(other.id)
            && (other.corrects == Some(one.id) || place(one) < place(other))
    }

    fn note_earlier(&mut self, new: Outline) {
        match self.earlier.iter_mut().find(|it| it.kind == new.kind) {
            Some(it) => {
                it.first_ms = it.first_ms.min(new.first_ms);
                it.until_ms = it.until_ms.max(new.until_ms);
            }
            None => self.earlier.push(new),
        }
    }

    /// If it has yet to be judged by the rate, when it was first published with a kind that she passes on.
    pub(super) fn claim_ms(&self, rule: &Rule) -> Option<u64> {
        let is_new = self.is_open() && self.hold.is_none() && !self.was_let_go() && !rule.approve;
        let all = self.earlier.iter().copied().chain([self.newest.outline()]);
        let wanted = all.filter(|it| is_new && rule.kinds.contains(&it.kind));
        wanted.map(|it| it.first_ms).min()
    }

    /// Holds it, ends it, or leaves it [due](Self::is_due).
    pub(super) fn judge(&mut self, facts: &Facts, is_past_rate: bool) {
        let is_wanted = |kind| facts.rule.kinds.contains(&kind);
        match self.claim_ms(facts.rule) {
            Some(_) if is_past_rate && !facts.is_with_members => self.hold = Some(Hold::Rate),
            claim_ms => self.counted_ms = self.counted_ms.or(claim_ms),
        }
        let doubt = |it: Outline| match is_wanted(it.kind) && it.first_ms < facts.reviewed_ms {
            true => it.until_ms,
            false => 0,
        };
        let earlier = self.earlier.drain(..).map(doubt);
        let doubted_ms = earlier.fold(self.doubted_until_ms, u64::max);
        let newest = self.newest.outline();
        self.doubted_until_ms = doubted_ms.max(doubt(newest));
        self.went_unrecorded |= self.doubted_until_ms > 0 && !facts.is_with_members;
        if self.hold.is_none() && !self.is_approved {
            self.hold = match () {
                () if facts.rule.approve => Some(Hold::Approval),
                () if facts.is_with_members => None,
                () if facts.copies.was_cancelled && !self.was_copy_stopped => Some(Hold::Dropped),
                () => (doubted_ms == 0 && doubt(newest) > 0).then_some(Hold::Review),
            };
        }
        let is_owed = facts.is_with_members || doubted_ms > facts.now_ms || self.is_approved;
        if !is_owed && !is_wanted(newest.kind) {
            self.end(Fate::OtherKind);
        } else if newest.until_ms.max(self.stands_until_ms(facts.copies)) <= facts.now_ms {
            self.end(Fate::Expired);
        }
    }

    /// Until when members may be left with a text of it. A correction goes for so long, even if it has expired.
    pub fn stands_until_ms(&self, copies: &Copies) -> u64 {
        copies.stand_until_ms.max(self.doubted_until_ms)
    }

    /// Whether the rule's group may be left with a text of which the outbox has no record.
    pub fn may_be_with_group(&self, now_ms: u64) -> bool {
        self.went_unrecorded && now_ms < self.doubted_until_ms
    }

    pub fn is_open(&self) -> bool {
        self.fate == Fate::Open
    }

    /// Whether nothing holds it so far.
    pub fn is_due(&self) -> bool {
        self.is_open() && self.hold.is_none()
    }

    /// Whether the rate no longer concerns it.
    pub(super) fn was_let_go(&self) -> bool {
        self.copy.is_some() || self.counted_ms.is_some() || self.was_approved
    }

    pub(super) fn approve(&mut self) {
        (self.hold, self.is_approved, self.was_approved) = (None, true, true);
    }

    /// From here on, only the outbox has its text.
    pub(super) fn pass(&mut self, copy: AlertId) {
        if !self.was_let_go() {
            self.counted_ms = Some(self.newest.published_ms);
        }
        (self.copy, self.hold, self.was_copy_stopped) = (Some(copy), None, false);
        self.erase_texts();
        self.end(Fate::PassedOn);
    }

    pub(super) fn end(&mut self, fate: Fate) {
        (self.fate, self.newest.variants) = (fate, Vec::new());
    }

    pub(super) fn has_texts(&self) -> bool {
        !self.newest.text.is_empty() || self.earlier_text.is_some()
    }

    pub(super) fn erase_texts(&mut self) {
        (self.newest.text, self.earlier_text) = (String::new(), None);
    }

    pub fn describe(&self, desk_name: String) -> Incoming {
        let (it, hold) = (self.newest.clone(), self.hold.clone());
        let hold = hold.filter(|_| self.is_open());
        let why = match (self.fate, &hold) {
            (_, Some(Hold::Approval)) => "It waits for your approval.".into(),
            (_, Some(Hold::Rate)) => {
                "It waits for you, since the desk has passed your rate.".into()
            }
            (_, Some(Hold::Dropped)) => {
                "It waits for you, since you dropped or cancelled an earlier version.".into()
            }
            (_, Some(Hold::Review)) => "It waits for you, since it came before you reviewed a restore, and you may have stopped it then. Phones that have it will not show it twice.".into(),
            (_, Some(Hold::Refused(why))) => format!("It waits for you, since {why}."),
            (Fate::Open, _) => "It goes as soon as the agent has caught up and can send, if your rule lets it.".into(),
            (Fate::PassedOn, _) => "It was passed on.".into(),
            (Fate::Dropped, _) => "It was dropped.".into(),
            (Fate::Expired, _) => "It expired before it could be passed on.".into(),
            (Fate::Revoked, _) => "It was stopped, since the desk's key was revoked.".into(),
            (Fate::OtherKind, _) => "Your rule leaves its kind out.".into(),
        };
        Incoming {
            desk: it.desk,
            desk_name,
            alert: it.id,
            fate: self.fate,
            hold,
            why,
            kind: it.kind,
            urgent: it.urgent,
            text: it.text,
            variants: it.variants,
            is_correction: it.corrects.is_some(),
            earlier_text: self.earlier_text.clone(),
            published_ms: it.published_ms,
            expires_ms: it.expires_ms,
            passed_on_as: self.copy,
        }
    }
}
