//! The ids and revisions of new versions, and telling a repeated call from a new one.

use lantern_notification::AlertId;
use lantern_protocol::{OrganizerId, fresh};
use rand::RngExt;

use super::alert::{Draft, State};
use super::audience::Audience;
use super::checker::Checker;
use super::erasure::UsedKey;
use super::misses::UnknownIds;
use super::revision::{Revision, last_byte};
use super::series::{Series, Trace};
use super::stored::{Fingerprint, Stored};
use super::submission::Submission;
use super::unreached::{Miss, Unreached};
use crate::error::{Error, Result};
use crate::roster::person::check_label;

impl Checker<'_> {
    /// The alert that this draft's idempotency key has already made, or that this very edit has, and how many
    /// it is for. One that has been erased no longer says who they are.
    pub fn earlier(&self, submission: &Submission) -> Result<Option<(u64, Stored)>> {
        let draft = &submission.draft;
        if let Some(old) = submission.edits {
            let (_, alert) = self.outbox.find(self.store, old)?;
            let is_repeat = alert.origin.stale_ids.last() == Some(&old)
                && alert.origin.last_edit == Some(self.fingerprint(draft));
            return is_repeat.then(|| self.counted(alert)).transpose();
        }
        let Some(key) = &draft.key else {
            return Ok(None);
        };
        check_label("an idempotency key", key)?;
        match self.outbox.find(self.store, self.key_id(key)) {
            Ok((_, it)) if it.origin.key.map(|it| it.1) == Some(self.fingerprint(draft)) => {
                self.counted(it).map(Some)
            }
            Ok(_) => Err(Error::KeyReused),
            Err(Error::UnknownAlert) => {
                let number = self.store.alert_number(self.key_id(key).0)?;
                number.map(|it| self.erased(it, draft)).transpose()
            }
            Err(error) => Err(error),
        }
    }

    /// The row of one that is scheduled also has those whom it names and who have no phone yet.
    fn counted(&self, alert: Stored) -> Result<(u64, Stored)> {
        let recipients = match alert.state() {
            State::Scheduled => self.looked_up(&alert)?.recipients().len(),
            _ => alert.recipients().len(),
        };
        Ok((recipients, alert))
    }

    /// What a repeat is told of the alert that it made `earlier`, unless that has been erased or edited since.
    pub fn unreached_by(&self, repeat: &Submission, earlier: &Stored) -> Result<Vec<Unreached>> {
        let is_edited = repeat.edits.is_none() && !earlier.origin.stale_ids.is_empty();
        if is_edited || earlier.to.is_unset() {
            return Ok(Vec::new());
        }
        let recipients = match earlier.started_ms() {
            Some(_) => earlier.recipients(),
            None => &(self.audience_now(earlier)? & self.roster.enrolled()),
        };
        let to = &repeat.draft.to;
        let mut all = self.unreached(to, &earlier.left_out, recipients)?;
        let Some(place) = all.iter().position(|it| it.reason == Miss::UnknownPerson) else {
            return Ok(all);
        };
        // The ids of recipients who have since been removed, or given others, lead to nobody now.
        let number = self.outbox.find(self.store, earlier.id)?.0;
        if let Some(unknown) = self.store.sound::<UnknownIds>(number)? {
            all.splice(place..=place, unknown.still(self, to));
            return Ok(all);
        }
        // With no row, all were known, or else release 0.8.0 accepted it.
        let by_name = match &earlier.to {
            Audience::People(_) => recipients.clone(),
            to => self.roster.kept_numbers(to.people()) & recipients,
        };
        let former = by_name.difference_len(&self.named(&[], to.people()));
        all.retain(|it| it.reason != Miss::UnknownPerson || it.count > former);
        Ok(all)
    }

    /// If the alert that this draft's key made has been erased, whether it was saved for everyone.
    pub fn erased_as_saved(&self, draft: &Draft) -> Result<Option<bool>> {
        let Some(key) = &draft.key else {
            return Ok(None);
        };
        let number = self.store.alert_number(self.key_id(key).0)?;
        let used = number.map(|it| self.store.find::<UsedKey>(it));
        Ok(used.transpose()?.flatten().map(|it| it.was_saved))
    }

    fn erased(&self, number: u32, draft: &Draft) -> Result<(u64, Stored)> {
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
    pub(super) fn revise(
        &self,
        alert: &mut Stored,
        series: &Series,
        written_ms: Option<u64>,
    ) -> Result<()> {
        let (first, tag) = (series.first_id().unwrap_or(alert.id), alert.id.0 as u16);
        let last_byte = last_byte(
            self.store,
            alert.id,
            alert.origin.key.is_some(),
            self.now_ms,
        )?;
        let mut rows = series.versions.iter().flat_map(|it| &it.row);
        let base = match rows.rfind(|it| it.credit().is_some()) {
            Some(copy) => copy.revision.base_of_copy(copy.send_ms),
            None => Revision::first(self.store, first),
        };
        let is_later = |it: &&Trace| {
            !it.is_void() && written_ms.is_some_and(|ms| base.was_written_after(it.revision, ms))
        };
        if let Some(later) = series.traces().rfind(is_later) {
            return Err(Error::Conflict(format!(
                "that alert has been corrected since this was written, and is now {}",
                later.id
            )));
        }
        alert.revision = base.written(last_byte, self.present, written_ms);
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

    /// The id under which she passes on a version of a desk's alert. It is the same in every copy of the
    /// store, and its stem is that of the other versions' copies, whichever of them were sent.
    pub fn copy_id(&self, desk: OrganizerId, id: AlertId) -> AlertId {
        let source = [&desk.0.to_be_bytes()[..], &id.stem().to_be_bytes()].concat();
        self.keyed_id("passed on", &source).version(id.tag())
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
        bytes.extend(it.new_values.then_some(u8::MAX - 2));
        bytes.extend(it.pass_on.then_some(u8::MAX - 3));
        if let Some(credit) = it.passes_on {
            bytes = postcard::to_extend(&(u8::MAX - 4, credit), bytes).expect("it is plain data");
        }
        let tag = (self.store).tag("draft", &bytes);
        tag.as_chunks().0[0]
    }
}
