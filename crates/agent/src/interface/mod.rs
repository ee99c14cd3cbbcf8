//! A running agent, as its callers hold it.
//!
//! Long lists reach the worker in slices, because a lone alert may have to wait for one.

mod alerts;
mod deputies;
mod export;
pub mod http;
mod import;
mod logins;
mod people;
mod replies;
pub(crate) mod salvage;
mod setup;
mod tries;
mod unlocking;
mod upkeep;

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lantern_protocol::Directories;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::links::drops::{Drops, Marks};
use crate::links::{self, Links};
use crate::profile::{BackupMark, Credential, Login};
use crate::store::{Store, unless_damaged};
use crate::worker::{self, Job, Queues, Worker};
use crate::{Error, Lock, Options, Refusal, Status, device, threads};
pub use export::EXPORT_HEADINGS;
pub use import::Import;
use replies::Collector;
pub use replies::Replies;
pub use setup::Restored;

/// Clones share one agent, which stops when the last is dropped. Its methods run on any runtime.
#[derive(Clone)]
pub struct Agent {
    queues: Queues<mpsc::Sender<Job>>,
    links: Arc<links::Shared>,
    stop: Arc<Mutex<Option<oneshot::Sender<()>>>>,
    /// Closes once the store is released.
    running: watch::Receiver<()>,
    /// Held by the one import that may be under way.
    importing: Arc<tokio::sync::Mutex<()>>,
    /// A copy of the store's, so that a session can be checked with no wait.
    logins: Arc<Mutex<Vec<Credential>>>,
    unlocker: Arc<unlocking::Unlocker>,
    /// Of those who are let in already, by the login whose passphrase they give.
    tries: Arc<Mutex<HashMap<Option<String>, tries::Tries>>>,
    /// Backups that were handed out and count once they are saved, by their takers' tickets.
    unsaved_backups: Arc<Mutex<VecDeque<(u64, BackupMark)>>>,
    /// Who acts through this clone.
    login: Login,
}

impl Agent {
    /// Starts it with a deputy's passphrase, or with no name the owner's.
    pub async fn start_as(
        dir: &Path,
        name: Option<&str>,
        lock: Lock,
        options: Options,
    ) -> Result<Self, Error> {
        Self::start(dir, &name.into_iter().fold(lock, Lock::of_deputy), options).await
    }

    /// A store that is too damaged to use as it is gets rebuilt first, and the status says so.
    pub async fn start(dir: &Path, lock: &Lock, options: Options) -> Result<Self, Error> {
        let folder = dir.to_owned();
        let _turn = aside(move || Ok(setup::take_turn(&folder))).await?;
        let mut started = Self::start_once(dir, lock, options.clone()).await;
        // One read that failed is no damage.
        if matches!(started, Err(Error::Unreadable)) {
            started = Self::start_once(dir, lock, options.clone()).await;
        }
        match started {
            Err(damage @ (Error::Damaged(_) | Error::Unreadable | Error::UnknownFormat(_))) => {
                let (folder, key) = (dir.to_owned(), lock.clone());
                match aside(move || salvage::salvage(&folder, &key)).await {
                    // These say nothing of whether it can be mended.
                    Err(
                        error @ (Error::WrongPassphrase
                        | Error::OwnerMustUnlock
                        | Error::Refused(Refusal::DiskFull)),
                    ) => {
                        return Err(error);
                    }
                    rebuilt => rebuilt.or(Err(damage))?,
                }
                let agent = Self::start_once(dir, lock, options).await?;
                let _stopped = agent.call(Worker::note_rebuilt).await;
                Ok(agent)
            }
            outcome => outcome,
        }
    }

    async fn start_once(dir: &Path, lock: &Lock, options: Options) -> Result<Self, Error> {
        let (dir, lock) = (dir.to_owned(), lock.clone());
        let open = threads::links().spawn_blocking(move || Self::open(&dir, &lock, options));
        let (agent, requeued) = open.await.or(Err(Error::Stopped))??;
        if let Err(error) = requeued.await.unwrap_or(Err(Error::Stopped)) {
            agent.stop().await;
            return Err(error);
        }
        Ok(agent)
    }

    /// The passphrase and the roster take the same time whatever is being sent, and offers wait for
    /// them, so this runs at the links' priority. The outbox is left to the worker's first job, or its
    /// length would show in when the links start.
    fn open(dir: &Path, lock: &Lock, mut options: Options) -> Result<(Self, Answer<()>), Error> {
        let mut store = Store::open(dir, lock)?;
        let directories = device::directories(&store)?;
        let identity = device::take_identity(&store, &directories)?;
        let profile = setup::prepare(&store, &mut options)?;
        let deputy = unlocking::identify(&store, lock)?;
        let _no_room = store.drop_stray_slots(lock);
        let (proxy, stamps) = (profile.route.proxy()?, store.begin_stamps()?);
        let marks: Marks = unless_damaged(store.find(0))?.flatten().unwrap_or_default();
        let (drops, fetched) = Drops::new(identity.public_key(), proxy.clone(), marks.clone());
        let (mut links, notices) = Links::new(dir, &identity, directories.clone(), proxy, stamps);
        links.drops = options.fetches_drops.then_some(drops);
        let may_dial = profile.knows_route(options.route.as_ref());
        links.shared().may_dial.store(may_dial, Ordering::Relaxed);
        let shared = (
            links.shared().handoff.clone(),
            links.shared().claims.clone(),
        );
        let mut worker = Box::new(Worker::open(
            store,
            &identity,
            directories,
            shared,
            options,
        )?);
        worker.want_compaction();
        let (senders, queues) = worker::queues();
        let (stop_sender, stop) = oneshot::channel();
        let (running_sender, running) = watch::channel(());
        let agent = Self {
            queues: senders,
            links: links.shared(),
            stop: Arc::new(Mutex::new(Some(stop_sender))),
            running,
            importing: Arc::default(),
            logins: Arc::new(worker.logins().into()),
            unlocker: Arc::default(),
            tries: Arc::default(),
            unsaved_backups: Arc::default(),
            login: Login::default(),
        };
        let (logins, shared) = (agent.logins.clone(), links.shared());
        worker.after_reload(move |worker| {
            *logins.lock() = worker.logins();
            (shared.may_dial).store(worker.knows_route(), Ordering::Relaxed);
        });
        agent.unlocker.deputy.lock().clone_from(&deputy);
        let (requeue, requeued) = job(|it| it.begin().map(|()| it.note_unlock(deputy)));
        let _queued = agent.queues.prompt.try_send(requeue);
        threads::worker().spawn(Collector(agent.queues.long.downgrade()).run(fetched, marks));
        let links = tokio::spawn(links.run(stop));
        threads::worker().spawn(async move {
            worker.run(queues, notices, links).await;
            drop(running_sender);
        });
        Ok((agent, requeued))
    }

    /// Stops the agent for all clones, and returns once its folder can be opened again.
    pub async fn stop(&self) {
        self.stop.lock().take();
        self.stopped().await;
    }

    pub async fn stopped(&self) {
        let _closed = self.running.clone().changed().await;
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let traffic = self.links.traffic.lock().clone();
        let status = self.ask(&self.queues.prompt, |worker| worker.status(traffic));
        let mut status = status.await?;
        status.warnings.extend(self.token_warning());
        Ok(status)
    }

    pub async fn directories(&self) -> Result<Directories, Error> {
        self.call(|worker| Ok(worker.directories())).await
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Worker) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let checked = |worker: &mut Worker| worker.check_sound().and_then(|()| work(worker));
        self.ask(&self.queues.long, checked).await
    }

    async fn ask<T: Send + 'static>(
        &self,
        queue: &mpsc::Sender<Job>,
        work: impl FnOnce(&mut Worker) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let right = self.right();
        let (job, answer) = job(move |worker| right().and_then(|()| worker.serve(work)));
        let _stopped = queue.send(job).await;
        answer.await.or(Err(Error::Stopped))?
    }
}

type Answer<T> = oneshot::Receiver<Result<T, Error>>;

fn job<T: Send + 'static>(
    work: impl FnOnce(&mut Worker) -> Result<T, Error> + Send + 'static,
) -> (Job, Answer<T>) {
    let (sender, answer) = oneshot::channel();
    let call = move |worker: &mut Worker| drop(sender.send(work(worker)));
    (Job::Call(Box::new(call)), answer)
}

/// Does slow work off the caller's runtime, and below the links' priority.
async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let done = threads::worker().spawn_blocking(work).await;
    done.or(Err(Error::Stopped))?
}

fn slices<T>(items: Vec<T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::from_fn(move || take(&mut items, size))
}

fn take<T>(items: &mut impl Iterator<Item = T>, size: usize) -> Option<Vec<T>> {
    Some(Vec::from_iter(items.take(size))).filter(|slice| !slice.is_empty())
}
