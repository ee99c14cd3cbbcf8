//! The times in notices' serials. Only receipts give them, so no wrong clock can outrank a later change.
//!
//! A change that is made while there is no receipt gets a *place* in that *spell*, and the spell gets its
//! time when receipts are back. Notices wait for those anyway, and no row has to be written again.

use lantern_notification::Serial;
use serde::{Deserialize, Serialize};

/// As the first part of an end's serial, until the restore has its time.
const UNDATED: u64 = u64::MAX;
/// With this bit, which no time has, a second part is a spell's number and a place in it.
const IN_SPELL: u64 = 1 << 55;
const PLACE_BITS: u32 = 31;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Serials {
    /// Zero until the first restore.
    restored_ms: u64,
    /// The store has gone back since that.
    is_undated: bool,
    /// The last restore has yet to be marked in every channel.
    is_unmarked: bool,
    /// No change has a later time.
    latest_ms: u64,
    /// The time of each spell that has ended.
    spells_ms: Vec<u64>,
    /// How many places the next has used.
    places: u64,
    #[serde(skip)]
    proved_ms: Option<u64>,
}

impl Serials {
    pub(super) fn forgotten() -> Self {
        Self {
            is_undated: true,
            ..Self::default()
        }
    }

    /// `None` while there is no fresh receipt.
    pub(super) fn set_time(&mut self, proved_ms: Option<u64>) {
        self.proved_ms = proved_ms;
        proved_ms.inspect(|ms| self.end_spell(*ms));
    }

    pub(super) fn go_back(&mut self) {
        if !std::mem::replace(&mut self.is_undated, true) {
            // What waited in the backup stays below whatever followed it.
            self.end_spell(0);
        }
        self.is_unmarked = true;
    }

    fn end_spell(&mut self, proved_ms: u64) {
        if let Some(last_place) = std::mem::take(&mut self.places).checked_sub(1) {
            let spell_ms = proved_ms.max(self.latest_ms + 1);
            self.spells_ms.push(spell_ms);
            self.latest_ms = spell_ms + last_place;
        }
    }

    /// Gives the last restore its time, if it has none, and returns that.
    pub(super) fn date_restore(&mut self, certified_ms: u64) -> u64 {
        if std::mem::take(&mut self.is_undated) {
            self.restored_ms = certified_ms.max(self.restored_ms + 1);
        }
        self.restored_ms
    }

    pub fn is_unmarked(&self) -> bool {
        self.is_unmarked
    }

    /// The time of the last restore, once it has one.
    pub fn restored_ms(&self) -> Option<u64> {
        Some(self.restored_ms).filter(|it| *it > 0 && !self.is_undated)
    }

    /// Pages that had the last restore's marks may be gone.
    pub(super) fn mark_again(&mut self) {
        self.is_unmarked |= self.restored_ms().is_some();
    }

    /// A restore that has no time yet came after those marks.
    pub(super) fn note_marked(&mut self) {
        self.is_unmarked &= self.is_undated;
    }

    /// That of a change now, as it is stored, for someone whose last had the second part `last`.
    pub(super) fn next(&mut self, last: u64) -> Serial {
        let changed_ms = match self.proved_ms {
            Some(now_ms) => {
                let changed_ms = now_ms.max(self.time_ms(last) + 1);
                self.latest_ms = self.latest_ms.max(changed_ms);
                changed_ms
            }
            None => {
                let spell = self.spells_ms.len();
                let place = in_spell(last).filter(|it| it.0 == spell);
                let place = place.map_or(0, |it| it.1 + 1);
                self.places = self.places.max(place + 1);
                IN_SPELL | (spell as u64) << PLACE_BITS | place
            }
        };
        let restored_ms = match self.is_undated {
            true => UNDATED,
            false => self.restored_ms,
        };
        Serial {
            restored_ms,
            changed_ms,
        }
    }

    /// As it is sent. An end from before the restore keeps its place, below whatever followed it.
    pub(super) fn of_end(&self, stored: Serial) -> Serial {
        Serial {
            restored_ms: stored.restored_ms.min(self.restored_ms),
            changed_ms: self.time_ms(stored.changed_ms),
        }
    }

    pub(super) fn of_enrolled(&self, changed: u64) -> Serial {
        Serial {
            restored_ms: self.restored_ms,
            changed_ms: self.time_ms(changed),
        }
    }

    /// A spell that has not ended has the earliest time that it can get.
    fn time_ms(&self, changed: u64) -> u64 {
        in_spell(changed).map_or(changed, |(spell, place)| {
            self.spells_ms.get(spell).unwrap_or(&(self.latest_ms + 1)) + place
        })
    }
}

fn in_spell(changed: u64) -> Option<(usize, u64)> {
    let both = changed.checked_sub(IN_SPELL)?;
    Some(((both >> PLACE_BITS) as usize, both % (1 << PLACE_BITS)))
}

#[test]
fn changes_keep_their_order_however_receipts_come_and_go() {
    let times = [None, Some(100), Some(101), Some(900)];
    for story in 0..4usize.pow(6) {
        let (mut serials, mut made) = (Serials::default(), vec![Serial::default()]);
        for step in 0..6 {
            serials.set_time(times[story >> (2 * step) & 3]);
            made.push(serials.next(made[step].changed_ms));
        }
        serials.set_time(Some(100));
        let sent = Vec::from_iter(made.into_iter().map(|it| serials.of_end(it).changed_ms));
        assert!(sent.is_sorted_by(|a, b| a < b) && sent[6] < 906, "{sent:?}");
    }
}
