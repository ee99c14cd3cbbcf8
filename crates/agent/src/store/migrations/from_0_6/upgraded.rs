//! The store gains the time of its upgrade. Until then, a revision's last byte was no tag.

use rusqlite::Transaction;

use crate::store::{file, vault::Vault};

const KEYS: i64 = 1 << 32;
const UPGRADED: i64 = 84 << 32;

pub(super) fn note(db: &Transaction, vault: &Vault) -> rusqlite::Result<()> {
    // A new store comes this way too, before it has keys.
    if !db
        .prepare("SELECT 1 FROM rows WHERE place = ?")?
        .exists([KEYS])?
    {
        return Ok(());
    }
    let plain = postcard::to_stdvec(&crate::now_ms()).expect("a number is plain data");
    file::seal_row(db, vault, UPGRADED, plain)
}
