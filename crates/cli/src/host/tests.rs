//! The schedule on a simulated clock, and what is made of addresses and answers.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use hyper::Response;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::push::{outcome, parse_endpoint, parse_service};
use super::schedule::{Full, Limits, Outcome, Schedule, Subscription};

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
