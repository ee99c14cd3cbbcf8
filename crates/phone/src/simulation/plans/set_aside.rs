//! A phone that was handed a version whose number the relays then gave to another.

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Directories, Identity, RelayId};

use super::*;
use crate::rows::UNCONFIRMED;
use crate::simulation::pieces::run_stored;
use crate::simulation::storage::stored_phone;

/// With a version 2 that no relay will have.
fn rival(world: &World) -> Directories {
    let (mut rival, mut next) = (
        world.first_directory.clone(),
        world.local.directory.successor(world.round),
    );
    next.name.push('?');
    rival
        .add(next.sign(&world.local.federation).unwrap())
        .unwrap();
    rival
}

/// The true version 2 gives her organizer a new device, which sends an alert.
fn replace_device(world: &mut World) -> AlertId {
    let device = Identity::generate(&mut world.rng);
    world.amend(|directory| directory.organizers[0].card = device.card());
    world.use_device(&device);
    let key = ed25519_dalek::SigningKey::from_bytes(device.seed());
    world.pair.bind_as_organizer(&key).unwrap();
    world.alert_in(3)
}

fn handed_the_rival(world: &mut World) -> Trial {
    let mut trial = Trial::new(world, 0);
    trial.state.add_directories(&rival(world)).unwrap();
    trial.read_on(world, 10);
    trial
}

#[test]
fn the_relays_version_takes_its_place_before_the_phone_says_that_it_is_current() {
    for mut world in [whole(), light()] {
        let mut trial = handed_the_rival(&mut world);
        let alert = replace_device(&mut world);
        world.round.0 += RATCHET_MS / 1000;
        world.publish(5);
        trial.crash();
        trial.verdicts.clear();
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[alert]);
        assert!(trial.verdicts[0].0 >= trial.shown()[0].0);
    }
}

#[test]
fn a_running_phone_has_the_alert_in_time() {
    for mut world in [whole(), light()] {
        let (mut trial, from_ms) = (handed_the_rival(&mut world), world.now_ms());
        world.publish(400);
        let alert = replace_device(&mut world);
        world.publish(10);
        trial.run(&world, from_ms..world.now_ms(), 0);
        trial.assert_is_well(&world, &[alert]);
        assert!(trial.longest_alert_wait_ms(&world) <= 10_000);
        let asked = trial
            .requests
            .iter()
            .filter(|it| it.path.contains("directory"));
        assert!(asked.count() < 40);
    }
}

#[test]
fn a_phone_that_an_earlier_release_took_past_the_alert_goes_back() {
    let mut world = whole();
    let mut trial = Trial::new(&world, 0);
    trial.state.directories = rival(&world);
    world.publish(10);
    let alert = replace_device(&mut world);
    trial.read_on(&mut world, 5);
    assert!(!trial.has_shown(alert));
    world.amend(|directory| directory.name.push('!'));
    let mut rows = Rows::of(&trial.state, 0);
    rows.0.remove(&UNCONFIRMED);
    trial.state = rows.state().unwrap();
    trial.read_on(&mut world, 10);
    assert!(trial.has_shown(alert) && !trial.status(&world).cut_off);
}

#[test]
fn the_true_folder_takes_its_place_too_even_during_a_run() {
    let mut world = whole();
    let (folder, mut trial, rival) = (stored_phone(&world), Trial::new(&world, 0), rival(&world));
    let from_ms = world.now_ms();
    // As if a relay that lies had confirmed it.
    let (mut store, mut state) = crate::store::Store::open(folder.path()).unwrap();
    (state.directories, state.unsaved) = (rival, true);
    store.update(&mut state, false, |_| Ok(())).unwrap();
    world.publish(10);
    let alert = replace_device(&mut world);
    world.plan(1000, |directory| directory.name.push('!'));
    let handed = world.directories.clone();
    let hand = move |state: &mut State| state.add_directories(&handed).unwrap();
    trial.acts.push((world.now_ms(), Box::new(hand)));
    world.publish(5);
    run_stored(&mut trial, &world, folder.path(), from_ms..world.now_ms());
    assert_eq!(trial.shown_ids(), [alert]);
}

#[test]
fn two_relays_of_six_cannot_make_a_phone_give_up_the_true_version() {
    for liar in 0..6 {
        let mut world = whole();
        let (mut trial, rival) = (Trial::new(&world, 0), rival(&world));
        world.publish(10);
        let alert = replace_device(&mut world);
        trial.state.add_directories(&world.directories).unwrap();
        trial.link.rivals = [liar, (liar + 1) % 6]
            .map(|it| (RelayId(it), rival.clone()))
            .into();
        trial.read_on(&mut world, 10);
        trial.assert_is_well(&world, &[alert]);
        assert_eq!(
            trial.state.directories.latest().id(),
            world.directories.latest().id()
        );
    }
}

/// The version that she was handed has a new signing key, and the relays' own has an alert for her.
fn handed_new_keys(world: &mut World) -> (Trial, AlertId) {
    let (mut trial, mut handed) = (Trial::new(world, 0), world.first_directory.clone());
    let mut next = world.local.directory.successor(world.round);
    next.keys = Some(lantern_protocol::Keys {
        signing: Identity::generate(&mut world.rng).public_key(),
        ..next.keys()
    });
    (handed.add(next.sign(&world.local.federation).unwrap())).unwrap();
    trial.state.add_directories(&handed).unwrap();
    trial.read_on(world, 10);
    let alert = replace_device(world);
    assert!(trial.state.add_directories(&world.directories).is_err());
    trial.read_on(world, 10);
    (trial, alert)
}

#[test]
fn a_change_of_keys_gives_way_to_the_relays_and_the_true_folder_together() {
    let mut world = whole();
    let (mut trial, alert) = handed_new_keys(&mut world);
    assert!(trial.status(&world).cut_off);
    trial.state.add_directories(&world.directories).unwrap();
    trial.read_on(&mut world, 10);
    assert!(trial.has_shown(alert) && !trial.status(&world).cut_off);
}

#[test]
#[should_panic(expected = "open bug: set-aside-keys-need-folder")]
fn a_change_of_keys_that_was_set_aside_needs_nothing_of_her() {
    let (trial, alert) = handed_new_keys(&mut whole());
    assert!(
        trial.has_shown(alert),
        "open bug: set-aside-keys-need-folder"
    );
}
