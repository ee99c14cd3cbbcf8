//! The two kinds of subscription, and what each takes of a relay.

use std::num::NonZeroU32;

use bytes::Bytes;
use lantern_protocol::{Directory, Settings, egress};
use lantern_subscription::encrypted::{self, Cost, QuestionId, SLOT_COUNTS};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, ToPartner};
use lantern_subscription::{SLOTS, Sealed, Terms, answer_bytes};

#[derive(Clone, Copy)]
pub(super) enum Kind {
    Light { answer_bytes: usize },
    Encrypted(Asked),
}

#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub question: QuestionId,
    pub slots: u8,
    pub bytes: usize,
}

/// What a reading needs to know of its kind, in few bytes.
#[derive(Clone, Copy)]
pub(super) struct Form {
    /// `None` if it is encrypted.
    pub answer_bytes: Option<NonZeroU32>,
    units: u8,
}

impl Form {
    pub fn is_encrypted(self) -> bool {
        self.answer_bytes.is_none()
    }

    /// Of one page of a fetch. An encrypted one counts half, since in a crowd it mostly waits with no answer.
    pub fn weight(self) -> usize {
        usize::from(self.units) * if self.is_encrypted() { 1 } else { 2 }
    }
}

impl Kind {
    /// Under a layout with these settings.
    pub fn of(question: Option<(QuestionId, u8)>, settings: &Settings) -> Result<Self, Trouble> {
        let Some((question, slots)) = question else {
            let answer_bytes = answer_bytes(settings);
            return Ok(Self::Light { answer_bytes });
        };
        let each = encrypted::Asked::slot_bytes(settings.pace)
            .filter(|_| SLOT_COUNTS.contains(&slots.into()));
        Ok(Self::Encrypted(Asked {
            question,
            slots,
            bytes: usize::from(slots) * each.ok_or(Trouble::Invalid)?,
        }))
    }

    pub fn asked(&self) -> Option<&Asked> {
        match self {
            Self::Light { .. } => None,
            Self::Encrypted(asked) => Some(asked),
        }
    }

    pub fn form(&self) -> Form {
        let answer_bytes = match self {
            Self::Light { answer_bytes } => NonZeroU32::new(*answer_bytes as u32),
            Self::Encrypted(_) => None,
        };
        let units = self.units() as u8;
        Form {
            answer_bytes,
            units,
        }
    }

    /// What it counts for in the limits on subscriptions and on fetched answers: one for each pair of slots.
    pub fn units(&self) -> usize {
        self.asked().map_or(1, |it| usize::from(it.slots) / SLOTS)
    }

    /// What each new page takes of a relay's uplink, if it is a partner in as many as it is the front of.
    pub fn wire_bytes(&self, directory: &Directory, shares: usize) -> usize {
        match self {
            Self::Light { answer_bytes } => shares * egress::with_packets(*answer_bytes),
            Self::Encrypted(asked) => Cost::wire_bytes(directory, asked.slots.into()),
        }
    }

    /// What gives a replica its share. `None` for a long share that has gone, since the front keeps none.
    pub fn open(
        &self,
        share: ShareId,
        terms: Terms,
        sealed: Option<Sealed>,
        bytes: Option<Bytes>,
    ) -> Option<ToPartner> {
        Some(match *self {
            Self::Light { .. } => ToPartner::Open {
                share,
                terms,
                sealed: sealed?,
            },
            Self::Encrypted(Asked {
                question, slots, ..
            }) => ToPartner::OpenQuestion {
                share,
                terms,
                question,
                slots,
                seed: sealed,
                bytes,
            },
        })
    }
}
