//! An alert as it is stored.

use lantern_notification::{AlertId, Content, Kind, Priority};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::{AlertStatus, State};
use super::audience::Audience;
use super::left_out::LeftOut;
use super::series::Place;
use super::texts::{self, Readers, Texts};
use super::threads::Threads;
use super::waits::Waits;
use crate::store::{Row, Table};

/// An alert to no more people than this is written ahead as it starts, which costs no sync.
const FEW_PEOPLE: u64 = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    /// What phones know it by.
    pub id: AlertId,
    /// A keyed hash of the draft, to tell a repeat from a reused key.
    pub fingerprint: [u8; 16],
    pub to: Audience,
    pub kind: Kind,
    pub urgent: bool,
    pub text: String,
    pub merge: bool,
    pub send_ms: u64,
    pub expires_ms: Option<u64>,
    /// The version that the organizer named.
    pub corrects: Option<AlertId>,
    pub state: State,
    pub express: bool,
    pub ended_ms: Option<u64>,
    /// While it is scheduled, those who were named, or else only a forecast.
    pub recipients: RoaringBitmap,
    pub unsaved: RoaringBitmap,
    /// Other ids that lead here: its idempotency key's, and those that it had before an edit.
    pub aliases: Vec<AlertId>,
    /// It is no alert, and tells each recipient's phone of its own enrolment.
    pub is_notice: bool,
    pub corrected_by: Option<AlertId>,
    pub started_ms: Option<u64>,
    pub first_saved_ms: Option<u64>,
    /// Recipients who lost their phone before it was saved for them.
    pub dropped: u64,
    /// Those in `unsaved` who may have it all the same.
    pub unsure: RoaringBitmap,
    pub sent_by: Option<String>,
    /// When the last of its series started. Phones order a series by time, and clocks can go back.
    pub after_ms: u64,
    pub texts: Option<Texts>,
    /// While it is scheduled, only a forecast.
    pub readers: Readers,
    /// While it is scheduled, only what it has from earlier versions.
    pub left_out: LeftOut,
    /// What it names that was gone when it started.
    pub missing: Vec<String>,
    pub waits: Waits,
    pub place: Place,
    /// While it is scheduled, only a forecast.
    pub threads: Threads,
    /// Those who are no longer among its recipients, and may have it.
    pub former: RoaringBitmap,
}

impl Row for Stored {
    const TABLE: Table = Table::Alerts;
}

impl Stored {
    /// A scheduled alert to nobody.
    pub fn new(id: AlertId, text: String, send_ms: u64) -> Self {
        Self {
            id,
            fingerprint: [0; 16],
            to: Audience::People(Vec::new()),
            kind: Kind::Vote,
            urgent: false,
            text,
            merge: false,
            send_ms,
            expires_ms: None,
            corrects: None,
            state: State::Scheduled,
            express: false,
            ended_ms: None,
            recipients: RoaringBitmap::new(),
            unsaved: RoaringBitmap::new(),
            aliases: Vec::new(),
            is_notice: false,
            corrected_by: None,
            started_ms: None,
            first_saved_ms: None,
            dropped: 0,
            unsure: RoaringBitmap::new(),
            sent_by: None,
            after_ms: 0,
            texts: None,
            readers: Readers::default(),
            left_out: LeftOut::default(),
            missing: Vec::new(),
            waits: Waits::default(),
            place: Place::default(),
            threads: Threads::default(),
            former: RoaringBitmap::new(),
        }
    }

    pub fn address(&mut self, recipients: RoaringBitmap) {
        self.former |= &self.unsure - &recipients;
        self.unsure &= &recipients;
        (self.unsaved, self.recipients) = (recipients.clone(), recipients);
    }

    pub fn start(&mut self, now_ms: u64) {
        (self.state, self.started_ms) = (State::Queued, Some(now_ms.max(self.after_ms + 1)));
        if self.recipients.len() <= FEW_PEOPLE {
            self.unsure = self.recipients.clone();
        }
    }

    pub fn mark_corrected_by(&mut self, correction: &Self) {
        (self.corrected_by, self.place.series) = (Some(correction.id), correction.place.series);
    }

    pub fn ids(&self) -> impl Iterator<Item = AlertId> {
        self.aliases.iter().copied().chain([self.id])
    }

    pub fn priority(&self) -> Priority {
        match (self.express, self.urgent) {
            (true, _) => Priority::Express,
            (false, true) => Priority::Urgent,
            (false, false) => Priority::Bulk,
        }
    }

    /// Those whose phones may show it.
    pub fn reached(&self) -> RoaringBitmap {
        (&self.recipients - &self.unsaved) | &self.unsure | &self.former
    }

    /// Whether it is a correction for whoever may have a wrong text.
    pub fn follows(&self) -> bool {
        self.place.follows
    }

    pub fn all_texts(&self) -> impl Iterator<Item = &str> {
        texts::all(self.texts.as_ref(), &self.text)
    }

    pub fn text(&self, number: usize) -> &str {
        self.all_texts().nth(number).unwrap_or(&self.text)
    }

    /// Those who get the same bytes are a *part*: one for each text, in each thread.
    pub fn part_of(&self, person: u32) -> usize {
        self.threads.number_of(person) * self.all_texts().count() + self.readers.text_of(person)
    }

    /// Those of `people` who are in each part.
    pub fn parts(&self, people: &RoaringBitmap) -> Vec<RoaringBitmap> {
        let by_text = |(_, people): (_, RoaringBitmap)| {
            let mut parts = self.readers.split(&people);
            parts.resize(self.all_texts().count(), RoaringBitmap::new());
            parts
        };
        self.threads.split(people).flat_map(by_text).collect()
    }

    pub fn content_of(&self, part: usize) -> Content {
        let texts = self.all_texts().count();
        Content {
            corrects: self.threads.get(part / texts),
            ..self.content(self.text(part % texts).into())
        }
    }

    pub fn content(&self, text: String) -> Content {
        let sent_ms = self.started_ms.unwrap_or(self.send_ms);
        Content {
            urgent: self.urgent,
            expires_ms: self.expires_ms,
            corrects: self.threads.usual(),
            ..Content::new(self.id, self.kind, sent_ms, text)
        }
    }

    pub fn status(&self) -> AlertStatus {
        let unsure = self.unsure.union_len(&self.former) * u64::from(!self.state.is_open());
        AlertStatus {
            alert: self.id,
            state: self.state,
            saved: self.recipients.len() - self.unsaved.len(),
            recipients: self.recipients.len(),
            held: None,
            dropped: self.dropped,
            unsure: unsure > 0,
            may_have: unsure,
            to: self.to.clone(),
            to_uids: self.to.clone(),
            to_hash: String::new(),
            kind: self.kind,
            urgent: self.urgent,
            express: self.express,
            text: self.text.clone(),
            texts: self.texts.clone(),
            readers: (self.texts.iter())
                .flat_map(|_| self.readers.split(&self.recipients))
                .map(|it| it.len())
                .collect(),
            missing: self.missing.clone(),
            merge: self.merge,
            send_ms: self.send_ms,
            expires_ms: self.expires_ms,
            started_ms: self.started_ms,
            expected_ms: None,
            slowed: false,
            first_saved_ms: self.first_saved_ms,
            ended_ms: self.ended_ms,
            corrects: self.corrects,
            corrected_by: self.corrected_by,
            latest: None,
            sent_by: self.sent_by.clone(),
        }
    }
}
