//! Times that were given as waits, "now" among them.
//!
//! Until a receipt bears the clock out they move when it is set, so that a wait stays as long as it was
//! given. They do so again if a repair shows that receipt's time to have been false.

use std::ops::Range;

use lantern_sending::CLOCK_TOLERANCE_MS;
use serde::{Deserialize, Serialize};

use super::clock_setting::ClockSetting;

/// The clock that a wait was counted from.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Basis {
    pub setting: ClockSetting,
    /// How slow receipts showed it to be, which is all that is known once the machine has restarted.
    /// It wraps below zero for a clock that a repair showed to be fast.
    pub lag_ms: u64,
    /// The time at which receipts bore it out.
    pub proved_ms: Option<u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Waits {
    pub send: Option<Basis>,
    pub expires: Option<Basis>,
}

impl Basis {
    pub fn is_unproved(&self) -> bool {
        self.proved_ms.is_none()
    }

    /// Withdraws a proof from within `void_ms`, whose end is the repair's time, if that time had not come.
    fn doubt(&mut self, void_ms: &Range<u64>, now: ClockSetting) {
        let Some(proved_ms) = self.proved_ms.filter(|ms| *ms >= void_ms.start) else {
            return;
        };
        let ahead_ms = proved_ms.saturating_sub(void_ms.end);
        if ahead_ms > CLOCK_TOLERANCE_MS || self.setting.step_ms(now).is_some_and(i64::is_negative)
        {
            (self.proved_ms, self.lag_ms) = (None, ahead_ms.wrapping_neg());
        }
    }
}

impl Waits {
    /// Whether none follows the clock.
    pub fn is_empty(self) -> bool {
        !self
            .send
            .iter()
            .chain(&self.expires)
            .any(Basis::is_unproved)
    }

    pub fn proved_ms(self) -> Option<u64> {
        (self.send.iter().chain(&self.expires))
            .filter_map(|it| it.proved_ms)
            .max()
    }

    /// After a repair of the pages of those times. Returns whether one follows the clock again.
    pub fn doubt(&mut self, void_ms: &Range<u64>, now: ClockSetting) -> bool {
        (self.send.iter_mut().chain(&mut self.expires)).for_each(|it| it.doubt(void_ms, now));
        !self.is_empty()
    }

    /// Counts them by the clock as it is `now`. Returns how far the time to send, and the expiry, move.
    pub(super) fn follow(&mut self, now: Basis) -> (i64, i64) {
        let follow = |basis: &mut Option<Basis>| {
            let Some(then) = basis.take_if(|it| it.is_unproved()) else {
                return 0;
            };
            if then.setting.boot != now.setting.boot {
                return then.lag_ms.cast_signed();
            }
            let step_ms = then.setting.step_ms(now.setting);
            *basis = Some(match step_ms.is_none() && now.is_unproved() {
                true => then,
                false => now,
            });
            step_ms.unwrap_or(0)
        };
        (follow(&mut self.send), follow(&mut self.expires))
    }
}
