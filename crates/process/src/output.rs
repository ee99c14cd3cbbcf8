//! Output that never makes a program wait.
//!
//! A pipe whose reader has stalled blocks whoever writes to it. So a thread of its own writes each
//! stream, from a bounded queue, and says how many lines it had to drop.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

const QUEUED_LINES: usize = 1024;
/// How long a program that is ending waits for a reader.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) static STDERR: LazyLock<Queue> = LazyLock::new(|| Queue::new(io::stderr()));
static STDOUT: LazyLock<Queue> = LazyLock::new(|| Queue::new(io::stdout()));

/// Prints a line for a program that must go on whether or not anyone reads it.
pub fn announce(line: &str) {
    STDOUT.push(format!("{line}\n").into());
}

/// Waits a moment for the log's last lines to be written.
pub fn flush_log() {
    STDERR.flush(PATIENCE);
}

pub(crate) struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

impl Queue {
    fn new(stream: impl Write + Send + 'static) -> Self {
        let (lines, queued) = sync_channel(QUEUED_LINES);
        let counts = Arc::new(Counts::default());
        let shared = counts.clone();
        thread::spawn(move || write_all(queued, stream, &shared));
        Self { lines, counts }
    }

    fn push(&self, line: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line).is_err() {
            self.counts.dropped.fetch_add(1, Relaxed);
            self.counts.unwritten.fetch_sub(1, Relaxed);
        }
    }

    fn flush(&self, patience: Duration) {
        let began = Instant::now();
        while self.counts.unwritten.load(Relaxed) > 0 && began.elapsed() < patience {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Each write is a whole line.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A write that fails is ignored: a relay must go on when its disk is full.
fn write_all(queued: Receiver<Vec<u8>>, mut stream: impl Write, counts: &Counts) {
    for line in queued {
        _ = stream.write_all(&line);
        if let dropped @ 1.. = counts.dropped.swap(0, Relaxed) {
            _ = writeln!(
                stream,
                "lantern: dropped {dropped} lines while nothing read this output"
            );
        }
        counts.unwritten.fetch_sub(1, Relaxed);
    }
}

#[test]
fn a_stalled_reader_costs_lines_and_is_told_how_many() {
    let (reader, writer) = io::pipe().unwrap();
    let (queue, sent) = (Queue::new(writer), 10 * QUEUED_LINES);
    (0..sent).for_each(|_| queue.push(format!("{:1000}\n", "line").into()));
    queue.flush(Duration::from_millis(1));
    drop(queue);
    let read = io::read_to_string(reader).unwrap();
    let kept = read.lines().filter(|it| it.starts_with("line")).count();
    let counts = read.split(' ').filter_map(|it| it.parse::<usize>().ok());
    assert!((QUEUED_LINES..sent).contains(&kept), "{kept}");
    assert_eq!(kept + counts.sum::<usize>(), sent);
}
