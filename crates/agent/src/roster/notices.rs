//! The notices that phones are owed, each under a serial that is fixed here, when the roster changes.

use lantern_notification::{Notice, Pair, Serial, Standing};
use roaring::RoaringBitmap;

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

impl Roster {
    /// Call it before a change. `has_gone_back` is whether the store may have forgotten earlier ones.
    pub fn advance_serials(&mut self, now_ms: u64, has_gone_back: bool) {
        let least = &mut self.summary.least_serial;
        least.changed_ms = now_ms;
        if has_gone_back {
            least.restored_ms = now_ms.max(least.restored_ms + 1);
        }
    }

    /// For someone who is enrolled, or a former phone.
    pub fn notice(&self, store: &Store, number: u32) -> Result<Owed, Error> {
        if number >= FIRST_FORMER {
            return store.get(number).map(|it: FormerPhone| Owed {
                pair: it.pair,
                notice: it.notice,
                standing: it.standing,
                name: String::new(),
            });
        }
        let record = rows::record(store, number)?;
        Ok(Owed {
            pair: (record.pair).ok_or_else(|| store.note_damage::<rows::Entry>(number))?,
            notice: Notice::Enrolled,
            standing: Some(Standing {
                person: self.uid(number).for_phones(store),
                serial: record.serial,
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
        let (least, store) = (self.summary.least_serial, self.store);
        let record = self.record(number)?;
        let serial = least.max(Serial {
            changed_ms: record.serial.changed_ms + 1,
            ..record.serial
        });
        record.serial = serial;
        let salt = record.salt;
        let person = Uid { number, salt }.for_phones(store);
        Ok(Standing { person, serial })
    }

    /// Takes the next that are owed a notice. Former phones come first, since until they hear, their
    /// silence passes for calm.
    pub fn take_untold(&mut self, count: usize) -> RoaringBitmap {
        let untold = &self.summary.untold;
        let in_turn = (untold.range(FIRST_FORMER..)).chain(untold.range(..FIRST_FORMER));
        let taken: RoaringBitmap = in_turn.take(count).collect();
        self.summary.untold -= &taken;
        &taken - self.roster.unreachable(&taken)
    }
}
