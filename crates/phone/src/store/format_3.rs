//! The migration from what release 0.5.0 stored.
//!
//! A row whose shape has changed has a new key. So [`convert`] leaves alone what an earlier step has
//! written in today's shapes, and no row that is salvaged is read in the wrong one.

mod people;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::table;
use crate::rows::from_0_7::alerts::OLD_ALERT as ALERT;
use crate::rows::{DELETED, ERASURE, Key, Rows, encode};

const OLD_DELETED: Key = (3, 0);
const OLD_ERASURE: Key = (11, 0);
const OLD_ALERT: i64 = 5;
const NO_REVISION: u64 = 0;
const OUTRANKS_NONE: &[u16] = &[];

pub(super) fn migrate(transaction: &Transaction<'_>) -> HookResult {
    let mut old = Rows::default();
    table::read(transaction, false, &mut old)?;
    let new = convert(old.clone());
    if new != old {
        table::write_afresh(transaction, &new)?;
    }
    Ok(())
}

pub(super) fn convert(rows: Rows) -> Rows {
    rows.converted(&[give_revisions, people::convert, add_up_jumps])
}

/// The jumps in the log's time are taken off the last page's, and no longer listed.
fn add_up_jumps(rows: &mut Rows) {
    type Old = (Option<(u64, u64)>, Vec<(u64, u64)>, Vec<u32>);
    if let Some((last, jumps, moved)) = rows.get::<Old>(OLD_ERASURE) {
        let jumped_ms: u64 = jumps
            .iter()
            .map(|(from, to)| to.saturating_sub(*from))
            .sum();
        let covered = last.map(|(page, ms)| (page, ms, ms.saturating_sub(jumped_ms)));
        rows.0.insert(ERASURE, encode(&(moved, covered)));
    }
    rows.0.remove(&OLD_ERASURE);
}

#[test]
fn the_enrolments_whose_keys_release_0_5_moved_are_kept_and_so_is_its_doubt() {
    let old = vec![1, 9, 100, 1, 5, 6, 2, 1, 4];
    let new = convert(Rows([(OLD_ERASURE, old.into())].into()));
    let expected = (vec![1u32, 4], Some((9u64, 100u64, 99u64)));
    let erasure: crate::keeper::Erasure = new.get(ERASURE).unwrap();
    assert!(new.0.len() == 1 && encode(&erasure) == encode(&expected));
}

/// Versions were ordered by when they were sent, so that is each one's revision.
fn give_revisions(rows: &mut Rows) {
    type UpToSent = (u32, String, u32, Option<String>, String, u32, bool, u64);
    type Identity = (u32, u32, String);
    for key in Vec::from_iter(rows.0.keys().copied().filter(|it| it.0 == OLD_ALERT)) {
        if let Some((.., sent_ms)) = rows.get::<UpToSent>(key)
            && let Some(old) = rows.0.remove(&key)
        {
            let new = [&encode(&(sent_ms, OUTRANKS_NONE))[..], &old].concat();
            rows.0.insert((ALERT, key.1), new.into());
        }
    }
    if let Some(old) = rows.get::<Vec<(Identity, u64)>>(OLD_DELETED) {
        let new = old
            .into_iter()
            .map(|(it, got_ms)| (it, got_ms, NO_REVISION));
        rows.0.insert(DELETED, encode(&Vec::from_iter(new)));
    }
    rows.0.remove(&OLD_DELETED);
}

#[test]
fn an_alert_of_release_0_5_has_its_time_for_its_revision_and_a_deleted_one_stays_so() {
    let start = (
        3u32,
        "Ana",
        1u32,
        Some("Bo"),
        "00000000000000aa",
        2u32,
        true,
        5_000u64,
    );
    let end = (
        Some(6_000u64),
        None::<u64>,
        Some("00000000000000bb"),
        "Hall",
        9u64,
        7_000u64,
    );
    let deleted = vec![((3u32, 1u32, "00000000000000bb"), 4_000u64)];
    let old = [
        ((OLD_ALERT, 8), encode(&(start, end))),
        (OLD_DELETED, encode(&deleted)),
    ];
    let new = convert(Rows(old.into()));
    let (alert, got_ms): (crate::Alert, u64) = {
        let today = crate::rows::from_0_7::convert(new.clone());
        today.get((crate::rows::ALERT, 8)).unwrap()
    };
    assert_eq!(
        (alert.revision, &*alert.text, got_ms),
        (5_000, "Hall", 7_000)
    );
    let deleted: Vec<((u32, u32, crate::AlertId), crate::keeper::Deleted)> =
        new.get(DELETED).unwrap();
    assert_eq!(
        (Some(deleted[0].0.2), deleted[0].1.got_ms),
        (alert.corrects, 4_000)
    );
    assert!(new.0.len() == 2 && convert(new.clone()) == new);
}
