//! A question on its way to a front, and whether to leave it for another.
//!
//! An upload that is late may have a bad front or a full link, and only in the first case is another any use. So she
//! looks at a line to another replica. What that has lost against the quickest round trip is its lag, and a lag within
//! [`PROMPT_MS`] shows room on her link. A line with more crawls. The front's word that the upload moves makes
//! her stricter about that, but cannot hold her by itself.

use lantern_subscription::frames::SharingNumber;

use super::doubts::MAY_BE_FAULTY;
use super::patience::{HELD_MS, PATIENT_MS, PROMPT_MS};
use crate::transport::Request;

/// On a link that an upload fills, a handshake takes at least as long as so many of its bytes: it has
/// its own, and each of its round trips waits behind a packet or two.
const PROBE_BYTES: u64 = 8000;
/// An upload is overdue once it would have crossed 1 Mbit/s.
const BYTES_A_MS: u64 = 125;

pub(super) struct Upload {
    pub sharing: SharingNumber,
    bytes: usize,
    pub began_ms: u64,
    /// How often the front has said that it moves.
    moves: usize,
    /// When it last did, or else when the upload began.
    moved_ms: u64,
    pub is_overdue: bool,
}

/// What her line to another replica has shown.
pub(super) struct Probe {
    pub lag_ms: u64,
    /// Of all such lines. One of them may have slipped through a full link.
    pub worst_lag_ms: u64,
    /// A handshake has begun and never ended, as on a link that drops most of its packets.
    pub is_lossy: bool,
}

/// How long so many bytes of a question get before she looks elsewhere.
pub(super) fn allowed_ms(bytes: usize) -> u64 {
    bytes as u64 / BYTES_A_MS
}

impl Upload {
    pub fn new(sharing: SharingNumber, bytes: usize, now_ms: u64) -> Self {
        Self {
            sharing,
            bytes,
            began_ms: now_ms,
            moves: 0,
            moved_ms: now_ms,
            is_overdue: false,
        }
    }

    /// Returns whether that can be true. An honest front says it once for each piece at most.
    pub fn note_move(&mut self, now_ms: u64) -> bool {
        let is_possible = self.moves < self.bytes / Request::PIECE_BYTES;
        if is_possible {
            (self.moves, self.moved_ms) = (self.moves + 1, now_ms);
        }
        is_possible
    }

    /// When she hangs up, whatever her link shows. Most of it may have arrived behind one lost packet.
    pub fn hangs_ms(&self) -> u64 {
        self.moved_ms + HELD_MS
    }

    /// From when she would leave it for that line. Once she has `left` as many in a row as can be faulty, her link
    /// is to blame.
    pub fn yields_ms(&self, probe: Probe, left: usize) -> Option<u64> {
        let (is_prompt, is_link) = (probe.lag_ms <= PROMPT_MS, left >= MAY_BE_FAULTY);
        let (began_ms, moved_ms) = (self.began_ms, self.moved_ms);
        // TCP may wait as long again, although the link has cleared.
        let cleared_ms = is_prompt.then_some(moved_ms + PATIENT_MS / 2);
        if !self.is_overdue {
            return None;
        } else if is_link || probe.is_lossy && !is_prompt {
            return cleared_ms;
        } else if self.moves == 0 {
            // A link on which that line lagged needs longer for the first piece.
            return Some(began_ms + if is_prompt { 0 } else { 4 * probe.lag_ms });
        }
        // If it has stopped, the lag may be from when it filled the link, or from a cut.
        let step_ms = ((moved_ms - began_ms) / self.moves as u64).max(PROMPT_MS);
        let stopped_ms = (!probe.is_lossy).then_some(moved_ms + 2 * step_ms);
        // It has had less than all its bytes so far, which bounds the rate of a link that it fills.
        let outrun_ms = probe.worst_lag_ms.min(PROMPT_MS) * self.bytes as u64 / PROBE_BYTES;
        let outrun_ms = is_prompt.then_some(began_ms + outrun_ms);
        [cleared_ms, stopped_ms, outrun_ms]
            .into_iter()
            .flatten()
            .min()
    }
}
