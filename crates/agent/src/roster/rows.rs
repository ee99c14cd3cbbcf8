//! The roster as it is stored.

use lantern_notification::{InvitationSecret, Notice, Pair, Reply, Standing};
use lantern_protocol::fresh;
use rand::RngExt;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::person::Person;
use super::serials::Serials;
use crate::error::Result;
use crate::store::{Store, row};

/// Former phones are numbered from here, so that a notice can name them as it names people.
pub const FIRST_FORMER: u32 = 1 << 31;

#[derive(Clone, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all entries are people")]
pub enum Entry {
    Removed,
    Present(Record),
    /// As the next, from a store that kept no name, and hashed the id as it was spelled.
    OptedOutId([u8; 32]),
    /// As the next, from a store that kept no likenesses.
    OptedOutName {
        id: [u8; 32],
        name: [u8; 32],
    },
    /// Keyed hashes of someone who was removed, so that no later import brings her back as willing.
    OptedOut {
        id: [u8; 32],
        name: [u8; 32],
        likenesses: Vec<[u8; 8]>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub person: Person,
    pub pair: Option<Pair>,
    pub invitation: Option<InvitationSecret>,
    pub opted_out: bool,
    /// The invitation that the pair came from.
    pub answered: Option<u64>,
    /// Of her uid.
    pub salt: u32,
    /// Of the last change that a phone of hers was to be told of, as [`Serials`] gave it.
    pub changed_ms: u64,
    /// The id of the reply that the pair came from. Releases up to 0.6.0 kept none.
    pub reply: Option<[u8; 8]>,
    /// Her pair is with another organizer's agent, which passes marked alerts on.
    pub follows: bool,
}

/// A phone that is kept, with no name, only to be told that it gets nothing more.
#[derive(Serialize, Deserialize)]
pub struct FormerPhone {
    pub pair: Pair,
    pub notice: Notice,
    /// `None` if an older release took it off the roster.
    pub standing: Option<Standing>,
}

/// Written with every edit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The people and former phones that are owed a notice.
    pub untold: RoaringBitmap,
    /// How many numbers have been given to people, and how many to former phones.
    pub people: u32,
    pub former_phones: u32,
    pub edits: u64,
    /// The edits that took something away, which an older backup would bring back.
    pub removals: u64,
    /// The staged import has been committed, and is being applied.
    pub importing: bool,
    pub serials: Serials,
}

/// People whose cohorts are retired, until those cohorts' rows have been deleted.
#[derive(Serialize, Deserialize)]
pub struct LostPhones(pub RoaringBitmap);

/// Keyed hashes of the ids that someone had before, by which her opt-out is found too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FormerIds(pub Vec<[u8; 32]>);

row!(FormerIds, FormerIds);
row!(LostPhones, LostPhones);
row!(Entry, People);
row!(FormerPhone, FormerPhones);
row!(Summary, RosterSummary);

impl Record {
    pub fn new(id: String) -> Self {
        Self {
            person: Person::with_id(id),
            pair: None,
            invitation: None,
            opted_out: false,
            answered: None,
            salt: fresh::rng().random(),
            changed_ms: 0,
            reply: None,
            follows: false,
        }
    }

    /// Whether her pair is known to have come from another reply than this.
    pub fn took_other_than(&self, reply: &Reply) -> bool {
        self.reply.is_some_and(|it| it != reply.id())
    }

    /// Whether she is enrolled on the phone that has this member key.
    pub fn is_on(&self, member: &[u8; 32]) -> bool {
        self.pair.as_ref().is_some_and(|it| it.member() == member)
    }
}

pub fn record(store: &Store, number: u32) -> Result<Record> {
    match store.get(number)? {
        Entry::Present(record) => Ok(record),
        _ => Err(store.note_damage::<Entry>(number)),
    }
}

/// The pair of someone who is enrolled, or of a former phone.
pub fn pair(store: &Store, number: u32) -> Result<Pair> {
    if number >= FIRST_FORMER {
        return Ok(store.get::<FormerPhone>(number)?.pair);
    }
    let pair = record(store, number)?.pair;
    pair.ok_or_else(|| store.note_damage::<Entry>(number))
}
