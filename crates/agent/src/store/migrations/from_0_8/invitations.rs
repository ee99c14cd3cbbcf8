//! Invitations that an import took for people's details are erased, from the roster and from alerts' snapshots.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;
use serde::{Deserialize, Serialize};

use super::super::frozen::{IMPORT, PEOPLE, PRESENT};
use super::super::rows::rewrite;
use crate::roster::links::{holds_invitation, without_invitations};
use crate::store::vault::Vault;

const SNAPSHOTS: i64 = 44;
const BLOCKS: i64 = 45;

/// The kinds of change. The two before these have only a person.
const OPT_OUT: u8 = 2;
const REMOVE: u8 = 3;
const MOVE: u8 = 4;
const ROLES: u8 = 5;

#[derive(Serialize, Deserialize)]
struct Person {
    id: String,
    name: String,
    fields: BTreeMap<String, String>,
    groups: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    mark: u64,
    people: RoaringBitmap,
    lengths: Vec<u16>,
    text: String,
}

#[derive(Serialize, Deserialize)]
struct Layer {
    first_row: u32,
    mark: u64,
    starts: Vec<u32>,
    people: RoaringBitmap,
    /// Each one's names, and who has no value in it.
    columns: Vec<(Vec<String>, RoaringBitmap)>,
    stamp: Option<u64>,
}

/// Whose values were erased, by the layer's mark and the column.
type Erased = BTreeMap<(u64, usize), RoaringBitmap>;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, PEOPLE, |_, old| entry(old))?;
    rewrite(db, vault, IMPORT, |_, old| slice(old))?;
    let mut erased = Erased::new();
    rewrite(db, vault, BLOCKS, |_, old| block(old, &mut erased))?;
    rewrite(db, vault, SNAPSHOTS, |_, old| snapshot(old, &erased))
}

fn entry(old: &[u8]) -> Option<Vec<u8>> {
    let mut new = vec![PRESENT];
    let rest = person(old.strip_prefix(&[PRESENT])?, &mut new)?;
    new.extend(rest);
    (new != old).then_some(new)
}

/// Of an import that was still being applied. Only its last change can be the roles.
fn slice(old: &[u8]) -> Option<Vec<u8>> {
    let (count, mut rest): (u32, _) = postcard::take_from_bytes(old).ok()?;
    let mut new = postcard::to_stdvec(&count).ok()?;
    while let Some((&kind @ ..ROLES, after)) = rest.split_first() {
        new.push(kind);
        rest = after;
        if matches!(kind, OPT_OUT | REMOVE | MOVE) {
            let id: &str;
            (id, rest) = postcard::take_from_bytes(rest).ok()?;
            new.extend(postcard::to_stdvec(id).ok()?);
        }
        if !matches!(kind, OPT_OUT | REMOVE) {
            rest = person(rest, &mut new)?;
        }
    }
    new.extend(rest);
    (new != old).then_some(new)
}

/// Copies the person with whom `old` begins to `new`, and returns what follows her. No id or name of a field
/// is long enough for an invitation.
fn person<'a>(old: &'a [u8], new: &mut Vec<u8>) -> Option<&'a [u8]> {
    let (mut her, rest): (Person, _) = postcard::take_from_bytes(old).ok()?;
    her.name = without_invitations(&her.name).unwrap_or(her.name);
    her.groups.retain(|it| !holds_invitation(it));
    her.fields.retain(|_, value| {
        without_invitations(value).is_none_or(|rest| {
            *value = rest;
            !value.is_empty()
        })
    });
    new.extend(postcard::to_stdvec(&her).ok()?);
    Some(rest)
}

/// A value goes whole, so that its reader is held and gets no half of a text.
fn block(old: &[u8], erased: &mut Erased) -> Option<Vec<u8>> {
    let mut block: Block = postcard::from_bytes(old).ok()?;
    let width = (block.lengths.len()).checked_div(block.people.len() as usize)?;
    let places = (block.people.iter()).flat_map(|it| (0..width).map(move |column| (it, column)));
    let (mut rest, mut text) = (block.text.as_str(), String::new());
    for ((person, column), length) in places.zip(&mut block.lengths) {
        let value;
        (value, rest) = rest.split_at_checked((*length).into())?;
        if holds_invitation(value) {
            *length = 0;
            (erased.entry((block.mark, column)).or_default()).insert(person);
        } else {
            text += value;
        }
    }
    let is_changed = text.len() < block.text.len();
    is_changed.then(|| postcard::to_stdvec(&Block { text, ..block }).ok())?
}

fn snapshot(old: &[u8], erased: &Erased) -> Option<Vec<u8>> {
    let mut layers: Vec<Layer> = postcard::from_bytes(old).ok()?;
    let mut is_changed = false;
    for layer in &mut layers {
        for (column, (_, blank)) in layer.columns.iter_mut().enumerate() {
            if let Some(people) = erased.get(&(layer.mark, column)) {
                *blank |= people;
                is_changed = true;
            }
        }
    }
    is_changed.then(|| postcard::to_stdvec(&layers).ok())?
}
