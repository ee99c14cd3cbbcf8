//! The order in which the worker does things.
//!
//! Every pass takes all receipts and all prompt jobs, and signs what is express. Only then does it
//! do one piece of long work: a slice of a list, or a slice of bulk signing. So however long the
//! backlog, and however little CPU the worker gets, a lone alert waits for one such piece at most.

use std::pin::pin;

use lantern_notification::Priority;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval};

use super::{Job, Worker};
use crate::Error;
use crate::dispatch::Dispatch;
use crate::duties::intake;
use crate::links::Notice;
use crate::outbox::orphans;
use crate::outbox::submission::Submission;
use crate::threads::{SigningPermit, pace};

/// The most prompt jobs in one step, and so the most calls to `send` that share a sync.
const STEP_JOBS: usize = 256;

/// A pair of queues, or of their ends.
#[derive(Clone)]
pub struct Queues<T> {
    /// Jobs about a few alerts.
    pub prompt: T,
    /// Jobs that take up to some tens of milliseconds.
    pub long: T,
}

pub fn queues() -> (Queues<mpsc::Sender<Job>>, Queues<mpsc::Receiver<Job>>) {
    let (prompt, long) = (mpsc::channel(STEP_JOBS), mpsc::channel(STEP_JOBS));
    let senders = Queues {
        prompt: prompt.0,
        long: long.0,
    };
    let receivers = Queues {
        prompt: prompt.1,
        long: long.1,
    };
    (senders, receivers)
}

impl Worker {
    /// Runs until the links have stopped.
    pub async fn run(
        mut self: Box<Self>,
        mut queues: Queues<mpsc::Receiver<Job>>,
        mut notices: mpsc::Receiver<Notice>,
        mut links: JoinHandle<()>,
    ) {
        let mut ticks = interval(self.dispatch.round() / 10);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // It outlives a pass, to keep its place in the queue.
        let mut next_permit = pin!(SigningPermit::wait(self.dispatch.sender.columns()));
        let mut running = true;
        while running {
            let (mut prompt, mut long, mut permit) = (Vec::new(), None, None);
            // The choice among ready branches is random, so none of them starves another.
            tokio::select! {
                _ = &mut links => running = false,
                Some(notice) = notices.recv() => self.hear(notice),
                Some(job) = queues.prompt.recv() => prompt.push(job),
                Some(job) = queues.long.recv() => long = Some(job),
                granted = &mut next_permit, if self.dispatch.wants_signers(&self.books) => permit = Some(granted),
                () = std::future::ready(()), if self.has_work() => {}
                () = self.books.store.relays_heard() => {}
                () = self.follower.line().news() => {}
                _ = ticks.tick() => {}
            }
            while let Ok(notice) = notices.try_recv() {
                self.hear(notice);
            }
            self.books.clock.read();
            self.dispatch.sender.handle_time(self.books.clock.now());
            let waiting = std::iter::from_fn(|| queues.prompt.try_recv().ok());
            prompt.extend(waiting.take(STEP_JOBS - 1));
            let has_permit = permit.is_some();
            if has_permit || long.is_some() || !prompt.is_empty() || self.has_work() || !running {
                let pass = spawn_blocking(move || {
                    self.pass(prompt, long, permit.as_ref().map(SigningPermit::threads));
                    drop(permit);
                    if !running {
                        self.dispatch.attempt(&mut self.books, Dispatch::close);
                        self.flush();
                    }
                    self
                });
                self = pass.await.expect("the worker does not panic");
            }
            if let Some(signs) = &self.signs {
                signs.update(self.bars());
            }
            if has_permit || !self.dispatch.wants_signers(&self.books) {
                next_permit.set(SigningPermit::wait(self.dispatch.sender.columns()));
            }
        }
    }

    /// What [`Self::run`] does when it wakes, with no wait and one signer. Returns whether there was work.
    #[cfg(feature = "simulation")]
    pub fn turn(
        &mut self,
        queues: &mut Queues<mpsc::Receiver<Job>>,
        notices: impl Iterator<Item = Notice>,
    ) -> bool {
        notices.for_each(|notice| self.hear(notice));
        self.books.clock.read();
        self.dispatch.sender.handle_time(self.books.clock.now());
        let waiting = std::iter::from_fn(|| queues.prompt.try_recv().ok());
        let (prompt, long) = (Vec::from_iter(waiting), queues.long.try_recv().ok());
        let signs = self.dispatch.wants_signers(&self.books);
        let has_work = signs || long.is_some() || !prompt.is_empty() || self.has_work();
        if has_work {
            self.pass(prompt, long, signs.then_some(1));
        }
        has_work
    }

    /// Does the jobs, and all else that is due but bulk signing.
    pub(super) fn step(&mut self, jobs: Vec<Job>) {
        self.books.clock.read();
        let (mut drafts, mut senders, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        for job in self.ready_jobs(jobs) {
            match job {
                Job::Send(more, sender) if more.iter().any(|it| self.has_lost_login(it)) => {
                    let _gone = sender.send(vec![Err(Error::LoggedOut); more.len()]);
                }
                Job::Send(more, sender) => {
                    senders.push((more.len(), sender));
                    drafts.extend(more);
                }
                Job::Call(call) | Job::Whole(call) => calls.push(call),
            }
        }
        self.recover();
        let mut outcomes = intake::accept(&mut self.dispatch, &mut self.books, drafts).into_iter();
        for (count, sender) in senders {
            let _gone = sender.send(outcomes.by_ref().take(count).collect());
        }
        self.recover();
        let worked = self.work();
        self.books.health.handle_step(worked);
        if let Some(now) = self.books.clock.certified() {
            self.dispatch.pay_claims(&self.books, now);
        }
        for call in calls {
            self.books.clock.read();
            self.recover();
            call(self);
        }
        if self.books.health.flush_is_due(self.books.clock.instant()) {
            self.flush();
        }
        self.recover();
    }

    fn pass(&mut self, prompt: Vec<Job>, long: Option<Job>, signers: Option<usize>) {
        self.step(prompt);
        if let Some(job) = long {
            self.step(vec![job]);
        }
        if let Some(threads) = signers {
            self.sign_bulk(threads);
        }
        pace();
    }

    /// Keeps back the jobs that must wait, and gives out those that no longer need to.
    fn ready_jobs(&mut self, jobs: Vec<Job>) -> Vec<Job> {
        let must_wait = |job: &Job| match job {
            Job::Send(drafts, _) => drafts.iter().any(Submission::needs_whole_roster),
            Job::Call(_) => false,
            Job::Whole(_) => true,
        };
        let all = std::mem::take(&mut self.waiting).into_iter().chain(jobs);
        let (waiting, ready) = all.partition(|it| self.books.is_applying() && must_wait(it));
        self.waiting = waiting;
        ready
    }

    /// A draft may have waited behind its writer's removal. A script's token is checked as its draft is taken.
    fn has_lost_login(&self, draft: &Submission) -> bool {
        draft.script.is_none()
            && orphans::is_gone(draft.sent_by.as_deref(), &self.books.profile.logins)
    }

    pub(super) fn sign_bulk(&mut self, threads: usize) {
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        books.clock.read();
        if dispatch.wants_signers(books) {
            dispatch.attempt(books, |it, books| it.sign(books, Priority::Bulk, threads));
        }
    }
}
