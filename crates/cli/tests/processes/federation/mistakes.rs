//! What the commands do with no relay running.

use std::fs;
use std::os::unix::fs::MetadataExt;

use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Identity, sizing};
use serde_json::Value;

use super::world::World;
use crate::support::{command, printed};

#[test]
fn mistakes_are_refused_with_their_cause() {
    let mut world = World::new();
    world.refused("fed status", "lantern fed found");
    world.ok("fed init");
    world.refused("fed init", "federation.key");
    (0..2).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 500");
    let found = "fed found --name M r0/request.json r1/request.json";
    world.refused(found, "one organizer");
    let found = format!("{found} ana/request.json");
    world.refused(&format!("{found} ana/request.json"), "listed twice");
    world.refused(&format!("{found} r0/identity.key"), "not a request");
    world.refused(&format!("{found} --epsilon=-1"), "--epsilon");
    world.refused(&format!("{found} --pace 0"), "pace");
    assert!(world.ok(&format!("{found} --epsilon 1")).contains("shows"));
    let signed = fs::metadata(world.path("federation/directories/1.directory")).unwrap();
    assert_eq!(signed.mode() & 0o777, 0o644);
    world.refused(&found, "already signed");
    let (_, unread_pipe) = std::io::pipe().unwrap();
    printed(
        command(&world.root, "fed show")
            .stdout(unread_pipe)
            .output()
            .unwrap(),
    );
    world.refused("fed revoke 9", "no such id");
    world.refused("fed add-organizer r0/request.json", "from a relay");
    world.refused("fed replace-relay 0 r1/request.json", "new keys");
    world.refused("fed set", "name a setting");
    world.refused("fed publish", "no relay took");
}

#[test]
fn the_default_settings_fit_the_rosters() {
    let mut world = World::new();
    (0..2).for_each(|relay| world.init_relay(relay));
    for (roster, options, buckets, peak) in [
        (400, "", 1, 400),
        (40_000, "", 40, 40_000),
        (2_000_000, "--yes", 256, 600_000),
        (500, "--peak 600000 --retention-days 7", 256, 600_000),
    ] {
        let said = world.ok(&format!(
            "org --dir o{roster} init --name A --roster {roster}"
        ));
        assert!(said.contains("Mbit/s up") && said.contains("GB a month"));
        let fed = |line: &str| world.ok(&format!("fed --dir f{roster} {line}"));
        fed("init");
        let requests = format!("r0/request.json r1/request.json o{roster}/request.json");
        fed(&format!("found --name M {requests} {options}"));
        let directory: Value = serde_json::from_str(&fed("show --json")).unwrap();
        assert_eq!(directory["settings"]["buckets"], buckets);
        assert_eq!(directory["settings"]["peak"], peak);
        let shown = fed("show");
        assert!(shown.contains(&format!("for {roster} members")) && shown.contains("GB a month"));
    }
}

/// Two relays and the organizers Ana, who has a long roster, and Bo.
fn signed() -> World {
    let mut world = World::new();
    (0..2).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 50000");
    world.ok("org --dir bo init --name Bo --roster 50");
    world.ok("fed init");
    let requests = "r0/request.json r1/request.json ana/request.json bo/request.json";
    world.ok(&format!("fed found --name M --pace-for whole {requests}"));
    world
}

#[test]
fn only_addresses_that_can_be_dialled_and_are_free_are_signed() {
    let world = signed();
    let taken = world.newest().relays[1].public_address.clone();
    for (mesh, public, cause) in [
        ("0.0.0.0:7400", "localhost:1", "nobody can dial"),
        ("localhost:1", "https://host:7400", "expected HOST:PORT"),
        (&taken, "localhost:1", "listed twice"),
        ("LocalHost:1", "localhost:1", "listed twice"),
    ] {
        let role = Role::Relay {
            cooperative: "New".into(),
            mesh_address: mesh.into(),
            public_address: public.into(),
        };
        let request = Request::new(role, &Identity::from_seed(&[1; 32]));
        fs::write(world.path("new.json"), request.to_file()).unwrap();
        world.refused("fed add-relay new.json", cause);
        world.refused("fed replace-relay 0 new.json", cause);
        world.run("fed --dir other init");
        let requests = "r0/request.json r1/request.json new.json ana/request.json";
        world.refused(&format!("fed --dir other found --name M {requests}"), cause);
    }
    assert_eq!(world.newest().version, 1);
}

#[test]
fn a_slip_in_an_id_or_a_command_replaces_nobody_unasked() {
    let mut world = signed();
    let lanes = world.newest().organizers[0].lanes;
    world.ok("org --dir ana2 init --name ana --roster 3");
    world.refused(
        "fed replace-organizer 1 ana2/request.json",
        "organizer 1 is Bo",
    );
    world.refused("fed add-organizer ana2/request.json", "replace-organizer 0");
    world.refused("fed add-organizer bo/request.json", "listed before");
    world.ok("fed add-organizer ana2/request.json --yes");
    world.ok("fed replace-organizer 0 ana2/request.json");
    let organizers = world.newest().organizers.clone();
    assert_eq!((organizers.len(), organizers[0].name.as_str()), (2, "ana"));
    assert!(lanes > 2 && organizers[0].lanes == lanes);

    world.init_relay_of(2, "C1");
    world.refused("fed replace-relay 0 r2/request.json", "which runs relay 1");
    world.refused("fed retire-relay 0", "at least two");
}

#[test]
fn relays_have_uplinks_of_their_own_and_the_pace_fits_their_sum() {
    let mut world = World::new();
    (0..7).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 250000");
    world.ok("fed init");
    let relays: String = (0..6).map(|n| format!("r{n}/request.json ")).collect();
    let settings = "--pace-for whole --peak 600000 --retention-days 0";
    let found = format!("fed found --name M {settings} {relays} ana/request.json");
    world.refused(&format!("{found} --uplink 6=100"), "no such id");
    let said = world.ok(&format!("{found} --uplink 0=1500 --uplink 1=500"));
    assert!(said.contains("c1, 500 Mbit/s"), "{said}");
    let pace = world.newest().settings.pace;
    assert!(
        world
            .ok("fed set --uplink 0=usual --uplink 2=2.5")
            .contains("now 2.5 Mbit/s")
    );
    assert!(world.newest().settings.pace < pace);
    world.ok("fed add-relay r6/request.json --uplink 250");
    let uplinks = Vec::from_iter(world.newest().relays.iter().map(|it| it.uplink_kbit));
    assert_eq!(
        uplinks,
        [
            None,
            Some(500_000),
            Some(2500),
            None,
            None,
            None,
            Some(250_000)
        ]
    );
}

#[test]
fn files_of_a_trial_federation_do_not_follow_a_new_founding() {
    let world = signed();
    world.ok("fed revoke 1");
    let second = world.path("federation/directories/2.directory");
    let trial = fs::read(&second).unwrap();
    fs::remove_file(world.path("federation/directories/1.directory")).unwrap();
    world.ok("fed found --name Real r0/request.json r1/request.json ana/request.json");
    assert_eq!(world.newest().version, 1);
    fs::write(second, trial).unwrap();
    world.refused("fed show", "follows another version 1");
}

#[test]
fn the_pace_leaves_slack_on_the_uplink_and_says_what_the_peak_then_takes() {
    let mut world = World::new();
    (0..6).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 250000");
    world.ok("fed init");
    let relays: String = (0..6).map(|n| format!("r{n}/request.json ")).collect();
    let filled = |world: &World| sizing::uplink_filled(&world.newest().settings, 6).unwrap();

    // Each relay has as many phones as one of 48 in a city of 2,000,000.
    let said = world.ok(&format!(
        "fed found --name M --pace-for whole --peak 600000 --retention-days 0 {relays} ana/request.json"
    ));
    assert!(
        said.contains("of a relay's 1000 Mbit/s") && said.contains("take about"),
        "{said}"
    );
    assert!((0.76..=0.83).contains(&filled(&world)));
    let said = world.ok("fed set --fit-mbit 500");
    assert!(
        said.contains("take about") && (0.68..=0.83).contains(&filled(&world)),
        "{said}"
    );
    let pace = world.newest().settings.pace;
    world.ok("fed set --retention-days 7");
    assert_eq!(world.newest().settings.pace, pace);
    world.ok("fed set --peak 700000");
    assert_eq!(world.newest().settings.pace, pace);
    world.ok("fed retire-relay 5");
    assert!(world.newest().settings.pace < pace);
    assert!(!world.ok("fed set --fit-mbit 10000").contains("take about"));
    world.refused("fed set --fit-mbit 100", "would fill 227%");
    assert!(
        world
            .ok("fed set --fit-mbit 100 --yes")
            .contains("no page is smaller")
    );
    world.refused("fed set --pace 3", "at least 4");
}
