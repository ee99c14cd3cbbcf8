//! Random lives of a shared phone that comes to follow 25 organizers, through changes of layout and pace.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone channels::lives` plays others.

use std::collections::BTreeSet;
use std::time::Duration;

use lantern_protocol::{Directory, OrganizerId, PaceFor};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::town::{Town, lay_out};
use crate::keeper::State;
use crate::simulation::pieces::run_stored;
use crate::simulation::scenarios::verified;
use crate::simulation::storage::stored_phone;
use crate::simulation::world::BEGINS_MS;
use crate::simulation::{Act, Trial, seeds};
use crate::{Choice, Event, Reads, Window};

const ORGANIZERS: u32 = 25;
/// Past the first checkpoint.
const PAGES: usize = 600;

/// Returns what the member does meanwhile. An organizer writes to her in the first page after she joins.
fn history(town: &mut Town, rng: &mut StdRng) -> Vec<(u64, Act)> {
    let (mut acts, mut followed) = (Vec::<(u64, Act)>::new(), 1);
    for page in 0..PAGES {
        let now_ms = town.world.now_ms();
        let someone = OrganizerId(rng.random_range(0..followed));
        let is_light = town.world.directories.latest().layout.is_some();
        let joined = match rng.random_range(0..200) {
            _ if page % 20 == 10 && followed < ORGANIZERS => Some(OrganizerId(followed)),
            0..2 => Some(someone),
            2..30 => {
                let others = rng.random_range(0..2) * rng.random_range(0..30);
                town.send(someone, others, rng.random_range(1..1500));
                None
            }
            dice @ 30..40 if page > 0 && (dice < 32 || !is_light) => {
                let (is_whole, roster) = (is_light && dice == 30, rng.random_range(1..200));
                town.world.amend(|it| {
                    it.organizers[someone.0 as usize].roster = Some(roster);
                    if is_whole {
                        Directory::pace_for_whole(it)
                    } else {
                        lay_out(2)(it)
                    }
                });
                let choice = match is_whole {
                    true => Choice::WholePace,
                    false if rng.random_bool(0.2) => Choice::WholeReads,
                    false => Choice::LightReads,
                };
                // She answers late, and from another process.
                let known = town.world.directories.clone();
                let agree = move |it: &mut State| {
                    it.add_directories(&known)
                        .and_then(|()| it.agree(choice))
                        .unwrap()
                };
                acts.push((now_ms + rng.random_range(0..60_000), Box::new(agree)));
                None
            }
            _ => None,
        };
        if let Some(organizer) = joined {
            let pair = town.enrol(organizer);
            acts.push((
                now_ms,
                Box::new(move |it| it.member.add_contact(organizer, pair)),
            ));
            town.send(organizer, 0, 20);
            followed = followed.max(organizer.0 + 1);
        }
        town.publish_without(|_, _| rng.random_bool(0.2));
    }
    acts.sort_by_key(|it| it.0);
    acts
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_subscriber_shows_what_one_whole_reading_in_order_does() {
    for seed in seeds(4) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let channels = Vec::from_iter((0..=ORGANIZERS).map(|_| rng.random_range(1..4)));
        let mut town = Town::new(seed, PaceFor::Light, &channels);
        let (folder, mut trial) = (stored_phone(&town.world), Trial::new(&town.world, seed));
        trial.acts = history(&mut town, rng);
        let (world, mut now_ms) = (&town.world, BEGINS_MS);
        let every = Duration::from_secs(20);
        while now_ms < world.now_ms() {
            trial.reads = *[Reads::Stream, Reads::Stream, Reads::Doze { every }]
                .choose(rng)
                .unwrap();
            let end_ms = (now_ms + rng.random_range(100..300_000)).min(world.now_ms());
            run_stored(&mut trial, world, folder.path(), now_ms..end_ms);
            now_ms = end_ms + [0, 4000, 60_000, 300_000].choose(rng).unwrap();
        }
        trial.reads = Reads::Stream;
        run_stored(
            &mut trial,
            world,
            folder.path(),
            world.now_ms()..world.now_ms() + 120_000,
        );

        let (mut member, mut window, mut right) =
            (world.member.clone(), Window::default(), BTreeSet::new());
        for page in &world.pages {
            window.push(verified(world, &page.bytes));
            right.extend(member.scan(&window).iter().map(|it| (it.id, it.enrolment)));
        }
        assert!(right.len() > 50 && right.is_superset(&town.saved));
        let mut shown = Vec::from_iter(trial.events.iter().filter_map(|it| match &it.1 {
            Event::Shown(entry) => Some((entry.alert.id, entry.alert.enrolment)),
            _ => None,
        }));
        shown.sort();
        let lost = right.iter().filter(|it| !shown.contains(it)).count();
        assert_eq!(lost, 0, "seed {seed} loses alerts");
        assert!(
            shown.iter().eq(&right),
            "seed {seed} shows others, or one twice"
        );
    }
}
