//! Deputies unlock an agent, and one who is removed stays out.

use std::process::{Child, Output};

use lantern_agent::http::{Client, ClientError};
use lantern_agent::{Concern, KeyRequest};
use serde_json::{Value, json};

use super::world::{World, healthy, problem, status, wait};
use crate::support::{assert_fails, kill, printed};

const GIVEN: &str = "what the owner gave her";

impl World {
    fn org(&self, line: &str) -> String {
        self.run(&format!("org --dir first {line}"), &[])
    }

    fn with_passphrases(&self, line: &str, old: &str, new: &str) -> Output {
        let mut command = self.command(&format!("org --dir first {line}"), &[]);
        command.env("LANTERN_PASSPHRASE", old);
        command.env("LANTERN_NEW_PASSPHRASE", new).output().unwrap()
    }

    fn add_deputy(&self, name: &str) {
        printed(self.with_passphrases(&format!("logins --add {name}"), "", GIVEN));
        self.org(&format!("deputies --add {name}"));
        let line = format!("passphrase --as {name}");
        assert_fails(self.with_passphrases(&line, GIVEN, GIVEN), "the same");
        printed(self.with_passphrases(&line, GIVEN, &format!("known only to {name}")));
    }

    fn unlock_as(&self, name: &str) -> Output {
        self.with_passphrases(
            &format!("unlock --as {name}"),
            &format!("known only to {name}"),
            "",
        )
    }

    fn client(&self) -> Client {
        wait("the agent", || Client::open(&self.path("first")).ok())
    }

    /// That of someone who has the token of this moment, and cannot read the agent's folder later.
    fn client_with_a_copy(&self) -> Client {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("endpoint.json");
        std::fs::copy(self.path("first/endpoint.json"), &path).unwrap();
        let copy = std::fs::File::open(path).unwrap();
        copy.lock().unwrap();
        let client = Client::open(folder.path()).unwrap();
        status(&client);
        client
    }

    fn boot(&self) -> Child {
        let agent = self.spawn(
            "org --dir first run --locked --key-delay 0 --listen 127.0.0.1:0",
            &[],
        );
        self.client();
        agent
    }
}

fn refusal(outcome: Result<Value, ClientError>) -> u16 {
    match outcome {
        Err(ClientError::Problem(it)) => it.status,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_deputy_unlocks_with_no_more_than_her_rights_and_her_removal_ends_with_a_new_device_key() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.add_deputy("Bo");
    world.add_deputy("Cy");
    kill(agent);

    let agent = world.boot();
    assert_fails(world.with_passphrases("unlock --as Bo", GIVEN, ""), "wrong");
    printed(world.unlock_as("Bo"));
    let hers = world.client_with_a_copy();
    world.org("send --to ana hers");
    world.shows("ana", &["hers"]);
    assert!(world.org("sent --json").contains(r#""sent_by":"Bo""#));
    for line in ["backup b", "deputies --remove Cy", "new-key", "settings"] {
        assert_fails(world.with_passphrases(line, "", ""), "own passphrase");
    }
    assert_fails(
        world.with_passphrases("unlock", "known only to Bo", ""),
        "wrong",
    );
    world.org("unlock");
    assert_eq!(refusal(hers.get("status", &())), 401);
    assert!(world.org("deputies").contains("by deputy Bo"));

    let kept = world.client_with_a_copy();
    assert!(
        world
            .org("deputies --remove bo")
            .contains("lantern org new-key")
    );
    assert_eq!(refusal(kept.get("status", &())), 401);
    let is_warned =
        || (status(&world.client()).warnings.iter()).any(|it| it.kind == Concern::Deputies);
    let made: KeyRequest = serde_json::from_str(&world.org("new-key --json")).unwrap();
    world.org("send --to ana meanwhile");
    world.shows("ana", &["hers", "meanwhile"]);
    assert!(is_warned());
    world.run(
        &format!(
            "fed replace-organizer {} first/request.json",
            made.organizer
        ),
        &[],
    );
    world.run("fed publish", &[]);
    wait("advice to restart", || {
        let mut problems = status(&world.client()).problems.into_iter();
        problems.find(|it| it.text.contains("restart Lantern"))
    });
    kill(agent);

    let agent = world.boot();
    assert_fails(world.unlock_as("Bo"), "wrong");
    printed(world.unlock_as("Cy"));
    assert!(status(&world.client()).device == made.key && !is_warned());
    healthy(&world.client());
    world.org("send --all --yes afterwards");
    world.shows("ana", &["hers", "meanwhile", "afterwards"]);
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn the_owners_backups_go_on_while_deputies_are_removed() {
    let (world, names) = (World::new(), ["Bo", "Cy", "Di"]);
    let (agent, client) = world.start("first", &[]);
    names.iter().for_each(|name| world.add_deputy(name));
    let back_up = || {
        let mut backup = client.download("backup?ticket=1")?;
        std::io::copy(&mut backup, &mut std::io::sink()).unwrap();
        client.post::<Value>("backup/1/saved", &())
    };
    let outcome = std::thread::scope(|scope| {
        let remove = |name| world.org(&format!("deputies --remove {name}"));
        let removals = scope.spawn(move || names.map(remove));
        while !removals.is_finished() {
            back_up()?;
        }
        back_up()
    });
    kill(agent);
    outcome.unwrap();
}

#[test]
fn a_folder_that_is_put_back_lets_no_deputy_in_until_she_is_named_again() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    world.add_deputy("Bo");
    world.add_deputy("Cy");
    stop(agent);
    let old = std::fs::read(world.path("first/agent.db")).unwrap();
    let (agent, _) = world.start("first", &[]);
    world.org("logins --remove Bo");
    stop(agent);
    std::fs::write(world.path("first/agent.db"), old).unwrap();

    let agent = world.boot();
    assert_fails(world.unlock_as("Bo"), "only its owner");
    world.org("unlock");
    world.org("review --confirm");
    assert!(world.org("deputies --add Cy").contains("Bo: suspended"));
    assert_eq!(world.org("logins"), "Cy");
    kill(agent);
    let agent = world.boot();
    assert_fails(world.unlock_as("Bo"), "wrong");
    printed(world.unlock_as("Cy"));
    kill(agent);
}

fn stop(mut agent: Child) {
    let pid = rustix::process::Pid::from_child(&agent);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    agent.wait().unwrap();
}

#[test]
fn once_relays_tell_of_a_disk_that_was_rolled_back_she_is_out_again() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.add_deputy("Bo");
    stop(agent);
    let roll_back = world.snapshot("first");
    let (agent, _) = world.start("first", &[]);
    world.org("deputies --remove Bo");
    world.org("send --to ana later");
    world.shows("ana", &["later"]);
    stop(agent);
    roll_back();

    let agent = world.boot();
    printed(world.unlock_as("Bo"));
    wait("her suspension", || {
        match world.client().get::<Value>("status", &()) {
            Err(ClientError::Problem(it)) if it.status == 401 => Some(()),
            _ => None,
        }
    });
    world.org("unlock");
    problem(&world.client(), Concern::NeedsReview);
    assert!(world.org("deputies").contains("Bo: suspended"));
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn guesses_at_a_locked_agent_are_limited() {
    let world = World::new();
    let (agent, client) = (world.boot(), world.client());
    let guess = |n| {
        client.post(
            "unlock",
            &json!({"name": format!("{n}"), "passphrase": "a guess"}),
        )
    };
    let answers = Vec::from_iter((0..20).map(guess).map(refusal));
    assert!(answers[..5] == [401; 5] && answers.contains(&429));
    kill(agent);
}
