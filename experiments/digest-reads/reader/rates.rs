//! The ways in which a phone can read.

use std::time::Duration;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::light::{self, MAX_QUERY_COLUMNS, MAX_RUN_PAGES, Run};
use lantern_protocol::{RecordFormat, Settings};

/// A query reaches far enough back for a text as old as any can be, and this many fetches more.
const SPARE_FETCHES: u64 = 16;
/// Relays keep this much in memory, with a dozing phone's new pages.
const MAX_BACK_PAGES: u64 = 224;
/// A certificate is asked for after so many pages without. The one that had it last is then still in reach.
pub(crate) const BARE_PAGES: u64 = 48;
const _: () = assert!(BARE_PAGES + MAX_RUN_PAGES < LOOKBACK_PAGES);

/// The most columns in a tick, but for a backlog's.
const MAX_COLUMNS: u64 = 16;
/// A backlog gets a fetch for every so many pages. In record format 2, tags that match by chance take
/// a fiftieth of those for each enrolment.
const BACKLOG_PAGES_PER_FETCH: u64 = 8;
/// In format 3 any tick gets a fetch for every so many new columns, of which they take a thirtieth.
const COLUMNS_PER_FETCH: usize = 88;
/// The most columns in a backlog's tick.
pub(crate) const MAX_TICK_COLUMNS: usize = 2 * MAX_QUERY_COLUMNS;
/// What TLS and the frames' fields add to a fetch and its sums, and to digests.
const FETCH_FRAMING_BYTES: usize = 2 * 22 + 15;
const DIGESTS_FRAMING_BYTES: usize = 22 + 8;
/// Asking for digests. The source pushes them, but around a certificate and to a dozing phone.
const FOLLOW_BYTES: usize = 22 + 6;

/// What a tick with so many new columns needs, so that matches by chance do not swamp a member with
/// many enrolments.
pub(crate) fn least_fetches(settings: &Settings, columns: usize) -> u8 {
    match settings.record_format {
        RecordFormat::Bundled | RecordFormat::Revised => {
            columns.div_ceil(COLUMNS_PER_FETCH).min(MAX_TICK_COLUMNS) as u8
        }
        RecordFormat::Long | RecordFormat::Short => 0,
    }
}

/// How a phone reads.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub reads: Reads,
    /// Read from this HTTP cache instead of the relays, as `http[s]://HOST[:PORT][/PATH]`.
    pub cache: Option<String>,
}

/// How a phone gets its bucket's pages. Where it subscribes, all that counts is whether it dozes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reads {
    /// One long response that carries each page as it is published.
    #[default]
    Stream,
    /// One request for each page, which any HTTP cache can answer.
    Poll,
    /// Disconnected between wake-ups. They come from [`crate::Control::push`], and from a simulated
    /// push that reaches the whole bucket at every multiple of `every`.
    Doze { every: Duration },
    /// Digests, and a few columns fetched privately. It trusts two replicas not to compare notes.
    Light(Light),
}

impl Reads {
    /// The time between a dozing phone's wake-ups.
    pub(crate) fn dozes_for(self) -> Option<Duration> {
        match self {
            Self::Doze { every }
            | Self::Light(Light {
                tick: every,
                doze: true,
                ..
            }) => Some(every),
            _ => None,
        }
    }

    /// How long the phone goes without reading on purpose.
    pub(crate) fn pause(self) -> Duration {
        match self {
            Self::Stream | Self::Poll => Duration::ZERO,
            Self::Doze { every } => every,
            Self::Light(light) => light.tick,
        }
    }
}

/// The rate of light reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Light {
    pub tick: Duration,
    /// Fetched in every tick, from 1 to 16. A tick that brings many digests has more.
    pub columns: u8,
    /// The phone sleeps until a push, as with [`Reads::Doze`], but keeps its connection. Each tick is
    /// followed by two more columns, one after the other, so that a bundle, its voucher and the text
    /// come in the same wake-up.
    pub doze: bool,
}

impl Default for Light {
    /// A bundle, its voucher and the text fit in the promised 10 s, with either a failed replica or a
    /// tag that matched by chance. journal/light-cost.md has the other rates.
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(2400),
            columns: 1,
            doze: false,
        }
    }
}

impl Light {
    pub fn dozing(every: Duration) -> Self {
        Self {
            tick: every,
            columns: 2,
            doze: true,
        }
    }

    /// Bytes a second on the wire, both ways, while a page of `pace` columns comes every `gap_ms`.
    pub fn wire_bytes_per_s(self, settings: &Settings, pace: u16, gap_ms: u64) -> f64 {
        let (pages, further) = (
            self.tick_ms() as f64 / gap_ms as f64,
            self.further_fetches(),
        );
        let (page, certificate) = Run::wire_bytes(settings, pace);
        let unchecked = (BARE_PAGES as f64 / (pages.max(1.0) + f64::from(further))).ceil();
        let certificates = (1.0 / unchecked).max((pages / MAX_RUN_PAGES as f64).floor());
        let reach = self.back_pages(settings.round_ms.into()) + pages.ceil() as usize;
        let fetch = light::corrections_bytes(reach * usize::from(pace))
            + light::block_bytes(settings, pace);
        let least = least_fetches(settings, (pages * f64::from(pace)) as usize);
        let columns = least.max(self.fetches(pages as u64, settings.round_ms.into())) + further;
        let tick = usize::from(columns) * fetch
            + usize::from(1 + further) * FETCH_FRAMING_BYTES
            + DIGESTS_FRAMING_BYTES
            + usize::from(self.doze) * FOLLOW_BYTES;
        let bytes = pages * page as f64 + certificates * certificate as f64 + tick as f64;
        bytes / self.tick.as_secs_f64()
    }

    pub(crate) fn is_valid(self) -> bool {
        (200..=3_600_000).contains(&self.tick.as_millis())
            && (1..=MAX_COLUMNS).contains(&self.columns.into())
    }

    pub(crate) fn tick_ms(self) -> u64 {
        self.tick.as_millis() as u64
    }

    /// Those of one column each that follow a tick at once.
    pub(crate) fn further_fetches(self) -> u8 {
        2 * u8::from(self.doze)
    }

    /// The pages that a query covers before the latest ticks' own.
    pub(crate) fn back_pages(self, round_ms: u64) -> usize {
        let fetches = u64::from(self.columns + self.further_fetches());
        let spare_pages = SPARE_FETCHES * self.tick_ms() / (fetches * round_ms);
        (LOOKBACK_PAGES + spare_pages).min(MAX_BACK_PAGES) as usize
    }

    /// For so many new pages. A short absence gets the fetches that it missed.
    pub(crate) fn fetches(self, pages: u64, round_ms: u64) -> u8 {
        let missed = (pages * round_ms / self.tick_ms()).max(1) * u64::from(self.columns);
        let backlog = if pages > 2 * MAX_RUN_PAGES {
            pages / BACKLOG_PAGES_PER_FETCH
        } else {
            0
        };
        missed
            .min(MAX_COLUMNS)
            .max(backlog)
            .min(MAX_QUERY_COLUMNS as u64) as u8
    }
}
