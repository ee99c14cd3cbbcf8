//! A member's key and enrolments, and the search of verified pages for her alerts.

use std::collections::HashSet;

use ed25519_dalek::VerifyingKey;
use lantern_notification::{
    AlertId, Columns, Contact, Invitation, Layout, Leave, MemberKey, Pair, RATCHET_MS, Reply,
    Starts, Want,
};
use lantern_protocol::{Bucket, Directory, Hash, OrganizerId, PageNumber};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
use super::enrolment::{Enrolment, EnrolmentState, EnrolmentStatus};
use super::inbox::{Alert, NO_ENROLMENT};
use super::window::{Devices, Window};
use crate::chain::{ChainedDigest, ColumnId};
use crate::error::Error;

/// One key, and so one bucket, for any number of organizers and of people who share the phone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    key: MemberKey,
    last_number: u32,
    pub(crate) enrolments: Vec<Enrolment>,
    pub(crate) left: Vec<Left>,
    /// By organizer, enrolment and id. Rebuilt from the inbox.
    #[serde(skip)]
    pub(crate) shown: HashSet<(OrganizerId, u32, AlertId)>,
}

/// What came of taking an invitation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    /// To hand back to the organizer.
    pub reply: Reply,
    /// The phone had taken this invitation before, and the reply is the same.
    pub repeat: bool,
    /// The organizer was blocked, and no longer is.
    pub unblocked: bool,
}

/// An enrolment that the member has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    pub organizer: OrganizerId,
    pub person: Option<String>,
    /// With this the organizer marks the person as opted out.
    pub code: String,
}

pub(crate) enum Found {
    Alert(Alert),
    Notice {
        organizer: OrganizerId,
        organizer_name: String,
        enrolment: EnrolmentStatus,
    },
}

/// How a page comes to be read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pass {
    InOrder,
    /// Before the cursor has got there. It will come again in order.
    Ahead,
    /// After the cursor has passed it, for the text of records that wait.
    Back,
}

impl Member {
    pub fn new(key: MemberKey) -> Self {
        Self {
            key,
            last_number: NO_ENROLMENT,
            enrolments: Vec::new(),
            left: Vec::new(),
            shown: HashSet::new(),
        }
    }

    pub fn bucket(&self, directory: &Directory) -> Bucket {
        directory.settings.bucket_of(&self.key.public())
    }

    /// Adds an enrolment whose pair the organizer already holds.
    pub fn add_contact(&mut self, id: OrganizerId, pair: Pair) {
        self.enrol(id, pair, EnrolmentState::Enrolled);
    }

    pub(crate) fn enrol(
        &mut self,
        id: OrganizerId,
        pair: Pair,
        state: EnrolmentState,
    ) -> &mut Enrolment {
        self.last_number += 1;
        self.enrolments.reserve_exact(1);
        self.enrolments
            .push_mut(Enrolment::new(self.last_number, id, pair, state))
    }

    /// Takes an invitation. Earlier enrolments with the organizer stay: they may be other people's,
    /// and she may never accept this one.
    pub fn join(
        &mut self,
        invitation: &Invitation,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Reply, Error> {
        if invitation.federation() != directory.federation.0 {
            return Err(Error::OtherFederation);
        }
        let id = invitation.organizer();
        let hash = Hash::of(&[invitation.to_string().as_bytes()]);
        let mut answers = self.enrolments.iter().filter_map(|it| it.answer.as_deref());
        if let Some((_, reply)) = answers.find(|(answered, _)| *answered == hash) {
            return Ok(reply.clone());
        }
        let entry = directory.organizer(id);
        let device = entry.and_then(|entry| VerifyingKey::from_bytes(&entry.card.signing.0).ok());
        let device = device.ok_or(Error::UnknownOrganizer(id))?;
        let (pair, reply) = invitation
            .accept(&self.key, &device, rng)
            .map_err(Error::Invitation)?;
        self.enrol(id, pair, EnrolmentState::Waiting).answer = Some((hash, reply.clone()).into());
        Ok(reply)
    }

    /// Erases the secrets of one enrolment with the organizer, or of all.
    pub(crate) fn leave(&mut self, id: OrganizerId, only: Option<u32>) -> Result<Vec<Left>, Error> {
        let chosen = |it: &mut Enrolment| it.organizer == id && only.is_none_or(|n| n == it.number);
        let end = |enrolment: Enrolment| Left {
            organizer: id,
            code: Leave::new(&self.key, enrolment.contact.pair()).to_string(),
            person: enrolment.person,
        };
        let left: Vec<_> = self.enrolments.extract_if(.., chosen).map(end).collect();
        if left.is_empty() {
            return Err(only.map_or(Error::NotJoined(id), |n| Error::NoSuchEnrolment(id, n)));
        }
        self.left.extend_from_slice(&left);
        Ok(left)
    }

    pub(crate) fn with(&self, id: OrganizerId) -> impl Iterator<Item = &Enrolment> + Clone {
        self.enrolments.iter().filter(move |it| it.organizer == id)
    }

    fn numbered(&self, number: u32) -> Option<&Enrolment> {
        self.enrolments.iter().find(|it| it.number == number)
    }

    pub(super) fn token(&self, number: u32) -> Option<u64> {
        self.numbered(number)?.token
    }

    /// The last with the same token.
    fn latest<'a>(&'a self, enrolment: &'a Enrolment) -> &'a Enrolment {
        let latest = (self.enrolments.iter()).rfind(|it| it.shares_token(enrolment));
        latest.unwrap_or(enrolment)
    }

    /// Whether two enrolments may be one person's although their tokens differ: the first has ended,
    /// and nothing shows that both were enrolled at once.
    pub(super) fn may_be_added_again(&self, old: u32, new: u32) -> bool {
        let (Some(old), Some(new)) = (self.numbered(old), self.numbered(new)) else {
            return false;
        };
        let old = self.latest(old);
        old.has_ended()
            && old.notice_ms <= new.notice_ms
            && !(self.enrolments.iter()).any(|it| it.shares_token(new) && it.number < old.number)
    }

    /// The enrolments from `hers` on that the organizer sends to, and that seem to be for the same person.
    pub(crate) fn reaching<'a>(
        &'a self,
        hers: &'a Enrolment,
    ) -> impl Iterator<Item = &'a Enrolment> {
        let is_hers = |it: &Enrolment| match (hers.token, &hers.person) {
            _ if it.shares_token(hers) => true,
            (Some(_), None) => false,
            // She has moved to another phone.
            (Some(_), _) if self.latest(hers).state == EnrolmentState::Replaced => false,
            (Some(_), _) => {
                it.person == hers.person && self.may_be_added_again(hers.number, it.number)
            }
            // It may have been replaced before its first notice.
            (None, None) if hers.state != EnrolmentState::Removed => true,
            _ => it.person == hers.person,
        };
        (self.with(hers.organizer))
            .filter(|it| it.number >= hers.number)
            .filter(move |it| it.state == EnrolmentState::Enrolled && is_hers(it))
    }

    /// The person's present name, which her earlier enrolments are not told.
    pub(super) fn person(&self, number: u32) -> Option<String> {
        self.latest(self.numbered(number)?).person.clone()
    }

    pub(super) fn status_of(&self, enrolment: &Enrolment) -> EnrolmentStatus {
        EnrolmentStatus {
            person: self.person(enrolment.number),
            ..enrolment.status()
        }
    }

    /// Whether the organizer or the member has ended the enrolment with this number.
    pub(super) fn has_ended(&self, number: u32) -> bool {
        self.numbered(number).is_none_or(Enrolment::has_ended)
    }

    /// Changes the blocks of each enrolment with the organizer.
    pub(super) fn change_blocks(
        &mut self,
        id: OrganizerId,
        change: impl Fn(&mut Blocks),
    ) -> Result<(), Error> {
        self.with(id).next().ok_or(Error::NotJoined(id))?;
        let enrolments = self.enrolments.iter_mut().filter(|it| it.organizer == id);
        enrolments.for_each(|it| change(&mut it.blocks));
        Ok(())
    }

    /// Returns the alerts that the window's newest page completes, except those returned before.
    /// One that is for two people on this phone comes once for each.
    pub fn scan(&mut self, window: &Window) -> Vec<Alert> {
        let alert = |found| match found {
            Found::Alert(alert) => Some(alert),
            Found::Notice { .. } => None,
        };
        let found = self.search(window, Pass::InOrder);
        found.into_iter().filter_map(alert).collect()
    }

    pub(super) fn search(&mut self, window: &Window, pass: Pass) -> Vec<Found> {
        match window.columns.split_last() {
            Some((page, earlier)) => self.scan_columns(&window.devices, page, earlier, pass),
            None => Vec::new(),
        }
    }

    pub(super) fn scan_columns(
        &mut self,
        devices: &Devices,
        page: &Columns,
        earlier: &[Columns],
        pass: Pass,
    ) -> Vec<Found> {
        let (mut found, number) = (Vec::new(), PageNumber(page.number()));
        let mut notices = Vec::new();
        for enrolment in &mut self.enrolments {
            let organizer = enrolment.organizer;
            let Some((name, device)) = devices.get(organizer) else {
                continue;
            };
            let earlier = &devices.before_revocation(organizer, earlier);
            let scan = |contact: &mut Contact| contact.scan(&self.key, device, page, earlier);
            let completed = match pass {
                Pass::InOrder => scan(&mut enrolment.contact),
                Pass::Ahead => enrolment.contact.ahead(scan),
                Pass::Back => enrolment.contact.look_back(device, page, earlier),
            };
            for verified in completed {
                let content = verified.content();
                let before = content.notice.map(|_| enrolment.status());
                let is_news = enrolment.heard(content);
                notices
                    .extend(before.map(|it| (organizer, it, enrolment.status(), content.sent_ms)));
                if is_news {
                    found.push(Found::Notice {
                        organizer,
                        organizer_name: name.into(),
                        enrolment: enrolment.status(),
                    });
                } else if content.notice.is_none()
                    && !enrolment.blocks.hide(page.time_ms())
                    && !self.shown.contains(&(organizer, NO_ENROLMENT, content.id))
                    && self.shown.insert((organizer, enrolment.number, content.id))
                {
                    found.push(Found::Alert(Alert::new(enrolment, name, verified, number)));
                }
            }
        }
        for (organizer, before, now, sent_ms) in notices {
            if let Some(name) = before.person.as_ref().filter(|_| before != now) {
                self.rename_replaced(organizer, name, &now);
            }
            self.share_notice(organizer, &before, &now, sent_ms);
        }
        found
    }

    /// An organizer holds one pair for a person and tells only that one. After a restore, the phone may
    /// have others with the same token that she has forgotten.
    fn share_notice(
        &mut self,
        organizer: OrganizerId,
        before: &EnrolmentStatus,
        now: &EnrolmentStatus,
        sent_ms: u64,
    ) {
        let Some(token) = self.token(now.number) else {
            return;
        };
        // One pair ends twice only if a restore brought it back. A stamp alone shows nothing, since a
        // first end may be stamped after the next enrolment.
        let ended_again =
            (before.state, now.state) == (EnrolmentState::Replaced, EnrolmentState::Removed);
        let mut later_end = None;
        let newest_first = self.enrolments.iter_mut().rev();
        for it in newest_first.filter(|it| (it.organizer, it.token) == (organizer, Some(token))) {
            if it.number > now.number && it.notice_ms < Some(sent_ms) {
                if before.person != now.person {
                    it.person.clone_from(&now.person);
                }
                if ended_again {
                    it.state = now.state;
                }
            }
            match it.has_ended() {
                true => later_end = Some(it.state),
                false => it.state = later_end.unwrap_or(it.state),
            }
        }
    }

    /// Without a token, only the name shows whose an earlier enrolment was.
    fn rename_replaced(&mut self, organizer: OrganizerId, before: &str, now: &EnrolmentStatus) {
        for it in &mut self.enrolments {
            if (it.organizer, it.state) == (organizer, EnrolmentState::Replaced)
                && it.number < now.number
                && it.token.is_none()
                && it.person.as_deref() == Some(before)
            {
                it.person.clone_from(&now.person);
            }
        }
    }

    /// The columns of a page that may hold something for this member, once for each reason, and
    /// whether that stems from an organizer whom she has blocked.
    pub(super) fn wanted(
        &mut self,
        devices: &Devices,
        digest: &ChainedDigest,
        pass: Pass,
    ) -> Vec<(ColumnId, Want, bool)> {
        let (page, settings) = (digest.number(), &digest.directory().settings);
        let starts = digest.digest().starts().clone();
        let starts = Starts::new(page.0, digest.time_ms(), Layout::of(settings), starts);
        let mut wanted = Vec::new();
        for enrolment in &mut self.enrolments {
            let Some((_, device)) = devices.get(enrolment.organizer) else {
                continue;
            };
            let wants = |contact: &mut Contact| contact.wants(&self.key, device, &starts);
            let mut wants = match pass {
                Pass::Ahead => enrolment.contact.ahead(wants),
                Pass::InOrder | Pass::Back => wants(&mut enrolment.contact),
            };
            // Of a blocked organizer only notices matter, which no cohort gets.
            let is_blocked = enrolment.blocks.hide(digest.time_ms());
            wants.retain(|(_, want)| !(is_blocked && matches!(want, Want::Cohort { .. })));
            let named = |(index, want)| (ColumnId { page, index }, want, is_blocked);
            wanted.extend(wants.into_iter().map(named));
        }
        wanted
    }

    pub(super) fn forget_ahead(&mut self) {
        (self.enrolments.iter_mut()).for_each(|it| it.contact.forget_ahead());
    }

    pub(super) fn waiting_records(&self) -> impl Iterator<Item = Hash> {
        (self.enrolments.iter()).flat_map(|it| it.contact.waiting_records())
    }

    /// The start of the earliest day whose pages can still be opened.
    pub(crate) fn first_day_ms(&self) -> Option<u64> {
        let pairs = self.enrolments.iter().map(|it| it.contact.pair());
        pairs.map(Pair::first_day_ms).min()
    }

    /// As [`Member::forget_before`], but keeps what an alert needs whose text comes late.
    pub(super) fn forget_keys_before(&mut self, time_ms: u64) {
        (self.enrolments.iter_mut()).for_each(|it| it.contact.forget_keys_before(time_ms));
    }

    /// Erases the secrets that open pages from before the day of `time_ms`.
    pub(crate) fn forget_before(&mut self, time_ms: u64) {
        for enrolment in &mut self.enrolments {
            enrolment.contact.forget_before(time_ms);
            (enrolment.blocks).forget_before(time_ms.saturating_sub(2 * RATCHET_MS));
        }
    }
}
