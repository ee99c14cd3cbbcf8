//! Passing alerts on. Each alert from a desk gains seven facts by which it is judged, and a marked alert of
//! her own stops carrying texts that are not languages.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::from_0_7::frozen::Alert;
use super::super::rows::rewrite;
use crate::names::languages::names_languages;
use crate::store::migrations::frozen::ALERTS;
use crate::store::vault::Vault;

const FOLLOWING_ALERTS: i64 = 101;
/// An alert's authorship is all that follows what release 0.7.0 stored of it.
const MARKED: u8 = 1;
const MARKED_ALONE: u8 = 3;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    // None of the seven was known, and in postcard each is then a zero.
    rewrite(db, vault, FOLLOWING_ALERTS, |_, old| {
        Some([old, &[0; 7]].concat())
    })?;
    rewrite(db, vault, ALERTS, |_, old| marked_alone(old))
}

fn marked_alone(old: &[u8]) -> Option<Vec<u8>> {
    let (alert, rest) = postcard::take_from_bytes::<Alert>(old.strip_suffix(&[MARKED])?).ok()?;
    (rest.is_empty() && !names_languages(&alert.texts?.0))
        .then(|| [&old[..old.len() - 1], &[MARKED_ALONE]].concat())
}

#[test]
fn a_marked_alert_goes_on_carrying_only_languages() {
    let nobody = roaring::RoaringBitmap::new();
    let row = |field: &str, authorship: &[u8]| {
        let texts = Some((field, vec![(vec!["a value"], "its text")]));
        let (place, plan) = (
            ([0u8; 3], &nobody, [0u8; 2]),
            (0u8, &nobody, [0u8; 2], &nobody),
        );
        let alert = (
            "0123456789abcdef",
            [0u8; 12],
            "text",
            texts,
            [0u8; 5],
            place,
            plan,
            0u8,
        );
        [&postcard::to_stdvec(&alert).unwrap(), authorship].concat()
    };
    assert_eq!(
        marked_alone(&row("Role", &[MARKED])),
        Some(row("Role", &[MARKED_ALONE]))
    );
    // The last is a copy, whose credit ends as a mark does.
    for kept in [
        row("Language", &[MARKED]),
        row("Role", &[0]),
        row("Role", &[2, 7, MARKED]),
    ] {
        assert_eq!(marked_alone(&kept), None);
    }
}
