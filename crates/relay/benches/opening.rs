//! CPU time of each step of one batch at Lantern Mutual's size and above: `cargo bench -p lantern-relay`.

use std::hint::black_box;

use lantern_protocol::seal::OpeningKey;
use lantern_protocol::{OrganizersKey, RelayId, Round, Settings, Shard, founding};
use lantern_round::Duty;
use lantern_round::parcel::Wrapper;
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};

/// The least of several runs, in microseconds of this thread's CPU for each parcel.
fn measure<T>(name: &str, slots: usize, mut step: impl FnMut() -> T) -> T {
    let now_us = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let runs = (0..10).map(|_| {
        let began_us = now_us();
        black_box(step());
        now_us() - began_us
    });
    let least_us = runs.fold(f64::MAX, f64::min);
    println!("{name:<6} {:6.1} µs a parcel", least_us / slots as f64);
    step()
}

fn main() {
    [400, 800, 4000].into_iter().for_each(batch_of);
}

fn batch_of(slots: usize) {
    let rng = &mut rand::rng();
    let addresses = vec![(String::new(), String::new()); 48];
    let settings = Settings::sized_for(48, 600_000);
    let keys = founding::local(settings, &addresses, &vec![1; slots], rng).unwrap();
    let directory = &keys.directory;
    let (key, opener) = (OpeningKey::generate(rng), RelayId(0));
    let duty = Duty {
        shard: Shard(0),
        round: Round(1),
        directory: 1,
        opener,
        gatherer: RelayId(1),
        key: key.sealing_key(),
    };
    let batch = directory.batches(duty.shard)[0];
    let wrapper = Wrapper::new(directory, &duty, batch);
    let mac_key = OrganizersKey::generate(rng).mac_key(opener);
    let columns = vec![0; usize::from(batch.width) * usize::from(directory.settings.column_bytes)];
    let ticket = |_| rng.random_iter().take(wrapper.shape().bytes()).collect();
    let tickets: Vec<Vec<u8>> = (0..slots).map(ticket).collect();

    println!("{slots} parcels of {} bytes", wrapper.sealed_bytes());
    let seal = |ticket: &Vec<u8>| wrapper.seal(&mac_key, ticket, &columns).unwrap();
    let sealed: Vec<_> = measure("seal", slots, || tickets.iter().map(seal).collect());
    let open = |sealed: &Vec<u8>| wrapper.open(&key, &mac_key, sealed).unwrap();
    measure("open", slots, || {
        sealed.iter().map(open).collect::<Vec<_>>()
    });
    let tickets: Vec<&[u8]> = tickets.iter().map(Vec::as_slice).collect();
    measure("rank", slots, || wrapper.shape().ranks(&tickets));
}
