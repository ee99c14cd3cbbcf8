//! What a pace costs phones and relays, and how long alerts wait at it.
//!
//! The administrator, the member and the organizer are all quoted these figures.

use std::collections::HashSet;

use crate::answer::answer_bytes;
use crate::page::CONTEXT_BYTES;
use crate::{CertifiedPage, Directory, PaceFor, RelayId, Settings, Signature, egress, sizing};

pub const DAY_S: f64 = 86_400.0;
/// What an archive keeps for each round of a shard, beside pages and signatures.
const ROUND_RECORD_BYTES: usize = 64;
/// What a phone gets with each answer: the frame's header, and what gives her the page's head.
const ANSWER_FRAME_BYTES: usize = 24;
/// Few members follow more than two organizers.
pub const SUBSCRIPTIONS_PER_PHONE: f64 = 1.08;

/// The longest that any organizer's alert waits for the pages that hold it, with none ahead of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waits {
    /// An alert of one column.
    pub short_ms: u64,
    /// An alert of 280 bytes to one person.
    pub long_ms: u64,
    /// The same to a list of her whole roster, in a bucket or channel of the mean size.
    pub roster_ms: u64,
}

impl Waits {
    pub fn of(directory: &Directory) -> Self {
        let settings = &directory.settings;
        let sizes = directory.rosters().zip(directory.shares());
        let mut pages = [1; 3];
        for (entry, (roster, share)) in directory.organizers.iter().zip(sizes) {
            let channels = directory.channels(entry.id);
            let members = f64::from(roster) / f64::from(channels.unwrap_or(1).max(1));
            let list =
                sizing::bucket_bytes(settings, members, 1.0) / f64::from(settings.column_bytes);
            let long = u64::from(sizing::lone_alert_columns(settings));
            for (most, columns) in pages
                .iter_mut()
                .zip([1, long, long.max(list.ceil() as u64)])
            {
                *most = channels
                    .map_or_else(|| share.rounds(columns), |_| columns)
                    .max(*most);
            }
        }
        let [short_ms, long_ms, roster_ms] = pages.map(|it| it * page_ms(settings));
        Self {
            short_ms,
            long_ms,
            roster_ms,
        }
    }
}

/// Between two pages at the full pace.
pub fn page_ms(settings: &Settings) -> u64 {
    u64::from(settings.round_ms) * settings.page_rounds()
}

pub(crate) fn pages_per_s(settings: &Settings) -> f64 {
    1000.0 / page_ms(settings) as f64
}

/// A page of so many columns, as a whole reader's feed carries it.
pub fn streamed_bytes(settings: &Settings, columns: u16) -> usize {
    CertifiedPage::wire_bytes(settings, columns) - CONTEXT_BYTES
}

/// The TCP payload of whoever reads a whole bucket, at the full pace.
pub fn whole_bytes_a_day(settings: &Settings) -> f64 {
    a_day(settings, streamed_bytes(settings, settings.pace))
}

/// The TCP payload of a phone that reads as the pace is sized for. At the light pace that is one
/// subscription, which serves two organizers.
pub fn phone_bytes_a_day(settings: &Settings) -> f64 {
    match settings.pace_for {
        PaceFor::Whole => whole_bytes_a_day(settings),
        PaceFor::Light => a_day(settings, answer_bytes(settings) + ANSWER_FRAME_BYTES),
    }
}

/// The TCP payload of one write of that size for each page.
pub fn a_day(settings: &Settings, write_bytes: usize) -> f64 {
    egress::with_tls(write_bytes) as f64 * pages_per_s(settings) * DAY_S
}

/// How many relays hold a shard.
pub fn holders(directory: &Directory) -> usize {
    HashSet::<&RelayId>::from_iter(directory.shards.iter().flatten()).len()
}

/// What each of them stores, with pages of so many columns.
pub fn disk_bytes_a_day(directory: &Directory, columns: u16) -> f64 {
    let settings = &directory.settings;
    let page = CertifiedPage::wire_bytes(settings, columns);
    let receipt = ROUND_RECORD_BYTES + settings.majority() * size_of::<(RelayId, Signature)>();
    let one_copy = usize::from(settings.buckets) * page + usize::from(settings.shards) * receipt;
    let copies = f64::from(settings.replicas) / holders(directory) as f64;
    one_copy as f64 * copies * pages_per_s(settings) * DAY_S
}

/// What the mean relay sends for phones' sake, with packets' headers, once those that retire have gone.
/// `None` if the directory does not say how many phones there are.
pub fn relay_bytes_per_s(directory: &Directory) -> Option<f64> {
    let (settings, relays) = sizing::fitted(&directory.settings, &directory.relays);
    let phones = sizing::phones_per_relay(&settings, relays)?;
    if settings.pace_for == PaceFor::Whole {
        return Some(phones * egress::stream_bytes_per_s(&settings));
    }
    // The front sends her the sum, and each partner sends the front its part, in a batch.
    let answer = answer_bytes(&settings);
    let parts = ((settings.majority() - 1) * answer) as f64 * egress::UP_PER_BYTE;
    let each = egress::with_packets(answer + ANSWER_FRAME_BYTES) as f64 + parts;
    let answers = phones * SUBSCRIPTIONS_PER_PHONE * each * pages_per_s(&settings);
    Some(answers + egress::mesh_kbit(directory) as f64 * 125.0)
}

/// The part of the relays' uplinks that this takes. `None` if the directory does not say.
pub fn uplink_filled(directory: &Directory) -> Option<f64> {
    let (settings, relays) = sizing::fitted(&directory.settings, &directory.relays);
    if settings.pace_for == PaceFor::Whole {
        return sizing::uplink_filled(&settings, relays);
    }
    let staying = directory.relays.iter().filter(|it| !it.retiring);
    let mut kbits: Vec<u64> = staying
        .map(|it| directory.uplink_kbit(it))
        .collect::<Option<_>>()?;
    kbits.sort_unstable();
    // However fast a relay is, it holds one share of a subscription, and slower ones hold the others.
    let shares = settings.majority().min(relays);
    let carried = (0..shares).map(|fast| {
        kbits[..relays - fast].iter().sum::<u64>() * shares as u64 / (shares - fast) as u64
    });
    Some(relay_bytes_per_s(directory)? * relays as f64 / (carried.min()? as f64 * 125.0))
}
