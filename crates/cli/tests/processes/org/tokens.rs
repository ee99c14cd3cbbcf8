//! Scripts' tokens do what they are for and nothing else, and one that is revoked stays revoked.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Output;

use lantern_agent::http::{Client, Endpoint, Server};
use lantern_agent::{Agent, Concern, Lock};
use serde_json::{Value, json};

use super::world::{LIMIT, World, healthy, problem, status, wait};
use crate::support::{PASSPHRASE, assert_fails, kill, printed};

const WEATHER: &str = "add-sender weather --group north --kind safety";

impl World {
    fn tokens(&self, line: &str) -> String {
        let printed = self.run(&format!("org --dir first tokens {line}"), &[]);
        printed.trim().into()
    }

    fn endpoint(&self) -> Endpoint {
        serde_json::from_slice(&std::fs::read(self.path("first/endpoint.json")).unwrap()).unwrap()
    }

    /// The status, and the whole answer.
    fn ask(&self, token: &str, request: &str, body: &Value) -> (u16, String) {
        let (url, body) = (self.endpoint().url, body.to_string());
        let host = url.trim_start_matches("http://");
        let mut socket = TcpStream::connect(host).unwrap();
        socket.set_read_timeout(Some(LIMIT)).unwrap();
        let request = format!(
            "{request} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\nconnection: close\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        socket.write_all(request.as_bytes()).unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        (answer[9..12].parse().unwrap(), answer)
    }

    /// `lantern org`, with no way into the agent's folder.
    fn script(&self, token: &str, line: &str) -> Output {
        let mut command = self.command(&format!("org --dir nowhere {line}"), &[]);
        command.env("LANTERN_URL", self.endpoint().url);
        command.env("LANTERN_TOKEN", token).output().unwrap()
    }

    fn scripts_alert(&self, token: &str, line: &str) -> String {
        let accepted = printed(self.script(token, &format!("send --json {line}")));
        let accepted: Value = serde_json::from_str(&accepted).unwrap();
        accepted["alert"].as_str().unwrap().into()
    }
}

fn add_people(owner: &Client) {
    let ana = json!({"id": "ana", "name": "Ana Ruiz", "groups": ["north", "strikers"],
        "fields": {"Language": "es", "Flat": "3B"}});
    let people = json!([ana, {"id": "bo", "name": "Bo Lind", "groups": ["south"]}]);
    owner.post::<Value>("people", &people).unwrap();
}

/// Every path that the agent's port serves, as its routers print them.
fn paths(world: &World) -> BTreeSet<String> {
    let printed = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (dir, lock) = (world.path("first"), Lock::passphrase(PASSPHRASE));
        let agent = Agent::start(&dir, &lock, Default::default()).await.unwrap();
        let server = Server::bind(&dir, ([127, 0, 0, 1], 0).into()).await;
        let printed = format!("{:?}", lantern_console::router(&agent, &server.unwrap()));
        agent.stop().await;
        printed
    });
    // The console mounts all of `/v1` again, but for unlocking.
    let under =
        |it: &str| (it.strip_prefix("/console/").or(it.strip_prefix("/v1/"))).map(String::from);
    let paths = printed.split('"').filter_map(under);
    (paths
        .filter(|it| !it.contains("{*"))
        .chain(["unlock".into()]))
    .collect()
}

#[test]
fn every_route_is_closed_to_a_script_but_those_of_its_kind() {
    let world = World::new();
    let paths = paths(&world);
    assert!(
        paths.len() > 40 && paths.contains("imports/preview"),
        "{paths:?}"
    );
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    add_people(&owner);
    let sender = world.tokens(&format!("{WEATHER} --per-hour 5"));
    let keeper = world.tokens("add-roster list");
    let open = |token: &str| {
        let mut open = Vec::new();
        for path in &paths {
            for method in ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE"] {
                let filled = path.replace(['{', '}'], "");
                let ask = |root| {
                    world
                        .ask(token, &format!("{method} {root}/{filled}"), &json!(0))
                        .0
                };
                let is_a_way_in = ["login", "logout", "unlock"].contains(&&**path);
                assert!(is_a_way_in || ask("/console") == 401, "{method} {path}");
                match ask("/v1") {
                    403 => {}
                    401 => panic!("{method} {path} does not know the token"),
                    _ => open.push(format!("{method} {path}")),
                }
            }
        }
        open.join(", ")
    };
    assert_eq!(
        open(&sender),
        "POST alerts, GET alerts/{id}, POST alerts/{id}/cancel"
    );
    assert_eq!(
        open(&keeper),
        "POST cut-offs, GET fields, GET fields/{name}, GET groups, POST imports, POST imports/preview, \
         POST lookups, POST opt-outs, GET people, POST people, DELETE people, GET people/{id}, \
         GET people/{id}/sharers"
    );

    let listed = world.tokens("--json");
    let send = |change: Value| {
        let mut may = json!({"groups": ["north"], "kinds": ["vote"], "per_hour": 1});
        (may.as_object_mut().unwrap()).extend(change.as_object().unwrap().clone());
        json!({"name": "new", "may": {"send": may}})
    };
    let bad = [
        (
            "POST /v1/tokens",
            json!({"name": " ", "may": "roster"}),
            422,
            "name",
        ),
        (
            "POST /v1/tokens",
            json!({"name": "LIST", "may": "roster"}),
            409,
            "is taken",
        ),
        (
            "POST /v1/tokens",
            json!({"name": "new", "may": "all"}),
            422,
            "roster",
        ),
        (
            "POST /v1/tokens",
            send(json!({"groups": []})),
            422,
            "to whom",
        ),
        (
            "POST /v1/tokens",
            send(json!({"groups": ["nrth"]})),
            404,
            "nrth",
        ),
        (
            "POST /v1/tokens",
            send(json!({"kinds": []})),
            422,
            "which kinds",
        ),
        (
            "POST /v1/tokens",
            send(json!({"per_hour": 0})),
            422,
            "from 1 to 1000",
        ),
        (
            "POST /v1/tokens",
            send(json!({"per_hour": 1001})),
            422,
            "from 1 to 1000",
        ),
        (
            "POST /v1/tokens",
            send(json!({"texts_by": "Tongue"})),
            422,
            "Tongue",
        ),
        (
            "POST /v1/tokens",
            send(json!({"merge": true})),
            422,
            "unknown field",
        ),
        (
            "POST /v1/tokens/renew",
            json!({"name": "new"}),
            422,
            "no token",
        ),
        ("DELETE /v1/tokens", json!(["list", "new"]), 422, "no token"),
        (
            "POST /v1/logins",
            json!({"name": "x (script)", "passphrase": PASSPHRASE}),
            422,
            "end in",
        ),
    ];
    for (request, body, status, words) in bad {
        let answer = world.ask(&world.endpoint().token, request, &body);
        assert!(
            answer.0 == status && answer.1.contains(words),
            "{body}: {answer:?}"
        );
    }
    assert_eq!(world.tokens("--json"), listed);
    assert!(!listed.contains(&sender[8..]) && !listed.contains(&keeper[8..]));
    assert_eq!(world.ask(&sender[..40], "GET /v1/people", &json!(0)).0, 401);
    kill(agent);
}

#[test]
fn a_sender_reaches_only_its_groups_at_its_rate_and_learns_nothing_of_the_roster() {
    let world = World::new();
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    add_people(&owner);
    let phone = world.enrol("first", "ana");
    let token = world.tokens(&format!("{WEATHER} --per-hour 2 --texts-by language"));
    let hers = json!({"key": "k", "to": {"people": ["ana"]}, "text": "Hi {{name}}", "merge": true});
    let hers = owner.post::<Value>("alerts", &hers).unwrap()["alert"].take();
    let post = |change: &Value| {
        let mut draft = json!({"to": {"group": "north"}, "text": "no"});
        (draft.as_object_mut().unwrap()).extend(change.as_object().unwrap().clone());
        let (status, answer) = world.ask(&token, "POST /v1/alerts", &draft);
        (status, answer.split_once("\r\n\r\n").unwrap().1.to_owned())
    };

    // A right guess at the roster gets the same answer as a wrong one.
    let mix = |part: &str, value: Value| json!({"to": {"mix": {"groups": ["north"], part: value}}});
    let texts = json!({"field": "?", "variants": [{"values": ["3B"], "text": "x"}]});
    let guesses = [
        (json!({"to": {"group": "?"}}), "strikers"),
        (json!({"to": {"people": ["?"]}}), "ana"),
        (mix("groups", json!(["north", "?"])), "south"),
        (mix("people", json!(["?"])), "ana"),
        (mix("except_people", json!(["?"])), "ana"),
        (mix("except_groups", json!(["?"])), "strikers"),
        (
            mix("only", json!([{"field": "Flat", "values": ["?"]}])),
            "3B",
        ),
        (json!({"texts": texts}), "Flat"),
        (json!({"merge": true, "text": "{{?}}"}), "Flat"),
    ];
    for (draft, right) in guesses {
        let [right, wrong] = [right, "zzz"].map(|guess| {
            let filled = draft.to_string().replace('?', guess);
            let (status, answer) = post(&serde_json::from_str(&filled).unwrap());
            (status, answer.replace(guess, "?"))
        });
        assert!(right.0 == 403 && right == wrong, "{draft}: {right:?}");
    }
    for change in [
        json!({"to": "everyone"}),
        mix("everyone", json!(true)),
        json!({"to": {"recipients_of": hers}}),
        json!({"kind": "eviction"}),
        json!({"confirm": "00"}),
        json!({"pass_on": true}),
        json!({"send_in_ms": 60_000}),
    ] {
        assert_eq!(post(&change).0, 403, "{change}");
    }
    assert_eq!(post(&json!({"corrects": hers})).0, 404);
    for command in ["sent", "cancel"] {
        let line = format!("{command} {}", hers.as_str().unwrap());
        assert_fails(world.script(&token, &line), "no alert has that id");
    }

    let storm =
        "--group north --key k --text-for Language=es Tormenta --text-for Language=fr Orage Storm";
    let first = world.scripts_alert(&token, storm);
    assert_eq!(world.scripts_alert(&token, storm), first);
    world.shows("ana", &["Hi Ana Ruiz", "Tormenta"]);
    let seen: Value = serde_json::from_str(&printed(
        world.script(&token, &format!("sent --json {first}")),
    ))
    .unwrap();
    assert_eq!([&seen["readers"], &seen["missing"]], [&json!([]); 2]);
    assert_eq!(seen["sent_by"], "weather (script)");

    // Its group keeps it under a new name, and a restart gives it no more room.
    world.run("org --dir first rename group north upper", &[]);
    let second = world.scripts_alert(&token, "--group upper {{name}}");
    kill(agent);
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    let draft = json!({"to": {"group": "upper"}, "text": "no"});
    let (status, answer) = world.ask(&token, "POST /v1/alerts", &draft);
    assert!(
        status == 429 && answer.contains("retry-after: 3"),
        "{answer}"
    );
    assert_eq!(
        world.script(&token, "send --group upper no").status.code(),
        Some(3)
    );
    world.shows("ana", &["Hi Ana Ruiz", "Tormenta", "{{name}}"]);

    // Corrections have a rate of their own, and never undo a person's.
    world.run("org --dir first send --corrects", &[&second, "Hers"]);
    let line = format!("send --corrects {second} no");
    assert_fails(world.script(&token, &line), "no alert has that id");
    let undo = json!({"corrects": second, "to": {"recipients_of": second}});
    assert_eq!(post(&undo).0, 403);
    let mut last = first;
    for text in ["Gale", "Calm"] {
        last = world.scripts_alert(&token, &format!("--corrects {last} {text}"));
        wait("the correction", || {
            let inbox = world.run("member inbox --dir ana", &[]);
            inbox.contains(text).then_some(())
        });
    }
    let line = format!("send --corrects {last} no");
    assert_fails(world.script(&token, &line), "try again in");
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn a_keeper_changes_the_roster_and_neither_reads_nor_rewords_an_alert() {
    let world = World::new();
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    add_people(&owner);
    let phone = world.enrol("first", "ana");
    let token = world.tokens("add-roster list");
    let line = "org --dir first send --group strikers --at 1h --merge Hush{{Flat}}";
    world.run(line, &[]);
    let list = "id,name,groups\nana,Ana Ruiz,north\nbo,Bo Lind,south\n";
    std::fs::write(world.path("list.csv"), list).unwrap();

    let hers = world.attempt("org --dir first import list.csv --json", &[]);
    let its = world.script(&token, "import list.csv --json");
    let ana = json!([{"id": "ana", "name": "Ana Ruiz", "fields": {"Flat": "any words"}}]);
    let posted = world.ask(&token, "POST /v1/people", &ana).1;
    let all = |it: Output| String::from_utf8([it.stdout, it.stderr].concat()).unwrap();
    assert!(all(hers).contains("Hush"));
    for answer in [all(its), posted] {
        assert!(
            answer.contains("scheduled alert names") && !answer.contains("Hush"),
            "{answer}"
        );
    }
    let request = "POST /v1/people?answers=%5B%7B%22take_new%22:true%7D%5D";
    assert_eq!(world.ask(&token, request, &ana).0, 403);
    let rewording = world.script(&token, "import list.csv --left --new-values");
    assert_fails(rewording, "may not give unsent alerts new values");
    printed(world.script(&token, "import list.csv --left"));
    printed(world.script(&token, "remove bo"));
    let groups: Value = owner.get("groups", &()).unwrap();
    assert_eq!(
        groups,
        json!([{"name": "north", "people": 1, "enrolled": 1}])
    );
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn a_token_outlasts_restarts_and_no_earlier_state_brings_a_revoked_one_back() {
    let world = World::new();
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    add_people(&owner);
    let [kept, revoked] = ["kept", "revoked"].map(|it| world.tokens(&format!("add-roster {it}")));
    let reads = |token: &String| world.ask(token, "GET /v1/people", &json!(0)).0;
    world.run("org --dir first backup backup", &[]);
    kill(agent);
    let put_back = world.snapshot("first");

    let (agent, owner) = world.start("first", &["--locked"]);
    let unlock = json!({"passphrase": PASSPHRASE});
    assert_eq!(reads(&kept), 423);
    assert_eq!(world.ask(&kept, "POST /v1/unlock", &unlock).0, 423);
    world.run("org --dir first unlock", &[]);
    healthy(&owner);
    world.tokens("revoke revoked");
    assert_eq!([&kept, &revoked].map(reads), [200, 401]);
    // Relays have the store's new mark once they have saved an offer that was made after it.
    let phone = world.enrol("first", "ana");
    world.run("org --dir first send --all --wait marked", &[]);
    [agent, phone].into_iter().for_each(kill);

    let restore = || {
        std::fs::remove_dir_all(world.path("first")).unwrap();
        world.run("org --dir first restore backup", &[]);
    };
    for go_back in [&put_back as &dyn Fn(), &restore] {
        go_back();
        let (agent, owner) = world.start("first", &[]);
        assert!(matches!(reads(&revoked), 401 | 503));
        problem(&owner, Concern::NeedsReview);
        assert_fails(
            world.attempt("org --dir first tokens renew kept", &[]),
            "reviewed",
        );
        world.run("org --dir first review --confirm", &[]);
        assert_eq!([&kept, &revoked].map(reads), [401, 401]);
        assert!((status(&owner).warnings.iter()).any(|it| it.kind == Concern::Tokens));
        let renewed = ["kept", "revoked"].map(|it| world.tokens(&format!("renew {it}")));
        healthy(&owner);
        assert_eq!([&kept, &revoked, &renewed[0]].map(reads), [401, 401, 200]);
        kill(agent);
    }
}

#[test]
fn a_sender_cancels_its_own_alert_and_what_it_leaves_unsent_waits_for_the_owner() {
    let mut world = World::new();
    let (agent, owner) = world.start("first", &[]);
    healthy(&owner);
    add_people(&owner);
    kill(world.enrol("first", "ana"));
    let token = world.tokens(&format!("{WEATHER} --per-hour 5"));
    wait("the relays' say on the store", || {
        let (status, _) = world.ask(&token, "GET /v1/alerts/0123456789abcdef", &json!(0));
        (status == 404).then_some(())
    });
    let relays = world.cluster.federation().directory.relays.len();
    (0..relays).for_each(|it| world.cluster.kill(it).unwrap());
    let [cancelled, left] =
        ["one", "two"].map(|it| world.scripts_alert(&token, &format!("--group north {it}")));
    printed(world.script(&token, &format!("cancel {cancelled}")));
    let waits = |owner: &Client| {
        let status: Value = owner.get(&format!("alerts/{left}"), &()).unwrap();
        status["login_removed"] == true
    };

    // A later token of the same name cannot correct it, which would be marked too.
    let desk = "add-sender desk --all --kind safety --per-hour 5";
    let marker = world.tokens(&format!("{desk} --pass-on --texts-by Tongue"));
    let marked = world.scripts_alert(&marker, "--all --pass-on --text-for Tongue=es Sal Leave");
    world.tokens("revoke desk");
    let line = format!("send --corrects {marked} Stay");
    assert_fails(
        world.script(&world.tokens(desk), &line),
        "no alert has that id",
    );

    // Neither a login's removal nor a restart takes it for an orphan.
    let login = json!({"name": "Bo", "passphrase": PASSPHRASE});
    owner.post::<Value>("logins", &login).unwrap();
    owner.delete::<Value>("logins", &["Bo"]).unwrap();
    kill(agent);
    let (agent, owner) = world.start("first", &[]);
    assert!(!waits(&owner));
    let line = format!("cancel {left}");
    assert_fails(world.script(&token, &line), "too few relays");
    world.tokens("revoke weather");
    assert!(waits(&owner));
    assert_fails(world.script(&token, &line), "revoked");
    kill(agent);
}
