//! Whatever becomes of each copy of each column, those who are called saved have been shown the alert,
//! and all others who are shown it were named as unsure beforehand.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;

use super::*;

const MEMBERS: usize = 45;

/// One copy of a packed column that is out.
struct Out {
    packed: PackedColumn,
    is_offered: bool,
    /// Its page's number and time.
    page: Option<(u64, u64)>,
}

/// An alert, and those of its recipients who have yet to be pushed.
type Unfed = (Alert, Priority, Vec<(usize, Option<Fields>)>);

struct Run {
    seed: u64,
    world: World,
    out: Vec<Out>,
    /// Copies of packed columns that have ended, which anyone who saw them can still publish.
    strays: Vec<Vec<u8>>,
    sent: BTreeMap<(AlertId, u64), Content>,
    saved: BTreeSet<(AlertId, u64)>,
    unfed: Vec<Unfed>,
    /// Each alert as it was sent, for a restart.
    open: Vec<Unfed>,
    cancelled: BTreeSet<AlertId>,
    /// As an agent writes them to her disk.
    packed: BTreeSet<u64>,
    unsure: BTreeSet<u64>,
}

/// Members' tokens differ from one alert to the next.
fn token(alert: AlertId, member: usize) -> u64 {
    alert.0 * MEMBERS as u64 + member as u64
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
            self.sent.insert((sent.id, token(sent.id, member)), sent);
        }
        let priority = [Priority::Bulk, Priority::Express][usize::from(world.rng.random_bool(0.1))];
        let to = Vec::from_iter(to.into_iter().map(|it| (it, fields(it))));
        self.open.push((alert.clone(), priority, to.clone()));
        self.unfed.push((alert, priority, to));
    }

    fn cancel(&mut self) {
        if let Some((alert, ..)) = self.open.pop() {
            self.unfed.retain(|it| it.0.id() != alert.id());
            self.world.packer.cancel(alert.id());
            self.cancelled.insert(alert.id());
        }
    }

    fn restart(&mut self) {
        self.world.packer = Packer::new(self.world.device.clone(), self.world.layout);
        let offered = self.out.drain(..).filter(|it| it.is_offered);
        self.strays.extend(offered.map(|it| it.packed.column));
        self.unsure.extend(&self.packed);
        self.unfed = self.open.clone();
        for (alert, _, to) in &mut self.unfed {
            to.retain(|it| !self.saved.contains(&(alert.id(), token(alert.id(), it.0))));
        }
    }

    fn is_done(&self) -> bool {
        let mut sent = self.sent.keys();
        sent.all(|it| self.saved.contains(it) || self.cancelled.contains(&it.0))
    }

    fn feed(&mut self) {
        if let Some(&reach) = [0, 2, 5, 20].get(self.seed as usize % 7) {
            (self.world.packer).set_spacing(Spacing {
                reach,
                near: 0,
                ..Spacing::NONE
            });
        }
        let World {
            packer,
            members,
            rng,
            ..
        } = &mut self.world;
        for (alert, priority, to) in &mut self.unfed {
            let count = rng.random_range(0..=MEMBERS).min(to.len());
            for (member, fields) in to.drain(..count) {
                let (token, pair) = (token(alert.id(), member), &members[member].pair);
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
        let mut packed_columns = Vec::new();
        for out in &self.out {
            if world.rng.random_bool(copy_odds) {
                packed_columns.extend(world.copy(&out.packed));
            }
        }
        let lanes = world.rng.random_range(0..=6);
        packed_columns.extend((0..lanes).map_while(|_| world.pack()));
        self.out
            .extend(packed_columns.into_iter().map(|packed| Out {
                packed,
                is_offered: false,
                page: None,
            }));
        let shows = |it: &Out| world.packer.could_show(it.packed.id);
        self.packed.extend(self.out.iter().flat_map(shows));
    }

    /// A copy is offered only while it is current, but a page may take it at any time after.
    fn publish(&mut self, odds: f64) {
        let (world, mut columns) = (&mut self.world, Vec::new());
        let page = (world.pages.len() as u64, world.time_ms);
        for out in self.out.iter_mut().filter(|it| it.page.is_none()) {
            out.is_offered |=
                world.packer.is_current(out.packed.id, world.time_ms) && world.rng.random_bool(0.8);
            if out.is_offered && world.rng.random_bool(odds) {
                out.page = Some(page);
                columns.push(out.packed.column.clone());
            }
        }
        columns.extend(self.strays.extract_if(.., |_| world.rng.random_bool(0.2)));
        columns.shuffle(&mut world.rng);
        let number = world.publish(columns.concat());
        // A packer that is not told of pages repeats nothing for their sake.
        if !self.seed.is_multiple_of(3) {
            world.packer.handle_page(number);
        }
        if world.rng.random_bool(0.02) {
            for _ in 0..world.rng.random_range(0..=5 * LOOKBACK_PAGES) {
                world.publish(Vec::new());
            }
        }
        if world.rng.random_bool(0.01) {
            world.time_ms += RATCHET_MS;
        }
    }

    /// A receipt may come in any order, twice or never.
    fn answer(&mut self, odds: f64, lost_odds: f64) {
        let world = &mut self.world;
        self.out.shuffle(&mut world.rng);
        let answered = Vec::from_iter(self.out.extract_if(.., |_| world.rng.random_bool(odds)));
        for out in answered {
            let id = out.packed.id;
            let receipt = out.page.filter(|_| !world.rng.random_bool(lost_odds));
            let receipts = std::iter::repeat_n(receipt, world.rng.random_range(1..=2));
            for (page, time_ms) in receipts.flatten() {
                for saved in world.packer.saved(id, page, time_ms) {
                    assert!(self.saved.insert(saved), "seed {}: twice", self.seed);
                    let inbox = &world.members[saved.1 as usize % MEMBERS].inbox;
                    let is_shown = inbox.contains(&self.sent[&saved]);
                    assert!(is_shown, "seed {}: {saved:?} is not shown", self.seed);
                }
            }
            match out.is_offered {
                true => world.packer.missed(id),
                false => world.packer.withdraw(id),
            }
            let is_stray = out.is_offered && world.rng.random_bool(0.3);
            self.strays.extend(is_stray.then_some(out.packed.column));
        }
    }

    /// Whoever has been shown an alert has her own text, and a correction would reach her.
    fn check(&mut self) {
        self.unsure.extend(self.world.packer.take_unsure());
        let offered = self.out.iter().filter(|it| it.is_offered);
        let shows = offered.flat_map(|it| self.world.packer.could_show(it.packed.id));
        let unanswered = BTreeSet::from_iter(shows);
        for (nth, member) in self.world.members.iter().enumerate() {
            for shown in &member.inbox {
                let (token, seed) = (token(shown.id, nth), self.seed);
                assert_eq!(
                    self.sent.get(&(shown.id, token)),
                    Some(shown),
                    "seed {seed}"
                );
                let is_doubted = self.unsure.contains(&token) || unanswered.contains(&token);
                let is_known = self.saved.contains(&(shown.id, token))
                    || (is_doubted && self.packed.contains(&token));
                assert!(is_known, "seed {seed}: {token} is shown unawares");
            }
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
        open: Vec::new(),
        cancelled: BTreeSet::new(),
        packed: BTreeSet::new(),
        unsure: BTreeSet::new(),
    };
    let [copy, publish, answer, lost] =
        [0.0..0.25, 0.4..0.9, 0.3..0.7, 0.0..0.4].map(|it| run.world.rng.random_range(it));
    let mut ids = 0..3;
    while !(ids.is_empty() && run.is_done() && run.out.is_empty() && run.strays.is_empty()) {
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
        run.check();
        match run.world.rng.random_range(0..100) {
            0..4 => run.cancel(),
            4 => run.restart(),
            _ => {}
        }
    }
}

/// A head, the bundles after it, and the two followers that have their vouchers and the last records.
fn long_list() -> (World, PackedColumn, Vec<PackedColumn>, Vec<PackedColumn>) {
    let mut world = World::of(1, 60, bundled(204));
    let sent = content(1, &world.noise(100));
    world.push(&sent, Priority::Bulk, 0..60);
    let mut packed_columns = world.pack_all();
    let (followers, head) = (packed_columns.split_off(5), packed_columns.remove(0));
    assert_eq!(followers.len(), 2);
    (world, head, packed_columns, followers)
}

#[test]
fn a_bundle_is_sent_again_if_a_voucher_that_was_taken_back_links_to_a_lost_head() {
    let (mut world, head, bundles, followers) = long_list();
    let mut saved = Vec::from_iter(bundles.into_iter().flat_map(|it| world.save(it)));
    world.packer.missed(head.id);
    followers.iter().for_each(|it| world.packer.missed(it.id));
    world.publish(joined(&followers));
    saved.extend(world.drain());
    assert_eq!(saved.len(), 60);
    assert!(world.members.iter().all(|it| !it.inbox.is_empty()));
}

#[test]
fn a_voucher_that_no_relay_saw_costs_its_bundle_nothing() {
    let (mut world, head, bundles, followers) = long_list();
    bundles.into_iter().for_each(|it| _ = world.save(it));
    let pages = world.pages.len();
    world.packer.missed(head.id);
    followers.iter().for_each(|it| world.packer.withdraw(it.id));
    assert_eq!((world.drain().len(), world.shown()), (60, 60));
    assert_eq!(world.pages.len(), pages + 3);
}

#[test]
fn copies_that_prove_needless_cost_no_column() {
    let (mut world, head, bundles, followers) = long_list();
    let packed_columns = Vec::from_iter([head].into_iter().chain(followers).chain(bundles));
    assert!(packed_columns.iter().all(|it| world.copy(it).is_some()));
    let saved = packed_columns.into_iter().flat_map(|it| world.save(it));
    assert_eq!(saved.count(), 60);
    assert!(world.packer.is_empty() && world.packer.take_unsure().is_empty());
}

#[test]
fn those_who_wait_for_a_head_are_unsure_if_it_is_missed_and_not_if_it_is_withdrawn() {
    for is_missed in [true, false] {
        let (mut world, head, bundles, followers) = long_list();
        (bundles.into_iter().chain(followers)).for_each(|it| _ = world.save(it));
        world.packer.cancel(AlertId(1));
        if is_missed {
            world.packer.missed(head.id);
            world.publish(head.column);
        } else {
            world.packer.withdraw(head.id);
        }
        let unsure = BTreeSet::from_iter(world.packer.take_unsure());
        let everyone = 60 * usize::from(is_missed);
        assert_eq!((unsure.len(), world.shown()), (everyone, everyone));
    }
}

#[test]
fn someone_who_waits_for_a_tail_that_anyone_can_replay_is_unsure() {
    let mut world = World::of(1, 1, bundled(204));
    let sent = content(1, &world.noise(250));
    world.push(&sent, Priority::Bulk, [0]);
    let [tail, head] = world.pack_all().try_into().unwrap();
    let replay = tail.column.clone();
    world.save(tail);
    (0..=LOOKBACK_PAGES).for_each(|_| _ = world.publish(Vec::new()));
    assert_eq!(world.save(head), []);
    world.packer.cancel(AlertId(1));
    world.publish(replay);
    assert_eq!((world.shown(), world.packer.take_unsure()), (1, vec![0]));
}

#[test]
fn saved_means_shown_whatever_becomes_of_each_copy() {
    let seeds = std::env::var("LANTERN_SEEDS").unwrap_or("0..250".into());
    let (first, end) = seeds.split_once("..").expect("LANTERN_SEEDS is FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
