//! The ids and revisions of new versions, and telling a repeated call from a new one.

use lantern_notification::AlertId;
use lantern_protocol::fresh;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::alert::{Draft, State};
use super::checker::Checker;
use super::revision::{Revision, last_byte};
use super::series::Series;
use super::stored::{Fingerprint, Stored};
use super::submission::Submission;
use crate::error::Error;
use crate::roster::person::check_label;
use crate::store::{Row, Store, Table};

/// What is left of an erased alert that had an idempotency key, so that a repeat gets its answer.
#[derive(Serialize, Deserialize)]
struct UsedKey {
    draft: Fingerprint,
    alert: AlertId,
    recipients: u64,
    /// It was saved for all whom it was for.
    was_saved: bool,
}

impl Row for UsedKey {
    const TABLE: Table = Table::UsedKeys;
}

/// For an alert that is being erased.
pub(super) fn keep_key(store: &Store, number: u32, alert: &Stored) -> Result<(), Error> {
    let Some((_, draft)) = alert.origin.key else {
        return Ok(());
    };
    let was_saved =
        alert.state() == State::Saved && alert.delivery().is_some_and(|it| it.dropped == 0);
    let (alert, recipients) = (alert.first_id(), alert.recipients().len());
    store.put(
        number,
        &UsedKey {
            draft,
            alert,
            recipients,
            was_saved,
        },
    )
}

impl Checker<'_> {
    /// The alert that this draft's idempotency key has already made, or that this very edit has, and how many
    /// it is for. One that has been erased no longer says who they are.
    pub fn earlier(&self, submission: &Submission) -> Result<Option<(u64, Stored)>, Error> {
        let draft = &submission.draft;
        if let Some(old) = submission.edits {
            let (_, alert) = self.outbox.find(self.store, old)?;
            let is_repeat = alert.origin.stale_ids.last() == Some(&old)
                && alert.origin.last_edit == Some(self.fingerprint(draft));
            return Ok(is_repeat.then(|| (alert.recipients().len(), alert)));
        }
        let Some(key) = &draft.key else {
            return Ok(None);
        };
        check_label("an idempotency key", key)?;
        match self.outbox.find(self.store, self.key_id(key)) {
            Ok((_, it)) if it.origin.key.map(|it| it.1) == Some(self.fingerprint(draft)) => {
                Ok(Some((it.recipients().len(), it)))
            }
            Ok(_) => Err(Error::KeyReused),
            Err(Error::UnknownAlert) => {
                let number = self.store.alert_number(self.key_id(key).0)?;
                number.map(|it| self.erased(it, draft)).transpose()
            }
            Err(error) => Err(error),
        }
    }

    /// If the alert that this draft's key made has been erased, whether it was saved for everyone.
    pub fn erased_as_saved(&self, draft: &Draft) -> Result<Option<bool>, Error> {
        let Some(key) = &draft.key else {
            return Ok(None);
        };
        let number = self.store.alert_number(self.key_id(key).0)?;
        let used = number.map(|it| self.store.find::<UsedKey>(it));
        Ok(used.transpose()?.flatten().map(|it| it.was_saved))
    }

    fn erased(&self, number: u32, draft: &Draft) -> Result<(u64, Stored), Error> {
        match self.store.find::<UsedKey>(number)? {
            Some(it) if it.draft == self.fingerprint(draft) => Ok((
                it.recipients,
                Stored::new(it.alert, draft.text.clone(), self.now_ms),
            )),
            Some(_) => Err(Error::KeyReused),
            // Releases up to 0.6.0 kept nothing to tell the same draft from another.
            None => {
                let reason = "that idempotency key was used for an alert that has been erased";
                Err(Error::Conflict(reason.into()))
            }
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
        let last_byte = last_byte(
            self.store,
            alert.id,
            alert.origin.key.is_some(),
            self.now_ms,
        )?;
        alert.revision = Revision::first(self.store, first).written(last_byte, self.present);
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
