//! How much of a network's backlog may pass others' new pages, so that no client can keep a link lagging.

/// A network may use at once what it earns in this time.
const AT_ONCE_S: f64 = 10.0;
/// Each feed that it holds may have begun with so many seconds of pages: the newest, and a lead-in.
const START_S: f64 = 20.0;
/// The longest sleep of a dozing phone that always counts in full.
pub(crate) const SLEEP_S: f64 = 120.0;

/// What of a feed's backlog goes first once it is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Credit {
    /// Its lead-in waits behind its network's other pages.
    None,
    LeadIn,
    All,
}

/// What a network earns, in bytes a second.
#[derive(Clone, Copy)]
pub(crate) struct Income {
    pub starts: f64,
    pub backlogs: f64,
}

/// Bytes that a network has been given, and has yet to earn.
#[derive(Default)]
pub(crate) struct Debts {
    starts: f64,
    backlogs: f64,
    /// How long it would take to earn the backlog that it has lately been refused.
    refused_s: f64,
}

impl Debts {
    /// For a new feed. The network held `streams` before it.
    pub fn borrow(
        &mut self,
        (start_bytes, backlog_bytes): (u64, u64),
        (streams, stream_bytes_per_s): (u32, f64),
        income: Income,
    ) -> Credit {
        let at_once = |per_s: f64| (AT_ONCE_S * per_s).max(SLEEP_S * stream_bytes_per_s);
        let for_streams = f64::from(streams) * START_S * stream_bytes_per_s;
        let (starts, backlogs) = (at_once(income.starts), at_once(income.backlogs));
        let take = |debt: &mut f64, bytes: u64, most: f64| {
            let fits = *debt + bytes as f64 <= most;
            *debt += if fits { bytes as f64 } else { 0.0 };
            fits
        };
        if !take(&mut self.starts, start_bytes, starts + for_streams) {
            Credit::None
        } else if !take(&mut self.backlogs, backlog_bytes, backlogs) {
            let more_s = AT_ONCE_S * backlog_bytes as f64 / backlogs;
            self.refused_s = (self.refused_s + more_s).min(2.0 * AT_ONCE_S);
            Credit::LeadIn
        } else {
            Credit::All
        }
    }

    /// Whether it has asked for twice its credit. To hurry the whole backlogs of a crowd's first few
    /// would take the room that all of its lead-ins need.
    pub fn is_crowd(&self) -> bool {
        self.refused_s > AT_ONCE_S
    }

    /// Returns whether anything is left.
    pub fn repay(&mut self, income: Income, elapsed_s: f64) -> bool {
        for (debt, per_s) in [
            (&mut self.starts, income.starts),
            (&mut self.backlogs, income.backlogs),
            (&mut self.refused_s, 1.0),
        ] {
            *debt = (*debt - per_s * elapsed_s).max(0.0);
        }
        self.starts + self.backlogs > 0.0
    }
}
