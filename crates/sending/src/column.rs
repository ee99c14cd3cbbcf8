//! One signed column, and what has become of each copy of it.
//!
//! | A copy is | When | Next |
//! | --- | --- | --- |
//! | ready | No relay can have seen it | Offered, or withdrawn |
//! | withdrawn | It is stale, or is to be packed afresh | Out of the handoff, and only then back to the packer |
//! | offered | Its round has no receipt yet | One of the two below |
//! | saved | A receipt has its hash | The column leaves the table |
//! | unknown | A receipt has gone past its round in any other way | Back to the packer |
//!
//! **Bytes that a relay may have seen are never offered again.** Otherwise a leader could lose a page
//! on purpose, and know the columns that come back for real ones.

use bytes::Bytes;
use lantern_notification::{AlertId, PackedColumn, PackedId, Packer, Role};
use lantern_protocol::Round;

use crate::rank::Rank;

pub(crate) struct Column {
    pub alerts: Vec<AlertId>,
    pub rank: Rank,
    pub role: Role,
    /// The send time of its oldest alert.
    since_ms: u64,
    /// It was packed from all that there was, so later work may fit in too.
    pub has_room: bool,
    /// Oldest first, and never none. Other columns refer only to the first.
    pub copies: Vec<Salted>,
    /// How many copies have met an unknown fate.
    pub losses: u8,
}

pub(crate) struct Salted {
    pub id: PackedId,
    pub bytes: Bytes,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    Ready,
    Withdrawn,
    /// As withdrawn, but a relay may have it: it was offered by a wrong clock, or from a snapshot of this process.
    Spoilt,
    Offered(Offer),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Offer {
    pub round: Round,
    /// When its round is taken for lost, if there is still no receipt.
    pub overdue_ms: u64,
}

impl Salted {
    pub fn new((id, column): (PackedId, Vec<u8>)) -> Self {
        Self {
            id,
            bytes: column.into(),
            state: State::Ready,
        }
    }

    pub fn offer(&self) -> Option<Offer> {
        match self.state {
            State::Offered(offer) => Some(offer),
            _ => None,
        }
    }

    pub fn is_leaving(&self) -> bool {
        matches!(self.state, State::Withdrawn | State::Spoilt)
    }
}

impl Column {
    pub fn new(packed: PackedColumn, has_room: bool) -> Self {
        let rank = Rank::of(packed.role, packed.priority);
        Self {
            rank,
            role: packed.role,
            since_ms: packed.since_ms,
            has_room: has_room && rank != Rank::Key,
            alerts: packed.alerts,
            copies: vec![Salted::new((packed.id, packed.column))],
            losses: 0,
        }
    }

    pub fn id(&self) -> PackedId {
        self.copies[0].id
    }

    /// The copy to offer next.
    pub fn ready(&self) -> Option<&Salted> {
        self.copies.iter().find(|it| it.state == State::Ready)
    }

    /// Those that have no receipt yet.
    pub fn offers(&self) -> impl Iterator<Item = Offer> {
        self.copies.iter().filter_map(Salted::offer)
    }

    pub fn is_offered(&self) -> bool {
        self.offers().next().is_some()
    }

    pub fn overdue_ms(&self) -> Option<u64> {
        self.offers().map(|it| it.overdue_ms).max()
    }

    /// Express columns go oldest first, so that none can tell by its wait of one that was sent later.
    pub fn order(&self) -> (Rank, Option<u64>) {
        let is_express = self.rank == Rank::Express;
        (self.rank, is_express.then_some(self.since_ms))
    }

    /// Puts every copy that is ready in this state. Returns whether there were any.
    pub fn set_aside(&mut self, state: State) -> bool {
        let ready = self.copies.iter_mut().filter(|it| it.state == State::Ready);
        ready.map(|it| it.state = state).count() > 0
    }

    /// Gives the packer the copies that were set aside, which must be out of the handoff by now.
    pub fn take_back(&mut self, packer: &mut Packer) {
        let leaving = Vec::from_iter(self.copies.extract_if(.., |it| it.is_leaving()));
        for copy in leaving.into_iter().rev() {
            match copy.state {
                State::Withdrawn => packer.withdraw(copy.id),
                _ => packer.missed(copy.id),
            }
        }
    }
}
