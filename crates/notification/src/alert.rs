//! What an alert says, and its encoding as one message.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::error::Error;
use crate::fields;
use crate::passing::{Credit, Languages, Passing};
use crate::standing::{Notice, Standing};
use crate::text::{self, MAX_TEXT_BYTES};

/// A long header's times are 48 bits of milliseconds, which lasts until the year 10889.
const TIME_BYTES: usize = 6;
/// A short header's times count from late 2023, and last until 2058.
const EPOCH_MS: u64 = 1_700_000_000_000;
const SHORT_TIME_BYTES: usize = 5;
const ID_BYTES: usize = 8;
/// The most versions that one can [outrank](Content::outranks).
pub const MAX_OUTRANKED: usize = u8::MAX as usize;
pub(crate) const MAX_MESSAGE_BYTES: usize =
    3 + 2 * MAX_OUTRANKED + Standing::MAX_BYTES + 2 * ID_BYTES + 3 * TIME_BYTES + MAX_TEXT_BYTES;

const KINDS: [Kind; 3] = [Kind::Vote, Kind::Eviction, Kind::Safety];
const KIND_BITS: u8 = 0b11;
const EXPIRES: u8 = 1 << 2;
const CORRECTS: u8 = 1 << 3;
const CODING_SHIFT: u32 = 4;
const URGENT: u8 = 1 << 7;
/// A long header has all of [`KIND_BITS`], and a second byte with a notice's number, if any, above the kind.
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

    /// The end of its stem, which the copies that others pass on [carry](Credit::serial).
    pub fn serial(self) -> u16 {
        self.0 as u16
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
    /// In a marked alert, the text for those whom none of its variants is for.
    pub text: String,
    #[serde(default, skip_serializing_if = "Passing::is_own")]
    pub passing: Passing,
}

/// Content that is compressed once, to be shared by the writers of all channels.
#[derive(Clone)]
pub struct Alert {
    id: AlertId,
    message: Arc<Message>,
    /// For a merged text, what each recipient's fields are padded to. Otherwise zero.
    pub(crate) field_bytes: usize,
}

struct Message {
    /// All that comes before the text, but for the number of its coding.
    header: Vec<u8>,
    text: Vec<u8>,
    part: text::Part,
    coded: OnceLock<Vec<u8>>,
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
        let (text, part) = match &content.passing {
            Passing::Marked(languages) => (languages.join(text), text::Part::Marked),
            _ => (text.into(), text::Part::Text),
        };
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::TextTooLong(text.len()));
        }
        let header = content
            .short_header()
            .map_or_else(|| content.long_header(), Ok)?;
        Ok(Self {
            id: content.id,
            message: Arc::new(Message {
                header,
                text,
                part,
                coded: Default::default(),
            }),
            field_bytes,
        })
    }

    pub fn id(&self) -> AlertId {
        self.id
    }

    pub(crate) fn message(&self) -> &[u8] {
        self.message.coded.get_or_init(|| {
            let (coding, text) = text::compress(&self.message.text, self.message.part);
            let mut message = [&self.message.header[..], &text].concat();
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
    /// A revision that ends in this byte may have had another, so it tells no two versions apart.
    pub const UNTAGGED: u8 = 0;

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
            passing: Passing::Own,
        }
    }

    /// A notice for the person called `name`.
    pub fn notice(id: AlertId, notice: Notice, sent_ms: u64, name: impl Into<String>) -> Self {
        Self {
            notice: Some(notice),
            ..Self::new(id, Kind::Vote, sent_ms, name)
        }
    }

    /// That of an alert which needs nothing rare.
    fn short_header(&self) -> Option<Vec<u8>> {
        let is_usual = self.notice.is_none()
            && self.standing.is_none()
            && self.tags().is_empty()
            && self.corrects.is_none_or(|it| it.stem() == self.id.stem());
        let mut header = is_usual.then(|| vec![self.flags() | self.kind as u8])?;
        header.extend(self.id.0.to_be_bytes());
        put(&mut header, self.revision?, TIME_BYTES).ok()?;
        for time_ms in [self.sent_ms].into_iter().chain(self.expires_ms) {
            put(
                &mut header,
                time_ms.checked_sub(EPOCH_MS)?,
                SHORT_TIME_BYTES,
            )
            .ok()?;
        }
        header.extend(self.corrects.iter().flat_map(|it| it.tag().to_be_bytes()));
        Some(header)
    }

    /// Its credit, if it is passed on, and then the versions that it outranks.
    fn tags(&self) -> Vec<u16> {
        let credit = match self.passing {
            Passing::PassedOn(credit) => Some(credit.tags(self.id)),
            _ => None,
        };
        let outranks = (self.outranks.iter().copied()).filter(|it| *it != self.id.tag());
        let most = usize::from(self.standing.is_none()) * MAX_OUTRANKED;
        Vec::from_iter(credit.into_iter().flatten().chain(outranks).take(most))
    }

    fn long_header(&self) -> Result<Vec<u8>, Error> {
        let outranks = self.tags();
        let more = u8::from(!outranks.is_empty()) * OUTRANKS
            + u8::from(self.standing.is_some()) * HAS_STANDING
            + u8::from(self.standing.is_some_and(|it| it.mark_key.is_some())) * HAS_MARK_KEY
            + u8::from(self.revision.is_some()) * HAS_REVISION
            + self.notice.map_or(0, |it| (it as u8) << NOTICE_SHIFT);
        let mut header = vec![self.flags() | KIND_BITS, more | self.kind as u8];
        header.extend(self.standing.into_iter().flat_map(Standing::encode));
        if !outranks.is_empty() {
            header.push(outranks.len() as u8);
            header.extend(outranks.iter().flat_map(|it| it.to_be_bytes()));
        }
        header.extend(self.id.0.to_be_bytes());
        for number in [Some(self.sent_ms), self.revision, self.expires_ms]
            .iter()
            .flatten()
        {
            put(&mut header, *number, TIME_BYTES)?;
        }
        header.extend(self.corrects.iter().flat_map(|it| it.0.to_be_bytes()));
        Ok(header)
    }

    fn flags(&self) -> u8 {
        u8::from(self.urgent) * URGENT
            + u8::from(self.expires_ms.is_some()) * EXPIRES
            + u8::from(self.corrects.is_some()) * CORRECTS
    }

    /// `fields` is what came with the reader's own record, if the text is merged.
    pub(crate) fn decode(message: &[u8], fields: Option<&[u8]>) -> Option<Self> {
        let (&flags, mut rest) = message.split_first()?;
        let Some(&kind) = KINDS.get(usize::from(flags & KIND_BITS)) else {
            return Self::decode_long(message, fields);
        };
        let id = AlertId(take(&mut rest, ID_BYTES)?);
        let revision = Some(take(&mut rest, TIME_BYTES)?);
        let sent_ms = EPOCH_MS + take(&mut rest, SHORT_TIME_BYTES)?;
        let expires = take_if(flags & EXPIRES, &mut rest, SHORT_TIME_BYTES)?;
        let corrects = take_if(flags & CORRECTS, &mut rest, size_of::<u16>())?;
        let header = Self {
            urgent: flags & URGENT != 0,
            revision,
            expires_ms: expires.map(|it| EPOCH_MS + it),
            corrects: corrects.map(|tag| id.version(tag as u16)),
            ..Self::new(id, kind, sent_ms, "")
        };
        header.with_coded_text(flags, rest, fields)
    }

    /// Formats 1 to 3 have only the long header, and may leave out its second byte.
    pub(crate) fn decode_long(message: &[u8], fields: Option<&[u8]>) -> Option<Self> {
        let (&flags, mut rest) = message.split_first()?;
        let more = match flags & KIND_BITS {
            KIND_BITS => *rest.split_off_first()?,
            kind => kind,
        };
        let kind = *KINDS.get(usize::from(more & KIND_BITS))?;
        let notice = match (more & !(HAS_STANDING | HAS_REVISION | HAS_MARK_KEY)) >> NOTICE_SHIFT {
            0 => None,
            number => Some(*Notice::ALL.get(usize::from(number) - 1)?),
        };
        let (standing, mut outranks) = match more & (HAS_STANDING | OUTRANKS) {
            0 => (None, Vec::new()),
            OUTRANKS => (None, take_tags(&mut rest)?),
            _ => (
                Some(Standing::take(&mut rest, more & HAS_MARK_KEY != 0)?),
                Vec::new(),
            ),
        };
        let id = AlertId(take(&mut rest, ID_BYTES)?);
        let header = Self {
            passing: Credit::take(&mut outranks, id).map_or(Passing::Own, Passing::PassedOn),
            kind,
            urgent: flags & URGENT != 0,
            notice,
            standing,
            outranks,
            id,
            sent_ms: take(&mut rest, TIME_BYTES)?,
            revision: take_if(more & HAS_REVISION, &mut rest, TIME_BYTES)?,
            expires_ms: take_if(flags & EXPIRES, &mut rest, TIME_BYTES)?,
            corrects: take_if(flags & CORRECTS, &mut rest, ID_BYTES)?.map(AlertId),
            text: String::new(),
        };
        header.with_coded_text(flags, rest, fields)
    }

    fn with_coded_text(mut self, flags: u8, coded: &[u8], fields: Option<&[u8]>) -> Option<Self> {
        let coding = (flags & !URGENT) >> CODING_SHIFT;
        if let Some(coding) = text::unmarked(coding) {
            (self.passing.is_own() && self.notice.is_none() && fields.is_none()).then_some(())?;
            let (text, languages) = Languages::split(&text::decompress(coding, coded)?)?;
            (self.text, self.passing) = (text, Passing::Marked(languages));
            return Some(self);
        }
        let mut text = text::decompress(coding, coded)?;
        if let Some(fields) = fields {
            text = fields::fill(&text, fields)?;
        }
        self.text = String::from_utf8(text).ok()?;
        Some(self)
    }
}

fn put(header: &mut Vec<u8>, number: u64, bytes: usize) -> Result<(), Error> {
    if number >> (8 * bytes) != 0 {
        return Err(Error::TimeOutOfRange);
    }
    header.extend(&number.to_be_bytes()[8 - bytes..]);
    Ok(())
}

fn take(rest: &mut &[u8], bytes: usize) -> Option<u64> {
    let bytes = rest.split_off(..bytes)?.iter();
    Some(bytes.fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

/// The outer `None` means that the header is cut short.
fn take_if(flag: u8, rest: &mut &[u8], bytes: usize) -> Option<Option<u64>> {
    match flag {
        0 => Some(None),
        _ => take(rest, bytes).map(Some),
    }
}

fn take_tags(bytes: &mut &[u8]) -> Option<Vec<u16>> {
    let count = usize::from(*bytes.split_off_first()?);
    let tags = bytes.split_off(..2 * count)?.as_chunks().0;
    Some(tags.iter().copied().map(u16::from_be_bytes).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_is_short_unless_it_needs_something_rare() {
        let id = AlertId(0xfedc_ba98_7654_3210);
        let last_ms = EPOCH_MS + (1 << 40) - 1;
        type Change<'a> = &'a dyn Fn(&mut Content);
        let changes: [(usize, Change); 9] = [
            (20, &|it| it.urgent = true),
            (20, &|it| it.sent_ms = last_ms),
            (27, &|it| {
                (it.expires_ms, it.corrects) = (Some(last_ms), Some(id.version(7)))
            }),
            (22, &|it| it.sent_ms = EPOCH_MS - 1),
            (28, &|it| it.expires_ms = Some(last_ms + 1)),
            (30, &|it| it.corrects = Some(AlertId(7))),
            (25, &|it| it.outranks = vec![7]),
            (22, &|it| it.notice = Some(Notice::Removed)),
            (16, &|it| it.revision = None),
        ];
        for (bytes, change) in changes {
            for kind in KINDS {
                let mut content = Content::new(id, kind, EPOCH_MS, "");
                content.revision = Some((1 << 48) - 1);
                change(&mut content);
                let alert = Alert::new(content.clone()).unwrap();
                let header = &alert.message.header;
                assert_eq!(header.len(), bytes, "{content:?}");
                assert_eq!(Content::decode(header, None), Some(content));
                assert!((0..bytes).all(|end| Content::decode(&header[..end], None).is_none()));
            }
        }
    }
}
