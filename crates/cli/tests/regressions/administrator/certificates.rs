//! The certificate that a relay shows to browsers.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use lantern_cluster::ReservedPort;
use lantern_protocol::clock::now_ms;
use rcgen::{Certificate, CertificateParams, KeyPair};
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use super::said;
use crate::federation_world::World;
use crate::support::command;

const HOST: &str = "localhost";

/// Whether a browser that trusts the certificate is shown one that has expired.
fn shows_expired(address: &str, trusted: &Certificate) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.der().clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".into()];
    let mut browser = ClientConnection::new(config.into(), HOST.try_into().unwrap()).unwrap();
    let handshake = TcpStream::connect(address).and_then(|mut it| browser.complete_io(&mut it));
    handshake.is_err_and(|it| it.to_string().contains("certificate expired"))
}

/// On a machine that takes `chain.pem` for an authority.
fn trusting_status(world: &World, relay: u16) -> String {
    let mut status = command(&world.root, &format!("relay --dir r{relay} status"));
    said(&status.env("SSL_CERT_FILE", "chain.pem").output().unwrap())
}

const WITH_CERTIFICATE: &str = "--web-certificate chain.pem --web-key key.pem";

/// On such a machine too. Returns once the relay answers.
fn restart_trusting(world: &mut World, relay: u16, options: &str) {
    let name = format!("r{relay}");
    world.kill(&name);
    let line = format!("relay --dir {name} run {options}");
    world.start_with(&name, &line, |it| _ = it.env("SSL_CERT_FILE", "chain.pem"));
    world.wait_for("the relay", || {
        trusting_status(world, relay).contains("agents linked")
    });
}

#[test]
fn every_status_fails_while_a_relay_lacks_its_certificate_or_the_apps_site_is_down() {
    let mut world = World::founded_with(2, "--buckets 1");
    let direct = [0, 1].map(|it| world.newest().relays[it].public_address.clone());
    let hosts = direct.iter().map(|it| it.split(':').next().unwrap().into());
    let made = rcgen::generate_simple_self_signed(Vec::from_iter(hosts)).unwrap();
    fs::write(world.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(world.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let reserved = ReservedPort::new().unwrap();
    let admin = reserved.address;
    let watched = format!("--admin-listen {admin}");
    restart_trusting(&mut world, 0, &format!("{watched} {WITH_CERTIFICATE}"));
    restart_trusting(&mut world, 1, WITH_CERTIFICATE);
    world.wait_until_clean();

    let site = tokio::runtime::Runtime::new().unwrap();
    let listener = site
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let app = listener.local_addr().unwrap();
    fs::write(world.path("federation/index.html"), "The app").unwrap();
    let files = tower_http::services::ServeDir::new(world.path("federation"));
    site.spawn(axum::serve(listener, axum::Router::new().fallback_service(files)).into_future());
    let [a, b] = direct;
    world.change(&format!(
        "set --app-address http://{app} --web-address 0=https://{a} --web-address 1=https://{b}"
    ));
    let fed_status = |world: &World| {
        let mut status = command(&world.root, "fed status --relays");
        status.env("SSL_CERT_FILE", "chain.pem").output().unwrap()
    };
    let ask = |path: &str| {
        let (mut socket, mut answer) = (TcpStream::connect(admin).ok()?, String::new());
        write!(
            socket,
            "GET {path} HTTP/1.1\r\nhost: {admin}\r\nconnection: close\r\n\r\n"
        )
        .ok()?;
        socket.read_to_string(&mut answer).ok().map(|_| answer)
    };
    let health_is = |words| ask("/healthz").is_some_and(|it| it.contains(words));
    let is_well = |world: &World| fed_status(world).status.success() && health_is("200 OK");
    world.wait_for("health", || is_well(&world));

    restart_trusting(&mut world, 0, &watched);
    world.wait_for("the problem", || health_is("browsers are turned away"));
    assert!(!ask("/metrics").unwrap().contains("lantern_problems 0"));
    // Until the shard has pages again, the status fails for that.
    world.wait_for("the app to be called cut off", || {
        let status = fed_status(&world);
        let found = said(&status);
        status.status.code() == Some(1)
            && found.contains("browsers cannot reach relay 0")
            && found.contains("the app is cut off")
            && !found.contains("reach relay 1")
    });

    restart_trusting(&mut world, 0, &format!("{watched} {WITH_CERTIFICATE}"));
    world.wait_for("health", || is_well(&world));
    drop(site);
    let found = fed_status(&world);
    assert_eq!(found.status.code(), Some(1));
    assert!(said(&found).contains("the app's site at"));
}

#[test]
fn a_status_says_that_browsers_are_shown_an_expired_certificate() {
    let mut world = World::founded_with(2, "--buckets 1");
    let key = KeyPair::generate().unwrap();
    let mut terms = CertificateParams::new([HOST.into()]).unwrap();
    terms.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_millis(now_ms() + 3_000);
    let certificate = terms.self_signed(&key).unwrap();
    fs::write(world.path("chain.pem"), certificate.pem()).unwrap();
    fs::write(world.path("key.pem"), key.serialize_pem()).unwrap();
    world.kill("r0");
    world.start(
        "r0",
        "relay --dir r0 run --web-certificate chain.pem --web-key key.pem",
    );
    world.wait_until_clean();

    // This stands for a renewed key that only root may read, since tests may run as root.
    fs::remove_file(world.path("key.pem")).unwrap();
    let address = world.newest().relays[0].public_address.clone();
    world.wait_for("the expiry", || shows_expired(&address, &certificate));
    let statuses = ["relay --dir r0 status", "fed status"].map(|it| said(&world.run(it)));
    let statuses = statuses.concat().to_lowercase();
    assert!(
        statuses.contains("certificate") || statuses.contains("browser"),
        "{statuses}"
    );
}

#[test]
fn a_relay_runs_without_its_web_certificate_says_so_and_takes_it_up_when_it_comes() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.kill("r0");
    world.start(
        "r0",
        "relay --dir r0 run --web-certificate chain.pem --web-key key.pem",
    );
    let status = || said(&world.run("relay --dir r0 status"));
    world.wait_for("the problem", || status().contains("no certificate"));
    let made = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
    fs::write(world.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(world.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    world.wait_for("its end", || !status().contains("certificate"));
    world.wait_until_clean();
}

#[test]
fn a_status_says_that_a_full_web_server_turns_browsers_away() {
    let mut world = World::founded_with(2, "--buckets 1");
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", front.local_addr().unwrap());
    // As nginx does once its connections are taken.
    std::thread::spawn(move || front.incoming().for_each(drop));
    let direct = format!("https://{}", world.newest().relays[1].public_address);
    let made = rcgen::generate_simple_self_signed([direct[8..].split(':').next().unwrap().into()])
        .unwrap();
    fs::write(world.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(world.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    world.kill("r1");
    world.start(
        "r1",
        "relay --dir r1 run --web-certificate chain.pem --web-key key.pem",
    );
    world.wait_until_clean();
    world.ok(&format!(
        "fed set --web-address 0={url} --web-address 1={direct} --in 3"
    ));
    world.ok("fed publish");
    let status = |id: u16| said(&world.run(&format!("relay --dir r{id} status")));
    world.wait_for("the problem", || {
        status(0).contains("PROBLEM: browsers are turned away")
    });
    world.wait_for("the unknown issuer", || status(1).contains("UnknownIssuer"));
    assert!(!world.run("relay --dir r1 status").status.success());
    restart_trusting(&mut world, 1, WITH_CERTIFICATE);
    let trusting = trusting_status(&world, 1);
    assert!(!trusting.contains("browsers"), "{trusting}");
}

#[test]
fn a_relay_that_visits_by_another_way_is_well_although_its_address_leads_elsewhere() {
    let mut world = World::founded_with(2, "--buckets 1");
    let router = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = router.local_addr().unwrap().port();
    // As a router does that lets in only those who come from outside.
    std::thread::spawn(move || router.incoming().for_each(drop));
    let made = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
    fs::write(world.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(world.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    world.change(&format!("set --web-address 0=https://{HOST}:{port}"));
    let is_refused = |world: &World| trusting_status(world, 0).contains("browsers are turned away");
    let via = format!("--web-via {}", world.newest().relays[0].public_address);

    restart_trusting(&mut world, 0, WITH_CERTIFICATE);
    world.wait_for("the problem", || is_refused(&world));
    restart_trusting(&mut world, 0, &via);
    world.wait_for("the missing certificate", || is_refused(&world));
    restart_trusting(&mut world, 0, &format!("{via} {WITH_CERTIFICATE}"));
    world.wait_for("health", || !trusting_status(&world, 0).contains("PROBLEM"));
    // Time for its first visit.
    std::thread::sleep(Duration::from_secs(2));
    assert!(!is_refused(&world));
}

#[test]
fn a_status_refuses_a_certificate_for_another_name_whoever_issued_it() {
    let mut world = World::founded_with(2, "--buckets 1");
    let made = rcgen::generate_simple_self_signed(["other.test".into()]).unwrap();
    fs::write(world.path("chain.pem"), made.cert.pem()).unwrap();
    fs::write(world.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    world.kill("r0");
    world.start(
        "r0",
        "relay --dir r0 run --web-certificate chain.pem --web-key key.pem",
    );
    world.wait_until_clean();
    let address = world.newest().relays[0].public_address.clone();
    world.ok(&format!("fed set --web-address 0=https://{address} --in 3"));
    world.ok("fed publish");
    world.wait_for("the problem", || {
        said(&world.run("relay --dir r0 status")).contains("PROBLEM: browsers are turned away")
    });
    let trusting = trusting_status(&world, 0);
    assert!(trusting.contains("not valid for name"), "{trusting}");
}
