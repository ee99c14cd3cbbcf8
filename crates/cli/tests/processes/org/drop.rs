//! Joining and leaving with no code carried back.

use std::net::TcpListener;
use std::time::Duration;

use lantern_agent::http::Client;
use lantern_agent::{Concern, Doubt, Happened, KeyRequest, Question, Replies};
use lantern_cluster::Plan;
use lantern_notification::MemberCode;
use lantern_phone::{Phone, PostingState};
use lantern_protocol::reply_drop::{Batch, PATH, SEALED_BYTES};
use lantern_protocol::{OrganizerId, fresh};
use serde_json::{Value, json};

use super::world::{World, healthy, status, wait};
use crate::support::kill;

impl World {
    /// A phone that is not running posts only once, so the drops must be open by then.
    fn wait_for_relays(&self) {
        for relay in &self.cluster.federation().directory.relays {
            let mut client = lantern_phone::Client::new(relay, Duration::from_secs(30));
            wait("a relay's drop", || client.get(PATH).ok());
        }
    }

    fn slip(&self, id: &str) -> String {
        self.run("org invite --dir first", &[id])
    }

    fn post(&self, phone: &str, slip: &str) -> String {
        self.run(
            "member join --federation federation/directories --dir",
            &[phone, slip],
        )
    }
}

fn replies(client: &Client) -> Replies {
    client.get("replies", &()).unwrap()
}

fn happens(client: &Client, id: &str, what: Happened) {
    wait(&format!("{id}: {what:?}"), || {
        (replies(client).recent.into_iter()).find(|it| it.person.named.id == id && it.what == what)
    });
}

fn asked(client: &Client, id: &str, kind: Doubt) -> Question {
    wait(&format!("{id}: {kind:?}"), || {
        (replies(client).questions.into_iter())
            .find(|it| it.person.named.id == id && it.kind == kind)
    })
}

#[test]
fn a_member_joins_and_leaves_through_the_drop_whoever_is_offline() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, _) = world.start("first", &[]);
    let slip = world.slip("ana");
    let carried = world.slip("bo");
    kill(agent);
    let (by_hand, _) = world.join("bo", &carried);
    let reply = world.post("ana", &slip);
    let held = world
        .cluster
        .federation()
        .directory
        .relays
        .iter()
        .map(|relay| {
            let mut client = lantern_phone::Client::new(relay, Duration::from_secs(30));
            assert!(client.post(PATH, &[0; SEALED_BYTES + 1]).is_err());
            let all = Batch::decode(&client.get(PATH).unwrap()).unwrap();
            let later = client.get(&format!("{PATH}?after={}", all.mark)).unwrap();
            assert!(Batch::decode(&later).unwrap().replies.is_empty());
            all.replies.len()
        });
    assert_eq!(Vec::from_iter(held.filter(|it| *it > 0)), [1; 4]);

    let (agent, client) = world.start("first", &[]);
    happens(&client, "ana", Happened::Joined);
    let phone = world.spawn("member run --dir ana", &[]);
    world.run("org send --dir first --to ana welcome", &[]);
    world.shows("ana", &["welcome"]);
    kill(phone);
    let accept = |code: &str| world.run("org accept --dir first", &[code]);
    assert!(accept(&reply).starts_with("Enrolled ana"));
    assert!(accept(&reply).starts_with("Already enrolled"));

    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let set_proxy = |proxy| {
        let mut phone = Phone::open(&world.path("ana")).unwrap();
        phone.set_preferences(|it| it.proxy = proxy).unwrap();
        phone.postings().pop().map(|it| it.state)
    };
    set_proxy(Some(proxy.local_addr().unwrap().to_string()));
    std::thread::spawn(move || proxy.incoming().for_each(drop));
    let leave = world.run("member leave 0 --dir ana", &[]);
    assert_eq!(set_proxy(None), Some(PostingState::Waiting));
    let phone = world.spawn("member run --dir ana", &[]);
    happens(&client, "ana", Happened::Left);
    assert!(accept(&leave).starts_with("Opted out"));
    let Replies { questions, recent } = replies(&client);
    assert_eq!((questions.len(), recent.len()), (0, 2));
    [agent, phone, by_hand].into_iter().for_each(kill);
}

#[test]
fn a_second_answer_and_a_new_phone_wait_for_the_organizer() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, client) = world.start("first", &[]);
    let slip = world.slip("ana");
    world.post("stranger", &slip);
    world.run("member leave 0 --dir stranger", &[]);
    happens(&client, "ana", Happened::Left);
    let second = world.post("ana", &slip);
    assert_eq!(
        asked(&client, "ana", Doubt::AnsweredTwice).codes,
        [&*second]
    );
    let is_warned = || {
        status(&client)
            .warnings
            .iter()
            .any(|it| it.kind == Concern::Replies)
    };
    assert!(is_warned());
    world.run("org replies --dir first --dismiss", &[&second]);
    world.post("ana", &slip);

    world.post("bo", &world.slip("bo"));
    happens(&client, "bo", Happened::Joined);
    let new = world.post("new", &world.slip("bo"));
    assert_eq!(asked(&client, "bo", Doubt::NewPhone).codes, [&*new]);
    let old_phone = world.spawn("member run --dir bo", &[]);
    world.run("org send --dir first --to bo meanwhile", &[]);
    world.shows("bo", &["meanwhile"]);
    assert!(
        world
            .run("org accept --dir first", &[&new])
            .starts_with("Replaced")
    );
    assert!(!is_warned());
    [agent, old_phone].into_iter().for_each(kill);
}

/// Each relay has the later answer to one slip and lacks the owner's, so no order of fetching is right.
#[test]
fn of_two_answers_that_wait_in_the_drops_neither_is_enrolled_until_she_chooses() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, client) = world.start("first", &[]);
    let relays = &world.cluster.federation().directory.relays;
    let slips = Vec::from_iter(
        relays
            .iter()
            .map(|it| world.slip(&format!("flat{}", it.id.0))),
    );
    let device = status(&client).device;
    kill(agent);
    let mut owners = Vec::new();
    for (odd, slip) in relays.iter().zip(&slips) {
        for is_owner in [true, false] {
            let join = "member join --by-hand --federation federation/directories --dir";
            let code = world.run(join, &[&format!("{}-{is_owner}", odd.id.0), slip]);
            let reply = MemberCode::Reply(code.parse().unwrap());
            for relay in relays.iter().filter(|it| (it.id != odd.id) == is_owner) {
                let sealed = reply.seal(&device, &mut fresh::rng()).unwrap();
                let mut drop = lantern_phone::Client::new(relay, Duration::from_secs(30));
                drop.post(PATH, &sealed).unwrap();
            }
            owners.extend(is_owner.then_some(code));
        }
    }

    let (agent, client) = world.start("first", &[]);
    wait("a question for each slip", || {
        let Replies { questions, recent } = replies(&client);
        assert_eq!(recent, [], "the agent chose between two phones");
        let both = questions.iter().filter(|it| it.codes.len() == 2);
        (both.count() == slips.len()).then_some(())
    });
    for code in &owners {
        let said = world.run("org accept --dir first", &[code]);
        assert!(said.starts_with("Enrolled"), "{said}");
    }
    assert_eq!(status(&client).enrolled, slips.len() as u64);
    kill(agent);
}

/// The agent is off while she joins. Five of her six holders then fall silent, and the five that were
/// silent for her take a stranger's answer.
#[test]
fn five_silent_relays_stop_no_join_and_hide_no_earlier_answer() {
    let mut world = World::of(Plan {
        relays: 11,
        ..Plan::small(1)
    });
    let (agent, _) = world.start("first", &[]);
    let [anas, bos] = ["ana", "bo"].map(|id| world.slip(id));
    kill(agent);
    world.wait_for_relays();
    (0..5).for_each(|it| world.cluster.kill(it).unwrap());
    let hers = world.post("ana", &anas);
    let postings = Phone::open(&world.path("ana")).unwrap().postings();
    assert_eq!(postings[0].state, PostingState::Posted);
    (0..5).for_each(|it| world.cluster.start(it).unwrap());
    world.wait_for_relays();
    (5..10).for_each(|it| world.cluster.pause(it).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| world.post("stranger", &anas));
        world.post("bo", &bos);
    });

    let (agent, client) = world.start("first", &[]);
    happens(&client, "bo", Happened::Joined);
    assert!(
        asked(&client, "ana", Doubt::TwoPhones)
            .codes
            .contains(&hers)
    );
    assert_eq!(status(&client).enrolled, 1);
    kill(agent);
}

/// Her phone has never run, so it has heard nothing from this agent.
#[test]
fn a_reply_that_is_accepted_after_any_of_her_leave_codes_enrols_no_erased_keys() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, client) = world.start("first", &[]);
    let join = "member join --by-hand --federation federation/directories --dir ana";
    let answer = || world.run(join, &[&world.slip("ana")]);
    let accept = |code: &str| world.run("org accept --dir first", &[code]);
    accept(&answer());
    let second = answer();
    let mut phone = Phone::open(&world.path("ana")).unwrap();
    accept(&phone.leave(OrganizerId(0), None).unwrap()[0].code);
    assert!(accept(&second).starts_with("Opted out"));
    assert_eq!(status(&client).enrolled, 0);
    kill(agent);
}

#[test]
fn slips_outlast_a_new_key_and_a_restore_and_then_need_her_word() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, client) = world.start("first", &[]);
    let before_key = world.slip("ana");
    let made: KeyRequest =
        serde_json::from_str(&world.run("org new-key --json --dir first", &[])).unwrap();
    world.run("fed replace-organizer 0 first/request.json", &[]);
    world.run("fed publish", &[]);
    wait("the new key", || {
        status(&client)
            .problems
            .into_iter()
            .find(|it| it.text.contains("restart Lantern"))
    });
    kill(agent);
    let (agent, client) = world.start("first", &[]);
    assert_eq!(status(&client).device, made.key);
    // This phone knows only the first directory, and so only the old key.
    let stale = world.path("stale");
    lantern_protocol::DirectoryStore::new(&stale)
        .save(&world.cluster.federation().directory)
        .unwrap();
    let reply = world.run(
        "member join --dir ana --federation",
        &[stale.to_str().unwrap(), &before_key],
    );
    asked(&client, "ana", Doubt::OldSlip);
    assert!(
        world
            .run("org accept --dir first", &[&reply])
            .starts_with("Enrolled")
    );

    let before_backup = world.slip("bo");
    world.run("org backup saved --dir first", &[]);
    kill(agent);
    world.post("bo", &before_backup);
    world.run("org restore saved --dir second", &[]);
    let (agent, client) = world.start("second", &["--proxy", "none"]);
    let _: Value = client
        .post(
            "review",
            &json!({ "other_invitations": "keep", "other_alerts": "send" }),
        )
        .unwrap();
    asked(&client, "bo", Doubt::OldSlip);
    healthy(&client);
    world.post("cy", &world.run("org invite cy --dir second", &[]));
    happens(&client, "cy", Happened::Joined);
    assert_eq!(status(&client).enrolled, 2);
    kill(agent);
}

#[test]
fn a_run_that_stops_once_it_is_current_posts_what_waits() {
    let world = World::new();
    world.wait_for_relays();
    let (agent, client) = world.start("first", &[]);
    world.post("ana", &world.slip("ana"));
    happens(&client, "ana", Happened::Joined);
    let phone = || Phone::open(&world.path("ana")).unwrap();
    phone().leave(OrganizerId(0), None).unwrap();
    let state = || phone().postings().pop().unwrap().state;
    assert_eq!(state(), PostingState::Waiting);
    // Whether it ends current or cut off does not matter here.
    let mut once = world.command("member run --once --dir ana", &[]);
    once.output().unwrap();
    assert_eq!(state(), PostingState::Posted);
    happens(&client, "ana", Happened::Left);
    kill(agent);
}
