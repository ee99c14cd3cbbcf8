//! One situation at a time.

use lantern_notification::Content;
use lantern_protocol::{CertifiedPage, Identity, PageNumber, RecordFormat, Repair, Round};

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, BUCKET, SHARD, World};
use super::{Trial, at};
use crate::report::Report;
use crate::{AlertId, Event, Kind, Light, OrganizerState, Reads, Trouble, VerifiedPage};

fn world() -> World {
    World::new(1, |_| {})
}

pub fn verified(world: &World, bytes: &[u8]) -> VerifiedPage {
    let page = CertifiedPage::decode(bytes.to_vec().into()).unwrap();
    VerifiedPage::new(&world.directories, BUCKET, page).unwrap()
}

#[test]
fn a_phone_that_was_away_shows_the_newest_alert_first_and_keeps_its_cursor_in_order() {
    let mut world = world();
    let old = world.send(100);
    world.publish(300);
    let new = world.send(100);
    world.publish(2);
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, world.now_ms()..world.now_ms() + 2500, 0);
    assert_eq!(trial.shown_ids(), [new, old]);
    assert_eq!(
        trial.state.status(at(world.now_ms())).next_page,
        Some(PageNumber(302))
    );
}

#[test]
fn a_reset_connection_costs_less_than_a_round() {
    let mut world = world();
    world.publish(40);
    let mut trial = Trial::new(&world, 0);
    for (nth, &relay) in (1..).zip(world.local.directory.replicas(SHARD)) {
        let from_ms = BEGINS_MS + nth * 10_000;
        trial.periods.push(FaultPeriod {
            relay,
            during: from_ms..from_ms + 5000,
            fault: Fault::Dead,
        });
    }
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(
        trial
            .events
            .iter()
            .any(|(_, event)| matches!(event, Event::Switched { .. }))
    );
    for (at_ms, event) in &trial.events {
        if let Event::Page(page) = event {
            assert!(at_ms - world.pages[page.header().number.0 as usize].saved_ms < 500);
        }
    }
}

#[test]
fn a_fork_stops_the_cursor_and_leaves_evidence() {
    let (mut ours, mut theirs) = (world(), world());
    ours.publish(5);
    theirs.publish(4);
    theirs.send(100);
    theirs.publish(5);
    let mut trial = Trial::new(&ours, 0);
    trial.run(&ours, BEGINS_MS..ours.now_ms(), 0);
    trial.run(&theirs, ours.now_ms()..theirs.now_ms() + 20_000, 0);

    let status = trial.state.status(at(theirs.now_ms() + 20_000));
    assert_eq!(
        (status.next_page, status.cut_off),
        (Some(PageNumber(5)), true)
    );
    let [fork] = &trial.state.forks[..] else {
        panic!("expected one fork")
    };
    let (held, offered) = (verified(&ours, &fork.held), verified(&ours, &fork.offered));
    assert_eq!(held.header().number.next(), offered.header().number);
    assert_ne!(held.head(), offered.header().previous);
}

#[test]
fn pruned_pages_are_skipped_and_reported_only_if_the_directory_allows_it() {
    for (retention_rounds, pruned) in [(Some(20), 30), (Some(40), 0), (None, 0)] {
        let mut world = World::new(1, |settings| settings.retention_rounds = retention_rounds);
        world.publish(60);
        let mut trial = Trial::new(&world, 0);
        trial.first_held = 30;
        trial.run(&world, world.now_ms()..world.now_ms() + 2000, 0);
        let status = trial.state.status(at(world.now_ms()));
        assert_eq!((status.pruned_pages, status.cut_off), (pruned, pruned == 0));
        let withheld = |(_, event): &(_, Event)| {
            matches!(
                event,
                Event::Switched {
                    trouble: Trouble::Withheld,
                    ..
                }
            )
        };
        assert_eq!(trial.events.iter().any(withheld), pruned == 0);
    }
}

#[test]
fn a_revoked_device_is_rejected_from_the_activation_round_and_its_successor_accepted() {
    let mut world = world();
    world.publish(1);
    let before = world.send(100);
    world.publish(1);
    let successor = Identity::generate(&mut world.rng);
    world.amend(|directory| directory.organizers[0].card = successor.card());
    let stolen = world.send(100);
    world.publish(1);
    assert_eq!(world.sent[&stolen].page, Some(2));
    world.use_device(&successor);
    let after = world.send(100);
    world.publish(1);
    world.amend(|directory| directory.organizers.clear());
    world.send(100);
    world.publish(1);

    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    assert_eq!(trial.shown_ids(), [before, after]);
    assert_eq!(
        trial.state.status(at(world.now_ms())).organizers[0].state,
        OrganizerState::Removed
    );
}

#[test]
fn the_whole_directory_is_fetched_only_if_its_changes_are_unusable() {
    let mut world = world();
    world.publish(1);
    world.amend(|directory| directory.name = "Renamed".into());
    let sent = world.send(100);
    world.publish(2);
    for unusable in [false, true] {
        let mut trial = Trial::new(&world, 0);
        let replicas = world.first_directory.latest().relays.iter();
        let periods = replicas.filter(|_| unusable).map(|relay| FaultPeriod {
            relay: relay.id,
            during: 0..u64::MAX,
            fault: Fault::UnusableChanges,
        });
        trial.periods = periods.collect();
        trial.run_through(&world);
        assert_eq!(trial.shown_ids(), [sent]);
        let mut paths = trial.requests.iter().map(|request| &request.path);
        assert_eq!(paths.any(|path| path == "/v1/directory/2"), unusable);
    }
}

/// Whether a stolen copy of her keys does.
fn opens_first_page(trial: &Trial, world: &World) -> bool {
    let stored = postcard::to_stdvec(&trial.state.member).unwrap();
    let mut stolen: crate::Member = postcard::from_bytes(&stored).unwrap();
    let mut window = crate::Window::default();
    window.push(verified(world, &world.pages[0].bytes));
    !stolen.scan(&window).is_empty()
}

#[test]
fn old_secrets_are_erased_once_the_pages_and_the_phones_clock_have_both_moved_on() {
    let mut world = World::new(1, |settings| {
        settings.set_columns(RecordFormat::Revised, 204)
    });
    world.send(100);
    world.publish(1);
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    assert!(opens_first_page(&trial, &world));

    let mut deceived = Trial::new(&world, 0);
    let mut from_the_future = CertifiedPage::decode(world.pages[0].bytes.clone())
        .unwrap()
        .page;
    from_the_future.header.round.0 *= 2;
    let page = verified(&world, &world.certify(from_the_future, 0).bytes);
    deceived
        .state
        .apply(Report::Pages(vec![page]), at(BEGINS_MS), &mut Vec::new())
        .unwrap();
    assert!(opens_first_page(&deceived, &world));

    while world.now_ms() < BEGINS_MS + 310_000 {
        world.publish(1);
    }
    trial.run(&world, world.now_ms()..world.now_ms() + 1000, 0);
    assert!(!opens_first_page(&trial, &world));
}

#[test]
fn an_outage_does_not_put_the_erasure_off() {
    let mut world = World::new(1, |settings| {
        settings.round_ms = 60_000;
        settings.set_columns(RecordFormat::Revised, 204);
    });
    // The alert comes just after a midnight.
    world.round.0 += 5;
    world.send(100);
    world.publish(1);
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    assert!(opens_first_page(&trial, &world));
    world.round.0 += 24 * 60;
    world.publish(1);
    let report = super::interrupted::pages(&world, 1..2);
    (trial
        .state
        .apply(report, at(world.now_ms()), &mut Vec::new()))
    .unwrap();
    assert!(!opens_first_page(&trial, &world));
}

#[test]
fn the_inbox_marks_corrections_and_expiry_and_drops_a_resent_alert() {
    let mut world = world();
    let content = |id, sent_ms, expires_ms, corrects| Content {
        id: AlertId(id),
        kind: Kind::Vote,
        urgent: false,
        notice: None,
        standing: None,
        outranks: Vec::new(),
        revision: None,
        sent_ms,
        expires_ms,
        corrects,
        text: format!("alert {id}"),
        passing: Default::default(),
    };
    let first = content(1, BEGINS_MS, Some(BEGINS_MS + 5), None);
    let correction = content(2, BEGINS_MS + 1, None, Some(first.id));
    for content in [correction, first.clone(), first] {
        world.send_content(content);
        world.publish(1);
    }
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    let entries = trial.state.entries(at(BEGINS_MS + 5));
    let marks: Vec<_> = entries
        .iter()
        .map(|e| (e.alert.id.0, e.expired, e.corrected_by))
        .collect();
    assert_eq!(marks, [(2, false, None), (1, true, Some(AlertId(2)))]);
}

#[test]
fn no_page_is_fetched_twice_for_the_directories_that_a_phone_missed() {
    let fetched_with = |versions: usize| {
        let mut world = world();
        for page in 0..200 {
            if page % 10 == 9 && page / 10 < versions {
                world.amend(|directory| directory.name.push('!'));
            }
            world.publish(1);
        }
        let mut trial = Trial::new(&world, 0);
        trial.run(&world, world.now_ms()..world.now_ms() + 4000, 0);
        assert_eq!(trial.state.next_page(), Some(PageNumber(200)));
        let asked = trial
            .requests
            .iter()
            .filter(|it| it.path.contains("directory"));
        let versions = asked.map(|it| it.path.split(['/', '?']).nth(3).unwrap().parse().unwrap());
        (trial.link.page_count, Vec::<u32>::from_iter(versions))
    };
    // The last is for a version that may have been announced.
    assert_eq!(
        fetched_with(15),
        (fetched_with(0).0, Vec::from_iter(2..=17))
    );
}

#[test]
fn a_page_whose_round_is_not_after_the_last_is_refused() {
    let mut world = world();
    world.publish(3);
    world.round.0 -= 1;
    world.send(100);
    world.publish(1);
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    assert_eq!(trial.state.next_page(), Some(PageNumber(3)));
}

#[test]
fn one_lost_round_sends_no_phone_elsewhere_even_if_pages_take_their_whole_lag() {
    let mut world = world();
    world.publish(10);
    world.round = world.round.next();
    world.publish(10);
    world.pages[10].saved_ms += 1800;
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS + 5000..world.now_ms(), 0);
    assert!((trial.events.iter()).all(|(_, event)| !matches!(event, Event::Switched { .. })));
}

#[test]
fn after_a_repair_a_phone_on_the_void_branch_goes_back_and_shows_each_alert_once() {
    for reads in [Reads::Stream, Reads::Poll, Reads::Light(Light::default())] {
        let alert = |id| Content::new(AlertId(id), Kind::Vote, BEGINS_MS, "At six");
        let [mut void, mut repaired] = [(); 2].map(|()| World::read_by(reads, |_| {}));
        void.publish(20);
        void.send_content(alert(1));
        void.publish(40);
        repaired.publish(20);
        let repair = Repair {
            shard: SHARD,
            page: PageNumber(20),
            last_round: Some(Round(repaired.round.0 - 1)),
            heads: vec![repaired.pages[19].head],
        };
        repaired.round = void.round;
        repaired.amend(|directory| directory.repairs.push(repair));
        repaired.send_content(alert(1));
        repaired.send_content(alert(2));
        repaired.publish(10);

        let mut trial = Trial::new(&void, 0);
        trial.reads = reads;
        trial.run(&void, BEGINS_MS..void.now_ms(), 0);
        trial.run(&repaired, void.now_ms() + 2500..repaired.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [AlertId(1), AlertId(2)], "{reads:?}");
        assert!(!trial.state.status(at(repaired.now_ms())).cut_off);
    }
}

#[test]
fn a_repair_takes_back_the_page_from_which_whole_reads_must_make_up_for_light_ones() {
    let mut repaired = world();
    let repair = Repair {
        shard: SHARD,
        page: PageNumber(0),
        last_round: None,
        heads: vec![Default::default()],
    };
    repaired.round = repaired.round.next();
    repaired.amend(|directory| directory.repairs.push(repair));
    let alert = repaired.send(100);
    repaired.publish(10);
    let mut trial = Trial::new(&repaired, 0);
    trial.state.directories = repaired.directories.clone();
    trial.state.record.overflow = Some(PageNumber(3000));
    trial.run_through(&repaired);
    assert_eq!(trial.shown_ids(), [alert]);
}

#[test]
fn pages_that_an_earlier_shorter_retention_let_go_are_skipped_and_no_others() {
    for reads in [Reads::Stream, Reads::Light(Light::default())] {
        for longer in [Some(100_000), None] {
            let mut world = World::read_by(reads, |settings| {
                settings.retention_rounds = Some(300 * settings.page_rounds())
            });
            world.publish(330);
            let alert = world.send(100);
            world.publish(10);
            world.amend(|directory| directory.settings.retention_rounds = longer);
            world.publish(200);

            for (first_held, pruned) in [(40, 40), (60, 0)] {
                let mut trial = Trial::new(&world, 0);
                (trial.first_held, trial.reads) = (first_held, reads);
                trial.run(&world, world.pages[520].saved_ms..world.now_ms(), 0);
                let status = trial.state.status(at(world.now_ms()));
                assert_eq!((status.pruned_pages, status.cut_off), (pruned, pruned == 0));
                assert!(pruned == 0 || trial.shown_ids() == [alert], "{reads:?}");
            }
        }
    }
}

#[test]
fn a_repair_that_keeps_the_other_branch_of_an_earlier_fork_takes_the_phone_over_to_it() {
    for reads in [Reads::Stream, Reads::Poll, Reads::Light(Light::default())] {
        let (mut ours, mut theirs) = (World::read_by(reads, |_| {}), World::read_by(reads, |_| {}));
        ours.publish(400);
        theirs.publish(160);
        let early = theirs.send(100);
        theirs.publish(260);
        let mut trial = Trial::new(&ours, 0);
        trial.reads = reads;
        trial.run(&ours, BEGINS_MS..ours.now_ms(), 0);
        trial.run(&theirs, ours.now_ms()..theirs.now_ms(), 0);
        assert!(trial.shown().is_empty() && trial.state.status(at(theirs.now_ms())).cut_off);

        let repair = Repair {
            shard: SHARD,
            page: PageNumber(420),
            last_round: Some(Round(theirs.round.0 - 1)),
            heads: vec![theirs.pages[419].head],
        };
        let repaired_ms = theirs.now_ms();
        theirs.amend(|directory| directory.repairs.push(repair));
        let late = theirs.send(100);
        theirs.publish(30);
        trial.run(&theirs, repaired_ms..theirs.now_ms(), 0);
        let shown = trial.shown_ids();
        assert!(
            shown == [early, late] || shown == [late, early],
            "{reads:?}"
        );
        assert!(trial.state.status(at(theirs.now_ms())).is_healthy());
    }
}
