//! A running agent, as its callers hold it.
//!
//! Long lists reach the desk in slices, because a lone alert may have to wait for one.

mod alerts;
mod people;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use lantern_protocol::Directories;
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};

use crate::desk::{self, Desk, Job, Trays};
use crate::shelf::Shelves;
use crate::store::Store;
use crate::wire::{self, Wire};
use crate::{Error, Event, Lock, Status, setup, threads};

#[derive(Clone)]
pub struct Options {
    /// The most unsaved notifications that the outbox holds.
    pub outbox_bound: u64,
    pub events: Option<mpsc::UnboundedSender<Event>>,
}

/// Clones share one agent, which stops when the last is dropped. Its methods run on any runtime.
#[derive(Clone)]
pub struct Agent {
    trays: Trays<mpsc::Sender<Job>>,
    wire: Arc<wire::Shared>,
    stop: Arc<Mutex<Option<oneshot::Sender<()>>>>,
    /// Closes once the store is released.
    running: watch::Receiver<()>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            outbox_bound: 1_200_000,
            events: None,
        }
    }
}

impl Agent {
    pub async fn start(dir: &Path, lock: &Lock, options: Options) -> Result<Self, Error> {
        let (dir, lock) = (dir.to_owned(), lock.clone());
        let (sender, started) = oneshot::channel();
        threads::spawn("agent-desk", move || {
            let runtime = Builder::new_current_thread().enable_time().build();
            let runtime = runtime.expect("a runtime with no I/O can be made");
            match runtime.block_on(Self::open(&dir, &lock, options)) {
                Ok((agent, desk)) => {
                    drop(sender.send(Ok(agent)));
                    runtime.block_on(desk);
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        started.await.or(Err(Error::Stopped))?
    }

    /// Returns the agent and its desk's work. The passphrase and the roster take the same time
    /// whatever is being sent, and offers wait for them, so they come before the priority falls.
    /// The outbox is read once the wire runs, or its length would show in when that starts.
    async fn open(
        dir: &Path,
        lock: &Lock,
        options: Options,
    ) -> Result<(Self, impl Future<Output = ()> + use<>), Error> {
        let store = Store::open(dir, lock)?;
        let (identity, directories) = (setup::identity(&store)?, setup::directories(&store)?);
        let shelves = Arc::new(Shelves::new(&directories.latest().settings));
        let (notice_sender, notices) = mpsc::unbounded_channel();
        let wire = Wire::new(
            dir,
            &identity,
            directories.clone(),
            shelves.clone(),
            notice_sender,
        )?;
        let mut desk = Desk::open(store, &identity, directories, shelves, options)?;
        let (tray_senders, trays) = desk::trays();
        let (stop_sender, stop) = oneshot::channel();
        let (running_sender, running) = watch::channel(());
        let agent = Self {
            trays: tray_senders,
            wire: wire.shared(),
            stop: Arc::new(Mutex::new(Some(stop_sender))),
            running,
        };
        let wire = threads::wire().spawn(wire.run(stop));
        threads::lower_priority();
        if let Err(error) = desk.requeue() {
            // The store's lock also guards the lease, which the wire writes as it stops.
            drop(agent);
            let _stopped = wire.await;
            return Err(error);
        }
        let work = async move {
            desk.run(trays, notices, wire).await;
            drop(running_sender);
        };
        Ok((agent, work))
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
        let wire = self.wire.clone();
        ask(&self.trays.prompt, move |desk| desk.status(&wire)).await
    }

    pub async fn directories(&self) -> Result<Directories, Error> {
        self.call(|desk| Ok(desk.directories())).await
    }

    /// A copy of the whole store, which opens with the passphrase of this moment.
    pub async fn backup(&self) -> Result<File, Error> {
        self.call(|desk| desk.flushed_store()?.backup()).await
    }

    /// Whether `lock` opens this agent's store. A passphrase takes 64 MiB and a moment to try.
    pub async fn is_opened_by(&self, lock: Lock) -> Result<bool, Error> {
        let wrapped = self
            .call(|desk| desk.flushed_store()?.wrapped_key())
            .await?;
        let (sender, opens) = oneshot::channel();
        threads::spawn("agent-login", move || {
            threads::lower_priority();
            let _gone = sender.send(lock.opens(&wrapped));
        })?;
        opens.await.or(Err(Error::Stopped))
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        ask(&self.trays.long, work).await
    }
}

async fn ask<T: Send + 'static>(
    tray: &mpsc::Sender<Job>,
    work: impl FnOnce(&mut Desk) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (sender, answer) = oneshot::channel();
    let job = Job::Call(Box::new(move |desk| drop(sender.send(work(desk)))));
    let _stopped = tray.send(job).await;
    answer.await.or(Err(Error::Stopped))?
}

fn take<T>(items: &mut impl Iterator<Item = T>, size: usize) -> Option<Vec<T>> {
    Some(Vec::from_iter(items.take(size))).filter(|slice| !slice.is_empty())
}
