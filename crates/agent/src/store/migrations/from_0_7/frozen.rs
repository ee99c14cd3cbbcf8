//! Alerts and people as release 0.7.0 stored them, and how it found a merge field's value.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use serde::Deserialize;

use crate::names::group_key;
use crate::names::headings::is_for_ids;
pub use crate::store::migrations::frozen::{Heading, Meaning};

type Id = String;
type Names = Vec<String>;
type Clock = ([u8; 32], u64);
type Revision = (u64, Option<(u64, u64, Clock, u64)>);
type Origin = (
    Option<String>,
    Option<(Id, [u8; 16])>,
    Vec<Id>,
    Option<[u8; 16]>,
);
type Mix = (bool, Names, Names, Vec<(String, Names)>, Names, Names);
type Wait = Option<(Clock, u64, Option<u64>)>;
/// It begins with the series.
type Place = (
    Option<u32>,
    Option<u32>,
    bool,
    RoaringBitmap,
    Option<Id>,
    Option<Id>,
);
type Threads<T> = (T, Vec<(T, RoaringBitmap)>);
type Delivery = (
    (u64, Option<u64>, bool),
    [RoaringBitmap; 4],
    (
        u64,
        Vec<RoaringBitmap>,
        Threads<Option<Id>>,
        Names,
        Threads<Vec<u16>>,
    ),
);

#[derive(Deserialize)]
#[expect(dead_code, reason = "the rest is only read past")]
pub enum To {
    Everyone,
    Group(String),
    People(Names),
    RecipientsOf(Id),
    Mix(Mix),
}

#[derive(Deserialize)]
enum Stage {
    Planned((RoaringBitmap, Vec<RoaringBitmap>, Names, RoaringBitmap)),
    Started(Delivery),
}

#[derive(Deserialize)]
pub struct Alert {
    _identity: (Id, Revision, Origin, bool),
    pub to: To,
    _left_out: [BTreeMap<String, RoaringBitmap>; 2],
    _kind: (u8, bool),
    text: String,
    pub texts: Option<(String, Vec<(Names, String)>)>,
    pub merge: bool,
    _times: (u64, Option<u64>, [Wait; 2]),
    place: Place,
    stage: Stage,
    end: Option<(u8, u64)>,
}

#[derive(Deserialize)]
pub struct Person {
    pub id: String,
    pub name: String,
    pub fields: BTreeMap<String, String>,
    pub groups: BTreeSet<String>,
}

impl Alert {
    pub fn series(&self) -> Option<u32> {
        self.place.0
    }

    pub fn is_open(&self) -> bool {
        self.end.is_none()
    }

    /// When it started, if it has since been saved for everyone or has expired.
    pub fn completed_ms(&self) -> Option<u64> {
        match (&self.stage, self.end) {
            (Stage::Started(it), Some((2 | 3, _))) => Some(it.0.0),
            _ => None,
        }
    }

    /// Whether it is scheduled, and has yet to look up whom it is for.
    pub fn may_grow(&self) -> bool {
        matches!((&self.stage, self.end), (Stage::Planned(_), None))
            && !matches!(self.to, To::People(_) | To::RecipientsOf(_))
    }

    pub fn recipients(&self) -> &RoaringBitmap {
        match &self.stage {
            Stage::Planned(plan) => &plan.0,
            Stage::Started(delivery) => &delivery.1[0],
        }
    }

    /// Those that it merges.
    pub fn fields(&self) -> BTreeSet<String> {
        let mut fields = BTreeSet::new();
        let variants = self.texts.iter().flat_map(|it| &it.1).map(|it| &it.1);
        for text in variants.chain([&self.text]).filter(|_| self.merge) {
            let mut rest = text.as_str();
            while let Some((field, after)) =
                rest.split_once("{{").and_then(|it| it.1.split_once("}}"))
            {
                fields.insert(field.trim().into());
                rest = after;
            }
        }
        fields
    }
}

impl Person {
    /// Gives her a field for each heading that stands for something else.
    pub fn expand(&mut self, headings: &[Heading]) {
        for Heading {
            key,
            meaning,
            is_field,
        } in headings
        {
            let value = match meaning {
                _ if self.built_in(key).is_some() => continue,
                Meaning::Id if !is_field && is_for_ids(key) => self.id.clone(),
                Meaning::Name if !is_field => self.name.clone(),
                Meaning::Groups(given) => {
                    let hers = self
                        .groups
                        .iter()
                        .filter(|it| given.contains(&group_key(it)));
                    Vec::from_iter(hers.cloned()).join(", ")
                }
                _ => continue,
            };
            let mut own = self.fields.iter().filter(|it| group_key(it.0) == *key);
            if own.all(|it| it.1.trim().is_empty()) {
                self.fields.insert(key.clone(), value);
            }
        }
    }

    pub fn built_in(&self, key: &str) -> Option<String> {
        match key {
            "id" => Some(self.id.clone()),
            "name" => Some(self.name.clone()),
            "groups" => Some(Vec::from_iter(self.groups.iter().cloned()).join(", ")),
            _ => None,
        }
    }

    /// Empty if she has none.
    pub fn value(&self, field: &str) -> String {
        let exact = self.built_in(field).filter(|_| field != "groups");
        let found = exact
            .or_else(|| self.fields.get(field).cloned())
            .or_else(|| {
                let key = group_key(field);
                let respelt = self.fields.iter().find(|it| group_key(it.0) == key);
                respelt
                    .map(|it| it.1.clone())
                    .or_else(|| self.built_in(&key))
            });
        found.filter(|it| !it.trim().is_empty()).unwrap_or_default()
    }
}
