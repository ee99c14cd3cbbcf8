//! Agents whose columns are published while they believe them lost.
//!
//! Now and then an agent's offer does not reach the leader. The receipts that would tell her come late, so she
//! offers columns that link to the lost ones, and those are published. Their receipt never comes, and
//! in the end she skips to the newest. She then packs again what is already in pages. Nobody whom she
//! calls saved may be left waiting for a lost column.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use lantern_judge::Rule;
use lantern_judge::record::Record;
use lantern_protocol::Round;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::interceptor::{Fate, Interceptor, Meddling};
use super::load::under_load;
use crate::check::Options;
use crate::check::testbed::{Organizer, Shape, Testbed};

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Once,
    Rule::Genuine,
    Rule::Asked,
    Rule::Settled,
    Rule::Random,
];

const MEMBERS: usize = 480;
const LOAD: Duration = Duration::from_secs(90);
/// An agent waits about nine rounds for a receipt, so this leaves her as many in which she hears them.
const PERIOD_ROUNDS: u64 = 19;
/// A few alerts in each bucket. With none behind it, an unanswered column is copied and not followed.
const BACKLOG: usize = 700;

const MEDDLING: Meddling = Meddling {
    // Once the first receipt has come, she offers the first round's columns again.
    ignores: |agent, round| matches!(phase(agent, round), 0 | 4..=7),
    receipt: |_, agent, round| match phase(agent, round) {
        0 | 1 => Fate::HeldUntil(Round(round.0 + 3)),
        2 => Fate::Withheld,
        _ => Fate::Sent,
    },
};

/// Rounds since the agent's offer was last lost.
fn phase(agent: usize, round: Round) -> u64 {
    (round.0 + 5 * agent as u64) % PERIOD_ROUNDS
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let shape = Shape {
        relays: 6,
        round_ms: 500,
        peak: 40_000,
        organizers: 3,
        members: MEMBERS,
        extra_members: 0,
        phones: 0,
    };
    let mut testbed = Testbed::found(&options.plain(), folder, shape)?;
    let _interceptor = Interceptor::start(&testbed, Some(MEDDLING))?;
    testbed.start_all()?;
    under_load(
        &mut testbed,
        || write_lists,
        |_| {
            thread::sleep(LOAD);
            Ok(())
        },
    )?;
    testbed.stop()
}

/// Lists with enough members in one bucket for runs of several columns.
fn write_lists(organizer: &mut Organizer) {
    for _ in 0..2 {
        if organizer.backlog() < BACKLOG {
            let members = organizer.bucket_of(organizer.sends.len() % MEMBERS);
            let count = organizer.rng.random_range(36..=72);
            let list = Vec::from_iter(members.sample(&mut organizer.rng, count).copied());
            let text_bytes = organizer.rng.random_range(60..=200);
            match organizer.rng.random_ratio(1, 3) {
                true => organizer.write_merged(list, text_bytes),
                false => organizer.write(list, text_bytes),
            }
        }
    }
}
