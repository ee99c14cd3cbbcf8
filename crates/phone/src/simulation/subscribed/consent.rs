//! The terms that a member has agreed to, whatever is planned, withdrawn or stored meanwhile.

use lantern_protocol::{Directory, Round};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Choice::{self, LightReads, WholeReads};
use crate::consent::{Consent, Way};
use crate::keeper::{Record, State};
use crate::rows::{CONSENT, OLD_CONSENT};
use crate::rows::{Rows, encode};
use crate::simulation::at;
use crate::simulation::world::SHARD;
use crate::{Error, PaceStatus};

impl State {
    /// As soon as the phone has last read, or been set up.
    pub(in crate::simulation) fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        let last_ms = self.progress.moved.wall_ms.max(self.record.created.wall_ms);
        self.answer(choice, at(last_ms))
    }
}

/// A shard of four takes three colluders, and one of two takes both.
fn replicas(count: u8) -> impl FnOnce(&mut Directory) {
    move |it| {
        it.settings.replicas = count;
        it.shards[0] = (0..count.into()).map(RelayId).collect();
    }
}

fn page_rounds(rounds: u16) -> impl FnOnce(&mut Directory) {
    move |it| it.settings.page_rounds = Some(rounds)
}

/// Lets a round pass, and signs a change that begins in so many more. Later plans become void.
fn sign(world: &mut World, rounds: u64, change: impl FnOnce(&mut Directory)) {
    world.round.0 += 1;
    let from = Round(world.round.0 + rounds);
    let mut next = world.directories.at(from).taking_effect(from);
    change(&mut next);
    let next = world.directories.latest().successor_with(next);
    world.amend(|it| *it = next);
}

fn join(world: &World) -> State {
    let record = Record::new(None, at(world.now_ms()));
    State::light_reader(world.directories.clone(), world.member.clone(), record)
}

fn told(state: &mut State, world: &World) -> PaceStatus {
    state.add_directories(&world.directories).unwrap();
    *state = Rows::of(state, 0).state().unwrap();
    state.paces(at(world.now_ms())).status(None)
}

fn answer(state: &mut State, world: &World, choice: Choice) {
    told(state, world);
    state.answer(choice, at(world.now_ms())).unwrap();
}

/// The colluders that she is asked about.
fn asked(state: &mut State, world: &World) -> Option<u32> {
    Some(told(state, world).question?.light.unwrap().colluders)
}

#[test]
fn a_plan_for_later_does_not_hide_weaker_terms() {
    let mut world = following(1);
    sign(&mut world, 40_000, |it| it.name.push('!'));
    let mut state = join(&world);
    sign(&mut world, 0, replicas(4));
    assert_eq!(asked(&mut state, &world), Some(3));
    assert_eq!(told(&mut state, &world).now.choice, None);
}

#[test]
fn an_announced_pace_that_is_signed_again_with_fewer_colluders_is_a_new_question() {
    let mut world = following(1);
    let to_light = |it: &mut Directory| it.lay_out(2, lantern_protocol::CHANNEL_MEMBERS).unwrap();
    sign(&mut world, 0, Directory::pace_for_whole);
    let mut state = join(&world);
    state.progress.as_of_ms = Some(world.now_ms());
    state.record.checkpoint = state.progress.clone();
    state.consent = Consent::up_to(0);
    sign(&mut world, 100, to_light);
    assert_eq!(asked(&mut state, &world), Some(4));
    answer(&mut state, &world, LightReads);
    sign(&mut world, 0, replicas(4));
    sign(&mut world, 98, to_light);
    assert_eq!(asked(&mut state, &world), Some(3));
}

#[test]
fn her_word_is_not_for_a_plan_behind_the_one_that_she_is_shown() {
    let mut world = following(1);
    let mut early = join(&world);
    sign(&mut world, 100, replicas(4));
    sign(&mut world, 200, replicas(2));
    assert_eq!(asked(&mut early, &world), Some(3));
    answer(&mut early, &world, LightReads);
    for mut state in [early, join(&world)] {
        assert_eq!(asked(&mut state, &world), Some(2));
        answer(&mut state, &world, LightReads);
        assert_eq!(asked(&mut state, &world), None);
    }
}

#[test]
fn a_slower_plan_that_is_withdrawn_leaves_her_word_as_it_was() {
    for choice in [None, Some(LightReads), Some(WholeReads)] {
        let mut world = following(1);
        sign(&mut world, 20, page_rounds(6));
        let mut state = join(&world);
        choice.inspect(|it| answer(&mut state, &world, *it));
        sign(&mut world, 0, |_| {});
        world.round.0 += 30;
        sign(&mut world, 0, |it| it.name.push('!'));
        assert_eq!(asked(&mut state, &world), None);
    }
}

/// Twenty pages among six replicas, and twenty more after each change in their number.
fn resized(counts: &[u8]) -> World {
    let mut world = with_pages(1, 20);
    for count in counts {
        world.amend(replicas(*count));
        publish(&mut world, 20);
    }
    world
}

#[test]
fn no_backlog_is_read_among_fewer_replicas_than_she_agreed_to() {
    let mut world = resized(&[4, 2]);
    let back_ms = world.now_ms();
    publish(&mut world, 40);
    // A slow clock takes the old replicas to be in force, until a relay says otherwise.
    for (seed, ahead_ms) in seeds(6).flat_map(|it| [(it, 0), (it, -200_000)]) {
        let mut trial = Trial::new(&world, seed);
        trial.phone_ahead_ms = ahead_ms;
        trial.run(&world, back_ms..back_ms + 80_000, 0);
        let sharings = trial.sharings();
        assert!(sharings.iter().all(|it| it.team.len() == 4), "{sharings:?}");
        assert_eq!(asked(&mut trial.state, &world), Some(2));
        answer(&mut trial.state, &world, LightReads);
        trial.run(&world, back_ms + 80_000..world.now_ms(), 0);
        trial.assert_has_all_once(&world);
    }
}

#[test]
fn she_is_not_asked_about_a_small_shard_that_has_grown_again() {
    let mut world = resized(&[4, 6]);
    let back_ms = world.now_ms();
    publish(&mut world, 10);
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, back_ms..world.now_ms(), 0);
    trial.assert_has_all_once(&world);
    assert!(trial.sharings().iter().all(|it| it.team.len() == 4));
}

#[test]
fn whatever_is_signed_she_reads_only_on_terms_that_she_was_shown() {
    for seed in seeds(30) {
        let (rng, mut world) = (&mut StdRng::seed_from_u64(seed), following(1));
        let mut state = join(&world);
        let first = told(&mut state, &world).now.light.unwrap();
        let (mut fewest, mut most) = (first.colluders, first.bytes_a_day);
        for _ in 0..15 {
            let delay = [0, 5, 50][rng.random_range(0..3)];
            let (step, rounds) = (rng.random_range(0..3), rng.random_range(1..9));
            match rng.random_range(0..3) {
                0 => sign(&mut world, delay, |it| {
                    replicas((it.settings.replicas + 2 * step - 2).clamp(2, 6))(it)
                }),
                1 => sign(&mut world, delay, page_rounds(rounds)),
                _ => world.round.0 += delay,
            }
            let now = told(&mut state, &world).now;
            let terms = now.light.unwrap();
            let is_within = terms.colluders >= fewest && terms.bytes_a_day <= 2 * most;
            let is_allowed = match now.choice {
                None => true,
                Some(Choice::EncryptedReads) => now.encrypted.unwrap().bytes_a_day <= 2 * most,
                Some(choice) => choice == LightReads && is_within,
            };
            assert!(is_allowed, "seed {seed}");
            if rng.random() {
                let mut answered = Vec::new();
                while let Some(question) = told(&mut state, &world).question {
                    assert!(!answered.contains(&question), "seed {seed} asks twice");
                    let terms = answered.push_mut(question).light.unwrap();
                    (fewest, most) = (fewest.min(terms.colluders), most.max(terms.bytes_a_day));
                    answer(&mut state, &world, LightReads);
                }
            }
        }
    }
}

/// A phone whose member has just agreed to light reads under release 0.6.0.
fn stored_by_0_6(state: &mut State, world: &World) -> State {
    told(state, world);
    let (mut rows, last) = (Rows::of(state, 0), world.directories.latest());
    let (rounds, colluders) = (last.settings.page_rounds(), last.colluders(SHARD));
    let began = world.local.directory.activation;
    let light = (
        Way::Subscription,
        began,
        (last.activation, rounds, SHARD, colluders),
    );
    let consent = (Some(light), None::<Round>, false, false);
    rows.0.remove(&CONSENT);
    rows.0.insert(OLD_CONSENT, encode(&consent));
    rows.state().unwrap()
}

#[test]
fn the_word_that_release_0_6_stored_becomes_the_terms_that_she_was_shown() {
    let mut world = following(1);
    sign(&mut world, 40_000, page_rounds(6));
    let mut state = stored_by_0_6(&mut join(&world), &world);
    sign(&mut world, 0, |_| {});
    assert_eq!(asked(&mut state, &world), None);
    sign(&mut world, 100, replicas(4));
    assert_eq!(asked(&mut state, &world), Some(3));

    sign(&mut world, 200, replicas(2));
    let mut state = stored_by_0_6(&mut join(&world), &world);
    assert_eq!(asked(&mut state, &world), Some(2));

    world.round.0 += 150;
    let mut state = join(&world);
    world.round.0 += 150;
    let mut state = stored_by_0_6(&mut state, &world);
    assert_eq!(asked(&mut state, &world), None);
}

#[test]
fn a_new_phone_tells_her_of_light_reads_for_pages_from_before_the_whole_pace() {
    let mut world = following(1);
    sign(&mut world, 0, Directory::pace_for_whole);
    sign(&mut world, 0, replicas(4));
    let mut state = join(&world);
    let earlier = told(&mut state, &world).earlier.unwrap();
    assert_eq!(
        (earlier.choice, earlier.light.unwrap().colluders),
        (Some(LightReads), 3)
    );
    answer(&mut state, &world, WholeReads);
    let pace = told(&mut state, &world);
    assert_eq!((pace.earlier, pace.question), (None, None));
    assert!(!state.consent.trusts(world.directories.latest()));
}
