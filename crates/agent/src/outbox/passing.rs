//! An alert's part in passing on.
//!
//! Following agents get a marked alert as one more of its texts, which carries all the others. Everyone
//! else gets an ordinary alert in her own language.

use lantern_notification::MAX_TEXT_BYTES;
use roaring::RoaringBitmap;

use super::alert::Draft;
use super::series::Series;
use super::stored::{Authorship, Stored};
use crate::error::{Error, Result};

impl Authorship {
    pub(super) fn of(draft: &Draft) -> Result<Self> {
        match (draft.pass_on, draft.passes_on) {
            (false, None) => Ok(Self::Own),
            (true, None) => Ok(Self::Marked),
            (false, Some(credit)) => Ok(Self::PassedOn(credit)),
            (true, Some(_)) => Err(Error::Invalid(
                "an alert that has been passed on is never passed on again".into(),
            )),
        }
    }
}

impl Stored {
    /// Who gets each of the texts that she wrote. Following agents count under the one for everyone else.
    pub fn readers_as_written(&self) -> Vec<RoaringBitmap> {
        let mut parts = self.readers().split(self.recipients());
        if let Some(number) = self.followers_text().filter(|it| it + 1 < parts.len()) {
            let followers = parts.remove(number);
            parts[number] |= followers;
        }
        parts
    }

    /// A correction must reach whoever has been passed an earlier version.
    pub(super) fn inherit_mark(&mut self, series: &Series) {
        let mut versions = series.versions.iter().flat_map(|it| &it.row);
        if self.place.corrects.is_some() && versions.any(Self::is_marked) {
            self.authorship = Authorship::Marked;
        }
    }

    pub(super) fn check_mark(&self) -> Result<()> {
        if !self.is_marked() {
            return Ok(());
        }
        Err(Error::Invalid(match self.languages().bytes_with(&self.text) {
            _ if self.merge => "an alert to pass on, or a correction of one, cannot have merged fields, since other organizers send it to people who are not on your roster; write one text for all".into(),
            ..=MAX_TEXT_BYTES => return Ok(()),
            bytes => format!(
                "an alert to pass on carries all its languages, which have {bytes} bytes together, and the limit is {MAX_TEXT_BYTES}"
            ),
        }))
    }
}
