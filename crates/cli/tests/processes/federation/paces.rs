//! Choosing whom the pace is for: what the administrator is told, asked and refused.

use lantern_protocol::{OrganizerId, PaceFor};

use super::world::World;

const LIGHT: &str = "--pace-for light --retention-days 7";

/// The requests, and the command that founds a federation of them.
fn founders(cooperatives: &[&str]) -> (World, String) {
    let mut world = World::new();
    let mut found = "fed found --name Mutual ana/request.json".to_owned();
    for (relay, cooperative) in cooperatives.iter().enumerate() {
        world.init_relay_of(relay, cooperative);
        found += &format!(" r{relay}/request.json");
    }
    world.ok("org --dir ana init --name Ana --roster 20011");
    world.ok("fed init");
    (world, found)
}

#[test]
fn founding_shows_both_paces_and_refuses_what_the_light_one_cannot_have() {
    let (world, found) = founders(&["a", "b", "c", "d", "e", "f"]);
    for (options, cause) in [
        ("--epsilon 1", "budget above zero"),
        ("--page-seconds 3", "whole number of rounds of 2 s"),
        ("--page-seconds 0", "whole number of rounds"),
        ("--page-seconds NaN", "whole number of rounds"),
        ("--pace 30", "not --pace"),
        ("--fit-mbit 10 --yes", "cannot carry"),
    ] {
        world.refused(&format!("{found} {LIGHT} {options}"), cause);
    }
    world.refused(
        &format!("{found} --pace-for whole --page-seconds 4"),
        "goes with --pace-for light",
    );

    let unanswered = world.run(&format!(
        "{found} --peak 600000 --round-ms 1000 --page-seconds 1"
    ));
    let said = String::from_utf8(unanswered.stdout.clone()).unwrap();
    crate::support::assert_fails(unanswered, "--retention-days");
    for words in [
        "--pace-for whole",
        "may wait",
        "MB a day",
        "Mbit/s",
        "GB a day",
        "4 of this federation's 6 relays",
    ] {
        assert!(said.contains(words), "{words}: {said}");
    }
    assert!(world.store().load().is_err());

    world.ok(&format!("{found} {LIGHT} --fit-mbit 10 --page-seconds 12"));
    let first = world.newest();
    assert_eq!(
        (first.settings.pace_for, first.settings.page_gap_ms()),
        (PaceFor::Light, 12_000)
    );
    assert_eq!(
        (first.organizers[0].roster, first.settings.pace),
        (Some(20_160), 32)
    );
    let shown = world.ok("fed show --offline");
    assert!(
        shown.contains("channels 32") && shown.contains("collude"),
        "{shown}"
    );
}

#[test]
fn founding_takes_the_light_pace_and_drops_no_page_unless_that_pace_is_ruled_out() {
    for (cooperatives, options, why_not) in [
        (["a", "b"], "", None),
        (["a", "b"], "--epsilon 0 --page-seconds 8", None),
        (["a", "b"], "--epsilon 1", Some("budget above zero")),
        (["a", "b"], "--pace 30", Some("not --pace")),
        (["a", "b"], "--fit-mbit 10 --yes", Some("cannot carry")),
        (["a", "a"], "", Some("two shares")),
    ] {
        let (world, found) = founders(&cooperatives);
        let said = world.ok(&format!("{found} {options}"));
        let reason = said.lines().find(|it| it.contains("gets the whole pace"));
        assert_eq!(reason.is_some(), why_not.is_some(), "{options}: {said}");
        assert!(reason.zip(why_not).is_none_or(|(it, why)| it.contains(why)));
        let settings = &world.newest().settings;
        assert_eq!(settings.pace_for == PaceFor::Light, why_not.is_none());
        assert_eq!(settings.retention_rounds, None);
    }
}

#[test]
fn a_federation_with_wide_columns_delivers_at_both_paces() {
    let world = World::founded_with(
        2,
        &format!("--buckets 1 {LIGHT} --page-seconds 1 --column-bytes 408"),
    );
    assert_eq!(world.newest().settings.column_bytes, 408);
    world.deliver("ana", "light");
    world.ok("fed set --pace-for whole --in 3 --yes");
    world.publish("--yes");
    world.wait_for_page_after(world.newest().version - 1);
    world.agree("whole-pace");
    world.deliver("ana", "whole");
}

#[test]
fn one_cooperative_cannot_have_the_light_pace() {
    let (world, found) = founders(&["a", "a"]);
    world.refused(&format!("{found} {LIGHT} --yes"), "two shares");
    assert!(world.ok(&found).contains("cannot be had"));
    world.refused(&format!("fed --offline set {LIGHT} --yes"), "two shares");
}

#[test]
fn no_command_breaks_or_weakens_the_light_pace_unasked_be_it_planned_or_in_force() {
    for is_planned in [false, true] {
        let (world, found) = founders(&["a", "a", "b", "c", "d", "e"]);
        let fed = |line: &str| format!("fed --offline {line}");
        if is_planned {
            world.ok(&format!("{found} --pace-for whole"));
            world.refused(&fed("set --pace-for light"), "--retention-days");
            world.refused(&fed(&format!("set {LIGHT} --in 86400")), "a week's notice");
            assert!(
                world
                    .ok(&fed(&format!("set {LIGHT}")))
                    .contains("in 7.0 days")
            );
            world.refused(&fed("set --pace-for whole"), "withdraw it first");
        } else {
            world.ok(&format!("{found} {LIGHT}"));
        }
        world.ok("org --dir bo init --name Bo --roster 100");
        world.ok("org --dir vast init --name Vast --roster 4000000000");
        let version = world.newest().version;
        for (line, cause) in [
            ("set --epsilon 1 --yes", "budget above zero"),
            ("set --fit-mbit 5 --yes", "cannot carry"),
            ("set --members 9000000 --yes", "cannot carry"),
            // Two fast relays cannot make up for these, since a subscription takes three.
            (
                "set --uplink 0=1 --uplink 1=1 --uplink 2=1 --uplink 3=1 --yes",
                "cannot carry",
            ),
            (
                "add-organizer vast/request.json --yes",
                "channels that a page",
            ),
            ("set --uplink 3=0.5 --yes", "relay 3's uplink cannot carry"),
            ("retire-relay 2 3 4 5 --yes", "two shares"),
            ("retire-relay 4 5", "would go from 3 to 2"),
        ] {
            world.refused(&fed(line), cause);
        }
        if !is_planned {
            world.refused(
                &fed("add-organizer bo/request.json --in 120"),
                "an hour's notice",
            );
        }
        assert_eq!(world.newest().version, version);
        world.ok(&fed("add-organizer bo/request.json"));
        assert_eq!(world.newest().channels(OrganizerId(1)), Some(1));
    }
}

#[test]
fn a_running_federation_changes_pace_both_ways_and_its_organizers_meanwhile() {
    let mut world = World::founded(4);
    let hurried = |world: &World, line: &str| {
        world.ok(&format!("fed {line} --in 4 --yes"));
        world.refused("fed publish", "notice");
        world.ok("fed publish --yes");
        world.wait_for_page_after(world.newest().version - 1);
    };
    let all_is_well = |world: &World, columns: u16| {
        world.wait_for("all to send", || world.run("fed status").status.success());
        let holder = world.newest().shards[0][0];
        world.wait_for("the new size", || {
            let newest = world.pages(holder).pop();
            newest.is_some_and(|it| it.page.columns().len() == usize::from(columns))
        });
    };
    hurried(&world, &format!("set {LIGHT} --page-seconds 1"));
    all_is_well(&world, 8);
    world.agree("light-reads");
    world.deliver("ana", "light");

    world.ok("org --dir bo init --name Bo --roster 100");
    hurried(&world, "add-organizer bo/request.json");
    world.ok("org --dir bo request --name Bo --roster 300");
    hurried(&world, "resize-organizer 1 bo/request.json");
    world.start_agent("bo");
    all_is_well(&world, 8 + 5);
    world.deliver("ana", "resized");

    world.ok("fed set --pace-for whole");
    world.ok("fed publish");
    let planned = world.newest().activation;
    world.change("revoke 1");
    all_is_well(&world, 8 + 5);
    assert_eq!(world.newest().activation, planned);
    assert!(world.ok("fed show").contains("gives way to the whole one"));

    world.change(&format!("withdraw {}", world.newest().version));
    hurried(&world, "set --pace-for whole");
    all_is_well(&world, world.newest().settings.pace);
    world.agree("whole-pace");
    world.deliver("ana", "whole");
    assert_eq!(world.inbox(), ["light", "resized", "whole"]);
}
