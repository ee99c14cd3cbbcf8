//! The bundles of one alert that are packed or published, until their vouchers are too.

use std::collections::BTreeMap;

use super::load::{Recipient, SavedAt, Textless};
use crate::columns::LOOKBACK_PAGES;
use crate::old::segment::Name;
use crate::old::unvouched::VOUCHER_PAGES;
use crate::packed::PackedId;

/// By the one copy of each that has a voucher.
#[derive(Default)]
pub(super) struct Bundles(BTreeMap<PackedId, Progress>);

#[derive(Default)]
struct Progress {
    tokens: Vec<u64>,
    /// Its voucher has been in a packed column, so its members may come to see the alert.
    is_signed: bool,
    voucher: Option<SavedAt>,
    /// The head that a saved or stray copy of its voucher links to. A reader follows only the first
    /// voucher that she finds, so the bundle is of no use without that head.
    head: Option<Name>,
    /// The page of the first retired head that a stray copy links to.
    retired_page: Option<u64>,
    published: Option<(Vec<Recipient>, SavedAt)>,
}

impl Bundles {
    pub fn begin(&mut self, bundle: PackedId, records: &[Recipient]) {
        self.0.entry(bundle).or_default().tokens =
            records.iter().filter_map(Recipient::token).collect();
    }

    pub fn has(&self, bundle: PackedId) -> bool {
        self.0.contains_key(&bundle)
    }

    pub fn is_saved(&self, bundle: PackedId) -> bool {
        self.0.get(&bundle).is_some_and(|it| it.published.is_some())
    }

    /// Returns its records, if it was published.
    pub fn handle_missed(&mut self, bundle: PackedId) -> Vec<Recipient> {
        let published = self.0.remove(&bundle).and_then(|it| it.published);
        published.map(|it| it.0).unwrap_or_default()
    }

    pub fn handle_saved(&mut self, bundle: PackedId, records: Vec<Recipient>, at: SavedAt) {
        (self.0.entry(bundle)).and_modify(|it| it.published = Some((records, at)));
    }

    pub fn handle_voucher(&mut self, bundle: PackedId, at: SavedAt) {
        self.0.entry(bundle).and_modify(|it| it.voucher = Some(at));
    }

    pub fn handle_signed(&mut self, bundle: PackedId) {
        self.0.entry(bundle).and_modify(|it| it.is_signed = true);
    }

    /// A voucher that is published, or may be, links to `head`. Before it is signed under another,
    /// the bundle must be given up, or else that head `retired`, which says where it is saved.
    pub fn handle_link(
        &mut self,
        bundle: PackedId,
        head: Option<&Name>,
        retired: impl Fn(&Name) -> Option<SavedAt>,
    ) {
        if let Some((it, head)) = self.0.get_mut(&bundle).zip(head) {
            if let Some(at) = it
                .head
                .as_ref()
                .filter(|old| *old != head)
                .and_then(retired)
            {
                (it.head, it.retired_page) = (None, it.retired_page.or(Some(at.page)));
            }
            it.head.get_or_insert_with(|| head.clone());
        }
    }

    pub fn links(&self) -> impl Iterator<Item = (PackedId, &Name)> {
        (self.0.iter()).filter_map(|(bundle, it)| Some((*bundle, it.head.as_ref()?)))
    }

    pub fn members(&self, bundle: PackedId) -> &[u64] {
        &self.0[&bundle].tokens
    }

    /// The tokens of the members whose vouchers have been signed.
    pub fn vouched_for(&self) -> impl Iterator<Item = u64> {
        let signed = self.0.values().filter(|it| it.is_signed);
        signed.flat_map(|it| it.tokens.iter().copied())
    }

    /// The records of each bundle that is saved with its voucher. They are an error if a reader
    /// might not put the two together.
    pub fn take_whole(&mut self, lacking: usize) -> Vec<Result<Textless, Vec<Recipient>>> {
        let is_whole = |_: &_, it: &mut Progress| it.published.is_some() && it.voucher.is_some();
        let join = |(_, it): (_, Progress)| {
            let ((records, at), voucher) = it.published.zip(it.voucher)?;
            let near = at.page.saturating_sub(LOOKBACK_PAGES)..=at.page + VOUCHER_PAGES;
            let reached = at.page.max(voucher.page);
            let is_head_old = (it.retired_page).is_some_and(|page| page + LOOKBACK_PAGES < reached);
            if is_head_old || !near.contains(&voucher.page) || voucher.day > at.day.last_of_wait() {
                return Some(Err(records));
            }
            Some(Ok(Textless {
                records,
                day: at.day,
                head: it.head,
                lacking,
                reached,
                earliest: at.page.min(voucher.page),
            }))
        };
        self.0.extract_if(.., is_whole).filter_map(join).collect()
    }
}
