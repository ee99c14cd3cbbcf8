//! A member's phone on a cluster of real processes, through the command line.

mod pace;
mod people;
mod subscribed;
mod upgrade;

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use lantern_cluster::{Cluster, Plan};
use lantern_phone::{Client, Phone};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{LANTERN, assert_fails, command, create_agent, printed, within};

const TIMEOUT: Duration = Duration::from_secs(90);

/// A small cluster, with running agents in the folders `org0`, `org1` and so on.
struct World {
    cluster: Cluster,
    root: TempDir,
    agents: Vec<Child>,
}

/// `lantern member run`, and the events that it prints.
struct Running {
    process: Child,
    events: Receiver<Value>,
}

impl World {
    fn new(organizers: usize) -> Self {
        Self::of(Plan::small(organizers))
    }

    fn of(plan: Plan) -> Self {
        let (root, organizers) = (crate::support::folder(), plan.lanes.len());
        let mut cluster = Cluster::found(LANTERN, root.path(), plan).unwrap();
        cluster.start_all().unwrap();
        let mut world = Self {
            cluster,
            root,
            agents: Vec::new(),
        };
        for index in 0..organizers {
            let dir = world.root.path().join(format!("org{index}"));
            create_agent(&world.cluster, index, &dir);
            let mut run = command(
                &world.root,
                &format!("org run --listen 127.0.0.1:0 --dir org{index}"),
            );
            world
                .agents
                .push(world.cluster.spawn(run.stdout(Stdio::null())).unwrap());
        }
        let offers = |index| {
            world
                .attempt(&format!("org status --dir org{index}"))
                .status
                .success()
        };
        within(TIMEOUT, || (0..organizers).all(offers).then_some(()))
            .expect("an agent did not start");
        world
    }

    fn attempt(&self, line: &str) -> Output {
        command(&self.root, line).output().unwrap()
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        printed(self.attempt(line))
    }

    fn enrol(&self, organizer: &str, person: &str, phone: &str) {
        let invitation = self.run(&format!("org invite --dir {organizer} {person}"));
        let is_light = self.cluster.federation().directory.layout.is_some();
        let way = if is_light { "--light-reads" } else { "" };
        let reply = self.run(&format!(
            "member join --by-hand {way} --federation directories --dir {phone} --someone-else {invitation}"
        ));
        self.run(&format!("org accept --dir {organizer} {reply}"));
    }

    fn start(&self, arguments: &str) -> Running {
        let mut command = command(&self.root, &format!("member run --json --dir {arguments}"));
        command.env("SSL_CERT_FILE", "authority.pem");
        self.follow(command)
    }

    fn follow(&self, mut command: Command) -> Running {
        let mut process = self.cluster.spawn(command.stdout(Stdio::piped())).unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let (sender, events) = mpsc::channel();
        thread::spawn(move || {
            let mut events = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
            events.try_for_each(|event| sender.send(event))
        });
        Running { process, events }
    }

    fn texts(&self, phone: &str) -> Vec<String> {
        let inbox = Phone::open(&self.root.path().join(phone)).unwrap().inbox();
        inbox
            .into_iter()
            .rev()
            .map(|entry| entry.alert.text)
            .collect()
    }

    fn replicas(&self, phone: &str) -> Vec<usize> {
        let bucket = Phone::open(&self.root.path().join(phone))
            .unwrap()
            .status()
            .bucket;
        let directory = &self.cluster.federation().directory;
        let replicas = directory.replicas(directory.settings.shard_of(bucket).unwrap());
        replicas.iter().map(|id| id.0.into()).collect()
    }

    /// A front for one relay, as odd as caches come: under a path, on HTTP/1.0, with early hints, and
    /// with a certificate that only this machine trusts. It alters the first page that it passes on.
    fn unreliable_cache(&self, relay: usize) -> String {
        let mut relay = Client::new(&self.cluster.federation().directory.relays[relay], TIMEOUT);
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(self.root.path().join("authority.pem"), made.cert.pem()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let tls = rustls::ServerConfig::builder_with_provider(provider.into());
        let tls = tls
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth();
        let tls = tls.with_single_cert(vec![made.cert.into()], made.signing_key.into());
        let (tls, listener) = (
            Arc::new(tls.unwrap()),
            TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let url = format!("https://{}/lantern/", listener.local_addr().unwrap());
        let mut altered = false;
        let mut answer = move |socket| {
            let tls = rustls::ServerConnection::new(tls.clone()).ok()?;
            let mut phone = BufReader::new(rustls::StreamOwned::new(tls, socket));
            let request = phone.by_ref().lines().next()?.ok()?;
            let path = request.split(' ').nth(1)?.strip_prefix("/lantern")?;
            let mut body = Vec::from(relay.get(path).ok()?);
            if path.contains("/pages/") && !std::mem::replace(&mut altered, true) {
                body[100] ^= 1;
            }
            let heads = b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.0 200 OK\r\n\r\n";
            phone
                .get_mut()
                .write_all(&[&heads[..], &body].concat())
                .ok()
        };
        thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = answer(it)));
        url
    }
}

/// A SOCKS5 proxy for IPv4 addresses, which passes connections on from now on.
fn serve_as_proxy(listener: TcpListener) {
    let carry = |mut phone: TcpStream| -> io::Result<u64> {
        let mut request = [0; 10];
        phone.read_exact(&mut request[..3])?;
        phone.write_all(&[5, 0])?;
        phone.read_exact(&mut request)?;
        let port = u16::from_be_bytes([request[8], request[9]]);
        let mut relay = TcpStream::connect((
            Ipv4Addr::new(request[4], request[5], request[6], request[7]),
            port,
        ))?;
        phone.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
        let (mut from, mut to) = (phone.try_clone()?, relay.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        io::copy(&mut relay, &mut phone)
    };
    let accept = move |phone| drop(thread::spawn(move || carry(phone)));
    thread::spawn(move || listener.incoming().flatten().for_each(accept));
}

impl Running {
    fn next(&self, kind: &str) -> Value {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let event = self
                .events
                .recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let event = event.unwrap_or_else(|_| panic!("no {kind} event came"));
            if event["event"] == kind {
                return event;
            }
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_member_has_two_organizers_blocks_one_and_replaces_her_phone() {
    let world = World::new(2);
    world.enrol("org0", "ada", "phone");
    assert_eq!(
        world.attempt("member status --dir phone").status.code(),
        Some(3)
    );
    let first = world.run("org send --dir org0 --json --wait --to ada --kind vote Monday\x1b[2J");
    let phone = world.start("phone");
    assert_eq!(phone.next("alert")["organizer_name"], "Organizer 0");
    let second_run = world.attempt("member run --dir phone");
    assert!(String::from_utf8_lossy(&second_run.stderr).contains("already running"));

    world.enrol("org1", "ada", "phone");
    world.run("org send --dir org1 --to ada Welcome");
    assert_eq!(phone.next("alert")["organizer_name"], "Organizer 1");
    world.run("member block --dir phone 1");
    world.run("org send --dir org1 --wait --to ada Unwanted");
    let id = world.run("member inbox --json --dir phone");
    let id = serde_json::from_str::<Value>(&id).unwrap()[1]["id"]
        .as_str()
        .unwrap()
        .to_owned();
    assert!(first.contains(&id));
    world.run(&format!("org send --dir org0 --corrects {id} Tuesday"));
    assert_eq!(phone.next("alert")["text"], "Tuesday");
    let inbox = world.run("member inbox --dir phone");
    assert!(
        inbox.contains("[CORRECTED LATER] Vote alert from Organizer 0 (verified)"),
        "{inbox}"
    );
    assert!(!inbox.contains('\x1b'));
    assert!(
        world
            .run("member status --dir phone")
            .contains("Organizer 1 (blocked)")
    );
    let blocked = || world.run("member inbox --blocked --dir phone");
    within(TIMEOUT, || blocked().contains("| Unwanted").then_some(())).expect("it is kept");
    assert!(!world.run("member inbox --dir phone").contains("Unwanted"));
    assert_eq!(
        world.run("member delete --blocked --dir phone"),
        "Deleted: 1."
    );
    drop(phone);

    world.enrol("org0", "ada", "new-phone");
    world.run("org send --dir org0 --wait --to ada Replaced");
    assert_eq!(world.start("new-phone").next("alert")["text"], "Replaced");
    world.run("member run --once --dir phone");
    assert_eq!(
        world.texts("phone"),
        ["Monday\x1b[2J", "Welcome", "Tuesday"]
    );
}

#[test]
fn every_way_of_reading_survives_two_bad_replicas_and_being_cut_off_shows() {
    survive_two_bad_replicas(World::new(1), |way| !way.contains("light"));
}

#[test]
fn so_does_each_at_the_light_pace() {
    survive_two_bad_replicas(World::of(Plan::small(1).light()), |way| {
        !way.contains("cache")
    });
}

fn survive_two_bad_replicas(mut world: World, has_way: fn(&&str) -> bool) {
    world.enrol("org0", "ada", "phone");
    let replicas = world.replicas("phone");
    let cache = format!("phone --cache {}", world.unreliable_cache(replicas[4]));
    world.cluster.kill(replicas[1]).unwrap();
    world.cluster.pause(replicas[2]).unwrap();

    let ways = [
        "phone --reads doze --wake-every 2",
        "phone --reads light",
        "phone --reads light-doze --wake-every 2",
        &cache,
    ];
    let (mut sent, mut last) = (Vec::new(), Value::Null);
    for way in ways.into_iter().filter(has_way).chain(["phone"]) {
        let phone = world.start(way);
        if way == cache {
            assert_eq!(phone.next("switched")["lie"], true);
        }
        sent.push(format!("Alert-{}", sent.len()));
        world.run(&format!(
            "org send --dir org0 --to ada {}",
            sent[sent.len() - 1]
        ));
        // The last run was killed as it announced its alert. That one alone may come again, once and
        // as itself.
        let first = phone.next("alert");
        let is_same = |field: &&str| first[field] == last[field];
        last = match ["organizer", "enrolment", "id", "text"].iter().all(is_same) {
            true => phone.next("alert"),
            false => first,
        };
        assert_eq!(last["text"], sent[sent.len() - 1], "{way}");
    }
    assert_eq!(world.texts("phone"), sent);

    let phone = world.start("phone");
    phone.next("current");
    for relay in [0, 3, 4] {
        world.cluster.kill(replicas[relay]).unwrap();
    }
    phone.next("cut_off");
    let status = world.attempt("member status --dir phone");
    assert_eq!(status.status.code(), Some(3));
    assert!(status.stdout.starts_with(b"CUT OFF"));
}

#[test]
fn two_people_share_a_phone_until_one_is_removed_and_the_other_leaves() {
    let world = World::new(1);
    let people = "id,name,Hearing\nada,Ada Obi,Monday\nben,Ben Obi,Friday\n";
    fs::write(world.root.path().join("people.csv"), people).unwrap();
    world.run("org import --dir org0 people.csv");
    let invitation = world.run("org invite --dir org0 ada");
    let join = format!("member join --by-hand --federation directories --dir phone {invitation}");
    let reply = world.run(&join);
    let phone = world.start("phone");
    phone.next("current");
    let status = world.attempt("member status --dir phone");
    assert_eq!(status.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&status.stdout).contains("NOT YET ENROLLED"));

    assert_eq!(world.run(&join), reply);
    world.run(&format!("org accept --dir org0 {reply}"));
    assert_eq!(phone.next("enrolment")["person"], "Ada Obi");
    world.enrol("org0", "ben", "phone");
    assert_eq!(phone.next("enrolment")["person"], "Ben Obi");
    world.run("member status --dir phone");
    world.run("member set --dir phone --mute vote");
    world.run("org send --dir org0 --all --kind vote --merge On-{{Hearing}}");
    let mut shown = [(); 2].map(|()| phone.next("alert"));
    shown.sort_by_key(|alert| alert["enrolment"].as_u64());
    let said = |alert: &Value| format!("{} {} {}", alert["person"], alert["text"], alert["silent"]);
    assert_eq!(
        shown.each_ref().map(said),
        [
            r#""Ada Obi" "On-Monday" true"#,
            r#""Ben Obi" "On-Friday" true"#
        ]
    );
    assert!(
        world
            .run("member inbox --dir phone")
            .contains("(verified) for Ben Obi")
    );

    for unnamed in ["leave 0", "block 0", "unblock 0", "delete --all"] {
        let refused = world.attempt(&format!("member {unnamed} --dir phone"));
        assert_fails(
            refused,
            "--enrolment 1 for Ada Obi, --enrolment 2 for Ben Obi",
        );
    }
    world.run("org send --dir org0 --to ben His");
    phone.next("alert");
    world.run("member block 0 --everyone --dir phone");
    world.run("member unblock 0 --enrolment 2 --dir phone");
    let current =
        || Some(world.attempt("member status --dir phone")).filter(|it| it.status.success());
    let status = printed(within(TIMEOUT, current).unwrap());
    assert!(status.contains("is blocked for Ada Obi") && !status.contains("blocked for Ben"));
    world.run("member unblock 0 --enrolment 1 --dir phone");

    world.run("org remove --dir org0 ada");
    assert_eq!(phone.next("enrolment")["state"], "removed");
    let code = world.run("member leave --dir phone 0 --enrolment 2");
    let status = world.attempt("member status --dir phone");
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(
        said.contains("NO LONGER ENROLLED") && said.contains(&code),
        "{said}"
    );
    assert_eq!(status.status.code(), Some(3));
    world.run(&format!("org accept --dir org0 {code}"));
    assert!(world.run("org people --dir org0").contains("opted out"));

    let id = shown[0]["id"].as_str().unwrap();
    let delete = format!("member delete --dir phone {id}");
    assert!(!world.attempt(&delete).status.success());
    assert_eq!(world.run(&format!("{delete}-2")), "Deleted: 1.");
    assert_eq!(
        world.run("member delete --all --enrolment 2 --dir phone"),
        "Deleted: 1."
    );
    assert_eq!(world.texts("phone"), ["On-Monday"]);
    assert_eq!(world.run(&delete), "Deleted: 1.");
    drop(phone);
    world.run("member run --once --dir phone");
    assert!(world.texts("phone").is_empty());
}

#[test]
fn a_proxy_that_is_set_during_a_run_is_never_gone_round() {
    let world = World::of(Plan::small(1).light());
    world.enrol("org0", "ada", "phone");
    let phone = world.start("phone --reads light");
    phone.next("current");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    world.run(&format!(
        "member set --dir phone --proxy {}",
        proxy.local_addr().unwrap()
    ));
    phone.next("switched");
    world.run("org send --dir org0 --wait --to ada Hello");
    phone.next("cut_off");
    assert!(world.texts("phone").is_empty());
    serve_as_proxy(proxy);
    assert_eq!(phone.next("alert")["text"], "Hello");
}

#[test]
fn a_run_outlasts_a_disk_that_takes_nothing_and_stores_its_alerts_afterwards() {
    let world = World::new(1);
    world.enrol("org0", "ada", "phone");
    // With that signal ignored, a write past the limit on a file's size fails.
    let mut shell = Command::new("sh");
    let script = r#"trap "" XFSZ; exec "$0" member run --json --dir phone"#;
    (shell.args(["-c", script, LANTERN])).current_dir(&world.root);
    let phone = world.follow(shell);
    let limit = |bytes: &str| {
        let options = [
            format!("--pid={}", phone.process.id()),
            format!("--fsize={bytes}:"),
        ];
        printed(Command::new("prlimit").args(options).output().unwrap())
    };
    phone.next("current");
    limit("0");
    let published_ms = ["First", "Second"].map(|text| {
        world.run(&format!("org send --dir org0 --to ada {text}"));
        let alert = phone.next("alert");
        assert_eq!(alert["text"], text);
        alert["published_ms"].as_u64().unwrap()
    });
    assert!(world.texts("phone").is_empty());
    let status = world.attempt("member status --json --dir phone").stdout;
    let status: Value = serde_json::from_slice(&status).unwrap();
    let as_of_ms = status["as_of_ms"].as_u64().unwrap();
    assert!(
        as_of_ms < published_ms[0],
        "an empty inbox is called current"
    );
    world.run("member set --dir phone --mute vote");
    phone.next("page");
    limit("unlimited");
    phone.next("stored");
    assert_eq!(world.texts("phone"), ["First", "Second"]);
    assert!(world.run("member set --dir phone").contains("vote"));
}

#[test]
fn bad_input_is_refused_and_leaves_no_phone() {
    let root = crate::support::folder();
    for (line, complaint) in [
        ("inbox", "join an organizer first"),
        ("join nonsense", "invitation"),
    ] {
        let mut command = Command::new(LANTERN);
        let output = command
            .arg("member")
            .args(line.split(' '))
            .current_dir(&root)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint));
    }
    assert_eq!(root.path().read_dir().unwrap().count(), 0);
}
