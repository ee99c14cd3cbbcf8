//! A member's reader for one organizer.

use std::fmt;

use ed25519_dalek::VerifyingKey;
use lantern_protocol::{Hash, RecordFormat};
use serde::{Deserialize, Serialize};

use crate::cohort::{HeldKey, HeldKeys};
use crate::open::{self, Holder};
use crate::opened::Opened;
use crate::pair::Day;
use crate::pending::{LOOKBACK_PAGES, MAX_PENDING, Pending};
use crate::tags::Tags;
use crate::unvouched::Bundle;
use crate::verified::Key;
use crate::want::Want;
use crate::{Columns, Era, MemberKey, Pair, Starts, Verified, bundle};

mod ahead;
pub(crate) mod stored;

use ahead::Ahead;
use stored::Stored;

/// Holds the pair, cohorts' keys and the records that wait for their text. Store it together with
/// the cursor, and [`Contact::opened`] beside it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Contact {
    pub(crate) stored: Stored,
    #[serde(skip)]
    keys: Option<Keys>,
    #[serde(skip)]
    opened: Opened,
    #[serde(skip)]
    ahead: Option<Box<Ahead>>,
    #[serde(skip)]
    is_ahead: bool,
}

/// Derived once for an era, a day and a device.
#[derive(Clone)]
struct Keys {
    era: Era,
    day: Day,
    /// Her own, and then her cohorts'.
    holders: Box<[Holder]>,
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
        let tagged = self.tagged(&page.tags, |index| page.column(index), number, opened);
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

impl Contact {
    pub fn new(pair: Pair) -> Self {
        Self {
            stored: Stored::new(pair),
            keys: None,
            opened: Opened::default(),
            ahead: None,
            is_ahead: false,
        }
    }

    pub fn pair(&self) -> &Pair {
        &self.stored.pair
    }

    /// How many of her own records wait for their text or their voucher.
    pub fn pending(&self) -> usize {
        self.stored.long.0.len()
            + self.stored.unvouched.len()
            + self.stored.stream.waiting()
            + self
                .stored
                .pending
                .iter()
                .filter(|it| !it.of_cohort)
                .count()
    }

    /// Tells apart the records of her own that wait for their text.
    pub fn waiting_records(&self) -> impl Iterator<Item = Hash> {
        let own = self.stored.pending.iter().filter(|it| !it.of_cohort);
        let long = self.stored.long.0.iter().map(|it| &it.pseudonym);
        let keys = own.map(|it| match &it.pseudonym {
            Key::Sent(key) | Key::Encoded { blind: key, .. } => key,
        });
        keys.chain(long).map(|key| Hash::of(&[key]))
    }

    /// It changes with every notification, where the contact's own stored form seldom does.
    pub fn opened(&self) -> &Opened {
        &self.opened
    }

    /// Takes back what [`Contact::opened`] gave before a restart.
    pub fn restore_opened(&mut self, opened: Opened) {
        self.opened = opened;
    }

    /// How many cohorts' keys she holds.
    pub fn audience_keys(&self) -> usize {
        self.stored.cohorts.iter().len()
    }

    /// For after a repair, when her organizer makes new ones.
    pub fn forget_audience_keys(&mut self) {
        (self.stored.cohorts, self.keys) = Default::default();
    }

    /// Erases old keys, and records that have waited past the end of the day after their own. Pass
    /// the era and time of the page at the cursor: see [`Pair::forget_before`].
    pub fn forget_before(&mut self, era: Era, time_ms: u64) {
        let today = Day::at(time_ms);
        self.forget_keys_before(era, time_ms);
        self.forget_records_before(today);
        if self.ahead.is_some() {
            self.ahead(|contact| contact.forget_records_before(today));
        }
    }

    /// The same, but records go on waiting. Their texts need no day's key.
    pub fn forget_keys_before(&mut self, era: Era, time_ms: u64) {
        self.stored.pair.forget_before(era, time_ms);
        self.stored.cohorts.forget_before(time_ms);
        self.keys
            .take_if(|keys| (keys.era, keys.day) < (era, Day::at(time_ms)));
    }

    fn forget_records_before(&mut self, today: Day) {
        self.stored
            .pending
            .retain(|it| it.day.last_of_wait() >= today);
        self.stored
            .long
            .0
            .retain(|it| it.day.last_of_wait() >= today);
        self.stored.unvouched.forget_before(today);
        self.stored.stream.forget_before(today);
        self.opened.forget_before(self.stored.pair.ratchet.day);
    }

    /// Returns the notifications that `page` completes.
    ///
    /// `device` is the organizer's key in the directory that the page names. `earlier` holds the
    /// [`LOOKBACK_PAGES`] before it, and is read only when a record lacks its text. Only a pass in
    /// page order is sure to find everything, so scan other pages through [`Contact::ahead`]. A notification
    /// is returned each time that it is found: by a cohort's record, by her own, or in a second scan.
    pub fn scan(
        &mut self,
        member: &MemberKey,
        device: &VerifyingKey,
        page: &Columns,
        earlier: &(impl AsRef<[Columns]> + ?Sized),
    ) -> Vec<Verified> {
        let window = window(page, earlier);
        let Some(keys) = Self::keys(
            &mut self.keys,
            &mut self.stored.pair,
            &self.stored.cohorts,
            member,
            device,
            (page.era, page.time_ms()),
        ) else {
            return Vec::new();
        };
        let (day, number) = (keys.day, page.number());
        let matches = keys.holders.iter().flat_map(|holder| {
            let matches = page.tags.matches(&holder.tag_key).into_iter();
            matches.map(move |(index, slot)| (holder, page.column(index), slot))
        });
        if !page.is_short() {
            let note =
                |column: &[u8], slot| self.opened.note(page.layout, column, slot, day, number);
            return self
                .stored
                .long
                .scan(&keys.holders[0], device, day, window, note);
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
        let mut verified = Vec::new();
        if page.layout.is_stream() {
            let others = window.clone().skip(1);
            for it in (self.stored.stream).scan(&keys.holders, device, page, others, !self.is_ahead)
            {
                if let Some(key) =
                    HeldKey::read(&it.message, it.record, it.day, number).filter(|_| !it.of_cohort)
                {
                    self.stored.cohorts.add(key);
                    self.keys = None;
                } else if let Some(content) =
                    crate::Content::decode(&it.message, it.fields.as_deref())
                {
                    verified.push(Verified::new(content, it.pseudonym, page.time_ms()));
                }
            }
        }
        self.advance(device, page, window.clone());
        for (vouched, of_cohort) in found {
            if let Some(key) = HeldKey::read(&vouched.data, vouched.index, day, number)
                .filter(|_| !of_cohort && vouched.link.is_none())
            {
                self.stored.cohorts.add(key);
                self.keys = None;
            } else {
                let mut pending = Pending::new(vouched, of_cohort, day, number);
                pending.search(device, window.clone());
                self.hold(pending);
            }
        }
        self.scan_bundles(bundles, device, page, window);
        verified.extend(self.finish(page.time_ms()));
        verified
    }

    /// As [`Contact::scan`], for a page whose own records have been dealt with. It may still hold text
    /// for one that waits.
    pub fn look_back(
        &mut self,
        device: &VerifyingKey,
        page: &Columns,
        earlier: &(impl AsRef<[Columns]> + ?Sized),
    ) -> Vec<Verified> {
        let window = window(page, earlier);
        if !page.is_short() {
            return self.stored.long.look_back(page, window);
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
        for pending in &mut self.stored.pending {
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
        let mut whole = self.stored.unvouched.take_vouched(device, page);
        for bundle in new {
            match window.clone().find_map(|page| bundle.vouched(device, page)) {
                Some(vouched) => whole.push((bundle, vouched)),
                None => self.stored.unvouched.hold(bundle),
            }
        }
        for (bundle, vouched) in whole {
            self.opened.note_bundle(&bundle);
            self.stored.unvouched.drop_rivals(&bundle);
            // `page` may hold a late copy of the voucher, from which the text would seem out of reach.
            let mut pending = Pending::new(vouched, false, bundle.day, bundle.first_page);
            pending.search(device, window.clone());
            self.hold(pending);
        }
    }

    /// Of two readings of one record, the one that has got further stays.
    fn hold(&mut self, mut pending: Pending) {
        match self
            .stored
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
            None => self.stored.pending.push(pending),
        }
    }

    fn finish(&mut self, time_ms: u64) -> Vec<Verified> {
        let finished = self.stored.pending.extract_if(.., |it| it.key().is_none());
        let verified = finished.filter_map(|it| it.finish(time_ms)).collect();
        while self.stored.pending.len() > MAX_PENDING {
            let spare = self.stored.pending.iter().position(|it| it.of_cohort);
            self.stored.pending.remove(spare.unwrap_or(0));
        }
        if self.stored.pending.is_empty() {
            self.stored.pending = Vec::new();
        }
        verified
    }

    /// Why each of a page's columns, by its index, may hold something for this member. A column that
    /// is left out holds nothing, or repeats the tag of a record that was opened.
    pub fn wants(
        &mut self,
        member: &MemberKey,
        device: &VerifyingKey,
        page: &Starts,
    ) -> Vec<(usize, Want)> {
        let keys = Self::keys(
            &mut self.keys,
            &mut self.stored.pair,
            &self.stored.cohorts,
            member,
            device,
            (page.era, page.time_ms),
        );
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
            wants.extend(self.stored.long.wants(page));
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
        wants.extend(self.stored.unvouched.wants(page));
        let waiting = self
            .stored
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

    /// Nothing, if the device key is unsafe.
    fn keys<'a>(
        keys: &'a mut Option<Keys>,
        pair: &mut Pair,
        cohorts: &HeldKeys,
        member: &MemberKey,
        device: &VerifyingKey,
        (era, time_ms): (Era, u64),
    ) -> Option<&'a Keys> {
        if !pair.is_bound_to(device) {
            *keys = None;
            pair.bind_as_member(member, device).ok()?;
        }
        let day = Day::at(time_ms);
        keys.take_if(|keys| (keys.era, keys.day) != (era, day));
        Some(keys.get_or_insert_with(|| {
            let cohort =
                |held: &HeldKey| Holder::new(held.key.day_key(day, device), Some(held.position));
            // An invitation made under a fast clock has a first day to come, whose key serves until then.
            let own = Holder::new(pair.ratchet_in(era).key(day), None);
            let holders = std::iter::once(own)
                .chain(cohorts.iter().map(cohort))
                .collect();
            Keys { era, day, holders }
        }))
    }
}

/// `page`, and then those of `earlier` in which a segment may lie whose link it gives.
fn window<'a>(
    page: &'a Columns,
    earlier: &'a (impl AsRef<[Columns]> + ?Sized),
) -> impl Iterator<Item = &'a Columns> + Clone {
    let reach = page.number().saturating_sub(LOOKBACK_PAGES);
    let earlier = std::iter::once(earlier).flat_map(|it| it.as_ref().iter().rev());
    std::iter::once(page).chain(earlier.filter(move |it| it.number() >= reach))
}

impl fmt::Debug for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Contact").finish_non_exhaustive()
    }
}
