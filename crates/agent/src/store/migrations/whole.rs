//! Carrying the tally over, so that the new one vouches for no row that the old one did not.

use std::collections::BTreeMap;

use rusqlite::Connection;

use crate::store::proof::{find_terms, sum};
use crate::store::spares::{self, ROW_TABLES};
use crate::store::tally::Tally;
use crate::store::{file, vault::Vault};

/// Puts the true rows in the first copy, which is all that the subjects read.
pub(super) fn prove(db: &Connection, vault: &Vault) -> rusqlite::Result<Tally> {
    let mut tally = Tally::read(db, vault, &Tally::default())?;
    for table in 1..=u8::MAX {
        let mut first = BTreeMap::new();
        spares::visit(db, ROW_TABLES[0], table, |place, sealed| {
            first.insert(place, vault.term(place, sealed));
        })?;
        if sum(first.values().copied()) == tally.sum(table) {
            continue;
        }
        if !spares::exist(db)? {
            tally.is_lost = true;
            continue;
        }
        let terms = find_terms(db, vault, table, tally.sum(table))?;
        tally.is_lost |= sum(terms.values().copied()) != tally.sum(table);
        for (place, term) in terms {
            if first.remove(&place) != Some(term) {
                write_true_row(db, vault, place, term)?;
            }
        }
        (first.into_keys()).try_for_each(|place| file::delete_rows(db, place..=place))?;
    }
    Ok(tally)
}

fn write_true_row(db: &Connection, vault: &Vault, place: i64, term: u64) -> rusqlite::Result<()> {
    (spares::copies(db, place)?.into_iter())
        .filter_map(|copy| spares::choose(vault, place, &[copy]))
        .find(|it| vault.term(place, &it.sealed) == term)
        .map_or(Ok(()), |it| file::write_row(db, place, &it.sealed))
}

/// Comes after every subject, and vouches for whatever they wrote.
pub(super) fn sum_up(
    db: &Connection,
    vault: &Vault,
    mut tally: Tally,
    format: u32,
) -> rusqlite::Result<()> {
    // The index has yet to be proved against its sum.
    let index = tally.index;
    tally.recount(db, vault)?;
    (tally.index, tally.commits) = (index, tally.commits + 1);
    tally.write(db, vault)?;
    match spares::exist(db)? {
        true => spares::note_format(db, format),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::store::migrations;

    const PLACE: i64 = 200 << 32;

    /// Converts a store in which these copies lost a row's last write. Returns the row, and
    /// whether the store knows of a loss.
    fn converted(stale: &[&str]) -> (Vec<u8>, bool) {
        let mut db = Connection::open_in_memory().unwrap();
        let vault = Arc::new(Vault::generate());
        migrations::apply_through(&mut db, &vault, 12).unwrap();
        spares::complete(&db).unwrap();
        let [old, new] = [b"old", b"new"].map(|it| vault.seal(&PLACE.to_be_bytes(), it.into()));
        file::write_row(&db, PLACE, &new).unwrap();
        let mut tally = Tally::read(&db, &vault, &Tally::default()).unwrap();
        tally.recount(&db, &vault).unwrap();
        tally.write(&db, &vault).unwrap();
        for table in stale {
            let sql = format!("UPDATE {table} SET sealed = ? WHERE place = ?");
            db.execute(&sql, (&old, PLACE)).unwrap();
        }
        if !stale.contains(&"spare_rows") {
            let sql = "UPDATE spare_rows SET sealed = ? WHERE place = ?";
            db.execute(sql, (&new, PLACE)).unwrap();
        }
        migrations::apply(&mut db, &vault).unwrap();
        let sealed = spares::copy(&db, "rows", PLACE).unwrap().unwrap();
        let plain = vault.open(&PLACE.to_be_bytes(), &sealed).unwrap();
        let tally = Tally::read(&db, &vault, &Tally::default()).unwrap();
        (plain.to_vec(), tally.is_lost)
    }

    #[test]
    fn a_lost_write_is_mended_or_still_known() {
        assert_eq!(converted(&[]), (b"new".into(), false));
        assert_eq!(converted(&["rows"]), (b"new".into(), false));
        assert_eq!(converted(&["spare_rows"]), (b"new".into(), false));
        assert_eq!(converted(&ROW_TABLES), (b"old".into(), true));
    }
}
