//! A running agent, as its callers hold it.
//!
//! Long lists reach the worker in slices, because a lone alert may have to wait for one.

mod alerts;
mod deputies;
mod export;
mod following;
pub mod http;
mod import;
mod logins;
mod people;
mod replies;
mod setup;
#[cfg(feature = "simulation")]
mod simulated;
mod spool;
pub(crate) mod start;
mod tokens;
mod tries;
mod unlocking;
mod upkeep;
mod workbook;

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use lantern_protocol::Directories;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::duties::{editing, scripts};
use crate::links::{self};
use crate::profile::{BackupMark, Credential, Login};
use crate::roster::Edit;
use crate::tokens::Pass;
use crate::worker::{Job, Queues, Worker};
use crate::{Error, Result, threads};
pub use export::EXPORT_HEADINGS;
pub use import::{Import, Rehearsal};
pub use replies::Replies;
pub use setup::Restored;
#[cfg(feature = "simulation")]
pub use simulated::SimulatedAgent;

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
    /// The same for scripts' tokens.
    passes: Arc<Mutex<Vec<Pass>>>,
    unlocker: Arc<Unlocker>,
    /// Of those who are let in already, by the login whose passphrase they give.
    tries: Arc<Mutex<HashMap<Option<String>, tries::Tries>>>,
    /// Backups that were handed out and count once they are saved, by their takers' tickets.
    unsaved_backups: Arc<Mutex<VecDeque<(u64, BackupMark)>>>,
    /// Who acts through this clone.
    login: Login,
}

/// Who has [unlocked](unlocking) the agent.
#[derive(Default)]
struct Unlocker {
    /// `None` for the owner.
    deputy: Mutex<Option<String>>,
    token_renewal: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Unlocker {
    fn renew_token(&self) {
        self.token_renewal.get().inspect(|renew| renew());
    }
}

impl Agent {
    /// Stops the agent for all clones, and returns once its folder can be opened again.
    pub async fn stop(&self) {
        self.stop.lock().take();
        self.stopped().await;
    }

    pub async fn stopped(&self) {
        let _closed = self.running.clone().changed().await;
    }

    pub async fn directories(&self) -> Result<Directories> {
        self.read(|it| it.listing.directories.clone()).await
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Worker) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let checked = |worker: &mut Worker| worker.books.check_sound().and_then(|()| work(worker));
        self.ask(&self.queues.long, checked).await
    }

    async fn ask<T: Send + 'static>(
        &self,
        queue: &mpsc::Sender<Job>,
        work: impl FnOnce(&mut Worker) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (right, script) = (self.right(), self.login.script.clone());
        let work = move |worker: &mut Worker| match script {
            None => work(worker),
            Some(pass) => (scripts::current(&worker.books, &pass))
                .and_then(|_| work(worker).map_err(Error::without_alerts_texts)),
        };
        let (job, answer) = job(move |worker| right().and_then(|()| worker.serve(work)));
        let _stopped = queue.send(job).await;
        answer.await.or(Err(Error::Stopped))?
    }

    /// Whether this clone's login still holds. It is asked as each piece of her work begins.
    fn right(&self) -> impl Fn() -> Result<()> + Send + use<> {
        let (login, logins) = (self.login.clone(), self.logins.clone());
        move || {
            login
                .is_current(&logins.lock())
                .then_some(())
                .ok_or(Error::LoggedOut)
        }
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> Result<T> {
        self.call(|it| Ok(read(&it.books))).await
    }

    async fn perform<T: Send + 'static>(
        &self,
        duty: impl FnOnce(&mut Dispatch, &mut Books) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call(|it| it.with(duty)).await
    }

    async fn edit_roster<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Edit) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        (self.perform(|dispatch, books| editing::edit(dispatch, books, change))).await
    }
}

type Answer<T> = oneshot::Receiver<Result<T>>;

fn job<T: Send + 'static>(
    work: impl FnOnce(&mut Worker) -> Result<T> + Send + 'static,
) -> (Job, Answer<T>) {
    let (sender, answer) = oneshot::channel();
    let call = move |worker: &mut Worker| drop(sender.send(work(worker)));
    (Job::Call(Box::new(call)), answer)
}

/// Does slow work off the caller's runtime, and below the links' priority.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    if threads::simulated_uptime_ms().is_some() {
        return work();
    }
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
