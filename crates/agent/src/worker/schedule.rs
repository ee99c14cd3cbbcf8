//! The order in which the worker does things.
//!
//! Every pass takes all receipts and all prompt jobs, and signs what is express. Only then does it
//! do one piece of long work: a slice of a list, or a slice of bulk signing. So however long the
//! backlog, and however little CPU the worker gets, a lone alert waits for one such piece at most.

use std::pin::pin;

use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval};

use super::Worker;
use crate::links::Notice;
use crate::outbox::submission::Submission;
use crate::threads::SigningPermit;
use crate::{Accepted, Error};

/// The most prompt jobs in one step, and so the most calls to `send` that share a sync.
const STEP_JOBS: usize = 256;

pub enum Job {
    Send(
        Vec<Submission>,
        oneshot::Sender<Vec<Result<Accepted, Error>>>,
    ),
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
    /// A call that waits while a list of people is half applied.
    Whole(Box<dyn FnOnce(&mut Worker) + Send>),
}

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
        let mut ticks = interval(self.round() / 10);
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
                granted = &mut next_permit, if self.wants_signers() => permit = Some(granted),
                () = std::future::ready(()), if self.has_work() => {}
                () = self.store.relays_heard() => {}
                _ = ticks.tick() => {}
            }
            while let Ok(notice) = notices.try_recv() {
                self.hear(notice);
            }
            self.clock.read();
            self.dispatch.sender.handle_time(self.clock.now());
            let waiting = std::iter::from_fn(|| queues.prompt.try_recv().ok());
            prompt.extend(waiting.take(STEP_JOBS - 1));
            let has_permit = permit.is_some();
            if has_permit || long.is_some() || !prompt.is_empty() || self.has_work() || !running {
                let pass = spawn_blocking(move || {
                    self.pass(prompt, long, permit);
                    if !running {
                        self.attempt(Self::close);
                        self.flush();
                    }
                    self
                });
                self = pass.await.expect("the worker does not panic");
            }
            if has_permit || !self.wants_signers() {
                next_permit.set(SigningPermit::wait(self.dispatch.sender.columns()));
            }
        }
    }

    /// Does the jobs, and all else that is due but bulk signing.
    pub fn step(&mut self, jobs: Vec<Job>) {
        self.clock.read();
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
        let mut outcomes = self.accept(drafts).into_iter();
        for (count, sender) in senders {
            let _gone = sender.send(outcomes.by_ref().take(count).collect());
        }
        self.recover();
        self.attempt(Self::work);
        if let Some(now) = self.clock.certified() {
            self.dispatch.pay_claims(&self.store, &self.listing, now);
        }
        for call in calls {
            self.clock.read();
            self.recover();
            call(self);
        }
        if self.health.flush_is_due(self.clock.instant()) {
            self.flush();
        }
        self.recover();
    }

    fn pass(&mut self, prompt: Vec<Job>, long: Option<Job>, permit: Option<SigningPermit>) {
        self.step(prompt);
        if let Some(job) = long {
            self.step(vec![job]);
        }
        if let Some(permit) = permit {
            self.sign_bulk(permit.threads());
        }
    }
}
