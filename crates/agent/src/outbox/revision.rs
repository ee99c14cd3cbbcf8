//! The number by which phones order the versions of an alert, whichever stores wrote them.
//!
//! A first version has the alert's *base*, which is secret and the same in every copy of the store. So one
//! revision tells a member nothing. A later version adds the time of its writing, as receipts give it.
//! If there are none yet, this machine's clock stands in until there are. A restart of the machine makes that
//! impossible to check. It matters only if another copy has run, and then a review asks the organizer.
//!
//! The last byte is a second tag. A version keeps it however it is dated, so a phone that has deleted the
//! words can still tell that version from another with its id.

use lantern_notification::{AlertId, Content};
use lantern_sending::CLOCK_TOLERANCE_MS;
use serde::{Deserialize, Serialize};

use super::clock_setting::ClockSetting;
use crate::error::Result;
use crate::store::{Store, row};

/// A revision has 48 bits. Bases keep this far from both ends: below are the times that earlier
/// releases sent, and above is room for what is added.
const MARGIN: u64 = 1 << 44;
/// Times count from late 2023, which keeps them small beside a base.
const EPOCH_MS: u64 = 1_700_000_000_000;
/// From one revision to the next with the same last byte.
const STEP: u64 = 1 << u8::BITS;
/// A clock that seems fast by less may have been right, and a receipt late. Phones may have its revision.
const LATE_RECEIPT_MS: u64 = 3 * CLOCK_TOLERANCE_MS;
/// A little longer than phones remember an alert that was deleted.
const REMEMBERED_MS: u64 = 31 * 86_400_000;

/// When a store of release 0.6.0 was upgraded.
#[derive(Serialize, Deserialize)]
pub(crate) struct Upgraded(pub u64);

row!(Upgraded, Upgraded);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Revision {
    /// Above that of every earlier version in this store. It is the revision itself, once that is proved.
    least: u64,
    unproved: Option<Unproved>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unproved {
    base: u64,
    /// When it was written, by this clock. If that was before the machine started, a time after that.
    written_ms: u64,
    setting: ClockSetting,
    /// What its caller said, or the clock before the machine started. Nothing can check that.
    claimed_ms: u64,
}

/// The present, by the newest receipt or else by this machine alone.
#[derive(Clone, Copy)]
pub struct Present {
    pub ms: u64,
    pub setting: ClockSetting,
    pub is_proved: bool,
}

impl Revision {
    /// A keyed draft that is handed in again after a restore gets the same, and so is still the lowest.
    pub(super) fn first(store: &Store, id: AlertId) -> Self {
        let secret = store.tag("revision", &id.stem().to_be_bytes());
        let secret = u64::from_be_bytes(secret.as_chunks().0[0]);
        Self {
            least: MARGIN + secret % ((1 << 48) - 2 * MARGIN),
            unproved: None,
        }
    }

    /// A desk's, for a copy of its alert. There is room above it for a restore and her own corrections.
    pub(super) fn given(number: u64) -> Self {
        Self {
            least: number.clamp(MARGIN, (1 << 48) - MARGIN / 4),
            unproved: None,
        }
    }

    /// For the copy of a desk's correction, in a store whose restore she reviewed at `ms`. Any correction of her
    /// own that was lost has added less time to an earlier version's revision, and so stays below this.
    pub(super) fn raise_for_restore(&mut self, ms: u64) {
        self.least += ms.saturating_sub(EPOCH_MS).min(MARGIN / 8) / STEP * STEP;
    }

    /// What stands for the base, if `self` is a desk's that she passed on at `sent_ms`. Her own corrections
    /// then stay below the desk's later ones, even if the store has forgotten them by then.
    pub(super) fn base_of_copy(self, sent_ms: u64) -> Self {
        let since_ms = sent_ms.saturating_sub(EPOCH_MS);
        Self {
            least: self.least.saturating_sub(since_ms),
            unproved: None,
        }
    }

    /// That of a version which is handed in `now`, if `self` is that of the first. Its caller may say that it is older.
    pub(super) fn written(self, last_byte: u8, now: Present, claimed_ms: Option<u64>) -> Self {
        let mut revision = Self {
            least: ending_in(last_byte, self.least + 1),
            unproved: Some(Unproved {
                base: self.least,
                written_ms: now.ms,
                setting: now.setting,
                claimed_ms: claimed_ms.unwrap_or(u64::MAX),
            }),
        };
        revision.follow(now);
        revision
    }

    /// Whether the version with this `number` is newer than `ms` beyond doubt, if `self` is that of the first.
    pub(super) fn was_written_after(self, number: u64, ms: u64) -> bool {
        let since_ms = ms.saturating_sub(EPOCH_MS);
        number.saturating_sub(self.least) > since_ms.saturating_add(CLOCK_TOLERANCE_MS)
    }

    pub fn number(self) -> u64 {
        let by_clock = |it: Unproved| {
            let since_ms = it.written_ms.min(it.claimed_ms).saturating_sub(EPOCH_MS);
            it.base + since_ms.min(MARGIN / 2)
        };
        self.at_least(self.unproved.map_or(0, by_clock))
    }

    fn at_least(self, number: u64) -> u64 {
        ending_in(self.least as u8, self.least.max(number))
    }

    /// What no clock can take away.
    pub(super) fn least(self) -> u64 {
        self.least
    }

    pub fn is_proved(self) -> bool {
        self.unproved.is_none()
    }

    pub(super) fn exceed(&mut self, number: u64) {
        self.least = self.at_least(number + 1);
    }

    /// Goes above `earlier`, and keeps nothing of a wrong clock that both were written by.
    pub(super) fn succeed(&mut self, mut earlier: Self, now: Present) {
        earlier.follow(now);
        self.exceed(earlier.least);
        if let Some((own, other)) = self.unproved.as_mut().zip(earlier.unproved) {
            own.written_ms = own.written_ms.max(other.written_ms);
            // A restart can give both one time.
            own.base = own.base.max(other.base + STEP);
        }
    }

    /// For a restored store. Its original may have proved that time false, and written a later version.
    pub fn forget_claim(&mut self, now: Present) {
        (self.unproved)
            .take_if(|it| it.setting.boot != now.setting.boot && it.claimed_ms == u64::MAX);
    }

    /// Whether no receipt can check its time of writing.
    pub(super) fn is_undated(self, now: Present) -> bool {
        (self.unproved)
            .is_some_and(|it| it.setting.boot != now.setting.boot || it.claimed_ms != u64::MAX)
    }

    /// The organizer says that it is the last word. It counts from the restart, and so stays below what she wrote since.
    pub fn affirm(&mut self, now: Present) {
        if let Some(it) = &mut self.unproved {
            if it.setting.boot != now.setting.boot {
                (it.written_ms, it.setting) = (now.ms, now.setting);
            }
            it.claimed_ms = u64::MAX;
        }
    }

    #[cfg(test)]
    pub fn move_to_an_earlier_boot(&mut self) {
        self.unproved.as_mut().expect("it is unproved").setting.boot = Default::default();
    }

    /// Counts the time of writing back from `now`, by the machine's uptime.
    pub fn follow(&mut self, now: Present) {
        let Some(it) = &mut self.unproved else {
            return;
        };
        let is_error = |ms: &i64| !now.is_proved || *ms > 0 || ms.unsigned_abs() > LATE_RECEIPT_MS;
        if it.setting.boot != now.setting.boot {
            it.claimed_ms = it.claimed_ms.min(it.written_ms);
            (it.written_ms, it.setting) = (now.ms, now.setting);
        } else if let Some(step_ms) = it.setting.step_ms(now.setting).filter(is_error) {
            it.written_ms = it.written_ms.saturating_add_signed(step_ms);
            it.setting = now.setting;
        }
        if now.is_proved {
            (self.least, self.unproved) = (self.number(), None);
        }
    }
}

/// For a version that has `drawn` its tags. Release 0.6.0 may have sent the same keyed version with any
/// last byte, after this store's backup.
pub(crate) fn last_byte(store: &Store, drawn: AlertId, is_keyed: bool, now_ms: u64) -> Result<u8> {
    let upgraded = store.sound(0)?;
    Ok(match upgraded {
        Some(Upgraded(ms)) if is_keyed && now_ms < ms + REMEMBERED_MS => Content::UNTAGGED,
        _ => ((drawn.0 >> u16::BITS) as u8).max(Content::UNTAGGED + 1),
    })
}

/// The first number from `least` on that has this last byte.
fn ending_in(byte: u8, least: u64) -> u64 {
    least + u64::from(byte.wrapping_sub(least as u8))
}

#[cfg(test)]
mod tests {
    use lantern_protocol::Hash;

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    /// So many days after the epoch, on a machine that has been up for `up` of them.
    fn present(boot: u8, day: u64, up: u64, is_proved: bool) -> Present {
        let (ms, boot) = (EPOCH_MS + day * DAY_MS, Hash([boot; 32]));
        let booted_ms = ms - up * DAY_MS;
        Present {
            ms,
            setting: ClockSetting { boot, booted_ms },
            is_proved,
        }
    }

    #[test]
    fn a_version_written_by_a_slow_clock_before_a_restart_outranks_another_stores_earlier_one() {
        let others = Revision::default().written(1, present(2, 7, 1, true), None);
        // It is day 8.
        let mut hers = Revision::default().written(1, present(0, 6, 1, false), None);
        let now = present(1, 9, 0, true);
        assert!(hers.is_undated(now));
        hers.affirm(now);
        hers.follow(now);
        assert!(hers.number() > others.number());
    }

    #[test]
    #[should_panic(expected = "open bug: unheard-copy-wrong-clock")]
    fn so_does_one_about_which_no_review_asks() {
        let others = Revision::default().written(1, present(2, 7, 1, true), None);
        let mut hers = Revision::default().written(1, present(0, 6, 1, false), None);
        hers.follow(present(1, 9, 0, true));
        assert!(
            hers.number() > others.number(),
            "open bug: unheard-copy-wrong-clock"
        );
    }

    #[test]
    fn a_time_from_before_the_machine_started_counts_only_as_far_as_it_can_be_true() {
        for (claimed, is_restored, day) in [(8, false, 8), (50, false, 9), (8, true, 0)] {
            let mut revision = Revision::default().written(1, present(0, claimed, 1, false), None);
            // It starts on day 9 with a clock that says 2, and has its first receipt a day later.
            let started = present(1, 2, 0, false);
            if is_restored {
                revision.forget_claim(started);
            }
            revision.follow(started);
            revision.follow(present(1, 10, 1, true));
            assert!(revision.is_proved());
            assert_eq!(revision.number(), day * DAY_MS + 1);
        }
    }

    #[test]
    fn two_versions_keep_their_order_and_last_bytes_however_they_are_dated() {
        for bytes in [[0, 255], [255, 0], [7, 7]] {
            for later in [present(0, 9, 2, true), present(1, 9, 0, true)] {
                let now = present(0, 50, 1, false);
                let [first, mut second] =
                    bytes.map(|it| Revision::default().written(it, now, None));
                second.succeed(first, now);
                let mut both = [first, second];
                for now in [now, later] {
                    both.iter_mut().for_each(|it| it.follow(now));
                    assert!(both[0].number() < both[1].number());
                    assert_eq!(both.map(|it| it.number() as u8), bytes);
                }
            }
        }
    }
}
