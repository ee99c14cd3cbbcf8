//! Which rounds a rota's leader runs, and whose turn they are.
//!
//! The log says where the rota stands. Rounds overlap, so the leader adds those of its own that have not
//! reached the log yet. If one of them is lost, the log still has its lanes next.

use lantern_protocol::{Directories, Round, Shard};
use lantern_replica::Status;
use lantern_round::Schedule;

/// Longer than an agent takes to link to a relay that has started.
const LINKING_MS: u64 = 5_000;

/// One round's part of the cycle.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub round: Round,
    pub first: u32,
    pub columns: usize,
    /// It is a leader's first, and so late that agents may have offered to the last one.
    pub is_taken_over: bool,
    /// Agents may not have linked to this relay yet.
    pub is_early: bool,
}

#[derive(Default)]
pub(crate) struct Turns {
    unlogged: Vec<Turn>,
    has_begun_any: bool,
}

impl Turns {
    /// `None` if the round's period has its page.
    pub fn begin(
        &mut self,
        (directories, status): (&Directories, &Status),
        (shard, round): (Shard, Round),
        columns: u16,
        (started_ms, now_ms): (u64, u64),
    ) -> Option<Turn> {
        let directory = directories.at(round);
        (self.unlogged).retain(|it| status.logged_round < Some(it.round) && it.round < round);
        let newest = self
            .unlogged
            .last()
            .map(|it| it.round)
            .or(status.logged_round);
        (newest < Some(directory.page_due(shard, round))).then_some(())?;
        let next = self.unlogged.iter().fold(status.next_turn, |next, it| {
            next.after(directories.at(it.round), it.first, it.columns)
        });
        let is_late = now_ms > Schedule::of(directory, shard, round).late_start_ms;
        let turn = Turn {
            round,
            first: next.under(directory),
            columns: columns.into(),
            is_taken_over: !std::mem::replace(&mut self.has_begun_any, true) && is_late,
            is_early: now_ms < started_ms + LINKING_MS,
        };
        self.unlogged.push(turn);
        Some(turn)
    }

    pub fn handle_loss(&mut self, round: Round) {
        self.unlogged.retain(|it| it.round != round);
    }
}
