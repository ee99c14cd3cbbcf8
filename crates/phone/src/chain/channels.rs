//! The columns of a light-pace page that a phone's subscriptions gave it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Link;
use crate::error::Trouble;

/// No whole page starts with this byte.
pub(super) const MARK: u8 = 0xff;

#[derive(Serialize, Deserialize)]
pub(super) struct Channels {
    /// Each with whether its column came.
    held: Box<[(u16, bool)]>,
    /// Zeros stand for an absent column, so that the size shows nothing.
    columns: Bytes,
}

impl Channels {
    pub fn new(
        column_bytes: usize,
        slots: impl IntoIterator<Item = (u16, Option<impl AsRef<[u8]>>)>,
    ) -> Self {
        let (mut held, mut columns) = (Vec::new(), Vec::new());
        for (channel, column) in slots {
            held.push((channel, column.is_some()));
            match column {
                Some(column) => columns.extend_from_slice(column.as_ref()),
                None => columns.resize(columns.len() + column_bytes, 0),
            }
        }
        Self {
            held: held.into(),
            columns: columns.into_boxed_slice().into(),
        }
    }

    pub fn has_width(&self, column_bytes: usize) -> bool {
        self.columns.len() == self.held.len() * column_bytes
    }

    pub fn bytes(&self) -> usize {
        self.columns.len()
    }

    /// `None` if no slot was for it, and empty if it was absent.
    pub fn column(&self, channel: u16) -> Option<Bytes> {
        let slot = self.held.iter().position(|it| it.0 == channel)?;
        let width = self.columns.len() / self.held.len();
        Some(match self.held[slot].1 {
            true => self.columns.slice(slot * width..(slot + 1) * width),
            false => Bytes::new(),
        })
    }

    /// For this phone alone: it proves nothing, and names her channels. A checksum stands in for the certificate.
    pub fn encode(&self, link: &Link) -> Bytes {
        let mut bytes =
            postcard::to_extend(&(link, self), vec![MARK]).expect("its length is known");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }

    /// Takes one from the start of `bytes`.
    pub fn decode(bytes: &mut &[u8]) -> Result<(Link, Self), Trouble> {
        let ((_mark, link, channels), rest): ((u8, Link, Self), _) =
            postcard::take_from_bytes(bytes).or(Err(Trouble::Malformed))?;
        let checksum = crc32fast::hash(&bytes[..bytes.len() - rest.len()]);
        *bytes = (rest.strip_prefix(&checksum.to_le_bytes())).ok_or(Trouble::Malformed)?;
        Ok((link, channels))
    }
}
