//! What has been dropped is nowhere in this process's memory.
#![cfg(target_os = "linux")]

mod world;

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Barrier};

use lantern_subscription::{Sharing, Table};
use rand::rngs::StdRng;
use rand::{SeedableRng, TryCryptoRng, TryRng};
use world::{BUCKET, World};

const BYTE: u8 = 0xa7;

/// Makes seeds that a search can know without holding a copy.
struct Marked;

impl TryCryptoRng for Marked {}

impl TryRng for Marked {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(BYTE.into())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(BYTE.into())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.fill(BYTE);
        Ok(())
    }
}

fn seeds_in_memory() -> usize {
    let memory = File::open("/proc/self/mem").unwrap();
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let count = |line: &str| {
        let mut bounds = (line.split(['-', ' '])).map(|it| u64::from_str_radix(it, 16).unwrap());
        let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
        let mut bytes = zeroize::Zeroizing::new(vec![0; (end - start) as usize]);
        _ = memory.read_at(&mut bytes, start);
        let runs = bytes.split(|it| *it != BYTE);
        runs.filter(|it| it.len() >= 16).count()
    };
    maps.lines()
        .filter(|it| it.contains(" rw"))
        .map(count)
        .sum()
}

#[test]
fn a_share_that_was_opened_moved_and_used_leaves_no_copy_of_its_seed() {
    let mut world = World::new(20);
    let table = Table::of(&world.page(), &world.directory).unwrap();
    let terms = world.subscribe([0, 1]).0.terms();
    let (directory, key) = (&world.directory, &world.keys[1]);
    let sealed = Sharing::new(directory, (BUCKET, terms.front), [0, 1], 4, &mut Marked)
        .unwrap()
        .seal(1, (directory, key.signed()), &mut StdRng::seed_from_u64(1))
        .unwrap();
    // That was the phone's part.
    zeroize::zeroize_stack::<{ 256 << 10 }>();

    let open = || key.open(directory, &terms, &sealed).unwrap();
    let steps = Barrier::new(2);
    // Like a relay's, that thread then lies idle, so the search itself writes over nothing.
    let [held, dropped] = std::thread::scope(|scope| {
        scope.spawn(|| {
            let opened = Vec::from_iter((0..50).map(|_| open()));
            let mut shares = Vec::new();
            shares.extend(opened.into_iter().map(Arc::new));
            table.add_answers(&[&shares[0]], &mut vec![0; table.answer_bytes()]);
            (0..2).for_each(|_| _ = steps.wait());
            drop(shares);
            (0..2).for_each(|_| _ = steps.wait());
        });
        [(); 2].map(|()| (steps.wait(), seeds_in_memory(), steps.wait()).1)
    });
    assert!(held >= 50);
    assert_eq!(dropped, 0);
}
