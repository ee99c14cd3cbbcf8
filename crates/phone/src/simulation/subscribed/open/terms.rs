//! Reads that go beyond what the member chose, or was told.

use lantern_protocol::Directory;

use super::*;
use crate::Choice;
use crate::simulation::at;
use crate::simulation::world::lay_out;

#[test]
fn whole_reads_that_she_chose_at_the_whole_pace_hold_at_the_light_one() {
    let mut world = paces::at_the_whole_pace(10);
    let mut trial = Trial::new(&world, 0);
    trial.state.agree(Choice::WholeReads).unwrap();
    world.amend(lay_out(60));
    publish(&mut world, 10);
    trial.run_to_the_last_page(&world);
    let asks = |it: &(_, _, Request)| matches!(it.2, Request::Ask { .. });
    assert!(!trial.link.frames.iter().any(asks));
}

#[test]
#[should_panic(expected = "open bug: small-federation-sees-address")]
fn only_one_relay_sees_her_address_where_pages_are_so_small_that_she_reads_them_whole() {
    let world = with_pages(1, 10);
    let mut trial = Trial::new(&world, 0);
    trial.state.agree(Choice::EncryptedReads).unwrap();
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let dialled = BTreeSet::from_iter(trial.link.dials.iter().map(|it| it.1));
    assert!(
        dialled.len() == 1,
        "open bug: small-federation-sees-address: {dialled:?}"
    );
}

/// The bytes that reach her for each page, and the most that her word covers.
fn taken_and_agreed(organizers: u16) -> (u64, u64) {
    const PAGES: u64 = 50;
    let mut world = World::light(1, &[1; 9], |_| {});
    (1..organizers).for_each(|id| world.follow(OrganizerId(id.into())));
    world.publish(PAGES as usize);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let version = world.directories.latest();
    let a_day = (trial.state.consent).most_bytes_a_day(&world.directories, version);
    let agreed = a_day * version.settings.page_gap_ms() / 86_400_000;
    (trial.link.carried_bytes / PAGES, agreed)
}

#[test]
fn a_member_of_nine_organizers_takes_no_more_data_than_her_word_covers() {
    READS_ENCRYPTED.set(true);
    let (taken, agreed) = taken_and_agreed(2);
    assert!(taken <= agreed, "{taken} of {agreed}");
    let (taken, agreed) = taken_and_agreed(9);
    assert!(taken <= agreed, "{taken} bytes a page, of {agreed}");
}

#[test]
fn her_answer_is_not_for_weaker_terms_than_those_that_she_read() {
    let mut world = following(1);
    let (mut state, now) = (Trial::new(&world, 0).state, at(world.now_ms()));
    let mut shrink_to = |state: &mut crate::keeper::State, replicas: u8| {
        world.plan(100, |it: &mut Directory| {
            it.settings.replicas = replicas;
            it.shards[0].truncate(replicas.into());
        });
        state.add_directories(&world.directories).unwrap();
        state.note_offer(now);
        *state = crate::rows::Rows::of(state, 0).state().unwrap();
    };
    let asked = |state: &crate::keeper::State| {
        let question = state.paces(now).status(None).question?;
        Some(question.light?.colluders)
    };
    shrink_to(&mut state, 4);
    assert_eq!(asked(&state), Some(3));
    // This comes between her reading and her answer.
    shrink_to(&mut state, 2);
    let refusal = state.answer(Choice::LightReads, now);
    assert!(matches!(refusal, Err(crate::Error::TermsChanged)));
    assert_eq!(asked(&state), Some(2));
    state.answer(Choice::LightReads, now).unwrap();
    assert_eq!(asked(&state), None);
}
