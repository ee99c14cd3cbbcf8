//! A federation that moves to a format which this release does not know.

use std::time::Duration;

use lantern_protocol::Identity;

use super::world::{BEGINS_MS, ORDINARY, World};
use super::{Trial, at};
use crate::store::Store;
use crate::{Event, Light, Reads};

pub fn later_file(signer: &Identity) -> bytes::Bytes {
    let json = r#"{"version":2,"settings":{"record_format":9}}"#;
    let signature = signer.sign("lantern directory", json.as_bytes());
    let digits = String::from_iter(signature.0.map(|byte| format!("{byte:02x}")));
    format!("lantern-directory-2 {digits}\n{json}\n").into()
}

/// An alert goes under version 2, of which relays serve a file in format 9 that `signer` has signed.
fn meet_later_format(reads: Reads, signer: impl Fn(&World) -> &Identity) -> (World, Trial) {
    let mut world = World::read_by(reads, |_| {});
    world.publish(20);
    world.amend(|_| {});
    world.send(ORDINARY);
    world.publish(60);
    let mut trial = Trial::new(&world, 0);
    trial.reads = reads;
    trial.later_file = Some(later_file(signer(&world)));
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    (world, trial)
}

fn said_too_old(trial: &Trial) -> Vec<u64> {
    let said = (trial.events.iter()).filter(|it| matches!(it.1, Event::TooOld));
    said.map(|it| it.0).collect()
}

#[test]
fn a_phone_that_is_too_old_says_so_and_is_never_current() {
    let every = Duration::from_secs(15);
    let light = Reads::Light(Light::default());
    for reads in [Reads::Stream, Reads::Poll, Reads::Doze { every }, light] {
        let (world, trial) = meet_later_format(reads, |it| &it.local.federation);
        let [said_ms] = said_too_old(&trial)[..] else {
            panic!("{reads:?}: {:?}", said_too_old(&trial));
        };
        assert!(said_ms < world.pages[20].saved_ms + 20_000, "{reads:?}");
        assert!(
            (said_ms..world.now_ms())
                .step_by(500)
                .all(|ms| !trial.seemed_current(ms))
        );
        let accuses =
            |it: &(_, Event)| matches!(&it.1, Event::Switched { trouble, .. } if trouble.is_lie());
        assert!(!trial.events.iter().any(accuses), "{reads:?}");

        let folder = tempfile::tempdir().unwrap();
        Store::create(folder.path(), &trial.state).unwrap();
        let state = Store::open(folder.path()).unwrap().1;
        let status = state.status(at(world.pages[19].saved_ms));
        assert!(status.too_old && status.cut_off && !status.is_healthy());
        assert!(
            state
                .standing_warnings()
                .any(|it| matches!(it, Event::TooOld))
        );
    }
}

#[test]
fn it_gets_what_it_missed_once_it_can_read_the_version() {
    let (mut world, mut trial) = meet_later_format(Reads::Stream, |it| &it.local.federation);
    let upgraded_ms = world.now_ms();
    world.publish(20);
    trial.later_file = None;
    trial.run(&world, upgraded_ms..world.now_ms(), 0);
    let status = trial.state.status(at(world.now_ms()));
    assert_eq!(
        (status.too_old, status.cut_off, status.alerts),
        (false, false, 1)
    );
}

#[test]
fn a_relay_cannot_make_it_say_so() {
    let (world, trial) = meet_later_format(Reads::Stream, |it| &it.local.relays[0]);
    assert!(said_too_old(&trial).is_empty() && !trial.state.status(at(world.now_ms())).too_old);
}
