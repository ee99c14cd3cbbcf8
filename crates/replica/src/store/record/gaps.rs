//! A page without its absent columns, which are zeros. The others are random, so nothing else would shrink.
//!
//! Such a page is stored as [`CLOSED`] and a [`Closed`] in postcard. Any other is stored as it is.

use bytes::Bytes;
use lantern_protocol::CertifiedPage;
use lantern_protocol::page::HEADER_BYTES;
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::message::MAX_MESSAGE_BYTES;

/// A page starts with its format, which is never this.
const CLOSED: u8 = 0xff;

/// All that follows the header is cut into pieces as wide as a column.
#[derive(Serialize, Deserialize)]
struct Closed<'a> {
    header: &'a [u8],
    width: u16,
    /// So many pieces of zeros, and then these bytes.
    runs: Vec<(u16, Bytes)>,
}

pub(super) fn close(page: &Bytes) -> Bytes {
    let closed = closed(page).filter(|it| it.len() < page.len());
    closed.map_or_else(|| page.clone(), Bytes::from)
}

/// `None` if it has no gap.
fn closed(page: &Bytes) -> Option<Vec<u8>> {
    let width = CertifiedPage::decode(page.clone()).ok()?.page.column_bytes;
    let (header, rest) = page.split_at_checked(HEADER_BYTES).filter(|_| width > 0)?;
    let zeros = vec![0; width.into()];
    let (mut runs, mut gap, mut start) = (Vec::new(), 0u16, 0);
    let pieces = (0..).step_by(zeros.len()).zip(rest.chunks(zeros.len()));
    for (at, _) in pieces.filter(|(_, piece)| *piece == zeros) {
        if at > start {
            runs.push((std::mem::take(&mut gap), page.slice_ref(&rest[start..at])));
        }
        (gap, start) = (gap.checked_add(1)?, at + zeros.len());
    }
    runs.push((gap, page.slice_ref(&rest[start..])));
    (start > 0).then(|| {
        encode(&(
            CLOSED,
            Closed {
                header,
                width,
                runs,
            },
        ))
    })
}

pub(super) fn open(stored: &Bytes) -> Option<Bytes> {
    let Some(closed) = stored.strip_prefix(&[CLOSED]) else {
        return Some(stored.clone());
    };
    let Closed {
        header,
        width,
        runs,
    } = postcard::from_bytes(closed).ok()?;
    let mut page = header.to_vec();
    for (gap, bytes) in runs {
        let length = page
            .len()
            .saturating_add(usize::from(gap) * usize::from(width));
        page.resize((length <= MAX_MESSAGE_BYTES).then_some(length)?, 0);
        page.extend_from_slice(&bytes);
    }
    Some(page.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A placed page of eight columns of 204 bytes, with one signer.
    fn page(absent: u8) -> Bytes {
        let mut page = vec![0; HEADER_BYTES];
        (page[0], page[12], page[59], page[60]) = (2, 204, 8, 64 + 1);
        for column in 0..8 {
            page.extend([!absent >> column & 1; 204]);
        }
        page.extend([0, 0, 0, 0, absent]);
        page.extend([7; 66]);
        page.into()
    }

    #[test]
    fn a_page_comes_back_whole_and_its_absent_columns_take_no_room() {
        for absent in 0..=u8::MAX {
            let (page, stored) = (page(absent), close(&page(absent)));
            assert!(stored.len() + 204 * absent.count_ones() as usize <= page.len() + 20);
            assert_eq!(open(&stored), Some(page));
        }
        assert_eq!(close(&page(0)), page(0));
    }

    #[test]
    fn damage_never_makes_a_page_longer_than_a_message() {
        let stored = close(&page(0b0110_0101));
        for at in 0..stored.len() {
            let mut damaged = stored.to_vec();
            damaged[at] = 0xff;
            for form in [damaged.into(), stored.slice(..at)] {
                assert!(open(&form).is_none_or(|it| it.len() <= MAX_MESSAGE_BYTES));
            }
        }
    }
}
