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
    /// Where each voucher is saved.
    vouchers: Vec<SavedAt>,
    /// Each head that a voucher has been signed with a link to. A reader follows only the first voucher
    /// that she finds, and that may be from a draft that was taken back.
    heads: Vec<Name>,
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

    pub fn handle_voucher(&mut self, bundle: u64, at: SavedAt) {
        (self.open.entry(bundle)).and_modify(|it| it.vouchers.push(at));
    }

    pub fn handle_signed(&mut self, bundle: u64, head: Option<&Name>) {
        if let Some(it) = self.open.get_mut(&bundle) {
            it.is_signed = true;
            let new = head.filter(|head| !it.heads.contains(head));
            it.heads.extend(new.cloned());
        }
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
                mut heads,
                published,
                ..
            },
        )| {
            let (records, at) = published?;
            let head = heads.pop();
            let near = at.page.saturating_sub(LOOKBACK_PAGES)..=at.page + VOUCHER_PAGES;
            let is_found = |voucher: &SavedAt| {
                near.contains(&voucher.page) && voucher.day <= at.day.patience()
            };
            if !heads.is_empty() || !vouchers.iter().all(is_found) {
                return Some(Err(records));
            }
            let pages = vouchers.iter().map(|voucher| voucher.page);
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
