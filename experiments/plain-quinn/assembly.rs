//! One QUIC stream's bytes, put together from chunks in any order and from parity.

use std::ops::Range;

use bytes::Bytes;

use super::kinds::{Fault, LEAST_COST_BYTES};
use super::parity::{self, MOST_GAPS, Part, Parts};

/// Far more than a window of packets could leave, if every other one were lost.
const MOST_OPEN_GAPS: usize = 2048;

#[derive(Default)]
pub struct Assembly {
    /// Up to the furthest byte that has come, with zeros in the gaps.
    bytes: Vec<u8>,
    /// In order.
    gaps: Vec<Range<usize>>,
    /// As the parity says.
    length: usize,
    parts: Parts,
    parts_bytes: usize,
    /// Parity has completed it, and the rest of the stream is only drained.
    is_taken: bool,
}

impl Assembly {
    pub fn held_bytes(&self) -> usize {
        self.bytes.len() + self.parts_bytes
    }

    /// quinn gives each byte once.
    pub fn add_chunk(&mut self, offset: usize, chunk: &[u8]) -> Result<(), Fault> {
        let (known, end) = (self.bytes.len(), offset + chunk.len());
        if self.is_taken {
            return Ok(());
        } else if offset >= known {
            self.gaps.extend((offset > known).then_some(known..offset));
            self.bytes.resize(offset, 0);
            self.bytes.extend_from_slice(chunk);
        } else {
            let at = self.gaps.partition_point(|gap| gap.end <= offset);
            let gap = self
                .gaps
                .get(at)
                .filter(|it| it.start <= offset && end <= it.end);
            let gap = gap.ok_or(Fault::Malformed)?;
            let rest = [gap.start..offset, end..gap.end];
            (self.gaps).splice(at..=at, rest.into_iter().filter(|it| !it.is_empty()));
            self.bytes[offset..end].copy_from_slice(chunk);
        }
        (self.gaps.len() <= MOST_OPEN_GAPS)
            .then_some(())
            .ok_or(Fault::Malformed)
    }

    pub fn add_part(&mut self, part: &Part<'_>) {
        if !self.is_taken && self.parts.insert(part.number, part.bytes.into()).is_none() {
            self.length = part.length as usize;
            self.parts_bytes += part.bytes.len().max(LEAST_COST_BYTES);
        }
    }

    /// The whole stream, the first time that parity can supply what it lacks.
    pub fn take_mended(&mut self) -> Option<Bytes> {
        let known = self.bytes.len();
        if self.parts.is_empty() || self.gaps.len() > MOST_GAPS || self.length < known {
            return None;
        }
        let tail = (known < self.length).then_some(known..self.length);
        let gaps: Vec<_> = self.gaps.iter().cloned().chain(tail).collect();
        parity::mend(&mut self.bytes, self.length, &gaps, &self.parts).then(|| self.take())?
    }

    /// Call it once all of the stream has come. `None` if it was taken already.
    pub fn take(&mut self) -> Option<Bytes> {
        let whole = std::mem::take(self);
        self.is_taken = true;
        (!whole.is_taken).then(|| whole.bytes.into())
    }
}
