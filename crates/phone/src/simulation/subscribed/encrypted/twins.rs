//! What all relays together can see of a phone that reads encrypted.

use lantern_subscription::wire::Frame;

use super::*;
use crate::simulation::world::ORGANIZER;

/// All but the question, which is a ciphertext, and its hash.
fn visible(trial: &Trial) -> impl PartialEq + use<'_> {
    let frames = trial.link.frames.iter().cloned();
    let frames = frames.map(|(at_ms, to, mut request)| {
        if let Request::Ask {
            question, bytes, ..
        } = &mut request
        {
            question.0 = [0; 32];
            *bytes = bytes.as_ref().map(|it| vec![0; it.len()].into());
        }
        (at_ms, to, request.encode())
    });
    let link = &trial.link;
    let seen = (&link.dials, &trial.requests, link.carried_bytes);
    (Vec::from_iter(frames), seen, trial.state.next_page())
}

#[test]
fn twins_do_the_same_whatever_their_columns_hold_and_whomever_they_follow() {
    read_encrypted();
    let twin = |other: Option<u32>, alter: fn(&mut [u8])| {
        let mut world = World::light(1, &[3, 3, 3], |_| {});
        other.inspect(|id| world.follow(OrganizerId(*id)));
        (0..60).for_each(|_| world.publish_altered(alter));
        world
    };
    let worlds = [
        with_pages(2, 60),
        twin(Some(2), |_| {}),
        twin(Some(1), |it| it.fill(0)),
        twin(None, |it| it.fill(7)),
    ];
    for seed in seeds(4) {
        let trials = worlds.each_ref().map(|world| {
            let mut trial = Trial::new(world, seed);
            trial.reads = [trial.reads, costs::DOZING][seed as usize % 2];
            let faults = [Fault::FlipsABit, Fault::Paused, Fault::BlamesPartners];
            for (id, fault) in (0..).zip(faults.repeat(2)) {
                let from_ms = BEGINS_MS + 60_000 + 25_000 * u64::from(id);
                trial.suffer(RelayId(id), fault, from_ms..from_ms + 40_000);
            }
            trial.run(world, BEGINS_MS + 50_000..world.now_ms() + 60_000, 0);
            trial.assert_has_all_once(world);
            trial
        });
        let is_alike = |it| visible(it) == visible(&trials[0]);
        assert!(trials.iter().all(is_alike), "{seed}");
    }
}

#[test]
fn she_does_the_same_whether_all_replicas_spoil_her_channel_or_another() {
    read_encrypted();
    let world = with_pages(1, 100);
    let hers = world
        .channel(world.directories.latest(), ORGANIZER)
        .unwrap();
    let trials = [hers, hers + 1].map(|channel| {
        let mut trial = Trial::new(&world, 1);
        trial.audit_ms = Some(audits::AUDIT_MS);
        let fault = Fault::Spoils {
            channel: Some(channel),
            stalls_audits: false,
        };
        (0..6).for_each(|id| trial.suffer(RelayId(id), fault, 0..u64::MAX));
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        trial
    });
    assert!(visible(&trials[0]) == visible(&trials[1]));
    let [spoilt, spared] = trials.each_ref().map(|it| it.shown().len());
    assert!(
        spoilt <= 1 && spared == world.sent.len(),
        "{spoilt} {spared}"
    );
    assert!(trials[0].asks().len() > 1, "an audit has failed");
}
