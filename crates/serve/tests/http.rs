mod fixture;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fixture::{Fixture, page};
use lantern_link::tls;
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_serve::Limits;
use rustls::{ClientConnection, StreamOwned};

const BYTES: usize = 6000;

type Client = BufReader<StreamOwned<ClientConnection, TcpStream>>;

fn with_pages(count: u64) -> Fixture {
    let fixture = Fixture::start(BYTES, Limits::default());
    (0..count).for_each(|_| fixture.publish());
    fixture
}

fn send(fixture: &Fixture, request: &[u8]) -> Client {
    let config = tls::anonymous_client(fixture::identity().public_key());
    let socket = TcpStream::connect(fixture.address).unwrap();
    let limit = Duration::from_secs(30);
    socket.set_read_timeout(Some(limit)).unwrap();
    let session = ClientConnection::new(config, tls::server_name()).unwrap();
    let mut stream = StreamOwned::new(session, socket);
    stream.write_all(request).unwrap();
    BufReader::new(stream)
}

fn ask(fixture: &Fixture, path: &str) -> Client {
    let request = format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    send(fixture, request.as_bytes())
}

fn head(client: &mut Client) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(client.read_line(&mut head).unwrap() > 0, "{head}");
    }
    head
}

fn rest(mut client: Client) -> Vec<u8> {
    let mut body = Vec::new();
    if let Err(error) = client.read_to_end(&mut body) {
        assert_eq!(error.kind(), std::io::ErrorKind::UnexpectedEof);
    }
    body
}

fn get(fixture: &Fixture, path: &str) -> (String, Vec<u8>) {
    let mut client = ask(fixture, path);
    (head(&mut client), rest(client))
}

fn stream(fixture: &Fixture, query: &str) -> Client {
    let mut client = ask(fixture, &format!("/v1/buckets/3/stream{query}"));
    assert!(head(&mut client).starts_with("HTTP/1.1 200"));
    client
}

fn expect_page(client: &mut Client, number: u64) {
    let mut received = vec![0; BYTES];
    client.read_exact(&mut received).unwrap();
    assert!(received == page(number, BYTES), "page {number}");
}

#[test]
fn a_stream_gives_the_backlog_and_then_new_pages_without_a_gap() {
    let fixture = with_pages(200);
    let mut old = stream(&fixture, "?from=5");
    let mut new = stream(&fixture, "");
    expect_page(&mut new, 199);
    (5..200).for_each(|number| expect_page(&mut old, number));
    for number in 200..300 {
        fixture.publish();
        expect_page(&mut old, number);
        expect_page(&mut new, number);
    }
}

#[test]
fn a_chained_stream_leaves_out_the_context_of_new_pages() {
    let fixture = with_pages(1);
    let mut client = stream(&fixture, "?from=1&chained=1");
    // A page that is published before the stream has caught up goes whole.
    for number in 1.. {
        fixture.publish();
        let (whole, mut start) = (page(number, BYTES), [0]);
        client.read_exact(&mut start).unwrap();
        let skipped = if start[0] == whole[0] {
            0
        } else {
            CONTEXT_BYTES
        };
        let mut rest = vec![0; BYTES - skipped - 1];
        client.read_exact(&mut rest).unwrap();
        assert_eq!(rest, whole[skipped + 1..]);
        if skipped > 0 {
            break;
        }
        assert!(number < 200, "every page came whole");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}

#[test]
fn a_phone_that_stops_reading_is_cut_off_and_delays_no_other() {
    let fixture = with_pages(1);
    let (mut stuck, mut reading) = (stream(&fixture, ""), stream(&fixture, ""));
    expect_page(&mut stuck, 0);
    expect_page(&mut reading, 0);
    for number in 1..3000 {
        fixture.publish();
        expect_page(&mut reading, number);
    }
    assert_eq!(fixture.server.stats().shed, 1);
    let received = rest(stuck);
    for (number, bytes) in (1..).zip(received.chunks_exact(BYTES)) {
        assert!(bytes == page(number, BYTES));
    }
}

#[test]
fn a_replica_that_falls_behind_ends_streams_but_still_serves_old_pages() {
    let fixture = with_pages(100);
    let mut client = stream(&fixture, "");
    expect_page(&mut client, 99);
    fixture.pages.behind.store(true, SeqCst);
    assert!(rest(client).is_empty());
    for path in ["stream?from=100", "pages/100"] {
        let (head, _) = get(&fixture, &format!("/v1/buckets/3/{path}"));
        assert!(head.contains(" 503 ") && head.contains("retry-after"));
    }
    assert!(get(&fixture, "/v1/buckets/3/pages/7").1 == page(7, BYTES));
    assert!(rest(stream(&fixture, "?from=99")) == page(99, BYTES));
    let (_, head) = get(&fixture, "/v1/buckets/3/head");
    let head: serde_json::Value = serde_json::from_slice(&head).unwrap();
    assert_eq!(
        head,
        serde_json::json!({"first": 0, "next": 100, "current": false})
    );
}

#[test]
fn a_request_for_the_next_page_waits_for_it() {
    let fixture = with_pages(3);
    let mut client = ask(&fixture, "/v1/buckets/3/pages/3");
    get(&fixture, "/v1/buckets/3/head");
    fixture.publish();
    assert!(head(&mut client).contains("immutable"));
    expect_page(&mut client, 3);
}

#[test]
fn a_run_of_pages_is_whole_and_bounded() {
    let fixture = with_pages(200);
    let (_, two) = get(&fixture, "/v1/buckets/3/pages?from=198&count=9");
    assert!(two == [page(198, BYTES), page(199, BYTES)].concat());
    let (_, many) = get(&fixture, "/v1/buckets/3/pages?from=0");
    assert_eq!(many.len(), (256usize << 10).next_multiple_of(BYTES));
}

#[test]
fn bad_requests_get_a_status_that_no_cache_keeps() {
    let fixture = with_pages(200);
    fixture.pages.first.store(10, SeqCst);
    let cases = [
        ("/v1/buckets/3/pages/9", 410),
        ("/v1/buckets/3/stream?from=9", 410),
        ("/v1/buckets/3/pages/18446744073709551615", 404),
        ("/v1/buckets/3/pages?from=18446744073709551615", 404),
        ("/v1/buckets/3/pages?count=0", 400),
        ("/v1/buckets/3/stream?from=-1", 400),
        ("/v1/buckets/4/head", 404),
        ("/v1/buckets/65535/pages/0", 404),
        ("/v1/buckets/65536/head", 400),
        ("/v1/directory/0", 404),
        ("/", 404),
    ];
    for (path, status) in cases {
        let (head, _) = get(&fixture, path);
        assert!(head.contains(&format!(" {status} ")), "{path}: {head}");
        assert!(head.contains("no-store"), "{path}: {head}");
    }
    assert!(head(&mut send(&fixture, b"\0\xff nonsense\r\n\r\n")).contains(" 400 "));
    let post = b"POST /v1/directory HTTP/1.1\r\ncontent-length: 1\r\n\r\nx";
    assert!(head(&mut send(&fixture, post)).contains(" 400 "));
}

#[test]
fn a_phone_past_the_limit_is_told_when_to_come_back() {
    let limits = Limits {
        connections: 1,
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    let mut admitted = stream(&fixture, "");
    let (head, _) = get(&fixture, "/v1/buckets/3/head");
    assert!(head.contains(" 503 ") && head.contains("retry-after: 5"));
    fixture.publish();
    expect_page(&mut admitted, 0);
}

#[test]
fn a_relay_that_refuses_pulls_still_gives_its_status() {
    let limits = Limits {
        uplink_bits_per_s: Some(10_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    (0..40).for_each(|_| fixture.publish());
    let answers = ["/v1/buckets/3/pages", "/v1/status", "/v1/buckets/3/pages"];
    let codes = answers.map(|path| get(&fixture, path).0[9..12].to_owned());
    assert_eq!(codes, ["200", "200", "503"]);
}

#[test]
fn a_stream_that_is_behind_catches_up_on_an_idle_link_without_a_new_page() {
    let limits = Limits {
        uplink_bits_per_s: Some(200_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    (0..8).for_each(|_| fixture.publish());
    let mut client = stream(&fixture, "?from=0");
    (0..8).for_each(|number| expect_page(&mut client, number));
}

#[test]
fn after_a_restart_a_stream_that_is_nearly_level_is_not_refused_with_the_pulls() {
    let limits = Limits {
        uplink_bits_per_s: Some(1_000_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    fixture.pages.next.store(100, SeqCst);
    let crowd: Vec<_> = (0..8)
        .map(|_| ask(&fixture, "/v1/buckets/3/pages"))
        .collect();
    let mut early = stream(&fixture, "?from=98");
    (98..100).for_each(|number| expect_page(&mut early, number));
    fixture.publish();
    let mut late = stream(&fixture, "?from=95");
    (95..=100).for_each(|number| expect_page(&mut late, number));
    expect_page(&mut early, 100);
    drop(crowd);
}

#[test]
fn on_a_thin_uplink_a_run_of_pages_holds_streams_up_only_briefly() {
    let limits = Limits {
        uplink_bits_per_s: Some(1_000_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    (0..100).for_each(|_| fixture.publish());
    assert_eq!(get(&fixture, "/v1/buckets/3/pages").1.len(), 6 * BYTES);
}

#[test]
fn no_page_is_spent_on_a_closed_stream_when_the_uplink_is_limited() {
    let limits = Limits {
        uplink_bits_per_s: Some(1_000_000_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    let (mut leaving, mut staying) = (stream(&fixture, ""), stream(&fixture, ""));
    fixture.publish();
    expect_page(&mut leaving, 0);
    expect_page(&mut staying, 0);
    drop(leaving);
    for number in 1..3 {
        fixture.publish();
        expect_page(&mut staying, number);
    }
    assert!(fixture.server.stats().served_bytes <= 4 * BYTES as u64);
}
