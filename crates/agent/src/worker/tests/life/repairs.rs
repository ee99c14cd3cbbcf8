//! Lives in which shards are repaired: nothing counts as saved by a page that is void.

use lantern_protocol::Repair;

use super::*;
use crate::{AlertId, State};

/// For each phone, how much of its inbox came by pages that are void.
#[derive(Default)]
struct Void(BTreeMap<String, usize>);

impl Void {
    /// Signs a version that makes all of the shard's pages void.
    fn repair(&mut self, bench: &mut Bench, shard: Shard) -> SignedDirectory {
        let settings = &bench.local.directory.settings;
        for (label, phone) in &bench.phones {
            if settings.shard_of(settings.bucket_of(&phone.key.public())) == Some(shard) {
                self.0.insert(label.clone(), phone.inbox.len());
            }
        }
        let repair = Repair {
            shard,
            page: PageNumber(1),
            last_round: Some(settings.round_at(bench.enrolled_ms - 10_000)),
            heads: vec![Default::default(); 2],
        };
        bench.sign_version(|it| (it.repairs, it.voids_pages) = (vec![repair], vec![shard]))
    }

    /// How many phones have the alert by a page that stands.
    fn holders(&self, bench: &Bench, alert: AlertId) -> u64 {
        let has_it = |(label, phone): &(&String, &Phone)| {
            let void = self.0.get(*label).copied().unwrap_or(0);
            phone.inbox[void..].iter().any(|it| it.id == alert)
        };
        bench.phones.iter().filter(has_it).count() as u64
    }
}

impl Life {
    fn repair(&mut self, void: &mut Void) {
        self.publish();
        let shard = Shard(self.rng.random_range(0..2));
        self.tell(format!("{shard:?} is repaired"));
        self.versions.push(void.repair(&mut self.bench, shard));
        match self.rng.random_range(0..4) {
            0 => self.crash(),
            _ => self.send_versions(),
        }
        self.bench.work();
    }

    /// A repair, which a restored store follows again, can put a correction in its original's place.
    fn note_replacements(&mut self) {
        for alert in self.model.alerts.values_mut() {
            if self.bench.alert(alert.id).state == State::Replaced {
                alert.phase = Phase::Stopped;
            }
        }
    }

    fn judge_counts(&mut self, void: &Void) {
        for alert in Vec::from_iter(self.model.alerts.values().map(|it| it.id)) {
            let is_true = self.bench.alert(alert).saved <= void.holders(&self.bench, alert);
            self.require(is_true, "an alert counts as saved by a void page");
        }
    }
}

#[test]
fn so_it_does_through_repairs_and_nothing_void_counts_as_saved() {
    for seed in seeds("0..8") {
        println!("seed {seed}");
        let mut void = Void::default();
        let mut life = Life::play_with(seed, |life| {
            life.chance(0.08).then(|| life.repair(&mut void));
            life.note_replacements();
            life.judge_counts(&void);
        });
        life.judge_counts(&void);
        life.assert_sound(seed);
    }
}

fn repair_all(bench: &mut Bench, void: &mut Void) {
    for shard in [Shard(0), Shard(1)] {
        let next = void.repair(bench, shard);
        bench.worker().hear(Notice::Directory(next));
    }
}

#[test]
fn an_erased_correction_corrects_nobody_by_a_void_page() {
    let mut bench = Bench::new(8);
    let original = bench.sent(to_all("hall"));
    bench.drain();
    let erased = bench.sent(correction(original, "yard"));
    bench.drain();
    bench.worker().erase(&[erased]).unwrap();
    let it = bench.alert(original);
    assert_eq!((it.corrected_by, it.uncorrected), (Some(erased), 0));
    repair_all(&mut bench, &mut Void::default());
    bench.drain();
    let it = bench.alert(original);
    assert_eq!((it.corrected_by, it.uncorrected, it.saved), (None, 8, 0));
    assert_eq!(bench.texts("0"), ["hall", "yard"]);
    bench.sent(correction(original, "roof"));
    bench.drain();
    assert_eq!(bench.phones_with("roof"), 8);
}

#[test]
fn what_lost_pages_had_saved_goes_again_once_however_often_the_links_tell_of_it() {
    let mut bench = Bench::new(8);
    let alert = bench.sent(to_all("hall"));
    bench.drain();
    let after = (bench.local.directory.settings).round_at(bench.enrolled_ms - 10_000);
    for saved in [0, 8] {
        for shard in [Shard(0), Shard(1)] {
            let round = after.next();
            let loss = lantern_sending::Loss {
                shard,
                after,
                round,
            };
            bench.worker().hear(Notice::Loss(loss));
        }
        bench.work();
        assert_eq!(bench.alert(alert).saved, saved);
        bench.drain();
        assert_eq!(bench.alert(alert).saved, 8);
        bench.worker().flush();
        bench.restart();
    }
}

#[test]
fn a_receipt_that_comes_just_before_its_repair_saves_nobody() {
    let (mut bench, mut void) = (Bench::new(8), Void::default());
    let alert = bench.sent(to_all("hall"));
    let pages = bench.offer(|_| true);
    for receipt in bench.publish(pages) {
        bench.worker().hear(Notice::Receipt(receipt));
    }
    repair_all(&mut bench, &mut void);
    bench.worker().flush();
    bench.work();
    assert_eq!(bench.alert(alert).saved, 0);
    bench.drain();
    assert_eq!(void.holders(&bench, alert), 8);
}
