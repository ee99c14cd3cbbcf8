//! Corrections were linked to each other. Each series now has a row, and each alert its place in one.

use std::collections::{BTreeMap, HashMap};

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;
use serde::{Deserialize, Serialize};

use super::rows::rewrite;
use crate::store::file;
use crate::store::migrations::frozen::ALERTS;
use crate::store::vault::Vault;

const SERIES: i64 = 32 << 32;
const SCHEDULED: u32 = 0;
const REPLACED: u32 = 5;

type Id = String;
type Names = [Vec<String>; 2];

#[derive(PartialEq, Serialize, Deserialize)]
enum To {
    Everyone,
    Group(String),
    People(Vec<String>),
    RecipientsOf(Id),
    Mix(bool, Names, Vec<(String, Vec<String>)>, Names),
}

/// An alert's row, as far as its last link.
#[derive(Deserialize)]
struct Old {
    id: Id,
    fingerprint: [u8; 16],
    to: To,
    words: (u32, bool, String, bool, u64, Option<u64>),
    corrects: Option<Id>,
    state: u32,
    end: (bool, Option<u64>),
    people: [RoaringBitmap; 2],
    aliases: Vec<Id>,
    is_notice: bool,
    instead_of: Option<Id>,
    progress: (
        Option<Id>,
        [Option<u64>; 2],
        u64,
        RoaringBitmap,
        Option<String>,
    ),
    first: Option<Id>,
}

/// What an id leads to. An alert that has been erased has no line.
#[derive(Clone)]
struct Known {
    series: u32,
    line: Option<u32>,
    /// Those who were due it when it was replaced.
    due: RoaringBitmap,
}

pub fn gather(db: &Transaction, vault: &Vault) -> HookResult {
    let (mut known, mut places) = (HashMap::<Id, Known>::new(), HashMap::new());
    let mut all = BTreeMap::<u32, Vec<(u32, Option<()>)>>::new();
    // A correction has a higher number than what it corrects.
    rewrite(db, vault, ALERTS, |number, plain| {
        let (it, _) = postcard::take_from_bytes::<Old>(plain).ok()?;
        let links = || {
            [&it.instead_of, &it.corrects, &it.first]
                .into_iter()
                .flatten()
        };
        if links().next().is_none() && it.progress.0.is_none() {
            return None;
        }
        let series = links().find_map(|id| Some(known.get(id)?.series));
        let series = series.unwrap_or(number);
        let followed = (it.corrects.clone()).filter(|id| it.to == To::RecipientsOf(id.clone()));
        let followed = followed.and_then(|id| known.get(&id).filter(|it| it.line.is_some()));
        let replaced = it.instead_of.as_ref().and_then(|id| known.get(id));
        let line = followed.or(replaced).and_then(|it| it.line);
        let due = followed.filter(|_| it.state == SCHEDULED);
        let due = due.map(|it| it.due.clone()).unwrap_or_default();
        places.insert(number, (Some(series), line, followed.is_some(), due));
        all.entry(series).or_default().push((number, None));
        let mut entry = Known {
            series,
            line: None,
            due: RoaringBitmap::new(),
        };
        links().for_each(|id| _ = known.entry(id.clone()).or_insert(entry.clone()));
        entry.line = line.or(Some(number));
        if it.state == REPLACED {
            entry.due = it.people[0].clone();
        }
        let ids = it.aliases.iter().chain([&it.id]);
        known.extend(ids.map(|id| (id.clone(), entry.clone())));
        None
    })?;
    rewrite(db, vault, ALERTS, |number, plain| {
        let (it, rest) = postcard::take_from_bytes::<Old>(plain).ok()?;
        let thread = it.first.or(it.corrects.clone());
        let corrects = it.instead_of.or(it.corrects);
        let start = (it.id, it.fingerprint, it.to, it.words, corrects, it.state);
        let middle = (it.end, it.people, it.aliases, it.is_notice, it.progress);
        let place = places.remove(&number).unwrap_or_default();
        let bytes = [&postcard::to_stdvec(&(start, middle)).ok()?, rest].concat();
        // It has no other threads, and no former recipients.
        postcard::to_extend(&(place, thread, 0u8, RoaringBitmap::new()), bytes).ok()
    })?;
    for (number, versions) in all {
        let place = SERIES | i64::from(number);
        let plain = postcard::to_stdvec(&versions).expect("it is plain data");
        file::seal_row(db, vault, place, plain)?;
    }
    Ok(())
}
