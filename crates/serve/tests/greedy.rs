//! One client takes all that it can, and the others are served all the same.

mod client;
mod fixture;

use std::io::{Read, Write};
use std::sync::atomic::Ordering::SeqCst;

use client::*;
use fixture::{Fixture, page};
use lantern_protocol::SignedDirectory;
use lantern_serve::Limits;

/// The fixture takes no directory, and says so of any that arrives whole.
fn assert_a_directory_gets_through(fixture: &Fixture) {
    let post =
        b"POST /v1/directory HTTP/1.1\r\nconnection: close\r\ncontent-length: 200000\r\n\r\n";
    let answer = rest(send(fixture, &[&post[..], &[b'x'; 200_000]].concat()));
    assert!(String::from_utf8(answer).unwrap().contains("never changes"));
}

fn assert_a_phone_catches_up(fixture: &Fixture) {
    let (head, pages) = get(fixture, "/v1/buckets/3/pages?from=7");
    assert!(pages.starts_with(&page(7, BYTES)), "{head}");
}

#[test]
fn an_upload_of_one_byte_chunks_holds_only_its_bytes() {
    let fixture = with_pages(100);
    let post = b"POST /v1/directory HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";
    let mut greedy = send(&fixture, post);
    greedy
        .get_mut()
        .write_all(&b"1\r\nx\r\n".repeat(1 << 18))
        .unwrap();
    assert_a_phone_catches_up(&fixture);
    assert_a_directory_gets_through(&fixture);
    greedy.get_mut().write_all(b"0\r\n\r\n").unwrap();
    assert!(head(&mut greedy).contains(" 400 "));
}

#[test]
fn stalled_uploads_give_way_to_a_later_one() {
    let fixture = with_pages(100);
    let most = SignedDirectory::MAX_BYTES;
    let post = format!("POST /v1/directory HTTP/1.1\r\ncontent-length: {most}\r\n\r\n");
    let all_but_a_byte = [post.as_bytes(), &vec![b'x'; most - 1]].concat();
    let stall = |_| {
        let mut client = send(&fixture, b"");
        // An upload that has given way may be cut off.
        _ = client.get_mut().write_all(&all_but_a_byte);
        client
    };
    let _stalled: Vec<_> = (0..9).map(stall).collect();
    assert_a_phone_catches_up(&fixture);
    assert_a_directory_gets_through(&fixture);
}

#[test]
fn readers_that_never_read_only_shorten_the_runs_of_others() {
    let fixture = with_pages(100);
    let stall = |_| {
        let mut client = send(
            &fixture,
            &b"GET /v1/buckets/3/pages HTTP/1.1\r\n\r\n".repeat(4),
        );
        client.get_mut().read_exact(&mut [0]).unwrap();
        client
    };
    let _stalled: Vec<_> = (0..700).map(stall).collect();
    assert_a_phone_catches_up(&fixture);
    assert_a_directory_gets_through(&fixture);
}

/// If streams had to wait for these answers, they would for half an hour.
#[test]
fn pipelined_requests_do_not_stop_the_streams() {
    let limits = Limits {
        uplink_bits_per_s: Some(1_000_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    let mut phone = stream(&fixture, "");
    for path in ["status", "buckets/3/head", "nothing"] {
        let mut greedy = send(&fixture, b"");
        for _ in 0..40 {
            write!(
                greedy.get_mut(),
                "{}",
                format!("GET /v1/{path} HTTP/1.1\r\n\r\n").repeat(25)
            )
            .unwrap();
        }
        // More than its allowance, and so at the pace of a pull.
        for _ in 0..20 {
            let length = head(&mut greedy)
                .lines()
                .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            greedy.read_exact(&mut vec![0; length.unwrap()]).unwrap();
        }
        let number = fixture.pages.next.load(SeqCst);
        fixture.publish();
        expect_page(&mut phone, number);
    }
}

#[test]
fn a_relay_that_is_nearly_out_of_connections_closes_one_that_only_watches() {
    for (connections, status) in [(1, " 503 "), (100, " 200 ")] {
        let limits = Limits {
            connections,
            ..Limits::default()
        };
        let fixture = Fixture::start(BYTES, limits);
        let request = b"HEAD /v1/buckets/3/head HTTP/1.1\r\n\r\n";
        let mut watcher = send(&fixture, request);
        assert!(head(&mut watcher).contains(" 200 "));
        watcher.get_mut().write_all(request).unwrap();
        let second = head(&mut watcher);
        assert!(second.contains(status), "{second}");
        assert_eq!(second.contains("connection: close"), connections == 1);
    }
}
