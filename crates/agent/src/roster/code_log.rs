//! Who has joined and left lately, and the leave codes that came before their replies.

use std::collections::VecDeque;

use lantern_notification::Leave;
use serde::{Deserialize, Serialize};

use super::early_leaves;
use super::index::Roster;
use super::person::Identified;
use super::rows::{self, Record};
use crate::error::Result;
use crate::store::{Store, row, unless_damaged};

const LINES: usize = 1000;
/// With more than this many, all move to rows of their own.
const EARLY_LEAVES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    #[serde(flatten)]
    pub person: Identified,
    pub what: Happened,
    pub at_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happened {
    Joined,
    ChangedPhone,
    Left,
}

/// Both lists have the newest first.
#[derive(Default, Serialize, Deserialize)]
pub struct CodeLog {
    lines: VecDeque<Line>,
    early_leaves: VecDeque<Leave>,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub number: u32,
    pub what: Happened,
    pub at_ms: u64,
    pub code: [u8; 8],
    /// Whether the code has been entered by hand too, and its outcome given.
    pub is_entered: bool,
}

row!(CodeLog, CodeLog);

impl CodeLog {
    pub fn add(&mut self, line: Line) {
        self.lines.push_front(line);
        self.lines.truncate(LINES);
    }

    pub fn line_of(&mut self, code: [u8; 8]) -> Option<&mut Line> {
        self.lines.iter_mut().find(|it| it.code == code)
    }

    /// Those on whom the code has had an effect, if it is now entered by hand for the first time.
    pub fn enter(&mut self, code: [u8; 8]) -> Vec<u32> {
        let lines = self.lines.iter_mut().rev().filter(|it| it.code == code);
        let enter =
            |it: &mut Line| (!std::mem::replace(&mut it.is_entered, true)).then_some(it.number);
        lines.filter_map(enter).collect()
    }

    pub fn keep_early(&mut self, leave: &Leave) {
        if !self.early_leaves.contains(leave) {
            self.early_leaves.push_front(leave.clone());
        }
    }

    pub fn early_leaves(&self, store: &Store, member: &[u8; 32]) -> Result<Vec<Leave>> {
        let mut leaves = early_leaves::near(store, member)?;
        leaves.extend(self.early_leaves.iter().cloned());
        if !leaves.is_empty() {
            leaves.retain(Leave::signed_by(member));
        }
        Ok(leaves)
    }
}

/// Keeps the log's own row short, since every code rewrites it.
pub fn file_early_leaves(store: &Store) -> Result<()> {
    let mut log: CodeLog = store.sound_or_default(0)?;
    if log.early_leaves.len() <= EARLY_LEAVES {
        return Ok(());
    }
    let leaves = std::mem::take(&mut log.early_leaves);
    store.transaction(|| {
        early_leaves::keep(store, leaves.iter())?;
        store.put(0, &log)
    })
}

impl Roster {
    /// Newest first, and without those who have been removed.
    pub fn movements(&self, store: &Store) -> Result<Vec<Movement>> {
        let mut movements = Vec::new();
        for line in store.sound_or_default::<CodeLog>(0)?.lines {
            let (what, at_ms) = (line.what, line.at_ms);
            let found = self.identify(store, line.number)?;
            movements.extend(found.map(|(person, _)| Movement {
                person,
                what,
                at_ms,
            }));
        }
        Ok(movements)
    }

    pub(super) fn identify(
        &self,
        store: &Store,
        number: u32,
    ) -> Result<Option<(Identified, Record)>> {
        if self.id(number).is_none() {
            return Ok(None);
        }
        let uid = self.uid(number).to_string();
        let record = unless_damaged(rows::record(store, number))?;
        let identified = |named| Identified { uid, named };
        Ok(record.map(|it| (identified(it.person.named()), it)))
    }
}
