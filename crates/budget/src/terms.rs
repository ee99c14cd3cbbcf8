//! What follows from a directory with a budget: claims, noise, and who counts when.
//!
//! Claims and sums are in *units*. One notification claims at most one unit.

use lantern_protocol::{Budget, Directories, Directory, RelayId, Round, sizing};

/// ε covers this many notifications.
pub const COVERED_NOTIFICATIONS: u64 = 1000;
/// One more unit changes the sums at most twice: where it is counted, and where the ledger's cap
/// then withholds a later unit in its place. Nothing is ever counted again after a fault.
const EXPOSURES: u64 = 2;
/// An alert claims this many times the columns that it needs, so that enough is left when a sum is
/// lost with an instalment in it.
const CLAIM_MARGIN: u64 = 3;
/// The text length that [`sizing::bucket_bytes`] assumes.
const SIZED_TEXT_BYTES: u64 = 280;
/// The columns that one counted unit buys.
pub(crate) const COLUMNS_PER_UNIT: u64 = 2;
/// An organizer whose lanes are all that the pace allows may claim this many sums' worth at once.
const WHOLE_PACE_SUMS: u64 = 8;
/// One attempt at a sum lasts this long.
pub(crate) const ATTEMPT_ROUNDS: u64 = 2;

/// A directory that has a budget.
#[derive(Clone, Copy, Debug)]
pub struct Terms<'a> {
    pub directory: &'a Directory,
    pub budget: Budget,
}

/// One attempt at a sum. The first attempt of a period always runs; the others stand in for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// The first round of the period that the sum belongs to.
    pub period: Round,
    pub start: Round,
    /// Of different cooperatives.
    pub relays: [RelayId; 2],
    pub start_ms: u64,
    /// When agents send their shares.
    pub share_ms: u64,
    /// When the relays stop taking shares.
    pub close_ms: u64,
    /// When a sum that is still unopened is abandoned.
    pub end_ms: u64,
}

/// With so many lanes an organizer may buy the whole pace: three tenths of a page, and at least two.
pub(crate) fn large_share(pace: u16) -> u16 {
    (u32::from(pace) * 3 / 10).max(2) as u16
}

impl<'a> Terms<'a> {
    /// `None` at ε = 0.
    pub fn of(directory: &'a Directory) -> Option<Self> {
        let budget = directory.settings.budget?;
        Some(Self { directory, budget })
    }

    /// The units that an alert claims before its organizer's allowance and cap.
    ///
    /// This is the smaller of two concave functions of `recipients`, one of them the identity, so
    /// one more recipient adds no unit or one, whatever the text.
    pub fn weight(&self, recipients: u64, text_bytes: u64) -> u64 {
        let settings = &self.directory.settings;
        let buckets = u64::from(settings.buckets);
        let one_each = |alerts| sizing::bucket_bytes(settings, buckets as f64, alerts) as u64;
        let recipient_bytes = one_each(0.0);
        let alert_bytes = (one_each(1.0) - recipient_bytes)
            .saturating_add(text_bytes)
            .saturating_sub(SIZED_TEXT_BYTES);
        let bytes = (recipients.min(buckets).saturating_mul(alert_bytes))
            .saturating_add(recipients.saturating_mul(recipient_bytes));
        let columns = (bytes.saturating_mul(CLAIM_MARGIN)).div_ceil(settings.column_bytes.into());
        recipients.min(columns)
    }

    /// The scale of each relay's discrete Laplace noise, in units, rounded up.
    pub fn noise_scale(&self) -> u64 {
        (EXPOSURES * COVERED_NOTIFICATIONS * 1000).div_ceil(self.budget.epsilon_milli.into())
    }

    /// The most that an organizer may put into one sum: what buys her lanes for one period.
    pub(crate) fn share_limit(&self, lanes: u16) -> u64 {
        let settings = &self.directory.settings;
        let worth = match lanes < large_share(settings.pace) {
            true => u64::from(lanes),
            false => u64::from(settings.pace) * WHOLE_PACE_SUMS,
        };
        let columns = worth * u64::from(settings.buckets) * u64::from(self.budget.sum_rounds);
        columns.div_ceil(COLUMNS_PER_UNIT)
    }

    /// How much of an organizer's pending units goes into one sum. Half stays behind, so that one
    /// lost sum cannot strand a surge. Both what goes and what stays rise with `pending`, so one
    /// more unit shows in exactly one instalment.
    pub fn instalment(&self, pending: u64, lanes: u16) -> u64 {
        pending.div_ceil(2).min(self.share_limit(lanes))
    }

    /// The attempt that `round` lies in. An odd round at the end of a period goes with the last attempt.
    pub fn attempt(&self, round: Round) -> Attempt {
        let sum_rounds = u64::from(self.budget.sum_rounds);
        let attempts = sum_rounds / ATTEMPT_ROUNDS;
        let period = round.0 / sum_rounds;
        let nth = (round.0 % sum_rounds / ATTEMPT_ROUNDS).min(attempts - 1);
        let start = Round(period * sum_rounds + nth * ATTEMPT_ROUNDS);
        let round_ms = u64::from(self.directory.settings.round_ms);
        let start_ms = self.directory.settings.round_start_ms(start);
        Attempt {
            period: Round(period * sum_rounds),
            start,
            relays: self.pair(period, nth, attempts),
            start_ms,
            share_ms: start_ms.saturating_add(round_ms / 2),
            close_ms: start_ms.saturating_add(round_ms),
            end_ms: start_ms.saturating_add(ATTEMPT_ROUNDS * round_ms),
        }
    }

    /// The terms and the attempt that starts at `start`, if it is under way at `now_ms` or starts
    /// within a round. Both roles use this to refuse messages about any other attempt.
    pub(crate) fn open_attempt(
        directories: &'a Directories,
        start: Round,
        now_ms: u64,
    ) -> Option<(Self, Attempt)> {
        let terms = Self::of(directories.at(start))?;
        let attempt = terms.attempt(start);
        let early_ms = (attempt.start_ms).saturating_sub(terms.directory.settings.round_ms.into());
        (attempt.start == start && (early_ms..attempt.end_ms).contains(&now_ms))
            .then_some((terms, attempt))
    }

    /// Every relay is paired with every other. A period's attempts are spread over the list,
    /// since neighbours in it often fail together.
    fn pair(&self, period: u64, nth: u64, attempts: u64) -> [RelayId; 2] {
        let relays = Vec::from_iter(self.directory.working_relays());
        let count = relays.len() as u64;
        let first = (period % count + nth * count.div_ceil(attempts)) % count;
        let gap = 1 + period / count % (count - 1);
        let relay = |index: u64| relays[(index % count) as usize];
        let second = (first + gap..)
            .map(relay)
            .find(|other| other.cooperative != relay(first).cooperative)
            .expect("a directory with a budget has two cooperatives");
        [relay(first).id, second.id]
    }
}

impl Attempt {
    /// Which of the two shares is this relay's.
    pub(crate) fn seat(&self, relay: RelayId) -> Option<usize> {
        self.relays.iter().position(|id| *id == relay)
    }
}
