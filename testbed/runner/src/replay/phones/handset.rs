//! What the replay tells a live phone, and what it notes of it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use lantern_notification::Kind;
use lantern_phone::{Choice, Control, Event, Reads};
use lantern_protocol::Bucket;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::replay::cues::unix_ms;
use crate::replay::record::{Alert, Steps};

pub struct Handset {
    pub bucket: Bucket,
    pub reads: Reads,
    pub choice: Choice,
    /// Meters all its runs.
    pub control: Control,
    /// Its loop follows this within a moment.
    online: AtomicBool,
    /// The round of the last page that the cursor passed, or 0 before the first.
    pub round: AtomicU64,
    pub steps: Mutex<Steps>,
    /// Where its cursor starts.
    pub first_page: u64,
    /// Whether it has caught up at least once.
    pub connected: AtomicBool,
    /// With Unix times.
    pub shown: Mutex<Vec<(u64, Alert)>>,
    pub alarms: Mutex<Vec<String>>,
}

impl Handset {
    pub fn new(bucket: Bucket, reads: Reads, choice: Choice, first_page: u64) -> Self {
        Self {
            bucket,
            reads,
            choice,
            control: Control::default(),
            online: true.into(),
            round: AtomicU64::default(),
            steps: Mutex::default(),
            first_page,
            connected: AtomicBool::default(),
            shown: Mutex::default(),
            alarms: Mutex::default(),
        }
    }

    pub fn is_online(&self) -> bool {
        self.online.load(Relaxed)
    }

    pub fn set_online(&self, online: bool) {
        self.online.store(online, Relaxed);
    }

    pub fn note(&self, event: &Event) {
        match event {
            Event::Shown(it) => self.shown.lock().push((unix_ms(), as_shown(&it.alert))),
            // No phone mutes anything, so an alert may be silent only as a desk's own or as its copy.
            Event::Silent(it)
                if it.repeat || it.alert.passed_on.is_some() || it.alert.pass_on.is_some() =>
            {
                self.shown.lock().push((unix_ms(), as_shown(&it.alert)));
            }
            Event::Page(page) => self.pass(page.header().round.0),
            Event::Current => self.connected.store(true, Relaxed),
            Event::Fork(fork) => self.alarm(format_args!("{fork:?}")),
            _ => {}
        }
    }

    fn pass(&self, round: u64) {
        let (mut steps, now_ms) = (self.steps.lock(), unix_ms());
        steps.pop_if(|(at_ms, _)| *at_ms == now_ms);
        steps.push((now_ms, round));
        self.round.store(round, Relaxed);
    }

    pub fn alarm(&self, what: impl std::fmt::Display) {
        (self.alarms.lock()).push(format!("a phone in bucket {}: {what}", self.bucket));
    }
}

pub fn as_shown(alert: &lantern_phone::Alert) -> Alert {
    Alert {
        organizer: alert.organizer,
        writer: alert.passed_on.as_ref().map(|it| it.writer),
        id: alert.id.0,
        kind: match alert.kind {
            Kind::Vote => lantern_workload::Kind::Vote,
            Kind::Eviction => lantern_workload::Kind::Eviction,
            Kind::Safety => lantern_workload::Kind::Safety,
        },
        text_sha256: Sha256::digest(&alert.text).into(),
    }
}

#[test]
fn a_silent_alert_counts_as_shown_whichever_twin_it_is() {
    let desks_own = serde_json::json!({
        "revision": 0, "outranks": [], "organizer": 1, "organizer_name": "Desk", "enrolment": 1,
        "id": lantern_notification::AlertId(7), "kind": Kind::Safety, "urgent": false, "sent_ms": 0,
        "text": "Gas leak", "page": 0,
    });
    let handset = Handset::new(Bucket(0), Reads::Stream, Choice::WholePace, 0);
    handset.note(&Event::Silent(lantern_phone::InboxEntry {
        alert: serde_json::from_value(desks_own).unwrap(),
        expired: false,
        corrected_by: None,
        original_sent_ms: None,
        lacks_original: false,
        original_may_follow: false,
        shared: false,
        owner: 1,
        also_from: Vec::new(),
        repeat: true,
    }));
    assert_eq!(handset.shown.lock().len(), 1);
}
