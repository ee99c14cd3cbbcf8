use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
use tempfile::TempDir;

use super::*;
use crate::Error;
use crate::store::slots::SLOT_BYTES;

fn owner() -> Lock {
    Lock::key([1; 32])
}

fn lock(name: &str) -> Lock {
    Lock::key([2; 32]).of_deputy(name)
}

fn with_deputies(names: &[&str]) -> (TempDir, Store) {
    let dir = TempDir::new().unwrap();
    Store::create(dir.path(), &owner(), |_| Ok(())).unwrap();
    let mut store = Store::open(dir.path(), &owner()).unwrap();
    let mut holders = Keyholders::default();
    for name in names {
        holders.name(name, Recipient::of_owner(&owner()));
        let recipient = Recipient::of(&lock(name), holders.salt);
        holders.deputy(name).unwrap().recipient = Some(recipient);
    }
    store.rekey_for(holders, |_| Ok(())).unwrap();
    (dir, store)
}

fn remove(store: &mut Store, name: &str) {
    let mut holders = store.keyholders().unwrap();
    assert!(holders.remove(name, 0));
    store.rekey_for(holders, |_| Ok(())).unwrap();
}

#[test]
fn a_slot_opens_only_under_its_own_name() {
    let (_dir, store) = with_deputies(&["Bo", "Cy"]);
    let wrapped = store.wrapped_key().unwrap();
    assert!(
        [owner(), lock("bo"), lock("Cy")]
            .iter()
            .all(|it| it.opens(&wrapped))
    );
    let others = [
        lock("Di"),
        lock(""),
        Lock::key([2; 32]),
        owner().of_deputy(""),
        owner().of_deputy("Bo"),
    ];
    assert!(!others.iter().any(|it| it.opens(&wrapped)));
}

#[test]
fn damage_to_a_slot_is_mended_or_named_and_spares_the_others() {
    let (_dir, store) = with_deputies(&["Bo", "Cy"]);
    let sound = store.wrapped_key().unwrap();
    for at in (SLOT_BYTES..2 * SLOT_BYTES).step_by(7) {
        let mut wrapped = sound.clone();
        wrapped[at] ^= 1;
        assert!(lock("Bo").opens(&wrapped) && !slots::is_whole(&wrapped));
        wrapped[at] ^= 2;
        for damaged in [&wrapped, &sound[..at + 1]] {
            assert!(matches!(
                slots::unwrap(damaged, &lock("Bo")),
                Err(Error::Damaged(_))
            ));
        }
        assert!(lock("Cy").opens(&wrapped) && owner().opens(&wrapped));
    }
}

#[test]
fn a_removal_that_either_copy_lost_holds_through_a_salvage_by_anyone() {
    for (table, who) in [
        ("vault", owner()),
        ("vault", lock("Cy")),
        ("spare_vault", lock("Cy")),
    ] {
        let (dir, mut store) = with_deputies(&["Bo", "Cy"]);
        let (dir, old) = (dir.path(), store.wrapped_key().unwrap());
        remove(&mut store, "Bo");
        store
            .db
            .set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)
            .unwrap();
        let sql = format!("UPDATE {table} SET wrapped_key = ?");
        store.db.execute(&sql, [old]).unwrap();
        drop(store);
        let is_wrong = |outcome| matches!(outcome, Err(Error::WrongPassphrase));
        assert!(is_wrong(Store::open(dir, &lock("Bo")).map(drop)));
        assert!(is_wrong(Store::salvage(dir, &lock("Bo"), |_| Ok(()))));
        Store::salvage(dir, &who, |_| Ok(())).unwrap();
        assert!(is_wrong(Store::open(dir, &lock("Bo")).map(drop)));
        for lock in [owner(), lock("Cy")] {
            let store = Store::open(dir, &lock).unwrap();
            assert_eq!(store.keyholders().unwrap().deputies.len(), 1);
            assert!(!store.has_lost_write().unwrap());
        }
    }
}

#[test]
fn if_the_list_of_deputies_is_lost_so_are_their_slots() {
    let (_dir, mut store) = with_deputies(&["Bo"]);
    store.spoil(Table::Keyholders, 0, 3);
    store.drop_stray_slots(&owner()).unwrap();
    let wrapped = store.wrapped_key().unwrap();
    assert!(owner().opens(&wrapped) && !lock("Bo").opens(&wrapped));
}

#[test]
fn a_running_stores_stamps_tell_on_a_copy_from_before_a_removal_and_not_on_itself() {
    let (dir, mut store) = with_deputies(&["Bo"]);
    let (stamps, copy) = (store.begin_stamps().unwrap(), TempDir::new().unwrap());
    store.mark().unwrap();
    std::fs::copy(dir.path().join("agent.db"), copy.path().join("agent.db")).unwrap();
    let before = stamps.seal();
    remove(&mut store, "Bo");
    let after = stamps.seal();
    drop(store);
    let is_put_back = |dir: &TempDir| {
        let mut store = Store::open(dir.path(), &owner()).unwrap();
        let stamps = store.begin_stamps().unwrap();
        [before, after]
            .iter()
            .for_each(|it| stamps.handle_stamp(it));
        store.put_back_to_ms().is_some()
    };
    assert!(is_put_back(&copy) && !is_put_back(&dir));
}

#[test]
fn a_device_key_that_was_made_in_her_time_does_not_end_the_warning_about_her() {
    let (_dir, store) = with_deputies(&["Bo", "Cy"]);
    let mut holders = store.keyholders().unwrap();
    holders.remove("Bo", 0);
    let first = holders.next_device();
    assert_eq!(holders.next_device().public_key(), first.public_key());
    holders.remove("Cy", 0);
    let second = holders.next_device();
    holders.handle_new_device(&first);
    assert!(holders.former.iter().any(|it| it.name == "Cy"));
    holders.handle_new_device(&second);
    assert!(holders.former.is_empty() && holders.next_devices.is_empty());
}
