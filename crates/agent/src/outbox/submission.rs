//! A draft on its way in, whose merge fields are tried on every recipient while it can still be
//! refused.
//!
//! That takes seconds for a long roster, so most of it is done ahead, a slice in each step.

use std::collections::BTreeMap;

use lantern_notification::{AlertId, MAX_TEXT_BYTES};
use roaring::RoaringBitmap;
use sha2::{Digest, Sha256};

use super::alert::Draft;
use super::audience::Audience;
use super::express;
use super::kept::View;
use super::merge::{Template, Unfilled};
use super::texts::{Readers, Texts, check_text};
use crate::error::{Affected, Error};
use crate::roster::roles::Roles;
use crate::store::Store;

/// Drafts come by the thousand, so only the smallest are left to the step that accepts them.
const FEW_PEOPLE: usize = 4;

/// A draft, and how far its merge fields have been tried.
pub struct Submission {
    pub draft: Draft,
    /// The login that handed it in.
    pub sent_by: Option<String>,
    /// The scheduled alert that it is a new version of.
    pub edits: Option<AlertId>,
    /// It came with many others of its kind, and so does not go express.
    pub is_mailing: bool,
    pub(super) merges: Merges,
    /// The fields to index ahead.
    pub(super) unindexed: Vec<String>,
    /// Whom to try ahead. `None` until the audience has been looked up.
    pub(super) ahead: Option<RoaringBitmap>,
}

#[derive(Default)]
pub(super) struct Merges {
    tried: RoaringBitmap,
    /// The [stamp](super::Outbox::details_stamp) of the details that the first was tried with.
    pub stamp: Option<u64>,
    /// Of everyone's texts, in whatever order they were tried.
    pub hash: u128,
    pub failed: Affected,
    /// By the number of their text.
    pub examples: BTreeMap<usize, Example>,
}

/// A text as its first reader would see it, and at its longest.
pub struct Example {
    pub first: String,
    pub longest: String,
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
            sent_by: None,
            edits: None,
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

    /// Drafts that were handed in together.
    pub fn all(drafts: Vec<Draft>) -> impl Iterator<Item = Self> {
        let mailings = express::mailings(&drafts).into_iter();
        mailings.zip(drafts).map(|(is_mailing, draft)| Self {
            is_mailing,
            ..draft.into()
        })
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
    pub(super) fn check_limits(&self) -> Result<(), Error> {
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

impl From<&str> for Example {
    fn from(text: &str) -> Self {
        let (first, longest) = (text.into(), text.into());
        Self { first, longest }
    }
}

impl Merges {
    /// Whether what was tried ahead still holds, and is for none but `recipients`.
    pub fn hold(&self, stamp: u64, recipients: &RoaringBitmap) -> bool {
        self.stamp == Some(stamp) && self.tried.is_subset(recipients)
    }

    /// Tries those of `recipients` who have not been tried. A damaged entry refuses nobody's alert.
    /// Nor does someone in the `earlier` version's audience whose text an edition holds.
    pub fn try_on<'a>(
        &mut self,
        roster: (&Store, &Roles),
        (view, earlier): &(View, RoaringBitmap),
        texts: impl Iterator<Item = &'a str>,
        readers: &Readers,
        recipients: &RoaringBitmap,
    ) -> Result<(), Error> {
        let templates: Vec<_> = texts.map(Template::parse).collect::<Result<_, _>>()?;
        for number in recipients - &self.tried {
            let details = view.details(roster, number)?;
            self.tried.insert(number);
            let Some(person) = details else {
                continue;
            };
            let hers = readers.text_of(number);
            match templates[hers].fill(&person) {
                Err(Unfilled::NoValue(field))
                    if earlier.contains(number) && view.editions.withholds(&field, number) => {}
                Err(reason) => (self.failed).add(&person.id, &person.name, reason.to_string()),
                Ok(text) => {
                    let hash = Sha256::new_with_prefix(number.to_be_bytes()).chain_update(&text);
                    self.hash ^= u128::from_be_bytes(hash.finalize().as_chunks().0[0]);
                    let example = self.examples.entry(hers);
                    let example = example.or_insert_with(|| text.as_str().into());
                    if text.len() >= example.longest.len() {
                        example.longest = text;
                    }
                }
            }
        }
        Ok(())
    }
}
