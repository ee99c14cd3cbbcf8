//! Times that were given as waits, "now" among them, while no receipt bore the clock out.
//!
//! They move when that clock is set, so that a wait stays as long as it was given.

use serde::{Deserialize, Serialize};

use super::booked::ClockSetting;
use super::stored::Stored;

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
}

impl Stored {
    /// Counts its waits by the clock as it is `now`. Returns whether a time has moved.
    pub fn follow_clock(&mut self, now: Basis, is_proved: bool) -> bool {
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
        let (send, expires) = (
            follow(&mut self.waits.send),
            follow(&mut self.waits.expires),
        );
        self.send_ms = self.send_ms.saturating_add_signed(send);
        self.started_ms =
            (self.started_ms).map(|it| it.saturating_add_signed(send).max(self.after_ms + 1));
        self.expires_ms = self.expires_ms.map(|it| it.saturating_add_signed(expires));
        (send, expires) != (0, 0)
    }
}
