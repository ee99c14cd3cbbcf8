//! Release 0.5.0 guessed which groups and fields had been renamed. Each alert keeps out whom the last
//! guess kept out, and loses what the guessing needed. A scheduled one names a firm guess from now on, so that
//! it holds for later members too, and the organizer can see and undo it.

mod heirs;
mod roster;

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;
use serde::{Deserialize, Serialize};

use crate::names::{name_key, value_key};
use crate::store::migrations::frozen::ALERTS;
use crate::store::migrations::rows::rewrite;
use crate::store::vault::Vault;
use heirs::{FormerFields, FormerGroups};
use roster::Roster;

const SCHEDULED: u32 = 0;
const MOST_FILTERS: usize = 4;

pub(super) type Id = String;
pub(super) type People = RoaringBitmap;
pub(super) type ByName = BTreeMap<String, People>;
type Filter = (String, Vec<String>);
pub(super) type Texts = (String, Vec<(Vec<String>, String)>);
pub(super) type Wait = Option<(lantern_protocol::Hash, u64, u64)>;
pub(super) type Place = (Option<u32>, Option<u32>, bool, People);
pub(super) type Threads = (Option<Id>, Vec<(Option<Id>, People)>);

#[derive(Serialize, Deserialize)]
pub(super) enum To {
    Everyone,
    Group(String),
    People(Vec<String>),
    RecipientsOf(Id),
    Mix(Mix),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Mix {
    taken_in: (bool, [Vec<String>; 2]),
    only: Vec<Filter>,
    except_groups: Vec<String>,
    except_people: Vec<String>,
}

/// An alert's row, as far as the first field that changes.
#[derive(Serialize, Deserialize)]
struct Head {
    id: (Id, [u8; 16]),
    to: To,
    words: (u32, bool, String, bool, u64, Option<u64>, Option<Id>),
    state: u32,
    end: (bool, Option<u64>),
    recipients: People,
    links: (People, Vec<Id>, bool, Option<Id>),
    progress: ([Option<u64>; 2], u64),
    sending: (People, Option<String>, u64, Option<Texts>, Vec<People>),
}

#[derive(Deserialize)]
struct Old {
    head: Head,
    /// Those whom its mix left out when it was accepted.
    excepted: Option<People>,
    missing_and_waits: (Vec<String>, [Wait; 2]),
    former_groups: FormerGroups,
    series: (Place, Threads, People),
    former_fields: FormerFields,
    _bearers: ByName,
}

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let mut is_needed = false;
    rewrite(db, vault, ALERTS, |_, plain| {
        let (head, _) = postcard::take_from_bytes::<Head>(plain).ok()?;
        is_needed |= matches!(head.to, To::Mix(_));
        None
    })?;
    let roster = match is_needed {
        true => Roster::read(db, vault)?,
        false => Roster::default(),
    };
    rewrite(db, vault, ALERTS, |_, plain| {
        let (mut old, rest) = postcard::take_from_bytes::<Old>(plain).ok()?;
        let left_out = match &old.head.to {
            To::Mix(mix) => [by_groups(&old, mix, &roster), by_fields(&old, mix, &roster)],
            _ => Default::default(),
        };
        if old.head.state == SCHEDULED && !roster.may_be_half {
            name_heirs(&mut old, &roster);
        }
        let new = (old.head, left_out, old.missing_and_waits, old.series);
        Some([&postcard::to_stdvec(&new).ok()?, rest].concat())
    })
}

impl Mix {
    fn except_keys(&self) -> BTreeSet<String> {
        self.except_groups.iter().map(|it| name_key(it)).collect()
    }
}

fn passes_blanks(filter: &&Filter) -> bool {
    filter.1.iter().any(|it| value_key(it).is_empty())
}

/// It names none that would keep out someone whom the alert is for today.
fn name_heirs(old: &mut Old, roster: &Roster) {
    let To::Mix(mix) = &mut old.head.to else {
        return;
    };
    let exempt = old.former_groups.exempt();
    for heir in old.former_groups.heirs(roster, &mix.except_keys()) {
        if heir.is_firm && roster.groups[heir.key].is_disjoint(&exempt) {
            (mix.except_groups).push(roster.group_names[heir.key].clone());
        }
    }
    let filter = |(field, values): &Filter| {
        let heir = old.former_fields.heir(roster, &name_key(field))?;
        let is_safe = roster.fields[heir].is_disjoint(&(&old.head.recipients | &exempt));
        is_safe.then(|| (roster.field_names[heir].clone(), values.clone()))
    };
    let more = Vec::from_iter(mix.only.iter().filter(passes_blanks).filter_map(filter));
    let room = MOST_FILTERS.saturating_sub(mix.only.len());
    mix.only.extend(more.into_iter().take(room));
}

fn by_groups(old: &Old, mix: &Mix, roster: &Roster) -> ByName {
    let (keys, mut left_out) = (mix.except_keys(), ByName::new());
    for heir in old.former_groups.heirs(roster, &keys) {
        let theirs = left_out.entry(heir.forebear.clone()).or_default();
        *theirs |= &roster.groups[heir.key] - old.former_groups.exempt();
    }
    let excepted = old.excepted.clone().unwrap_or_default();
    let named = People::from_iter(mix.except_people.iter().filter_map(|it| number(it)));
    // The row does not say which of its groups these were in.
    let lasting = keys.iter().filter_map(|it| roster.groups.get(it));
    let unexplained = lasting.fold(&excepted - named, |rest, it| rest - it);
    for key in &keys {
        let theirs = left_out.entry(key.clone()).or_default();
        let members = roster.groups.get(key);
        if old.head.state != SCHEDULED {
            let members = members.map(|it| it & &excepted).unwrap_or_default();
            *theirs = (members | &unexplained) - &old.head.recipients;
        } else if members.is_none() || roster.may_be_half {
            *theirs |= &unexplained;
        }
    }
    left_out.retain(|_, people| !people.is_empty());
    left_out
}

fn by_fields(old: &Old, mix: &Mix, roster: &Roster) -> ByName {
    let mut left_out = ByName::new();
    for (field, _) in mix.only.iter().filter(passes_blanks) {
        let key = name_key(field);
        let (blanked, is_most) = old.former_fields.blanked(roster, &key);
        let is_gone = is_most || roster.may_be_half || roster.blank(&key) == roster.present;
        let mut theirs = blanked - old.former_groups.exempt();
        if is_gone || old.head.state != SCHEDULED {
            theirs |= &roster.present - &old.head.recipients;
        }
        left_out.extend((!theirs.is_empty()).then_some((key, theirs)));
    }
    left_out
}

fn number(uid: &str) -> Option<u32> {
    u32::from_str_radix(uid.strip_prefix("uid:")?.get(..8)?, 16).ok()
}
