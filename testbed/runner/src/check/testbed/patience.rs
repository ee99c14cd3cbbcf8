//! How long an agent with a backlog may save nothing before promise 5 counts as broken.
//!
//! The deadline follows from the directory and from what was sent. Nothing that the cluster does, or
//! fails to do, moves it.

use std::time::Duration;

use lantern_protocol::{Directory, OrganizerId};

pub const STUCK: Duration = Duration::from_secs(45);
/// A proof and a message's header.
const PIECE_BYTES: usize = 80;
const RECORD_BYTES: usize = 18;
/// A member's name in a merged text, sealed for her.
const FIELD_BYTES: usize = 32;

/// One alert in its fullest bucket. Nobody there need be saved until all of it is.
pub struct Piece {
    pub text_bytes: usize,
    pub members: usize,
    pub is_merged: bool,
    /// It is to one person, and so goes ahead of every list.
    pub is_lone: bool,
}

impl Piece {
    fn bytes(&self) -> u64 {
        let each = RECORD_BYTES + usize::from(self.is_merged) * FIELD_BYTES;
        (PIECE_BYTES + self.text_bytes + self.members * each) as u64
    }
}

/// It is 45 s, unless only lists are waiting and a budget's floor cannot carry one of them in that time. Work
/// that has no claim is promised only her lanes' part of the floor, so she then has as long as that takes.
pub fn patience(
    directory: &Directory,
    organizer: usize,
    waiting: impl Iterator<Item = Piece>,
) -> Duration {
    let (settings, her) = (
        &directory.settings,
        directory.organizer(OrganizerId(organizer as u32)),
    );
    let Some((budget, her)) = settings.budget.zip(her) else {
        return STUCK;
    };
    let waiting = Vec::from_iter(waiting);
    if waiting.iter().any(|it| it.is_lone) {
        return STUCK;
    }
    let longest = waiting.iter().map(Piece::bytes).max().unwrap_or(0);
    let columns = longest.div_ceil(settings.column_bytes.into());
    let cycle: u64 = directory
        .organizers
        .iter()
        .map(|it| u64::from(it.lanes))
        .sum();
    let turns = (columns * cycle).div_ceil(her.lanes.into());
    // One more, since the wait starts anywhere between two pages and ends with a receipt.
    let pages = turns.div_ceil(budget.floor_columns(settings).into()) + 1;
    let page_ms = u64::from(budget.floor_rounds) * u64::from(settings.round_ms);
    STUCK.max(Duration::from_millis(pages * page_ms))
}

#[cfg(test)]
mod tests {
    use lantern_cluster::Plan;
    use lantern_protocol::Budget;

    use super::*;

    #[test]
    fn only_a_piece_that_the_floor_cannot_carry_in_45_s_gets_longer() {
        let addresses = Vec::from_iter((0..6).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let founded = Plan::small(3).found(&addresses, |_| ()).unwrap();
        let mut directory = Directory::clone(&founded.directory);
        directory.settings.round_ms = 2_000;
        let piece = |text_bytes, members| Piece {
            text_bytes,
            members,
            is_merged: false,
            is_lone: members == 1,
        };
        let seconds = |directory: &Directory, text_bytes| {
            patience(directory, 0, [piece(text_bytes, 40)].into_iter()).as_secs()
        };
        assert_eq!(seconds(&directory, 4_096), 45);
        directory.settings.budget = Some(Budget::new(1_000));
        assert_eq!(seconds(&directory, 280), 45);
        // Twelve columns, with a third of four columns every 6 s.
        assert_eq!(seconds(&directory, 1_500), 54 + 6);
        let with_a_lone_alert = [piece(1_500, 40), piece(100, 1)];
        assert_eq!(
            patience(&directory, 0, with_a_lone_alert.into_iter()),
            STUCK
        );
    }
}
