//! Releases 0.4.0 and 0.5.0 kept when each alert was to be tried before a committee. Nothing reads that now.

use rusqlite::Connection;

use crate::store::spares::{self, ROW_TABLES};

const TIMETABLES: i64 = 30;
const BOOKINGS: i64 = 31;

pub(super) fn delete(db: &Connection) -> rusqlite::Result<()> {
    let copies = if spares::exist(db)? { 2 } else { 1 };
    ROW_TABLES[..copies].iter().try_for_each(|table| {
        let sql = format!("DELETE FROM {table} WHERE place >= ? AND place < ?");
        (db.execute(&sql, [TIMETABLES << 32, (BOOKINGS + 1) << 32])).map(drop)
    })
}

#[test]
fn timetables_go_from_both_copies_and_their_neighbours_stay() {
    use crate::store::{file, migrations, vault::Vault};
    let (mut db, vault) = (
        Connection::open_in_memory().unwrap(),
        Vault::generate().into(),
    );
    migrations::apply_through(&mut db, &vault, 11).unwrap();
    let places = [29, TIMETABLES, BOOKINGS, 35].map(|table| table << 32);
    for place in places {
        file::write_row(&db, place, &vault.seal(&place.to_be_bytes(), vec![1])).unwrap();
    }
    spares::complete(&db).unwrap();
    migrations::apply(&mut db, &vault).unwrap();
    let copies = places.map(|it| spares::copies(&db, it).unwrap().iter().flatten().count());
    assert_eq!(copies, [2, 0, 0, 2]);
}
