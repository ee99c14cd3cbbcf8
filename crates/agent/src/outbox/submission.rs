//! A draft on its way in, whose merge fields are tried on every recipient while it can still be
//! refused.
//!
//! That takes seconds for a long roster, so most of it is done ahead, a slice in each step.

use lantern_notification::{AlertId, MAX_TEXT_BYTES};
use roaring::RoaringBitmap;

use super::alert::Draft;
use super::audience::Audience;
use super::copies::Copying;
use super::express;
use super::merges::Merges;
use super::texts::{self, Texts, check_text};
use crate::error::{Error, Result};
use crate::tokens::Pass;

/// Drafts come by the thousand, so only the smallest are left to the step that accepts them.
const FEW_PEOPLE: usize = 4;

/// A draft, and how far its merge fields have been tried.
pub struct Submission {
    pub draft: Draft,
    /// The login that handed it in.
    pub sent_by: Option<String>,
    /// The token that it came with, if that was a script's.
    pub script: Option<Pass>,
    /// The scheduled alert that it is a new version of.
    pub edits: Option<AlertId>,
    /// It came with many others of its kind, and so does not go express.
    pub is_mailing: bool,
    /// It will not be accepted, and so needs no snapshot.
    pub is_preview: bool,
    pub(super) copy: Option<Copying>,
    pub(super) merges: Merges,
    /// The fields to index ahead.
    pub(super) unindexed: Vec<String>,
    /// Whom to try ahead. `None` until the audience has been looked up.
    pub(super) ahead: Option<RoaringBitmap>,
}

impl From<Draft> for Submission {
    fn from(draft: Draft) -> Self {
        let few =
            matches!(&draft.to, Audience::People(ids) if (1..=FEW_PEOPLE).contains(&ids.len()));
        Self {
            ahead: (few || !draft.merge).then(RoaringBitmap::new),
            unindexed: draft.fields(),
            merges: Merges::default(),
            is_mailing: false,
            is_preview: false,
            sent_by: None,
            script: None,
            edits: None,
            copy: None,
            draft,
        }
    }
}

impl Submission {
    /// A new version of a scheduled alert.
    pub fn edit(old: AlertId, draft: Draft) -> Self {
        Self {
            edits: Some(old),
            ..Draft { key: None, ..draft }.into()
        }
    }

    /// A version of a desk's alert.
    pub fn copy(draft: Draft, copy: Copying) -> Self {
        Self {
            copy: Some(copy),
            ..draft.into()
        }
    }

    /// Drafts that were handed in together.
    pub fn all(drafts: Vec<Draft>) -> impl Iterator<Item = Self> {
        let mailings = express::mailings(&drafts).into_iter();
        mailings.zip(drafts).map(|(is_mailing, draft)| Self {
            is_mailing,
            ..draft.into()
        })
    }

    /// Whether it has braces that an earlier version may give a meaning.
    pub fn may_merge_unasked(&self) -> bool {
        let draft = &self.draft;
        let mut all = texts::all(draft.texts.as_ref(), &draft.text);
        !draft.merge && self.has_original() && all.any(|it| it.contains("{{"))
    }

    /// For a draft that did not ask for that itself.
    pub fn merge(&mut self) {
        (self.draft.merge, self.ahead) = (true, None);
    }

    pub fn is_ready(&self) -> bool {
        self.unindexed.is_empty() && self.ahead.as_ref().is_some_and(RoaringBitmap::is_empty)
    }

    /// Whether half of a list of people could change whom it reaches, or with which text. A list gives
    /// nobody a phone, so those who are named, or have an earlier alert, are only ever dropped.
    pub fn needs_whole_roster(&self) -> bool {
        let Draft {
            to, texts, merge, ..
        } = &self.draft;
        matches!(to, Audience::Group(_) | Audience::Mix(_))
            || texts.is_some()
            || *merge
            || self.edits.is_some()
    }

    /// Whether accepting it changes an earlier alert.
    pub fn has_original(&self) -> bool {
        self.edits.is_some() || self.draft.corrects.is_some()
    }
}

impl Draft {
    /// Those that bound the work of looking it up.
    pub(super) fn check_limits(&self) -> Result<()> {
        self.to.check_limits()?;
        if self.text.len() > MAX_TEXT_BYTES {
            return check_text("the text", &self.text);
        }
        if self.never_expires && self.expires_ms.or(self.expires_in_ms).is_some() {
            let reason = "give never_expires or an expiry, and not both";
            return Err(Error::Invalid(reason.into()));
        }
        self.texts.iter().try_for_each(Texts::check_limits)
    }

    /// The fields that decide who gets it, and which text.
    fn fields(&self) -> Vec<String> {
        let filters = self.to.filters().iter().map(|it| &it.field);
        let all = filters.chain(self.texts.iter().map(|it| &it.field));
        (self.check_limits().map(|()| all.cloned().collect())).unwrap_or_default()
    }
}
