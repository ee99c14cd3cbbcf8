//! Reads record formats 1 to 3, which releases up to 0.5.0 wrote. docs/older-formats.md specifies them.

pub(crate) mod bundle;
pub(crate) mod galois;
pub(crate) mod layout;
pub(crate) mod long;
pub(crate) mod open;
pub(crate) mod opened;
pub(crate) mod pending;
pub(crate) mod polynomial;
pub(crate) mod proof;
pub(crate) mod segment;
pub(crate) mod tags;
pub(crate) mod unvouched;
pub(crate) mod want;

use ed25519_dalek::VerifyingKey;
use lantern_protocol::{Hash, RecordFormat};

use crate::cohort::HeldKey;
use crate::holder::Keys;
use crate::pair::Day;
use crate::verified::Key;
use crate::{Columns, LOOKBACK_PAGES, Verified};
use opened::Opened;
use pending::{MAX_PENDING, Pending};
use tags::{Starts, Tags};
use unvouched::{Bundle, Unvouched};
use want::Want;

/// What a member keeps between pages.
#[derive(Clone, Default)]
pub(crate) struct Reader {
    pub pending: Vec<Pending>,
    pub unvouched: Unvouched,
    pub long: long::Waiting,
    pub opened: Opened,
}

impl Keys {
    /// The columns that may be bundles with a record of hers, and repeat none that was vouched for.
    fn tagged<'a>(
        &self,
        tags: &Tags,
        start: impl Fn(usize) -> &'a [u8],
        page: u64,
        opened: &Opened,
    ) -> Vec<usize> {
        let mut tagged = tags.polynomials.matches(&self.holders[0].tag_key);
        tagged.retain(|&index| !opened.has_bundle(start(index), page));
        tagged
    }

    /// A polynomial does not say which slot is hers, so she tries each.
    fn bundles(&self, page: &Columns, opened: &Opened) -> Vec<Bundle> {
        let (own, number) = (&self.holders[0].key, page.number());
        let tagged = self.tagged(page.tags(), |index| page.column(index), number, opened);
        let open = |index| {
            let slots = 0..page.layout.coefficients();
            slots.filter_map(move |slot| bundle::open(own, page.column(index), slot))
        };
        let claimed = tagged.into_iter().flat_map(open);
        claimed
            .map(|it| Bundle::new(it, self.day, number))
            .collect()
    }
}

impl Reader {
    /// How many of her own records wait for their text or their voucher.
    pub fn waiting(&self) -> usize {
        self.waiting_records().count() + self.unvouched.len()
    }

    pub fn waiting_records(&self) -> impl Iterator<Item = Hash> {
        let own = self.pending.iter().filter(|it| !it.of_cohort);
        let long = self.long.0.iter().map(|it| &it.pseudonym);
        let keys = own.map(|it| match &it.pseudonym {
            Key::Sent(key) | Key::Encoded { blind: key, .. } => key,
        });
        keys.chain(long).map(|key| Hash::of(&[key]))
    }

    /// `first_held` is the earliest day whose key she holds.
    pub fn forget_before(&mut self, today: Day, first_held: Day) {
        self.pending.retain(|it| it.day.last_of_wait() >= today);
        self.long.0.retain(|it| it.day.last_of_wait() >= today);
        self.unvouched.forget_before(today);
        self.opened.forget_before(first_held);
    }

    /// Returns what `page` completes, and adds the cohorts' keys that it gives to `given`. `window` begins with it.
    pub fn scan<'a>(
        &mut self,
        keys: &Keys,
        device: &VerifyingKey,
        page: &Columns,
        window: impl Iterator<Item = &'a Columns> + Clone,
        given: &mut Vec<HeldKey>,
    ) -> Vec<Verified> {
        let (day, number) = (keys.day, page.number());
        let matches = keys.holders.iter().flat_map(|holder| {
            let matches = page.tags().matches(&holder.tag_key).into_iter();
            matches.map(move |(index, slot)| (holder, page.column(index), slot))
        });
        if !page.is_short() {
            let note =
                |column: &[u8], slot| self.opened.note(page.layout, column, slot, day, number);
            return self.long.scan(&keys.holders[0], device, day, window, note);
        }
        let mut found = Vec::new();
        for (holder, column, slot) in matches {
            if !self.opened.is_replay(page.layout, column, slot, number)
                && let Some(vouched) = open::record(holder, device, page.layout, column, slot)
            {
                self.opened.note(page.layout, column, slot, day, number);
                found.push((vouched, holder.position.is_some()));
            }
        }
        let bundles = keys.bundles(page, &self.opened);
        self.advance(device, page, window.clone());
        for (vouched, of_cohort) in found {
            if let Some(key) = HeldKey::read(&vouched.data, vouched.index, day, number)
                .filter(|_| !of_cohort && vouched.link.is_none())
            {
                given.push(key);
            } else {
                let mut pending = Pending::new(vouched, of_cohort, day, number);
                pending.search(device, window.clone());
                self.hold(pending);
            }
        }
        self.scan_bundles(bundles, device, page, window);
        self.finish(page.time_ms())
    }

    /// Returns what `page` completes for the records that wait already.
    pub fn look_back<'a>(
        &mut self,
        device: &VerifyingKey,
        page: &Columns,
        window: impl Iterator<Item = &'a Columns> + Clone,
    ) -> Vec<Verified> {
        if !page.is_short() {
            return self.long.look_back(page, window);
        }
        self.advance(device, page, window);
        self.finish(page.time_ms())
    }

    fn advance<'a>(
        &mut self,
        device: &VerifyingKey,
        page: &Columns,
        window: impl Iterator<Item = &'a Columns> + Clone,
    ) {
        for pending in &mut self.pending {
            if pending.advance(device, page) {
                pending.search(device, window.clone());
            }
        }
    }

    /// Joins vouchers in `page` to bundles that wait, and its `new` bundles to vouchers in `window`.
    fn scan_bundles<'a>(
        &mut self,
        new: Vec<Bundle>,
        device: &VerifyingKey,
        page: &Columns,
        window: impl Iterator<Item = &'a Columns> + Clone,
    ) {
        let mut whole = self.unvouched.take_vouched(device, page);
        for bundle in new {
            match window.clone().find_map(|page| bundle.vouched(device, page)) {
                Some(vouched) => whole.push((bundle, vouched)),
                None => self.unvouched.hold(bundle),
            }
        }
        for (bundle, vouched) in whole {
            self.opened.note_bundle(&bundle);
            self.unvouched.drop_rivals(&bundle);
            // `page` may hold a late copy of the voucher, from which the text would seem out of reach.
            let mut pending = Pending::new(vouched, false, bundle.day, bundle.first_page);
            pending.search(device, window.clone());
            self.hold(pending);
        }
    }

    /// Of two readings of one record, the one that has got further stays.
    fn hold(&mut self, mut pending: Pending) {
        match self
            .pending
            .iter_mut()
            .find(|held| held.pseudonym == pending.pseudonym)
        {
            Some(held) => {
                if pending.is_further_than(held) {
                    std::mem::swap(held, &mut pending);
                }
                held.first_page = held.first_page.min(pending.first_page);
            }
            None => self.pending.push(pending),
        }
    }

    fn finish(&mut self, time_ms: u64) -> Vec<Verified> {
        let finished = self.pending.extract_if(.., |it| it.key().is_none());
        let verified = finished.filter_map(|it| it.finish(time_ms)).collect();
        while self.pending.len() > MAX_PENDING {
            let spare = self.pending.iter().position(|it| it.of_cohort);
            self.pending.remove(spare.unwrap_or(0));
        }
        if self.pending.is_empty() {
            self.pending = Vec::new();
        }
        verified
    }

    pub fn wants(&self, keys: Option<&Keys>, page: &Starts) -> Vec<(usize, Want)> {
        let is_short = page.layout.format != RecordFormat::Long;
        let is_new = |&(index, slot): &(usize, usize)| {
            !(self.opened).may_be_replay(page.start(index), slot, page.number)
        };
        let mut wants = Vec::new();
        for holder in keys.iter().flat_map(|keys| &keys.holders) {
            let want = |(index, slot)| match holder.position {
                None => Some((index, Want::Record { likely: slot == 0 })),
                Some(_) => is_short.then_some((index, Want::Cohort { likely: slot == 0 })),
            };
            wants.extend(
                page.tags
                    .matches(&holder.tag_key)
                    .into_iter()
                    .filter(is_new)
                    .filter_map(want),
            );
        }
        if !is_short {
            wants.extend(self.long.wants(page));
            return wants;
        }
        let tagged = |keys: &Keys| {
            keys.tagged(
                &page.tags,
                |index| page.start(index),
                page.number,
                &self.opened,
            )
        };
        let bundles = keys.into_iter().flat_map(tagged);
        wants.extend(bundles.map(|index| (index, Want::Record { likely: false })));
        wants.extend(self.unvouched.wants(page));
        let waiting = self
            .pending
            .iter()
            .filter(|held| page.number >= held.first_page);
        for (key, held) in waiting.filter_map(|held| Some((held.key()?, held))) {
            let from_page = match held.first_page {
                // The look-back was cut short by the log's start, so the record's page is not known.
                0 => page.number.min(LOOKBACK_PAGES),
                first_page => first_page.saturating_add(LOOKBACK_PAGES),
            };
            let want = match held.of_cohort {
                true => Want::Cohort { likely: true },
                false => Want::Linked { from_page },
            };
            let may_hold = |&(index, slot): &(usize, usize)| {
                open::may_hold_part(key, page.layout, page.start(index), slot)
            };
            let marked = page.tags.matches(key).into_iter().filter(may_hold);
            wants.extend(marked.map(|(index, _)| (index, want)));
        }
        wants
    }
}
