//! The certificate that a relay shows to browsers.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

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
    let trusting = trusting_status(&world, 1);
    assert!(!trusting.contains("browsers"), "{trusting}");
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
