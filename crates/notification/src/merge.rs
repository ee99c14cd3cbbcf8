//! Merged texts: a bucket gets the template once, and each recipient only her own fields.

use crate::alert::{Alert, Content};
use crate::error::Error;
use crate::fields::{FIRST_PLACEHOLDER, Fields, MAX_FIELDS};
use crate::layout::Layout;
use crate::room::Packing;
use crate::segment::MAX_FIELD_BYTES;

/// Room above the longest of a sample, for those who were not in it.
const SPARE_FIELD_BYTES: usize = 3;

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
        let Some(longest) = sample.iter().map(|fields| fields.bytes()).max() else {
            return Ok(None);
        };
        let whole_columns = alert.estimated_columns(1, layout);
        // In parts of a column that every count of records divides closely enough.
        let cost = |&field_bytes: &usize| {
            let (all, each) = (1000 * layout.slots(), members(field_bytes, layout));
            let cost = |fields: &Fields| match fields.bytes() <= field_bytes && each > 0 {
                true => all / each,
                false => all * whole_columns,
            };
            sample.iter().map(cost).sum::<usize>()
        };
        let lengths = (0..=MAX_FIELD_BYTES.min(longest + SPARE_FIELD_BYTES)).rev();
        alert.field_bytes = lengths.min_by_key(cost).unwrap_or(0);
        Ok((cost(&alert.field_bytes) < cost(&0)).then_some(alert))
    }

    /// Whether these fields can go with this merged alert in columns of this layout.
    pub fn takes(&self, fields: &Fields, layout: Layout) -> bool {
        fields.bytes() <= self.field_bytes && members(self.field_bytes, layout) > 0
    }
}

impl Fields {
    /// Whether any merged alert could take them in columns of this layout.
    pub fn fit(&self, layout: Layout) -> bool {
        self.bytes() <= MAX_FIELD_BYTES && members(self.bytes(), layout) > 0
    }
}

/// How many go in a column. None do unless a follower holds one, since an express alert has no bundles.
fn members(field_bytes: usize, layout: Layout) -> usize {
    match Packing::new(layout, field_bytes, false).members() {
        0 => 0,
        _ => Packing::new(layout, field_bytes, true).members(),
    }
}
