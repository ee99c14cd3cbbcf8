//! The ids and revisions of new versions, and telling a repeated call from a new one.

use lantern_notification::AlertId;
use lantern_protocol::fresh;
use rand::RngExt;

use super::alert::Draft;
use super::checker::Checker;
use super::revision::Revision;
use super::series::Series;
use super::stored::{Fingerprint, Stored};
use super::submission::Submission;
use crate::error::Error;
use crate::roster::person::check_label;

impl Checker<'_> {
    /// The alert that this draft's idempotency key has already made, or that this very edit has.
    pub fn earlier(&self, submission: &Submission) -> Result<Option<Stored>, Error> {
        let draft = &submission.draft;
        if let Some(old) = submission.edits {
            let (_, alert) = self.outbox.find(self.store, old)?;
            let is_repeat = alert.origin.stale_ids.last() == Some(&old)
                && alert.origin.last_edit == Some(self.fingerprint(draft));
            return Ok(is_repeat.then_some(alert));
        }
        let Some(key) = &draft.key else {
            return Ok(None);
        };
        check_label("an idempotency key", key)?;
        match self.outbox.find(self.store, self.key_id(key)) {
            Ok((_, it)) if it.origin.key.map(|it| it.1) == Some(self.fingerprint(draft)) => {
                Ok(Some(it))
            }
            Ok(_) => Err(Error::KeyReused),
            // Phones would drop the same draft as a repeat of the one that is gone.
            Err(Error::UnknownAlert) if self.store.alert_number(self.key_id(key).0)?.is_some() => {
                let reason = "that idempotency key was used for an alert that has been erased";
                Err(Error::Conflict(reason.into()))
            }
            Err(Error::UnknownAlert) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(super) fn key_id(&self, key: &str) -> AlertId {
        self.keyed_id("alert id", key.as_bytes())
    }

    /// Makes `alert` the newest of these versions: it takes their stem, and a higher revision than any.
    ///
    /// Another store may revise the same alert. Its tag will differ, and the revisions say which came last.
    pub(super) fn revise(&self, alert: &mut Stored, series: &Series) -> Result<(), Error> {
        let (first, tag) = (series.first_id().unwrap_or(alert.id), alert.id.0 as u16);
        alert.revision = Revision::first(self.store, first).written(self.present);
        for version in &series.versions {
            alert.revision.exceed(version.trace.revision);
            if let Some(row) = &version.row {
                alert.revision.succeed(row.revision, self.present);
            }
        }
        for step in 0..=u16::MAX {
            alert.id = first.version(tag.wrapping_add(step));
            if series.find(alert.id).is_none() && self.store.alert_number(alert.id.0)?.is_none() {
                return Ok(());
            }
        }
        let reason = "that alert has been changed too often; cancel it, and write a new one";
        Err(Error::Invalid(reason.into()))
    }

    /// Phones drop an alert whose id they have seen, and a memory snapshot repeats the generator. So an
    /// id also rests on the clocks and on `content`, and only the same alert at the same instant has it.
    pub fn new_id(&self, content: &[u8]) -> AlertId {
        let salt: [u8; 16] = fresh::rng().random();
        self.keyed_id("new alert", &[&salt, content].concat())
    }

    fn keyed_id(&self, purpose: &str, bytes: &[u8]) -> AlertId {
        AlertId(u64::from_be_bytes(
            self.store.tag(purpose, bytes).as_chunks().0[0],
        ))
    }

    /// Waits and texts are left out when there are none, so that keys from before they existed still match.
    pub(super) fn fingerprint(&self, it: &Draft) -> Fingerprint {
        let content = (
            &it.key,
            &it.to,
            it.own_kind(),
            it.urgent,
            &it.text,
            it.merge,
        );
        let waits = Some((it.send_in_ms, it.expires_in_ms)).filter(|it| *it != (None, None));
        let bytes = postcard::to_stdvec(&(content, it.send_ms, it.expires_ms, it.corrects))
            .and_then(|bytes| {
                waits
                    .iter()
                    .try_fold(bytes, |to, it| postcard::to_extend(it, to))
            })
            // No waits begin with that byte.
            .and_then(|bytes| {
                (it.texts.iter()).try_fold(bytes, |to, it| postcard::to_extend(&(u8::MAX, it), to))
            });
        let mut bytes = bytes.expect("a draft is plain data");
        bytes.extend(it.never_expires.then_some(u8::MAX - 1));
        let tag = (self.store).tag("draft", &bytes);
        tag.as_chunks().0[0]
    }
}
