//! Keeping a notification's columns within [`SPAN_PAGES`] of the page that saves it.
//!
//! A phone that has just come back gets only that much of its backlog quickly. Two rules send something
//! again for its sake. Both are rationed, so that an alert whose tries are far apart, or whose columns keep
//! losing, still ends after a bounded number of columns. journal/returning-phones.md has their price.
//! Neither applies where her turns are too far apart for it to help, nor at the light pace.
//!
//! A head that no reader could look back to is replaced in any case, since records that linked to it would be lost.

use lantern_protocol::feed::SPAN_PAGES;

use super::load::{Load, Textless};
use super::{Group, Head, SHOWING};
use crate::columns::LOOKBACK_PAGES;
use crate::old::segment::Name;
use crate::packed::PackedId;
use crate::spacing::{LOADS_PER_REPEAT, SLACK_PAGES};

impl Group {
    /// Repeats the text, if records that are to show it would be too far from it in `page`.
    pub fn keep_text_near(&mut self, page: u64) {
        let is_outdated = |head: &Head| self.is_outdated(head, page);
        if self.head.as_ref().is_some_and(is_outdated) && self.queues.count(SHOWING) > 0 {
            self.repeat_text();
        }
        let is_gone = |head: &Head| self.is_out_of_reach(head, page);
        if self.head.as_ref().is_some_and(is_gone) {
            self.span.retired.extend(self.head.take());
        }
    }

    /// Whether a packed column has waited so long that it had better link to a newer head, to go in `page`.
    pub fn is_too_far(&self, load: &Load, page: u64) -> bool {
        let head = load.head().and_then(|name| self.head_named(name));
        let shows = load.records().iter().any(|it| it.shows() > 0);
        head.is_some_and(|it| {
            self.is_out_of_reach(it, page) || (shows && self.is_outdated(it, page))
        })
    }

    fn is_out_of_reach(&self, head: &Head, page: u64) -> bool {
        (head.saved_at).is_some_and(|at| at.page + LOOKBACK_PAGES < page + SLACK_PAGES)
            && self.has_room_for_text()
    }

    /// A head is outdated only if there is, or may be, another to take its place.
    fn is_outdated(&self, head: &Head, page: u64) -> bool {
        let is_retired = self.head.as_ref().is_none_or(|it| it.name != head.name);
        let has_paid = self.span.loads > LOADS_PER_REPEAT * (1 + self.tails.count());
        head.saved_at.is_some_and(|at| at.page + SPAN_PAGES < page)
            && self.packing.spacing.keeps_near
            && !self.is_wide()
            && (is_retired || (has_paid && self.has_room_for_text()))
    }

    /// These vouchers are published, or may be. Earlier ones may have led to a retired head.
    pub(super) fn link_vouchers(
        &mut self,
        vouchers: impl Iterator<Item = PackedId>,
        head: Option<&Name>,
    ) {
        let retired = |name: &Name| {
            self.span
                .retired
                .iter()
                .rfind(|it| it.name == *name)?
                .saved_at
        };
        vouchers.for_each(|bundle| self.bundles.handle_link(bundle, head, retired));
    }

    /// Whether these records, whose readers have the whole message, are to go again with a new text.
    /// Only one near miss does. A worse or a second one, or a lost round, says that the next would miss too.
    pub(super) fn repeat_if_far(&mut self, whole: &Textless) -> bool {
        let repeats = whole.earliest + SPAN_PAGES + 1 == whole.reached
            && whole.records.iter().any(|it| it.shows() > 0)
            && (self.alert.field_bytes, self.tails.count()) == (0, 0)
            && self.has_room_for_text()
            && self.packing.spacing.keeps_near
            && self.packing.spacing.near > 0
            && !(self.span.has_repeated_records || self.has_strays);
        if repeats {
            self.span.has_repeated_records = true;
            let is_far = |head: &Head| {
                head.saved_at
                    .is_some_and(|at| at.page + SPAN_PAGES <= whole.reached + 1)
            };
            if self.head.as_ref().is_some_and(is_far) {
                self.repeat_text();
            }
        }
        repeats
    }

    /// The head that new records link to, or one that is retired.
    pub(super) fn head_named(&self, name: &Name) -> Option<&Head> {
        (self.head.iter().chain(self.span.retired.iter().rev())).find(|head| head.name == *name)
    }

    /// Whether any new head can hold what the old one did. Once one is retired, the text is cut no further.
    fn has_room_for_text(&self) -> bool {
        self.packing.vouchers(self.head_shape()) > 0
    }

    fn repeat_text(&mut self) {
        self.span.retired.extend(self.head.take());
        self.span.loads = 0;
        self.tails.repeat();
    }
}
