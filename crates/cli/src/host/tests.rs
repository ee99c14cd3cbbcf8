//! The schedule on a simulated clock, and what is made of addresses and answers.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use hyper::{HeaderMap, Response, StatusCode};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::push::{Service, Signer, outcome, parse_endpoint, parse_service};
use super::schedule::{Full, Limits, Outcome, Schedule, Subscription};
use super::wake::last_forwarded;

const fn s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn of(service: usize, period_s: u32, network: u16) -> Subscription {
    Subscription {
        service,
        period_s,
        network,
    }
}

fn schedule(subscribed: &[(&str, Subscription)]) -> Schedule {
    let limits = Limits {
        most_per_network: 2,
        most_subscriptions: 3,
    };
    let mut schedule = Schedule::new(2, limits, StdRng::seed_from_u64(1));
    for (endpoint, it) in subscribed {
        schedule.subscribe(&(*endpoint).into(), *it, s(0));
    }
    schedule
}

/// The seconds at which `a`, `b` and `c` are pushed to.
fn play(
    schedule: &mut Schedule,
    seconds: std::ops::Range<u64>,
    mut answer: impl FnMut(&str) -> Outcome,
) -> [Vec<u64>; 3] {
    let mut times = [const { Vec::new() }; 3];
    for now in seconds {
        for service in 0..2 {
            while let Some(push) = schedule.take(service, s(now)) {
                times[usize::from(push.endpoint.as_bytes()[0] - b'a')].push(now);
                schedule.settle(&push, answer(&push.endpoint), s(now));
            }
        }
    }
    times
}

fn gaps(times: &[u64]) -> BTreeSet<u64> {
    times.windows(2).map(|it| it[1] - it[0]).collect()
}

#[test]
fn intervals_are_random_and_at_most_her_period_even_if_pushes_fail() {
    let mut schedule = schedule(&[("a", of(0, 60, 0)), ("b", of(0, 300, 0))]);
    let [a, b, _] = play(&mut schedule, 0..86_400, |it| match it {
        "a" => Outcome::Taken,
        _ => Outcome::Failed,
    });
    for (times, period) in [(a, 60), (b, 300)] {
        let gaps = gaps(&times);
        assert!(times[0] <= period && times[times.len() - 1] >= 86_400 - period);
        assert!(gaps.len() > 20 && gaps.iter().all(|it| (period / 2..=period).contains(it)));
    }
}

#[test]
fn a_wait_holds_one_subscription_or_one_service() {
    let all = [
        ("a", of(0, 60, 0)),
        ("b", of(0, 60, 1)),
        ("c", of(1, 60, 2)),
    ];
    for (wait, holds_b) in [
        (Outcome::Wait(s(1_000)), false),
        (Outcome::ServiceWait(s(1_000)), true),
    ] {
        let (mut schedule, mut wait) = (schedule(&all), Some(wait));
        let [a, b, c] = play(&mut schedule, 0..2_000, |it| {
            (wait.take_if(|_| it == "a")).unwrap_or(Outcome::Taken)
        });
        assert!((1_000..=1_030).contains(&(a[1] - a[0])), "{a:?}");
        let is_held = |times| gaps(times).last() > Some(&60) || times[0] > 60;
        assert_eq!((is_held(&b), is_held(&c)), (holds_b, false));
        assert!(b[0] <= 390 && gaps(&b).last() <= Some(&390), "{b:?}");
    }
}

#[test]
fn a_shorter_period_starts_at_once_but_ends_no_wait() {
    let mut schedule = schedule(&[("a", of(0, 900, 0)), ("b", of(0, 900, 0))]);
    play(&mut schedule, 0..900, |it| match it {
        "a" => Outcome::Taken,
        _ => Outcome::Wait(s(5_000)),
    });
    for endpoint in ["a", "b"] {
        schedule.subscribe(&endpoint.into(), of(0, 60, 0), s(900));
    }
    let [a, b, _] = play(&mut schedule, 900..5_000, |_| Outcome::Taken);
    assert!(a[0] <= 960 && gaps(&a).last() <= Some(&60) && b.is_empty());
}

#[test]
fn room_is_bounded_and_comes_back_when_a_subscription_ends() {
    let mut schedule = schedule(&[("a", of(0, 60, 0)), ("b", of(0, 60, 0))]);
    assert!(schedule.admit("c", of(0, 60, 0)) == Err(Full::Network));
    schedule.subscribe(&"c".into(), of(0, 60, 1), s(0));
    assert!(schedule.admit("d", of(0, 60, 2)) == Err(Full::Host));
    assert!(schedule.admit("a", of(0, 300, 2)) == Ok(of(0, 300, 0)));

    schedule.remove("c");
    let times = play(&mut schedule, 0..600, |_| Outcome::Ended);
    assert_eq!(times.map(|it| it.len()), [1, 1, 0]);
    assert!(schedule.count() == 0 && schedule.admit("d", of(0, 60, 0)).is_ok());
}

#[test]
fn one_that_fails_for_a_week_ends_but_an_outage_ends_none() {
    const DAY: u64 = 86_400;
    let mut schedule = schedule(&[("a", of(0, 900, 0)), ("b", of(0, 900, 0))]);
    let only_b_fails = |it: &str| match it {
        "a" => Outcome::Taken,
        _ => Outcome::Failed,
    };
    play(&mut schedule, 0..8 * DAY, |_| Outcome::Failed);
    play(&mut schedule, 8 * DAY..14 * DAY, only_b_fails);
    play(&mut schedule, 14 * DAY..15 * DAY, |_| Outcome::Taken);
    play(&mut schedule, 15 * DAY..21 * DAY, only_b_fails);
    assert_eq!(schedule.count(), 2);
    play(&mut schedule, 21 * DAY..25 * DAY, only_b_fails);
    assert!(schedule.get("a").is_some() && schedule.get("b").is_none());
}

#[test]
fn answers_are_understood() {
    let a_minute_on = "Thu, 01 Jan 1970 00:01:00 GMT";
    for (status, retry_after, meaning) in [
        (201, "", Outcome::Taken),
        (307, "", Outcome::Failed),
        (404, "", Outcome::Ended),
        (410, "5", Outcome::Ended),
        (429, "5", Outcome::Wait(s(5))),
        (429, "soon", Outcome::Failed),
        (429, "18446744073709551615", Outcome::Wait(s(86_400))),
        (503, a_minute_on, Outcome::ServiceWait(s(60))),
    ] {
        let answer = (Response::builder().status(status)).header("retry-after", retry_after);
        assert_eq!(outcome(&answer.body(()).unwrap(), UNIX_EPOCH), meaning);
    }
}

#[test]
fn addresses_are_checked_and_put_in_one_form() {
    for bad in [
        "push.example",
        "http://push.example",
        "https://*.push.example",
        "https://push.example/up",
        "https://me@push.example",
    ] {
        assert!(parse_service(bad).is_err(), "{bad}");
    }
    for bad in ["", "file:///a", "https://push.example@b.example/"] {
        assert!(parse_endpoint(bad).is_err(), "{bad}");
    }
    let odd = parse_endpoint("HTTPS://Push.example:443/a/../b c\r\n?up=1").unwrap();
    assert_eq!(odd.as_str(), "https://push.example/b%20c?up=1");
}

#[test]
fn a_proxy_may_write_a_port_after_the_visitors_address() {
    for (line, visitor) in [
        ("10.0.0.1, 192.0.2.7", "192.0.2.7"),
        ("10.0.0.1, 192.0.2.7:4711", "192.0.2.7"),
        ("2001:db8::7", "2001:db8::7"),
        ("[2001:db8::7]", "2001:db8::7"),
        ("[2001:db8::7]:4711", "2001:db8::7"),
    ] {
        assert_eq!(last_forwarded(line), Some(visitor.parse().unwrap()));
    }
    assert_eq!(last_forwarded("192.0.2.7, unknown"), None);
}

fn service(address: &str) -> Option<Service> {
    let signer = Signer::new(&Signer::new_key().unwrap(), "mailto:a@example.org".into());
    let tls = lantern_relay::visit::web_connector();
    let url = parse_service(address).ok()?;
    Some(Service::new(url, signer.unwrap().into(), tls))
}

#[tokio::test]
async fn a_push_has_no_topic_by_which_a_service_would_throttle_it() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let take = async |headers: HeaderMap| match headers.contains_key("topic") {
        true => StatusCode::TOO_MANY_REQUESTS,
        false => StatusCode::CREATED,
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    let (service, endpoint) = (service(&origin).unwrap(), format!("{origin}/her"));
    let answer = service.push(&endpoint, 60).await.unwrap();
    assert_eq!(answer.status(), StatusCode::CREATED);
}

#[test]
#[should_panic(expected = "open bug: edge-cannot-be-listed")]
fn a_service_with_a_host_for_each_region_can_be_listed() {
    let endpoints = ["north", "south"].map(|it| format!("https://{it}.push.example/w/?token=her"));
    let serves_all = |it: Service| endpoints.iter().all(|her| it.path_of(her).is_some());
    let ways = ["https://push.example", "https://*.push.example"];
    assert!(
        ways.into_iter().filter_map(service).any(serves_all),
        "open bug: edge-cannot-be-listed"
    );
}

#[test]
#[should_panic(expected = "open bug: stranger-holds-pushes")]
fn a_strangers_subscriptions_do_not_hold_up_hers_again_and_again() {
    let all = [
        ("a", of(0, 60, 0)),
        ("b", of(0, 60, 1)),
        ("c", of(0, 60, 1)),
    ];
    let [hers, ..] = play(&mut schedule(&all), 0..3_600, |it| match it {
        "a" => Outcome::Taken,
        _ => Outcome::ServiceWait(s(300)),
    });
    assert!(hers.len() >= 30, "open bug: stranger-holds-pushes");
}
