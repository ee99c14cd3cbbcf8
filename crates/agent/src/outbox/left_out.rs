//! Whom an alert's exceptions kept out when it started, so that its corrections keep them out too.
//!
//! Nobody is asked about a change to the roster once an alert has gone. By the time that a correction
//! leaves out the same group, some of its people may be under another name.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize};

use super::audience::Filter;
use crate::roster::renamings::Renamings;
use crate::{group_key, value_key};

/// By the [`group_key`] of what kept them out. It bears only on a version that has the same exception.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    #[serde(deserialize_with = "rekeyed")]
    groups: BTreeMap<String, RoaringBitmap>,
    /// Those whom a filter that passes blanks did not pass.
    #[serde(deserialize_with = "rekeyed")]
    fields: BTreeMap<String, RoaringBitmap>,
}

/// Keys that releases up to 0.6.0 stored have their spaces.
fn rekeyed<'a, D: Deserializer<'a>>(from: D) -> Result<BTreeMap<String, RoaringBitmap>, D::Error> {
    let mut all = BTreeMap::<_, RoaringBitmap>::new();
    for (key, people) in BTreeMap::<String, RoaringBitmap>::deserialize(from)? {
        *all.entry(group_key(&key)).or_default() |= people;
    }
    Ok(all)
}

impl LeftOut {
    pub(super) fn by_group(&self, name: &str) -> Option<&RoaringBitmap> {
        self.groups.get(&group_key(name))
    }

    pub(super) fn by_field(&self, name: &str) -> Option<&RoaringBitmap> {
        self.fields.get(&group_key(name))
    }

    pub(super) fn add_by_group(&mut self, name: &str, people: &RoaringBitmap) {
        *self.groups.entry(group_key(name)).or_default() |= people;
    }

    pub(super) fn add_by_field(&mut self, name: &str, people: &RoaringBitmap) {
        *self.fields.entry(group_key(name)).or_default() |= people;
    }

    pub(super) fn follow(&mut self, renamings: &Renamings) {
        let rekey = |all: &mut BTreeMap<_, _>, new: &dyn Fn(&str) -> Option<String>| {
            for (key, people) in std::mem::take::<BTreeMap<String, RoaringBitmap>>(all) {
                *all.entry(new(&key).unwrap_or(key)).or_default() |= people;
            }
        };
        let key = |name: &String| group_key(name);
        rekey(&mut self.groups, &|it| renamings.group(it).map(key));
        rekey(&mut self.fields, &|it| renamings.field(it).map(key));
    }

    pub(super) fn let_in(&mut self, people: &RoaringBitmap) {
        for all in [&mut self.groups, &mut self.fields] {
            all.retain(|_, theirs| {
                *theirs -= people;
                !theirs.is_empty()
            });
        }
    }
}

impl Filter {
    pub(super) fn passes_blanks(&self) -> bool {
        self.values.iter().any(|it| value_key(it).is_empty())
    }
}
