//! `lantern host`, with a push service of the test's own.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::world::World;

/// Answers with the status that a path starts with, and always names another place.
struct PushService {
    origin: String,
    pushes: Arc<Mutex<Vec<(String, HeaderMap)>>>,
    _runtime: Runtime,
}

impl PushService {
    fn start() -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let origin = format!("http://{}", listener.local_addr().unwrap());
        let pushes = Arc::<Mutex<Vec<_>>>::default();
        let log = pushes.clone();
        let answer = async move |uri: Uri, headers: HeaderMap| {
            log.lock().push((uri.path().to_owned(), headers));
            let status: StatusCode = uri.path()[1..4].parse().unwrap();
            (status, [("location", "/201/redirected")])
        };
        let routes = Router::new().route("/{*path}", axum::routing::post(answer));
        runtime.spawn(axum::serve(listener, routes).into_future());
        Self {
            origin,
            pushes,
            _runtime: runtime,
        }
    }

    fn to(&self, path: &str) -> Vec<HeaderMap> {
        let pushes = self.pushes.lock();
        let those = pushes.iter().filter(|it| it.0 == path);
        those.map(|it| it.1.clone()).collect()
    }
}

struct Host(String);

impl Host {
    fn start(world: &mut World, line: &str, subscriptions: usize) -> Self {
        world.start("host", line);
        let log = || fs::read_to_string(world.path("host.log")).unwrap();
        let address = || Some((log().split_once("Serving http://")?.1.split_once("/\n")?.0).into());
        world.wait_for("the host", || address().is_some());
        let restored = format!("subscriptions={subscriptions} ");
        world.wait_for(&restored, || log().contains(&restored));
        Self(address().unwrap())
    }

    fn ask(&self, what: &str, header: &str, body: &str) -> String {
        let request = format!(
            "{what} HTTP/1.1\r\nhost: app\r\nconnection: close\r\n{header}\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        let (mut socket, mut answer) = (TcpStream::connect(&self.0).unwrap(), Vec::new());
        socket.write_all(request.as_bytes()).unwrap();
        socket.read_to_end(&mut answer).unwrap();
        String::from_utf8_lossy(&answer).into()
    }

    fn get(&self, path: &str) -> String {
        let far_ahead = "if-modified-since: Fri, 01 Jan 2100 00:00:00 GMT";
        self.ask(&format!("GET {path}"), far_ahead, "")
    }

    fn key(&self) -> String {
        let answer = self.get("/wake");
        let offer: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        offer["key"].as_str().unwrap().into()
    }

    fn post(&self, verb: &str, from: &str, endpoint: &str, period_s: u32) -> u16 {
        let answer = self.ask(
            &format!("POST /wake/{verb}"),
            &format!("x-forwarded-for: {from}"),
            &json!({"endpoint": endpoint, "period_s": period_s}).to_string(),
        );
        answer[9..12].parse().unwrap()
    }
}

fn assert_empty_and_signed(push: &HeaderMap, key: &str, audience: &str) {
    assert!(push["content-length"] == "0" && push["ttl"] == "1" && push["urgency"] == "high");
    let token = push["authorization"].to_str().unwrap();
    let token = token.strip_prefix("vapid t=").unwrap();
    let token = token.strip_suffix(&format!(", k={key}")).unwrap();
    let (signed, signature) = token.rsplit_once('.').unwrap();
    let decode = |text: &str| BASE64.decode(text).unwrap();
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(key));
    key.verify(signed.as_bytes(), &decode(signature)).unwrap();
    let claims: Value = serde_json::from_slice(&decode(signed.split_once('.').unwrap().1)).unwrap();
    assert!(claims["aud"] == audience && claims["sub"] == "mailto:a@example.org");
}

/// No relay need run, and no page be made.
fn found(world: &mut World) {
    (0..2).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 500");
    world.ok("fed init");
    let requests = "r0/request.json r1/request.json ana/request.json";
    world.ok(&format!(
        "fed found --name Mutual --buckets 1 --pace-for whole --peak 1000 {requests}"
    ));
    world.hand_directories_to(0);
    world.ok("relay --dir r0 found");
}

#[test]
fn the_host_serves_the_app_and_pushes_through_a_restart() {
    let (service, unlisted) = (PushService::start(), PushService::start());
    let mut world = World::new();
    found(&mut world);
    let at = |path: &str| format!("{}{path}", service.origin);
    let line = format!(
        "host --app app --listen 127.0.0.1:0 --fetch-every 1 --periods 1 --most-per-network 3 \
         --contact mailto:a@example.org --push-service {}",
        service.origin
    );
    world.refused(&line, "has no index.html");
    fs::create_dir(world.path("app")).unwrap();
    fs::write(world.path("app/index.html"), "the app").unwrap();
    world.refused(&line, "`directories` folder");
    world.copy("federation/directories", "host/directories");
    let host = Host::start(&mut world, &format!("{line} --proxy 127.0.0.1"), 0);
    let key = host.key();

    let front = host.get("/");
    assert!(front.ends_with("the app"), "{front}");
    let nginx = include_str!("../../../../../packaging/nginx/app.conf");
    for (_, header) in nginx.lines().filter_map(|it| it.split_once("add_header ")) {
        let (name, value) = header.split_once(' ').unwrap();
        let header = format!(
            "{}: {}\r\n",
            name.to_lowercase(),
            value.trim_matches(['"', ';'])
        );
        assert!(front.contains(&header), "{header}{front}");
    }
    assert!(
        host.get("/directories/1.directory")
            .starts_with("HTTP/1.1 200")
    );
    assert!(
        host.get("/directories/../wake.sqlite")
            .starts_with("HTTP/1.1 404")
    );

    // These addresses are only words in a header.
    let home = "2001:db8:1::1";
    for (from, endpoint, period_s, status) in [
        (home, format!("{}/201/a", unlisted.origin), 1, 403),
        (home, "nonsense".into(), 1, 400),
        (home, at(&"/201".repeat(300)), 1, 400),
        (home, at("/201/a"), 2, 400),
        ("unknown", at("/201/a"), 1, 400),
        (home, at("/201/kept"), 1, 204),
        (home, at("/307/moved"), 1, 204),
        (home, at("/201/left"), 1, 204),
        (home, at("/201/kept"), 1, 204),
        ("192.0.2.1, 2001:db8:1:2::3", at("/201/a"), 1, 429),
    ] {
        let answer = host.post("subscribe", from, &endpoint, period_s);
        assert_eq!(answer, status, "{endpoint}");
    }
    // One network in 65,536 shares the count of the full one.
    let joins = |from: &&str| host.post("subscribe", from, &at("/410/ended"), 1) == 204;
    assert!(["192.0.2.1", "192.0.2.2", "192.0.2.3"].iter().any(joins));
    world.wait_for("pushes", || {
        service.to("/201/kept").len() >= 2 && service.to("/307/moved").len() >= 2
    });
    world.wait_for("the ended one to be erased", || {
        let stored = fs::read(world.path("host/wake.sqlite")).unwrap();
        !String::from_utf8_lossy(&stored).contains("/410/ended")
    });
    assert_eq!(host.post("unsubscribe", home, &at("/201/left"), 1), 204);

    world.kill("host");
    let host = Host::start(&mut world, &line, 2);
    assert_eq!(host.key(), key);
    let before = service.to("/201/kept").len();
    world.wait_for("more pushes", || {
        service.to("/201/kept").len() >= before + 2
    });
    for push in service.to("/201/kept") {
        assert_empty_and_signed(&push, &key, &service.origin);
    }
    assert!(service.to("/201/redirected").is_empty() && service.to("/201/a").is_empty());
    assert!(unlisted.pushes.lock().is_empty());
    // With no --proxy, the header is nobody's word.
    let forged = |n| {
        host.post(
            "subscribe",
            &format!("192.0.2.{n}"),
            &at(&format!("/201/{n}")),
            1,
        )
    };
    assert_eq!([1, 2, 3, 4].map(forged)[3], 429);

    world.ok("fed --offline set --uplink 0=100 --yes");
    world.hand_directories_to(0);
    world.start_relay(0);
    world.wait_for("a fresh copy", || {
        host.get("/directories/2.directory")
            .starts_with("HTTP/1.1 200")
    });
}
