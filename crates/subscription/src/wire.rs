//! The framing that phones, fronts and partners share: a byte for the kind, three for the body's length, and
//! the body. Numbers are big-endian, and a list starts with one byte that counts it.

use std::ops::Range;

use bytes::{Buf, Bytes};

/// The kind and the length.
pub const HEAD_BYTES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a subscription's frame is malformed")]
pub struct Malformed;

/// The whole length of the frame that starts here, once its head has come. The caller must bound it.
pub fn framed_bytes(start: &[u8]) -> Option<usize> {
    let [_, high, middle, low] = *start.first_chunk()?;
    Some(HEAD_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize)
}

pub trait Frame: Sized {
    /// Appends the body, and returns the kind.
    fn put(&self, out: &mut Vec<u8>) -> u8;
    fn take(kind: u8, body: &mut Bytes) -> Result<Self, Malformed>;

    fn append_to(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; HEAD_BYTES]);
        let kind = self.put(out);
        let [_, high, middle, low] = ((out.len() - start - HEAD_BYTES) as u32).to_be_bytes();
        out[start..][..HEAD_BYTES].copy_from_slice(&[kind, high, middle, low]);
    }

    /// A guess at the body's length, so that a long one is not moved while it is written.
    fn body_bytes(&self) -> usize {
        124
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEAD_BYTES + self.body_bytes());
        self.append_to(&mut out);
        out
    }

    /// Decodes exactly one frame, with its head.
    fn decode(mut frame: Bytes) -> Result<Self, Malformed> {
        if framed_bytes(&frame) != Some(frame.len()) {
            return Err(Malformed);
        }
        let kind = frame[0];
        frame.advance(HEAD_BYTES);
        let decoded = Self::take(kind, &mut frame)?;
        frame.is_empty().then_some(decoded).ok_or(Malformed)
    }
}

/// A part of a frame's body.
pub(crate) trait Field: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn take(body: &mut Bytes) -> Result<Self, Malformed>;
}

/// Appends the fields in order, and has the value `$result`.
macro_rules! put {
    ($out:ident, $result:expr, $($field:expr),*) => {{
        $($field.put($out);)*
        $result
    }};
}

/// Builds a struct or a variant from its fields, in the order given.
macro_rules! take {
    ($body:ident, $($name:ident)::+ { $($field:ident),* }) => {
        $($name)::+ { $($field: $crate::wire::Field::take($body)?),* }
    };
}

macro_rules! fields {
    ($name:ident { $($field:ident),* }) => {
        impl Field for $name {
            fn put(&self, out: &mut Vec<u8>) {
                $(Field::put(&self.$field, out);)*
            }

            fn take(body: &mut Bytes) -> Result<Self, Malformed> {
                Ok($crate::wire::take!(body, Self { $($field),* }))
            }
        }
    };
}

macro_rules! wrappers {
    ($($name:ident),*) => {$(
        impl Field for $name {
            fn put(&self, out: &mut Vec<u8>) {
                self.0.put(out);
            }

            fn take(body: &mut Bytes) -> Result<Self, Malformed> {
                Field::take(body).map(Self)
            }
        }
    )*};
}

pub(crate) use {fields, put, take, wrappers};

macro_rules! numbers {
    ($($name:ident),*) => {$(
        impl Field for $name {
            fn put(&self, out: &mut Vec<u8>) {
                self.to_be_bytes().put(out);
            }

            fn take(body: &mut Bytes) -> Result<Self, Malformed> {
                Field::take(body).map(Self::from_be_bytes)
            }
        }
    )*};
}

numbers!(u8, u16, u32, u64);

impl<const N: usize> Field for [u8; N] {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        let bytes = *body.first_chunk().ok_or(Malformed)?;
        body.advance(N);
        Ok(bytes)
    }
}

/// All that is left of the body.
impl Field for Bytes {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(std::mem::take(body))
    }
}

/// Bytes that other fields follow start with four that count them.
pub(crate) fn put_counted(bytes: &[u8], out: &mut Vec<u8>) {
    (bytes.len() as u32).put(out);
    out.extend_from_slice(bytes);
}

pub(crate) fn take_counted(body: &mut Bytes) -> Result<Bytes, Malformed> {
    let length = u32::take(body)? as usize;
    let bytes = (length <= body.len()).then(|| body.split_to(length));
    bytes.ok_or(Malformed)
}

impl Field for bool {
    fn put(&self, out: &mut Vec<u8>) {
        out.push((*self).into());
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        match u8::take(body)? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed),
        }
    }
}

impl<T: Field> Field for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|it| it.put(out));
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        bool::take(body)?.then(|| T::take(body)).transpose()
    }
}

impl<T: Field> Field for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(u8::try_from(self.len()).expect("no list has over 255 items"));
        self.iter().for_each(|it| it.put(out));
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        (0..u8::take(body)?).map(|_| T::take(body)).collect()
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Ok((A::take(body)?, B::take(body)?))
    }
}

impl Field for Range<u64> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.start, self.end).put(out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        let (start, end) = Field::take(body)?;
        (start <= end).then_some(start..end).ok_or(Malformed)
    }
}
