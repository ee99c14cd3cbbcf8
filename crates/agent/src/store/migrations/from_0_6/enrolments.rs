//! People gain the reply that enrolled them, which they go without. Those whose phones have had no notice
//! since release 0.6.0 are owed one, because it has the key with which a phone reads the mark of a restore.

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use crate::store::migrations::frozen::{PEOPLE, PRESENT, SUMMARY};
use crate::store::migrations::rows::rewrite;
use crate::store::vault::Vault;

/// As the last field. No larger number ends in this byte.
const NEVER_CHANGED: u8 = 0;
const NO_REPLY: u8 = 0;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    // Those who have no phone are passed over when notices are taken.
    let mut never_told = RoaringBitmap::new();
    rewrite(db, vault, PEOPLE, |number, it| {
        it.starts_with(&[PRESENT]).then(|| {
            never_told.extend(it.ends_with(&[NEVER_CHANGED]).then_some(number));
            [it, &[NO_REPLY]].concat()
        })
    })?;
    rewrite(db, vault, SUMMARY, |_, it| {
        let (untold, rest) = postcard::take_from_bytes::<RoaringBitmap>(it).ok()?;
        Some([&postcard::to_stdvec(&(untold | &never_told)).ok()?, rest].concat())
    })
}

#[test]
fn only_a_phone_that_has_no_mark_key_is_told_again() {
    use crate::roster::rows::{Entry, Record, Summary};
    use crate::store::{file, spares};
    let mut db = rusqlite::Connection::open_in_memory().unwrap();
    db.execute_batch(super::super::FORMAT_1).unwrap();
    let (db, vault) = (db.transaction().unwrap(), Vault::generate());
    let write = |place: i64, plain| {
        file::write_row(&db, place, &vault.seal(&place.to_be_bytes(), plain)).unwrap()
    };
    let read = |place: i64| {
        let sealed = spares::copy(&db, "rows", place).unwrap().unwrap();
        vault.open(&place.to_be_bytes(), &sealed).unwrap()
    };
    for (number, changed_ms) in [(0, 1 << 42), (1, 0)] {
        let record = Record {
            changed_ms,
            ..Record::new("ana".into())
        };
        let mut old = postcard::to_stdvec(&Entry::Present(record)).unwrap();
        old.truncate(old.len() - 2);
        write(PEOPLE << 32 | number, old);
    }
    write(
        SUMMARY << 32,
        postcard::to_stdvec(&Summary::default()).unwrap(),
    );
    convert(&db, &vault).unwrap();
    let summary: Summary = postcard::from_bytes(&read(SUMMARY << 32)).unwrap();
    assert!(summary.untold.iter().eq([1]));
    let with_later_field = [&read(PEOPLE << 32)[..], &[0]].concat();
    assert!(postcard::from_bytes::<Entry>(&with_later_field).is_ok());
}
