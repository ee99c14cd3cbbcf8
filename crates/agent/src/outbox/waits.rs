//! Times that were given as waits, "now" among them, while no receipt bore the clock out.
//!
//! They move when that clock is set, so that a wait stays as long as it was given.

use serde::{Deserialize, Serialize};

use super::booked::ClockSetting;

/// The clock that a wait was counted from.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Basis {
    pub setting: ClockSetting,
    /// How slow receipts showed it to be, which is all that is known once the machine has restarted.
    pub lag_ms: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Waits {
    pub send: Option<Basis>,
    pub expires: Option<Basis>,
}

impl Waits {
    pub fn is_empty(self) -> bool {
        self.send.is_none() && self.expires.is_none()
    }

    /// Counts them by the clock as it is `now`. Returns how far the time to send, and the expiry, move.
    pub(super) fn follow(&mut self, now: Basis, is_proved: bool) -> (i64, i64) {
        let follow = |basis: &mut Option<Basis>| {
            let Some(then) = basis.take() else {
                return 0;
            };
            if then.setting.boot != now.setting.boot {
                return then.lag_ms.cast_signed();
            }
            let step_ms = then.setting.step_ms(now.setting);
            *basis = (!is_proved).then_some(step_ms.map_or(then, |_| now));
            step_ms.unwrap_or(0)
        };
        (follow(&mut self.send), follow(&mut self.expires))
    }
}
