//! One version of an alert, as it is stored.

use lantern_notification::{AlertId, Content, Credit, Kind, Languages, Passing, Priority};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::audience::Audience;
use super::left_out::LeftOut;
use super::revision::Revision;
use super::stage::{Delivery, Plan, Stage};
use super::texts::{self, Readers, Texts};
use super::waits::{Basis, Waits};
use crate::names::value_key;
use crate::store::row;

/// A keyed hash of a draft.
pub type Fingerprint = [u8; 16];

#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    /// Its [stem](AlertId::stem) is that of all other versions.
    pub id: AlertId,
    /// Phones take the highest. A notice has none.
    pub revision: Revision,
    pub origin: Origin,
    /// It is no alert, and tells each recipient's phone of its own enrolment.
    pub is_notice: bool,
    pub to: Audience,
    /// Until it starts, only what it has from earlier versions.
    pub left_out: LeftOut,
    pub kind: Kind,
    pub urgent: bool,
    pub text: String,
    pub texts: Option<Texts>,
    pub merge: bool,
    pub send_ms: u64,
    pub expires_ms: Option<u64>,
    pub waits: Waits,
    pub place: Place,
    pub stage: Stage,
    /// How it ended, and when.
    pub end: Option<(State, u64)>,
    pub authorship: Authorship,
}

/// Who handed it in, and what tells a repeated call from a new one. None of it goes to phones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Origin {
    pub login: Option<String>,
    /// The id that its idempotency key stands for, and the draft that came with that.
    pub key: Option<(AlertId, Fingerprint)>,
    /// The ids that it had before each edit. A caller who names one has not seen it as it is.
    pub stale_ids: Vec<AlertId>,
    pub last_edit: Option<Fingerprint>,
}

/// An alert's place in its [series](super::series).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Place {
    /// The number of the series' first alert. `None` for an alert that is alone.
    pub series: Option<u32>,
    /// The number of the version whose audience it took over, if it has none of its own.
    pub line: Option<u32>,
    /// It is for those of that audience who may have any version, and for `due`. With no line, it is for all who may.
    pub follows: bool,
    /// Those who get it in the place of a version that was still to go to them.
    pub due: RoaringBitmap,
    /// The version that the organizer named.
    pub corrects: Option<AlertId>,
    /// The last that was written to correct it, whatever became of that.
    pub next: Option<AlertId>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authorship {
    #[default]
    Own,
    /// She asks those who follow her to pass it on, with its languages.
    Marked,
    PassedOn(Credit),
    /// Marked, but its other texts are not languages, and stay with her own roster.
    MarkedAlone,
    /// A desk's correction, with the desk's expiry. It still goes after that, while a text that it corrects stands.
    PassedOnLate(Credit, u64),
    /// Marked, with the names that she gave each language. Its texts also have those from renamings, which
    /// are for her own roster alone.
    MarkedAs(Vec<Vec<String>>),
}

row!(Stored, Alerts);

impl Stored {
    /// A scheduled alert to nobody, which is written and due now.
    pub fn new(id: AlertId, text: String, now_ms: u64) -> Self {
        Self {
            id,
            revision: Revision::default(),
            origin: Origin::default(),
            is_notice: false,
            to: Audience::People(Vec::new()),
            left_out: LeftOut::default(),
            kind: Kind::Vote,
            urgent: false,
            text,
            texts: None,
            merge: false,
            send_ms: now_ms,
            expires_ms: None,
            waits: Waits::default(),
            place: Place::default(),
            stage: Stage::Planned(Plan::default()),
            end: None,
            authorship: Authorship::Own,
        }
    }

    pub fn state(&self) -> State {
        match (self.end, &self.stage) {
            (Some((state, _)), _) => state,
            (None, Stage::Planned(_)) => State::Scheduled,
            (None, Stage::Started(_)) => State::Queued,
        }
    }

    pub fn is_open(&self) -> bool {
        self.end.is_none()
    }

    pub fn ended_ms(&self) -> Option<u64> {
        self.end.map(|it| it.1)
    }

    pub fn delivery(&self) -> Option<&Delivery> {
        match &self.stage {
            Stage::Planned(_) => None,
            Stage::Started(delivery) => Some(delivery),
        }
    }

    /// Changes an alert that has yet to start, and no other.
    pub fn replan(&mut self, change: impl FnOnce(&mut Plan)) {
        if let Stage::Planned(plan) = &mut self.stage {
            change(plan);
        }
    }

    /// Changes an alert that has started, and no other.
    pub fn progress(&mut self, change: impl FnOnce(&mut Delivery)) {
        if let Stage::Started(delivery) = &mut self.stage {
            change(delivery);
        }
    }

    pub fn start(&mut self, now_ms: u64) {
        if let Stage::Planned(plan) = &mut self.stage {
            self.stage = Stage::Started(std::mem::take(plan).start(now_ms));
        }
    }

    pub fn started_ms(&self) -> Option<u64> {
        self.delivery().map(|it| it.started_ms)
    }

    pub fn is_express(&self) -> bool {
        self.delivery().is_some_and(|it| it.express)
    }

    /// Whom it is for, or is expected to be for.
    pub fn recipients(&self) -> &RoaringBitmap {
        match &self.stage {
            Stage::Planned(plan) => &plan.expected,
            Stage::Started(delivery) => &delivery.recipients,
        }
    }

    pub fn unsaved(&self) -> &RoaringBitmap {
        self.delivery().map_or(self.recipients(), |it| &it.unsaved)
    }

    pub fn saved(&self) -> RoaringBitmap {
        self.recipients() - self.unsaved()
    }

    /// Those who may have it although no receipt says so, but for former recipients.
    pub fn unsure(&self) -> &RoaringBitmap {
        match &self.stage {
            Stage::Planned(plan) => &plan.doubted,
            Stage::Started(delivery) => &delivery.unsure,
        }
    }

    /// Those whose phones may show it.
    pub fn reached(&self) -> RoaringBitmap {
        match &self.stage {
            Stage::Planned(plan) => plan.doubted.clone(),
            Stage::Started(it) => self.saved() | &it.unsure | &it.former,
        }
    }

    /// Another copy of the store may have sent it to all of its recipients, or before its start to all
    /// of today's `audience` too, since it may have enrolled those who are not `enrolled` here.
    pub fn doubt(&mut self, audience: RoaringBitmap, enrolled: &RoaringBitmap) {
        match &mut self.stage {
            Stage::Planned(plan) => {
                plan.expected |= &audience & enrolled;
                plan.doubted |= audience | &plan.expected;
            }
            Stage::Started(delivery) => delivery.unsure = delivery.unsaved.clone(),
        }
    }

    pub fn readers(&self) -> &Readers {
        match &self.stage {
            Stage::Planned(plan) => &plan.readers,
            Stage::Started(delivery) => &delivery.readers,
        }
    }

    pub fn missing(&self) -> &[String] {
        match &self.stage {
            Stage::Planned(plan) => &plan.missing,
            Stage::Started(delivery) => &delivery.missing,
        }
    }

    /// Counts its waits by the clock as it is `now`. Returns whether a time has moved.
    pub fn follow_clock(&mut self, now: Basis) -> bool {
        let (send, expires) = self.waits.follow(now);
        self.send_ms = self.send_ms.saturating_add_signed(send);
        self.progress(|it| it.started_ms = it.started_ms.saturating_add_signed(send));
        self.expires_ms = self.expires_ms.map(|it| it.saturating_add_signed(expires));
        (send, expires) != (0, 0)
    }

    pub fn link_to(&mut self, correction: &Self) {
        (self.place.next, self.place.series) = (Some(correction.id), correction.place.series);
    }

    /// All that lead here.
    pub fn ids(&self) -> impl Iterator<Item = AlertId> {
        let key = self.origin.key.map(|it| it.0);
        key.into_iter().chain(self.own_ids())
    }

    /// The first that it had, and so on to its present one.
    pub fn own_ids(&self) -> impl Iterator<Item = AlertId> {
        self.origin.stale_ids.iter().copied().chain([self.id])
    }

    /// The one that it was accepted with.
    pub fn first_id(&self) -> AlertId {
        self.own_ids().next().unwrap_or(self.id)
    }

    /// If it is a keyed correction, the id that its draft would get again after a restore.
    pub fn repeatable_id(&self) -> Option<AlertId> {
        (self.own_ids().next())
            .filter(|_| self.origin.key.is_some() && self.place.corrects.is_some())
    }

    pub fn priority(&self) -> Priority {
        match (self.is_express(), self.urgent) {
            (true, _) => Priority::Express,
            (false, true) => Priority::Urgent,
            (false, false) => Priority::Bulk,
        }
    }

    /// Whether it is a correction for whoever may have a wrong text.
    pub fn follows(&self) -> bool {
        self.place.follows
    }

    /// A marked alert has its own text twice: for [following agents](Self::followers_text), and for everyone else.
    pub fn all_texts(&self) -> impl Iterator<Item = &str> {
        let again = self.is_marked().then_some(self.text.as_str());
        texts::all(self.texts.as_ref(), &self.text).chain(again)
    }

    pub fn text(&self, number: usize) -> &str {
        self.all_texts().nth(number).unwrap_or(&self.text)
    }

    /// Those who get the same bytes are a *part*: one for each text, in each thread and with each
    /// list of what it outranks.
    pub fn part_of(&self, person: u32) -> usize {
        let thread = self.delivery().map_or(0, |it| {
            it.threads.number_of(person) * it.outranks.count() + it.outranks.number_of(person)
        });
        thread * self.all_texts().count() + self.readers().text_of(person)
    }

    /// Those of `people` who are in each part.
    pub fn parts(&self, people: &RoaringBitmap) -> Vec<RoaringBitmap> {
        let by_text = |people: &RoaringBitmap| {
            let mut parts = self.readers().split(people);
            parts.resize(self.all_texts().count(), RoaringBitmap::new());
            parts
        };
        match self.delivery() {
            Some(it) => it
                .threads
                .split(people)
                .flat_map(|thread| Vec::from_iter(it.outranks.split(&thread.1)))
                .flat_map(|it| by_text(&it.1))
                .collect(),
            None => by_text(people),
        }
    }

    /// The earlier version that those in this part may have.
    pub fn corrected_in(&self, part: usize) -> Option<AlertId> {
        let it = self.delivery()?;
        (it.threads).get(part / self.all_texts().count() / it.outranks.count())
    }

    pub fn content_of(&self, part: usize) -> Content {
        let texts = self.all_texts().count();
        let mut content = self.content_of_text(part % texts);
        if let Some(it) = self.delivery() {
            content.corrects = self.corrected_in(part);
            content.outranks = it.outranks.get(part / texts % it.outranks.count());
        }
        content
    }

    pub fn is_marked(&self) -> bool {
        self.carries_languages() || self.authorship == Authorship::MarkedAlone
    }

    pub(super) fn carries_languages(&self) -> bool {
        matches!(
            self.authorship,
            Authorship::Marked | Authorship::MarkedAs(_)
        )
    }

    /// The expiry that phones are told.
    pub(super) fn shown_expiry_ms(&self) -> Option<u64> {
        match self.authorship {
            Authorship::PassedOnLate(_, expires_ms) => Some(expires_ms),
            _ => self.expires_ms,
        }
    }

    pub fn credit(&self) -> Option<Credit> {
        match self.authorship {
            Authorship::PassedOn(credit) | Authorship::PassedOnLate(credit, _) => Some(credit),
            _ => None,
        }
    }

    /// The number of the text that following agents get, which is after the variants.
    pub fn followers_text(&self) -> Option<usize> {
        let variants = self.texts.as_ref().map_or(0, |it| it.variants.len());
        self.is_marked().then_some(variants)
    }

    fn passing(&self, text: usize) -> Passing {
        match self.followers_text() == Some(text) {
            true => Passing::Marked(self.languages()),
            false => self.credit().map_or(Passing::Own, Passing::PassedOn),
        }
    }

    /// For each of its other texts, the names under which followers get it.
    pub(super) fn names_passed_on(&self) -> Vec<Vec<String>> {
        match &self.authorship {
            Authorship::MarkedAs(names) => names.clone(),
            _ => texts::names_in(self.texts.as_ref()),
        }
    }

    /// What followers get besides its own text. A blank is no language.
    pub(super) fn languages(&self) -> Languages {
        let texts = self.texts.clone();
        let Some(Texts {
            field,
            mut variants,
        }) = texts.filter(|_| self.carries_languages())
        else {
            return Languages::default();
        };
        let mut names = self.names_passed_on().into_iter();
        variants.retain_mut(|it| {
            it.values = names.next().unwrap_or_default();
            it.values.retain(|it| !value_key(it).is_empty());
            !it.values.is_empty()
        });
        Languages { field, variants }
    }

    pub fn content_of_text(&self, number: usize) -> Content {
        Content {
            passing: self.passing(number),
            ..self.content(self.text(number).into())
        }
    }

    pub fn content(&self, text: String) -> Content {
        let sent_ms = self.started_ms().unwrap_or(self.send_ms);
        Content {
            urgent: self.urgent,
            revision: Some(self.revision.number()).filter(|it| *it != sent_ms && !self.is_notice),
            outranks: (self.delivery().map(|it| it.outranks.usual())).unwrap_or_default(),
            expires_ms: self.shown_expiry_ms(),
            corrects: (self.delivery()).map_or(self.place.corrects, |it| it.threads.usual()),
            ..Content::new(self.id, self.kind, sent_ms, text)
        }
    }
}
