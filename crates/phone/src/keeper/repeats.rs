//! Telling an alert that comes again from a new one.
//!
//! Two stores of one organizer may give two versions the same id. One version may also come again with
//! another revision, or with other merged fields. So it takes both to make a version of its own.
//! Once its words are deleted, or if it is a desk's and may come again in another language, only the last byte of the revision tells, which an agent never changes.

use std::collections::HashMap;

use lantern_notification::Content;
use lantern_protocol::Hash;

use super::alert::{Alert, Identity, NO_ENROLMENT};
use super::people::People;

/// What has come, by organizer, enrolment and id.
pub(crate) type Shown = HashMap<Identity, Version>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Version {
    revision: u64,
    /// Nothing is kept of a deleted alert's.
    wording: Option<u64>,
}

impl Version {
    pub fn of(alert: &Alert) -> Self {
        Self {
            revision: alert.revision,
            wording: Some(wording(alert)),
        }
    }

    pub fn of_deleted(revision: u64) -> Self {
        Self {
            revision,
            wording: None,
        }
    }

    fn is_other_than(self, alert: &Alert) -> bool {
        let has_same_tag = self.revision as u8 == alert.revision as u8;
        match self.wording {
            Some(_) if alert.passed_on.is_some() && has_same_tag => false,
            Some(own) => self.revision != alert.revision && own != wording(alert),
            // Before release 0.6.0 the time of sending stood for a revision.
            None => {
                (1..alert.revision).contains(&self.revision)
                    && !has_same_tag
                    && alert.revision as u8 != Content::UNTAGGED
                    && alert.revision != alert.sent_ms
            }
        }
    }
}

fn wording(alert: &Alert) -> u64 {
    let marks = [alert.kind as u8, alert.urgent.into()];
    let hash = Hash::of(&[&marks, alert.text.as_bytes()]).0;
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// `None` if she has had it. If another version has its id, it gets one that follows from its words.
pub(crate) fn admit(shown: &mut Shown, people: &People, mut alert: Alert) -> Option<Alert> {
    let first_spare = wording(&alert) as u16;
    let spare_tags = (0..=u16::MAX).map(|step| first_spare.wrapping_add(step));
    for tag in [alert.id.tag()].into_iter().chain(spare_tags) {
        alert.id = alert.id.version(tag);
        // A repair or a restore sends an alert again, to whichever pair she has by then.
        let hers = people.of_same_entry(alert.enrolment);
        let held = (hers.chain([NO_ENROLMENT]))
            .find_map(|number| shown.get(&(alert.organizer, number, alert.id)));
        match held {
            Some(held) if held.is_other_than(&alert) => {}
            Some(_) => break,
            None => {
                shown.insert(alert.identity(), Version::of(&alert));
                return Some(alert);
            }
        }
    }
    None
}
