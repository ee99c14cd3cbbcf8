//! The parts of a message that its head has no room for, and how far readers can follow them.

use rand::CryptoRng;

use super::load::{SavedAt, Textless};
use crate::columns::LOOKBACK_PAGES;
use crate::old::segment::{Name, Shape, Tail};
use crate::room::Room;
use crate::seal::Plan;
use crate::spacing::LOADS_PER_REPEAT;
use crate::symmetric::Secret;

#[derive(Default)]
pub(super) struct Tails {
    /// Last first.
    cuts: Vec<Cut>,
    /// The name of the first.
    pub link: Option<Name>,
    /// How many more loads of records may go before the tails that have grown too old. Readers wait for
    /// a tail for a day, but look back only so far, so those that went first would only age again.
    patience: usize,
}

struct Cut {
    tail: Tail,
    state: CutState,
    /// The latest page that is known to hold it.
    saved_at: Option<SavedAt>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CutState {
    Queued,
    Packed,
    Resting,
}

impl Tails {
    pub fn count(&self) -> usize {
        self.cuts.len()
    }

    /// In the order in which a reader needs them.
    pub fn queued(&self) -> impl Iterator<Item = usize> {
        let queued = |&index: &usize| self.cuts[index].state == CutState::Queued;
        (0..self.cuts.len()).rev().filter(queued)
    }

    pub fn unsaved(&self) -> usize {
        let is_unsaved = |cut: &&Cut| cut.state != CutState::Resting;
        self.cuts.iter().filter(is_unsaved).count()
    }

    /// Whether one that a page has must go again. Anyone could publish it again first.
    pub fn has_expired(&self) -> bool {
        (self.cuts.iter()).any(|cut| cut.saved_at.is_some() && cut.state != CutState::Resting)
    }

    /// Whether queued records go first.
    pub fn give_way(&self) -> bool {
        self.patience > 0
    }

    pub fn handle_load(&mut self) {
        self.patience = self.patience.saturating_sub(1);
    }

    /// Puts `data` before all the others, since each names the next.
    pub fn prepend(&mut self, data: &[u8], rng: &mut impl CryptoRng) {
        let tail = Tail {
            linked: self.link.is_some(),
            link: self.link.take().unwrap_or_else(|| Secret::generate(rng)),
            data: data.to_vec(),
        };
        self.link = Some(tail.name());
        self.cuts.push(Cut {
            tail,
            state: CutState::Queued,
            saved_at: None,
        });
    }

    /// Packs the queued tail that fills most of `room`, or else the first that a reader needs.
    pub fn load(&mut self, room: &mut Room, is_in_order: bool) -> Option<usize> {
        let free = room.findable()?;
        let bytes = |index: usize| self.cuts[index].tail.data.len();
        let fitting = self
            .queued()
            .filter(|&index| bytes(index) <= free.tail_bytes());
        let left = |&index: &usize| (!is_in_order).then(|| free.tail_bytes() - bytes(index));
        let index = fitting.min_by_key(left)?;
        *room = free.after(Shape::tail(bytes(index)), 0);
        (self.cuts[index].state, self.patience) = (CutState::Packed, 0);
        Some(index)
    }

    pub fn plan(&self, index: usize) -> Plan<'_> {
        Plan::Tail {
            key: self.link.as_ref().expect("a tail has been cut"),
            tail: &self.cuts[index].tail,
        }
    }

    pub fn handle_missed(&mut self, index: usize) {
        self.cuts[index].state = CutState::Queued;
    }

    /// Queues those that are saved again. Readers may still count on the earlier copies.
    pub fn repeat(&mut self) {
        let resting = self
            .cuts
            .iter_mut()
            .filter(|cut| cut.state == CutState::Resting);
        resting.for_each(|cut| cut.state = CutState::Queued);
    }

    pub fn handle_saved(&mut self, index: usize, at: SavedAt) {
        let cut = &mut self.cuts[index];
        cut.state = CutState::Resting;
        cut.saved_at = cut.saved_at.max(Some(at));
    }

    /// Takes the readers of `records` as far as the saved tails go, and queues again any that they can
    /// no longer look back to. Returns whether they can still reach the end.
    pub fn follow(&mut self, records: &mut Textless) -> bool {
        let mut saved = self.cuts.iter().filter_map(|cut| cut.saved_at);
        if saved.any(|at| at.day > records.day.last_of_wait()) {
            return false;
        }
        let were_saved = self.unsaved() == 0;
        for (index, cut) in self.cuts[..records.lacking].iter_mut().enumerate().rev() {
            let reach = records.reached.saturating_sub(LOOKBACK_PAGES);
            match cut.saved_at.filter(|at| at.page >= reach) {
                Some(at) if index + 1 == records.lacking => {
                    records.lacking = index;
                    records.reached = records.reached.max(at.page);
                }
                None if cut.state == CutState::Resting => cut.state = CutState::Queued,
                _ => {}
            }
        }
        if were_saved && self.unsaved() > 0 {
            self.patience = LOADS_PER_REPEAT * self.count();
        }
        true
    }
}
