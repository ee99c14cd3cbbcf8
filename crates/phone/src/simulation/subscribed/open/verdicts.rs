//! Phones that call themselves current, and lack an alert that was saved over 10 s ago.

use lantern_protocol::Identity;

use super::*;

/// Pages come every 8 s, and then every so many rounds. Her network goes just before the change.
fn seems_current_too_long(page_rounds: u16) -> bool {
    let mut world = World::light(1, &[3], |settings| settings.page_rounds = Some(4));
    world.publish(10);
    let cut_ms = world.pages[9].saved_ms + 1000;
    world.round.0 -= u64::from(4 - page_rounds);
    world.amend(|it| it.settings.page_rounds = Some(page_rounds));
    let alert = world.send(10);
    world.publish(10);
    let late_ms = world.pages[world.sent[&alert].page.unwrap()].saved_ms + PROMISED_MS;
    let mut trial = paces::agreeing(&world, 0);
    trial.state.directories = world.directories.clone();
    (0..6).for_each(|id| trial.suffer(RelayId(id), Fault::Paused, cut_ms..u64::MAX));
    trial.run_to_the_last_page(&world);
    assert!(trial.seemed_current(cut_ms) && trial.shown().is_empty());
    trial.seemed_current(late_ms)
}

#[test]
fn a_phone_says_in_time_that_it_is_cut_off_though_pages_have_just_become_faster() {
    READS_ENCRYPTED.set(true);
    assert!(!seems_current_too_long(4));
    assert!(!seems_current_too_long(2) && !seems_current_too_long(1));
}

#[test]
#[should_panic(expected = "open bug: former-relays-pass-for-current")]
fn relays_that_were_replaced_unawares_do_not_make_a_phone_current() {
    READS_ENCRYPTED.set(true);
    let [mut present, mut former] = [(); 2].map(|()| with_pages(1, 10));
    let mut trial = Trial::new(&former, 0);
    trial.run_to_the_last_page(&former);
    for id in 0..6 {
        let successor = Identity::generate(&mut present.rng);
        present.amend(|directory| {
            let mut relay = directory.relays.remove(0);
            (relay.id, relay.card) = (RelayId(id + 6), successor.card());
            let place = directory.shards[0].iter_mut().filter(|it| it.0 == id);
            place.for_each(|it| *it = relay.id);
            directory.relays.push(relay);
        });
        present.local.relays.push(successor);
    }
    let alert = present.send(ORDINARY);
    present.publish(30);
    // The agents have gone over to the successors, so every column here is absent.
    (0..30).for_each(|_| former.publish_altered(|columns| columns.fill(0)));
    let now_ms = former.now_ms();
    trial.run(&former, now_ms - 60_000..now_ms, 0);
    assert!(
        trial.shown_ids().contains(&alert) || !trial.seemed_current(now_ms),
        "open bug: former-relays-pass-for-current"
    );
}
