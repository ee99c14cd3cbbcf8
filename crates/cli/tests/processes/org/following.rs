//! Alerts that go from a desk, through the organizers who follow it, to their members' phones.

use std::net::TcpListener;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use lantern_agent::http::{Client, ClientError};
use lantern_agent::{Concern, Fate, Following, Hold, Standing};
use lantern_cluster::Plan;
use lantern_phone::{InboxEntry, Phone};
use serde_json::{Value, json};

use super::world::{World, healthy, problem, status, wait};
use crate::support::{create_agent, kill, printed, socks};

impl World {
    /// The desk is `first`, and the others have these folders.
    fn with_followers(plan: Plan, names: &[&str]) -> Self {
        let world = Self::of(plan);
        for (organizer, name) in (1..).zip(names) {
            create_agent(&world.cluster, organizer, &world.path(name));
        }
        world
    }

    fn enrol_reader(&self, agent: &str, member: &str, language: &str) -> Child {
        let list = format!("id,name,Language\n{member},{member},{language}\n");
        std::fs::write(self.path("list.csv"), list).unwrap();
        self.run("org import list.csv --dir", &[agent]);
        self.enrol(agent, member)
    }

    /// Her reply goes through the relays' drops.
    fn follow(&self, agent: &str, options: &[&str]) {
        let invitation = self.run("org --dir first invite", &[agent]);
        self.run(&format!("org --dir {agent} follow {invitation}"), options);
    }

    /// Returns its id once it is saved.
    fn warn(&self, options: &[&str]) -> String {
        let sent = self.run("org --dir first send --pass-on --wait --json", options);
        alert_id(&sent)
    }

    fn inbox(&self, phone: &str) -> Vec<InboxEntry> {
        Phone::open(&self.path(phone)).unwrap().inbox()
    }
}

fn alert_id(printed: &str) -> String {
    let mut answers = serde_json::Deserializer::from_str(printed).into_iter::<Value>();
    answers.next().unwrap().unwrap()["alert"]
        .as_str()
        .unwrap()
        .into()
}

fn following(client: &Client) -> Following {
    client.get("following", &()).unwrap()
}

fn is_followed(client: &Client) {
    wait("the desk's word", || {
        Some(following(client))
            .filter(|it| it.is_current && it.desks[0].standing == Standing::Active)
    });
}

fn warns_of(client: &Client, kind: Concern, words: &str) {
    let found = || {
        let mut warnings = status(client).warnings.into_iter();
        warnings.find(|it| it.kind == kind && it.text.contains(words))
    };
    wait(words, found);
}

#[test]
fn a_scripts_alert_goes_through_a_desk_and_two_organizers_and_is_corrected() {
    let world = World::with_followers(Plan::small(3).light(), &["north", "south"]);
    let [desk, north, south] = ["first", "north", "south"].map(|it| world.start(it, &[]));
    let phones = [
        world.enrol_reader("north", "ana", "Spanish"),
        world.enrol_reader("north", "bo", "English"),
        world.enrol_reader("south", "cy", "spanish"),
        world.enrol_reader("first", "di", "Spanish"),
    ];
    world.follow("north", &[]);
    world.follow("south", &["--approve", "--kinds", "safety"]);
    [&north.1, &south.1].into_iter().for_each(is_followed);
    let grant = "--all --kind safety --per-hour 5 --texts-by Language --pass-on";
    let token = world.run(
        &format!("org --dir first tokens add-sender weather {grant}"),
        &[],
    );
    let endpoint = std::fs::read(world.path("first/endpoint.json")).unwrap();
    let url = serde_json::from_slice::<Value>(&endpoint).unwrap()["url"].clone();
    let script = |aim: &[&str], english: &str, spanish: &str| {
        let mut send = world.command("org send --json --pass-on", aim);
        send.args([english, "--text-for", "Language=Spanish", spanish]);
        let send = (send.env("LANTERN_TOKEN", &token)).env("LANTERN_URL", url.as_str().unwrap());
        alert_id(&printed(send.output().unwrap()))
    };

    world.run("org --dir first send --all --wait", &["Between us"]);
    let flood = script(&["--all"], "Flood at six", "Inundación a las seis");
    world.shows("ana", &["Inundación a las seis"]);
    world.shows("bo", &["Flood at six"]);
    warns_of(&south.1, Concern::ToPassOn, "wait for you");
    let mended = script(
        &["--corrects", &flood],
        "Flood at five",
        "Inundación a las cinco",
    );
    world.shows("ana", &["Inundación a las seis", "Inundación a las cinco"]);
    world.shows("bo", &["Flood at six", "Flood at five"]);
    let [new, old] = &world.inbox("bo")[..] else {
        unreachable!()
    };
    assert_eq!(old.corrected_by, Some(new.alert.id));
    assert_eq!(new.alert.passed_on.as_ref().unwrap().writer.0, 0);

    let command = format!("lantern org following approve 0 {mended}");
    wait("the correction", || {
        (world
            .run("org --dir south following", &[])
            .contains(&command))
        .then_some(())
    });
    let stale = world.failure("org --dir south following approve 0", &[&flood]);
    assert!(stale.1.contains("has corrected that alert"), "{stale:?}");
    world.run("org --dir south following approve 0", &[&mended]);
    world.shows("cy", &["Inundación a las cinco"]);
    // Pages are read in order, so the private note has come and gone.
    for (client, copies) in [(&north.1, 2), (&south.1, 1)] {
        let sent: Value = client.get("alerts", &()).unwrap();
        assert_eq!(sent["alerts"].as_array().unwrap().len(), copies);
        assert_eq!(following(client).recent.len(), 1);
    }

    refuses_bad_input(&world, &north.1, &mended);
    world.run("org --dir north following end 0", &[]);
    wait("the leave", || {
        let listed: Value = desk.1.get("people/north", &()).unwrap();
        listed
            .to_string()
            .contains("\"opted_out\":true")
            .then_some(())
    });
    (phones.into_iter().chain([desk.0, north.0, south.0])).for_each(kill);
}

fn refuses_bad_input(world: &World, client: &Client, passed: &str) {
    let view = || {
        let mut it = following(client);
        // A desk's trouble comes and goes with the network.
        it.desks.iter_mut().for_each(|it| it.trouble = None);
        json!([it.desks, it.waiting, it.recent])
    };
    let (before, own) = (view(), world.run("org --dir north invite eve", &[]));
    let unused = world.run("org --dir first invite spare", &[]);
    let refused = |answer: Result<Value, ClientError>, words: &str| match answer {
        Err(ClientError::Problem(it)) if it.status < 500 && it.error.contains(words) => {}
        other => panic!("{words}: {other:?}"),
    };
    for (rule, words) in [
        (json!({"kinds": []}), "at least one kind"),
        (json!({"kinds": ["vote", "vote"]}), "each kind once"),
        (json!({"kinds": ["gossip"]}), "gossip"),
        (json!({"group": "Nobody"}), "Nobody"),
        (json!({"group": ""}), "group"),
        (json!({"per_hour": 0}), "from 1 to 500"),
        (json!({"per_hour": -1}), "per_hour"),
        (json!({"language_field": "Tongue"}), "Tongue"),
        (json!({"aprove": true}), "aprove"),
    ] {
        refused(client.put("following/0", &rule), words);
        let body = json!({"invitation": unused, "rule": rule});
        refused(client.post("following", &body), words);
    }
    for (body, words) in [
        (json!({}), "invitation"),
        (json!({"invitation": "hello"}), "no invitation"),
        (
            json!({"invitation": unused[..unused.len() - 9]}),
            "no invitation",
        ),
        (json!({"invitation": own}), "your own"),
    ] {
        refused(client.post("following", &body), words);
    }
    refused(client.put("following/2", &json!({})), "does not follow");
    refused(client.delete("following/2", &()), "does not follow");
    refused(client.delete("following/desk", &()), "desk");
    for act in ["approve", "drop"] {
        let post = |path: &str| client.post(&format!("following/{path}/{act}"), &());
        refused(post(&format!("0/alerts/{passed}")), "no longer waits");
        refused(post(&format!("2/alerts/{passed}")), "does not follow");
        refused(post("0/alerts/0123456789abcdef"), "no alert has that id");
        refused(post("0/alerts/latest"), "latest");
    }
    assert_eq!(view(), before);
}

#[test]
fn each_alert_is_passed_on_once_through_a_crash_a_locked_agent_and_a_restore() {
    let world = World::with_followers(Plan::small(2), &["north"]);
    let (desk, (north, client)) = (world.start("first", &[]).0, world.start("north", &[]));
    let phone = world.enrol("north", "ana");
    world.follow("north", &[]);
    is_followed(&client);
    world.run("org --dir north backup north.backup", &[]);
    let first = world.warn(&["--all", "One"]);
    kill(north);
    let locked = world.spawn("org --dir north run --locked --listen 127.0.0.1:0", &[]);
    world.warn(&["--all", "Two"]);
    wait("the unlocking", || {
        let output = world.attempt("org --dir north unlock", &[]);
        output.status.success().then_some(())
    });
    world.shows("ana", &["One", "Two"]);
    world.warn(&["--corrects", &first, "One again"]);
    world.shows("ana", &["One", "Two", "One again"]);
    kill(locked);

    world.warn(&["--corrects", &first, "One at last"]);
    world.run("org --dir spare restore north.backup", &[]);
    let (spare, client) = world.start("spare", &[]);
    problem(&client, Concern::NeedsReview);
    assert!(
        world
            .run("org --dir spare review", &[])
            .contains("lantern org following")
    );
    world.run("org --dir spare review --confirm", &[]);
    let have_gone = |count| {
        wait("the copies", || {
            let (recent, queued) = (following(&client).recent, status(&client).queued);
            let passed = recent.iter().filter(|it| it.fate == Fate::PassedOn);
            (passed.count() == count && queued == 0).then_some(())
        })
    };
    // The correction goes by itself. She may have stopped the other alert since the backup.
    have_gone(1);
    let held = wait("the other alert", || {
        following(&client)
            .waiting
            .pop()
            .filter(|it| it.hold.is_some())
    });
    assert_eq!((held.text.as_str(), held.hold), ("Two", Some(Hold::Review)));
    world.run(
        "org --dir spare following approve 0",
        &[&held.alert.to_string()],
    );
    have_gone(2);
    world.warn(&["--all", "Three"]);
    wait("the last", || {
        world
            .inbox("ana")
            .into_iter()
            .find(|it| it.alert.text == "Three")
    });
    world.shows("ana", &["One", "Two", "One again", "One at last", "Three"]);
    let standing = world
        .inbox("ana")
        .into_iter()
        .filter(|it| it.corrected_by.is_none());
    assert_eq!(standing.count(), 3);
    [desk, spare, phone].into_iter().for_each(kill);
}

#[test]
fn following_goes_through_the_proxy_and_says_when_it_is_cut_off_or_the_desk_is_revoked() {
    let world = World::with_followers(Plan::small(2), &["north"]);
    let relays = &world.cluster.federation().directory.relays;
    let port = |address: &str| address.rsplit(':').next().unwrap().parse::<u16>().unwrap();
    let links = Vec::from_iter(relays.iter().map(|it| port(&it.mesh_address)));
    let pages = Vec::from_iter(relays.iter().map(|it| port(&it.public_address)));
    let (proxy, may_read) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        Arc::new(AtomicBool::new(false)),
    );
    let (address, is_open) = (proxy.local_addr().unwrap().to_string(), may_read.clone());
    thread::spawn(move || {
        for client in proxy.incoming().flatten() {
            let allowed = match is_open.load(Ordering::Relaxed) {
                true => [&links[..], &pages].concat(),
                false => links.clone(),
            };
            thread::spawn(move || socks::serve(client, |port| allowed.contains(&port)));
        }
    });
    let (desk, desks_client) = world.start("first", &[]);
    let (north, client) = world.start("north", &["--proxy", &address]);
    healthy(&client);
    world.follow("north", &["--approve"]);
    warns_of(&client, Concern::Following, "cut off");
    // Neither a read nor her reply has gone round the proxy.
    assert_eq!(
        (following(&client).as_of_ms, status(&desks_client).enrolled),
        (None, 0)
    );
    let reply = following(&client).desks.remove(0).reply.unwrap();
    world.run("org --dir first accept", &[&reply]);
    world.warn(&["--all", "From a thief"]);
    may_read.store(true, Ordering::Relaxed);
    is_followed(&client);
    warns_of(&client, Concern::ToPassOn, "wait for you");

    world.run("fed revoke 0 --in 2 --yes", &[]);
    world.run("fed publish", &[]);
    warns_of(&client, Concern::Following, "no longer lists");
    let stopped = wait("the stop", || following(&client).recent.pop());
    assert_eq!(stopped.fate, Fate::Revoked);
    [desk, north].into_iter().for_each(kill);
}

#[test]
fn a_stolen_desks_alert_is_stopped_although_the_replacement_is_dated_before_it() {
    let world = World::with_followers(Plan::small(2), &["north"]);
    let (desk, (north, client)) = (world.start("first", &[]).0, world.start("north", &[]));
    world.follow("north", &["--approve"]);
    is_followed(&client);
    world.run("org --dir first backup desk.backup", &[]);
    world.run("org --dir next restore desk.backup --new-device", &[]);
    kill(north);
    world.warn(&["--all", "From a thief"]);
    // A change that is signed offline takes effect just after the version before it.
    world.run(
        "fed replace-organizer 0 next/request.json --offline --yes",
        &[],
    );
    world.run("fed publish", &[]);
    let (north, client) = world.start("north", &[]);
    let stopped = wait("the stop", || following(&client).recent.pop());
    assert_eq!(stopped.fate, Fate::Revoked);
    [desk, north].into_iter().for_each(kill);
}
