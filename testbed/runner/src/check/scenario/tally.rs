//! What a twin's agents got out in each trial, by their receipts. Twins that sent nothing would look
//! alike, and so would twins that both sent.

use anyhow::Result;
use lantern_judge::record::{Comparison, Record};

use crate::check::testbed::{AgentClient, Progress};

pub struct Played {
    pub start_ms: u64,
    pub end_ms: u64,
    pub alerts: Vec<Sent>,
    /// The organizer who was made to deliver new audience keys.
    pub new_keys: Option<usize>,
    /// Each agent's, near the end.
    pub progress: Vec<Progress>,
    /// When the last agent had cancelled what was left.
    pub quiet_ms: u64,
}

pub struct Sent {
    pub organizer: usize,
    pub id: String,
    pub due: Due,
}

/// What must be saved of an alert, beside a column in one of its trial's rounds.
pub enum Due {
    Member,
    /// A cohort's record, after the so many that she had saved before. Members' own come later.
    Cohort(u64),
}

/// The trials went to the comparisons in turn.
pub fn tally(
    trials: &[Played],
    agents: &[AgentClient],
    comparisons: &mut [Comparison],
) -> Result<()> {
    for (organizer, agent) in agents.iter().enumerate() {
        let last = agent.progress()?;
        let readings = trials.iter().map(|it| it.progress[organizer]);
        let readings = Vec::from_iter(readings.chain([last]));
        let mut records_after = last.cohort_records;
        for (nth, trial) in trials.iter().enumerate().rev() {
            let comparison = &mut comparisons[nth % comparisons.len()];
            let has_column = (readings[nth..].iter().filter_map(|it| it.last_column_ms))
                .find(|it| *it >= trial.start_ms)
                .is_some_and(|it| it < trial.end_ms);
            if trial.new_keys == Some(organizer) {
                comparison.alerts += 1;
                let has_keys = nth > 0 && readings[nth].keys > readings[nth - 1].keys;
                comparison.alerts_published += usize::from(has_keys);
            }
            let Some(alert) = trial.alerts.iter().find(|it| it.organizer == organizer) else {
                comparison.spills += usize::from(has_column);
                continue;
            };
            let has_its_due = match alert.due {
                Due::Member => agent.saved(&alert.id)? > 0,
                Due::Cohort(before) => before < std::mem::replace(&mut records_after, before),
            };
            comparison.alerts += 1;
            comparison.alerts_published += usize::from(has_column && has_its_due);
        }
    }
    Ok(())
}

/// Only guesses may count as catching a control, and not alerts that a busy machine held up.
pub fn as_control(mut record: Record) -> Record {
    for it in &mut record.comparisons {
        (it.alerts_published, it.spills) = (it.alerts, 0);
    }
    record
}
