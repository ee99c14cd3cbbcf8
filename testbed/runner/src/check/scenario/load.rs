//! Runs every organizer and the observer around some work on the cluster, and completes the record.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use anyhow::Result;

use crate::check::testbed::{History, Observer, Organizer, POLL, STUCK, Testbed};
use lantern_judge::record::Node;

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
    let (done, history) = (AtomicBool::new(false), testbed.history.clone());
    thread::scope(|scope| {
        for organizer in &mut organizers {
            scope.spawn(|| organize(organizer, habit(), &done, &history));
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

fn organize(
    organizer: &mut Organizer,
    mut habit: impl FnMut(&mut Organizer),
    done: &AtomicBool,
    history: &History,
) {
    while !done.load(Relaxed) {
        habit(organizer);
        organizer.tick();
        thread::sleep(POLL);
    }
    let (mut moved, directories) = (Instant::now(), history.get());
    // However long her lists may take, she must never go 45 s with nothing of them saved.
    let last_column = |it: &Organizer| it.agent.progress().ok()?.last_column_ms;
    let (mut stirred, mut column_ms) = (moved, last_column(organizer));
    while organizer.backlog() > 0
        && moved.elapsed() < organizer.patience(directories.latest())
        && moved.max(stirred).elapsed() < STUCK
    {
        let before = organizer.backlog();
        thread::sleep(POLL);
        organizer.tick();
        if organizer.backlog() < before {
            moved = Instant::now();
        }
        let latest_ms = last_column(organizer);
        if latest_ms > column_ms {
            (stirred, column_ms) = (Instant::now(), latest_ms);
        }
    }
}
