//! What `fed status` says of organizers and of relays that are gone.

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
    let mut status = Value::Null;
    // On a slow machine Ana's agent too can be out of touch for a moment.
    world.wait_for("only Bo to be missing", || {
        status = wait_for_code(&world, "status", 4);
        status["organizers"][0]["problem"].is_null()
    });
    assert!(status["organizers"][1]["last_contact_ms"].is_null());
    world.wait_until_clean();
    world.start_agent("bo");
    wait_for_code(&world, "status", 0);

    world.kill("ana");
    world.wait_for("Ana to be missing", || {
        status = wait_for_code(&world, "status", 4);
        status["organizers"][0]["problem"].is_string()
    });
    assert!(
        status["organizers"][0]["last_contact_ms"].is_u64(),
        "{status}"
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
