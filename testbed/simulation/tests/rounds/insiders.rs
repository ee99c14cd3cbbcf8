//! What a relay's operator learns with her cooperative's organizer's key, or with a member's.

use lantern_local_federation::founding;
use lantern_protocol::{Bucket, Settings};

use super::*;

/// With the selection that such a federation gets if nobody chooses one.
fn as_founded() -> Plan {
    let plan = Plan::default();
    let addresses =
        Vec::from_iter((0..plan.relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let (settings, rng) = (
        Settings::sized_for(plan.relays, 1000),
        &mut StdRng::seed_from_u64(1),
    );
    let keys = founding::local(settings, &addresses, &[1], rng).unwrap();
    Plan {
        selection: keys.directory.selection(),
        ..plan
    }
}

#[test]
#[should_panic(expected = "open bug: full-pages-show")]
fn by_default_an_organizer_cannot_tell_a_citywide_alert_from_silence() {
    let own_columns = |is_surge| {
        let mut world = World::new(&as_founded(), 1);
        world.probe_as(0);
        world.run(4 * ROUND_MS);
        if is_surge {
            surge(&mut world, &mut StdRng::seed_from_u64(1));
        }
        world.run(8 * ROUND_MS);
        let pages = world.logs[&Bucket(0)].iter();
        Vec::from_iter(pages.map(|it| world.probes_in(Bucket(0), it.header.round, &it.body)))
    };
    let in_silence = own_columns(false);
    assert!(in_silence.iter().sum::<usize>() > 10);
    assert_eq!(own_columns(true), in_silence, "open bug: full-pages-show");
}

#[test]
#[should_panic(expected = "open bug: recipients-learn-of-others")]
fn a_members_wait_does_not_tell_her_that_others_were_sent_an_alert() {
    let wait_ms = |others: u32| {
        let mut world = running(&as_founded(), 1);
        let (sent_ms, text) = (world.now_ms, noise(900, &mut StdRng::seed_from_u64(1)));
        if others > 0 {
            world.agents[0].send(&text, Priority::Bulk, 1..=others, sent_ms);
        }
        world.agents[0].send("The vote is on Friday", Priority::Bulk, [0], sent_ms);
        assert!(world.drains_within(60 * ROUND_MS));
        let mut fates = world.agents[0].fates.keys();
        let hers = fates.find(|it| it.person == 0).unwrap();
        world.agents[0].shown(hers).0.unwrap() - sent_ms
    };
    let differs = wait_ms(23).abs_diff(wait_ms(0)) >= ROUND_MS;
    assert!(!differs, "open bug: recipients-learn-of-others");
}
