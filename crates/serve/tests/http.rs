mod client;
mod fixture;

use std::io::Read;
use std::sync::atomic::Ordering::SeqCst;

use client::*;
use fixture::{Fixture, page};
use lantern_protocol::feed::Signal;
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_protocol::{Bucket, PageNumber};
use lantern_serve::Limits;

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
fn a_chained_stream_leaves_out_the_context_of_new_pages_unless_the_width_changes() {
    let fixture = with_pages(1);
    let mut client = stream(&fixture, "?from=0&chained=1");
    expect_page(&mut client, 0);
    // The fixture's pages repeat their number, so bytes 11 and 12 are zeros in all of these.
    fixture.publish();
    let mut chained = vec![0; BYTES - CONTEXT_BYTES];
    client.read_exact(&mut chained).unwrap();
    assert!(chained == page(1, BYTES)[CONTEXT_BYTES..]);
    let wider = page(u64::MAX, BYTES);
    (fixture.server).publish(fixture::BUCKET, PageNumber(2), wider);
    expect_page(&mut client, u64::MAX);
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
    let mut received = Vec::new();
    // Its socket had no room for the rest of a page, or for `close_notify`.
    _ = stuck.read_to_end(&mut received);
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
fn a_replica_that_catches_up_during_a_request_does_not_call_its_old_head_current() {
    let fixture = with_pages(59);
    fixture.pages.next.store(67, SeqCst);
    fixture.pages.lacking.store(8, SeqCst);
    for (next, current) in [(59, false), (67, true)] {
        let (_, head) = get(&fixture, "/v1/buckets/3/head");
        assert_eq!(
            serde_json::from_slice::<serde_json::Value>(&head).unwrap(),
            serde_json::json!({"first": 0, "next": next, "current": current})
        );
    }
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
fn a_phone_that_cannot_read_the_pages_is_told_so_and_gets_no_feed() {
    let fixture = with_pages(2);
    for (query, status) in [
        ("newest=1&from=0&format=3", 426),
        ("format=3", 426),
        ("newest=1&from=0&format=4", 200),
        ("from=0", 200),
    ] {
        let answer = head(&mut ask(&fixture, &format!("/v1/buckets/3/feed?{query}")));
        assert!(answer.contains(&format!(" {status} ")), "{query}: {answer}");
    }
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
        ("/v1/buckets/3/feed?back=7", 400),
        ("/v1/buckets/256/head", 404),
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

/// The pulls take 20 s of the link, and the status would wait that long behind them.
#[test]
fn a_full_link_refuses_no_pull_and_gives_its_status_first() {
    let limits = Limits {
        uplink_bits_per_s: Some(200_000),
        ..Limits::default()
    };
    let fixture = Fixture::start(BYTES, limits);
    (0..40).for_each(|_| fixture.publish());
    let pulls = b"GET /v1/buckets/3/pages?from=7&count=1 HTTP/1.1\r\n\r\n".repeat(10);
    let mut crowd: Vec<_> = (0..8).map(|_| send(&fixture, &pulls)).collect();
    assert!(get(&fixture, "/v1/status").0.contains(" 200 "));
    assert!(fixture.server.stats().counts.backlog_bytes < 40 * BYTES as u64);
    for client in &mut crowd {
        assert!(head(client).contains(" 200 "));
        expect_page(client, 7);
    }
    assert_eq!(fixture.server.stats().shed, 0);
}

#[test]
fn a_feed_starts_with_the_newest_page_and_a_restarted_replica_reads_its_backlog_back() {
    let fixture = with_pages(0);
    fixture.pages.next.store(300, SeqCst);
    let mut client = ask(&fixture, "/v1/buckets/3/feed?from=297&back=0-142");
    assert!(head(&mut client).contains(" 200 "));
    let mut start = [0; 17];
    client.read_exact(&mut start).unwrap();
    let (first, next) = (140, 300);
    assert_eq!(Signal::decode(&start), Some(Signal::Start { first, next }));
    for number in [299, 298, 297, 141, 140] {
        expect_page(&mut client, number);
    }
    let mut tick = [0; 9];
    client.read_exact(&mut tick).unwrap();
    assert_eq!(Signal::decode(&tick), Some(Signal::Tick { next }));
}

#[test]
fn a_follower_serves_its_recent_pages_and_never_calls_one_pruned() {
    let fixture = with_pages(0);
    let status = |path| get(&fixture, &format!("/v1/buckets/4/{path}")).0[9..12].to_owned();
    fixture.pages.behind.store(true, SeqCst);
    assert_eq!(
        ["head", "feed", "subscription"].map(status),
        ["503", "503", "404"]
    );
    for number in [50, 51, 49] {
        (fixture.server).publish(Bucket(4), PageNumber(number), page(number, BYTES));
    }
    let older = ["pages/48", "pages?from=48", "stream?from=48"];
    assert_eq!(older.map(status), ["404"; 3]);
    let all = [49, 50, 51].map(|number| page(number, BYTES));
    assert!(get(&fixture, "/v1/buckets/4/pages?from=49").1 == all.concat());
    let head = serde_json::from_slice::<serde_json::Value>(&get(&fixture, "/v1/buckets/4/head").1);
    let expected = serde_json::json!({"first": 49, "next": 52, "current": false, "replica": false});
    assert_eq!(head.unwrap(), expected);
}

#[test]
fn a_follower_whose_own_copy_lags_is_current_only_with_the_pages_that_it_follows() {
    let fixture = with_pages(4);
    let follow = |numbers: std::ops::Range<u64>| {
        for number in numbers {
            (fixture.server).publish(Bucket(3), PageNumber(number), page(number, BYTES));
        }
        let head = get(&fixture, "/v1/buckets/3/head").1;
        serde_json::from_slice::<serde_json::Value>(&head).unwrap()
    };
    let head = |next, current| serde_json::json!({"first": 0, "next": next, "current": current});
    assert_eq!(follow(4..24), head(24, true));
    let all = Vec::from_iter((0..24).flat_map(|number| page(number, BYTES)));
    assert!(get(&fixture, "/v1/buckets/3/pages?from=0").1 == all);
    assert_eq!(follow(24..400), head(4, false));
    assert_eq!(&get(&fixture, "/v1/buckets/3/pages/4").0[9..12], "503");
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
fn after_a_restart_a_stream_that_is_nearly_level_does_not_wait_for_the_pulls() {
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
    assert_eq!(get(&fixture, "/v1/buckets/3/pages").1.len(), 2 * BYTES);
}

#[test]
fn a_feed_that_is_closed_while_its_shard_is_out_of_reach_gives_up_its_place() {
    let fixture = with_pages(1);
    fixture.pages.behind.store(true, SeqCst);
    let mut client = ask(&fixture, "/v1/buckets/3/feed?from=1");
    assert!(head(&mut client).contains(" 200 "));
    client.read_exact(&mut [0; 17]).unwrap();
    drop(client);
    let is_freed = |_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        fixture.server.stats().connections == 0
    };
    assert!((0..200).any(is_freed));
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
    assert!(fixture.server.stats().counts.served_bytes <= 4 * BYTES as u64);
}

#[test]
fn every_answer_has_a_date_and_head_leaves_out_only_the_body() {
    let fixture = with_pages(3);
    for path in [
        "buckets/3/pages/1",
        "buckets/3/stream",
        "directory",
        "status",
        "nothing",
    ] {
        let get = head(&mut ask(&fixture, &format!("/v1/{path}")));
        let request = format!("HEAD /v1/{path} HTTP/1.1\r\nconnection: close\r\n\r\n");
        let mut client = send(&fixture, request.as_bytes());
        let head = head(&mut client);
        assert!(
            get.contains("\r\ndate: ") && head.contains("\r\ndate: "),
            "{get}{head}"
        );
        let lasting = |line: &&str| line.starts_with(['H', 'c']);
        assert!(
            get.lines().filter(lasting).all(|line| head.contains(line)),
            "{get}{head}"
        );
        assert!(rest(client).is_empty());
    }
}

#[test]
fn a_server_that_stops_ends_its_streams_cleanly() {
    let fixture = with_pages(1);
    let mut client = stream(&fixture, "");
    expect_page(&mut client, 0);
    drop(fixture);
    assert!(rest(client).is_empty());
}

#[test]
fn pages_that_a_repair_made_void_leave_the_memory_and_their_streams_end() {
    let fixture = with_pages(5);
    let mut client = stream(&fixture, "");
    expect_page(&mut client, 4);
    fixture.pages.next.store(2, SeqCst);
    fixture.server.forget([fixture::BUCKET].into_iter());
    assert!(rest(client).is_empty());
    let mut client = stream(&fixture, "?from=2");
    (fixture.server).publish(fixture::BUCKET, PageNumber(2), page(77, BYTES));
    expect_page(&mut client, 77);
}

#[test]
fn only_a_browser_is_sent_leave_to_read_each_kind_of_answer() {
    let fixture = with_pages(3);
    for path in ["head", "pages/1", "pages/x", "feed", "stream?from=0"] {
        for origin in ["", "origin: https://app.example.org\r\n"] {
            let request = format!("GET /v1/buckets/3/{path} HTTP/1.1\r\n{origin}\r\n");
            let head = head(&mut send(&fixture, request.as_bytes()));
            let has_leave = head.contains("\r\naccess-control-allow-origin: *\r\n");
            assert_eq!(has_leave, !origin.is_empty(), "{head}");
        }
    }
}

#[test]
fn a_replica_that_is_behind_calls_no_page_unpublished() {
    let fixture = with_pages(100);
    fixture.pages.behind.store(true, SeqCst);
    let status = |path| get(&fixture, &format!("/v1/buckets/3/{path}")).0[9..12].to_owned();
    assert_eq!(["pages/99", "pages/100"].map(status), ["200", "503"]);
    let later = ["pages/108", "pages?from=102"].map(status);
    assert!(later.iter().all(|it| it != "404"), "{later:?}");
}
