//! The notices that phones are owed, and their serials.

use lantern_notification::{AlertId, Content, MarkKey, Notice, Pair, Standing};
use lantern_protocol::Bucket;
use roaring::RoaringBitmap;

use super::edit::Edit;
use super::index::Roster;
use super::rows::{self, FIRST_FORMER, FormerPhone};
use super::uid::Uid;
use crate::error::Result;
use crate::store::Store;

/// What one phone is to be told.
pub struct Owed {
    pub pair: Pair,
    pub notice: Notice,
    pub standing: Option<Standing>,
    pub name: String,
}

/// Every copy of the store has the same, however old it is.
pub fn mark_key(store: &Store, bucket: Bucket) -> MarkKey {
    MarkKey(store.tag("marks", &bucket.0.to_be_bytes()).as_chunks().0[0])
}

impl Owed {
    pub fn content(&self, id: AlertId, sent_ms: u64) -> Content {
        Content {
            standing: self.standing,
            ..Content::notice(id, self.notice, sent_ms, self.name.clone())
        }
    }
}

impl Roster {
    /// Call it before a change, and before notices are taken. A store that has gone back may have
    /// forgotten what any phone was last told, so all are told again.
    pub fn advance_serials(&mut self, proved_ms: Option<u64>, has_gone_back: bool) {
        if has_gone_back {
            self.summary.serials.go_back();
            self.summary.untold = self.enrolled() | &self.summary.untold;
        }
        self.summary.serials.set_time(proved_ms);
    }

    /// For someone who is enrolled, or a former phone.
    pub fn notice(&self, store: &Store, number: u32) -> Result<Owed> {
        let serials = &self.summary.serials;
        if number >= FIRST_FORMER {
            let dated = |it: Standing| Standing {
                serial: serials.of_end(it.serial),
                ..it
            };
            return store.get(number).map(|it: FormerPhone| Owed {
                pair: it.pair,
                notice: it.notice,
                standing: it.standing.map(dated),
                name: String::new(),
            });
        }
        let record = rows::record(store, number)?;
        let pair = (record.pair).ok_or_else(|| store.note_damage::<rows::Entry>(number))?;
        Ok(Owed {
            notice: Notice::Enrolled,
            standing: Some(Standing {
                person: self.uid(number).for_phones(store),
                serial: serials.of_enrolled(record.changed_ms),
                mark_key: Some(mark_key(store, self.bucket_of(&pair))),
            }),
            pair,
            name: record.person.name,
        })
    }
}

impl Edit<'_> {
    /// Her phone is to be told that she is enrolled, and under which name.
    pub(super) fn tell(&mut self, number: u32) -> Result<()> {
        self.summary.untold.insert(number);
        self.next_standing(number).map(drop)
    }

    /// Takes her phone off the roster, to be sent only `notice`. Returns its pair.
    pub(super) fn retire_phone(&mut self, number: u32, notice: Notice) -> Result<Option<Pair>> {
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
    fn next_standing(&mut self, number: u32) -> Result<Standing> {
        let last = self.record(number)?.changed_ms;
        let (serial, store) = (self.summary.serials.next(last), self.store);
        let record = self.record(number)?;
        record.changed_ms = serial.changed_ms;
        let salt = record.salt;
        Ok(Standing {
            person: Uid { number, salt }.for_phones(store),
            serial,
            mark_key: None,
        })
    }

    /// Gives the last restore its time, if it has none, and returns that.
    pub fn date_restore(&mut self, certified_ms: u64) -> u64 {
        self.summary.serials.date_restore(certified_ms)
    }

    pub fn note_marked(&mut self) {
        self.summary.serials.note_marked();
    }

    /// Takes the next that are owed a notice. Former phones come first, since until they hear, their
    /// silence passes for calm.
    pub fn take_untold(&mut self, count: usize, certified_ms: u64) -> RoaringBitmap {
        self.date_restore(certified_ms);
        let untold = &self.summary.untold;
        let in_turn = (untold.range(FIRST_FORMER..)).chain(untold.range(..FIRST_FORMER));
        let taken: RoaringBitmap = in_turn.take(count).collect();
        self.summary.untold -= &taken;
        &taken - self.roster.unreachable(&taken)
    }
}
