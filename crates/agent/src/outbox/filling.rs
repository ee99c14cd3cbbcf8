//! Which fields the merged texts of scheduled alerts fill in.
//!
//! A program may schedule one such alert for each person, so a change to the roster reads only one for each field.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;

use super::alert::State;
use super::merge::Template;
use super::stored::Stored;
use crate::group_key;

/// The numbers of those alerts, by the [`group_key`] of the field. None is empty.
#[derive(Default)]
pub struct Filling(BTreeMap<String, RoaringBitmap>);

impl Filling {
    pub fn add(&mut self, number: u32, alert: &Stored) {
        for field in alert.filled_fields() {
            self.0.entry(group_key(field)).or_default().insert(number);
        }
    }

    pub fn remove(&mut self, number: u32) {
        self.0.retain(|_, numbers| {
            numbers.remove(number);
            !numbers.is_empty()
        });
    }

    /// One alert for each field.
    pub(super) fn some(&self) -> RoaringBitmap {
        self.0.values().filter_map(RoaringBitmap::min).collect()
    }
}

impl Stored {
    /// Those that it has yet to fill in, but for the three that cannot be renamed as fields.
    pub(super) fn filled_fields(&self) -> impl Iterator<Item = &str> {
        let is_due = self.merge && self.state() == State::Scheduled;
        let texts = self.all_texts().filter(move |_| is_due);
        let fields = (texts.filter_map(|it| Template::parse(it).ok())).flat_map(|it| it.fields);
        fields.filter(|it| !matches!(&*group_key(it), "id" | "name" | "groups"))
    }
}
