//! Who has joined and left lately, and the leave codes that came before their replies.

use std::collections::VecDeque;

use lantern_notification::{Leave, MemberCode};
use serde::{Deserialize, Serialize};

use super::early_leaves;
use super::index::Roster;
use super::person::Identified;
use super::rows::{self, Record};
use crate::error::Error;
use crate::store::{Row, Store, Table, unless_damaged};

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

impl Row for CodeLog {
    const TABLE: Table = Table::CodeLog;
}

pub fn tag(store: &Store, code: &MemberCode) -> [u8; 8] {
    let bytes = postcard::to_stdvec(code).expect("a code holds only integers and arrays");
    store.tag("code", &bytes).as_chunks().0[0]
}

impl CodeLog {
    pub fn load(store: &Store) -> Result<Self, Error> {
        Ok(unless_damaged(store.find(0))?.flatten().unwrap_or_default())
    }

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

    pub fn early_leaves(&self, store: &Store, member: &[u8; 32]) -> Result<Vec<Leave>, Error> {
        let mut leaves = early_leaves::near(store, member)?;
        leaves.extend(self.early_leaves.iter().cloned());
        if !leaves.is_empty() {
            leaves.retain(Leave::signed_by(member));
        }
        Ok(leaves)
    }
}

/// Keeps the log's own row short, since every code rewrites it.
pub fn file_early_leaves(store: &Store) -> Result<(), Error> {
    let mut log = CodeLog::load(store)?;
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
    pub fn movements(&self, store: &Store) -> Result<Vec<Movement>, Error> {
        let mut movements = Vec::new();
        for Line {
            number,
            what,
            at_ms,
            ..
        } in CodeLog::load(store)?.lines
        {
            let found = self.identify(store, number)?;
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
    ) -> Result<Option<(Identified, Record)>, Error> {
        if self.id(number).is_none() {
            return Ok(None);
        }
        let uid = self.uid(number).to_string();
        let record = unless_damaged(rows::record(store, number))?;
        Ok(record.map(|it| {
            (
                Identified {
                    uid,
                    named: it.person.named(),
                },
                it,
            )
        }))
    }
}
