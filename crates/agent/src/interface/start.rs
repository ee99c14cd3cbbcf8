//! Starting an agent, and rebuilding a store that is too damaged for that.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lantern_link::dial::Proxy;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::replies::Collector;
use super::{Agent, Answer, aside, job, setup, unlocking};
use crate::books::Books;
use crate::books::listing::Listing;
use crate::dispatch::Dispatch;
use crate::duties::logins;
use crate::following::Follower;
use crate::links::drops::{Drops, Fetched, Marks};
use crate::links::{Links, Notice, reading};
use crate::outbox::index_alerts;
use crate::profile::{Login, Profile};
use crate::store::Store;
use crate::worker::{self, Job, Queues, Worker};
use crate::{Error, Lock, Options, Refusal, Result, device, threads};

/// What an agent's threads are to run.
pub(super) struct Parts {
    pub worker: Box<Worker>,
    pub queues: Queues<mpsc::Receiver<Job>>,
    pub links: Links,
    notices: mpsc::Receiver<Notice>,
    drops: (Fetched, Marks),
    proxy: Option<Proxy>,
    stop: oneshot::Receiver<()>,
    running: watch::Sender<()>,
}

impl Parts {
    fn spawn(self, agent: &Agent) {
        let (fetched, marks) = self.drops;
        threads::worker().spawn(Collector(agent.queues.long.downgrade()).run(fetched, marks));
        let line = self.worker.follower.line().clone();
        tokio::spawn(reading::run(line, self.proxy, self.links.shared()));
        let links = tokio::spawn(self.links.run(self.stop));
        threads::worker().spawn(async move {
            self.worker.run(self.queues, self.notices, links).await;
            drop(self.running);
        });
    }
}

impl Agent {
    /// Starts it with a deputy's passphrase, or with no name the owner's.
    pub async fn start_as(
        dir: &Path,
        name: Option<&str>,
        lock: Lock,
        options: Options,
    ) -> Result<Self> {
        Self::start(dir, &name.into_iter().fold(lock, Lock::of_deputy), options).await
    }

    /// A store that is too damaged to use as it is gets rebuilt first, and the status says so.
    pub async fn start(dir: &Path, lock: &Lock, options: Options) -> Result<Self> {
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
                match aside(move || salvage(&folder, &key)).await {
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
                let _stopped = agent.read(|it| it.store.note_mended()).await;
                Ok(agent)
            }
            outcome => outcome,
        }
    }

    async fn start_once(dir: &Path, lock: &Lock, options: Options) -> Result<Self> {
        let (dir, lock) = (dir.to_owned(), lock.clone());
        let open = threads::links().spawn_blocking(move || {
            let (agent, parts, requeued) = Self::open(&dir, &lock, options)?;
            parts.spawn(&agent);
            Ok::<_, Error>((agent, requeued))
        });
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
    pub(super) fn open(
        dir: &Path,
        lock: &Lock,
        mut options: Options,
    ) -> Result<(Self, Parts, Answer<()>)> {
        let mut store = Store::open(dir, lock)?;
        let directories = device::directories(&store)?;
        let identity = device::take_identity(&store, &directories)?;
        let profile = setup::prepare(&store, &mut options)?;
        let deputy = unlocking::identify(&store, lock)?;
        let _no_room = store.drop_stray_slots(lock);
        let (proxy, stamps) = (profile.route.proxy()?, store.begin_stamps()?);
        let marks: Marks = store.sound_or_default(0)?;
        let (drops, fetched) = Drops::new(identity.public_key(), proxy.clone(), marks.clone());
        let (mut links, notices) = Links::new(dir, &identity, directories.clone(), proxy, stamps);
        links.drops = options.fetches_drops.then_some(drops);
        let may_dial = profile.knows_route(options.route.as_ref());
        links.shared().may_dial.store(may_dial, Ordering::Relaxed);
        let shared = links.shared();
        let mut books = Books::open(store, Listing::new(&identity, directories), options)?;
        let dispatch = Dispatch::new(&books, shared.handoff.clone(), shared.claims.clone())?;
        // The last run may have stopped between an erasure and the compaction that it called for.
        books.compaction.is_wanted = true;
        let (senders, queues) = worker::queues();
        let (stop_sender, stop) = oneshot::channel();
        let (running_sender, running) = watch::channel(());
        let agent = Self {
            queues: senders,
            links: links.shared(),
            stop: Arc::new(Mutex::new(Some(stop_sender))),
            running,
            importing: Arc::default(),
            logins: Arc::new(books.logins().into()),
            passes: Arc::new(books.passes().into()),
            unlocker: Arc::default(),
            tries: Arc::default(),
            unsaved_backups: Arc::default(),
            login: Login::default(),
        };
        let (copy, passes) = (agent.logins.clone(), agent.passes.clone());
        books.copies = Some(Box::new(move |books| {
            *copy.lock() = books.logins();
            *passes.lock() = books.passes();
            (shared.may_dial).store(books.knows_route(), Ordering::Relaxed);
        }));
        let follower = Follower::load(&books.store, &books.listing.directories)?;
        let proxy = books.profile.route.proxy()?;
        let mut worker = Box::new(Worker::new(books, dispatch, follower));
        let monitor = worker.books.options.monitor.as_ref();
        worker.signs = monitor.map(|it| it.watch(links.shared(), worker.bars()));
        agent.unlocker.deputy.lock().clone_from(&deputy);
        let (requeue, requeued) = job(|it| {
            it.begin()?;
            logins::note_unlock(&mut it.dispatch, &mut it.books, deputy);
            Ok(())
        });
        let _queued = agent.queues.prompt.try_send(requeue);
        let parts = Parts {
            worker,
            queues,
            links,
            notices,
            drops: (fetched, marks),
            proxy,
            stop,
            running: running_sender,
        };
        Ok((agent, parts, requeued))
    }
}

/// Rebuilds a damaged store, unless that would lose the keys or what the organizer has set.
pub(crate) fn salvage(dir: &Path, lock: &Lock) -> Result<()> {
    Store::salvage(dir, lock, |store| {
        device::identity(store)?;
        device::directories(store)?;
        store.get::<Profile>(0)?;
        unlocking::identify(store, lock)?;
        index_alerts(store)
    })
}
