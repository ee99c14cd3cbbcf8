//! Changes of pace and of layout, and the member's word.

use lantern_protocol::{RecordFormat, Round};

use super::*;
use crate::consent::{Choice, Consent};
use crate::keeper::Record;
use crate::simulation::at;
use crate::simulation::world::{lay_out, to_whole};
use crate::{AlertId, Light, Reads};

pub fn at_the_whole_pace(pages: usize) -> World {
    let mut world = World::new(1, |settings| {
        settings.set_columns(RecordFormat::Revised, 204)
    });
    publish(&mut world, pages);
    world
}

/// 20 pages each: whole, two layouts, whole, and the first layout again.
pub fn changing() -> World {
    let mut world = at_the_whole_pace(20);
    for channels in [Some(60), Some(70), None, Some(60)] {
        match channels {
            Some(channels) => world.amend(lay_out(channels)),
            None => world.amend(to_whole),
        }
        publish(&mut world, 20);
    }
    world
}

pub fn agreeing(world: &World, seed: u64) -> Trial {
    let mut trial = Trial::new(world, seed);
    trial.state.consent = Consent::ALWAYS;
    // So that a page which is broken off does not come whole.
    trial.link.bytes_per_s = Some(1_000_000);
    trial
}

impl Trial {
    fn read_whole(&self) -> Vec<u64> {
        let whole = self.events.iter().filter_map(|(_, event)| match event {
            Event::Page(page) => page.whole().map(|_| page.header().number.0),
            _ => None,
        });
        whole.collect()
    }

    fn cursor(&self) -> u64 {
        self.state.next_page().unwrap().0
    }
}

#[test]
pub fn a_phone_that_holds_a_layout_which_is_not_published_reads_on_under_the_old_one() {
    for away in [0, 10, 300] {
        let mut world = following(1);
        world.plan(2, lay_out(60));
        world.publish(5);
        let mut trial = agreeing(&world, 0);
        trial.state.directories = world.directories.clone();
        let record = Record::new(None, at(world.now_ms()));
        (trial.state.progress, trial.state.record) = (record.checkpoint.clone(), record);
        publish(&mut world, away);
        let from_ms = world.now_ms();
        publish(&mut world, 10);
        world.publish_plans();
        publish(&mut world, 10);
        trial.run(&world, from_ms..world.now_ms(), 0);
        assert_eq!(trial.shown().len(), world.sent.len(), "{away}");
        assert!(
            trial.longest_wait_ms(&world, from_ms..u64::MAX) < 3000,
            "{away}"
        );
    }
}

#[test]
pub fn a_live_phone_follows_every_change_in_time() {
    let world = changing();
    for (seed, reads) in
        seeds(4).flat_map(|seed| [Reads::Stream, Reads::Poll, costs::DOZING].map(|it| (seed, it)))
    {
        let mut trial = agreeing(&world, seed);
        trial.reads = reads;
        if seed % 2 == 0 {
            trial.state.directories = world.directories.clone();
        }
        trial.run_through(&world);
        trial.assert_has_all_once(&world);
        assert_eq!(trial.read_whole(), Vec::from_iter((0..20).chain(60..80)));
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        assert!(
            wait_ms < 3000 + reads.pause().as_millis() as u64,
            "{wait_ms} {seed} {reads:?}"
        );
    }
}

#[test]
pub fn a_backlog_is_read_page_by_page_as_its_pace_is_meant_for_wherever_it_begins_and_ends() {
    let world = changing();
    for (left, back) in
        (0..10).flat_map(|back| (0..back).map(move |left| (10 * left + 1, 10 * back + 1)))
    {
        let mut trial = agreeing(&world, (left + back) as u64);
        let back_ms = world.pages[back].saved_ms + 100;
        trial.run(&world, BEGINS_MS..world.pages[left].saved_ms + 1000, 0);
        trial.run(&world, back_ms..world.now_ms(), 0);
        trial.assert_has_all_once(&world);
        assert_eq!(trial.read_whole(), Vec::from_iter((0..20).chain(60..80)));
        assert!(trial.seemed_current(back_ms + 6000), "{left} to {back}");
    }
}

#[test]
fn a_program_that_asks_for_light_reads_gets_a_subscription_once_the_pace_is_light() {
    let mut world = World::new(1, |settings| {
        settings.set_columns(RecordFormat::Revised, 204);
    });
    publish(&mut world, 20);
    world.amend(lay_out(5));
    publish(&mut world, 20);
    for from_ms in [BEGINS_MS, world.pages[30].saved_ms] {
        let mut trial = agreeing(&world, 0);
        trial.reads = Reads::Light(Light::default());
        trial.run(&world, from_ms..world.now_ms(), 0);
        assert_eq!(
            (trial.shown().len(), trial.cursor(), trial.sharings().len()),
            (4, 40, 1)
        );
        assert!(trial.seemed_current(world.now_ms()));
    }
}

/// She never agreed to the whole pace, and first runs well into the light one. Also returns its alerts.
fn declined_the_whole_pace() -> (World, Trial, Vec<AlertId>) {
    let mut world = at_the_whole_pace(20);
    world.amend(lay_out(5));
    publish(&mut world, 300);
    let mut trial = Trial::new(&world, 0);
    trial.reads = Reads::Light(Light::default());
    trial.state.directories = world.directories.clone();
    trial.state.agree(Choice::LightReads).unwrap();
    trial.run(&world, world.pages[280].saved_ms..world.now_ms(), 0);
    let later = world.sent.iter().filter(|it| it.1.page >= Some(20));
    let later = Vec::from_iter(later.map(|it| *it.0));
    (world, trial, later)
}

#[test]
fn a_subscriber_with_whole_pages_unread_is_never_current_and_gets_all_once_she_answers() {
    let (world, mut trial, _) = declined_the_whole_pace();
    assert!(trial.longest_wait_ms(&world, world.pages[280].saved_ms..u64::MAX) <= PROMISED_MS);
    assert!(!(trial.verdicts.iter()).any(|it| matches!(it.1, Event::Current)));
    let pace = trial.state.paces(at(world.now_ms())).status(None);
    assert!(pace.question.is_some_and(|it| it.has_ended));
    trial.state.agree(Choice::WholePace).unwrap();
    trial.run(&world, world.now_ms()..world.now_ms() + PROMISED_MS, 0);
    trial.assert_has_all_once(&world);
}

#[test]
fn she_need_not_answer_for_alerts_that_were_saved_at_the_light_pace() {
    let (_, trial, later) = declined_the_whole_pace();
    let shown = trial.shown_ids();
    let lacking = later.iter().filter(|it| !shown.contains(it)).count();
    assert_eq!(lacking, 0);
}

#[test]
fn an_undecided_phone_reads_up_to_the_change_and_loses_nothing() {
    let mut to_light = at_the_whole_pace(20);
    to_light.amend(lay_out(60));
    let mut to_whole_pace = with_pages(1, 20);
    to_whole_pace.amend(to_whole);
    for (mut world, choices) in [
        (to_light, &[Choice::LightReads, Choice::WholeReads][..]),
        (to_whole_pace, &[Choice::WholePace]),
    ] {
        publish(&mut world, 100);
        let (changed_ms, decides_ms) = (world.pages[20].saved_ms, world.pages[100].saved_ms);
        for (choice, from_ms) in choices
            .iter()
            .flat_map(|it| [(*it, BEGINS_MS), (*it, changed_ms + 20_000)])
        {
            let mut trial = Trial::new(&world, 0).frugal();
            trial.run(&world, from_ms..decides_ms, 0);
            assert_eq!(
                (trial.cursor(), trial.read_ms.len()),
                (20, 20),
                "{choice:?} {from_ms}"
            );
            assert_eq!(
                trial.sharings().len(),
                usize::from(choice == Choice::WholePace)
            );
            let later = trial
                .requests
                .iter()
                .filter(|it| it.at_ms > changed_ms + 30_000);
            assert!(
                later.clone().count() < 8 && later.clone().all(|it| it.path.contains("directory")),
                "{:?}",
                Vec::from_iter(later)
            );
            assert!(
                trial
                    .verdicts
                    .iter()
                    .all(|it| it.0 < changed_ms || !matches!(it.1, Event::Current))
            );
            assert!(!trial.seemed_current(decides_ms));

            trial.state.agree(choice).unwrap();
            trial.run(&world, decides_ms..world.now_ms() + 2000, 0);
            trial.assert_has_all_once(&world);
            assert_eq!(trial.sharings().is_empty(), choice == Choice::WholeReads);
        }
    }
}

#[test]
fn whole_reads_at_the_light_pace_ask_only_replicas() {
    let mut world = World::with_organizers(12, &[60], 1, super::super::world::pace_for_light);
    publish(&mut world, 20);
    let replicas = world.local.directory.replicas(super::super::world::SHARD);
    for seed in 0..12 {
        let mut trial = Trial::new(&world, seed);
        trial.reads = [Reads::Stream, Reads::Poll, costs::DOZING][seed as usize % 3];
        trial.state.agree(Choice::WholeReads).unwrap();
        trial.run_through(&world);
        trial.assert_has_all_once(&world);
        assert!(
            trial.link.frames.is_empty()
                && trial.link.dials.iter().all(|it| replicas.contains(&it.1))
        );
    }
}

#[test]
pub fn phones_share_for_a_new_layout_at_different_times_before_it_begins() {
    let mut world = with_pages(1, 10);
    let (announced, begins) = (world.round, Round(world.round.0 + 300));
    world.round = begins;
    world.amend(lay_out(7));
    let begins_ms = world.now_ms();
    world.round = announced;
    publish(&mut world, 160);
    let mut minutes = BTreeSet::new();
    for seed in 0..30 {
        let mut trial = Trial::new(&world, seed);
        trial.link.notice_ms = 700_000;
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let sharings = trial.sharings();
        assert!(
            sharings.len() == 2 && sharings[1].at_ms < begins_ms,
            "{sharings:?}"
        );
        assert!(trial.longest_wait_ms(&world, begins_ms..u64::MAX) < 500);
        minutes.insert(sharings[1].at_ms / 60_000);
    }
    assert!(minutes.len() >= 8, "{minutes:?}");
}

#[test]
fn a_phone_hears_of_an_announced_change_with_the_version_before_it() {
    for mut world in [at_the_whole_pace(10), with_pages(1, 10)] {
        let announced = world.round;
        world.amend(|directory| directory.name.push('!'));
        world.round.0 += 300_000;
        world.amend(lay_out(7));
        world.round = announced;
        world.publish(10);
        let mut trial = Trial::new(&world, 0);
        trial.link.notice_ms = 700_000_000;
        trial.run_to_the_last_page(&world);
        assert_eq!(
            trial.state.directories.latest().version,
            3,
            "{:?}",
            trial.requests
        );
    }
}

#[test]
fn a_dozing_phone_hears_of_every_announced_change_in_one_wake_up() {
    let mut world = with_pages(1, 100);
    let announced = world.round;
    world.amend(|directory| directory.name.push('!'));
    for channels in 5..9 {
        world.round.0 += 30;
        world.amend(lay_out(channels));
    }
    world.round = announced;
    world.publish(10);
    let mut trial = Trial::new(&world, 0);
    (trial.reads, trial.link.notice_ms) = (costs::DOZING, 300_000);
    trial.run_to_the_last_page(&world);
    assert_eq!(trial.state.directories.latest().version, 6);
}

#[test]
fn far_more_frequent_pages_wait_for_her_word_though_the_layout_stays() {
    let mut world = World::light(1, &[3], |settings| settings.page_rounds = Some(6));
    publish(&mut world, 10);
    world.amend(|directory| directory.settings.page_rounds = Some(1));
    publish(&mut world, 400);
    for from_ms in [BEGINS_MS, world.pages[20].saved_ms] {
        let (mut trial, decides_ms) = (Trial::new(&world, 0), world.pages[390].saved_ms);
        trial.run(&world, from_ms..decides_ms, 0);
        assert_eq!(
            (trial.cursor(), trial.read_ms.len(), trial.sharings().len()),
            (10, 10, 1)
        );
        assert!(
            trial.link.carried_bytes < 60_000,
            "{}",
            trial.link.carried_bytes
        );
        trial.state.agree(Choice::LightReads).unwrap();
        trial.run(&world, decides_ms..world.now_ms(), 0);
        trial.assert_has_all_once(&world);
    }
}

#[test]
fn a_phone_is_not_cut_off_by_the_first_long_gap_of_a_slower_pace() {
    let mut world = with_pages(1, 10);
    world.amend(|it| it.settings.page_rounds = Some(20));
    let slower = world.directories.latest();
    let last = Round(world.round.0 - 2);
    let due = Round(slower.page_due(crate::simulation::world::SHARD, last).0 + 20);
    assert!(due.0 - last.0 > 10, "{last:?}");
    world.round = due;
    publish(&mut world, 10);
    for seed in seeds(4) {
        let mut trial = agreeing(&world, seed);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert!(
            matches!(trial.verdicts[..], [(_, Event::Current)]),
            "{:?}",
            trial.verdicts
        );
    }
}

/// Its newest page is of the old pace, and the others' are of the new one. She starts her reader afresh just then,
/// as by answering its question.
#[test]
pub fn a_replica_that_is_cut_off_at_a_change_of_pace_holds_no_phone_back() {
    let mut to_light = at_the_whole_pace(10);
    to_light.amend(lay_out(60));
    let mut to_whole_pace = with_pages(1, 10);
    to_whole_pace.amend(to_whole);
    for mut world in [to_whole_pace, to_light] {
        publish(&mut world, 10);
        let cut_ms = world.pages[10].saved_ms - 500;
        for (seed, lone) in seeds(1).flat_map(|seed| (0..6).map(move |it| (seed, it))) {
            for stops_ms in [BEGINS_MS + 5000, cut_ms, cut_ms + 1500] {
                let mut trial = agreeing(&world, seed);
                for relay in 0..6 {
                    let fault = match relay == lone {
                        true => Fault::OutOfTouch,
                        false => Fault::IsCutFrom(1 << lone),
                    };
                    trial.suffer(RelayId(relay), fault, cut_ms..u64::MAX);
                }
                trial.run(&world, BEGINS_MS..stops_ms, 0);
                trial.run(&world, cut_ms + 1500..world.now_ms() + PROMISED_MS, 0);
                let wait_ms = trial.longest_wait_ms(&world, cut_ms..u64::MAX);
                let dials = trial.link.dials.len();
                assert!(
                    wait_ms <= PROMISED_MS && dials < 30,
                    "{wait_ms} ms and {dials} dials with seed {seed} and relay {lone}"
                );
                trial.assert_has_all_once(&world);
            }
        }
    }
}
