//! Three ways to XOR many random subsets of a bucket's blocks, over all the buckets of one relay.

#[path = "../digest-reads/protocol/xor.rs"]
mod xor;

use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::time::Instant;

use xor::Sum;

const LINE_BYTES: usize = 64;
type Line = [u8; LINE_BYTES];
const BUCKETS: usize = 27;
const PAGES: usize = 72;

type Way = fn(&[&[Line]], &mut [Sum<'_>]);

fn each_alone(blocks: &[&[Line]], sums: &mut [Sum<'_>]) {
    sums.chunks_mut(1).for_each(|one| xor::add_all(blocks, one));
}

/// The method of the Four Russians: all 16 sums of each four blocks, shared by every subset.
fn tables(blocks: &[&[Line]], sums: &mut [Sum<'_>]) {
    let lines = blocks[0].len();
    let mut table = vec![[0; LINE_BYTES]; 4 * 16 * lines];
    for (strip, blocks) in blocks.chunks(16).enumerate() {
        for (table, blocks) in table.chunks_mut(16 * lines).zip(blocks.chunks(4)) {
            for entry in 1..16_usize {
                let block = blocks[entry.trailing_zeros() as usize];
                for (line, added) in block.iter().enumerate() {
                    let rest = table[(entry & (entry - 1)) * lines + line];
                    table[entry * lines + line] = std::array::from_fn(|at| rest[at] ^ added[at]);
                }
            }
        }
        for sum in &mut *sums {
            let [a, b, c, d] = std::array::from_fn(|group| {
                let entry = sum.bits[2 * strip + group / 2] >> (4 * (group % 2)) & 15;
                &table[(16 * group + usize::from(entry)) * lines..][..lines]
            });
            for (line, sum) in sum.lines[..lines].iter_mut().enumerate() {
                let (a, b, c, d) = (&a[line], &b[line], &c[line], &d[line]);
                *sum = std::array::from_fn(|at| sum[at] ^ a[at] ^ b[at] ^ c[at] ^ d[at]);
            }
        }
    }
}

fn random(bytes: usize) -> Vec<u8> {
    let state = RandomState::new();
    (0..bytes)
        .map(|index| state.hash_one(index) as u8)
        .collect()
}

fn main() {
    let ways: [(&str, Way); 3] = [
        ("each alone", each_alone),
        ("one pass", xor::add_all),
        ("tables", tables),
    ];
    for (pace, lines) in [(13, 7), (48, 8)] {
        let columns = PAGES * pace / 16 * 16;
        let bucket = |_| random(columns * lines * LINE_BYTES);
        let buckets: Vec<_> = (0..BUCKETS).map(bucket).collect();
        for queries in [1, 8, 42, 64] {
            let subsets: Vec<_> = (0..queries).map(|_| random(columns / 8)).collect();
            let pass = |way: Way, bucket: &Vec<u8>| {
                let blocks: Vec<&[Line]> = bucket.as_chunks().0.chunks(lines).collect();
                let sum = |bits| Sum {
                    first: 0,
                    blocks: columns,
                    bits,
                    lines: vec![[0; LINE_BYTES]; lines],
                };
                let mut sums: Vec<_> = subsets.iter().map(Vec::as_slice).map(sum).collect();
                way(&blocks, &mut sums);
                Vec::from_iter(sums.into_iter().map(|sum| sum.lines))
            };
            print!("pace {pace}, {queries:2} queries a turn, least µs a query:");
            for (name, way) in ways {
                assert!(pass(way, &buckets[0]) == pass(each_alone, &buckets[0]));
                let cycle = |_| {
                    let began = Instant::now();
                    buckets
                        .iter()
                        .for_each(|each| drop(black_box(pass(way, each))));
                    began.elapsed()
                };
                let least = (0..30).map(cycle).min().unwrap().as_secs_f64();
                print!("  {name} {:.1}", least * 1e6 / (BUCKETS * queries) as f64);
            }
            println!();
        }
    }
}
