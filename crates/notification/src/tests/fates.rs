//! Whatever becomes of each copy of each column, those who are called saved have been shown the alert.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;

use super::*;

const MEMBERS: usize = 45;

/// A draft that is out, with the copies that a page may yet take, and the pages that have taken one.
struct Out {
    id: DraftId,
    copies: Vec<Vec<u8>>,
    pages: Vec<(u64, u64)>,
}

/// An alert, and those of its recipients who have yet to be pushed.
type Unfed = (Alert, Priority, Vec<(usize, Option<Fields>)>);

struct Run {
    seed: u64,
    world: World,
    out: Vec<Out>,
    /// Copies of drafts that have ended, which anyone who saw them can still publish.
    strays: Vec<Vec<u8>>,
    sent: BTreeMap<(AlertId, u64), Content>,
    saved: BTreeSet<(AlertId, u64)>,
    unfed: Vec<Unfed>,
}

impl Run {
    fn send(&mut self, id: u64) {
        let world = &mut self.world;
        let most = [20, 110, 150, 400][world.rng.random_range(0..4)];
        let bytes = world.rng.random_range(0..most);
        let text = world.noise(bytes);
        let mut to = Vec::from_iter(0..MEMBERS);
        to.shuffle(&mut world.rng);
        to.truncate(world.rng.random_range(1..=MEMBERS));
        let is_merged = world.rng.random_bool(0.3);
        let value = |member: usize| {
            if is_merged {
                format!("Q{member}")
            } else {
                String::new()
            }
        };
        let fields = |member| is_merged.then(|| Fields::new(&[value(member)]).unwrap());
        let alert = if is_merged {
            let all = Vec::from_iter(to.iter().filter_map(|it| fields(*it)));
            let template = [Piece::Text(&text), Piece::Field(0)];
            Alert::merged(&content(id, ""), &template, &all, world.layout)
                .unwrap()
                .unwrap()
        } else {
            Alert::new(content(id, &text)).unwrap()
        };
        for &member in &to {
            let sent = content(id, &format!("{text}{}", value(member)));
            self.sent.insert((sent.id, member as u64), sent);
        }
        let priority = [Priority::Bulk, Priority::Express][usize::from(world.rng.random_bool(0.1))];
        let to = to.into_iter().map(|it| (it, fields(it))).collect();
        self.unfed.push((alert, priority, to));
    }

    fn feed(&mut self) {
        let World {
            packer,
            members,
            rng,
            ..
        } = &mut self.world;
        for (alert, priority, to) in &mut self.unfed {
            let count = rng.random_range(0..=MEMBERS).min(to.len());
            for (member, fields) in to.drain(..count) {
                let (token, pair) = (member as u64, &members[member].pair);
                match fields {
                    Some(fields) => packer.push_merged(alert, *priority, [(token, pair, &fields)]),
                    None => packer.push(alert, *priority, [(token, pair)]),
                }
            }
        }
        self.unfed.retain(|it| !it.2.is_empty());
    }

    fn sign(&mut self, copy_odds: f64) {
        let world = &mut self.world;
        for out in &mut self.out {
            if world.rng.random_bool(copy_odds) {
                let copy = world.packer.resalt(out.id, world.time_ms, &mut world.rng);
                out.copies.extend(copy);
            }
        }
        let lanes = world.rng.random_range(0..=6);
        let drafts = (0..lanes).map_while(|_| world.draft());
        self.out.extend(drafts.map(|it| Out {
            id: it.id,
            copies: vec![it.column],
            pages: Vec::new(),
        }));
    }

    fn publish(&mut self, odds: f64) {
        let (world, mut columns) = (&mut self.world, Vec::new());
        let page = (world.pages.len() as u64, world.time_ms);
        for out in &mut self.out {
            for copy in out.copies.extract_if(.., |_| world.rng.random_bool(odds)) {
                out.pages.push(page);
                columns.push(copy);
            }
        }
        columns.extend(self.strays.extract_if(.., |_| world.rng.random_bool(0.2)));
        columns.shuffle(&mut world.rng);
        world.publish(columns.concat());
        if world.rng.random_bool(0.02) {
            for _ in 0..world.rng.random_range(0..=5 * LOOKBACK_PAGES) {
                world.publish(Vec::new());
            }
        }
        if world.rng.random_bool(0.01) {
            world.time_ms += RATCHET_MS;
        }
    }

    /// A receipt may be for any copy that was published, or may never come.
    fn answer(&mut self, odds: f64, lost_odds: f64) {
        let world = &mut self.world;
        self.out.shuffle(&mut world.rng);
        let answered = Vec::from_iter(self.out.extract_if(.., |_| world.rng.random_bool(odds)));
        for mut out in answered {
            out.pages.shuffle(&mut world.rng);
            if world.rng.random_bool(lost_odds) {
                out.pages.clear();
            }
            for (page, time_ms) in out.pages {
                for saved in world.packer.saved(out.id, page, time_ms) {
                    assert!(self.saved.insert(saved), "seed {}: twice", self.seed);
                    let sent = &self.sent[&saved];
                    let inbox = &world.members[saved.1 as usize].inbox;
                    assert!(inbox.contains(sent), "seed {}: {saved:?}", self.seed);
                }
            }
            world.packer.missed(out.id);
            (self.strays).extend(
                out.copies
                    .into_iter()
                    .filter(|_| world.rng.random_bool(0.3)),
            );
        }
    }
}

fn run(seed: u64) {
    let mut run = Run {
        seed,
        world: World::of(
            seed,
            MEMBERS,
            bundled([204, 204, 160, 256][seed as usize % 4]),
        ),
        out: Vec::new(),
        strays: Vec::new(),
        sent: BTreeMap::new(),
        saved: BTreeSet::new(),
        unfed: Vec::new(),
    };
    let [copy, publish, answer, lost] =
        [0.0..0.25, 0.4..0.9, 0.3..0.7, 0.0..0.4].map(|it| run.world.rng.random_range(it));
    let mut ids = 0..3;
    while !(ids.is_empty() && run.saved.len() == run.sent.len()) {
        assert!(
            run.world.pages.len() < 20_000,
            "seed {seed} does not finish"
        );
        if run.world.rng.random_bool(0.3)
            && let Some(id) = ids.next()
        {
            run.send(id);
        }
        run.feed();
        run.sign(copy);
        run.publish(publish);
        run.answer(answer, lost);
    }
    for (token, member) in (0..).zip(&run.world.members) {
        let is_hers = |it: &Content| run.sent.get(&(it.id, token)) == Some(it);
        assert!(member.inbox.iter().all(is_hers), "seed {seed}");
    }
}

#[test]
fn a_bundle_is_sent_again_if_a_voucher_that_was_taken_back_links_to_a_lost_head() {
    let mut world = World::of(1, 30, bundled(204));
    let sent = content(1, &world.noise(100));
    world.push(&sent, Priority::Bulk, 0..30);
    let [first, second, head] = [(); 3].map(|()| world.draft().unwrap());
    let copy = world.packer.resalt(first.id, NOW_MS, &mut world.rng);
    let follower = world.draft().unwrap();
    let mut saved = world.save(Draft {
        column: copy.unwrap(),
        ..first
    });
    saved.extend(world.save(second));
    world.packer.missed(head.id);
    world.packer.missed(follower.id);
    world.publish(follower.column);
    saved.extend(world.drain());
    assert_eq!(saved.len(), 30);
    let is_shown = |it: &&Member| it.inbox.contains(&sent);
    assert_eq!(world.members.iter().filter(is_shown).count(), 30);
}

#[test]
fn saved_means_shown_whatever_becomes_of_each_copy() {
    (0..60).for_each(run);
}
