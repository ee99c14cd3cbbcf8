//! The count that one part of the organizers keeps of its sends.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use lantern_agent::Accepted;
use lantern_workload::{Id, Workload};
use parking_lot::Mutex;

use super::cues::{Clock, Milestone, Times};
use super::record::{Answer, Saves};

/// What the agents of this process have answered so far.
#[derive(Default)]
pub(super) struct Ledger {
    answers: Mutex<Vec<(usize, Result<u64, String>)>>,
    /// By organizer and alert, in Unix time.
    saves: Mutex<HashMap<(Id, u64), Saves>>,
    unanswered_sends: AtomicUsize,
    accepted: AtomicU64,
    saved: AtomicU64,
}

impl Ledger {
    pub fn await_answers(&self, sends: usize) {
        self.unanswered_sends.store(sends, Relaxed);
    }

    /// An error is the reason for a refusal.
    pub fn note_answer(&self, send: usize, answer: Result<Accepted, String>) {
        let recipients = answer.as_ref().map_or(0, |accepted| accepted.recipients);
        self.accepted.fetch_add(recipients, Relaxed);
        (self.answers.lock()).push((send, answer.map(|accepted| accepted.alert.0)));
        self.unanswered_sends.fetch_sub(1, Relaxed);
    }

    /// `count` is of `members` and of following agents.
    pub fn note_saved(&self, alert: (Id, u64), at_ms: u64, members: Vec<Id>, count: u64) {
        (self.saves.lock().entry(alert).or_default()).push((at_ms, members));
        self.saved.fetch_add(count, Relaxed);
    }

    pub fn report(&self, times: Times, reported: &mut u64) {
        let answered = self.unanswered_sends.load(Relaxed) == 0;
        let (accepted, saved) = (self.accepted.load(Relaxed), self.saved.load(Relaxed));
        if answered && saved >= accepted {
            times.announce(Milestone::Drained);
        } else if std::mem::replace(reported, accepted + saved) != accepted + saved {
            times.announce(Milestone::Progress);
        }
    }

    pub fn answers(&self, workload: &Workload, clock: &Clock) -> Vec<Answer> {
        let mut saves = self.saves.lock();
        let answer = |(send, alert): (usize, Result<u64, String>)| {
            let organizer = workload.sends[send].organizer;
            let saved = (alert.as_ref().ok()).and_then(|alert| saves.remove(&(organizer, *alert)));
            let mut saved = saved.unwrap_or_default();
            for (at_ms, _) in &mut saved {
                *at_ms = clock.since_start_ms(*at_ms);
            }
            Answer { send, alert, saved }
        };
        self.answers.lock().drain(..).map(answer).collect()
    }
}
