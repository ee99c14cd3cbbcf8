//! Telling an alert that comes again from a new one.
//!
//! Two stores of one organizer may give two versions the same id. One version may also come again with
//! another revision, or with other merged fields. So it takes both to make a version of its own.

use std::collections::HashMap;

use lantern_protocol::Hash;

use super::inbox::{Alert, Identity, NO_ENROLMENT};
use super::member::Member;

/// What has come, by organizer, enrolment and id. Nothing is kept of a deleted alert's words.
pub(crate) type Shown = HashMap<Identity, Option<Version>>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Version {
    revision: u64,
    wording: u64,
}

impl Version {
    pub fn of(alert: &Alert) -> Self {
        let marks = [alert.kind as u8, alert.urgent.into()];
        let hash = Hash::of(&[&marks, alert.text.as_bytes()]).0;
        Self {
            revision: alert.revision,
            wording: u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")),
        }
    }

    fn is_other_than(self, other: Self) -> bool {
        self.revision != other.revision && self.wording != other.wording
    }
}

impl Member {
    /// `None` if she has had it. If another version has its id, it gets one that follows from its words.
    pub(super) fn admit(&mut self, mut alert: Alert) -> Option<Alert> {
        let version = Version::of(&alert);
        let spare_tags = (0..=u16::MAX).map(|step| (version.wording as u16).wrapping_add(step));
        for tag in [alert.id.tag()].into_iter().chain(spare_tags) {
            alert.id = alert.id.version(tag);
            // A repair or a restore sends an alert again, to whichever pair she has by then.
            let hers = self.people.of_same_entry(alert.enrolment);
            let held = (hers.chain([NO_ENROLMENT]))
                .find_map(|number| self.shown.get(&(alert.organizer, number, alert.id)));
            match held {
                Some(Some(held)) if held.is_other_than(version) => {}
                Some(_) => break,
                None => {
                    self.shown.insert(alert.identity(), Some(version));
                    return Some(alert);
                }
            }
        }
        None
    }
}
