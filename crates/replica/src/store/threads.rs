//! A shard's folder with a thread for each [`Lane`], so that the protocol's thread never waits for a sync.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

use super::archive::{Archive, ArchiveWriter};
use super::disk::Folder;
use super::interface::{Done, Job, Lane, Pages, Store, StoreError};
use super::wal::Wal;

/// Dropping it waits for the jobs under way, after which another may open the folder.
pub(crate) struct DiskStore {
    files: Arc<Files>,
    workers: Vec<Worker>,
}

/// Only one lane takes each lock.
struct Files {
    wal: Mutex<Wal>,
    writer: Mutex<ArchiveWriter>,
    archive: Archive,
}

struct Worker {
    jobs: Sender<Job>,
    results: Receiver<Result<Done, StoreError>>,
    thread: JoinHandle<()>,
}

impl DiskStore {
    /// `wake` is called whenever a job has a result.
    pub fn new(folder: Folder, wake: impl Fn() + Clone + Send + 'static) -> io::Result<Self> {
        let files = Arc::new(Files {
            archive: folder.archive().clone(),
            wal: Mutex::new(folder.wal),
            writer: Mutex::new(folder.pages),
        });
        let spawn = |lane: Lane| {
            let (files, wake) = (files.clone(), wake.clone());
            let ((jobs, queue), (done, results)) = (mpsc::channel(), mpsc::channel());
            let run = move || {
                for job in queue {
                    _ = done.send(files.run(job));
                    wake();
                }
            };
            let thread = thread::Builder::new().name(format!("disk-{lane:?}"));
            Ok(Worker {
                jobs,
                results,
                thread: thread.spawn(run)?,
            })
        };
        let lanes = [Lane::Log, Lane::Pages, Lane::Reads].into_iter();
        let workers = lanes.map(spawn).collect::<io::Result<_>>()?;
        Ok(Self { files, workers })
    }
}

impl Files {
    fn run(&self, job: Job) -> Result<Done, StoreError> {
        match job {
            Job::Append(update) => self.wal.lock().append(&update).map(|()| Done::Logged),
            Job::Rewrite(image) => self.wal.lock().rewrite(&image).map(|()| Done::Logged),
            Job::Shelve {
                pages,
                prune_before,
            } => {
                let mut writer = self.writer.lock();
                writer.prune_before(prune_before)?;
                pages.iter().try_for_each(|it| writer.put(it))?;
                writer.sync().map(|()| Done::Shelved)
            }
            Job::Read(read) => Ok(Done::Read(read.run(&self.archive))),
        }
    }
}

impl Store for DiskStore {
    fn archive(&self) -> &impl Pages {
        &self.files.archive
    }

    fn start(&mut self, job: Job, _: u64) {
        // A thread that has died shows in `finish`.
        _ = self.workers[job.lane() as usize].jobs.send(job);
    }

    fn finish(&mut self, lane: Lane, _: u64) -> Option<Result<Done, StoreError>> {
        let died = || Err(StoreError::Failed(io::Error::other("its thread panicked")));
        match self.workers[lane as usize].results.try_recv() {
            Err(TryRecvError::Empty) => None,
            result => Some(result.unwrap_or_else(|_| died())),
        }
    }

    fn discard_from(&mut self, number: u64) {
        self.files.writer.lock().discard_from(number);
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        for Worker { jobs, thread, .. } in self.workers.drain(..) {
            drop(jobs);
            _ = thread.join();
        }
    }
}
