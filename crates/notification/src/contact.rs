//! A member's reader for one organizer.

use std::fmt;

use ed25519_dalek::VerifyingKey;
use lantern_protocol::Hash;
use serde::{Deserialize, Serialize};

use crate::cohort::{HeldKey, HeldKeys};
use crate::holder::{Holder, Keys};
use crate::pair::Day;
use crate::{Columns, Content, Era, LOOKBACK_PAGES, MemberKey, Opened, Pair, Verified};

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
    ahead: Option<Box<Ahead>>,
    #[serde(skip)]
    is_ahead: bool,
}

impl Contact {
    pub fn new(pair: Pair) -> Self {
        Self {
            stored: Stored::new(pair),
            keys: None,
            ahead: None,
            is_ahead: false,
        }
    }

    pub fn pair(&self) -> &Pair {
        &self.stored.pair
    }

    /// How many of her own records wait for their text.
    pub fn pending(&self) -> usize {
        self.stored.stream.waiting() + self.stored.old.waiting()
    }

    /// Tells apart the records of her own, in older formats, that wait for their text.
    pub fn waiting_records(&self) -> impl Iterator<Item = Hash> {
        self.stored.old.waiting_records()
    }

    /// It changes with every notification in an older format, where the contact's own stored form seldom does.
    pub fn opened(&self) -> &Opened {
        &self.stored.old.opened
    }

    /// Takes back what [`Contact::opened`] gave before a restart.
    pub fn restore_opened(&mut self, opened: Opened) {
        self.stored.old.opened = opened;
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
        self.stored.stream.forget_before(today);
        (self.stored.old).forget_before(today, self.stored.pair.ratchet.day);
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
        let (mut verified, mut given) = (Vec::new(), Vec::new());
        if page.layout.is_stream() {
            let (others, is_in_order) = (window.skip(1), !self.is_ahead);
            let proved =
                (self.stored.stream).scan(&keys.holders, device, page, others, is_in_order);
            for (it, published_ms) in proved {
                if let Some(key) = HeldKey::read(&it.message, it.record, it.day, page.number()) {
                    given.extend((!it.of_cohort).then_some(key));
                } else if let Some(content) = Content::decode(&it.message, it.fields.as_deref()) {
                    verified.push(Verified::new(content, it.pseudonym, published_ms));
                }
            }
        } else {
            verified = (self.stored.old).scan(keys, device, page, window, &mut given);
        }
        for key in given {
            self.stored.cohorts.add(key);
            self.keys = None;
        }
        verified
    }

    /// As [`Contact::scan`], for a page whose own records have been dealt with. In an older format it may
    /// still hold text for one that waits.
    pub fn look_back(
        &mut self,
        device: &VerifyingKey,
        page: &Columns,
        earlier: &(impl AsRef<[Columns]> + ?Sized),
    ) -> Vec<Verified> {
        match page.layout.is_stream() {
            true => Vec::new(),
            false => (self.stored.old).look_back(device, page, window(page, earlier)),
        }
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

/// `page`, and then those of `earlier` that the look-back reaches.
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
