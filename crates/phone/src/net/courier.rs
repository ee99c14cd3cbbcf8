//! Taking sealed codes to the relays' drops.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use lantern_protocol::reply_drop::PATH;

use super::client::{Client, ClientError};
use super::control::Control;
use crate::error::Trouble;
use crate::postbag::Attempt;

const POST_LIMIT: Duration = Duration::from_secs(5);
/// A run posts only as one of these begins, so that the time spent on an alert does not show.
const STEP_MS: u64 = 2000;

/// Posts for a run, on a thread that lasts only as long as that takes.
#[derive(Default)]
pub struct Courier(Option<JoinHandle<Vec<Attempt>>>);

/// Each post has a connection of its own, through the proxy of `control`.
pub(crate) fn post(mut attempts: Vec<Attempt>, control: &Control) -> Vec<Attempt> {
    for attempt in &mut attempts {
        while let Some((relay, sealed)) = attempt.request().filter(|_| !control.is_stopped()) {
            let mut client = Client::new(relay, POST_LIMIT).under(control);
            let answer = client.post(PATH, sealed);
            attempt.dated_ms = attempt.dated_ms.into_iter().chain(client.date_ms()).min();
            attempt.answer(match answer {
                Ok(_) => 200,
                Err(
                    ClientError::Failed(Trouble::Status(it))
                    | ClientError::Refused(Trouble::Status(it), _),
                ) => it,
                Err(_) => 0,
            });
        }
    }
    attempts
}

impl Courier {
    /// The attempts that are over, or `None` while some are under way.
    pub fn collect(&mut self) -> Option<Vec<Attempt>> {
        (self.0.as_ref().is_none_or(JoinHandle::is_finished)).then(|| self.wait())
    }

    pub fn wait(&mut self) -> Vec<Attempt> {
        self.0
            .take()
            .and_then(|it| it.join().ok())
            .unwrap_or_default()
    }

    pub fn send(&mut self, attempts: Vec<Attempt>, control: &Control) {
        if attempts.is_empty() {
            return;
        }
        let control = control.clone();
        let carry = move || {
            control.sleep_until((control.now_ms() + 1).next_multiple_of(STEP_MS));
            post(attempts, &control)
        };
        self.0 = thread::Builder::new()
            .name("phone courier".into())
            .spawn(carry)
            .ok();
    }
}
