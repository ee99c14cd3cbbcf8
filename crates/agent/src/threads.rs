//! The threads that every agent in a process shares.
//!
//! Whatever relays can time runs on [`links`], and does the same work whether or not anything is
//! real. Whatever depends on real alerts runs at a lower priority and keeps to a [`budget`]: on [`worker`],
//! and on the [`signers`], which go by [`SigningPermit`]s.

mod budget;
mod gauge;
mod quota;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, OnceLock};
use std::thread::available_parallelism;

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};

pub use budget::{is_short, pace, slice};

/// A third of the links' part of a contended core. At 0 a surge shows in the timing of offers,
/// and at 10 a busy machine starves express alerts: see journal/offer-timing.md.
const REAL_WORK_NICENESS: i32 = 5;

static CORES: LazyLock<usize> = LazyLock::new(|| available_parallelism().map_or(1, usize::from));
/// One fewer than there are cores, so that an offer finds a core free.
static SIGNERS: LazyLock<usize> = LazyLock::new(|| (*CORES - 1).max(1));

/// Pieces of work that may queue for each signer. With fewer, the signers of a starved machine stand
/// idle while workers wake to feed them.
const QUEUED_PIECES: usize = 8;
/// Beyond those that may be blocked on the signers. Hundreds would crowd out the links.
const SPARE_WORKER_THREADS: usize = 16;

/// The right to queue bulk work for some signers. A worker blocks while its work is queued, but not
/// while it waits for a permit, so other agents hold up its express alerts by a few pieces at most.
pub struct SigningPermit(SemaphorePermit<'static>);

impl SigningPermit {
    /// An agent's work grows with its columns in a page, so it gets a thread for each, as far as they go.
    pub async fn wait(columns: usize) -> Self {
        static FREE: LazyLock<Semaphore> =
            LazyLock::new(|| Semaphore::new(QUEUED_PIECES * *SIGNERS));
        let threads = FREE.acquire_many(columns.clamp(1, *SIGNERS) as u32);
        Self(threads.await.expect("the semaphore is never closed"))
    }

    pub fn threads(&self) -> usize {
        self.0.num_permits()
    }
}

/// The thread for a new agent's links, which stay on it. A message passes through several tasks, and
/// moving them between cores cost over a tenth more: see journal/link-cpu.md.
///
/// Threads inherit their maker's priority, so no call may come from a lowered one.
pub fn links() -> &'static Runtime {
    static RUNTIMES: LazyLock<Vec<OnceLock<Runtime>>> =
        LazyLock::new(|| Vec::from_iter((0..CORES.div_ceil(2)).map(|_| OnceLock::new())));
    static AGENTS: AtomicUsize = AtomicUsize::new(0);
    RUNTIMES[AGENTS.fetch_add(1, Ordering::Relaxed) % RUNTIMES.len()].get_or_init(|| {
        let runtime = Builder::new_multi_thread()
            .thread_name("agent-links")
            .worker_threads(1)
            .enable_all()
            .build()
            .expect("threads can be started");
        runtime.spawn(async { budget::watch_this_thread() });
        runtime
    })
}

pub fn worker() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread()
            .thread_name("agent-worker")
            .worker_threads(2)
            .max_blocking_threads(QUEUED_PIECES * *SIGNERS + SPARE_WORKER_THREADS)
            .on_thread_start(begin_real_work)
            .enable_all()
            .build()
            .expect("threads can be started")
    });
    &RUNTIME
}

pub fn signers() -> &'static ThreadPool {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        ThreadPoolBuilder::new()
            .thread_name(|_| "agent-signer".into())
            .num_threads(*SIGNERS)
            .start_handler(|_| begin_real_work())
            .build()
            .expect("threads can be started")
    });
    &POOL
}

#[cfg(feature = "simulation")]
thread_local!(pub static SIMULATED_UPTIME_MS: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) });

/// `Some` on a thread that steps simulated agents. All their work stays on it.
pub fn simulated_uptime_ms() -> Option<u64> {
    #[cfg(feature = "simulation")]
    return SIMULATED_UPTIME_MS.get();
    #[cfg(not(feature = "simulation"))]
    None
}

fn begin_real_work() {
    lower_priority();
    budget::charge_this_thread();
}

/// Puts the calling thread below the main one, whatever niceness the process was started with.
/// On Linux, each thread has its own.
fn lower_priority() {
    let lowered = getpriority_process(Some(getpid()))
        .and_then(|main| setpriority_process(None, main + REAL_WORK_NICENESS));
    if let Err(error) = lowered {
        tracing::debug!(%error, "the thread keeps its priority");
    }
}
