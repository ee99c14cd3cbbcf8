//! The search for a member's records, which is all that a phone does with almost every column.

use aes::cipher::BlockCipherEncrypt;
use aes::{Aes128Enc, Block};
use serde::{Deserialize, Serialize};

use super::column::{self, CELL_BYTES, Name, START_BYTES, Sign, Signs, block, prefix};
use super::proof::Spot;
use super::record::{Record, RecordKey, number};
use super::seal::fields_key;
use crate::Columns;
use crate::holder::Holder;
use crate::layout::WIDTHS;
use crate::pair::Day;
use crate::symmetric::Secret;

const MAX_CELLS: usize = *WIDTHS.end() / CELL_BYTES;

/// What seems to be a record of hers. It lasts for as long as the look-back reaches it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub name: Name,
    pub spot: Spot,
    /// Her place in the cohort, if the record is a cohort's.
    pub position: Option<u8>,
    pub fields_key: Secret<16>,
    pub day: Day,
    pub page: u64,
}

/// What one key seems to open in the page.
pub(super) fn sightings(holder: &Holder, page: &Columns) -> Vec<Sighting> {
    let (cipher, mut sightings) = (holder.records.cipher(), Vec::new());
    let mut blocks = vec![Block::default(); 4 * page.layout.cells()];
    for column in page.iter() {
        // More than the runs that fit a column.
        let most = sightings.len() + page.layout.cells() / 4 + 4;
        try_cells(
            (&holder.records, &cipher),
            column,
            &mut blocks,
            |name, spot| {
                sightings.push(Sighting {
                    spot,
                    position: holder.position,
                    fields_key: fields_key(&holder.key, &name),
                    day: Day::at(page.time_ms()),
                    page: page.number(),
                    name,
                });
            },
        );
        sightings.truncate(most);
    }
    sightings
}

/// Tries her pad at each cell as a run's name, and the cell as her record. `blocks` has room for four a cell.
fn try_cells(
    (key, cipher): (&RecordKey, &Aes128Enc),
    column: &[u8],
    blocks: &mut [Block],
    mut found: impl FnMut(Name, Spot),
) {
    let (&salt, payload) = column::split(column);
    let cells = payload.as_chunks::<CELL_BYTES>().0;
    let (names, signs) = blocks.split_at_mut(2 * cells.len());
    let (as_first, as_later) = names.split_at_mut(cells.len());
    (as_first.iter_mut().zip(0..)).for_each(|(it, cell)| *it = block(&salt, cell));
    cipher.encrypt_blocks(as_first);
    let mut starts = [0; MAX_CELLS];
    for (at, cell) in cells.iter().enumerate() {
        let pad = u128::from_be_bytes(as_first[at].0) & !0xff;
        as_first[at].0 = pad.to_be_bytes();
        as_later[at].0 = (pad ^ key.times(number(cell)) << 8).to_be_bytes();
        starts[at] = word(prefix(cell));
    }
    signs.copy_from_slice(names);
    Signs::new(&salt).0.encrypt_blocks(signs);
    for (at, &record) in cells.iter().enumerate() {
        let (later, cell) = (cells.len() + at, at as u8);
        if word(Sign(signs[at]).start()) == starts[at] {
            let record = Record::default();
            found(Secret(prefix(&names[at])), Spot { salt, cell, record });
        }
        let sign = Sign(signs[later]);
        if sign.goes_on(&salt) || starts[..at].contains(&word(sign.start())) {
            found(Secret(prefix(&names[later])), Spot { salt, cell, record });
        }
    }
}

fn word([first, second, third]: [u8; START_BYTES]) -> u32 {
    u32::from_le_bytes([first, second, third, 0])
}
