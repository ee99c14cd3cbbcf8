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

use ed25519_dalek::VerifyingKey;
use lantern_protocol::Hash;

use crate::cohort::HeldKey;
use crate::holder::Keys;
use crate::pair::Day;
use crate::verified::Key;
use crate::{Columns, Verified};
use opened::Opened;
use pending::{MAX_PENDING, Pending};
use tags::Tags;
use unvouched::{Bundle, Unvouched};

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
                let mut pending = Pending::new(vouched, of_cohort, day);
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
            let mut pending = Pending::new(vouched, false, bundle.day);
            pending.search(device, window.clone());
            self.hold(pending);
        }
    }

    /// Of two readings of one record, the one that has got further stays.
    fn hold(&mut self, pending: Pending) {
        match self
            .pending
            .iter_mut()
            .find(|held| held.pseudonym == pending.pseudonym)
        {
            Some(held) if pending.is_further_than(held) => *held = pending,
            Some(_) => {}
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
}
