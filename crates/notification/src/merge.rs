//! Merged texts: a channel gets the template once, and each recipient only her own fields.

use crate::alert::{Alert, Content};
use crate::error::Error;
use crate::fields::{FIRST_PLACEHOLDER, Fields, MAX_FIELDS};
use crate::layout::Layout;
use crate::spacing::Spacing;
use crate::stream::column::CELL_BYTES;
use crate::stream::shape::most_field_bytes;

/// Room above the longest of a sample, for those who were not in it.
const SPARE_FIELD_BYTES: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    Text(&'a str),
    /// The place of a value among the [`Fields`].
    Field(usize),
}

impl Alert {
    /// As `content`, but with a template for its text. `None` if whole texts would take fewer columns.
    ///
    /// All fields are padded to one length, which is chosen from a `sample` of the recipients.
    /// Whoever needs more gets a whole text: see [`takes`](Self::takes).
    pub fn merged(
        content: &Content,
        template: &[Piece<'_>],
        sample: &[Fields],
        layout: Layout,
    ) -> Result<Option<Self>, Error> {
        let mut text = Vec::new();
        for piece in template {
            match *piece {
                Piece::Text(piece) => text.extend(piece.as_bytes()),
                Piece::Field(index @ ..MAX_FIELDS) => text.push(FIRST_PLACEHOLDER + index as u8),
                Piece::Field(_) => return Ok(None),
            }
        }
        let mut alert = Self::with_text(content, &text, 0)?;
        let whole_bytes = alert.stream_bytes(1, layout, Spacing::NONE);
        let cost = |&field_bytes: &usize| -> usize {
            let cost = |fields: &Fields| match fields.bytes() <= field_bytes {
                true => CELL_BYTES + field_bytes,
                false => whole_bytes + fields.bytes(),
            };
            sample.iter().map(cost).sum()
        };
        let most = most_field_bytes(layout);
        let best = (0..=most).min_by_key(cost).unwrap_or(0);
        alert.field_bytes = most.min(best + SPARE_FIELD_BYTES);
        Ok((best > 0).then_some(alert))
    }

    /// Whether these fields can go with this merged alert in columns of this layout.
    pub fn takes(&self, fields: &Fields, layout: Layout) -> bool {
        (fields.bytes()..=most_field_bytes(layout)).contains(&self.field_bytes)
    }
}

impl Fields {
    /// Whether any merged alert could take them in columns of this layout.
    pub fn fit(&self, layout: Layout) -> bool {
        self.bytes() <= most_field_bytes(layout)
    }
}
