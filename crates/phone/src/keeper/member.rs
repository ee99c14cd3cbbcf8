//! A member's key and enrolments, and the search of verified pages for her alerts.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ed25519_dalek::VerifyingKey;
use lantern_notification::{
    Columns, Contact, Era, Invitation, Leave, MemberKey, Notice, Pair, Reply, Verified,
};
use lantern_protocol::{
    Bucket, ChannelKey, Directories, Directory, Hash, OrganizerId, PageNumber, Shard,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::alert::{Alert, NO_ENROLMENT};
use super::enrolment::{Enrolment, EnrolmentState, EnrolmentStatus};
use super::people::{Outlook, People, Who};
use super::repeats::{Shown, admit};
use super::window::{Devices, Window};
use crate::chain::{Followed, VerifiedPage};
use crate::error::Error;

/// One key, and so one bucket, for any number of organizers and of people who share the phone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    key: MemberKey,
    last_number: u32,
    pub(crate) enrolments: Vec<Enrolment>,
    pub(crate) left: Vec<Left>,
    /// The invitations whose replies were posted or accepted. Once she has left, none can enrol her again.
    spent: Vec<Hash>,
    pub(crate) people: People,
    /// Rebuilt from the inbox.
    #[serde(skip)]
    pub(crate) shown: Shown,
    /// The enrolments that she has [put aside](Member::renewed_by). They have a row of their own.
    #[serde(skip)]
    pub(crate) spares: BTreeSet<u32>,
}

/// What came of taking an invitation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    /// To hand back to the organizer.
    pub reply: Reply,
    /// The phone had taken this invitation before, and the reply is the same.
    pub repeat: bool,
    /// The person who joins had blocked the organizer, and no longer has.
    pub unblocked: bool,
}

/// An enrolment that the member has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    pub organizer: OrganizerId,
    pub person: Option<String>,
    /// With this the organizer marks the person as opted out. Enrolments that ended together share one.
    pub code: String,
    /// Its number. Zero if that was not recorded.
    pub enrolment: u32,
}

pub(crate) enum Found {
    Alert(Alert),
    /// How someone stands has changed.
    Standing {
        organizer: OrganizerId,
        organizer_name: String,
        /// What the member must hear of that.
        news: Option<EnrolmentStatus>,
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

/// A look-back that is gathered only if a record needs it.
struct Earlier<F>(LazyCell<Vec<Columns>, F>);

impl<F: FnOnce() -> Vec<Columns>> AsRef<[Columns]> for Earlier<F> {
    fn as_ref(&self) -> &[Columns] {
        &self.0
    }
}

impl Member {
    pub fn new(key: MemberKey) -> Self {
        Self {
            key,
            last_number: NO_ENROLMENT,
            enrolments: Vec::new(),
            left: Vec::new(),
            spent: Vec::new(),
            people: People::default(),
            shown: Shown::new(),
            spares: BTreeSet::new(),
        }
    }

    pub fn bucket(&self, directory: &Directory) -> Bucket {
        directory.settings.bucket_of(&self.key.public())
    }

    pub(super) fn shard(&self, directories: &Directories) -> Shard {
        let latest = directories.latest();
        (latest.settings.shard_of(self.bucket(latest))).expect("a member's bucket exists")
    }

    /// Once for each enrolment.
    pub(crate) fn followed(&self, directory: &Directory) -> impl Iterator<Item = Followed> {
        self.enrolments
            .iter()
            .map(|it| self.followed_by(it, directory))
    }

    fn followed_by(&self, enrolment: &Enrolment, directory: &Directory) -> Followed {
        let id = enrolment.organizer;
        let key = || ChannelKey::of(&directory.federation, &self.key.public(), id);
        (id, *enrolment.channel_key.get_or_init(key))
    }

    /// Adds an enrolment whose pair the organizer already holds.
    pub fn add_contact(&mut self, id: OrganizerId, pair: Pair) {
        let number = self.enrol(id, pair).number;
        self.people.note_alert(number, 0);
    }

    /// Adds an enrolment for someone new, which waits to be accepted.
    pub(crate) fn enrol(&mut self, id: OrganizerId, pair: Pair) -> &mut Enrolment {
        self.last_number += 1;
        self.people.add(self.last_number, id);
        self.enrolments.reserve_exact(1);
        (self.enrolments).push_mut(Enrolment::new(self.last_number, id, pair))
    }

    /// Takes an invitation. `who` is needed if there are [`Member::candidates`], and is otherwise
    /// ignored. Earlier enrolments with the organizer stay, since she may never accept this one.
    pub fn join(
        &mut self,
        invitation: &Invitation,
        who: Option<Who>,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Reply, Error> {
        if invitation.federation() != directory.federation.0 {
            return Err(Error::OtherFederation);
        }
        if let Some((number, reply)) = self.answer_to(invitation) {
            self.people.note_id(number, invitation.person());
            self.spares.remove(&number);
            return Ok(reply);
        }
        self.check_unspent(invitation)?;
        let id = invitation.organizer();
        let entry = directory.organizer(id);
        let device = entry.and_then(|entry| VerifyingKey::from_bytes(&entry.card.signing.0).ok());
        let device = device.ok_or(Error::UnknownOrganizer(id))?;
        let (pair, reply) = invitation
            .accept(&self.key, &device, rng)
            .map_err(Error::Invitation)?;
        let who = match self.candidates(invitation).is_empty() {
            true => Who::SomeoneElse,
            false => who.ok_or(Error::WhoIsIt)?,
        };
        self.check_held(id, who)?;
        self.enrol(id, pair).answer = Some((hash(invitation), reply.clone()).into());
        self.people.identify(self.last_number, who);
        self.people.note_id(self.last_number, invitation.person());
        Ok(reply)
    }

    pub(super) fn note_posted(&mut self, invitation: &Invitation) {
        self.note_spent(hash(invitation));
    }

    fn note_spent(&mut self, hash: Hash) {
        if !self.spent.contains(&hash) {
            self.spent.push(hash);
        }
    }

    pub(crate) fn check_unspent(&self, invitation: &Invitation) -> Result<(), Error> {
        match self.spent.contains(&hash(invitation)) && self.answer_to(invitation).is_none() {
            true => Err(Error::SpentInvitation),
            false => Ok(()),
        }
    }

    pub(crate) fn made_by(&self, invitation: &Invitation) -> Option<EnrolmentStatus> {
        let (number, _) = self.answer_to(invitation)?;
        let hers = self.enrolments.iter().find(|it| it.number == number);
        hers.map(|it| self.status_of(it))
    }

    /// The people of whom the member must say whether the invitation is for one, each by her latest
    /// enrolment. There are none if the phone knows whom it is for.
    pub fn candidates(&self, invitation: &Invitation) -> Vec<EnrolmentStatus> {
        match self.invited(invitation) {
            Some(_) => Vec::new(),
            None => self.people_with(invitation.organizer()).collect(),
        }
    }

    /// Those whom the invitation may be for, and who have blocked its organizer.
    pub(crate) fn blockers(&self, invitation: &Invitation) -> Vec<EnrolmentStatus> {
        let invited = self.invited(invitation);
        let may_be_hers = |number| invited.is_none_or(|it| self.people.is_same_person(it, number));
        let people = self.people_with(invitation.organizer());
        (people.filter(|it| it.blocked && may_be_hers(it.number))).collect()
    }

    /// An enrolment of the person whom the invitation is for, if the phone knows her.
    fn invited(&self, invitation: &Invitation) -> Option<u32> {
        let by_id = || (self.people).with_id(invitation.organizer(), invitation.person()?);
        self.answer_to(invitation).map(|it| it.0).or_else(by_id)
    }

    /// Each by her latest enrolment.
    fn people_with(&self, id: OrganizerId) -> impl Iterator<Item = EnrolmentStatus> {
        let is_latest = |it: &&Enrolment| self.hers(it).all(|hers| hers.number <= it.number);
        self.with(id).filter(is_latest).map(|it| self.status_of(it))
    }

    /// Answers the question of [`Member::join`] for an enrolment that is already there.
    pub(crate) fn identify(&mut self, id: OrganizerId, number: u32, who: Who) -> Result<(), Error> {
        self.check_held(id, Who::SameAs { enrolment: number })?;
        self.check_held(id, who)?;
        self.people.identify(number, who);
        Ok(())
    }

    fn check_held(&self, id: OrganizerId, who: Who) -> Result<(), Error> {
        match who {
            Who::SameAs { enrolment } if self.with(id).all(|it| it.number != enrolment) => {
                Err(Error::NoSuchEnrolment(id, enrolment))
            }
            _ => Ok(()),
        }
    }

    /// The enrolment that the invitation has already made, and the reply.
    pub(super) fn answer_to(&self, invitation: &Invitation) -> Option<(u32, Reply)> {
        let hash = hash(invitation);
        self.enrolments.iter().find_map(|it| {
            let (answered, reply) = it.answer.as_deref()?;
            (*answered == hash).then(|| (it.number, reply.clone()))
        })
    }

    pub(crate) fn end(&mut self, id: OrganizerId, numbers: &[u32]) -> Vec<Left> {
        let (ended, before) = (self.erase(|it| numbers.contains(&it)), self.left.len());
        for ended in ended.chunks(Leave::MOST_ENROLMENTS) {
            let pairs = Vec::from_iter(ended.iter().map(|it| it.contact.pair()));
            let code = Leave::of_all(&self.key, &pairs).to_string();
            self.left.extend(ended.iter().map(|it| Left {
                organizer: id,
                code: code.clone(),
                person: self.people.name(it.number),
                enrolment: it.number,
            }));
        }
        self.left[before..].to_vec()
    }

    pub(super) fn erase(&mut self, chosen: impl Fn(u32) -> bool) -> Vec<Enrolment> {
        let erased = Vec::from_iter(self.enrolments.extract_if(.., |it| chosen(it.number)));
        for it in &erased {
            if let Some(answer) = &it.answer
                && self.people.was_accepted(it.number)
            {
                self.note_spent(answer.0);
            }
        }
        erased
    }

    /// Those who have left, and have not been enrolled again.
    pub(super) fn leavers(&self) -> impl Iterator<Item = &Left> {
        self.left.iter().filter(|left| {
            let is_back = |it| it > left.enrolment && self.people.was_accepted(it);
            left.enrolment != NO_ENROLMENT
                && !self.people.of_same_entry(left.enrolment).any(is_back)
        })
    }

    pub(crate) fn with(&self, id: OrganizerId) -> impl Iterator<Item = &Enrolment> + Clone {
        self.enrolments.iter().filter(move |it| it.organizer == id)
    }

    /// All the enrolments that are for the same person, this one included.
    fn hers<'a>(&'a self, enrolment: &'a Enrolment) -> impl Iterator<Item = &'a Enrolment> {
        (self.enrolments.iter())
            .filter(|it| self.people.is_same_person(enrolment.number, it.number))
    }

    /// Those of them that the organizer sends to.
    pub(crate) fn reaching<'a>(
        &'a self,
        enrolment: &'a Enrolment,
    ) -> impl Iterator<Item = &'a Enrolment> {
        (self.hers(enrolment)).filter(|it| self.people.state(it.number) == EnrolmentState::Enrolled)
    }

    /// Whether it gets no alerts and needs no warning, because another of the same person's says how she stands.
    pub(super) fn is_superseded(&self, enrolment: &Enrolment) -> bool {
        let (number, people) = (enrolment.number, &self.people);
        // The newer pair's own notice is on its way, and until then the organizer counts as waiting.
        let awaits = |it: &Enrolment| {
            it.number > number && people.state(it.number) == EnrolmentState::Waiting
        };
        match people.state(number) {
            EnrolmentState::Enrolled | EnrolmentState::Unconfirmed | EnrolmentState::Unknown => {
                false
            }
            EnrolmentState::Waiting => self.hers(enrolment).any(|it| match it.number > number {
                true => people.was_accepted(it.number),
                false => it.number < number && self.spares.contains(&number),
            }),
            EnrolmentState::Removed | EnrolmentState::Replaced => {
                self.reaching(enrolment).next().is_some()
                    || (people.is_renewed(number) && self.hers(enrolment).any(awaits))
            }
        }
    }

    /// One that gets no alerts has the name of the one that does.
    pub(crate) fn status_of(&self, enrolment: &Enrolment) -> EnrolmentStatus {
        let (number, state) = (enrolment.number, self.people.state(enrolment.number));
        let serving =
            (self.reaching(enrolment).last()).filter(|_| state != EnrolmentState::Enrolled);
        let name = |it: &Enrolment| self.people.name(it.number);
        let first = self.hers(enrolment).next().map(|it| it.number);
        let is_open = |it: &&Enrolment| {
            self.people.may_be(number) == Some(it.number)
                && !self.people.is_same_person(number, it.number)
        };
        let may_be = (self.enrolments.iter().find(is_open)).and_then(|it| self.reaching(it).last());
        EnrolmentStatus {
            number,
            person: serving.and_then(name).or_else(|| name(enrolment)),
            state: self.people.standing(number, Outlook::default()),
            same_as: first.filter(|it| *it != number),
            renewal: self.people.of_same_entry(number).any(|it| it < number),
            may_be: may_be.map(|it| it.number),
            blocked: enrolment.blocked,
        }
    }

    /// For the person who has taken the invitation. Returns whether she had a block.
    pub(super) fn lift_block(&mut self, invitation: &Invitation) -> bool {
        let invited = self.invited(invitation);
        let is_hers = |number| invited.is_some_and(|it| self.people.is_same_person(it, number));
        let blocked = (self.enrolments.iter_mut()).filter(|it| it.blocked && is_hers(it.number));
        blocked.map(|it| it.blocked = false).count() > 0
    }

    pub(super) fn is_blocked(&self, number: u32) -> bool {
        (self.enrolments.iter()).any(|it| it.number == number && it.blocked)
    }

    /// Returns the alerts that the window's newest page completes, except those returned before.
    /// One that is for two people on this phone comes once for each.
    pub fn scan(&mut self, window: &Window) -> Vec<Alert> {
        let alert = |found| match found {
            Found::Alert(alert) => Some(alert),
            Found::Standing { .. } => None,
        };
        let found = self.search(window, Pass::InOrder);
        found.into_iter().filter_map(alert).collect()
    }

    pub(super) fn search(&mut self, window: &Window, pass: Pass) -> Vec<Found> {
        match window.pages.split_last() {
            Some((page, earlier)) => self.scan_page(&window.devices, page, earlier.iter(), pass),
            None => Vec::new(),
        }
    }

    pub(super) fn scan_page<'a>(
        &mut self,
        devices: &Devices,
        page: &VerifiedPage,
        others: impl Iterator<Item = &'a VerifiedPage> + Clone,
        pass: Pass,
    ) -> Vec<Found> {
        let (mut found, mut marks, page_ms) = (Vec::new(), Vec::new(), page.time_ms());
        for index in 0..self.enrolments.len() {
            let organizer = self.enrolments[index].organizer;
            let Some(((name, device), directory)) = devices.get(organizer).zip(devices.directory())
            else {
                continue;
            };
            let followed = self.followed_by(&self.enrolments[index], directory);
            let (page, enrolment) = (&page.columns(followed), &mut self.enrolments[index]);
            let number = PageNumber(page.number());
            let earlier = &Earlier(LazyCell::new(|| {
                let revoked_ms = devices.revoked_ms(organizer);
                let unrevoked =
                    (others.clone()).filter(|it| revoked_ms.is_none_or(|ms| it.time_ms() < ms));
                unrevoked.map(|it| it.columns(followed)).collect()
            }));
            let scan = |contact: &mut Contact| contact.scan(&self.key, device, page, earlier);
            let completed = match pass {
                Pass::InOrder => scan(&mut enrolment.contact),
                Pass::Ahead => enrolment.contact.ahead(scan),
                Pass::Back => enrolment.contact.look_back(device, page, earlier),
            };
            // Ahead of the cursor, her own notice of the restore may be among the pages that are unread.
            let mark_key = enrolment.mark_key.filter(|_| pass == Pass::InOrder);
            marks.extend(mark_key.and_then(|it| Some((organizer, name, it.scan(device, page)?))));
            for verified in completed {
                found.extend(self.hear(index, name, &verified));
                if (self.people).note_era(self.enrolments[index].number, page.era()) {
                    let (organizer_name, news) = (name.into(), None);
                    found.push(Found::Standing {
                        organizer,
                        organizer_name,
                        news,
                    });
                }
                let (to, published_ms) = (&self.enrolments[index], verified.published_ms());
                if verified.content().notice.is_none() {
                    // Out of order, the page that completes it need not be its last. A shard that went back repeats dates.
                    let last = (others.clone())
                        .find(|it| it.time_ms() == published_ms && published_ms != page_ms);
                    let last = last.map_or(number, |it| it.header().number);
                    let person = self.people.name(to.number);
                    let alert = Alert::new(to, person, (name, devices), verified, last);
                    found.extend(admit(&mut self.shown, &self.people, alert).map(Found::Alert));
                }
            }
        }
        for (organizer, name, restored_ms) in marks {
            found.extend(self.hear_mark(organizer, name, restored_ms));
        }
        found
    }

    fn hear_mark(&mut self, organizer: OrganizerId, name: &str, restored_ms: u64) -> Vec<Found> {
        let before = self.shown_standings(organizer);
        let is_new = self.people.note_mark(organizer, restored_ms);
        let now = self.shown_standings(organizer).into_iter();
        let news = now.filter(|it| !before.contains(it)).map(Some);
        Vec::from_iter(
            news.chain(is_new.then_some(None))
                .map(|news| Found::Standing {
                    organizer,
                    organizer_name: name.into(),
                    news,
                }),
        )
    }

    /// Takes what a notification says of how someone stands, under the enrolment at `index`.
    fn hear(&mut self, index: usize, organizer_name: &str, verified: &Verified) -> Option<Found> {
        // By a fast clock, what an agent sent before a restore would seem to vouch for her after it.
        let content = verified.content();
        let sent_ms = content.sent_ms.min(verified.published_ms());
        let to = &mut self.enrolments[index];
        to.mark_key = (content.standing.and_then(|it| it.mark_key)).or(to.mark_key);
        let (organizer, number, is_blocked) = (to.organizer, to.number, to.blocked);
        let changed = |news| Found::Standing {
            organizer,
            organizer_name: organizer_name.into(),
            news,
        };
        let Some(notice) = content.notice else {
            return self
                .people
                .note_alert(number, sent_ms)
                .then(|| changed(None));
        };
        let mut before = self.shown_standings(organizer);
        // An alert may have come first, and the member still waits to hear that she is enrolled.
        if notice == Notice::Enrolled && !self.people.is_welcomed(number) {
            before.retain(|it| (it.number, it.state) != (number, EnrolmentState::Enrolled));
        }
        if !self.people.hear(number, notice, content, sent_ms) {
            return None;
        }
        // A name is free text, by which a blocked organizer could go on talking.
        let is_news = |now: &EnrolmentStatus| {
            let old = before.iter().find(|it| it.number == now.number);
            old.is_none_or(|old| {
                old.state != now.state
                    || (old.person != now.person
                        && now.state == EnrolmentState::Enrolled
                        && !is_blocked)
            })
        };
        let news = self.shown_standings(organizer).into_iter().filter(is_news);
        // Another's notice is no news of hers, whose own is usually seconds behind.
        let news = news
            .filter(|it| !matches!(it.state, EnrolmentState::Waiting | EnrolmentState::Unknown));
        Some(changed(news.max_by_key(|it| it.number == number)))
    }

    fn shown_standings(&self, organizer: OrganizerId) -> Vec<EnrolmentStatus> {
        let shown = self.with(organizer).filter(|it| !self.is_superseded(it));
        shown.map(|it| self.status_of(it)).collect()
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
    pub(super) fn forget_keys_before(&mut self, era: Era, time_ms: u64) {
        (self.enrolments.iter_mut()).for_each(|it| it.contact.forget_keys_before(era, time_ms));
    }

    /// Erases the secrets that open pages from before the day of `time_ms`.
    pub(crate) fn forget_before(&mut self, era: Era, time_ms: u64) {
        (self.enrolments.iter_mut()).for_each(|it| it.contact.forget_before(era, time_ms));
    }
}

/// The same for every printing of an invitation.
fn hash(invitation: &Invitation) -> Hash {
    Hash::of(&[invitation.terms().to_string().as_bytes()])
}
