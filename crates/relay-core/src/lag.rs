//! How far behind the relay runs, by how long its inputs and timers have had to wait.

use std::collections::VecDeque;

use lantern_protocol::Stretch;

/// Waits that are reported this close together are one spell.
const SPELL_MS: u64 = 500;
/// Several pages, since most of a starved relay's waiting comes with those that it leads.
const MEMORY_MS: u64 = 16_000;
/// A relay is looked at this often, so that it notices a stall in which nothing else falls due.
pub const LOOK_EVERY_MS: u64 = 50;
/// A shorter wait may be no more than the time between two looks.
const NOTICEABLE_MS: u64 = LOOK_EVERY_MS * 3 / 2;
/// The share of the time that it is behind follows the last so many milliseconds.
const RECENT_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Lag {
    noted_ms: u64,
    /// The share of the recent time in which something was kept waiting.
    behind: f32,
    /// When the last wait that counts towards that ended.
    counted_ms: u64,
    /// When each spell of long waits began, and what its longest calls for.
    spells: VecDeque<(u64, Stretch)>,
}

impl Lag {
    pub fn note(&mut self, waited_ms: u64, now_ms: u64) {
        self.note_share(waited_ms, now_ms);
        // The clock can also jump back.
        (self.spells).retain(|(began_ms, _)| began_ms.abs_diff(now_ms) < MEMORY_MS);
        let stretch = Stretch::for_lag(waited_ms);
        match self.spells.back_mut() {
            _ if stretch == Stretch::NONE => {}
            Some((began_ms, worst)) if began_ms.abs_diff(now_ms) < SPELL_MS => {
                *worst = stretch.max(*worst);
            }
            _ => self.spells.push_back((now_ms, stretch)),
        }
    }

    /// Waits overlap, and count once. No single one counts for more than half of the recent time.
    fn note_share(&mut self, waited_ms: u64, now_ms: u64) {
        let kept = |ms: u64| (-(ms as f32) / RECENT_MS as f32).exp();
        self.behind *= kept(now_ms.abs_diff(std::mem::replace(&mut self.noted_ms, now_ms)));
        if waited_ms > NOTICEABLE_MS {
            let new_ms = now_ms.abs_diff(std::mem::replace(&mut self.counted_ms, now_ms));
            self.behind += 1.0 - kept(waited_ms.min(new_ms).min(RECENT_MS / 2));
        }
    }

    /// Unlike the stretch, this shows at once, and by degrees. So relays can compare theirs.
    pub fn behind_percent(&self) -> u8 {
        (100.0 * self.behind.min(1.0)) as u8
    }

    /// The worst spell is left out: one pause, however long, is no shortage.
    pub fn stretch(&self) -> Stretch {
        let all = self.spells.iter().map(|(_, stretch)| *stretch);
        Stretch::of_quickest(self.spells.len().saturating_sub(1), all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_stretches_nothing_and_a_shortage_is_soon_forgotten() {
        let mut lag = Lag::default();
        let mut after = |waited_ms, now_ms| {
            lag.note(waited_ms, now_ms);
            lag.stretch().factor()
        };
        assert_eq!([after(9000, 0), after(9000, 20), after(150, 900)], [1; 3]);
        assert_eq!([after(300, 1000), after(700, 2000)], [2, 4]);
        assert_eq!(
            [after(0, 15_999), after(0, 16_000), after(0, 17_000)],
            [4, 2, 1]
        );
    }

    #[test]
    fn a_relay_is_behind_for_the_share_of_the_time_in_which_something_waits() {
        let after = |waited_ms, every_ms: u64, for_ms: u64| {
            let mut lag = Lag::default();
            (1..=for_ms / every_ms).for_each(|nth| lag.note(waited_ms, nth * every_ms));
            lag.behind_percent()
        };
        assert_eq!(after(LOOK_EVERY_MS + 10, LOOK_EVERY_MS, 20_000), 0);
        assert_eq!(after(100, 400, 20_000), 26);
        // Many short stalls, one long queue, and one pause.
        assert_eq!(after(100, 100, 1_500), 52);
        assert_eq!(after(900, 10, 1_500), 52);
        assert_eq!(after(60_000, 60_000, 60_000), 39);
    }
}
