//! What the fate of each packed column means for a group.
//!
//! **Whatever a relay may have seen may be published**, at any time, and no receipt need say so. Nothing
//! counts on such a *stray*, and nothing that is saved can be undone by one.

use super::load::{Load, Recipient, SavedAt, Textless};
use super::{Group, Head};
use crate::columns::LOOKBACK_PAGES;
use crate::old::segment::Name;
use crate::packed::PackedId;
use crate::seal::Named;

/// What may yet become of a copy that will not be offered again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dropped {
    Unseen,
    Stray,
}

impl Group {
    /// Other records are to link to this copy of a column's first segment, or to vouch for it.
    pub fn named(&mut self, load: &Load, packed: PackedId, given: Named) {
        let shows = load.records().iter().map(Recipient::shows).sum();
        match (load, given) {
            (Load::Head { shared: true, .. }, Named::Segment(name)) => {
                self.head.get_or_insert(Head {
                    packed,
                    name,
                    saved_at: None,
                    shows: shows > 0,
                });
            }
            (Load::Bundle { records }, Named::Bundle(key)) => {
                let bundle = packed;
                self.bundles.begin(bundle, records);
                self.queues.push(Recipient::Voucher { bundle, key, shows });
            }
            _ => {}
        }
    }

    /// Whether readers could still complete `load`, whose first copy is `packed`.
    pub fn is_current(&self, load: &Load, packed: PackedId) -> bool {
        let own = matches!(load, Load::Bundle { .. }).then_some(packed);
        !self.cancelled
            && load.head().is_none_or(|name| self.is_head(name))
            && load.vouchers().chain(own).all(|it| self.bundles.has(it))
    }

    /// The unsaved head and bundles that `load` is no use without.
    pub fn awaited<'a>(&'a self, load: &'a Load) -> impl Iterator<Item = PackedId> {
        let is_awaited = |it: &&Head| it.saved_at.is_none() && Some(&it.name) == load.head();
        let head = self.head.iter().filter(is_awaited).map(|it| it.packed);
        head.chain(load.vouchers().filter(|it| !self.bundles.is_saved(*it)))
    }

    /// The tokens of those who may see the alert once `load` is published: its own records, and any
    /// that are published and lack their text. A bundle's count from when its voucher is signed.
    pub fn could_show<'a>(&'a self, load: &'a Load) -> impl Iterator<Item = u64> {
        let signed = (load.records().iter()).filter(|_| !matches!(load, Load::Bundle { .. }));
        signed.filter_map(Recipient::token).chain(self.waiting())
    }

    /// Nothing may count on this copy of `load`. Others may be left.
    pub fn drop_copy(&mut self, load: &Load, packed: PackedId, how: Dropped) {
        if how == Dropped::Stray {
            self.has_strays = true;
            let exposed = Vec::from_iter(self.could_show(load));
            self.unsure.extend(exposed);
            self.link_vouchers(load.vouchers(), load.head());
        }
        match load {
            Load::Head { .. } if self.head.as_ref().is_some_and(|it| it.packed == packed) => {
                let orphans = self.drop_head();
                self.requeue(orphans);
            }
            Load::Bundle { .. } => {
                self.bundles.handle_missed(packed);
                self.queues.drop_vouchers(packed);
            }
            _ => {}
        }
        let misled = self.take_misled();
        self.requeue(misled);
    }

    /// No copy of `load` is left.
    pub fn missed(&mut self, load: Load) {
        self.loads_out -= 1;
        match load {
            Load::Tail(index) => self.tails.handle_missed(index),
            Load::Head { records, .. }
            | Load::Follower { records, .. }
            | Load::Bundle { records } => self.requeue(records),
        }
    }

    /// Returns the tokens of the notifications that are now wholly saved.
    /// With `keeps_near`, those that are too far from their text may go again instead.
    pub fn saved(
        &mut self,
        (load, packed): (Load, PackedId),
        at: SavedAt,
        keeps_near: bool,
    ) -> Vec<u64> {
        self.loads_out -= 1;
        match load {
            Load::Tail(index) => self.tails.handle_saved(index, at),
            Load::Head { records, .. } => {
                if let Some(head) = self.head.as_mut().filter(|head| head.packed == packed) {
                    head.saved_at = Some(at);
                }
                self.signed_saved(records, None, at);
            }
            Load::Follower { records, head } => self.signed_saved(records, head, at),
            Load::Bundle { records } if !self.bundles.has(packed) => {
                self.requeue_published(records)
            }
            Load::Bundle { records } => self.bundles.handle_saved(packed, records, at),
        }
        let misled = self.take_misled();
        self.requeue(misled);
        for whole in self.bundles.take_whole(self.tails.count()) {
            match whole {
                Ok(records) => self.textless.push(records),
                Err(records) => self.requeue_published(records),
            }
        }
        let mut tokens = self.take_complete(keeps_near);
        self.has_strays |= self.tails.has_expired();
        if self.has_strays {
            let waiting = Vec::from_iter(self.waiting());
            self.unsure.extend(waiting);
        }
        if self.is_void {
            self.unsure.append(&mut tokens);
        }
        tokens
    }

    /// New records get another head, although a page may have this one, now or later.
    pub(super) fn give_up_head(&mut self) {
        let orphans = self.drop_head();
        self.requeue_published(orphans);
    }

    /// Returns the published records that waited for it.
    fn drop_head(&mut self) -> Vec<Recipient> {
        self.head = None;
        let mut orphans = self.take_misled();
        let textless = self.textless.extract_if(.., |it| it.head.is_some());
        orphans.extend(textless.flat_map(|it| it.records));
        orphans
    }

    /// Gives up each bundle that may lead its members to a head that has been dropped, and returns
    /// the records of those that are published.
    fn take_misled(&mut self) -> Vec<Recipient> {
        let links = self.bundles.links();
        let misled = Vec::from_iter(links.filter(|it| !self.is_head(it.1)).map(|it| it.0));
        let mut published = Vec::new();
        for bundle in misled {
            self.unsure.extend(self.bundles.members(bundle));
            self.queues.drop_vouchers(bundle);
            published.extend(self.bundles.handle_missed(bundle));
        }
        published
    }

    /// The tokens of those for whom one more column may be enough.
    fn waiting(&self) -> impl Iterator<Item = u64> {
        let textless = self.textless.iter().flat_map(|it| &it.records);
        (textless.filter_map(Recipient::token)).chain(self.bundles.vouched_for())
    }

    fn is_head(&self, name: &Name) -> bool {
        self.head_named(name).is_some()
    }

    fn requeue_published(&mut self, records: Vec<Recipient>) {
        (self.unsure).extend(records.iter().filter_map(Recipient::token));
        self.requeue(records);
    }

    /// A voucher is of no use once its bundle has been given up.
    fn requeue(&mut self, records: Vec<Recipient>) {
        for recipient in records.into_iter().rev() {
            if recipient.bundle().is_none_or(|it| self.bundles.has(it)) {
                self.queues.put_back(recipient);
            }
        }
    }

    fn signed_saved(&mut self, mut records: Vec<Recipient>, head: Option<Name>, at: SavedAt) {
        let vouchers = records.iter().filter_map(Recipient::bundle);
        self.link_vouchers(vouchers.clone(), head.as_ref());
        vouchers.for_each(|bundle| self.bundles.handle_voucher(bundle, at));
        records.retain(|it| it.bundle().is_none());
        self.textless
            .extend((!records.is_empty()).then_some(Textless {
                records,
                day: at.day,
                head,
                lacking: self.tails.count(),
                reached: at.page,
                earliest: at.page,
            }));
    }

    /// The tokens of the records whose readers now have the whole message.
    fn take_complete(&mut self, keeps_near: bool) -> Vec<u64> {
        let (mut tokens, mut head_is_old) = (Vec::new(), false);
        for mut records in std::mem::take(&mut self.textless) {
            if !self.follow_links(&mut records, &mut head_is_old) {
                self.requeue_published(records.records);
            } else if records.head.is_some() || records.lacking > 0 {
                self.textless.push(records);
            } else if keeps_near && self.repeat_if_far(&records) {
                self.requeue_published(records.records);
            } else {
                self.unshown -= records.records.iter().map(Recipient::shows).sum::<usize>();
                tokens.extend(records.records.iter().filter_map(Recipient::token));
            }
        }
        if head_is_old {
            self.give_up_head();
        }
        self.unsaved -= tokens.len();
        tokens
    }

    /// As [`Tails::follow`](super::Tails::follow), but first through the head, if they lack that.
    fn follow_links(&mut self, records: &mut Textless, head_is_old: &mut bool) -> bool {
        if let Some(name) = &records.head {
            let Some(head) = self.head_named(name) else {
                return false;
            };
            let Some(at) = head.saved_at else {
                return true;
            };
            let is_old = at.page < records.reached.saturating_sub(LOOKBACK_PAGES);
            *head_is_old |= is_old && self.head.as_ref().is_some_and(|it| it.name == *name);
            if is_old || at.day > records.day.last_of_wait() {
                return false;
            }
            records.earliest = records.earliest.min(at.page);
            (records.head, records.reached) = (None, records.reached.max(at.page));
        }
        self.tails.follow(records)
    }
}
