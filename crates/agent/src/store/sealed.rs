//! Rows that are fetched together, and opened on any thread.
//!
//! The store is one connection, and checking, opening and decoding a row take longer than finding it.

use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::DeserializeOwned;

use super::vault::Vault;

/// The first copy of each.
pub(crate) struct SealedRows<R> {
    vault: Arc<Vault>,
    /// Each one's place, its true term if it has one, and where its bytes end.
    rows: Vec<(i64, Option<u64>, usize)>,
    bytes: Vec<u8>,
    row: PhantomData<fn() -> R>,
}

impl<R: DeserializeOwned> SealedRows<R> {
    pub(super) fn new(vault: Arc<Vault>) -> Self {
        Self {
            vault,
            rows: Vec::new(),
            bytes: Vec::new(),
            row: PhantomData,
        }
    }

    pub(super) fn push(&mut self, (place, term): (i64, Option<u64>), sealed: &[u8]) {
        self.bytes.extend(sealed);
        self.rows.push((place, term, self.bytes.len()));
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.rows.iter().map(|it| it.0 as u32)
    }

    /// Each with its number. Ask the store for one that is `None`: it may be able to mend that.
    pub fn open(&self) -> impl Iterator<Item = (u32, Option<R>)> {
        let mut start = 0;
        self.rows.iter().map(move |&(place, term, end)| {
            let sealed = &self.bytes[std::mem::replace(&mut start, end)..end];
            let is_true = term == Some(self.vault.term(place, sealed));
            let plain = (self.vault.open(&place.to_be_bytes(), sealed)).filter(|_| is_true);
            (
                place as u32,
                plain.and_then(|it| postcard::from_bytes(&it).ok()),
            )
        })
    }
}
