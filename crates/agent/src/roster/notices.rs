//! The notices that phones are owed, and their serials.
//!
//! A serial's second part is fixed when the roster changes. Its first is the date of the last restore,
//! which waits for a receipt, as notices do, so that no wrong clock can give it.

use lantern_notification::{Notice, Pair, Serial, Standing};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::index::Roster;
use super::rows::{self, FIRST_FORMER, FormerPhone};
use super::uid::Uid;
use crate::error::Error;
use crate::store::Store;

/// What one phone is to be told.
pub struct Owed {
    pub pair: Pair,
    pub notice: Notice,
    pub standing: Option<Standing>,
    pub name: String,
}

/// In an end that is made before the restore has its date.
const UNDATED: u64 = u64::MAX;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Serials {
    /// Zero until the first restore.
    restored_ms: u64,
    /// The store has gone back since that.
    is_undated: bool,
    #[serde(skip)]
    now_ms: u64,
}

impl Serials {
    pub(super) const FORGOTTEN: Self = Self {
        restored_ms: 0,
        is_undated: true,
        now_ms: 0,
    };
}

impl Roster {
    /// Call it before a change. A store that has gone back may have forgotten what any phone was last
    /// told, so all are told again.
    pub fn advance_serials(&mut self, now_ms: u64, has_gone_back: bool) {
        self.summary.serials.now_ms = now_ms;
        if has_gone_back {
            self.summary.serials.is_undated = true;
            self.summary.untold = self.enrolled() | &self.summary.untold;
        }
    }

    /// For someone who is enrolled, or a former phone.
    pub fn notice(&self, store: &Store, number: u32) -> Result<Owed, Error> {
        let restored_ms = self.summary.serials.restored_ms;
        if number >= FIRST_FORMER {
            // An end from before the restore keeps its place, below whatever followed it.
            let dated = |mut it: Standing| {
                it.serial.restored_ms = it.serial.restored_ms.min(restored_ms);
                it
            };
            return store.get(number).map(|it: FormerPhone| Owed {
                pair: it.pair,
                notice: it.notice,
                standing: it.standing.map(dated),
                name: String::new(),
            });
        }
        let record = rows::record(store, number)?;
        Ok(Owed {
            pair: (record.pair).ok_or_else(|| store.note_damage::<rows::Entry>(number))?,
            notice: Notice::Enrolled,
            standing: Some(Standing {
                person: self.uid(number).for_phones(store),
                serial: Serial {
                    restored_ms,
                    changed_ms: record.changed_ms,
                },
            }),
            name: record.person.name,
        })
    }
}

impl Edit<'_> {
    /// Her phone is to be told that she is enrolled, and under which name.
    pub(super) fn tell(&mut self, number: u32) -> Result<(), Error> {
        self.summary.untold.insert(number);
        self.next_standing(number).map(drop)
    }

    /// Takes her phone off the roster, to be sent only `notice`. Returns its pair.
    pub(super) fn retire_phone(
        &mut self,
        number: u32,
        notice: Notice,
    ) -> Result<Option<Pair>, Error> {
        let pair = self.record(number)?.pair.take();
        if let Some(pair) = pair.clone() {
            let standing = Some(self.next_standing(number)?);
            self.former_phones.push(FormerPhone {
                pair,
                notice,
                standing,
            });
            self.summary.untold.remove(number);
            self.changes.lost_phone.insert(number);
            self.changes.is_removal = true;
        }
        Ok(pair)
    }

    /// Each person has serials of her own, since one count for all would tell her of others' changes.
    fn next_standing(&mut self, number: u32) -> Result<Standing, Error> {
        let (serials, store) = (self.summary.serials, self.store);
        let record = self.record(number)?;
        record.changed_ms = serials.now_ms.max(record.changed_ms + 1);
        let serial = Serial {
            restored_ms: match serials.is_undated {
                true => UNDATED,
                false => serials.restored_ms,
            },
            changed_ms: record.changed_ms,
        };
        let salt = record.salt;
        let person = Uid { number, salt }.for_phones(store);
        Ok(Standing { person, serial })
    }

    /// Takes the next that are owed a notice. Former phones come first, since until they hear, their
    /// silence passes for calm.
    pub fn take_untold(&mut self, count: usize, certified_ms: u64) -> RoaringBitmap {
        let serials = &mut self.summary.serials;
        if std::mem::take(&mut serials.is_undated) {
            serials.restored_ms = certified_ms.max(serials.restored_ms + 1);
        }
        let untold = &self.summary.untold;
        let in_turn = (untold.range(FIRST_FORMER..)).chain(untold.range(..FIRST_FORMER));
        let taken: RoaringBitmap = in_turn.take(count).collect();
        self.summary.untold -= &taken;
        &taken - self.roster.unreachable(&taken)
    }
}
