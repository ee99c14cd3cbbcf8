//! What an alert says, and its encoding as one message.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::error::Error;
use crate::fields;
use crate::layout::Layout;
use crate::room::Packing;
use crate::spacing::Spacing;
use crate::standing::{Notice, Standing};
use crate::text::{self, MAX_TEXT_BYTES};

/// Times travel as 48 bits of milliseconds, which lasts until the year 10889.
const TIME_BYTES: usize = 6;
const ID_BYTES: usize = 8;
/// The most versions that one can [outrank](Content::outranks).
pub const MAX_OUTRANKED: usize = u8::MAX as usize;
pub(crate) const MAX_MESSAGE_BYTES: usize =
    3 + 2 * MAX_OUTRANKED + Standing::MAX_BYTES + 2 * ID_BYTES + 3 * TIME_BYTES + MAX_TEXT_BYTES;

const KIND_BITS: u8 = 0b11;
const EXPIRES: u8 = 1 << 2;
const CORRECTS: u8 = 1 << 3;
const CODING_SHIFT: u32 = 4;
const URGENT: u8 = 1 << 7;
/// With all of [`KIND_BITS`], a second byte follows. It has a notice's number, if any, above the kind.
const NOTICE_SHIFT: u32 = 2;
/// In that byte.
const HAS_STANDING: u8 = 1 << 7;
const HAS_REVISION: u8 = 1 << 6;
/// Only with a standing.
const HAS_MARK_KEY: u8 = 1 << 5;
/// Only without one.
const OUTRANKS: u8 = HAS_MARK_KEY;
const STEM_BITS: u32 = 48;

/// Names a version of an alert among one organizer's. Members see it, so no part of it may be a running count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AlertId(pub u64);

impl AlertId {
    /// The alert's own id, which all its edits and corrections keep.
    pub fn stem(self) -> u64 {
        self.0 & ((1 << STEM_BITS) - 1)
    }

    /// What tells it from the other versions.
    pub fn tag(self) -> u16 {
        (self.0 >> STEM_BITS) as u16
    }

    /// The id of another version of the same alert.
    pub fn version(self, tag: u16) -> Self {
        Self(u64::from(tag) << STEM_BITS | self.stem())
    }
}

impl fmt::Display for AlertId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for AlertId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// As hexadecimal text, since JavaScript rounds 64-bit numbers.
impl Serialize for AlertId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for AlertId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map_err(de::Error::custom)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Vote = 0,
    Eviction = 1,
    Safety = 2,
}

/// Everything that the organizer's proof vouches for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub id: AlertId,
    pub kind: Kind,
    pub urgent: bool,
    /// If set, this is no alert, and its kind means nothing.
    pub notice: Option<Notice>,
    /// Of a notice about a pair that was on the roster in release 0.6.0 or later.
    pub standing: Option<Standing>,
    /// When the agent began to send it, which for a late alert is after it was due.
    pub sent_ms: u64,
    /// Of the versions whose ids have one [stem](AlertId::stem), that with the highest is right. It counts
    /// milliseconds from a secret base, so it is no time. Without one, `sent_ms` stands for it.
    pub revision: Option<u64>,
    /// The [tags](AlertId::tag) of earlier corrections that come before this one whatever their revisions.
    /// A restored agent that is handed one again takes it for new. A notice has none.
    pub outranks: Vec<u16>,
    pub expires_ms: Option<u64>,
    /// The earlier alert that this one corrects. In a notice from release 0.5.0 it is a token, which
    /// is the same for all of one person's enrolments on this phone.
    pub corrects: Option<AlertId>,
    pub text: String,
}

/// Content that is compressed once, to be shared by the packers of all buckets.
#[derive(Clone)]
pub struct Alert {
    id: AlertId,
    pub(crate) sent_ms: u64,
    message: Arc<Message>,
    /// For a merged text, what each recipient's fields are padded to. Otherwise zero.
    pub(crate) field_bytes: usize,
}

struct Message {
    /// All that comes before the text, but for the number of its coding.
    header: Vec<u8>,
    text: Vec<u8>,
    /// For formats 2 and 3, which have different codings.
    coded: [OnceLock<Vec<u8>>; 2],
}

impl Alert {
    pub fn new(content: Content) -> Result<Self, Error> {
        Self::with_text(&content, content.text.as_bytes(), 0)
    }

    /// As `content`, but with `text` for its text.
    pub(crate) fn with_text(
        content: &Content,
        text: &[u8],
        field_bytes: usize,
    ) -> Result<Self, Error> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::TextTooLong(text.len()));
        }
        let urgent = u8::from(content.urgent) * URGENT;
        let mut message = vec![urgent | content.kind as u8];
        let most = usize::from(content.standing.is_none()) * MAX_OUTRANKED;
        let outranks = &content.outranks[..content.outranks.len().min(most)];
        let more = u8::from(!outranks.is_empty()) * OUTRANKS
            + u8::from(content.standing.is_some()) * HAS_STANDING
            + u8::from(content.standing.is_some_and(|it| it.mark_key.is_some())) * HAS_MARK_KEY
            + u8::from(content.revision.is_some()) * HAS_REVISION
            + content.notice.map_or(0, |it| (it as u8) << NOTICE_SHIFT);
        if more != 0 {
            message[0] |= KIND_BITS;
            message.push(more | content.kind as u8);
        }
        message.extend(content.standing.into_iter().flat_map(Standing::encode));
        if !outranks.is_empty() {
            message.push(outranks.len() as u8);
            message.extend(outranks.iter().flat_map(|it| it.to_be_bytes()));
        }
        message.extend(content.id.0.to_be_bytes());
        put_time(&mut message, content.sent_ms)?;
        if let Some(revision) = content.revision {
            put_time(&mut message, revision)?;
        }
        if let Some(expires_ms) = content.expires_ms {
            message[0] |= EXPIRES;
            put_time(&mut message, expires_ms)?;
        }
        if let Some(corrected) = content.corrects {
            message[0] |= CORRECTS;
            message.extend(corrected.0.to_be_bytes());
        }
        Ok(Self {
            id: content.id,
            sent_ms: content.sent_ms,
            message: Arc::new(Message {
                header: message,
                text: text.into(),
                coded: Default::default(),
            }),
            field_bytes,
        })
    }

    pub fn id(&self) -> AlertId {
        self.id
    }

    /// About how many columns the alert takes in a bucket that holds `recipients` of its recipients.
    pub fn estimated_columns(&self, recipients: usize, layout: Layout) -> usize {
        let packing = Packing::new(layout, self.field_bytes, true);
        packing.columns(packing.whole(self.message(layout).len()), 0, recipients)
    }

    /// The same with what is sent again at this spacing, for so many records that show the alert and
    /// so many that follow a cohort's. It errs on the high side.
    pub fn spaced_columns(
        &self,
        (showing, following): (usize, usize),
        layout: Layout,
        spacing: Spacing,
    ) -> usize {
        let packing = Packing::new(layout, self.field_bytes, true).spaced(spacing);
        let mut whole = packing.whole(self.message(layout).len());
        let shared = showing.min(following).min(1);
        whole.extra |= shared > 0;
        packing.spaced_columns(whole, shared, showing + following - shared, following > 0)
    }

    pub(crate) fn message(&self, layout: Layout) -> &[u8] {
        let Message {
            header,
            text,
            coded,
        } = &*self.message;
        coded[usize::from(layout.has_bundles())].get_or_init(|| {
            let (coding, text) = text::compress(text, layout.format);
            let mut message = [&header[..], &text].concat();
            message[0] |= coding << CODING_SHIFT;
            message
        })
    }

    /// The same for all its clones, and for no other alert that is alive.
    pub(crate) fn address(&self) -> usize {
        Arc::as_ptr(&self.message).addr()
    }
}

impl fmt::Debug for Alert {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Alert {}", self.id)
    }
}

impl Content {
    /// An alert that is not urgent, never expires and corrects nothing.
    pub fn new(id: AlertId, kind: Kind, sent_ms: u64, text: impl Into<String>) -> Self {
        Self {
            id,
            kind,
            urgent: false,
            notice: None,
            standing: None,
            sent_ms,
            revision: None,
            outranks: Vec::new(),
            expires_ms: None,
            corrects: None,
            text: text.into(),
        }
    }

    /// A notice for the person called `name`.
    pub fn notice(id: AlertId, notice: Notice, sent_ms: u64, name: impl Into<String>) -> Self {
        Self {
            notice: Some(notice),
            ..Self::new(id, Kind::Vote, sent_ms, name)
        }
    }

    /// `fields` is what came with the reader's own record, if the text is merged.
    pub(crate) fn decode(message: &[u8], fields: Option<&[u8]>) -> Option<Self> {
        let (&flags, mut rest) = message.split_first()?;
        let more = match flags & KIND_BITS {
            KIND_BITS => *rest.split_off_first()?,
            kind => kind,
        };
        let kind = [Kind::Vote, Kind::Eviction, Kind::Safety];
        let kind = *kind.get(usize::from(more & KIND_BITS))?;
        let notice = match (more & !(HAS_STANDING | HAS_REVISION | HAS_MARK_KEY)) >> NOTICE_SHIFT {
            0 => None,
            number => Some(*Notice::ALL.get(usize::from(number) - 1)?),
        };
        let (standing, outranks) = match more & (HAS_STANDING | OUTRANKS) {
            0 => (None, Vec::new()),
            OUTRANKS => (None, take_tags(&mut rest)?),
            _ => (
                Some(Standing::take(&mut rest, more & HAS_MARK_KEY != 0)?),
                Vec::new(),
            ),
        };
        let mut number = |present: bool, bytes: usize| match present {
            true => Some(Some(big_endian(rest.split_off(..bytes)?))),
            false => Some(None),
        };
        let id = AlertId(number(true, ID_BYTES)??);
        let sent_ms = number(true, TIME_BYTES)??;
        let revision = number(more & HAS_REVISION != 0, TIME_BYTES)?;
        let expires_ms = number(flags & EXPIRES != 0, TIME_BYTES)?;
        let corrects = number(flags & CORRECTS != 0, ID_BYTES)?.map(AlertId);
        let mut text = text::decompress((flags & !URGENT) >> CODING_SHIFT, rest)?;
        if let Some(fields) = fields {
            text = fields::fill(&text, fields)?;
        }
        Some(Self {
            id,
            kind,
            urgent: flags & URGENT != 0,
            notice,
            standing,
            sent_ms,
            revision,
            outranks,
            expires_ms,
            corrects,
            text: String::from_utf8(text).ok()?,
        })
    }
}

fn put_time(message: &mut Vec<u8>, time_ms: u64) -> Result<(), Error> {
    if time_ms >> (8 * TIME_BYTES) != 0 {
        return Err(Error::TimeOutOfRange);
    }
    message.extend(&time_ms.to_be_bytes()[8 - TIME_BYTES..]);
    Ok(())
}

fn take_tags(bytes: &mut &[u8]) -> Option<Vec<u16>> {
    let count = usize::from(*bytes.split_off_first()?);
    let tags = bytes.split_off(..2 * count)?.as_chunks().0;
    Some(tags.iter().copied().map(u16::from_be_bytes).collect())
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes
        .iter()
        .fold(0, |value, &byte| value << 8 | u64::from(byte))
}
