//! One recipient's values for a merged text, and how they go into its template.
//!
//! A placeholder is one of the bytes that UTF-8 never uses. So no text can pass for one, and a
//! template that is read without fields is no text at all.

use crate::text::{self, MAX_TEXT_BYTES};

pub(crate) const FIRST_PLACEHOLDER: u8 = 0xf5;
/// The most different fields that one template can have.
pub const MAX_FIELDS: usize = (u8::MAX - FIRST_PLACEHOLDER) as usize + 1;
const SEPARATOR: u8 = b'\n';

/// One recipient's values, compressed.
#[derive(Clone)]
pub struct Fields(Vec<u8>);

impl Fields {
    /// `None` if a value has several lines. That person needs a text of her own.
    pub fn new(values: &[impl AsRef<str>]) -> Option<Self> {
        let values = Vec::from_iter(values.iter().map(|value| value.as_ref().as_bytes()));
        let joined = values.join(&SEPARATOR);
        if joined.len() > MAX_TEXT_BYTES || values.iter().any(|it| it.contains(&SEPARATOR)) {
            return None;
        }
        let (coding, coded) = text::compress(&joined, text::Part::Fields);
        Some(Self([&[coding + 1][..], &coded].concat()))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Zeros, and then the coding and the coded values.
    pub(crate) fn padded(&self, bytes: usize) -> Option<Box<[u8]>> {
        Some(
            [&vec![0; bytes.checked_sub(self.0.len())?][..], &self.0]
                .concat()
                .into(),
        )
    }
}

/// Replaces each placeholder once. Values are never searched for more.
pub(crate) fn fill(template: &[u8], padded: &[u8]) -> Option<Vec<u8>> {
    let start = padded.iter().position(|byte| *byte != 0)?;
    let joined = text::decompress(padded[start] - 1, &padded[start + 1..])?;
    let values = Vec::from_iter(joined.split(|byte| *byte == SEPARATOR));
    let mut text = Vec::new();
    for &byte in template {
        match byte.checked_sub(FIRST_PLACEHOLDER) {
            Some(index) => text.extend(*values.get(usize::from(index))?),
            None => text.push(byte),
        }
        if text.len() > MAX_TEXT_BYTES {
            return None;
        }
    }
    Some(text)
}
