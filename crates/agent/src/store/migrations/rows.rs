//! Rewriting every row of one table.

use rusqlite::{OptionalExtension, Transaction};
use rusqlite_migration::{HookError, HookResult};

use super::frozen::{IMPORT, ROLES};
use crate::error::Error;
use crate::store::file;
use crate::store::vault::Vault;

/// Replaces each row of a table with what `change` makes of its number and its bytes. Damaged rows
/// stay as they are.
pub(super) fn rewrite(
    db: &Transaction,
    vault: &Vault,
    table: i64,
    mut change: impl FnMut(u32, &[u8]) -> Option<Vec<u8>>,
) -> HookResult {
    let mut next = db.prepare("SELECT * FROM rows WHERE place > ? ORDER BY place LIMIT 1")?;
    let mut last: i64 = (table << 32) - 1;
    let read = |row: &rusqlite::Row| {
        let sealed = row.get_ref(1)?.as_bytes().unwrap_or_default();
        Ok((row.get::<_, i64>(0)?, sealed.to_vec()))
    };
    while let Some((place, sealed)) = next.query_row([last], read).optional()?
        && place >> 32 <= table
    {
        if place <= last {
            return Err(HookError::Hook(Error::Unreadable.to_string()));
        }
        last = place;
        let plain = vault.open_or_mend(&place.to_be_bytes(), &sealed);
        if let Some(plain) = plain.and_then(|it| change(place as u32, &it)) {
            file::seal_row(db, vault, place, plain)?;
        }
    }
    Ok(())
}

#[test]
fn a_row_that_a_flipped_bit_has_marked_as_text_is_rewritten_too() {
    use super::frozen::PEOPLE;
    let (mut db, vault) = (
        rusqlite::Connection::open_in_memory().unwrap(),
        Vault::generate(),
    );
    db.execute_batch(super::FORMAT_1).unwrap();
    let (db, place) = (db.transaction().unwrap(), PEOPLE << 32);
    let sealed = vault.seal(&place.to_be_bytes(), b"old".into());
    let sql = "INSERT INTO rows VALUES (?, CAST(? AS TEXT))";
    db.execute(sql, (place, sealed)).unwrap();
    rewrite(&db, &vault, PEOPLE, |_, it| Some([it, b"+new"].concat())).unwrap();
    let sealed = crate::store::spares::copy(&db, "rows", place).unwrap();
    let plain = vault.open(&place.to_be_bytes(), &sealed.unwrap());
    assert_eq!(plain.unwrap()[..], *b"old+new");
}

/// The roles gain an empty list at their end, which is one zero. A staged slice has roles only at its own end,
/// and if it has none, nothing reads that far.
pub(super) fn extend_roles(db: &Transaction, vault: &Vault) -> HookResult {
    let add = |_, old: &[u8]| Some([old, &[0]].concat());
    rewrite(db, vault, ROLES, add)?;
    rewrite(db, vault, IMPORT, add)
}
