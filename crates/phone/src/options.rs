//! The ways in which a phone can read.

use std::time::Duration;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::Settings;
use lantern_protocol::light::{self, MAX_QUERY_COLUMNS, MAX_RUN_PAGES, Run};

/// A query reaches far enough back for a text as old as any can be, and this many fetches more.
const SPARE_FETCHES: u64 = 16;
/// Relays keep this much in memory, with a dozing phone's new pages.
const MAX_BACK_PAGES: u64 = 224;
/// A certificate is asked for after so many pages without. The one that had it last is then still in reach.
pub(crate) const BARE_PAGES: u64 = 48;
const _: () = assert!(BARE_PAGES + MAX_RUN_PAGES < LOOKBACK_PAGES);

/// The most columns in a tick, but for a backlog's.
const MAX_COLUMNS: u64 = 16;
/// A backlog gets a fetch for every so many pages. Tags that match by chance take a fiftieth of
/// those for each enrolment.
const BACKLOG_PAGES_PER_FETCH: u64 = 8;
/// What four TLS records and the frames' fields add to a tick.
const FRAMING_BYTES: usize = 4 * 22 + 28;
/// What it saves when the source pushes the digests, as it does but around a certificate.
const PUSH_SAVES_BYTES: usize = 27;

/// How a phone reads.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub reads: Reads,
    /// Read from this HTTP cache instead of the relays, as `http[s]://HOST[:PORT][/PATH]`.
    pub cache: Option<String>,
}

/// How a phone gets its bucket's pages.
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
    /// Fetched in every tick, from 1 to 16.
    pub columns: u8,
    /// The phone sleeps until a push, as with [`Reads::Doze`], but keeps its connection. Each wake-up
    /// has two ticks in a row, so that a record and then its text come in the same one.
    pub doze: bool,
}

impl Default for Light {
    /// Three ticks and a failed replica fit in the promised 10 s: a record, its text, and a bundle's
    /// voucher or a tag that matched by chance. journal/light-tick.md has what that costs.
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(2500),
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
        let (pages, ticks) = (self.tick_ms() as f64 / gap_ms as f64, self.ticks_in_a_row());
        let (page, certificate) = Run::wire_bytes(settings, pace);
        let unchecked = (BARE_PAGES as f64 / (pages.max(1.0) + f64::from(ticks - 1))).ceil();
        let certificates = (1.0 / unchecked).max((pages / MAX_RUN_PAGES as f64).floor());
        let reach = self.back_pages(settings.round_ms.into()) + pages.ceil() as usize;
        let fetch = light::corrections_bytes(reach * usize::from(pace))
            + light::block_bytes(settings, pace);
        let tick = usize::from(self.fetches(pages as u64, settings.round_ms.into())) * fetch
            + FRAMING_BYTES
            - usize::from(!self.doze) * PUSH_SAVES_BYTES;
        let bytes = pages * page as f64
            + certificates * certificate as f64
            + f64::from(ticks) * tick as f64;
        bytes / self.tick.as_secs_f64()
    }

    pub(crate) fn is_valid(self) -> bool {
        (200..=3_600_000).contains(&self.tick.as_millis())
            && (1..=MAX_COLUMNS).contains(&self.columns.into())
    }

    pub(crate) fn tick_ms(self) -> u64 {
        self.tick.as_millis() as u64
    }

    pub(crate) fn ticks_in_a_row(self) -> u8 {
        1 + u8::from(self.doze)
    }

    /// The pages that a query covers before the latest ticks' own.
    pub(crate) fn back_pages(self, round_ms: u64) -> usize {
        let fetches = u64::from(self.columns * self.ticks_in_a_row());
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
