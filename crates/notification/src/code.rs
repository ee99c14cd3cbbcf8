//! Codes as people pass them on: read aloud, wrapped by a mail program, quoted, or among other words.
//!
//! A code is a prefix, and then its body and a checksum in base32, which has no letter case. All
//! that is not a letter or a digit is passed over, and the checksum says where the code ends.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use data_encoding::{BASE32_NOPAD, BASE64URL_NOPAD, Encoding};
use lantern_protocol::PublicKey;
use serde::de::DeserializeOwned;

use crate::code_body::{VERSION, WITH_PERSON, body, body_of_version};
use crate::symmetric::hash;
use crate::{Error, Invitation, Leave, Reply};

const INVITATION_PREFIX: &str = "lantern:invitation:";
const REPLY_PREFIX: &str = "lantern:reply:";
const LEAVE_PREFIX: &str = "lantern:leave:";
/// More than any code has after its prefix, and whole blocks of both base32 and base64.
const MAX_SYMBOLS: usize = 200;

/// The digits that base32 lacks are read as the letters that they look like.
static BASE32_AS_TYPED: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = BASE32_NOPAD.specification();
    specification.translate.from = "abcdefghijklmnopqrstuvwxyz018".into();
    specification.translate.to = "ABCDEFGHIJKLMNOPQRSTUVWXYZOIB".into();
    specification.encoding().expect("the alphabet is sound")
});

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Code {
    Invitation(Invitation),
    Reply(Reply),
    Leave(Leave),
}

/// A place in a text where a code begins.
#[derive(Clone, PartialEq, Eq)]
pub struct Found {
    /// The code on one line. Of one that cannot be read, what follows its prefix.
    pub text: String,
    pub code: Result<Code, Error>,
    prefix: &'static str,
}

/// Every code in `text`, in order. The work is linear in the text's length.
pub fn find_codes(text: &str) -> Vec<Found> {
    // Keyboards turn two hyphens, which base64 can hold, into a dash.
    let mut text = text.replace(['\u{2013}', '\u{2014}'], "--");
    // Mail programs escape the colons of a link.
    text = text.replace("%3A", ":").replace("%3a", ":");
    text.retain(|it| it.is_ascii_alphanumeric() || matches!(it, ':' | '-' | '_'));
    let lowercase = text.to_ascii_lowercase();
    let prefixes = [INVITATION_PREFIX, REPLY_PREFIX, LEAVE_PREFIX];
    let starts = prefixes.map(|it| lowercase.match_indices(it).map(move |(at, _)| (at, it)));
    let mut starts = Vec::from_iter(starts.into_iter().flatten());
    starts.sort_unstable();
    let ends = starts.iter().skip(1).map(|it| it.0).chain([text.len()]);
    let found = |(&(start, prefix), end): (&(usize, &'static str), usize)| {
        let rest = &text[start + prefix.len()..end];
        let code = read(prefix, rest);
        let text = match &code {
            Ok(code) => code.to_string(),
            Err(_) => format!("{prefix}{rest:.MAX_SYMBOLS$}"),
        };
        Found { text, code, prefix }
    };
    starts.iter().zip(ends).map(found).collect()
}

fn read(prefix: &str, rest: &str) -> Result<Code, Error> {
    // Invitations on paper outlive a release, and those of 0.1 and 0.2 are in base64.
    let body = checked(&BASE32_AS_TYPED, rest).or_else(|| checked(&BASE64URL_NOPAD, rest));
    match body.as_deref().and_then(<[u8]>::split_first) {
        Some((&VERSION, fields)) => match prefix {
            INVITATION_PREFIX => parse(fields).map(Code::Invitation),
            REPLY_PREFIX => parse(fields).map(Code::Reply),
            _ => parse(fields).map(Code::Leave),
        },
        Some((&WITH_PERSON, fields)) if prefix == INVITATION_PREFIX => {
            let ((terms, person), rest): ((Invitation, _), _) =
                postcard::take_from_bytes(fields).or(Err(Error::DamagedCode))?;
            Ok(Code::Invitation(match rest {
                [] => terms.for_person(person),
                key => terms.for_person(person).with_device(PublicKey(parse(key)?)),
            }))
        }
        Some((&version, _)) => Err(Error::UnknownVersion(version)),
        None => Err(Error::DamagedCode),
    }
}

/// The body at the start of `text` that its checksum follows.
fn checked(encoding: &Encoding, text: &str) -> Option<Vec<u8>> {
    let is_symbol = |it: &u8| encoding.interpret_byte(*it).is_symbol().is_some();
    let mut symbols = Vec::from_iter(text.bytes().filter(is_symbol).take(MAX_SYMBOLS));
    let length = symbols.len() * encoding.bit_width() / 8;
    symbols.resize(MAX_SYMBOLS, b'A');
    let mut bytes = encoding.decode(&symbols).ok()?;
    let is_end = |end: &usize| bytes[*end..].starts_with(&checksum(&bytes[..*end]));
    let end = (1..=length.saturating_sub(4)).find(is_end)?;
    bytes.truncate(end);
    Some(bytes)
}

fn parse<T: DeserializeOwned>(fields: &[u8]) -> Result<T, Error> {
    match postcard::take_from_bytes(fields) {
        Ok((code, [])) => Ok(code),
        _ => Err(Error::DamagedCode),
    }
}

fn checksum(body: &[u8]) -> [u8; 4] {
    hash("checksum", &[body])
}

/// The one code with this prefix. A quoted or broken copy of it does no harm.
fn only(prefix: &'static str, text: &str) -> Result<Code, Error> {
    let found = find_codes(text).into_iter();
    let codes = found.filter(|it| it.prefix == prefix).map(|it| it.code);
    let (sound, broken): (Vec<_>, Vec<_>) = codes.partition(Result::is_ok);
    if sound.iter().any(|it| *it != sound[0]) {
        return Err(Error::SeveralCodes);
    }
    let first = sound.into_iter().chain(broken).next();
    first.unwrap_or(Err(Error::WrongKindOfCode(prefix)))
}

fn invitation_body(invitation: &Invitation) -> Vec<u8> {
    match invitation.person() {
        Some(person) => {
            let mut body = body_of_version(WITH_PERSON, &(invitation, person));
            body.extend(invitation.device().into_iter().flat_map(|key| key.0));
            body
        }
        None => body(invitation),
    }
}

macro_rules! codes {
    ($($kind:ident: $prefix:ident, $body:ident);+) => {
        $(impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut bytes = $body(self);
                bytes.extend(checksum(&bytes));
                write!(f, "{}{}", $prefix, BASE32_NOPAD.encode(&bytes))
            }
        }

        impl FromStr for $kind {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                match only($prefix, text)? {
                    Code::$kind(code) => Ok(code),
                    _ => Err(Error::WrongKindOfCode($prefix)),
                }
            }
        })+

        impl fmt::Display for Code {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self {
                    $(Self::$kind(code) => code.fmt(f),)+
                }
            }
        }
    };
}

codes!(
    Invitation: INVITATION_PREFIX, invitation_body;
    Reply: REPLY_PREFIX, body;
    Leave: LEAVE_PREFIX, body
);
