//! A workload in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// An organizer's or a member's number. Wide enough for any signed or unsigned 64-bit id.
pub type Id = i128;

/// The field by which a send's translations go.
pub const LANGUAGE: &str = "language";

/// The latest time that an event may have: a year, which no clock arithmetic overflows.
const MAX_AT_MS: f64 = 365.0 * 86_400_000.0;

#[derive(Debug, Default, PartialEq)]
pub struct Workload {
    /// Each organizer's members, sorted and distinct.
    pub rosters: BTreeMap<Id, Vec<Id>>,
    /// Each organizer's standing groups by name, with their members sorted and distinct.
    pub groups: BTreeMap<Id, BTreeMap<String, Vec<Id>>>,
    /// By organizer and member.
    pub fields: BTreeMap<(Id, Id), Fields>,
    /// How the rosters came to be as they are, since the audience keys were delivered.
    pub changes: Vec<Change>,
    /// Each organizer with a desk that she follows.
    pub follows: BTreeSet<(Id, Id)>,
    /// In the order of the file, each followed by the copies of it that are passed on.
    pub sends: Vec<Send>,
    /// In time order.
    pub phone_events: Vec<PhoneEvent>,
    /// In time order.
    pub faults: Vec<Fault>,
    /// Members who are live phones before any are drawn at random.
    pub live: Vec<Id>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Send {
    /// The line of sends.jsonl, from 0.
    #[serde(skip)]
    pub line: usize,
    /// It is a copy that this organizer's agent makes by itself of that desk's send, whose line it has.
    #[serde(skip)]
    pub desk: Option<Id>,
    #[serde(deserialize_with = "milliseconds")]
    pub at_ms: u64,
    pub organizer: Id,
    pub to: Recipients,
    pub kind: Kind,
    #[serde(default)]
    pub urgent: bool,
    pub text: String,
    /// Whether each `{{NAME}}` is filled in from the recipient's fields.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub merge: bool,
    /// The standing groups that it is addressed to. Their members who are not in `to` are left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// In place of `text`, for those whose [`LANGUAGE`] field has exactly one of these values.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub translations: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Vote,
    Eviction,
    Safety,
}

/// What merged texts are filled in from. `name` is the person's name.
pub type Fields = BTreeMap<String, String>;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub organizer: Id,
    pub member: Id,
    pub change: ChangeKind,
    /// The groups that one who has left was in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ChangeKind {
    Joined,
    NewPhone,
    /// The member is no longer in roster.csv.
    Left,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Recipients {
    /// The organizer's whole roster.
    All,
    /// Sorted and distinct: a member who is listed twice gets one notification.
    Members(Vec<Id>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct PhoneEvent {
    #[serde(deserialize_with = "milliseconds")]
    pub at_ms: u64,
    pub members: Vec<Id>,
    pub state: PhoneState,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PhoneState {
    Offline,
    /// Offline since before the audience keys were delivered.
    Away,
    Online,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    #[serde(deserialize_with = "milliseconds")]
    pub at_ms: u64,
    pub fault: FaultKind,
    #[serde(default)]
    pub relays: Vec<usize>,
    /// Those whose agents are killed or restarted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub organizers: Vec<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    Kill,
    Wipe,
    Rollback,
    /// Crashes, and every packet to or from the relay is lost until it restarts.
    Silence,
    /// The same, and its memory and its unsynced writes are lost.
    #[serde(rename = "power-loss")]
    PowerLoss,
    Restart,
    Pause,
    Resume,
    Partition,
    Heal,
}

impl Workload {
    /// An organizer's members. One who is not in roster.csv has none.
    pub fn roster(&self, organizer: Id) -> &[Id] {
        self.rosters.get(&organizer).map_or(&[], Vec::as_slice)
    }

    pub fn is_enrolled(&self, organizer: Id, member: Id) -> bool {
        self.roster(organizer).binary_search(&member).is_ok()
    }

    /// Everyone that a send names, sorted and distinct, on the roster or not.
    pub fn recipients<'a>(&'a self, send: &'a Send) -> &'a [Id] {
        match &send.to {
            Recipients::All => self.roster(send.organizer),
            Recipients::Members(members) => members,
        }
    }

    /// The recipients that the organizer can reach: those on her roster.
    pub fn audience<'a>(&'a self, send: &'a Send) -> impl Iterator<Item = Id> + 'a {
        let recipients = self.recipients(send).iter().copied();
        recipients.filter(|member| self.is_enrolled(send.organizer, *member))
    }

    pub fn groups_of(&self, organizer: Id, member: Id) -> impl Iterator<Item = &str> {
        let groups = self.groups.get(&organizer).into_iter().flatten();
        (groups.filter(move |(_, members)| members.binary_search(&member).is_ok()))
            .map(|(name, _)| name.as_str())
    }

    /// What a recipient's phone must show. A value is never searched for placeholders itself.
    pub fn text_for(&self, send: &Send, member: Id) -> String {
        let fields = self.fields.get(&(send.organizer, member));
        let hers = fields.and_then(|it| send.translations.get(it.get(LANGUAGE)?));
        let (mut text, mut rest) = (String::new(), hers.unwrap_or(&send.text).as_str());
        while send.merge
            && let Some((before, after)) = rest.split_once("{{")
            && let Some((name, after)) = after.split_once("}}")
        {
            text += before;
            text += &match fields.and_then(|fields| fields.get(name.trim())) {
                Some(value) => value.clone(),
                None if name.trim() == "id" => member.to_string(),
                None => ["{{", name, "}}"].concat(),
            };
            rest = after;
        }
        text + rest
    }

    /// The time of the last event of any kind.
    pub fn last_event_ms(&self) -> u64 {
        let sends = self.sends.iter().map(|send| send.at_ms);
        let phones = self.phone_events.iter().map(|event| event.at_ms);
        let faults = self.faults.iter().map(|fault| fault.at_ms);
        sends.chain(phones).chain(faults).max().unwrap_or(0)
    }
}

pub fn sort_distinct(ids: &mut Vec<Id>) {
    ids.sort_unstable();
    ids.dedup();
}

fn milliseconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let at_ms = f64::deserialize(deserializer)?;
    if !(0.0..=MAX_AT_MS).contains(&at_ms) {
        return Err(de::Error::custom("at_ms must be between 0 and a year"));
    }
    Ok(at_ms.ceil() as u64)
}

impl Serialize for Recipients {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::All => serializer.serialize_str("all"),
            Self::Members(members) => members.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Recipients {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Written out because serde's untagged enums cannot hold 128-bit integers.
        struct Visitor;

        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Recipients;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a list of members or \"all\"")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Recipients, E> {
                match text {
                    "all" => Ok(Recipients::All),
                    _ => Err(E::invalid_value(de::Unexpected::Str(text), &self)),
                }
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, list: A) -> Result<Recipients, A::Error> {
                let mut members = Vec::deserialize(de::value::SeqAccessDeserializer::new(list))?;
                sort_distinct(&mut members);
                Ok(Recipients::Members(members))
            }
        }

        deserializer.deserialize_any(Visitor)
    }
}
