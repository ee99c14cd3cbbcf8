//! Trying a draft's merge fields on every recipient, and taking its [snapshot](super::snapshot) on the way.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use sha2::{Digest, Sha256};

use super::merge::{self, Template, Unfilled};
use super::series;
use super::snapshot::{Reader, Snapshot, Taking};
use super::stored::Stored;
use super::texts::Readers;
use crate::error::{Affected, Result};
use crate::roster::renewed::Renewed;
use crate::roster::{Roster, rows};
use crate::store::{Store, unless_damaged};

/// Where a draft's values come from.
#[derive(Default)]
pub(super) struct Sources {
    /// What it takes over from earlier versions.
    pub kept: Snapshot,
    /// The fields that it takes from today's roster, and for whom.
    pub fresh: Vec<String>,
    pub people: RoaringBitmap,
}

#[derive(Default)]
pub struct Merges {
    sources: Sources,
    /// The [stamp](super::Outbox::details_stamp) of the details that it began with.
    stamp: Option<u64>,
    taking: Taking,
    untaken: RoaringBitmap,
    tried: RoaringBitmap,
    /// Of everyone's texts, in whatever order they were tried.
    pub(super) hash: u128,
    /// Those whose text cannot be made from today's values.
    pub(super) failed: Affected,
    /// Those for whom the values that are taken over lack one.
    pub held: Affected,
    /// Those for whom one of these is not today's.
    pub differing: Affected,
    /// By the number of their text.
    pub(super) examples: BTreeMap<usize, Example>,
}

/// A text as its first reader would see it, and at its longest.
pub struct Example {
    pub first: String,
    pub longest: String,
}

impl From<&str> for Example {
    fn from(text: &str) -> Self {
        let (first, longest) = (text.into(), text.into());
        Self { first, longest }
    }
}

impl Merges {
    pub(super) fn new(sources: Sources, stamp: u64) -> Self {
        Self {
            taking: Taking::new(&sources.fresh, stamp),
            untaken: sources.people.clone(),
            stamp: Some(stamp),
            sources,
            ..Self::default()
        }
    }

    /// Goes on from what was done ahead, if that still holds and is for none but `recipients`.
    pub(super) fn resume(self, sources: Sources, stamp: u64, recipients: &RoaringBitmap) -> Self {
        let holds = self.stamp == Some(stamp)
            && (&self.sources.kept, &self.sources.fresh) == (&sources.kept, &sources.fresh)
            && sources.people.is_subset(&self.sources.people)
            && self.tried.is_subset(recipients);
        match holds {
            true => self,
            false => Self::new(sources, stamp),
        }
    }

    /// Whose entries are still to be read.
    pub(super) fn rest(&self, recipients: &RoaringBitmap) -> RoaringBitmap {
        (recipients - &self.tried) | &self.untaken
    }

    /// Reads the first of [the rest](Self::rest), and tries those who are `recipients`. A damaged entry
    /// refuses nobody's alert.
    pub(super) fn try_on<'a>(
        &mut self,
        (store, roster): (&Store, &Roster),
        (texts, readers): (impl Iterator<Item = &'a str>, &Readers),
        people: &RoaringBitmap,
        recipients: &RoaringBitmap,
    ) -> Result<()> {
        let templates: Vec<_> = texts.map(Template::parse).collect::<Result<_, _>>()?;
        let is_kept = |field: &&str| self.sources.fresh.iter().all(|it| it != field);
        let kept = |it: &Template<'a>| Vec::from_iter(it.fields.iter().copied().filter(is_kept));
        let kept = Vec::from_iter(templates.iter().map(kept));
        let mut reader = Reader::from(self.sources.kept.clone());
        for number in people {
            let Some(record) = unless_damaged(rows::record(store, number))? else {
                continue;
            };
            let today = roster.roles.expand(record.person);
            let current = roster.outdated.taken_from(number, &today);
            let current = current.as_ref().unwrap_or(&today);
            if self.untaken.contains(number) {
                self.taking.take(number, current);
            }
            if !recipients.contains(number) || self.tried.contains(number) {
                continue;
            }
            let hers = readers.text_of(number);
            let mut then = (!kept[hers].is_empty()).then(|| current.clone());
            if let Some(then) = &mut then {
                reader.apply(store, &kept[hers], (number, then))?;
            }
            let (then, id, name) = (then.as_ref().unwrap_or(current), &today.id, &today.name);
            match templates[hers].fill(then) {
                Err(Unfilled::NoValue(field)) if kept[hers].contains(&&*field) => {
                    let reason = merge::why_held(&field, merge::value(current, &field));
                    self.held.add(id, name, reason);
                }
                Err(Unfilled::NoValue(field))
                    if merge::value(current, &field).is_none()
                        && let Some(old) = merge::value(&today, &field) =>
                {
                    self.failed.add(id, name, merge::why_outdated(&field, &old));
                }
                Err(reason) => self.failed.add(id, name, reason.to_string()),
                Ok(text) => {
                    let mut fields = kept[hers].iter();
                    if let Some(reason) = fields.find_map(|it| merge::difference(it, then, &today))
                    {
                        self.differing.add(id, name, reason);
                    }
                    self.note_text(number, hers, text);
                }
            }
        }
        self.untaken -= people;
        self.tried |= people & recipients;
        Ok(())
    }

    fn note_text(&mut self, person: u32, number: usize, text: String) {
        let hash = Sha256::new_with_prefix(person.to_be_bytes()).chain_update(&text);
        self.hash ^= u128::from_be_bytes(hash.finalize().as_chunks().0[0]);
        let example = self.examples.entry(number);
        let example = example.or_insert_with(|| text.as_str().into());
        if text.len() >= example.longest.len() {
            example.longest = text;
        }
    }

    /// Stores the snapshot of the alert that is accepted under this number, in the caller's transaction.
    pub fn save(
        self,
        (store, roster): (&Store, &Roster),
        (number, alert): (u32, &Stored),
    ) -> Result<()> {
        Renewed::end(store, &roster.renamings, alert.merged_fields())?;
        let mut snapshot = self.sources.kept;
        (self.taking).add_to(&mut snapshot, (store, roster.present()))?;
        snapshot.save(store, number, &series::numbers(store, alert)?)
    }
}
