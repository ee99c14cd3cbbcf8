//! What lying relays can still do to a phone that reads encrypted.

use super::*;
use crate::simulation::world::ORGANIZER;

/// Her first front and its partner make her channel look absent in that time, and answer truly otherwise.
fn among_two_liars(world: &World, lying_ms: Range<u64>) -> (Trial, [RelayId; 2]) {
    let (mut trial, (front, partners)) = (Trial::new(world, 0), first_team(world, 0));
    let hers = world.channel(world.directories.latest(), ORGANIZER);
    let periods = [
        (None, 0..lying_ms.start),
        (None, lying_ms.end..u64::MAX),
        (hers, lying_ms),
    ];
    let pair = [front, partners[0]];
    for (channel, during) in periods {
        let fault = Fault::Spoils {
            channel,
            stalls_audits: false,
        };
        (pair.into_iter()).for_each(|it| trial.suffer(it, fault, during.clone()));
    }
    (trial, pair)
}

#[test]
#[should_panic(expected = "open bug: two-liars-withhold-an-alert")]
fn an_alert_comes_though_her_two_relays_spoil_only_its_pages() {
    READS_ENCRYPTED.set(true);
    let mut world = following(1);
    world.publish(10);
    let (from_ms, alert) = (world.now_ms(), world.send(ORDINARY));
    world.publish(3);
    let until_ms = world.now_ms();
    world.publish(50);
    let shown = |lying_ms| {
        let (mut trial, _) = among_two_liars(&world, lying_ms);
        trial.run_to_the_last_page(&world);
        assert!(trial.seemed_current(world.now_ms()));
        trial.shown_ids()
    };
    assert_eq!(shown(from_ms..from_ms), [alert]);
    assert_eq!(
        shown(from_ms..until_ms),
        [alert],
        "open bug: two-liars-withhold-an-alert"
    );
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: late-audit-finds-keys-erased")]
fn an_alert_from_before_midnight_comes_though_her_pair_is_caught_only_six_hours_later() {
    READS_ENCRYPTED.set(true);
    let mut world = following(1);
    let before_midnight = world.send(ORDINARY);
    world.publish(100);
    let after_midnight = world.send(ORDINARY);
    world.publish(5300);
    let audit_ms = world.now_ms();
    world.publish(30);
    let (mut trial, pair) = among_two_liars(&world, 0..u64::MAX);
    trial.audit_ms = Some(audit_ms);
    trial.run_through(&world);
    let (audits, shown) = (&trial.state.record.audits, trial.shown_ids());
    assert_eq!(pair.map(|it| audits.strikes(it, world.now_ms())), [1, 1]);
    assert!(shown.contains(&after_midnight));
    assert!(
        shown.contains(&before_midnight),
        "open bug: late-audit-finds-keys-erased"
    );
}

#[test]
#[should_panic(expected = "open bug: wrong-voucher-costs-a-run")]
fn a_wrong_answer_for_a_backlog_costs_no_more_whole_pages_than_an_audit() {
    READS_ENCRYPTED.set(true);
    let world = with_pages(1, 300);
    let back_ms = world.now_ms();
    let returning = |liar: Option<RelayId>| {
        let mut trial = Trial::new(&world, 0);
        // The newest pages have come when it begins to lie, and older ones are on their way.
        (trial.audit_ms, trial.link.bytes_per_s) = (Some(u64::MAX), Some(100_000));
        liar.inspect(|it| trial.suffer(*it, Fault::FlipsABit, back_ms + 1500..u64::MAX));
        trial.run(&world, back_ms..back_ms + 30_000, 0);
        trial.assert_has_all_once(&world);
        trial
    };
    let honest = returning(None);
    assert_eq!(honest.link.page_count, 0);
    let pages = returning(Some(honest.sharings()[0].to)).link.page_count;
    assert!(
        pages <= 4,
        "open bug: wrong-voucher-costs-a-run: {pages} pages"
    );
}
