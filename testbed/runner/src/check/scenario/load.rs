//! Runs every organizer and the observer around some work on the cluster, and completes the record.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::check::testbed::{Observer, Organizer, POLL, Testbed};
use lantern_judge::record::Node;

/// An agent with a backlog breaks promise 5 if it saves none of that for so long.
const STUCK: Duration = Duration::from_secs(45);

/// Each organizer calls her own `habit` five times a second until `work` returns, and then waits
/// for her backlog. Returns the organizers, whose sends are in the record by then, in order.
pub fn under_load<H: FnMut(&mut Organizer)>(
    testbed: &mut Testbed,
    habit: impl Fn() -> H + Sync,
    work: impl FnOnce(&mut Testbed) -> Result<()>,
) -> Result<Vec<Organizer>> {
    let observer = Observer::start(&testbed.history)?;
    let indexes = 0..testbed.nodes(Node::Agent).len();
    let mut organizers: Vec<Organizer> = indexes
        .map(|index| Organizer::new(testbed, index))
        .collect();
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for organizer in &mut organizers {
            scope.spawn(|| organize(organizer, habit(), &done));
        }
        let worked = work(testbed);
        done.store(true, Relaxed);
        worked
    })?;
    observer.finish(&mut testbed.record)?;
    testbed.record.sends = organizers
        .iter()
        .flat_map(|organizer| organizer.sends.clone())
        .collect();
    testbed.read_everything()?;
    Ok(organizers)
}

fn organize(organizer: &mut Organizer, mut habit: impl FnMut(&mut Organizer), done: &AtomicBool) {
    while !done.load(Relaxed) {
        habit(organizer);
        organizer.tick();
        thread::sleep(POLL);
    }
    let mut moved = Instant::now();
    while organizer.backlog() > 0 && moved.elapsed() < STUCK {
        let before = organizer.backlog();
        thread::sleep(POLL);
        organizer.tick();
        if organizer.backlog() < before {
            moved = Instant::now();
        }
    }
}
