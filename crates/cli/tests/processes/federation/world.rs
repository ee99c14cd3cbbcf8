//! A folder in which every party runs the documented commands.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::Duration;

use lantern_cluster::{Family, ReservedPort, logs};
use lantern_phone::Client;
use lantern_protocol::{
    Bucket, CertifiedPage, Directory, DirectoryStore, Header, Identity, PageNumber, RelayId,
    SignedDirectory,
};
use serde_json::Value;

use crate::support::{assert_fails, command, kill, output, printed, within};

const TIMEOUT: Duration = Duration::from_secs(120);

pub struct World {
    family: Family,
    running: BTreeMap<String, Child>,
    ports: Vec<ReservedPort>,
    pub root: tempfile::TempDir,
}

impl World {
    pub fn new() -> Self {
        Self {
            family: Family::new().unwrap(),
            running: BTreeMap::new(),
            ports: Vec::new(),
            root: crate::support::folder(),
        }
    }

    /// The relays, the organizer `ana` and her member `phone`, all running.
    pub fn founded(relays: usize) -> Self {
        Self::founded_with(relays, "--buckets 2")
    }

    pub fn founded_with(count: usize, options: &str) -> Self {
        Self::founded_as(count, options, |_| {})
    }

    /// With the replicas that a release up to 0.5.0 would have given each shard.
    pub fn founded_earlier(count: usize, replicas: u8, options: &str) -> Self {
        Self::founded_as(count, options, |world| {
            let key = Identity::load(&world.path("federation/federation.key")).unwrap();
            let mut it = Directory::clone(&world.newest());
            it.settings.replicas = replicas;
            let first = Directory::first(it.name, &key, it.settings, it.relays, it.organizers);
            world.store().save(&first.sign(&key).unwrap()).unwrap();
        })
    }

    fn founded_as(count: usize, options: &str, alter: impl FnOnce(&Self)) -> Self {
        let mut world = Self::new();
        (0..count).for_each(|relay| world.init_relay(relay));
        world.ok("org --dir ana init --name Ana --roster 500");
        world.ok("fed init");
        let relays: String = (0..count).map(|n| format!("r{n}/request.json ")).collect();
        let is_light = options.contains("--pace-for light");
        let pace = if is_light { "" } else { "--pace-for whole" };
        let settings = format!("{options} {pace} --round-ms 500 --peak 1000");
        let costs = world.ok(&format!(
            "fed found --name Mutual {settings} {relays} ana/request.json"
        ));
        assert!(costs.contains("MB a day") && costs.contains("look the same"));
        alter(&world);
        for relay in 0..count {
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

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn run(&self, line: &str) -> Output {
        output(command(&self.root, line))
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        printed(self.run(line))
    }

    #[track_caller]
    pub fn refused(&self, line: &str, cause: &str) {
        assert_fails(self.run(line), cause);
    }

    pub fn start(&mut self, name: &str, line: &str) {
        self.start_with(name, line, |_| {});
    }

    pub fn start_with(&mut self, name: &str, line: &str, prepare: impl FnOnce(&mut Command)) {
        let log = File::create(self.path(&format!("{name}.log"))).unwrap();
        let mut command = command(&self.root, line);
        prepare(&mut command);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        let child = self.family.spawn(&mut command).unwrap();
        self.running.insert(name.into(), child);
    }

    #[allow(dead_code, reason = "the other program uses it")]
    pub fn pid(&self, name: &str) -> rustix::process::Pid {
        rustix::process::Pid::from_child(&self.running[name])
    }

    pub fn kill(&mut self, name: &str) {
        kill(self.running.remove(name).unwrap());
    }

    pub fn wait_for(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let held = within(TIMEOUT, || holds().then_some(()));
        let status = || String::from_utf8(self.run("fed status").stdout).unwrap();
        assert!(held.is_some(), "waiting for {what}\n{}", status());
    }

    pub fn wait_until_clean(&self) {
        self.wait_for("a clean status", || {
            self.run("fed status --relays").status.success()
        });
    }

    pub fn init_relay(&mut self, relay: usize) {
        self.init_relay_of(relay, &format!("c{relay}"));
    }

    pub fn init_relay_of(&mut self, relay: usize, cooperative: &str) {
        let [cluster, public] = [(); 2].map(|()| ReservedPort::new().unwrap());
        self.ok(&format!(
            "relay --dir r{relay} init --cooperative {cooperative} --mesh-address {} --public-address {}",
            cluster.address, public.address
        ));
        self.ports.extend([cluster, public]);
    }

    pub fn hand_directories_to(&self, relay: usize) {
        self.copy("federation/directories", &format!("r{relay}/directories"));
    }

    pub fn copy(&self, from: &str, to: &str) {
        fs::create_dir_all(self.path(to)).unwrap();
        for file in fs::read_dir(self.path(from)).unwrap() {
            let name = file.unwrap().file_name().into_string().unwrap();
            let (from, to) = (format!("{from}/{name}"), format!("{to}/{name}"));
            match self.path(&from).is_dir() {
                true => self.copy(&from, &to),
                false => drop(fs::copy(self.path(&from), self.path(&to)).unwrap()),
            }
        }
    }

    pub fn start_relay(&mut self, relay: usize) {
        self.start(&format!("r{relay}"), &format!("relay --dir r{relay} run"));
    }

    pub fn start_agent(&mut self, name: &str) {
        self.ok(&format!("org --dir {name} join federation/directories"));
        self.start(name, &format!("org --dir {name} run --listen 127.0.0.1:0"));
        let status = format!("org --dir {name} status");
        let confirm = format!("org --dir {name} review --confirm");
        self.wait_for("offers", || {
            // This does nothing unless the agent is fresh from a backup.
            self.run(&confirm);
            self.run(&status).status.success()
        });
    }

    pub fn enrol(&self, organizer: &str) {
        let printed = self.ok(&format!("org --dir {organizer} invite m1"));
        let mut words = printed.split_whitespace();
        let invitation = words.find(|word| word.starts_with("lantern:")).unwrap();
        let is_light = self.newest().layout.is_some();
        let way = if is_light { "--light-reads" } else { "" };
        let reply = self.ok(&format!(
            "member --dir phone join --by-hand {way} --federation federation/directories {invitation}"
        ));
        self.ok(&format!("org --dir {organizer} accept {reply}"));
    }

    /// Signs and publishes a change, and waits until a page has been made under it.
    pub fn change(&self, line: &str) {
        let version = self.newest().version;
        self.ok(&format!("fed {line} --in 2"));
        self.publish("");
        self.wait_for_page_after(version);
    }

    pub fn publish(&self, options: &str) {
        self.ok(&format!("fed publish {options}"));
    }

    /// The member answers, once her phone has asked.
    pub fn agree(&self, way: &str) {
        self.wait_for("the question", || {
            let status = self.run("member --dir phone status").stdout;
            String::from_utf8_lossy(&status).contains(&format!("agree {way}"))
        });
        self.ok(&format!("member --dir phone agree {way}"));
    }

    pub fn rebalance(&mut self) {
        self.rebalance_with("");
    }

    pub fn rebalance_with(&mut self, options: &str) {
        self.start("rebalance", &format!("fed rebalance --in 1 {options}"));
        let log = self.path("rebalance.log");
        self.wait_for("the last step", || {
            fs::read_to_string(&log).unwrap().contains("Done.")
        });
        self.kill("rebalance");
        self.wait_until_clean();
    }

    pub fn wait_for_page_after(&self, version: u32) {
        self.wait_for("the change", || {
            self.newest_page().is_some_and(|it| it.directory > version)
        });
    }

    /// Pages do not name the newest version while its newcomer is off.
    pub fn wait_until_in_force(&self) {
        let due = self.newest().activation;
        self.wait_for("its time", || {
            self.newest_page().is_some_and(|it| it.round >= due)
        });
    }

    pub fn newest(&self) -> SignedDirectory {
        self.store().load().unwrap().latest().clone()
    }

    /// Of bucket 0, from the first relay that has one.
    pub fn newest_page(&self) -> Option<Header> {
        self.newest().relays.iter().find_map(|relay| {
            let mut client = Client::new(relay, TIMEOUT);
            let last = client.head(Bucket(0)).ok()?.next.checked_sub(1)?;
            Some(
                client
                    .pages(Bucket(0), PageNumber(last), 1)
                    .ok()?
                    .pop()?
                    .page
                    .header,
            )
        })
    }

    pub fn store(&self) -> DirectoryStore {
        DirectoryStore::new(self.path("federation/directories"))
    }

    /// The pages of bucket 0 that this relay gives, from the first on.
    pub fn pages(&self, relay: RelayId) -> Vec<CertifiedPage> {
        let directories = self.store().load().unwrap();
        let mut client = Client::new(directories.latest().relay(relay).unwrap(), TIMEOUT);
        let next = client.head(Bucket(0)).map_or(0, |head| head.next);
        let page = |number| client.get(&format!("/v1/buckets/0/pages/{number}")).ok();
        let pages = (0..next).map_while(page);
        pages
            .map(|page| CertifiedPage::decode(page).unwrap())
            .collect()
    }

    pub fn inbox(&self) -> Vec<String> {
        let inbox: Vec<Value> =
            serde_json::from_str(&self.ok("member --dir phone --json inbox")).unwrap();
        let texts = inbox.iter().rev();
        texts
            .map(|alert| alert["text"].as_str().unwrap().into())
            .collect()
    }

    pub fn deliver(&self, organizer: &str, text: &str) {
        self.ok(&format!("org --dir {organizer} send --to m1 {text}"));
        self.wait_for(text, || self.inbox().iter().any(|shown| shown == text));
    }
}

impl Drop for World {
    fn drop(&mut self) {
        logs::print_after_a_panic(self.root.path());
    }
}
