//! Consecutive digests on the wire.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::digest::Digest;
use super::prepared::Prepared;
use crate::merkle::{NODE_BYTES, Node};
use crate::page::{put_signatures, signatures};
use crate::{Bucket, Certificate, Directory, Hash, Header, PageError, PageNumber, Round, Settings};

pub const MAX_RUN_PAGES: u64 = 32;

const RUN_HEADER_BYTES: usize = 45;
const ENTRY_BYTES: usize = 4 + NODE_BYTES;

/// Digests under the last one's certificate, which the chain carries back to the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run(pub Bytes);

/// Digests that go on from a page that the reader has, with no certificate. They are one replica's
/// word until another has answered a [`Fetch`](super::Fetch) under the last one's head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BareRun(pub Bytes);

impl Run {
    /// The bytes for each page of `pace` columns, and those that a [`BareRun`] saves.
    pub fn wire_bytes(settings: &Settings, pace: u16) -> (usize, usize) {
        let starts = usize::from(pace) * usize::from(settings.digest_bytes);
        (
            ENTRY_BYTES + starts,
            RUN_HEADER_BYTES + Certificate::wire_bytes(settings),
        )
    }

    /// Encodes as many of the consecutive `pages` as can share a run, and at least one if any.
    pub fn encode(pages: &[Arc<Prepared>]) -> Self {
        Self::encode_counting(pages).0
    }

    pub(super) fn encode_counting(pages: &[Arc<Prepared>]) -> (Self, usize) {
        let Some(first) = pages.first().map(|page| page.digest.header) else {
            return (Self(Bytes::new()), 0);
        };
        let (entries, count) = put_entries(first, pages);
        let mut out = Vec::new();
        out.put_u32(first.directory);
        out.put_u64(first.round.0);
        out.put_slice(&first.previous.0);
        out.put_u8(count as u8);
        out.put_slice(&entries);
        put_signatures(&mut out, &pages[count - 1].certificate);
        (Self(out.into()), count)
    }

    /// The version of the directory that verifies the run. `None` if the run holds no page.
    pub fn directory(&self) -> Option<u32> {
        self.0.first_chunk().copied().map(u32::from_be_bytes)
    }

    /// Checks that these are certified pages of `bucket` from `number` on, and returns their heads.
    pub fn verify(
        self,
        directory: &Directory,
        bucket: Bucket,
        number: PageNumber,
    ) -> Result<Vec<(Digest, Hash)>, PageError> {
        let mut bytes = self.0;
        let mut fields = take(&mut bytes, RUN_HEADER_BYTES)?;
        let (version, round) = (fields.get_u32(), Round(fields.get_u64()));
        let mut next = Header {
            bucket,
            number,
            round,
            directory: version,
            previous: Hash::default(),
        };
        fields.copy_to_slice(&mut next.previous.0);
        let digests: Vec<_> = (0..fields.get_u8())
            .map(|_| take_entry(&mut bytes, directory, &mut next))
            .collect::<Result<_, _>>()?;
        let (last, head) = digests.last().ok_or(PageError::Malformed)?;
        last.header.verify(directory, head, &signatures(&bytes)?)?;
        Ok(digests)
    }
}

impl BareRun {
    /// `None` unless all of `pages` can follow the page with the header `before` in one run.
    pub(super) fn encode(before: Header, pages: &[Arc<Prepared>]) -> Option<Self> {
        let (entries, count) = put_entries(before, pages);
        (count == pages.len()).then(|| Self(entries.into()))
    }

    /// The pages that follow the one with this header and head, under the same `directory`.
    pub fn chain(
        self,
        directory: &Directory,
        before: Header,
        head: Hash,
    ) -> Result<Vec<(Digest, Hash)>, PageError> {
        let mut next = Header {
            number: before.number.next(),
            previous: head,
            ..before
        };
        let (mut bytes, mut digests) = (self.0, Vec::new());
        while !bytes.is_empty() && (digests.len() as u64) < MAX_RUN_PAGES {
            digests.push(take_entry(&mut bytes, directory, &mut next)?);
        }
        bytes
            .is_empty()
            .then_some(digests)
            .ok_or(PageError::Malformed)
    }
}

/// Rounds are counted from that of `last`. Returns how many pages went in, too.
fn put_entries(mut last: Header, pages: &[Arc<Prepared>]) -> (Vec<u8>, usize) {
    let pages = &pages[..pages.len().min(MAX_RUN_PAGES as usize)];
    let each_bytes = ENTRY_BYTES + pages.first().map_or(0, |page| page.digest.starts.len());
    let bytes = (pages.len() * each_bytes).min(Settings::MAX_PAGE_COLUMN_BYTES);
    let (mut entries, mut count) = (Vec::with_capacity(bytes), 0);
    for Prepared { digest, .. } in pages.iter().map(Arc::as_ref) {
        let rounds = digest.header.round.0.wrapping_sub(last.round.0);
        let full = entries.len() > Settings::MAX_PAGE_COLUMN_BYTES;
        if full || digest.header.directory != last.directory || rounds > u16::MAX.into() {
            break;
        }
        entries.put_u16(rounds as u16);
        entries.put_u16(digest.columns);
        entries.put_slice(&digest.root);
        entries.put_slice(&digest.starts);
        (last, count) = (digest.header, count + 1);
    }
    (entries, count)
}

/// `next` is the page's header but for the rounds that its entry adds, and moves on by a page.
fn take_entry(
    bytes: &mut Bytes,
    directory: &Directory,
    next: &mut Header,
) -> Result<(Digest, Hash), PageError> {
    let mut entry = take(bytes, ENTRY_BYTES)?;
    let (rounds, columns, mut root) = (entry.get_u16(), entry.get_u16(), Node::default());
    entry.copy_to_slice(&mut root);
    next.round = Round(next.round.0.saturating_add(rounds.into()));
    let settings = &directory.settings;
    let start_bytes = usize::from(columns) * usize::from(settings.digest_bytes);
    let digest = Digest {
        header: *next,
        column_bytes: settings.column_bytes,
        columns,
        root,
        starts: take(bytes, start_bytes)?,
    };
    (next.number, next.previous) = (next.number.next(), digest.head(directory));
    Ok((digest, next.previous))
}

fn take(bytes: &mut Bytes, length: usize) -> Result<Bytes, PageError> {
    if length <= bytes.len() {
        Ok(bytes.split_to(length))
    } else {
        Err(PageError::Malformed)
    }
}
