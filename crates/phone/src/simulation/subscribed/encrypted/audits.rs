//! Answers that are false: with a wrong voucher, or with one from an accomplice.

use lantern_notification::RATCHET_MS;
use lantern_protocol::PageNumber;

use super::super::faults::assert_in_time;
use super::*;
use crate::Reads;
use crate::report::Report;
use crate::rows::Rows;
use crate::simulation::at;
use crate::simulation::world::ORGANIZER;

/// Page 90 comes a minute after a midnight, when the keys of the first 75 would be erased.
pub const AUDIT_MS: u64 = BEGINS_MS + 90 * 4000;

/// The first pair of a phone with this seed makes her channel look absent.
fn among_colluders(world: &World, seed: u64, stalls_audits: bool) -> (Trial, [RelayId; 2]) {
    let (mut trial, pair) = (Trial::new(world, seed), first_pair(world, seed));
    let fault = Fault::Spoils {
        channel: world.channel(world.directories.latest(), ORGANIZER),
        stalls_audits,
    };
    pair.into_iter()
        .for_each(|it| trial.suffer(it, fault, 0..u64::MAX));
    trial.audit_ms = Some(AUDIT_MS);
    (trial, pair)
}

impl Trial {
    /// When the phone first asked for whole pages.
    fn audited_ms(&self) -> u64 {
        let audit = self.requests.iter().find(|it| it.path.contains("pages?"));
        audit.expect("there was an audit").at_ms
    }

    #[track_caller]
    fn assert_has_all_alerts_once(&self, world: &World) {
        let shown = self.shown_ids();
        assert_eq!(shown.len(), world.sent.len());
        assert!(world.sent.keys().all(|it| shown.contains(it)));
    }

    fn strikes(&self, pair: [RelayId; 2], world: &World) -> [usize; 2] {
        pair.map(|it| self.state.record.audits.strikes(it, world.now_ms()))
    }
}

#[test]
fn a_wrong_voucher_drops_the_front_if_its_answer_was_false_and_otherwise_both() {
    read_encrypted();
    let world = with_pages(1, 20);
    for seed in seeds(4) {
        let pair = first_pair(&world, seed);
        for (liar, strikes) in [(pair[0], [1, 0]), (pair[1], [1, 1])] {
            let trial = assert_in_time(&world, seed, &[(liar, Fault::FlipsABit)]);
            assert_eq!(trial.strikes(pair, &world), strikes, "{seed} {liar}");
            let asks = trial.asks();
            assert!(asks.len() == 2, "{asks:?}");
            assert_eq!(trial.strikes(asks[1].pair, &world), [0, 0]);
            assert!(trial.link.page_count > 0 && trial.state.record.audits.pending.is_empty());
        }
    }
}

#[test]
fn an_answer_without_a_true_certificate_is_not_taken_though_it_is_vouched_for() {
    read_encrypted();
    let world = with_pages(1, 20);
    let [front, _] = first_pair(&world, 0);
    let trial = assert_in_time(&world, 0, &[(front, Fault::ForgesCertificates)]);
    assert!(matches!(&trial.asks()[..], [_, next] if !next.pair.contains(&front)));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn with_fair_coins_a_few_pages_in_thousands_are_audited_at_her_front_and_honest_pairs_pass() {
    read_encrypted();
    let mut world = following(1);
    world.publish(5000);
    let audits = [BEGINS_MS, world.now_ms()].map(|from_ms| {
        let mut trial = Trial::with_trusted_clock(&world, 0);
        trial.run(&world, from_ms..world.now_ms() + 9000, 0);
        trial.assert_has_all_once(&world);
        let pair = trial.asks()[0].pair;
        let whole = trial
            .requests
            .iter()
            .filter(|it| it.path.contains("pages?"));
        assert!(whole.clone().all(|it| it.relay == pair[0]));
        assert!(trial.state.record.audits.pending.is_empty());
        assert_eq!(trial.strikes(pair, &world), [0, 0]);
        whole.count()
    });
    // About five and two, since an answer for a run has one part for every 2.5 pages.
    assert!(
        (1..20).contains(&audits.iter().sum::<usize>()),
        "{audits:?}"
    );
}

#[test]
fn a_pair_that_keeps_lying_is_caught_and_her_alerts_are_then_shown() {
    read_encrypted();
    let world = with_pages(1, 110);
    let cases = [
        (false, Reads::Stream),
        (true, Reads::Stream),
        (true, costs::DOZING),
    ];
    for (seed, (stalls_audits, reads)) in (0..).zip(cases) {
        let (mut trial, pair) = among_colluders(&world, seed, stalls_audits);
        trial.reads = reads;
        trial.run(&world, BEGINS_MS..world.now_ms() + 60_000, 0);
        trial.assert_has_all_alerts_once(&world);
        let (audited_ms, shown_ms) = (trial.audited_ms(), trial.shown()[0].0);
        let most_ms = 20_000 + 2 * reads.pause().as_millis() as u64;
        assert!(
            (audited_ms..audited_ms + most_ms).contains(&shown_ms),
            "{seed}"
        );
        let asks = trial.asks();
        assert!(
            asks.len() == 2 && !asks[1].pair.iter().any(|it| pair.contains(it)),
            "{asks:?}"
        );
    }
}

#[test]
fn so_is_one_that_lies_about_a_backlog() {
    read_encrypted();
    let world = with_pages(1, 300);
    let (mut trial, _) = among_colluders(&world, 0, false);
    // The newest pages have come by then, and older ones are on their way.
    (trial.audit_ms, trial.link.bytes_per_s) = (Some(world.now_ms() + 3000), Some(100_000));
    trial.run(&world, world.now_ms()..world.now_ms() + 20_000, 0);
    trial.assert_has_all_alerts_once(&world);
    assert!(trial.shown()[0].0 > trial.audited_ms() && trial.link.page_count <= 4);
}

#[test]
fn so_is_one_that_stalls_the_audit_until_the_app_is_closed() {
    read_encrypted();
    let (world, closed_ms) = (with_pages(1, 100), AUDIT_MS + 3000);
    let (mut trial, pair) = among_colluders(&world, 1, true);
    trial.run(&world, BEGINS_MS..closed_ms, 0);
    assert!(trial.shown().is_empty() && trial.audited_ms() < closed_ms);
    trial.state.checkpoint();
    trial.state = Rows::of(&trial.state, 0).state().unwrap();
    trial.run(&world, closed_ms..world.now_ms(), 0);
    trial.assert_has_all_alerts_once(&world);
    assert_eq!(trial.strikes(pair, &world), [1, 1]);
}

#[test]
fn a_pair_cannot_escape_the_audits_by_sending_the_true_answer_first() {
    read_encrypted();
    let world = with_pages(1, 100);
    let (mut trial, pair) = (Trial::new(&world, 0), first_pair(&world, 0));
    let fault = Fault::SpoilsRepeats(world.channel(world.directories.latest(), ORGANIZER));
    pair.into_iter()
        .for_each(|it| trial.suffer(it, fault, 0..u64::MAX));
    trial.run(&world, world.now_ms()..world.now_ms() + 3000, 0);
    assert!(matches!(&trial.asks()[..], [only] if only.pair == pair));
    let read = &trial.state.window.pages;
    assert_eq!(read.len(), world.pages.len());
    for page in read {
        let hers = trial
            .state
            .member
            .followed(page.directory())
            .next()
            .unwrap();
        assert_eq!(page.has_column_of(hers), Some(true), "{page:?}");
    }
    trial.assert_has_all_alerts_once(&world);
}

#[test]
fn an_audit_that_fails_as_another_reader_takes_over_has_its_pages_read_again() {
    read_encrypted();
    let (world, from) = (with_pages(1, 10), PageNumber(2));
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let (state, now) = (&mut trial.state, at(world.now_ms()));
    let mut next_start = |report| {
        state.apply(report, now, &mut Vec::new()).unwrap();
        Some(state.go_back(now)?.cursor?.next)
    };
    assert!(next_start(Report::Dropped) > Some(from));
    // That reader's pages would take the cursor past the doubted ones, so no other may wait behind it.
    assert_eq!(next_start(Report::ReadAgain(from, BEGINS_MS)), None);
    assert_eq!(next_start(Report::WentBack), Some(from));
    assert_eq!(next_start(Report::WentBack), None);
}

#[test]
fn an_audit_that_nobody_answers_has_failed_but_not_one_that_meets_an_outage() {
    read_encrypted();
    let (world, audit_ms) = (with_pages(1, 200), BEGINS_MS + 20_000);
    let (pair, back_ms) = (first_pair(&world, 1), audit_ms + 700_000);
    let stalls = Fault::Spoils {
        channel: None,
        stalls_audits: true,
    };
    for (outage_ms, strikes) in [(back_ms, [1, 1]), (audit_ms + 2000, [0, 0])] {
        let mut trial = Trial::new(&world, 1);
        trial.audit_ms = Some(audit_ms);
        for relay in (0..6).map(RelayId) {
            trial.suffer(relay, stalls, 0..outage_ms);
            trial.suffer(relay, Fault::Dead, outage_ms..back_ms);
        }
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_alerts_once(&world);
        assert_eq!(trial.strikes(pair, &world), strikes);
        assert!(trial.audited_ms() < outage_ms && trial.state.record.audits.pending.is_empty());
    }
}

/// A phone on 64 kbit/s whose last run ended with an audit. A hundred channels make a page of 23 kB.
fn with_pending_audit(channels: u16) -> (World, Trial) {
    read_encrypted();
    let mut world = World::light(1, &[channels], |_| {});
    world.publish(2);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    (trial.audit_ms, trial.link.bytes_per_s) = (Some(BEGINS_MS + 3000), Some(8000));
    trial.run(&world, BEGINS_MS..world.pages[1].saved_ms + 1000, 0);
    trial.state.end_run();
    assert_eq!(trial.state.record.audits.pending.len(), 1);
    world.publish(1);
    (world, trial)
}

#[test]
fn runs_that_are_too_short_for_an_audit_convict_nobody() {
    let (mut world, mut trial) = with_pending_audit(250);
    for _ in 0..170 {
        let from_ms = world.now_ms();
        world.publish(2);
        trial.run(&world, from_ms..from_ms + 6000, 0);
        trial.state.end_run();
    }
    let accuses = |it: &Event| matches!(it, Event::Switched { trouble, .. } if trouble.is_lie());
    assert!(!trial.events.iter().any(|it| accuses(&it.1)));
    assert_eq!(trial.state.record.audits.pending.len(), 1);
    let pages = trial.events.iter().filter_map(|it| match &it.1 {
        Event::Page(page) => Some(page.header().number),
        _ => None,
    });
    let pages = Vec::from_iter(pages);
    assert!(
        pages.len() > 300 && pages.is_sorted_by(|one, next| one < next),
        "{pages:?}"
    );
}

#[test]
fn a_run_that_stops_once_it_is_current_finishes_its_audit() {
    let run_for = |run_ms| {
        let (mut world, mut trial) = with_pending_audit(100);
        let from_ms = world.now_ms();
        world.publish(5);
        trial.verdicts.clear();
        trial.run(&world, from_ms..from_ms + run_ms, 0);
        let [(current_ms, Event::Current)] = trial.verdicts[..] else {
            panic!("{:?}", trial.verdicts);
        };
        (
            current_ms - from_ms,
            trial.state.record.audits.pending.len(),
        )
    };
    let (current_ms, _) = run_for(20_000);
    assert_eq!(run_for(current_ms + 1).1, 0);
}

#[test]
fn replicas_that_have_no_room_for_an_audit_are_not_convicted_for_hours() {
    read_encrypted();
    let (world, audit_ms) = (with_pages(1, 300), BEGINS_MS + 20_000);
    let (mut trial, pair) = (Trial::new(&world, 1), first_pair(&world, 1));
    trial.audit_ms = Some(audit_ms);
    (0..6).for_each(|it| trial.suffer(RelayId(it), Fault::RefusesPages, 0..audit_ms + 1_000_000));
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    assert_eq!(trial.strikes(pair, &world), [0, 0]);
    assert!(trial.link.page_count > 0 && trial.state.record.audits.pending.is_empty());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn but_that_is_no_excuse_for_ever() {
    read_encrypted();
    let mut world = following(1);
    world.publish(4900);
    let (mut trial, pair) = (Trial::new(&world, 1), first_pair(&world, 1));
    trial.audit_ms = Some(BEGINS_MS + 20_000);
    (0..6).for_each(|it| trial.suffer(RelayId(it), Fault::RefusesPages, 0..u64::MAX));
    trial.run_to_the_last_page(&world);
    assert_eq!(trial.strikes(pair, &world), [1, 1]);
}

const STALLED_MS: u64 = BEGINS_MS + 20_000;

/// Her first pair spoils her channel, and has no room for its audit. The other replicas have those faults.
fn stalled(world: &World, seed: u64, others: [Fault; 4]) -> (Trial, [RelayId; 2]) {
    let (mut trial, pair) = (Trial::new(world, seed), first_pair(world, seed));
    let lie = Fault::SpoilsAndRefuses(world.channel(world.directories.latest(), ORGANIZER));
    let honest = (0..6).map(RelayId).filter(|it| !pair.contains(it));
    for (relay, fault) in pair
        .map(|it| (it, lie))
        .into_iter()
        .chain(honest.zip(others))
    {
        trial.suffer(relay, fault, 0..u64::MAX);
    }
    trial.audit_ms = Some(STALLED_MS);
    (trial, pair)
}

#[test]
fn neither_its_own_excuse_nor_a_dead_replica_lets_a_pair_stall_an_audit_past_150_pages() {
    read_encrypted();
    let world = with_pages(1, 170);
    let silent = Fault::Spoils {
        channel: None,
        stalls_audits: true,
    };
    for seed in seeds(2) {
        let (mut trial, pair) = stalled(&world, seed, [silent, Fault::Dead, silent, silent]);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_alerts_once(&world);
        let audits = &trial.state.record.audits;
        assert!(audits.have_colluded(pair, world.now_ms()));
    }
}

#[test]
fn while_the_others_are_full_she_leaves_that_pair_in_time_and_reads_again_once_they_have_room() {
    read_encrypted();
    for seed in seeds(2) {
        let mut world = with_pages(1, 150);
        let (mut trial, pair) = stalled(&world, seed, [Fault::RefusesPages; 4]);
        trial.run_to_the_last_page(&world);
        let (asks, audits) = (trial.asks(), &trial.state.record.audits);
        assert!(
            asks.len() == 2 && !asks[1].pair.iter().any(|it| pair.contains(it)),
            "{asks:?}"
        );
        assert!(audits.pending.len() == 1 && !audits.have_colluded(pair, world.now_ms()));
        let from_ms = world.now_ms() + 10_000;
        world.publish(10);
        trial.periods.retain(|it| pair.contains(&it.relay));
        trial.run(&world, from_ms..world.now_ms(), 0);
        trial.assert_has_all_alerts_once(&world);
    }
}

#[test]
fn a_pair_whose_audit_outlasts_a_run_is_not_that_of_the_next() {
    read_encrypted();
    let world = with_pages(1, 30);
    let (mut trial, pair) = stalled(&world, 0, [Fault::RefusesPages; 4]);
    trial.run(&world, BEGINS_MS..STALLED_MS + 10_000, 0);
    assert_eq!(trial.state.record.audits.pending.len(), 1);
    trial.audit_ms = None;
    for run in 0..12 {
        trial.state.end_run();
        let from_ms = STALLED_MS + 10_000 + 6000 * run;
        trial.run(&world, from_ms..from_ms + 5000, 0);
    }
    let asks = trial.asks();
    let is_theirs = |it: &Asked| it.pair.iter().all(|it| pair.contains(it));
    assert!(
        asks.len() > 12 && !asks[1..].iter().any(is_theirs),
        "{asks:?}"
    );
}

#[test]
fn a_days_keys_go_once_no_audit_could_need_them() {
    read_encrypted();
    // With a page a minute, they are kept for one more day.
    let mut world = World::light(1, &[3], |settings| settings.page_rounds = Some(30));
    let mut trial = Trial::new(&world, 0);
    let first_day_ms = BEGINS_MS - BEGINS_MS % RATCHET_MS;
    for (pages, day_ms) in [(1400, first_day_ms), (100, first_day_ms + RATCHET_MS)] {
        world.publish(pages);
        trial.run(&world, world.now_ms()..world.now_ms() + 20_000, 0);
        assert_eq!(trial.state.member.first_day_ms(), Some(day_ms));
    }
}

#[test]
fn an_audit_that_stays_pending_keeps_keys_for_a_day_at_most() {
    let (world, trial) = with_pending_audit(3);
    let (audits, settings) = (&trial.state.record.audits, &world.local.directory.settings);
    let later_ms = world.now_ms() + 3 * RATCHET_MS;
    assert_eq!(
        audits.doubted_since_ms(later_ms, settings),
        later_ms - RATCHET_MS
    );
}
