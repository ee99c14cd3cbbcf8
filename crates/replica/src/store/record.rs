//! One round in a segment of the archive: the [`Certified`] in postcard, an index of its pages and a
//! byte for the format. Pages are stored without their [absent columns](gaps).
//!
//! The index lets a reader of one bucket skip the others. It has `bucket: u16, offset: u32, length: u32,
//! crc32: u32` for each page, and then their count as a `u16`, all little-endian.

mod gaps;

use bytes::{Buf, BufMut, Bytes};
use lantern_protocol::{Bucket, PageNumber, Round};

use super::upgrade;
use crate::certified::Certified;
use crate::encoding;

/// Records of releases 0.4.0 and 0.5.0 end in 3, those of 0.3.0 in 2 and earlier ones in nothing. They
/// have no index. One segment may hold all kinds.
const FORMAT: u8 = 4;
const ENTRY_BYTES: usize = 14;
const MOST_INDEX_BYTES: usize = 256 * ENTRY_BYTES + 3;

pub(super) fn encode(certified: &Certified) -> Vec<u8> {
    let mut stored = certified.clone();
    (stored.pages.iter_mut()).for_each(|(_, page)| *page = gaps::close(page));
    let mut record = encoding::encode(&stored);
    let (_, _, pages): (PageNumber, Round, Vec<(Bucket, &[u8])>) =
        postcard::from_bytes(&record).expect("it has just been encoded");
    let mut index = Vec::new();
    for (bucket, page) in &pages {
        index.put_u16_le(bucket.0);
        index.put_u32_le((page.as_ptr().addr() - record.as_ptr().addr()) as u32);
        index.put_u32_le(page.len() as u32);
        index.put_u32_le(check(*bucket, certified.number, page));
    }
    index.put_u16_le(pages.len() as u16);
    index.put_u8(FORMAT);
    record.extend(index);
    record
}

pub(super) fn decode(record: &[u8]) -> Option<Certified> {
    let (mut certified, rest): (Certified, _) = postcard::take_from_bytes(record).ok()?;
    if rest.last() != Some(&FORMAT) {
        certified.receipt = upgrade::receipt(rest, &certified.receipt)?;
    }
    for (_, page) in &mut certified.pages {
        *page = gaps::open(page)?;
    }
    Some(certified)
}

/// One page of a record of this length, if it has an index and both are intact. `read` takes an offset
/// in the record and a length.
pub(super) fn page(
    (bucket, number): (Bucket, PageNumber),
    record_bytes: usize,
    read: impl Fn(usize, usize) -> Option<Vec<u8>>,
) -> Option<Bytes> {
    let start = record_bytes.saturating_sub(MOST_INDEX_BYTES);
    let tail = read(start, record_bytes - start)?;
    let (entries, count) = tail.strip_suffix(&[FORMAT])?.split_last_chunk()?;
    let mut entries = (entries.rchunks_exact(ENTRY_BYTES)).take(u16::from_le_bytes(*count).into());
    let mut entry = entries.find_map(|it| it.strip_prefix(&bucket.0.to_le_bytes()))?;
    let page = read(entry.get_u32_le() as usize, entry.get_u32_le() as usize)?;
    (check(bucket, number, &page) == entry.get_u32_le()).then(|| gaps::open(&page.into()))?
}

fn check(bucket: Bucket, number: PageNumber, page: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&bucket.0.to_le_bytes());
    hasher.update(&number.0.to_le_bytes());
    hasher.update(page);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn one_page_of_a_city_s_round_is_read_without_the_others() {
        let certified = Certified {
            number: PageNumber(7),
            round: Round(9),
            pages: Vec::from_iter((0..6).map(|it| (Bucket(it), vec![it as u8; 110_000].into()))),
            receipt: vec![1; 200].into(),
        };
        let (record, bytes_read) = (encode(&certified), Cell::new(0));
        let read = |offset: usize, length: usize| {
            bytes_read.set(bytes_read.get() + length);
            Some(record.get(offset..offset + length)?.to_vec())
        };
        for (bucket, bytes) in &certified.pages {
            let found = page((*bucket, PageNumber(7)), record.len(), read);
            assert_eq!(found.as_ref(), Some(bytes));
            assert!(bytes_read.take() <= bytes.len() + MOST_INDEX_BYTES);
        }
        assert_eq!(page((Bucket(6), PageNumber(7)), record.len(), read), None);
        assert_eq!(page((Bucket(0), PageNumber(8)), record.len(), read), None);
        assert_eq!(decode(&record), Some(certified));
    }
}
