//! A history of many versions costs one directory, and a little for each version.

use std::collections::HashSet;

use lantern_local_federation::founding;
use lantern_protocol::{
    Directories, Identity, OrganizerEntry, OrganizerId, Round, Settings, SignedDirectory,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

const VERSIONS: u32 = 70;

/// Organizers join, change devices and are revoked, at the light pace.
fn history(organizers: usize) -> (Directories, Identity) {
    let addresses = Vec::from_iter((0..9).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let (settings, rng) = (Settings::sized_for(9, 1000), &mut StdRng::seed_from_u64(1));
    let local = founding::local(settings, &addresses, &vec![1; organizers], rng).unwrap();
    let (mut first, key) = ((*local.directory).clone(), local.federation);
    first.lay_out(2, 32).unwrap();
    let mut history = Directories::new(first.sign(&key).unwrap()).unwrap();
    for version in 2..=VERSIONS {
        let mut next = history.latest().successor(Round(version.into()));
        let (id, card) = (OrganizerId(5000 + version), Identity::generate(rng).card());
        match version % 3 {
            0 => next.organizers[1].card = card,
            1 => drop(next.organizers.remove(0)),
            _ => {
                next.organizers
                    .push(OrganizerEntry::new(id, "Two\nlines".into(), card, 1));
                next.lay_out(2, 32).unwrap();
            }
        }
        history.add(next.sign(&key).unwrap()).unwrap();
    }
    (history, key)
}

fn first_of(history: &Directories) -> Directories {
    Directories::new(history.version(1).unwrap().clone()).unwrap()
}

/// A phone's copy, and the bytes of each run that she fetched.
fn fetch(history: &Directories) -> (Directories, Vec<usize>) {
    let (mut phone, mut runs) = (first_of(history), Vec::new());
    while let Some(run) = history.run_from(phone.latest().version + 1) {
        let versions = phone.read_run(&run);
        assert!(!versions.is_empty());
        (versions.into_iter()).for_each(|it| assert!(phone.add(it).unwrap()));
        runs.push(run.len());
    }
    (phone, runs)
}

#[test]
fn what_a_version_costs_a_phone_does_not_grow_with_the_organizers() {
    let [few, many] = [10, 200].map(|organizers| {
        let (history, _) = history(organizers);
        let (phone, runs) = fetch(&history);
        assert_eq!(
            (phone.latest().id(), runs.len()),
            (history.latest().id(), 6)
        );
        for held in [&history, &phone] {
            let entries = held.iter().flat_map(|it| &it.organizers);
            let places = HashSet::<_>::from_iter(entries.map(|it| it.name.as_ptr()));
            assert!(places.len() <= organizers + VERSIONS as usize);
        }
        let stored = phone.stored().skip(1).map(|it| it.len());
        [runs.iter().sum::<usize>(), stored.sum()]
    });
    assert!(
        (0..2).all(|it| many[it] < few[it] * 21 / 20),
        "{few:?}, {many:?}"
    );
}

#[test]
fn either_edition_is_restored_byte_for_byte_and_so_are_whole_files() {
    let (history, _) = history(10);
    let files = |of: &Directories| Vec::from_iter(of.iter().map(SignedDirectory::file));
    for held in [&history, &fetch(&history).0] {
        for is_intact in [false, true] {
            for stored in [held.stored().collect(), files(held)] {
                let restored = Directories::restore(stored, is_intact).unwrap();
                assert_eq!(files(&restored), files(held));
            }
        }
        let parsed = files(held)
            .into_iter()
            .map(SignedDirectory::parse_for_phone);
        Directories::from_versions(parsed).unwrap();
    }
    let old = history.version(2).unwrap();
    assert_eq!(history.verify(old.file()).unwrap().id(), old.id());
}

#[test]
fn a_run_ends_before_an_altered_line_and_a_damaged_store_is_refused() {
    let (history, _) = history(10);
    let run = String::from_utf8(history.run_from(2).unwrap().into()).unwrap();
    let (second, third) = run.split_once('\n').unwrap();
    let altered = third.replace("\"peak\":", "\"peak\":1");
    let read = |run: String| first_of(&history).read_run(run.as_bytes()).len();
    assert_eq!(read(format!("{second}\n{third}")), 2);
    assert_eq!(read(format!("{second}\n{altered}\n{third}")), 1);
    assert_eq!(read(format!("{third}\n{second}")), 0);

    let mut stored = Vec::from_iter(fetch(&history).0.stored());
    stored[2] = format!("\0{altered}").into();
    assert!(Directories::restore(stored, false).is_err());
}

#[test]
fn a_relay_passes_on_only_changes_and_the_receiver_checks_the_whole_file() {
    let (history, _) = history(100);
    let mut agent = first_of(&history);
    let passed = |version| history.to_pass_on(version).unwrap();
    assert!(agent.verify_passed(passed(3)).is_err());
    for at in (0..passed(2).len()).step_by(5) {
        let mut altered = passed(2).to_vec();
        altered[at] ^= 1;
        let taken = agent.verify_passed(altered.into()).ok();
        assert!(taken.is_none_or(|it| it.file() == history.version(2).unwrap().file()));
    }
    for version in history.iter().skip(1) {
        let (short, file) = (passed(version.version), version.file());
        assert!(short.len() < 1200);
        for is_new in [true, false] {
            let next = agent.verify_passed(short.clone()).unwrap();
            assert_eq!(
                (next.file(), agent.add(next).unwrap()),
                (file.clone(), is_new)
            );
        }
    }
}

#[test]
fn versions_that_share_a_layout_have_ids_for_their_own_widths() {
    let (history, _) = history(10);
    let (id, mut wider) = (
        history.latest().layout_id(),
        history.latest().successor(Round(99)),
    );
    assert_eq!(wider.layout_id(), id);
    wider.settings.column_bytes += 1;
    let mut afresh = wider.clone();
    afresh.layout = Some(Vec::from(wider.layout.clone().unwrap()).try_into().unwrap());
    assert!(wider.layout_id() != id && wider.layout_id() == afresh.layout_id());
}

#[test]
fn a_file_with_a_later_releases_field_is_kept_whole() {
    let (mut history, key) = history(10);
    let next = history.latest().successor(Round(100)).sign(&key).unwrap();
    let file = String::from_utf8(next.file().into()).unwrap();
    let json = file.lines().nth(1).unwrap().replacen('{', "{\"new\":1,", 1);
    let signature = hex::encode(key.sign("lantern directory", json.as_bytes()).0);
    let file = format!("lantern-directory-2 {signature}\n{json}\n");
    history
        .add(history.verify(file.clone().into()).unwrap())
        .unwrap();
    for round in 101..110 {
        let next = history.latest().successor(Round(round));
        history.add(next.sign(&key).unwrap()).unwrap();
    }
    let restored = Directories::restore(history.stored(), true).unwrap();
    assert_eq!(restored.version(VERSIONS + 1).unwrap().file(), file);
}
