//! The bundles of one alert that are drafted or published, until their vouchers are too.

use std::collections::BTreeMap;

use super::load::{Recipient, SavedAt, Textless};
use crate::pending::LOOKBACK_PAGES;
use crate::segment::Name;
use crate::unvouched::VOUCHER_PAGES;

#[derive(Default)]
pub(super) struct Bundles {
    open: BTreeMap<u64, Progress>,
    serial: u64,
}

#[derive(Default)]
struct Progress {
    tokens: Vec<u64>,
    /// A voucher for it has been in a draft, so its members may come to see the alert.
    is_signed: bool,
    /// Each freshly salted copy has a voucher of its own, and any of them may be the one published.
    copies: usize,
    /// Where each voucher is saved, and the head that its segment links to.
    vouchers: Vec<(SavedAt, Option<Name>)>,
    published: Option<(Vec<Recipient>, SavedAt)>,
}

impl Bundles {
    pub fn begin(&mut self, records: &[Recipient]) -> u64 {
        self.serial += 1;
        let tokens = records.iter().filter_map(Recipient::token).collect();
        self.open.insert(
            self.serial,
            Progress {
                tokens,
                ..Progress::default()
            },
        );
        self.serial
    }

    pub fn has(&self, bundle: u64) -> bool {
        self.open.contains_key(&bundle)
    }

    pub fn handle_copy(&mut self, bundle: u64) {
        self.open.entry(bundle).and_modify(|it| it.copies += 1);
    }

    pub fn handle_missed(&mut self, bundle: u64) {
        self.open.remove(&bundle);
    }

    pub fn handle_saved(&mut self, bundle: u64, records: Vec<Recipient>, at: SavedAt) {
        (self.open.entry(bundle)).and_modify(|it| it.published = Some((records, at)));
    }

    pub fn handle_voucher(&mut self, bundle: u64, at: SavedAt, head: Option<Name>) {
        (self.open.entry(bundle)).and_modify(|it| it.vouchers.push((at, head)));
    }

    pub fn handle_signed(&mut self, bundle: u64) {
        self.open.entry(bundle).and_modify(|it| it.is_signed = true);
    }

    /// The tokens of the members whose vouchers have been signed.
    pub fn vouched_for(&self) -> impl Iterator<Item = u64> {
        let signed = self.open.values().filter(|it| it.is_signed);
        signed.flat_map(|it| it.tokens.iter().copied())
    }

    /// The records of each bundle that is saved with all its vouchers. They are an error if a reader
    /// might not put the two together.
    pub fn take_whole(&mut self, lacking: usize) -> Vec<Result<Textless, Vec<Recipient>>> {
        let is_whole =
            |_: &u64, it: &mut Progress| it.published.is_some() && it.vouchers.len() == it.copies;
        let whole = self.open.extract_if(.., is_whole);
        let join = |(
            _,
            Progress {
                vouchers,
                published,
                ..
            },
        )| {
            let (records, at) = published?;
            let head = vouchers.iter().find_map(|(_, head)| head.clone());
            let near = at.page.saturating_sub(LOOKBACK_PAGES)..=at.page + VOUCHER_PAGES;
            let is_found = |(voucher, its_head): &(SavedAt, Option<Name>)| {
                near.contains(&voucher.page)
                    && voucher.day <= at.day.patience()
                    && (its_head.is_none() || *its_head == head)
            };
            if !vouchers.iter().all(is_found) {
                return Some(Err(records));
            }
            let pages = vouchers.iter().map(|(voucher, _)| voucher.page);
            Some(Ok(Textless {
                records,
                day: at.day,
                head,
                lacking,
                reached: pages.fold(at.page, u64::max),
            }))
        };
        whole.filter_map(join).collect()
    }
}
