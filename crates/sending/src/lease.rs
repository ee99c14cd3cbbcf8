//! When to ask for a longer lease.
//!
//! It is renewed by the clock and well ahead, so that it covers her offers unless the disk stalls.
//! Her own clock may be wrong, and a lease far ahead would silence her next start, so it is held to the
//! time that the newest receipt and the steady clock give.

use lantern_protocol::{Round, Settings};

use crate::CLOCK_TOLERANCE_MS;
use crate::links::Now;

/// How far ahead a lease reaches, and so the longest that a crashed agent waits to offer to a committee.
const LEASE_MS: u64 = 10_000;
/// Renewal starts when this much is left, so a disk may stall this long before the lease falls behind.
const RENEW_WITHIN_MS: u64 = 6_000;

pub(crate) struct Lease {
    /// What is on disk.
    pub through: Round,
    /// The newest certified round, and the steady time at which she heard of it.
    certified: Option<(Round, u64)>,
}

impl Lease {
    pub fn new(through: Round) -> Self {
        let certified = None;
        Self { through, certified }
    }

    pub fn handle_receipt(&mut self, round: Round, now: Now) {
        if self.certified.is_none_or(|(newest, _)| newest < round) {
            self.certified = Some((round, now.steady_ms));
        }
    }

    /// The lease to ask for now, if any.
    pub fn renewal(&self, settings: &Settings, now: Now) -> Option<Round> {
        let (round, heard_ms) = self.certified?;
        let least_ms = settings.round_start_ms(round) + (now.steady_ms - heard_ms);
        let now_ms = now.unix_ms.clamp(least_ms, least_ms + CLOCK_TOLERANCE_MS);
        self.renewal_in(settings, settings.round_at(now_ms).next())
    }

    /// The same while `round` is about to run.
    pub fn renewal_in(&self, settings: &Settings, round: Round) -> Option<Round> {
        let after = |ms: u64| Round(round.0.saturating_add(ms / u64::from(settings.round_ms)));
        (self.through < after(RENEW_WITHIN_MS)).then(|| after(LEASE_MS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least and the most by which the lease leads the true time, in ten minutes with no invite.
    fn leads_ms(clock_error_ms: i64) -> (u64, u64) {
        let settings = Settings::sized_for(6, 1000);
        let start_ms = settings.round_start_ms(Round(1_000_000));
        let now = |steady_ms: u64| Now {
            unix_ms: (start_ms + steady_ms).strict_add_signed(clock_error_ms),
            steady_ms,
        };
        let mut lease = Lease::new(Round(0));
        assert_eq!(lease.renewal(&settings, now(0)), None);
        lease.handle_receipt(Round(1_000_000), now(0));
        let leads_ms = Vec::from_iter((0..600_000).step_by(250).map(|steady_ms| {
            let renewed = lease.renewal(&settings, now(steady_ms));
            lease.through = renewed.unwrap_or(lease.through);
            settings.round_start_ms(lease.through) - (start_ms + steady_ms)
        }));
        let (least, most) = (leads_ms.iter().min(), leads_ms.iter().max());
        (*least.unwrap(), *most.unwrap())
    }

    #[test]
    fn the_lease_stays_a_little_ahead_between_turns_whatever_her_clock_says() {
        for clock_error_ms in [0, 3_600_000, -3_600_000] {
            let (least_ms, most_ms) = leads_ms(clock_error_ms);
            assert!(least_ms >= RENEW_WITHIN_MS && most_ms <= 22_000);
        }
    }
}
