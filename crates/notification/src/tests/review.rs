//! Breaks that a review of record format 2 tried. journal/record-review.md has the outcome.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::*;
use crate::pair::Day;
use crate::seal::Plan;

const MEMBERS: usize = 14;
const COHORTS: [std::ops::Range<usize>; 2] = [0..10, 10..12];

/// A bucket in which anything can happen to a packed column, and what each member may be shown.
struct Storm {
    world: World,
    keys: [CohortKey; 2],
    /// Each packed column that is out, with all its copies.
    out: Vec<Vec<PackedColumn>>,
    sent: BTreeMap<(AlertId, usize), Content>,
    saved: BTreeSet<(AlertId, usize)>,
    /// The alert that was pushed last, unless it was merged.
    last: Option<(Alert, Content)>,
    salts: HashSet<Vec<u8>>,
}

impl Storm {
    fn new(seed: u64, layout: Layout) -> Self {
        let mut world = World::of(seed, MEMBERS, layout);
        Self {
            keys: COHORTS.map(|members| world.cohort(1, members)),
            world,
            out: Vec::new(),
            sent: BTreeMap::new(),
            saved: BTreeSet::new(),
            last: None,
            salts: HashSet::new(),
        }
    }

    /// Gives a new alert, or the last one, to a cohort or a few members who lack it.
    fn push(&mut self, id: u64) {
        let world = &mut self.world;
        let bytes = [0, 30, 100, 140, 150, 160, 400][world.rng.random_range(0..7)];
        let bytes = bytes + world.rng.random_range(0..10);
        let fresh = content(id, &world.noise(bytes));
        let again = self.last.take().filter(|_| world.rng.random());
        let (alert, sent) = again.unwrap_or_else(|| (Alert::new(fresh.clone()).unwrap(), fresh));
        let (choice, first) = (
            world.rng.random_range(0..5),
            world.rng.random_range(0..MEMBERS),
        );
        let to = match choice {
            0 | 1 => COHORTS[choice].clone(),
            2 => first..MEMBERS,
            _ => first..first + 1,
        };
        if to.clone().all(|it| !self.sent.contains_key(&(sent.id, it))) {
            self.sent
                .extend(to.clone().map(|it| ((sent.id, it), sent.clone())));
            match self.keys.get(choice) {
                Some(key) => world.push_cohort(&alert, key, to),
                None => {
                    let own = to.map(|it| (it as u64, &world.members[it].pair));
                    world.packer.push(&alert, Priority::Bulk, own);
                }
            }
        }
        self.last = Some((alert, sent));
    }

    fn push_merged(&mut self, id: u64) {
        let world = &mut self.world;
        let bytes = world.rng.random_range(0..300);
        let rest = world.noise(bytes);
        let values = [(); MEMBERS].map(|()| world.noise(6).replace('\n', " "));
        let fields = values.each_ref().map(|it| Fields::new(&[it]).unwrap());
        let template = [Piece::Field(0), Piece::Text(&rest)];
        let merged = Alert::merged(&content(id, ""), &template, &fields, world.layout);
        let Some(alert) = merged.unwrap() else { return };
        for index in (1..MEMBERS).filter(|it| alert.takes(&fields[*it], world.layout)) {
            let own = (index as u64, &world.members[index].pair, &fields[index]);
            world.packer.push_merged(&alert, Priority::Bulk, [own]);
            let text = format!("{}{rest}", values[index]);
            self.sent.insert((alert.id(), index), content(id, &text));
        }
    }

    fn pack(&mut self) {
        if let Some(packed) = self.world.pack() {
            assert!(self.salts.insert(packed.column[..8].to_vec()));
            self.out.push(vec![packed]);
        }
    }

    fn resalt(&mut self, index: usize) {
        let copies = &mut self.out[index];
        if let Some(copy) = self.world.copy(&copies[0]) {
            assert!(self.salts.insert(copy.column[..8].to_vec()));
            copies.push(copy);
        }
    }

    /// Publishes any one copy, even of a packed column that is no longer current.
    fn save(&mut self, index: usize) {
        let (world, mut copies) = (&mut self.world, self.out.remove(index));
        let copy = copies.swap_remove(world.rng.random_range(0..copies.len()));
        for (alert, token) in world.save(copy) {
            if token != COHORT {
                let key = (alert, token as usize);
                assert!(world.members[key.1].inbox.contains(&self.sent[&key]));
                assert!(self.saved.insert(key));
            }
        }
    }

    /// Midnight passes, and every phone erases what it may and restarts.
    fn next_day(&mut self) {
        self.world.time_ms += RATCHET_MS;
        for Member { contact, .. } in &mut self.world.members {
            contact.forget_before(Era::EARLY, self.world.time_ms);
            *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
        }
    }

    fn step(&mut self, id: u64) {
        let rng = &mut self.world.rng;
        let any = (!self.out.is_empty()).then(|| rng.random_range(0..self.out.len()));
        match (rng.random_range(0..100), any) {
            (0..12, _) => self.push(id),
            (12..14, _) => self.push_merged(id),
            (14..16, _) => self.next_day(),
            (16..18, _) => (0..LOOKBACK_PAGES - 2).for_each(|_| _ = self.world.publish(Vec::new())),
            (18..30, Some(index)) => self.resalt(index),
            (30..40, Some(index)) => {
                (self.out.remove(index).iter()).for_each(|it| self.world.packer.missed(it.id))
            }
            (40..65, Some(index)) => self.save(index),
            _ => self.pack(),
        }
    }
}

#[test]
fn saved_means_shown_to_her_alone_through_copies_gaps_midnights_and_restarts() {
    let layouts = [
        [128, 224, 292, 1024].map(short),
        [128, 160, 204, 1024].map(bundled),
    ];
    for seed in 0..48 {
        let mut storm = Storm::new(seed, layouts[seed as usize / 24][seed as usize % 4]);
        (1..150).for_each(|id| storm.step(id));
        storm.pack();
        while !storm.out.is_empty() {
            storm.save(0);
            storm.pack();
        }
        assert!(storm.world.packer.is_empty(), "seed {seed}");
        assert!(!storm.saved.is_empty() && storm.saved.iter().eq(storm.sent.keys()));
        for (index, member) in storm.world.members.iter().enumerate() {
            let is_hers = |it: &Content| storm.sent.get(&(it.id, index)) == Some(it);
            assert!(member.inbox.iter().all(is_hers), "seed {seed}");
        }
    }
}

/// One alert, key and template, over and over: in several buckets, and in copies of one packed column.
#[test]
fn keys_cohorts_fields_and_copies_share_no_bytes_and_have_no_bias() {
    let mut world = World::new(1, MEMBERS, default_width());
    let key = CohortKey::generate(1, NOW_MS, &mut world.rng);
    let long = Alert::new(content(1, &world.noise(300))).unwrap();
    let fields = [Fields::new(&["3B"]).unwrap()];
    let merged = Alert::merged(&content(2, ""), &[Piece::Field(0)], &fields, world.layout);
    let (merged, mut columns) = (merged.unwrap().unwrap(), Vec::new());
    for _bucket in 0..40 {
        world.packer = Packer::new(world.device.clone(), world.layout);
        world.push_cohort(&long, &key, 0..MEMBERS);
        let own = || (0..).zip(&world.members).map(|(at, it)| (at, &it.pair));
        let with_fields = own().map(|(token, pair)| (token, pair, &fields[0]));
        world
            .packer
            .push_merged(&merged, Priority::Bulk, with_fields);
        world.packer.push_key(AlertId(0), &key, 0, own().take(4));
        for packed in world.pack_all().into_iter().rev() {
            columns.extend(world.copy(&packed).map(|it| it.column));
            columns.push(packed.column);
        }
    }
    let mut seen = HashSet::new();
    assert!(
        columns
            .iter()
            .flat_map(|it| it.windows(6))
            .all(|run| seen.insert(run))
    );
    for bit in 0..8 * world.layout.column_bytes {
        let ones = columns
            .iter()
            .filter(|it| it[bit / 8] >> (bit % 8) & 1 == 1);
        let count = columns.len() as f64;
        assert!((2.0 * ones.count() as f64 - count).abs() < 5.0 * count.sqrt());
    }
}

#[test]
fn former_member_sees_nothing_of_the_cohort_that_replaced_his() {
    let mut world = World::new(2, MEMBERS, default_width());
    world.cohort(1, 0..MEMBERS);
    let first_page = world.pages.len();
    let key = world.cohort(1, 1..MEMBERS);
    let alert = Alert::new(content(1, &world.noise(300))).unwrap();
    world.push_cohort(&alert, &key, 1..MEMBERS);
    world.drain();
    let columns = world.pages[first_page..].iter().map(|page| page.column(0));
    let digests = starts(world.layout, columns);
    for (index, member) in world.members.iter_mut().enumerate() {
        // A restart forgets which salts have opened.
        let stored = postcard::to_stdvec(&member.contact).unwrap();
        let mut fresh: Contact = postcard::from_bytes(&stored).unwrap();
        let wants = fresh.wants(&member.key, &world.device.verifying_key(), &digests);
        let has_left = index == 0;
        assert_eq!(
            (wants.is_empty(), member.inbox.is_empty()),
            (has_left, has_left)
        );
        assert_eq!(fresh.audience_keys(), if has_left { 1 } else { 2 });
    }
}

/// A pair's day key needs the new device's secret. A cohort's needs only its public key, so the
/// agent must discard every cohort when the device changes.
#[test]
fn a_new_device_does_not_by_itself_shut_a_thief_out_of_a_cohort() {
    let mut world = World::new(3, MEMBERS, default_width());
    let stolen = world.cohort(1, 0..MEMBERS);
    world.device = Arc::new(SigningKey::from_bytes(&[6; 32]));
    world.packer = Packer::new(world.device.clone(), world.layout);
    let alert = Alert::new(content(1, "after the theft")).unwrap();
    world.push_cohort(&alert, &stolen, 0..MEMBERS);
    let (column, day) = (world.pack().unwrap().column, Day::at(NOW_MS));
    let device = world.device.verifying_key();
    let opens = |key, position, slot| {
        open::record(
            &crate::holder::Holder::new(key, position),
            &device,
            world.layout,
            &column,
            slot,
        )
        .is_some()
    };
    assert!(opens(stolen.day_key(day, &device), Some(0), 0));
    assert_eq!(world.shown_by(0, &column).len(), 2, "slot 1 is her own");
    assert!(!opens(world.members[0].pair.ratchet.key(day), None, 1));
}

#[test]
fn a_key_is_taken_only_from_her_own_record_under_the_organizers_proof() {
    let mut world = World::new(4, 2, default_width());
    let (day, other) = (Day::at(NOW_MS), SigningKey::from_bytes(&[6; 32]));
    let cohort = world
        .cohort(1, 0..2)
        .day_key(day, &world.device.verifying_key());
    let own = world.members[0].pair.ratchet.key(day);
    let message = CohortKey::generate(2, NOW_MS, &mut world.rng).message(day, 0);
    let device = world.device.clone();
    for (signer, key, cohorts, held) in [
        (&other, &own, 0, 1),
        (&*device, &cohort, 0, 1),
        (&*device, &cohort, 1, 1),
        (&*device, &own, 0, 2),
    ] {
        let plan = Plan::Signed {
            records: vec![(key.clone(), &[][..])],
            cohorts,
            link: None,
            data: &message,
        };
        let (column, _) = seal::column(signer, &[plan], world.layout, &mut world.rng);
        world.publish(column);
        assert_eq!(
            (world.members[0].contact.audience_keys(), world.shown()),
            (held, 0)
        );
    }
}

#[test]
fn a_recipient_cannot_unmask_another_alert_in_her_column() {
    let mut world = World::new(5, 2, default_width());
    world.push(&content(1, "hers"), Priority::Bulk, [0]);
    world.push(&content(2, "his"), Priority::Bulk, [1]);
    let [packed] = world.pack_all().try_into().unwrap();
    let key = world.members[0].pair.ratchet.key(Day::at(NOW_MS));
    let pad = key.derive("record", packed.column.first_chunk().unwrap(), 0);
    let name = open::unmask_record(world.layout, &packed.column, 0, &pad).unwrap();
    let plain = open::unmask(&name, &packed.column).unwrap();
    let has = |id: u64| plain.windows(8).any(|run| run == id.to_be_bytes());
    assert_eq!((has(1), has(2)), (true, false));
    assert_eq!(world.shown_by(1, &packed.column), [content(2, "his")]);
}

#[test]
fn whoever_is_shown_a_resalted_alert_is_reported_as_saved_or_unsure() {
    let mut world = World::new(7, 30, default_width());
    world.push(
        &content(1, "Bailiffs at six, by the north gate"),
        Priority::Express,
        0..30,
    );
    let packed_columns = world.pack_all();
    let copies = Vec::from_iter(packed_columns.iter().filter_map(|it| world.copy(it)));
    world.publish(joined(&packed_columns));
    let saved = copies.into_iter().flat_map(|it| world.save(it));
    let mut reported = Vec::from_iter(saved.map(|it| it.1));
    assert!(world.shown() > reported.len(), "the case did not arise");
    reported.extend(world.packer.take_unsure());
    for (token, member) in (0..).zip(&world.members) {
        assert!(member.inbox.is_empty() || reported.contains(&token));
    }
}

#[test]
fn a_replayed_record_is_not_opened_again() {
    let mut world = World::new(8, 1, default_width());
    let text = world.noise(600);
    world.push(&content(1, &text), Priority::Bulk, [0]);
    let columns = Vec::from_iter(world.pack_all().into_iter().map(|it| it.column));
    world.publish(columns.concat());
    (0..=LOOKBACK_PAGES).for_each(|_| _ = world.publish(Vec::new()));
    for column in columns {
        world.publish(column);
        assert_eq!(world.members[0].contact.pending(), 0);
    }
    assert_eq!(world.shown(), 1);
}
