//! A federation's life on real processes, through the documented commands alone.

mod support;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Child, Output};
use std::time::Duration;

use lantern_mesh::{Family, ReservedPort};
use lantern_phone::Client;
use lantern_protocol::{Bucket, CertifiedPage, DirectoryStore, RelayId};
use serde_json::Value;

use support::{assert_fails, command, kill, printed, within};

const PATIENCE: Duration = Duration::from_secs(120);

struct World {
    family: Family,
    running: BTreeMap<String, Child>,
    ports: Vec<ReservedPort>,
    root: tempfile::TempDir,
}

impl World {
    fn new() -> Self {
        Self {
            family: Family::new().unwrap(),
            running: BTreeMap::new(),
            ports: Vec::new(),
            root: tempfile::tempdir().unwrap(),
        }
    }

    /// Six relays, the organizer `ana` and her member `phone`, all running.
    fn founded() -> Self {
        let mut world = Self::new();
        (0..6).for_each(|relay| world.init_relay(relay));
        world.ok("org --dir ana init --name Ana --roster 500");
        world.ok("fed init");
        let relays: String = (0..6).map(|n| format!("r{n}/request.json ")).collect();
        let settings = "--buckets 2 --round-ms 500 --peak 1000";
        let costs = world.ok(&format!(
            "fed found --name Mutual {settings} {relays} ana/request.json"
        ));
        assert!(costs.contains("MB a day") && costs.contains("look the same"));
        for relay in 0..6 {
            world.hand_directories_to(relay);
            world.ok(&format!("relay --dir r{relay} found"));
            world.start_relay(relay);
        }
        world.start_agent("ana");
        world.enrol("ana");
        world.start("phone", "member --dir phone run");
        world.wait_until_clean();
        world
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn run(&self, line: &str) -> Output {
        command(&self.root, line).output().unwrap()
    }

    #[track_caller]
    fn ok(&self, line: &str) -> String {
        printed(self.run(line))
    }

    #[track_caller]
    fn refused(&self, line: &str, cause: &str) {
        assert_fails(self.run(line), cause);
    }

    fn start(&mut self, name: &str, line: &str) {
        let log = File::create(self.path(&format!("{name}.log"))).unwrap();
        let mut command = command(&self.root, line);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        let child = self.family.spawn(&mut command).unwrap();
        self.running.insert(name.into(), child);
    }

    fn kill(&mut self, name: &str) {
        kill(self.running.remove(name).unwrap());
    }

    fn wait_for(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let held = within(PATIENCE, || holds().then_some(()));
        let status = || String::from_utf8(self.run("fed status").stdout).unwrap();
        assert!(held.is_some(), "waiting for {what}\n{}", status());
    }

    fn wait_until_clean(&self) {
        self.wait_for("a clean status", || self.run("fed status").status.success());
    }

    fn init_relay(&mut self, relay: usize) {
        let [mesh, public] = [(); 2].map(|()| ReservedPort::new().unwrap());
        self.ok(&format!(
            "relay --dir r{relay} init --cooperative c{relay} --mesh-address {} --public-address {}",
            mesh.address, public.address
        ));
        self.ports.extend([mesh, public]);
    }

    fn hand_directories_to(&self, relay: usize) {
        let folder = self.path(&format!("r{relay}/directories"));
        fs::create_dir_all(&folder).unwrap();
        for file in fs::read_dir(self.path("federation/directories")).unwrap() {
            let file = file.unwrap();
            fs::copy(file.path(), folder.join(file.file_name())).unwrap();
        }
    }

    fn start_relay(&mut self, relay: usize) {
        self.start(&format!("r{relay}"), &format!("relay --dir r{relay} run"));
    }

    fn start_agent(&mut self, name: &str) {
        self.ok(&format!("org --dir {name} join federation/directories"));
        self.start(name, &format!("org --dir {name} run --listen 127.0.0.1:0"));
        let status = format!("org --dir {name} status");
        self.wait_for("offers", || self.run(&status).status.success());
    }

    fn enrol(&self, organizer: &str) {
        let printed = self.ok(&format!("org --dir {organizer} invite m1"));
        let mut words = printed.split_whitespace();
        let invitation = words.find(|word| word.starts_with("lantern:")).unwrap();
        let reply = self.ok(&format!(
            "member --dir phone join --federation federation/directories {invitation}"
        ));
        self.ok(&format!("org --dir {organizer} accept {reply}"));
    }

    /// Signs and publishes a change, and waits until a page has been made under it.
    fn change(&self, line: &str) {
        self.ok(&format!("fed {line} --in 2"));
        self.ok("fed publish");
        let version = self.store().load().unwrap().latest().version;
        self.wait_for("the change", || {
            let newest = self.pages(RelayId(5)).pop();
            newest.is_some_and(|page| page.page.header.directory == version)
        });
    }

    fn store(&self) -> DirectoryStore {
        DirectoryStore::new(self.path("federation/directories"))
    }

    /// The pages of bucket 1 that this relay gives, from the first on.
    fn pages(&self, relay: RelayId) -> Vec<CertifiedPage> {
        let directories = self.store().load().unwrap();
        let mut client = Client::new(directories.latest().relay(relay).unwrap(), PATIENCE);
        let next = client.head(Bucket(1)).map_or(0, |head| head.next);
        let page = |number| client.get(&format!("/v1/buckets/1/pages/{number}")).ok();
        let pages = (0..next).map_while(page);
        pages
            .map(|page| CertifiedPage::decode(page).unwrap())
            .collect()
    }

    fn inbox(&self) -> Vec<String> {
        let inbox: Vec<Value> =
            serde_json::from_str(&self.ok("member --dir phone --json inbox")).unwrap();
        let texts = inbox.iter().rev();
        texts
            .map(|alert| alert["text"].as_str().unwrap().into())
            .collect()
    }

    fn deliver(&self, organizer: &str, text: &str) {
        self.ok(&format!("org --dir {organizer} send --to m1 {text}"));
        self.wait_for(text, || self.inbox().iter().any(|shown| shown == text));
    }
}

#[test]
fn organizers_come_and_go_and_a_stolen_laptop_is_shut_out() {
    let mut world = World::founded();
    world.deliver("ana", "first");

    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");
    world.start_agent("bo");
    world.enrol("bo");
    world.deliver("bo", "newcomer");

    world.ok("org --dir ana backup ana.backup");
    world.change("revoke 0");
    world.run("org --dir ana send --to m1 thief");
    world.deliver("bo", "meanwhile");

    world.refused("fed replace-organizer 0 ana/request.json", "new keys");
    world.ok("org --dir ana2 restore ana.backup --new-device");
    world.change("replace-organizer 0 ana2/request.json");
    world.start_agent("ana2");
    world.deliver("ana2", "recovered");
    assert_eq!(
        world.inbox(),
        ["first", "newcomer", "meanwhile", "recovered"]
    );
}

#[test]
fn the_ticket_format_changes_both_ways_on_a_running_mesh() {
    let world = World::founded();
    for format in ["1", "2"] {
        world.change(&format!("set --ticket-format {format}"));
        let latest = world.store().load().unwrap().latest().clone();
        assert_eq!(u8::from(latest.settings.ticket_format).to_string(), format);
        world.deliver("ana", format);
    }
    world.refused("fed set --ticket-format 3", "formats 1 and 2");
}

#[test]
fn relays_are_replaced_and_restarted_and_the_pace_changes_with_no_page_lost() {
    let mut world = World::founded();
    world.deliver("ana", "first");

    world.change("set --pace 7");
    let before = world.pages(RelayId(5));
    assert_eq!(before.last().unwrap().page.columns().len(), 7);
    assert_ne!(before[0].page.columns().len(), 7);

    world.kill("r0");
    assert_eq!(world.run("fed status").status.code(), Some(1));
    world.init_relay(6);
    world.change("replace-relay 0 r6/request.json");
    world.hand_directories_to(6);
    world.start_relay(6);
    world.wait_until_clean();
    world.deliver("ana", "replaced");
    world.wait_for("old pages", || world.pages(RelayId(6)).len() > before.len());
    let copies = world.pages(RelayId(6));
    assert!(before.iter().zip(&copies).all(|(a, b)| a.page == b.page));

    for wave in world.ok("fed waves").lines() {
        let Some((_, relays)) = wave.split_once(": ") else {
            continue;
        };
        for relay in relays.split(' ') {
            world.kill(&format!("r{relay}"));
            world.start_relay(relay.parse().unwrap());
        }
        world.wait_until_clean();
    }
    world.deliver("ana", "upgraded");
    assert_eq!(world.inbox(), ["first", "replaced", "upgraded"]);

    (1..5).for_each(|relay| world.kill(&format!("r{relay}")));
    let status = world.run("fed status --json");
    assert_eq!(status.status.code(), Some(3));
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    assert!(status["shards"][0]["margin"].as_i64().unwrap() < 0);
}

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
        (2_000_000, "", 256, 600_000),
        (500, "--peak 600000", 256, 600_000),
    ] {
        world.ok(&format!(
            "org --dir o{roster} init --name A --roster {roster}"
        ));
        let fed = |line: &str| world.ok(&format!("fed --dir f{roster} {line}"));
        fed("init");
        let requests = format!("r0/request.json r1/request.json o{roster}/request.json");
        fed(&format!("found --name M {requests} {options}"));
        let directory: Value = serde_json::from_str(&fed("show --json")).unwrap();
        assert_eq!(directory["settings"]["buckets"], buckets);
        assert_eq!(directory["settings"]["peak"], peak);
        assert!(!fed("show").contains("one of about"));
    }
}
