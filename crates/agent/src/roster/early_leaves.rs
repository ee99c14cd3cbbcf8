//! Leave codes that matched nobody, once the code log has no room for them.
//!
//! One cannot be checked until its reply comes, and anyone can post others. So very many are kept, in
//! rows whose numbers no stranger can foresee, and a join reads only the few that may be hers.

use std::ops::ControlFlow;

use lantern_notification::{Leave, MemberCode};
use lantern_protocol::fresh;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::store::{Store, row};

/// Twenty full drops. Past this, each new code takes the place of a random one.
const MOST_LEAVES: u32 = 1_000_000;
/// The code log itself is row 0.
const COUNT_ROW: u32 = 1;
/// The rows among which one member's codes lie.
const SPAN: u32 = 1 << 16;

#[derive(Default, Serialize, Deserialize)]
struct Leaves(Vec<Leave>);

#[derive(Default, Serialize, Deserialize)]
struct Count(u32);

row!(Leaves, CodeLog);
row!(Count, CodeLog);

fn first_row(store: &Store, phone: &[u8; 8]) -> u32 {
    let [high, low, ..] = store.tag("early leave", phone);
    SPAN * u32::from_be_bytes([0, 0, high, low]).max(1)
}

/// Call it in a transaction.
pub fn keep<'a>(store: &Store, leaves: impl Iterator<Item = &'a Leave>) -> Result<()> {
    let Count(mut count) = store.sound_or_default(COUNT_ROW)?;
    for leave in leaves {
        if count >= MOST_LEAVES {
            count = count.saturating_sub(erase_any(store)?);
        }
        let [high, low, ..] = tag(store, &MemberCode::Leave(leave.clone()));
        let number = first_row(store, &leave.phone()) + u32::from_be_bytes([0, 0, high, low]);
        let mut row: Leaves = store.sound_or_default(number)?;
        if !row.0.contains(leave) {
            row.0.push(leave.clone());
            store.put(number, &row)?;
            count += 1;
        }
    }
    store.put(COUNT_ROW, &Count(count))
}

/// Returns how many codes the row had.
fn erase_any(store: &Store) -> Result<u32> {
    let before = |end| Ok::<_, Error>(store.number_before::<Leaves>(end)?.filter(|it| *it >= SPAN));
    let Some(number) = before(fresh::rng().random())?.or(before(u32::MAX)?) else {
        return Ok(0);
    };
    let Leaves(leaves) = store.sound_or_default(number)?;
    store.delete::<Leaves>(number..=number)?;
    Ok(leaves.len() as u32)
}

/// All that name this member, among a few that do not.
pub fn near(store: &Store, member: &[u8; 32]) -> Result<Vec<Leave>> {
    let (first, mut leaves) = (first_row(store, &member.as_chunks().0[0]), Vec::new());
    store.scan(first, |number, row: Option<Leaves>| {
        if number - first >= SPAN {
            return ControlFlow::Break(());
        }
        leaves.extend(row.unwrap_or_default().0);
        ControlFlow::Continue(())
    })?;
    Ok(leaves)
}

pub fn tag(store: &Store, code: &MemberCode) -> [u8; 8] {
    let bytes = postcard::to_stdvec(code).expect("a code holds only integers and arrays");
    store.tag("code", &bytes).as_chunks().0[0]
}
