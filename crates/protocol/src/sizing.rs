//! The pace and the lanes, derived from a federation's stated peak, its uplinks and its rosters.
//!
//! Neither ever depends on what is sent.

pub use crate::egress::DEFAULT_UPLINK_MBIT;
pub use crate::lanes::MIN_COLUMNS;
pub use crate::settings::digest_bytes_of;
use crate::{RecordFormat, RelayEntry, Settings, egress};

/// The only record format that this release writes.
pub const FORMAT: RecordFormat = RecordFormat::Revised;
/// The senders that a surge is sized for.
const PEAK_SENDERS: f64 = 300.0;
/// What pages may take of an uplink. The rest carries rounds, phones that catch up, and those of a
/// dead neighbour.
pub const UPLINK_FRACTION: f64 = 0.83;
/// No organizer lengthens the others' cycle by more pages than this, whatever roster she states.
const MOST_PAGES: u16 = 24;
/// What every organizer has, for a text, its proof and the few records that chance puts in a bucket.
const TEXT_LANES: u16 = 4;
/// The part of a roster that a list is sized for. Alerts to all of it go by audience keys.
const USUAL_LIST: f64 = 0.4;
/// Of a stream's column, and of one recipient in it.
const SALT_BYTES: u16 = 9;
const RECORD_BYTES: u16 = 15;
/// The width that packs best: see journal/packing.md.
const COLUMN_BYTES: u16 = 204;
/// Bucket bytes for one more recipient of a shared text.
const RECIPIENT_BYTES: f64 = 20.0;
/// Bucket bytes for one more alert, with the room that it leaves empty in its last column. A text is
/// taken to be 280 bytes that do not compress.
const ALERT_BYTES: f64 = 420.0;
/// Column bytes that hold an alert to one person.
const LONE_ALERT_BYTES: u16 = 402;
/// The pace carries the peak in this time, where the uplinks allow. It is under the peak's two minutes,
/// for lost rounds.
const PEAK_MS: f64 = 75_000.0;

impl Settings {
    /// The default settings for a federation of this many relays, at ε = 0.
    pub fn sized_for(relays: u16, peak: u32) -> Self {
        let mut settings = Self {
            buckets: 256,
            shards: relays.clamp(1, 256),
            replicas: replicas(relays.into()),
            round_ms: 2000,
            column_bytes: COLUMN_BYTES,
            digest_bytes: digest_bytes_of(FORMAT, COLUMN_BYTES),
            parcel_buckets: None,
            peak,
            pace: 1,
            express_per_minute: 60,
            ticket_format: None,
            retention_rounds: None,
            budget: None,
            record_format: FORMAT,
            selection: Some("rota".into()),
            uplink_mbit: None,
            members: None,
            page_lag_ms: None,
            pace_for: crate::PaceFor::Whole,
            page_rounds: None,
        };
        settings.pace = pace(&settings);
        settings
    }

    /// Sets the record and the width, and the digest that follows from them.
    pub fn set_columns(&mut self, format: RecordFormat, column_bytes: u16) {
        self.record_format = format;
        self.column_bytes = column_bytes;
        self.digest_bytes = digest_bytes_of(format, column_bytes);
    }
}

/// The replicas of each shard in a federation of this many cooperatives.
///
/// Two majorities of an even number share two replicas, so one that lies or forgets decides nothing.
/// Three cooperatives keep three, since with two no relay could fail.
pub fn replicas(cooperatives: usize) -> u8 {
    match cooperatives {
        0..=2 => 2,
        3 => 3,
        4..=5 => 4,
        _ => 6,
    }
}

/// The most columns that an alert of 280 bytes to one person takes. A correction of over 273 may take one more.
pub fn lone_alert_columns(settings: &Settings) -> u16 {
    LONE_ALERT_BYTES.div_ceil(settings.column_bytes)
}

/// The most lanes that an organizer is listed with.
pub fn most_listed_lanes(settings: &Settings) -> u16 {
    settings.pace.max(1).saturating_mul(MOST_PAGES)
}

/// The nearest count of lanes that holds a lone alert, and that she may be listed with.
pub fn usable_lanes(settings: &Settings, lanes: u16) -> u16 {
    (lanes.max(lone_alert_columns(settings))).min(most_listed_lanes(settings))
}

/// Bytes in each bucket that carry `notifications` with 280-byte texts from `alerts` senders.
pub fn bucket_bytes(settings: &Settings, notifications: f64, alerts: f64) -> f64 {
    let recipients = notifications / f64::from(settings.buckets);
    recipients * RECIPIENT_BYTES + recipients.min(alerts) * ALERT_BYTES
}

/// How long the peak takes at the settings' pace, from many senders and with no audience keys.
pub fn peak_ms(settings: &Settings) -> f64 {
    peak_columns(settings) / f64::from(settings.pace) * f64::from(settings.round_ms)
}

fn peak_columns(settings: &Settings) -> f64 {
    bucket_bytes(settings, settings.peak.into(), PEAK_SENDERS) / f64::from(settings.column_bytes)
}

/// The pace that the peak needs, whatever the uplinks. Call it again after changing a setting.
pub fn pace(settings: &Settings) -> u16 {
    let rounds = PEAK_MS / f64::from(settings.round_ms);
    ((peak_columns(settings) / rounds).ceil() as u16).max(MIN_COLUMNS)
}

/// The settings of a federation whose relays all had the mean uplink of those that stay, and how many
/// stay. Phones spread in proportion, so it carries the same pace.
pub fn fitted(settings: &Settings, relays: &[RelayEntry]) -> (Settings, usize) {
    let staying = Vec::from_iter(relays.iter().filter(|relay| !relay.retiring));
    let mut settings = settings.clone();
    settings.uplink_mbit = settings.uplink_mbit.map(|usual| {
        let kbit = staying
            .iter()
            .map(|it| it.uplink_kbit.map_or(u64::from(usual) * 1000, u64::from));
        (kbit.sum::<u64>() / staying.len().max(1) as u64 / 1000).max(1) as u32
    });
    (settings, staying.len())
}

/// The phones that each relay with a shard serves. `None` if the settings do not say.
pub fn phones_per_relay(settings: &Settings, relays: usize) -> Option<f64> {
    let holders = relays.min(usize::from(settings.shards) * usize::from(settings.replicas));
    Some(settings.members? as f64 / holders as f64)
}

/// The part of a relay's uplink that its phones' pages take. `None` if the settings do not say.
pub fn uplink_filled(settings: &Settings, relays: usize) -> Option<f64> {
    let bytes_per_s = egress::stream_bytes_per_s(settings) * phones_per_relay(settings, relays)?;
    Some(bytes_per_s * 8.0 / (f64::from(settings.uplink_mbit?) * 1e6))
}

/// The largest pace up to `wanted` that leaves slack on the uplinks, or else the least there is.
pub fn fitting_pace(settings: &Settings, relays: usize, wanted: u16) -> u16 {
    let fits = |pace: &u16| {
        let settings = Settings {
            pace: *pace,
            ..settings.clone()
        };
        uplink_filled(&settings, relays).is_none_or(|filled| filled <= UPLINK_FRACTION)
    };
    (MIN_COLUMNS..=wanted).rfind(fits).unwrap_or(MIN_COLUMNS)
}

/// The lanes of an organizer who joins a federation whose rosters already add up to its peak.
pub fn lanes(settings: &Settings, roster: u32) -> u16 {
    lanes_among(settings, roster, u64::MAX)
}

/// An organizer's lanes, which are her part of the turns. They follow what her part of a citywide alert
/// takes in a bucket, so that all finish together. journal/shares.md compares other rules.
pub fn lanes_among(settings: &Settings, roster: u32, all_rosters: u64) -> u16 {
    let for_records = likely_list(settings, roster.into()) / recipients_for_a_lane(settings);
    let lanes = TEXT_LANES.saturating_add(for_records.round() as u16);
    usable_lanes(
        settings,
        lanes.max(lanes_in_a_round(settings, roster, all_rosters)),
    )
}

/// One whose roster is near the peak may be the only sender, and then writes to all of it.
fn likely_list(settings: &Settings, roster: f64) -> f64 {
    roster * (roster / f64::from(settings.peak.max(1))).clamp(USUAL_LIST, 1.0)
}

/// The largest roster that is listed with so many lanes.
pub(crate) fn largest_roster(settings: &Settings, lanes: u16) -> u64 {
    let for_records = f64::from(lanes.saturating_sub(TEXT_LANES)) + 0.5;
    let list = for_records * recipients_for_a_lane(settings);
    (list * f64::from(settings.peak))
        .sqrt()
        .clamp(list, list / USUAL_LIST) as u64
}

/// A lane stands for half a column of records in each bucket, so that rounding costs little.
fn recipients_for_a_lane(settings: &Settings) -> f64 {
    let records = (settings.column_bytes.saturating_sub(SALT_BYTES) / RECORD_BYTES).max(1);
    f64::from(records) / 2.0 * f64::from(settings.buckets)
}

/// A power of two that covers twice her roster's part of the pace, so that a few organizers can fill
/// the pages. More than she has members in a bucket buy nothing.
fn lanes_in_a_round(settings: &Settings, roster: u32, all_rosters: u64) -> u16 {
    let surge = all_rosters.min(settings.peak.into()).max(1);
    let wanted = (2 * u64::from(roster) * u64::from(settings.pace)).div_ceil(surge);
    let useful = wanted.min(roster.div_ceil(settings.buckets.into()).into());
    useful.next_power_of_two().min(settings.pace.into()) as u16
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CertifiedPage;

    fn city(uplink_mbit: u32) -> Settings {
        let mut settings = Settings {
            members: Some(2_000_000),
            uplink_mbit: Some(uplink_mbit),
            ..Settings::sized_for(48, 600_000)
        };
        settings.pace = fitting_pace(&settings, 48, pace(&settings));
        settings
    }

    #[test]
    fn the_city_takes_the_largest_pace_that_leaves_slack() {
        for uplink_mbit in [400, 1000] {
            let mut settings = city(uplink_mbit);
            assert!(uplink_filled(&settings, 48).unwrap() <= UPLINK_FRACTION);
            settings.pace += 1;
            assert!(uplink_filled(&settings, 48).unwrap() > UPLINK_FRACTION);
        }
        let page = CertifiedPage::wire_bytes(&city(1000), city(1000).pace);
        let page = egress::with_tls(page - crate::page::CONTEXT_BYTES);
        assert_eq!(page / 2, 2245);
        assert_eq!(city(10_000).pace, pace(&city(10_000)));
        assert_eq!(city(1).pace, MIN_COLUMNS);
    }

    #[test]
    fn every_peak_and_roster_gets_usable_settings() {
        let mut last_pace = MIN_COLUMNS;
        for peak in [0, 1, 6_000, 60_000, 600_000, 6_000_000] {
            let settings = Settings::sized_for(48, peak);
            assert_eq!(lanes(&settings, 0), TEXT_LANES);
            assert_eq!(lanes(&settings, u32::MAX), MOST_PAGES * settings.pace);
            assert_eq!(settings.check(), Ok(()));
            assert!(settings.pace >= last_pace);
            last_pace = settings.pace;
            for roster in [0, 1000, 5000, 100_000, 318_000, 600_000] {
                let given = lanes(&settings, roster);
                assert!(
                    largest_roster(&settings, given) >= roster.into()
                        || given == most_listed_lanes(&settings)
                );
                assert!(
                    largest_roster(&settings, given - 1) <= roster.into() || given <= settings.pace
                );
            }
        }
    }

    #[test]
    fn lanes_are_nearly_equal_until_a_roster_nears_the_peak() {
        let listed = [100, 5_000, 60_000, 600_000].map(|roster| lanes(&city(1000), roster));
        assert_eq!(listed, [4, 5, 18, 365]);
    }

    #[test]
    fn a_small_federation_on_a_rota_can_use_its_whole_pace() {
        let settings = Settings::sized_for(4, 600_000);
        assert_eq!(lanes(&settings, 5_000), TEXT_LANES + 1);
        assert_eq!(lanes_among(&settings, 5_000, 10_000), settings.pace);
        assert_eq!(lanes_among(&settings, 200, 200), TEXT_LANES);
    }
}
