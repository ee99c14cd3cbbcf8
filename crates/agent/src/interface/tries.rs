//! The limit on guesses at passphrases.

use std::time::{Duration, SystemTime};

use crate::{Error, Result};

const FREE_TRIES: u32 = 5;
const FIRST_WAIT: Duration = Duration::from_secs(5);
/// Short, since whoever guesses also keeps out those who share her count.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// Tries are forgotten after this long without one.
const TRIES_LIFE: Duration = Duration::from_secs(3600);

/// Failed tries since the organizer's last good one.
#[derive(Default)]
pub struct Tries {
    count: u32,
    last: Option<SystemTime>,
}

impl Tries {
    /// Counts a try before its outcome is known, so that parallel or abandoned ones count too.
    pub fn take(&mut self, now: SystemTime) -> Result<()> {
        let since = self.last.and_then(|last| now.duration_since(last).ok());
        if since > Some(TRIES_LIFE) {
            self.count = 0;
        }
        if let (Some(excess), Some(since)) = (self.count.checked_sub(FREE_TRIES), since) {
            let wait = FIRST_WAIT.saturating_mul(2u32.saturating_pow(excess));
            if let Some(left) = wait.min(LONGEST_WAIT).checked_sub(since) {
                return Err(Error::TooManyTries(left.as_secs() + 1));
            }
        }
        (self.count, self.last) = (self.count.saturating_add(1), Some(now));
        Ok(())
    }

    /// A named login takes back only its own try, or she could guess at the organizer's
    /// passphrase without end.
    pub fn succeed(&mut self, is_organizer: bool) {
        self.count = if is_organizer {
            0
        } else {
            self.count.saturating_sub(1)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    #[test]
    fn a_guesser_gets_about_one_try_a_minute() {
        let mut tries = Tries::default();
        let taken: Vec<u64> = (0..3600).filter(|s| tries.take(at(*s)).is_ok()).collect();
        assert_eq!(taken[..10], [0, 1, 2, 3, 4, 10, 21, 42, 83, 144]);
        assert_eq!(taken.len(), 66);
    }

    #[test]
    fn a_named_login_buys_no_more_guesses() {
        let mut tries = Tries::default();
        let guesses = (0..100).take_while(|_| {
            let is_in = tries.take(at(0)).is_ok();
            tries.succeed(false);
            is_in && tries.take(at(0)).is_ok()
        });
        assert_eq!(guesses.count(), 5);
    }
}
