//! A replica's work for one page on one core: `cargo bench -p lantern-subscription`.

#[path = "../tests/world/mod.rs"]
mod world;

use std::hint::black_box;
use std::time::Instant;

use lantern_subscription::Table;

/// What one replica holds of one bucket in a city. A quarter are long.
const SHARES: usize = 5600;

/// The median of 21 runs, in microseconds.
fn time(mut work: impl FnMut()) -> f64 {
    let mut times = [(); 21].map(|()| {
        let began = Instant::now();
        work();
        began.elapsed()
    });
    times.sort();
    times[10].as_secs_f64() * 1e6
}

fn main() {
    println!("channels  table µs  lone share µs  each of {SHARES} µs");
    for channels in [8, 543, 2542] {
        let mut world = world::World::new(channels);
        let (page, shares) = (world.page(), world.subscribe([0, 1]).1);
        let shares = Vec::from_iter(shares.iter().cycle().take(SHARES).cloned());
        let table = Table::of(&page, &world.directory).unwrap();
        let [lone, each] = [1, SHARES].map(|count| {
            let (shares, mut out) = (
                Vec::from_iter(&shares[..count]),
                vec![0; count * table.answer_bytes()],
            );
            time(|| table.add_answers(&shares, black_box(&mut out))) / count as f64
        });
        let table = time(|| drop(black_box(Table::of(&page, &world.directory))));
        println!("{channels:8}  {table:8.1}  {lone:13.2}  {each:15.3}");
    }
}
