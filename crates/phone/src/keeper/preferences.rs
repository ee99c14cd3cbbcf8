//! What a member has chosen. None of it but the proxy changes anything on the network.

use std::fmt;
use std::str::FromStr;

use jiff::civil;
use lantern_notification::Kind;
use serde::{Deserialize, Serialize};

use super::alert::Alert;
use crate::clock::Zone;
use crate::error::Error;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preferences {
    /// Alerts of these kinds come silently, unless they are urgent.
    pub muted: Vec<Kind>,
    /// So do all alerts at these times.
    pub quiet_hours: Option<QuietHours>,
    /// Alerts are deleted this long after they came.
    pub keep_ms: Option<u64>,
    /// A SOCKS5 proxy, as `[socks5://][USER:PASSWORD@]HOST:PORT`. No connection goes round it.
    pub proxy: Option<String>,
}

/// A stretch of each day in the phone's time zone, written as `22:00-07:00`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuietHours {
    from_minute: u16,
    to_minute: u16,
}

impl Preferences {
    pub(crate) fn silences(&self, alert: &Alert, now_ms: u64, zone: Zone) -> bool {
        let is_quiet = |hours: QuietHours| hours.contains(zone.minute_of_day(now_ms));
        !alert.urgent
            && (self.muted.contains(&alert.kind) || self.quiet_hours.is_some_and(is_quiet))
    }
}

impl QuietHours {
    fn contains(self, minute: u16) -> bool {
        const DAY: u16 = 24 * 60;
        let after_start = |minute: u16| (minute + DAY - self.from_minute) % DAY;
        after_start(minute) < after_start(self.to_minute)
    }
}

fn minute_of(time: civil::Time) -> u16 {
    time.hour() as u16 * 60 + time.minute() as u16
}

impl FromStr for QuietHours {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let minute = |time: &str| civil::Time::strptime("%H:%M", time.trim()).map(minute_of);
        let (from, to) = text.split_once(['-', '–']).ok_or(Error::BadQuietHours)?;
        match (minute(from), minute(to)) {
            (Ok(from_minute), Ok(to_minute)) if from_minute != to_minute => Ok(Self {
                from_minute,
                to_minute,
            }),
            _ => Err(Error::BadQuietHours),
        }
    }
}

impl fmt::Display for QuietHours {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = |minute: u16| format!("{:02}:{:02}", minute / 60, minute % 60);
        write!(f, "{}-{}", time(self.from_minute), time(self.to_minute))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_hours_may_pass_midnight_and_end_before_their_last_minute() {
        let quiet_at = |hours: &str| {
            let hours: QuietHours = hours.parse().unwrap();
            [0, 6, 7, 21, 22].map(|hour| hours.contains(hour * 60))
        };
        assert_eq!(quiet_at("22:00-7:00"), [true, true, false, false, true]);
        assert_eq!(quiet_at("07:00 - 22:00"), [false, false, true, true, false]);
        for bad in ["", "22:00", "22:00-22:00", "25:00-07:00", "10pm-7am"] {
            assert!(bad.parse::<QuietHours>().is_err(), "{bad}");
        }
    }
}
