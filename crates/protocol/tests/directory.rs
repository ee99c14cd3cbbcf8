//! The directory: placement, signatures, changes and history.

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::founding::{Request, RequestError, Role};
use lantern_protocol::{
    Bucket, Changes, Directories, Directory, DirectoryError, DirectoryStore, Identity, OrganizerId,
    RecordFormat, Round, Settings, SignedDirectory,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn found(relays: u16, seed: u64) -> Local {
    let addresses: Vec<_> = (0..relays)
        .map(|n| (format!("relay{n}:7000"), format!("relay{n}:443")))
        .collect();
    let settings = Settings::sized_for(relays, 600_000);
    founding::local(settings, &addresses, &[1, 4], &mut rng(seed)).unwrap()
}

fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

#[test]
fn every_bucket_is_in_the_one_shard_that_lists_it() {
    for (buckets, shards) in [(256, 48), (256, 256), (7, 3), (1, 1), (65_535, 48)] {
        let settings = Settings {
            buckets,
            shards,
            ..Settings::sized_for(48, 1000)
        };
        let mut expected = 0;
        for shard in settings.all_shards() {
            for bucket in settings.buckets_of(shard) {
                assert_eq!(bucket, Bucket(expected));
                assert_eq!(settings.shard_of(bucket), Some(shard));
                expected += 1;
            }
        }
        assert_eq!(expected, buckets);
        assert_eq!(settings.shard_of(Bucket(buckets)), None);
    }
}

#[test]
fn each_of_48_relays_holds_six_shards() {
    let directory = found(48, 1).directory;
    for relay in &directory.relays {
        assert_eq!(directory.shards_held_by(relay.id).count(), 6);
    }
}

#[test]
fn a_pace_that_no_replica_would_take_is_refused() {
    let local = found(6, 1);
    let mut directory = (*local.directory).clone();
    directory.settings.pace = 500;
    let error = directory.sign(&local.federation).unwrap_err().to_string();
    assert!(error.contains("3 MiB"), "{error}");
}

#[test]
fn no_damaged_directory_is_accepted() {
    let directory = found(6, 1).directory;
    let mut rng = rng(2);
    for _ in 0..2000 {
        let mut file = directory.bytes().to_vec();
        let at = rng.random_range(0..file.len());
        match rng.random() {
            true => file[at] ^= 1 << rng.random_range(0..8),
            false => file.truncate(at),
        }
        if let Ok(parsed) = SignedDirectory::parse(file.into()) {
            assert_eq!(*parsed, *directory);
        }
    }
}

#[test]
fn a_directory_saved_with_windows_line_ends_still_verifies() {
    let directory = found(6, 1).directory;
    let text = String::from_utf8(directory.bytes().to_vec()).unwrap();
    let parsed = SignedDirectory::parse(text.replace('\n', "\r\n").into()).unwrap();
    assert_eq!(*parsed, *directory);
}

#[test]
fn history_takes_only_the_next_version_of_its_own_federation() {
    let local = found(8, 1);
    let sign = |directory: lantern_protocol::Directory| directory.sign(&local.federation).unwrap();
    let mut history = Directories::new(local.directory.clone()).unwrap();
    let second = sign(local.directory.successor(Round(10)));
    let mut resized = local.directory.successor(Round(10));
    resized.settings.buckets += 1;
    let refusals = [
        (found(8, 2).directory, "another federation"),
        (sign(second.successor(Round(20))), "version 2 is missing"),
        (sign(local.directory.successor(Round(0))), "after the first"),
        (sign(resized), "cannot change"),
    ];
    for (directory, cause) in refusals {
        let error = history.add(directory).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    assert!(history.add(second.clone()).unwrap());
    assert!(!history.add(second).unwrap());
    let rival = history.add(sign(local.directory.successor(Round(11))));
    assert!(matches!(rival, Err(DirectoryError::Conflict(2))));

    let folder = tempfile::tempdir().unwrap();
    let store = DirectoryStore::new(folder.path());
    history.iter().for_each(|known| store.save(known).unwrap());
    let loaded = store.load().unwrap();
    assert_eq!(loaded.at(Round(9)).version, 1);
    assert_eq!(loaded.at(Round(10)).version, 2);
}

#[test]
fn a_key_file_is_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("identity.key");
    let first = Identity::from_seed(&[1; 32]);
    first.save(&path).unwrap();
    assert!(Identity::from_seed(&[2; 32]).save(&path).is_err());
    assert_eq!(Identity::load(&path).unwrap().card(), first.card());
}

#[test]
fn an_edited_request_is_refused() {
    let role = Role::Organizer {
        name: "Tenants".into(),
        roster: 100,
    };
    let request = Request::new(role, &Identity::from_seed(&[1; 32]));
    assert_eq!(Request::parse(&request.to_file()).unwrap(), request);
    let edited = Request::parse(&request.to_file().replace("Tenants", "Owners"));
    assert!(matches!(edited, Err(RequestError::BadSignature)));
}

/// Version 2 has lost one organizer, gained another and has a relay at a new address.
fn changed(local: &Local) -> SignedDirectory {
    let mut next = local.directory.successor(Round(10));
    let mut newcomer = next.organizers.remove(0);
    newcomer.id = OrganizerId(7);
    newcomer.card = Identity::from_seed(&[7; 32]).card();
    next.organizers.push(newcomer);
    next.relays[3].public_address = "elsewhere:443".into();
    next.sign(&local.federation).unwrap()
}

#[test]
fn a_phone_rebuilds_the_next_version_from_a_few_bytes() {
    let local = found(48, 1);
    let whole = changed(&local);
    let changes = Changes::between(&local.directory, &whole).unwrap().encode();
    assert!(changes.len() < 1400 && whole.bytes().len() > 8_000);
    let rebuilt = Changes::apply(&changes, &local.directory).unwrap();
    assert!(rebuilt.organizer(OrganizerId(0)).is_none());
    assert_eq!(rebuilt.relays[3].public_address, "elsewhere:443");

    let mut history = Directories::new(local.directory.clone()).unwrap();
    let stored = SignedDirectory::parse_for_phone(rebuilt.bytes().clone()).unwrap();
    assert!(history.add(stored).unwrap());
    assert!(!history.add(whole.clone()).unwrap());
    let rival = local.directory.successor(Round(10));
    let conflict = history.add(rival.sign(&local.federation).unwrap());
    assert!(matches!(conflict, Err(DirectoryError::Conflict(2))));

    let mut third = whole.successor(Round(20));
    third.shards[0].swap(0, 1);
    let third = third.sign(&local.federation).unwrap();
    let changes = Changes::between(&whole, &third).unwrap().encode();
    let rebuilt = Changes::apply(&changes, history.latest()).unwrap();
    assert_eq!(rebuilt.shards, third.shards);
}

#[test]
fn altered_changes_are_refused_and_relays_take_no_abridged_directory() {
    let local = found(6, 1);
    let changes = Changes::between(&local.directory, &changed(&local))
        .unwrap()
        .encode();
    let rebuilt = Changes::apply(&changes, &local.directory).unwrap();
    let text = String::from_utf8(changes.clone()).unwrap();
    let unrevoked = text.replace("\"removed_organizers\":[0]", "\"removed_organizers\":[]");
    let outcome = Changes::apply(unrevoked.as_bytes(), &local.directory);
    assert!(matches!(outcome, Err(DirectoryError::BadSignature)));
    let mut rng = rng(5);
    for _ in 0..300 {
        let mut damaged = changes.clone();
        damaged[rng.random_range(0..changes.len())] = rng.random();
        let outcome = Changes::apply(&damaged, &local.directory);
        assert!(outcome.ok().is_none_or(|same| *same == *rebuilt));
    }

    assert!(SignedDirectory::parse(rebuilt.bytes().clone()).is_err());
    let relabelled =
        String::from_utf8_lossy(rebuilt.bytes()).replace("-abridged-directory-1", "-directory-2");
    let outcome = SignedDirectory::parse(relabelled.into());
    assert!(matches!(outcome, Err(DirectoryError::BadSignature)));
}

#[test]
fn a_later_version_may_change_the_width_and_the_record() {
    let local = found(6, 1);
    let mut next = local.directory.successor(Round(10));
    next.settings.set_columns(RecordFormat::Short, 292);
    let next = next.sign(&local.federation).unwrap();
    let changes = Changes::between(&local.directory, &next).unwrap().encode();
    let rebuilt = Changes::apply(&changes, &local.directory).unwrap();
    assert_eq!(rebuilt.settings, next.settings);
    let mut history = Directories::new(local.directory).unwrap();
    assert!(history.add(next).unwrap());
}

/// Version 2, as a release with record format 9 and other fields might sign it.
fn later_file(key: &Identity) -> bytes::Bytes {
    let json = r#"{"version":2,"channels":[],"settings":{"record_format":9}}"#;
    let signature = hex::encode(key.sign("lantern directory", json.as_bytes()).0);
    format!("lantern-directory-2 {signature}\n{json}\n").into()
}

#[test]
fn only_a_key_that_may_sign_can_say_that_a_newer_release_is_needed() {
    let (local, successor) = (found(6, 1), found(6, 2).federation);
    let mut history = Directories::new(local.directory.clone()).unwrap();
    let is_believed = |history: &Directories, key| match history.verify(later_file(key)) {
        Err(DirectoryError::LaterFormat(9)) => true,
        Err(DirectoryError::NotSigned) => false,
        other => panic!("{other:?}"),
    };
    assert!(is_believed(&history, &local.federation) && !is_believed(&history, &successor));
    let mut next = Directory::clone(&changed(&local));
    next.keys = Some(lantern_protocol::Keys {
        signing: successor.public_key(),
        ..next.keys()
    });
    history.add(next.sign(&local.federation).unwrap()).unwrap();
    assert!(is_believed(&history, &successor) && !is_believed(&history, &local.federation));
}

#[test]
fn the_first_line_goes_with_the_record_format() {
    let local = found(6, 1);
    for (format, line, other) in [
        (RecordFormat::Bundled, "-1 ", "-2 "),
        (RecordFormat::Revised, "-2 ", "-1 "),
    ] {
        let mut directory = Directory::clone(&local.directory);
        directory.settings.record_format = format;
        let file = directory.sign(&local.federation).unwrap().bytes().clone();
        let file = str::from_utf8(&file).unwrap();
        assert!(file.starts_with(&format!("lantern-directory{line}")));
        let swapped = SignedDirectory::parse(file.replacen(line, other, 1).into());
        assert!(matches!(swapped, Err(DirectoryError::NotADirectory)));
    }
}

#[test]
fn a_strangers_file_is_refused_before_its_json_is_read() {
    let local = found(6, 1);
    let history = Directories::new(local.directory.clone()).unwrap();
    let garbage = format!("lantern-directory-1 {}\n[[[", "0".repeat(128));
    for file in [garbage.into(), found(6, 2).directory.bytes().clone()] {
        assert!(matches!(
            history.verify(file),
            Err(DirectoryError::NotSigned)
        ));
    }
    assert_eq!(
        history
            .verify(changed(&local).bytes().clone())
            .unwrap()
            .version,
        2
    );
}
