//! Reads record format 1, in which a record holds its pseudonym. Older pages are in it.

mod blinding;
mod layout;
pub(crate) mod open;
mod part;
pub(crate) mod pending;
mod proof;
mod record;

use ed25519_dalek::VerifyingKey;

use crate::holder::Holder;
use crate::old::pending::MAX_PENDING;
use crate::pair::Day;
use crate::{Columns, Verified};
use pending::Pending;

/// A member's records that wait for their text.
#[derive(Clone, Default)]
pub(crate) struct Waiting(pub Vec<Pending>);

impl Waiting {
    /// Returns what the first page of `window` completes, and tells `note` of each record that opens.
    pub fn scan<'a>(
        &mut self,
        own: &Holder,
        device: &VerifyingKey,
        day: Day,
        window: impl Iterator<Item = &'a Columns> + Clone,
        mut note: impl FnMut(&[u8], usize),
    ) -> Vec<Verified> {
        let Some(page) = window.clone().next() else {
            return Vec::new();
        };
        self.advance(page, window.clone());
        for (index, slot) in page.tags().matches(&own.tag_key) {
            let Some(vouched) = open::record(&own.key, device, page.column(index), slot) else {
                continue;
            };
            note(page.column(index), slot);
            let mut pending = Pending::new(vouched, day);
            pending.search(columns(window.clone()));
            match self
                .0
                .iter_mut()
                .find(|held| held.pseudonym == pending.pseudonym)
            {
                Some(held) if pending.is_further_than(held) => *held = pending,
                Some(_) => {}
                None => self.0.push(pending),
            }
        }
        self.finish(page)
    }

    /// Returns what `page` completes for the records that wait already.
    pub fn look_back<'a>(
        &mut self,
        page: &Columns,
        window: impl Iterator<Item = &'a Columns> + Clone,
    ) -> Vec<Verified> {
        self.advance(page, window);
        self.finish(page)
    }

    fn advance<'a>(&mut self, page: &Columns, window: impl Iterator<Item = &'a Columns> + Clone) {
        for pending in &mut self.0 {
            if pending.gather(page.iter()) {
                pending.search(columns(window.clone()));
            }
        }
    }

    fn finish(&mut self, page: &Columns) -> Vec<Verified> {
        let finished = self.0.extract_if(.., |pending| pending.is_finished());
        let verified = finished
            .filter_map(|it| it.finish(page.time_ms()))
            .collect();
        self.0.drain(..self.0.len().saturating_sub(MAX_PENDING));
        verified
    }
}

fn columns<'a>(
    pages: impl Iterator<Item = &'a Columns> + Clone,
) -> impl Iterator<Item = &'a [u8]> + Clone {
    pages
        .filter(|page| !page.is_short())
        .flat_map(Columns::iter)
}
