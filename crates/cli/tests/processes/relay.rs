//! Real relay processes, used as a volunteer, an administrator and an agent would use them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use lantern_cluster::{Cluster, Plan, ReservedPort};
use lantern_link::{Credentials, Link};
use lantern_phone::Client;
use lantern_protocol::clock::now_ms;
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{
    Bucket, CertifiedPage, Identity, LastContact, OrganizerEntry, OrganizerId, Page, PageNumber,
    Pass, PublicKey, RelayId, Release, Round, Shard,
};
use lantern_relay::operate::Status;
use lantern_round::{Invite, Offer, Refusal, Task, ToAgent, ToRelay};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::support::{LANTERN, assert_fails, within};

const DEADLINE: Duration = Duration::from_secs(60);

fn founded(plan: Plan) -> (Cluster, TempDir) {
    let root = crate::support::folder();
    (Cluster::found(LANTERN, root.path(), plan).unwrap(), root)
}

fn running(plan: Plan) -> (Cluster, TempDir) {
    let (mut cluster, root) = founded(plan);
    cluster.start_all().unwrap();
    cluster.wait_for_pages(DEADLINE).unwrap();
    (cluster, root)
}

fn relay(dir: &Path, args: &[&str]) -> Output {
    let mut command = Command::new(LANTERN);
    command.arg("relay").args(args).arg("--dir").arg(dir);
    command.output().unwrap()
}

#[track_caller]
fn eventually<T>(attempt: impl FnMut() -> Option<T>) -> T {
    within(DEADLINE, attempt).expect("it never happened")
}

fn client(cluster: &Cluster, relay: usize) -> Client {
    let entry = &cluster.federation().directory.relays[relay];
    Client::new(entry, Duration::from_secs(5))
}

fn status(cluster: &Cluster, relay: usize) -> Option<Status> {
    serde_json::from_slice(&client(cluster, relay).get("/v1/status").ok()?).ok()
}

/// Bucket 0 as relay 0 serves it. That relay is the first replica of shard 0.
fn pages(cluster: &Cluster) -> Vec<Page> {
    let pages = client(cluster, 0).pages(Bucket(0), PageNumber(0), 200);
    let pages = pages.unwrap_or_default().into_iter();
    pages.map(|page: CertifiedPage| page.page).collect()
}

fn round_now(cluster: &Cluster) -> Round {
    cluster.federation().directory.settings.round_at(now_ms())
}

async fn link(cluster: &Cluster, relay: RelayId, identity: &Identity) -> Link {
    let entry = cluster.federation().directory.relay(relay).unwrap();
    let me = Credentials::new(identity);
    let link = lantern_link::connect(&entry.mesh_address, &me, entry.card.signing);
    link.await.unwrap()
}

/// The first frame that `wanted` picks, or `None` if the relay closes the link.
async fn expect<T>(link: &mut Link, wanted: impl Fn(ToAgent) -> Option<T>) -> Option<T> {
    let search = async {
        loop {
            if let Some(found) = wanted(link.receiver.receive().await.ok()?) {
                return Some(found);
            }
        }
    };
    timeout(DEADLINE, search).await.expect("it never came")
}

async fn greet(link: &mut Link) {
    let (directory, release) = (1, Release::this());
    let hello = ToRelay::Hello { directory, release };
    link.sender.send(&hello).await.unwrap();
}

async fn expect_close(link: &mut Link) {
    expect(link, |_| None::<()>).await;
}

#[test]
fn init_makes_a_key_once_and_a_request_signed_with_it() {
    let dir = crate::support::folder();
    let init = |cluster: &str| {
        let addresses = [
            "--mesh-address",
            cluster,
            "--public-address",
            "relay.example:443",
        ];
        relay(
            dir.path(),
            &[&["init", "--cooperative", "Bakers"], &addresses[..]].concat(),
        )
    };
    let request = || {
        Request::parse(&std::fs::read_to_string(dir.path().join("request.json")).unwrap()).unwrap()
    };
    assert_fails(relay(dir.path(), &["run"]), "lantern relay init");
    assert_fails(init("relay.example"), "HOST:PORT");
    assert_fails(init("0.0.0.0:7400"), "nobody can dial");
    assert!(init("relay.example:7400").status.success());
    let key = Identity::load(&dir.path().join("identity.key")).unwrap();
    assert!(init("moved.example:7400").status.success());
    assert_eq!(request().card, key.card());
    assert!(
        matches!(request().role, Role::Relay { mesh_address, .. } if mesh_address == "moved.example:7400")
    );
    assert_fails(relay(dir.path(), &["run"]), "from the administrator");
}

#[test]
fn the_unit_does_not_restart_a_relay_whose_disk_has_failed() {
    let (cluster, _root) = founded(Plan::small(1));
    std::fs::create_dir(cluster.relay_dir(0).join("data/shard-0/log.next")).unwrap();
    let output = relay(&cluster.relay_dir(0), &["run"]);
    let unit = include_str!("../../../../packaging/lantern-relay.service");
    assert!(unit.contains(&format!(
        "\nRestartPreventExitStatus={}\n",
        output.status.code().unwrap()
    )));
    assert_fails(output, "the disk failed");
}

#[test]
fn what_a_trial_federation_left_behind_is_refused() {
    let ((real, _root), (trial, _trial_root)) = (founded(Plan::small(1)), founded(Plan::small(2)));
    let (dir, left) = (real.relay_dir(0), trial.relay_dir(0));
    std::fs::remove_dir_all(dir.join("data")).unwrap();
    std::fs::rename(left.join("data"), dir.join("data")).unwrap();
    for command in ["found", "preflight", "run"] {
        assert_fails(relay(&dir, &[command]), "log of another federation");
    }
    std::fs::copy(dir.join("identity.key"), left.join("identity.key")).unwrap();
    let backup = relay(&dir, &["backup", left.to_str().unwrap()]);
    assert_fails(backup, "directories of another federation");
    std::fs::remove_dir_all(dir.join("data")).unwrap();
    assert!(relay(&dir, &["found"]).status.success());
}

#[test]
fn unsigned_directories_of_the_largest_size_are_refused_in_little_memory() {
    let (mut cluster, _root) = founded(Plan::small(1));
    cluster.start(0).unwrap();
    eventually(|| status(&cluster, 0));
    let nested = format!("{}{},", "[".repeat(100), "]".repeat(100));
    let file = format!(
        "lantern-directory-1 {}\n{{\"x\":[{}0]}}",
        "0".repeat(128),
        nested.repeat(83_000)
    );
    std::thread::scope(|scope| {
        for mut client in (0..8).map(|_| client(&cluster, 0)) {
            let file = file.as_bytes();
            scope.spawn(move || client.post("/v1/directory", file).unwrap_err());
        }
    });
    let alone = client(&cluster, 0).post("/v1/directory", file.as_bytes());
    assert!(alone.unwrap_err().to_string().contains("sign"));
    let process =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0).unwrap())).unwrap();
    let peak = process.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let peak_kib: u64 = peak.unwrap().trim_end_matches("kB").trim().parse().unwrap();
    println!("the relay's peak was {peak_kib} KiB");
    assert!(peak_kib < 256 << 10, "{peak_kib} KiB");
}

#[test]
fn a_relay_runs_although_its_log_cannot_be_written() {
    let (mut cluster, _root) = founded(Plan::small(1));
    let full = std::fs::File::create("/dev/full").unwrap();
    cluster
        .start_with(0, |relay| _ = relay.stderr(full))
        .unwrap();
    cluster.start_all().unwrap();
    cluster.wait_for_pages(DEADLINE).unwrap();
}

#[test]
fn a_volunteer_checks_watches_backs_up_and_restores_a_relay() {
    let (mut cluster, root) = founded(Plan::small(1));
    let (dir, backup) = (cluster.relay_dir(0), root.path().join("backup"));
    let findings = |output: Output| serde_json::from_slice::<serde_json::Value>(&output.stdout);
    let alone = relay(&dir, &["preflight", "--json"]);
    assert!(!alone.status.success());
    assert_eq!(findings(alone).unwrap()[3]["ok"], false);
    assert_fails(relay(&dir, &["status"]), "is the relay running?");
    assert_fails(relay(&dir, &["found"]), "already been founded");

    let reserved = ReservedPort::new().unwrap();
    let admin = reserved.address.to_string();
    (cluster.start_with(0, |command| _ = command.args(["--admin-listen", &admin]))).unwrap();
    let get = |path: &str| {
        let (mut socket, mut reply) = (TcpStream::connect(&admin).ok()?, String::new());
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
        socket.read_to_string(&mut reply).ok().map(|_| reply)
    };
    let unhealthy = eventually(|| get("/healthz"));
    assert!(unhealthy.contains(" 503 ") && unhealthy.contains("0 of 5 other relays"));
    assert_fails(relay(&dir, &["run"]), "another relay is running");

    cluster.start_all().unwrap();
    cluster.wait_for_pages(DEADLINE).unwrap();
    // The test machine's own disk and file limit may be found wanting.
    let about_the_mesh = |reply: &String| reply.contains("shard ") || reply.contains("relays");
    eventually(|| get("/healthz").filter(|reply| !about_the_mesh(reply)));
    let ready = findings(relay(&dir, &["preflight", "--json"])).unwrap();
    assert_eq!(ready[3]["detail"], "5 of 5 other relays answer");
    let metrics = get("/metrics").unwrap();
    assert!(
        metrics.contains("lantern_shard_current{shard=\"0\"}")
            && metrics.contains("lantern_disk_days ")
    );

    assert!(
        relay(&dir, &["backup", backup.to_str().unwrap()])
            .status
            .success()
    );
    let restore = ["restore", backup.to_str().unwrap()];
    assert_fails(
        relay(&cluster.relay_dir(1), &restore),
        "another relay's key",
    );
    let before = eventually(|| Some(pages(&cluster)).filter(|pages| !pages.is_empty()));
    cluster.kill(0).unwrap();
    std::fs::remove_dir_all(&dir).unwrap();
    assert!(relay(&dir, &restore).status.success());
    cluster.start(0).unwrap();
    let after = eventually(|| Some(pages(&cluster)).filter(|pages| pages.len() > before.len()));
    assert_eq!(after[..before.len()], before);
    let status: Status =
        serde_json::from_slice(&relay(&dir, &["status", "--json"]).stdout).unwrap();
    assert_eq!(
        (status.relay, status.shards[0].shard),
        (RelayId(0), Shard(0))
    );
}

#[tokio::test]
async fn strangers_and_bad_frames_lose_their_links_and_nothing_else() {
    // With five, relay 0 lacks a shard.
    let mut plan = Plan::small(1);
    plan.settings.replicas = 5;
    let (mut cluster, _root) = running(plan);
    let organizer = cluster.federation().organizers[0].clone();
    let address = &cluster.federation().directory.relays[0].mesh_address;
    let mut plain = TcpStream::connect(address).unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let stranger = Identity::generate(&mut rand::rng());
    expect_close(&mut link(&cluster, RelayId(0), &stranger).await).await;

    let follow = |shard, from| ToRelay::Follow { shard, from };
    let no_such_shard = lantern_link::encode(&follow(Shard(999), None));
    for frame in [vec![0xff; 9].into(), vec![1; 1 << 20].into(), no_such_shard] {
        let mut agent = link(&cluster, RelayId(0), &organizer).await;
        agent.sender.send_encoded(frame).await.ok();
        expect_close(&mut agent).await;
    }

    let mut agent = link(&cluster, RelayId(0), &organizer).await;
    let (shard, round) = (Shard(0), round_now(&cluster));
    let offer = ToRelay::Offer {
        shard,
        round: Round(round.0 + 100),
        offer: Offer::Columns(Bytes::new()),
    };
    agent.sender.send(&offer).await.unwrap();
    let answer = |frame| match frame {
        ToAgent::Refused { refusal, .. } | ToAgent::CannotFollow { refusal, .. } => Some(refusal),
        _ => None,
    };
    assert_eq!(expect(&mut agent, answer).await, Some(Refusal::NotInvited));
    agent.sender.send(&follow(Shard(1), None)).await.unwrap();
    assert_eq!(expect(&mut agent, answer).await, Some(Refusal::NotAReplica));

    // Old receipts and then new ones, without a gap.
    let held = eventually(|| Some(pages(&cluster).len() as u64).filter(|held| *held >= 2));
    agent
        .sender
        .send(&follow(shard, Some(PageNumber(0))))
        .await
        .unwrap();
    for number in 0..held + 2 {
        let receipt = expect(&mut agent, |frame| match frame {
            ToAgent::Receipt(receipt) => Some(receipt),
            _ => None,
        });
        let receipt = receipt.await.unwrap();
        assert_eq!(receipt.receipt.number, PageNumber(number));
        receipt.verify(&cluster.federation().directory).unwrap();
    }

    (1..6).try_for_each(|relay| cluster.kill(relay)).unwrap();
    let not_about_a_round = |frame| answer(frame).filter(|it| *it != Refusal::Aborted);
    assert!(matches!(
        expect(&mut agent, not_about_a_round).await,
        Some(Refusal::NoMajority | Refusal::CatchingUp)
    ));
    cluster.check_running().unwrap();
}

#[tokio::test]
async fn idle_strangers_cannot_lock_an_agent_out() {
    let (cluster, _root) = running(Plan::small(1));
    let replicas = cluster.federation().directory.replicas(Shard(0)).to_vec();
    let leader = eventually(|| status(&cluster, 0)?.shards.first()?.replica.leader);
    is_invited_past_strangers(&cluster, leader, &replicas).await;
}

/// The first invite from any of `relays`. On a rota only the leader invites, and any replica may lead.
async fn first_invite(cluster: &Cluster, relays: &[RelayId], identity: &Identity) -> Option<Task> {
    let invited = |frame| match frame {
        ToAgent::Invite(Invite { task, .. }) => Some(task),
        _ => None,
    };
    let wait =
        async |relay: &RelayId| expect(&mut link(cluster, *relay, identity).await, invited).await;
    select_all(relays.iter().map(|it| Box::pin(wait(it))))
        .await
        .0
}

async fn is_invited_past_strangers(cluster: &Cluster, crowded: RelayId, relays: &[RelayId]) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).unwrap();
    let keys = cluster.federation();
    let address = &keys.directory.relay(crowded).unwrap().mesh_address;
    let connect = |_| TcpStream::connect(address).unwrap();
    let _more_than_the_handshake_limit: Vec<TcpStream> = (0..1100).map(connect).collect();
    let invite = first_invite(cluster, relays, &keys.organizers[0]).await;
    assert!(invite.is_some());
}

fn with_another_name(directory: &[u8]) -> Vec<u8> {
    let mut altered = directory.to_vec();
    let name = altered.windows(5).position(|text| text == b"Local");
    altered[name.unwrap()] = b'V';
    altered
}

#[tokio::test]
async fn a_relay_remembers_an_agent_over_a_restart_and_tells_only_her_and_the_administrator() {
    let (mut cluster, _root) = running(Plan::small(1));
    let keys = cluster.federation().clone();
    let welcome = |frame| match frame {
        ToAgent::Welcome { stamp } => Some(stamp),
        _ => None,
    };
    let contacts = |cluster: &Cluster, pass: Pass| {
        let body = client(cluster, 5)
            .get(&format!("/v1/organizers/{pass}"))
            .ok()?;
        serde_json::from_slice::<Vec<(PublicKey, LastContact)>>(&body).ok()
    };
    let (pass, key) = (Pass::new(&keys.federation), keys.organizers[0].public_key());
    assert_eq!(contacts(&cluster, pass), Some(vec![]));

    let mut agent = link(&cluster, RelayId(5), &keys.organizers[0]).await;
    greet(&mut agent).await;
    assert_eq!(expect(&mut agent, welcome).await, Some(None));
    agent.sender.send(&ToRelay::Stamp([7; 32])).await.unwrap();
    let offer = |round| ToRelay::Offer {
        shard: Shard(0),
        round,
        offer: Offer::Columns(Bytes::new()),
    };
    let last_offer = || contacts(&cluster, pass).unwrap()[0].1.last_offer;
    for untimely in [Round(1), Round(u64::MAX)] {
        agent.sender.send(&offer(untimely)).await.unwrap();
        let refused = |frame| {
            matches!(frame, ToAgent::Refused { round, .. } if round == untimely).then_some(())
        };
        expect(&mut agent, refused).await.unwrap();
        assert_eq!(last_offer(), None);
    }
    let mut round = None;
    for _ in 0..100 {
        agent
            .sender
            .send(&offer(round_now(&cluster).next()))
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        round = last_offer();
        if round.is_some() {
            break;
        }
    }
    let saved = || std::fs::read(cluster.relay_dir(5).join("contacts")).ok();
    eventually(|| saved().filter(|file| file.windows(32).any(|it| it == [7; 32])));
    cluster.kill(5).unwrap();
    cluster.start(5).unwrap();

    let [(who, contact)] = eventually(|| contacts(&cluster, pass))[..] else {
        panic!("there is one organizer");
    };
    let known = (
        who,
        contact.release,
        round.is_some() && contact.last_offer >= round,
    );
    assert_eq!(known, (key, Some(Release::this()), true));
    assert_eq!(contacts(&cluster, Pass::new(&keys.organizers[0])), None);
    let public = client(&cluster, 5).get("/v1/status").unwrap();
    assert!(!String::from_utf8_lossy(&public).contains(&key.to_string()));
    let all_told = |it: &Status| {
        it.peers
            .iter()
            .filter(|(_, it)| it.release.is_some())
            .count()
            == 5
    };
    eventually(|| status(&cluster, 5).filter(all_told));

    let mut agent = link(&cluster, RelayId(5), &keys.organizers[0]).await;
    greet(&mut agent).await;
    assert_eq!(expect(&mut agent, welcome).await, Some(Some([7; 32])));
}

#[tokio::test]
async fn a_new_directory_spreads_from_one_relay_and_takes_effect_at_its_round() {
    // The first is the likeliest to invite.
    let inviters = &[0, 2, 3, 4, 5].map(RelayId);
    let (mut cluster, _root) = running(Plan::small(1));
    let keys = cluster.federation().clone();
    let mut revoked = link(&cluster, inviters[0], &keys.organizers[0]).await;
    greet(&mut revoked).await;
    cluster.kill(1).unwrap();

    let newcomer = Identity::generate(&mut rand::rng());
    let activation = Round(round_now(&cluster).0 + 6);
    let mut next = keys.directory.successor(activation);
    next.organizers = vec![OrganizerEntry::new(
        OrganizerId(1),
        "New".into(),
        newcomer.card(),
        1,
    )];
    next.settings.pace += 3;
    let next = next.sign(&keys.federation).unwrap();
    let refusal = client(&cluster, 2)
        .post("/v1/directory", &with_another_name(next.bytes()))
        .unwrap_err();
    assert!(refusal.to_string().contains("signature"), "{refusal}");
    client(&cluster, 2)
        .post("/v1/directory", next.bytes())
        .unwrap();

    let file = expect(&mut revoked, |frame| match frame {
        ToAgent::Directory(file) => Some(file),
        _ => None,
    });
    let passed = file.await.unwrap();
    assert!(passed.len() < next.bytes().len() / 2);
    let known = lantern_protocol::Directories::new(keys.directory.clone()).unwrap();
    assert_eq!(known.verify_passed(passed).unwrap().bytes(), next.bytes());
    for relay in inviters {
        eventually(|| status(&cluster, relay.0.into()).filter(|status| status.directory == 2));
    }
    let invite = first_invite(&cluster, inviters, &newcomer).await;
    let task = invite.unwrap();
    assert!(task.round >= activation && task.directory == 2);
    let too_late = |frame| match frame {
        ToAgent::Invite(it) => (it.task.round >= activation).then_some(()),
        _ => None,
    };
    assert_eq!(expect(&mut revoked, too_late).await, None);

    cluster.start(1).unwrap();
    for relay in 0..6 {
        eventually(|| status(&cluster, relay).filter(|status| status.directory == 2));
        assert!(
            cluster
                .relay_dir(relay)
                .join("directories/2.directory")
                .exists()
        );
    }
    let passed = |pages: &Vec<Page>| {
        pages
            .last()
            .is_some_and(|page| page.header.round >= activation)
    };
    for page in eventually(|| Some(pages(&cluster)).filter(passed)) {
        let version = if page.header.round < activation {
            &keys.directory
        } else {
            &next
        };
        assert_eq!(page.columns().len(), usize::from(version.settings.pace));
    }
}
