//! What `fed status` says of organizers and of relays that are gone.

use lantern_testbed::shim::{Control, Shim};
use serde_json::Value;

use super::world::World;

fn wait_for_code(world: &World, line: &str, code: i32) -> Value {
    let mut status = Value::Null;
    world.wait_for(&format!("exit code {code}"), || {
        let output = world.run(&format!("fed {line} --json"));
        status = serde_json::from_slice(&output.stdout).unwrap();
        output.status.code() == Some(code)
    });
    status
}

#[test]
fn the_status_is_not_clean_while_an_organizer_can_send_nothing() {
    let mut world = World::founded(5);
    let release = env!("CARGO_PKG_VERSION");
    assert_eq!(
        wait_for_code(&world, "status", 0)["organizers"][0]["release"],
        release
    );

    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");
    let status = wait_for_code(&world, "status", 4);
    assert!(status["organizers"][0]["problem"].is_null(), "{status}");
    assert!(status["organizers"][1]["last_contact_ms"].is_null());
    world.ok("fed status --relays");
    world.start_agent("bo");
    wait_for_code(&world, "status", 0);

    world.kill("ana");
    let ana = &wait_for_code(&world, "status", 4)["organizers"][0];
    assert!(
        ana["problem"].is_string() && ana["last_contact_ms"].is_u64(),
        "{ana}"
    );

    // Anyone may learn how many are missing. Only the pass shows who.
    world.copy("federation/directories", "online/directories");
    assert!(wait_for_code(&world, "--dir online status", 4)["organizers"].is_null());
    let pass = |folder: &str| world.path(folder).join("status.pass");
    std::fs::copy(pass("federation"), pass("online")).unwrap();
    assert_eq!(
        wait_for_code(&world, "--dir online status", 4)["organizers"][0]["name"],
        "Ana"
    );

    assert_eq!(wait_for_code(&world, "status", 4)["spare_relays"], 4);
    world.kill("r4");
    let relay = &wait_for_code(&world, "status", 1)["relays"][4];
    assert!(
        relay["release"] == release && relay["last_contact_ms"].is_u64(),
        "{relay}"
    );
}

#[test]
fn a_revocation_is_published_although_the_relays_disks_are_slow() {
    let mut world = World::founded_with(2, "--buckets 1");
    let shim = Shim::new(&world.path("shim"), 0, 0).unwrap();
    for name in ["r0", "r1"] {
        world.kill(name);
        world.start_with(name, &format!("relay --dir {name} run"), |it| {
            shim.preload(it)
        });
    }
    world.wait_until_clean();
    world.ok("fed --offline revoke 0");
    shim.set(Control::SyncDelayMs, 2_500).unwrap();
    world.publish("--yes");
}
