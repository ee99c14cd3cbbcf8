//! Light reads: what they deliver, and what each replica sees of them.

use std::time::Duration;

use lantern_notification::{Alert, CohortKey, Content, Priority};
use lantern_protocol::light::Ask;
use lantern_protocol::{PageNumber, RecordFormat, RelayEntry, sizing};
use rand::RngExt;

use super::faults::{Fault, FaultPeriod};
use super::network::Request;
use super::schedules::Schedule;
use super::world::{BEGINS_MS, ORDINARY, ORGANIZER, SHARD, World};
use super::{Trial, at};
use crate::{AlertId, Event, Kind, Light, Reads};

pub(super) fn light_trial(world: &World, seed: u64) -> Trial {
    Trial {
        reads: Reads::Light(Light::default()),
        ..Trial::new(world, seed)
    }
}

/// A phone that runs throughout, and is sent `texts` at once in page 20.
fn burst(texts: &[usize], pages: usize) -> (World, Trial) {
    let mut world = World::new(1, |_| {});
    world.publish(20);
    for text_bytes in texts {
        world.send(*text_bytes);
    }
    world.publish(pages);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    (world, trial)
}

/// From each alert's save until it was shown, shortest first. All must have been.
fn waits_ms(world: &World, trial: &Trial) -> Vec<u64> {
    assert_eq!(trial.shown().len(), world.sent.len());
    let wait_ms = |(at_ms, id)| at_ms - world.pages[world.sent[&id].page.unwrap()].saved_ms;
    let mut waits_ms: Vec<u64> = trial.shown().into_iter().map(wait_ms).collect();
    waits_ms.sort_unstable();
    waits_ms
}

pub(super) fn longest_wait_ms(world: &World, trial: &Trial) -> u64 {
    waits_ms(world, trial).pop().unwrap()
}

/// Forty alerts, each for the member and so many others, with pauses between.
pub(super) fn ordinary_alerts(others: usize) -> World {
    let mut world = World::new(1, |settings| settings.pace = 20);
    for _ in 0..40 {
        world.send_after(others, ORDINARY);
        let pages = world.rng.random_range(10..20);
        world.publish(pages);
    }
    world
}

#[test]
fn an_ordinary_alert_is_shown_within_ten_seconds_of_being_saved() {
    let world = ordinary_alerts(0);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(longest_wait_ms(&world, &trial) <= 10_000);
}

#[test]
fn an_alert_to_many_is_shown_in_time_however_many_columns_it_fills() {
    let world = ordinary_alerts(64);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(longest_wait_ms(&world, &trial) <= 10_000);
}

#[test]
fn a_phone_that_keeps_up_asks_for_digests_only_around_a_certificate() {
    let (_, trial) = burst(&[], 500);
    let follows = |it: &&Request| matches!(it.ask, Some(Ask::Follow(_)));
    assert!(trial.requests.iter().filter(follows).count() < trial.requests.len() / 12);
    // It starts before the first page, which costs it a visit.
    assert!((trial.link.dials.iter()).all(|(at_ms, _)| *at_ms < BEGINS_MS + 5000));
}

/// An opener puts false copies of the member's column before it in its page, and fills the next
/// hundred pages with more. Two more alerts come meanwhile.
fn repeated_column() -> World {
    let mut world = World::new(1, |settings| settings.pace = 20);
    let settings = &world.local.directory.settings;
    let (width, start) = (settings.column_bytes.into(), settings.digest_bytes.into());
    let mut tags = Vec::new();
    world.publish(20);
    for page in 0..100 {
        if page % 40 == 0 {
            world.send(ORDINARY);
        }
        world.publish_altered(|body| {
            let (others, real) = body.split_at_mut(body.len() - width);
            if tags.is_empty() {
                tags = real[..start].to_vec();
            }
            (others.chunks_mut(width)).for_each(|other| other[..start].copy_from_slice(&tags));
        });
    }
    world.publish(150);
    world
}

#[test]
fn copies_of_a_column_neither_hide_it_nor_use_up_its_recipients_fetches() {
    let world = repeated_column();
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(longest_wait_ms(&world, &trial) <= 10_000);
    assert!(!trial.state.status(at(world.now_ms())).overflowed);
}

#[test]
fn copies_of_a_column_make_its_recipient_ask_what_every_phone_does() {
    let world = repeated_column();
    let [recipient, other] = [false, true].map(|leaves| {
        let mut trial = light_trial(&world, 0);
        if leaves {
            trial.state.member.leave(ORGANIZER, None).unwrap();
        }
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        trial
    });
    assert!(changed_queries(&recipient, &other) > 0);
}

#[test]
fn an_opener_that_replays_the_days_columns_at_once_costs_their_recipient_no_fetch() {
    let mut world = World::new(1, |settings| settings.pace = 20);
    let width = usize::from(world.local.directory.settings.column_bytes);
    let mut hers = Vec::new();
    // Tags hold for a day, so this starts at midnight.
    world.publish(150);
    for _ in 0..40 {
        world.send(ORDINARY);
        world.publish_altered(|body| hers.extend_from_slice(&body[body.len() - width..]));
        world.publish(4);
    }
    world.publish(80);
    for replayed in hers.chunks(20 * width) {
        world.publish_altered(|body| body.copy_from_slice(replayed));
    }
    world.send(ORDINARY);
    world.publish(150);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(longest_wait_ms(&world, &trial) <= 10_000);
    assert!(!trial.state.status(at(world.now_ms())).overflowed);
}

#[test]
fn while_a_shard_makes_no_pages_a_phone_changes_replica_only_every_few_seconds() {
    let mut world = World::new(1, |_| {});
    world.publish(20);
    world.round.0 += 30;
    world.send(ORDINARY);
    world.publish(20);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let switches = |(_, event): &&(_, Event)| matches!(event, Event::Switched { .. });
    let switches = trial.events.iter().filter(switches).count();
    assert!((10..35).contains(&switches), "{switches} in a minute");
    assert!(longest_wait_ms(&world, &trial) <= 5000);
}

#[test]
fn pages_that_two_replicas_made_up_are_dropped_at_the_next_certificate() {
    let [mut world, mut made_up] = [(); 2].map(|()| World::new(1, |_| {}));
    made_up.publish(200);
    world.publish(20);
    let hidden = world.send(ORDINARY);
    world.publish(180);
    let mut trial = light_trial(&world, 0);
    trial.link.made_up = made_up
        .pages
        .into_iter()
        .map(|page| page.prepared)
        .collect();
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [hidden]);
    assert!((20_000..110_000).contains(&longest_wait_ms(&world, &trial)));
}

#[test]
fn the_longest_text_drains_at_the_fixed_rate() {
    let (world, trial) = burst(&[4096], 100);
    let [(alert, _)] = trial.state.inbox.iter().collect::<Vec<_>>()[..] else {
        panic!("expected one alert")
    };
    assert_eq!(alert.text, world.sent[&alert.id].text);
    assert!(!trial.state.status(at(world.now_ms())).overflowed);
}

#[test]
fn a_lone_alert_passes_a_long_text_that_is_draining() {
    let mut world = World::new(1, |_| {});
    world.publish(20);
    let long = world.send(4096);
    world.publish(10);
    let lone = world.send(ORDINARY);
    world.publish(60);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [lone, long]);
    assert!(waits_ms(&world, &trial)[0] <= 5000);
}

#[test]
fn a_burst_past_the_reach_holds_the_cursor_until_a_whole_read_gets_the_rest() {
    let (world, mut trial) = burst(&[ORDINARY; 200], 400);
    let status = trial.state.status(at(world.now_ms()));
    assert!(status.overflowed && (80..200).contains(&status.alerts));
    assert!(status.next_page < Some(PageNumber(100)));
    assert!(
        trial
            .events
            .iter()
            .any(|(_, event)| matches!(event, Event::Overflow))
    );

    trial.reads = Reads::Stream;
    trial.run(&world, world.now_ms()..world.now_ms() + 3000, 0);
    let status = trial.state.status(at(world.now_ms()));
    assert_eq!(
        (status.overflowed, status.alerts, status.next_page),
        (false, 200, Some(PageNumber(420)))
    );
}

#[test]
fn after_a_long_absence_the_newest_alert_comes_first() {
    let mut world = World::new(1, |_| {});
    let old = world.send(ORDINARY);
    world.publish(2000);
    let new = world.send(ORDINARY);
    world.publish(1);
    let back_ms = world.now_ms();
    world.publish(10);
    // The backlog ends at a different point of the tick for each seed.
    for seed in 0..8 {
        let mut trial = light_trial(&world, seed);
        trial.run(&world, back_ms..world.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [new, old]);
        assert!(!trial.state.status(at(world.now_ms())).cut_off);
    }
}

/// Checks that two phones' requests differ only in their fetches' corrections, and returns how many
/// of those differ.
fn changed_queries(one: &Trial, other: &Trial) -> usize {
    assert_eq!(one.requests.len(), other.requests.len());
    let blanked = |ask: &Option<Ask>| {
        let mut ask = ask.clone();
        if let Some(Ask::Fetch(_, fetch) | Ask::FetchAndFollow(fetch, _)) = &mut ask {
            fetch.corrections = vec![0; fetch.corrections.len()].into();
        }
        ask
    };
    let changed = |(one, other): &(&Request, &Request)| {
        assert_eq!(
            (one.at_ms, one.relay, &one.path, blanked(&one.ask)),
            (other.at_ms, other.relay, &other.path, blanked(&other.ask))
        );
        one.ask != other.ask
    };
    one.requests
        .iter()
        .zip(&other.requests)
        .filter(changed)
        .count()
}

/// The same schedule, with the same randomness, for a member who gets alerts and one who does not.
#[test]
fn replicas_see_the_same_requests_whether_or_not_anything_is_for_the_phone() {
    let world = World::busy(0, 200, 0.1);
    let (mut changed, mut wrong_answers) = (0, 0);
    for seed in 0..30 {
        let [busy, idle] = [false, true].map(|leaves| {
            let mut schedule = Schedule::draw(&world, seed);
            schedule.trial.reads = Reads::Light(Light::default());
            if leaves {
                schedule.trial.state.member.leave(ORGANIZER, None).unwrap();
            }
            schedule.play(&world);
            schedule.trial
        });
        changed += changed_queries(&busy, &idle);
        let wrong = |(_, event): &&(_, Event)| {
            matches!(
                event,
                Event::Switched {
                    trouble: crate::Trouble::WrongColumn,
                    ..
                }
            )
        };
        wrong_answers += busy.events.iter().filter(wrong).count();
    }
    assert!(changed > 0 && wrong_answers > 0);
}

#[test]
fn a_backlog_gives_up_every_text_for_digests_and_a_fixed_fraction_of_columns() {
    let mut world = World::new(1, |settings| settings.pace = 20);
    // Long texts to many take three fetches in a row, wherever the ticks' edges fall.
    for _ in 0..30 {
        world.send_after(30, 2000);
        world.publish(97);
    }
    let back_ms = world.now_ms();
    world.publish(4);
    let mut trial = light_trial(&world, 0);
    trial.link.bytes_per_s = Some(1_250_000);
    trial.run(&world, back_ms..world.now_ms(), 0);
    assert_eq!(trial.shown().len(), 30);
    assert!(trial.state.has_caught_up() && trial.state.record.overflow.is_none());
    let digest_bytes = 20 * u64::from(world.local.directory.settings.digest_bytes);
    let each_page = trial.link.carried_bytes / world.pages.len() as u64;
    assert!(
        each_page < digest_bytes + 125,
        "{each_page} bytes for each page"
    );
}

#[test]
fn a_dozing_phone_shows_an_alert_to_many_at_the_next_wake_up_and_keeps_its_connection() {
    let mut world = World::new(1, |settings| settings.pace = 20);
    for _ in 0..20 {
        world.send_after(64, ORDINARY);
        world.publish(37);
    }
    let trial = dozing_trial(&world);
    assert!(longest_wait_ms(&world, &trial) <= 61_000);
    let wakes = trial
        .requests
        .chunk_by(|one, next| next.at_ms - one.at_ms < 10_000);
    assert!(wakes.skip(1).all(|wake| wake.len() == 4));
}

/// The default format and pace.
pub(super) fn bundled_world() -> World {
    World::new(1, |settings| {
        let format = RecordFormat::Bundled;
        settings.set_columns(format, sizing::column_bytes(format));
        settings.pace = 22;
    })
}

pub(super) fn dozing_trial(world: &World) -> Trial {
    let mut trial = Trial::new(world, 0);
    trial.reads = Reads::Light(Light::dozing(Duration::from_secs(60)));
    trial.run(world, BEGINS_MS + 3000..world.now_ms(), 0);
    trial
}

#[test]
fn a_dozing_phone_gets_a_bundle_its_voucher_and_the_text_in_one_wake_up() {
    let mut world = bundled_world();
    for _ in 0..10 {
        world.send_in_bundle();
        world.publish(67);
    }
    assert!(longest_wait_ms(&world, &dozing_trial(&world)) <= 61_000);
}

#[test]
fn a_dozing_phone_fetches_its_cohorts_alerts_before_a_long_text_of_her_own() {
    let mut world = cohort_alerts(3);
    world.send(4096);
    world.publish(200);
    let shown = dozing_trial(&world).shown();
    assert_eq!(shown.len(), 4);
    assert!(shown[2].0 < world.pages[11].saved_ms + 61_000);
}

#[test]
fn forged_tags_of_a_cohort_cost_a_dozing_phone_two_wake_ups_at_most() {
    let mut world = cohort_alerts(300);
    let settings = &world.local.directory.settings;
    let (width, start) = (
        settings.column_bytes.into(),
        usize::from(settings.digest_bytes),
    );
    let spoil = |body: &mut [u8]| body.chunks_mut(width).for_each(|it| it[start..].fill(0));
    (0..20).for_each(|_| world.publish_altered(spoil));
    world.send_after(30, ORDINARY);
    world.publish(200);
    assert!(longest_wait_ms(&world, &dozing_trial(&world)) <= 3 * 61_000);
}

#[test]
fn a_source_that_fails_every_partner_is_left() {
    let world = ordinary_alerts(0);
    for &relay in world.local.directory.replicas(SHARD) {
        let mut trial = light_trial(&world, 0);
        trial.periods.push(FaultPeriod {
            relay,
            during: 0..u64::MAX,
            fault: Fault::BlamesPartners,
        });
        trial.run(&world, BEGINS_MS + 3000..world.now_ms(), 0);
        assert!(longest_wait_ms(&world, &trial) <= 10_000);
    }
}

/// The member gets a cohort's key, and then so many alerts that have only the cohort's record.
fn cohort_alerts(count: u64) -> World {
    let mut world = World::new(1, |settings| settings.pace = 20);
    let key = CohortKey::generate(0, BEGINS_MS, &mut world.rng);
    world
        .packer
        .push_key(AlertId(0), &key, 0, [(1, &world.pair)]);
    world.publish(10);
    for id in 1..=count {
        let text = "The meeting about the rent has moved to the hall on Alder Street, at seven.";
        let alert = Alert::new(Content::new(AlertId(id), Kind::Vote, BEGINS_MS, text)).unwrap();
        world
            .packer
            .push_cohort(&alert, Priority::Bulk, 1, &key, 64);
    }
    world
}

#[test]
fn a_text_beside_a_cohorts_record_takes_one_tick() {
    let mut world = cohort_alerts(1);
    world.publish(10);
    for seed in 0..8 {
        let mut trial = light_trial(&world, seed);
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        assert!(trial.shown()[0].0 < world.pages[10].saved_ms + 3500);
    }
}

#[test]
fn a_flood_of_a_cohorts_tags_neither_delays_her_own_alert_nor_makes_her_wait() {
    let mut world = cohort_alerts(600);
    world.publish(40);
    let own = world.send_after(30, ORDINARY);
    world.publish(400);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let (shown, saved_ms) = (
        trial.shown(),
        world.pages[world.sent[&own].page.unwrap()].saved_ms,
    );
    assert!(
        shown.len() < 500
            && shown
                .iter()
                .any(|it| it.1 == own && it.0 < saved_ms + 10_000)
    );
    let status = trial.state.status(at(world.now_ms()));
    assert!(!status.overflowed && !status.cut_off);
}

#[test]
fn tags_that_a_new_key_matches_in_pages_out_of_reach_do_not_make_her_wait() {
    let mut world = World::new(1, |settings| settings.pace = 100);
    // Midnight is at page 150, and the reach passes it at about page 300.
    world.publish(280);
    for _ in 0..20 {
        world.send(ORDINARY);
        world.publish(3);
    }
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms() + 3000, 0);
    assert_eq!(
        (trial.shown().len(), trial.state.record.overflow),
        (20, None)
    );
}

/// The phone cannot reach anyone from page 300 until `back`, and relays keep 400 pages.
fn away_until(back: usize, reads: Reads, detour_ms: u64) -> (Trial, [AlertId; 2], u64) {
    let mut world = World::new(1, |settings| settings.retention_rounds = Some(400));
    world.publish(back - 100);
    let missed = world.send(ORDINARY);
    world.publish(110);
    let later = world.send(ORDINARY);
    world.publish(40);
    let mut trial = Trial::new(&world, 0);
    (trial.reads, trial.link.prunes) = (reads, true);
    trial.link.detour_ms = detour_ms;
    let away = |relay: &RelayEntry| FaultPeriod {
        relay: relay.id,
        during: world.pages[300].saved_ms..world.pages[back].saved_ms,
        fault: Fault::Dead,
    };
    trial.periods = world.local.directory.relays.iter().map(away).collect();
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    (trial, [missed, later], world.now_ms())
}

#[test]
fn a_phone_that_returns_as_its_last_pages_are_pruned_shows_all_that_relays_still_hold() {
    let dozing = Light::dozing(Duration::from_secs(20));
    for reads in [
        Reads::Light(Light::default()),
        Reads::Light(dozing),
        Reads::Stream,
        Reads::Poll,
    ] {
        let backs = [560, 600, 680, 700, 710, 900];
        for (back, detour_ms) in backs.into_iter().flat_map(|back| [(back, 0), (back, 700)]) {
            let (trial, sent, end_ms) = away_until(back, reads, detour_ms);
            let status = trial.state.status(at(end_ms));
            let shown = trial.shown_ids();
            assert!(
                sent.iter().all(|id| shown.contains(id)),
                "{reads:?} {back} {detour_ms}"
            );
            assert!(
                !status.cut_off && !status.overflowed,
                "{reads:?} {back} {detour_ms}"
            );
            assert!(
                back > 600 + 80 * usize::from(detour_ms == 0) || status.pruned_pages == 0,
                "{reads:?} {back} {detour_ms}"
            );
        }
    }
}
