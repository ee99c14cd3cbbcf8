//! An alert's texts: one for each of some values of a field, and its own for everyone else.
//!
//! They are numbered in that order. Who gets which is fixed when the alert starts, so that a change of
//! her details never gives anyone two.

use std::collections::HashSet;

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use lantern_notification::MAX_TEXT_BYTES;
pub use lantern_notification::Variant;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::audience::{any_of, check_values};
use crate::error::{Error, Result};
use crate::names::value_key;
use crate::roster::person::check_label;

/// Each is in the alert's row, and crosses every bucket that has a reader of it.
const MOST_VARIANTS: usize = 32;
const MOST_VALUES: usize = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Texts {
    pub field: String,
    pub variants: Vec<Variant>,
}

impl Texts {
    pub(crate) fn check_limits(&self) -> Result<()> {
        check_label("a field's name", &self.field)?;
        if self.variants.len() > MOST_VARIANTS {
            let reason = format!("an alert can have at most {MOST_VARIANTS} texts besides its own");
            return Err(Error::Invalid(reason));
        }
        check_values(self.variants.iter().flat_map(|it| &it.values))?;
        let mut taken = HashSet::new();
        for Variant { values, text } in &self.variants {
            let keys = HashSet::<_>::from_iter(values.iter().map(|it| value_key(it)));
            let reason = match values.iter().find(|it| taken.contains(&value_key(it))) {
                Some(value) => format!("{value:?} has two texts"),
                None if values.is_empty() => format!("say which {} each text is for", self.field),
                None if taken.len() + values.len() > MOST_VALUES => {
                    format!("an alert's texts can name at most {MOST_VALUES} values")
                }
                None => {
                    check_text(&format!("the text for {}", any_of(values)), text)?;
                    taken.extend(keys);
                    continue;
                }
            };
            return Err(Error::Invalid(reason));
        }
        Ok(())
    }
}

pub(super) fn check_text(what: &str, text: &str) -> Result<()> {
    Err(Error::Invalid(match text.len() {
        _ if text.trim().is_empty() => format!("{what} is empty"),
        _ if !shows_anything(text) => format!("{what} has nothing that a phone can show"),
        ..=MAX_TEXT_BYTES => return Ok(()),
        bytes => format!("{what} has {bytes} bytes, and the limit is {MAX_TEXT_BYTES}"),
    }))
}

pub(super) fn shows_anything(text: &str) -> bool {
    text.chars().any(is_visible)
}

fn is_visible(character: char) -> bool {
    const BLANK_BRAILLE: char = '\u{2800}';
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let is_blank = character.is_whitespace() || character == BLANK_BRAILLE;
    !(is_blank || character.is_control() || ignorable.contains(character))
}

/// For each variant, who gets it. They have nobody in common.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Readers(pub(super) Vec<RoaringBitmap>);

impl Readers {
    /// The number of her text.
    pub fn text_of(&self, person: u32) -> usize {
        (self.0.iter().position(|it| it.contains(person))).unwrap_or(self.0.len())
    }

    /// Differs for any other `people`, and if one of them gets another text. `merged` is a hash of those texts, if they are merged.
    pub fn plan(&self, people: &RoaringBitmap, merged: u128) -> String {
        let mut hash = Sha256::new_with_prefix(merged.to_be_bytes());
        for part in self.split(people) {
            hash.update(part.len().to_be_bytes());
            part.iter().for_each(|it| hash.update(it.to_be_bytes()));
        }
        hex::encode(&hash.finalize()[..16])
    }

    /// Those of `people` who get each text.
    pub fn split(&self, people: &RoaringBitmap) -> Vec<RoaringBitmap> {
        let rest = self.0.iter().fold(people.clone(), |rest, it| rest - it);
        self.0.iter().map(|it| it & people).chain([rest]).collect()
    }
}

/// Every text, by number.
pub fn all<'a>(texts: Option<&'a Texts>, own: &'a str) -> impl Iterator<Item = &'a str> {
    let variants = texts.into_iter().flat_map(|it| &it.variants);
    variants.map(|it| it.text.as_str()).chain([own])
}

/// For each variant, the values that it is for.
pub(super) fn names_in(texts: Option<&Texts>) -> Vec<Vec<String>> {
    let variants = texts.into_iter().flat_map(|it| &it.variants);
    variants.map(|it| it.values.clone()).collect()
}
