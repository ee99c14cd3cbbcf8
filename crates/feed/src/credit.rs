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

/// Bytes that a network has been given, and has yet to earn.
#[derive(Default)]
pub(crate) struct Debts {
    starts: f64,
    backlogs: f64,
}

impl Debts {
    /// For a new feed. The network earns `bytes_per_s`, and held `streams` before it.
    pub fn borrow(
        &mut self,
        (start_bytes, backlog_bytes): (u64, u64),
        (streams, stream_bytes_per_s): (u32, f64),
        bytes_per_s: f64,
    ) -> Credit {
        let at_once = (AT_ONCE_S * bytes_per_s).max(SLEEP_S * stream_bytes_per_s);
        let for_streams = f64::from(streams) * START_S * stream_bytes_per_s;
        let take = |debt: &mut f64, bytes: u64, most: f64| {
            let fits = *debt + bytes as f64 <= most;
            *debt += if fits { bytes as f64 } else { 0.0 };
            fits
        };
        if !take(&mut self.starts, start_bytes, at_once + for_streams) {
            Credit::None
        } else if !take(&mut self.backlogs, backlog_bytes, at_once) {
            Credit::LeadIn
        } else {
            Credit::All
        }
    }

    /// Returns whether anything is left.
    pub fn repay(&mut self, bytes: f64) -> bool {
        for debt in [&mut self.starts, &mut self.backlogs] {
            *debt = (*debt - bytes).max(0.0);
        }
        self.starts + self.backlogs > 0.0
    }
}
