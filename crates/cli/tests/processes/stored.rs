//! What a release stored opens whole today. `stores/make` says what each archive holds.

mod light_reader;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use lantern_agent::http::Endpoint;
use lantern_cluster::{Family, ReservedPort};
use lantern_phone::{Client, Phone};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Changes, Directories, DirectoryStore, Identity, Settings};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{assert_fails, command, kill, printed, within};

const TIMEOUT: Duration = Duration::from_secs(90);
const SCHEDULED: &str = "Scheduled before the upgrade";

/// A release's files, and today's processes on them.
struct Stores {
    release: &'static str,
    /// The release is older than 0.3.0, and its archive holds less.
    has_long_records: bool,
    family: Family,
    ports: Vec<ReservedPort>,
    root: TempDir,
}

impl Stores {
    fn of(release: &'static str) -> Self {
        let root = crate::support::folder();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores");
        let mut tar = Command::new("tar");
        tar.arg("-xzf")
            .arg(archive.join(format!("{release}.tar.gz")));
        printed(tar.current_dir(&root).output().unwrap());
        let store = DirectoryStore::new(root.path().join("federation/directories"));
        for relay in &store.load().unwrap().latest().shards[0] {
            anchor_in_place(&root.path().join(format!("r{relay}/data/shard-0")));
        }
        Self {
            release,
            has_long_records: ["0.1.0", "0.2.0"].contains(&release),
            family: Family::new().unwrap(),
            ports: Vec::new(),
            root,
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        printed(command(&self.root, line).output().unwrap())
    }

    fn start(&self, line: &str) -> Child {
        let mut command = command(&self.root, line);
        command.env("LANTERN_LOG", "warn").stdout(Stdio::null());
        self.family.spawn(&mut command).unwrap()
    }

    #[track_caller]
    fn wait_for(&self, line: &str) {
        let succeeds = || command(&self.root, line).output().unwrap().status.success();
        within(TIMEOUT, || succeeds().then_some(())).expect(line);
    }

    /// Asserts that `line` prints all that the release printed into `printed/NAME`.
    #[track_caller]
    fn still_prints(&self, name: &str, line: &str) {
        let values = |text: &str| -> Value {
            let values = serde_json::Deserializer::from_str(text).into_iter::<Value>();
            values.map(Result::unwrap).collect()
        };
        let then = values(&fs::read_to_string(self.path("printed").join(name)).unwrap());
        assert_kept(name, &values(&self.run(line)), &then);
    }

    /// Signs a version with addresses that are free on this machine, and hands it to everyone.
    fn move_to_free_ports(&mut self) -> Directories {
        let store = DirectoryStore::new(self.path("federation/directories"));
        let last = store.load().unwrap().latest().clone();
        let mut next = last.successor(last.settings.round_at(now_ms()));
        for relay in &mut next.relays {
            let relay = &mut **relay;
            for address in [&mut relay.mesh_address, &mut relay.public_address] {
                let port = ReservedPort::new().unwrap();
                *address = port.address.to_string();
                self.ports.push(port);
            }
        }
        let key = Identity::load(&self.path("federation/federation.key")).unwrap();
        let next = next.sign(&key).unwrap();
        store.save(&next).unwrap();
        assert_phones_follow_by_changes(&store.load().unwrap());
        for relay in &next.relays {
            let folder = self.path(&format!("r{}/directories", relay.id));
            DirectoryStore::new(folder).save(&next).unwrap();
        }
        let directories = store.load().unwrap();
        for phone in ["current", "asleep", "light", "unaccepted"] {
            let mut phone = Phone::open(&self.path(phone)).unwrap();
            phone.add_directories(&directories).unwrap();
        }
        directories
    }

    /// Signs the settings and lanes that release 0.7.0's `fed upgrade` gave this archive.
    fn move_to_format_4(&self) {
        let all: Value = serde_json::from_str(include_str!("../stores/format-4.json")).unwrap();
        let (settings, lanes): (Settings, Vec<u16>) =
            serde_json::from_value(all[self.release].clone()).unwrap();
        let store = DirectoryStore::new(self.path("federation/directories"));
        let last = store.load().unwrap().latest().clone();
        let mut next = last.successor(last.settings.round_at(now_ms() + 2000));
        next.settings = settings;
        (next.organizers.iter_mut().zip(lanes)).for_each(|(entry, lanes)| entry.lanes = lanes);
        let key = Identity::load(&self.path("federation/federation.key")).unwrap();
        store.save(&next.sign(&key).unwrap()).unwrap();
    }

    fn start_agent(&self, name: &str) -> Child {
        self.run(&format!("org --dir {name} join federation/directories"));
        let agent = self.start(&format!("org --dir {name} run --listen 127.0.0.1:0"));
        self.wait_for(&format!("org --dir {name} groups"));
        agent
    }

    /// The command prints it even if it fails, as with no relay up.
    fn status(&self, agent: &str) -> Value {
        let status = command(&self.root, &format!("org --dir {agent} --json status")).output();
        serde_json::from_slice(&status.unwrap().stdout).unwrap()
    }

    fn has_sent_scheduled(&self, agent: &str) -> bool {
        let is_saved = |line: &str| line.contains(SCHEDULED) && line.contains(r#""state":"saved""#);
        let sent = self.run(&format!("org --dir {agent} --json sent"));
        sent.lines().any(is_saved)
    }

    /// The HTTP status with which the agent's console answers a login.
    fn log_in(&self, agent: &str, name: &str, passphrase: &str) -> String {
        let endpoint = fs::read(self.path(agent).join("endpoint.json")).unwrap();
        let Endpoint { url, .. } = serde_json::from_slice(&endpoint).unwrap();
        let address = url.strip_prefix("http://").unwrap();
        let body = json!({ "name": name, "passphrase": passphrase }).to_string();
        let request = format!(
            "POST /console/login HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer[9..12].into()
    }

    /// The texts on a phone that has caught up, oldest first.
    fn texts(&self, phone: &str) -> Vec<String> {
        self.wait_for(&format!("member --dir {phone} run --once"));
        let inbox = Phone::open(&self.path(phone)).unwrap().inbox();
        let oldest_first = inbox.into_iter().rev();
        oldest_first.map(|entry| entry.alert.text).collect()
    }
}

/// Old versions' abridged signatures still verify, and no unchanged entry is sent again.
fn assert_phones_follow_by_changes(directories: &Directories) {
    for (before, after) in directories.iter().zip(directories.iter().skip(1)) {
        let Some(changes) = Changes::between(before, after).map(|it| it.encode()) else {
            continue;
        };
        assert_eq!(Changes::apply(&changes, before).unwrap().id(), after.id());
        let unchanged = after.organizers[0].card.signing.to_string();
        assert!(!String::from_utf8(changes).unwrap().contains(&unchanged));
    }
    let newest = String::from_utf8_lossy(directories.latest().bytes());
    assert!(
        !["seal", "ticket", "parcel"]
            .iter()
            .any(|word| newest.contains(word))
    );
}

/// A replica takes a copied log for a lost disk, by its anchor's change time, which no archive can
/// restore. This writes the new time into the log's first frame, as if it had never been copied.
fn anchor_in_place(shard: &Path) {
    let log = fs::read(shard.join("log")).unwrap();
    let length = u32::from_le_bytes(log[8..12].try_into().unwrap());
    let (body, later) = log[20..].split_at(length as usize);
    let (_, image) = postcard::take_from_bytes::<(i64, i64)>(body).unwrap();
    let anchor = fs::metadata(shard.join("anchor")).unwrap();
    let mut body = postcard::to_stdvec(&(anchor.ctime(), anchor.ctime_nsec())).unwrap();
    body.extend(image);
    let length = (body.len() as u32).to_le_bytes();
    let checks = [&length[..], &body].map(|bytes| crc32fast::hash(bytes).to_le_bytes());
    let log = [&log[..8], &length, checks.as_flattened(), &body, later].concat();
    fs::write(shard.join("log"), log).unwrap();
}

/// Asserts that the two are equal, but for fields that `now` has gained and for what time changes:
/// a scheduled alert falls due, and another expires. A person's version is
/// worked out and not stored, and covers more than it did.
fn assert_kept(place: &str, now: &Value, then: &Value) {
    match (now, then) {
        (_, Value::Object(fields)) => {
            for (name, then) in fields {
                let is_persons_version = name == "version" && fields.contains_key("uid");
                if !is_persons_version
                    && !["expired", "express"].contains(&name.as_str())
                    && then != "scheduled"
                {
                    assert_kept(&format!("{place}.{name}"), &now[name], then);
                }
            }
        }
        (Value::Array(now), Value::Array(then)) if now.len() == then.len() => {
            for (index, (now, then)) in now.iter().zip(then).enumerate() {
                assert_kept(&format!("{place}[{index}]"), now, then);
            }
        }
        _ => assert_eq!(now, then, "{place}"),
    }
}

/// With no relay up, so that nothing can be fetched anew or sent.
fn everything_reads_as_it_did(stores: &Stores, agent: &str) {
    let process = stores.start_agent(agent);
    for what in ["people", "groups", "sent"] {
        stores.still_prints(what, &format!("org --dir {agent} --json {what}"));
    }
    if !stores.has_long_records {
        what_0_3_0_added_is_kept(stores, agent);
    }
    if stores.path("printed/deputies").exists() {
        what_0_6_0_added_is_kept(stores, agent);
    }
    if stores.path("printed/tokens").exists() {
        for what in ["tokens", "following"] {
            stores.still_prints(what, &format!("org --dir {agent} --json {what}"));
        }
    }
    kill(process);
}

fn what_0_3_0_added_is_kept(stores: &Stores, agent: &str) {
    for what in ["logins", "settings"] {
        stores.still_prints(what, &format!("org --dir {agent} --json {what}"));
    }
    stores.still_prints("preferences", "member --dir current --json set");
    // A folder that was unpacked has no witness, so a colleague waits for the review.
    assert_eq!(stores.log_in(agent, "Bo", "a second pair of hands"), "409");
}

fn what_0_6_0_added_is_kept(stores: &Stores, agent: &str) {
    stores.still_prints("replies", &format!("org --dir {agent} --json replies"));
    // An unpacked folder may be from before her removal.
    let deputies = stores.run(&format!("org --dir {agent} --json deputies"));
    let deputies: Value = serde_json::from_str(&deputies).unwrap();
    let suspended = json!([{ "name": "Cy", "state": "suspended" }]);
    assert_eq!(deputies["deputies"], suspended);
}

fn a_correction_marks_the_old_series(stores: &Stores, agent: &str) {
    let rows = |line: &str| {
        let printed = stores.run(line);
        Vec::<Value>::from_iter(printed.lines().map(|it| serde_json::from_str(it).unwrap()))
    };
    let is_vote = |it: &&Value| it["text"].as_str().unwrap().starts_with("Vote on");
    let sent = rows(&format!("org --dir {agent} --json sent"));
    let last = sent.iter().find(is_vote).unwrap()["alert"]
        .as_str()
        .unwrap();
    let right = rows(&format!(
        "org --dir {agent} --json send --wait --corrects {last} Sunday"
    ));
    assert_eq!(stores.texts("current").last().unwrap(), "Sunday");
    let inbox = Phone::open(&stores.path("current")).unwrap().inbox();
    let old = inbox
        .iter()
        .filter(|it| it.alert.text.starts_with("Vote on"));
    let marks = Vec::from_iter(old.map(|it| it.corrected_by));
    assert_eq!(marks, [right[0]["alert"].as_str().unwrap().parse().ok(); 2]);
}

fn alerts_wait_for_the_upgrade(stores: &Stores, agent: &str) {
    const STEP: &str = "`lantern fed upgrade` with release 0.7.0";
    let problems = stores.status(agent)["problems"].to_string();
    assert!(problems.contains("long_records") && problems.contains(STEP));
    assert!(stores.run("fed show").contains(STEP));
    let output = |line| command(&stores.root, line).output().unwrap();
    assert!(String::from_utf8_lossy(&output("fed status").stdout).contains(STEP));
    assert_fails(output("fed set --retention-days 9"), STEP);
    assert!(!stores.has_sent_scheduled(agent));
    stores.move_to_format_4();
    stores.run("fed publish");
    within(TIMEOUT, || stores.has_sent_scheduled(agent).then_some(())).expect(SCHEDULED);
    if !stores.has_long_records {
        let back = output("fed recover recovery.key --back-to 1 --in 2");
        assert_fails(back, "go back to a later version");
    }
}

fn the_federation_carries_on(mut stores: Stores, agent: &str) {
    stores.still_prints("directory", "fed show --json");
    for phone in ["current", "light"] {
        stores.still_prints(phone, &format!("member --dir {phone} --json inbox"));
    }
    let mut folders = (0..).map(|id| format!("r{id}"));
    let spare = folders.find(|it| stores.path(&format!("{it}.backup")).exists());
    let spare = spare.unwrap();
    fs::remove_dir_all(stores.path(&spare)).unwrap();
    stores.run(&format!("relay --dir {spare} restore {spare}.backup"));
    let directories = stores.move_to_free_ports();
    everything_reads_as_it_did(&stores, agent);

    let relays = &directories.latest().relays;
    let start = |id| stores.start(&format!("relay --dir r{id} run"));
    let mut processes: Vec<_> = relays.iter().map(|relay| start(relay.id)).collect();
    stores.wait_for("fed status --relays");
    let replicas = &directories.latest().shards[0];
    for relay in relays.iter().filter(|it| replicas.contains(&it.id)) {
        let mut client = Client::new(relay, TIMEOUT);
        for file in fs::read_dir(stores.path("pages")).unwrap() {
            let file = file.unwrap();
            let path = format!("/v1/buckets/0/pages/{}", file.file_name().display());
            let decode = |page| lantern_protocol::CertifiedPage::decode(page).unwrap().page;
            let then = decode(fs::read(file.path()).unwrap().into());
            assert_eq!(decode(client.get(&path).unwrap()), then);
        }
    }

    processes.extend([agent, "ben"].map(|name| stores.start_agent(name)));
    if let Ok(spent) = fs::read_to_string(stores.path("printed/spent")) {
        let lifetime = &stores.status("ben")["budget"]["lifetime"];
        assert_eq!(lifetime.to_string(), spent.trim());
    }
    let org = |line: &str| stores.run(&format!("org --dir {agent} {line}"));
    stores.run("org --dir ben review --confirm --alerts send --invitations keep");
    org("review --confirm --alerts send --invitations keep");
    if !stores.has_long_records {
        assert_eq!(stores.log_in(agent, "Bo", "a second pair of hands"), "200");
    }
    let saved = || stores.has_sent_scheduled(agent).then_some(());
    let is_old = directories.latest().settings.has_old_records();
    if !is_old {
        within(TIMEOUT, saved).expect(SCHEDULED);
    }
    org("accept --file unaccepted.reply");
    let again = format!("org --dir {agent} send --json --all --kind vote --key vote");
    let again = command(&stores.root, &again).arg("Vote on Friday").output();
    assert!(printed(again.unwrap()).contains(r#""repeat":true"#));
    org("send --all Held");
    if is_old {
        alerts_wait_for_the_upgrade(&stores, agent);
    }
    if !stores.has_long_records {
        stores.run("fed recover recovery.key --in 2");
        stores.run("fed publish");
    }
    stores.run("org --dir ben send --wait --all Blocked");
    within(TIMEOUT, saved).expect(SCHEDULED);
    let has_queue = || org("--json sent").contains(r#""state":"queued""#);
    within(TIMEOUT, || (!has_queue()).then_some(())).expect("Held");
    org("send --wait --all Upgraded");

    let sent = org("--json sent");
    let long = sent.lines().find(|it| it.contains(r#""text":"Long "#));
    let long: Value = serde_json::from_str(long.unwrap()).unwrap();
    let first: &[&str] = match stores.has_long_records {
        true => &[],
        false => &["Fire on the stairs", "Motion 1", "Motion 2", "Motion 3"],
    };
    // If the scheduled alert waits for an upgrade, the late phone is by then in its audience.
    let (new, missed) = match is_old {
        true => (["Held", SCHEDULED, "Upgraded"], 0),
        false => ([SCHEDULED, "Held", "Upgraded"], 1),
    };
    for (phone, own) in [
        ("current", "Flat 3B: bailiffs at six"),
        ("asleep", "Flat 4C: bailiffs at six"),
        ("light", long["text"].as_str().unwrap()),
    ] {
        let old = ["Vote on Friday", "Vote on Saturday", own];
        assert_eq!(stores.texts(phone), [first, &old, &new].concat(), "{phone}");
    }
    assert_eq!(stores.texts("unaccepted"), new[missed..]);
    a_correction_marks_the_old_series(&stores, agent);
    if !stores.has_long_records {
        let invite = command(&stores.root, &format!("org --dir {agent} invite opted-out")).output();
        assert_fails(invite.unwrap(), "opted out");
    }
    processes.into_iter().for_each(kill);
}

#[test]
fn a_federation_that_crashed_on_0_1_0_carries_on() {
    the_federation_carries_on(Stores::of("0.1.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_1_0() {
    let stores = Stores::of("0.1.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_2_0_carries_on() {
    the_federation_carries_on(Stores::of("0.2.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_2_0() {
    let stores = Stores::of("0.2.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_3_0_carries_on() {
    the_federation_carries_on(Stores::of("0.3.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_3_0() {
    let stores = Stores::of("0.3.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_4_0_carries_on() {
    the_federation_carries_on(Stores::of("0.4.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_4_0() {
    let stores = Stores::of("0.4.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_5_0_carries_on() {
    the_federation_carries_on(Stores::of("0.5.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_5_0() {
    let stores = Stores::of("0.5.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_6_0_carries_on() {
    the_federation_carries_on(Stores::of("0.6.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_6_0() {
    let stores = Stores::of("0.6.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_7_0_carries_on() {
    the_federation_carries_on(Stores::of("0.7.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_7_0() {
    let stores = Stores::of("0.7.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn a_federation_that_crashed_on_0_8_0_carries_on() {
    the_federation_carries_on(Stores::of("0.8.0"), "ana");
}

#[test]
fn an_organizer_carries_on_from_a_backup_by_0_8_0() {
    let stores = Stores::of("0.8.0");
    stores.run("org --dir spare restore ana.backup");
    the_federation_carries_on(stores, "spare");
}

#[test]
fn an_older_phone_opens_whole_although_a_bad_sector_makes_one_copy_seem_huge() {
    let stores = Stores::of("0.4.0");
    let alerts = || Phone::open(&stores.path("current")).unwrap().inbox().len();
    let (before, path) = (alerts(), stores.path("current/phone.db"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[76 * 512..77 * 512].fill(0xff);
    fs::write(path, bytes).unwrap();
    assert!(before > 0 && alerts() == before);
}
