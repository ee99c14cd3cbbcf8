//! What strangers, and other replicas, can make a relay hold and do. docs/http.md states these.

use lantern_protocol::egress;
use lantern_subscription::encrypted::{Asked, SLOT_COUNTS};
use lantern_subscription::frames::{MAX_FETCH_PAGES, Trouble};
use lantern_subscription::{Sealed, answer_bytes};

use crate::Replica;

/// Subscriptions at one front, unless the relay is told otherwise. A city's relay has 45,000, and half as many again
/// when two of six replicas are dead. Large networks may take three quarters. A question counts for one with each
/// pair of slots.
pub const SUBSCRIPTIONS: usize = 96_000;
/// Their long shares' memory, likewise. A share has 4.5 kB in a city, and 21 kB in a country.
pub const SHARE_MIB: usize = 2048;
/// A bucket's newest pages, whose tables stay in memory. Reading them is no scan.
pub const RECENT_PAGES: u64 = 40;
/// The part of the uplink that subscriptions may take. The rest is for the mesh and handshakes.
pub const UPLINK_PART: f64 = 0.9;
/// What a phone may leave unread: this, and so many pages' answers to her questions.
pub const UNREAD_BYTES: usize = 64 << 10;
pub(crate) const UNREAD_PAGES: usize = 8;
/// About what opening a sealed share takes of a processor.
pub(crate) const OPEN_US: u64 = 40;
/// For a published page that a following starts with, however fast the uplink is.
const LEAST_PAGE_US: u64 = 20;
/// How far from a partner's next page a following may start.
pub(crate) const FOLLOW_WITHIN: u64 = 16;
/// A front asks its partners to sign their time no more often.
pub(crate) const STAMP_EVERY_MS: u64 = 50;
/// A front and a partner each speak twice a second.
pub(crate) const UNHEARD_MS: u64 = 2000;
pub(crate) const FULL_WAIT_MS: u32 = 5000;
pub(crate) const FULL: Trouble = Trouble::Full {
    wait_ms: FULL_WAIT_MS,
};

/// Around a change of layout, each phone has sharings for both. Only one layout has new pages, and so
/// takes the uplink. So the limits on shares are for each layout, and all together get this many times that.
pub(crate) const LAYOUTS: usize = 2;

/// A relay counts as full for this long after it had no room for a share.
const FULL_FOR_MS: u64 = 60_000;

/// How near a front or a partner is to its limit on shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fill {
    pub percent: u64,
    /// It has no room, or has lately had none for someone. That can be from 75% on.
    pub is_full: bool,
}

impl Fill {
    /// By the tightest of several limits, each with what counts against it.
    pub(crate) fn of(
        held: &[(usize, usize)],
        refused_ms: Option<u64>,
        replica: &impl Replica,
    ) -> Self {
        let percent =
            |(held, limit): &(usize, usize)| (100 * held).checked_div(*limit).unwrap_or(100);
        let percent = held.iter().map(percent).fold(0, usize::max) as u64;
        let has_refused = refused_ms.is_some_and(|it| replica.now().ms < it + FULL_FOR_MS);
        Self {
            percent,
            is_full: percent >= 100 || has_refused,
        }
    }
}

/// Whether one more fits. The last quarter of `limit` is kept for those who hold fewer than `few`, so a
/// carrier's or a proxy's many phones can take most of it, and no one client all.
pub(crate) fn fits((total, limit): (usize, usize), (own, few): (usize, usize)) -> bool {
    total < if own < few { limit } else { limit - limit / 4 }
}

/// The most shares of one sharing.
pub(crate) fn most_shares(replica: &impl Replica) -> usize {
    let versions = (replica.directories()).current_and_coming(replica.now().unix_ms);
    versions
        .map(|it| it.settings.majority())
        .fold(2, usize::max)
}

/// The replicas that a sharing can do without. So many may lie about being slow.
pub(crate) fn spare_replicas(replica: &impl Replica) -> usize {
    let in_force = replica.directories().at_time(replica.now().unix_ms);
    usize::from(in_force.settings.replicas).saturating_sub(most_shares(replica))
}

/// What one answer takes of the uplink, in nanoseconds.
fn answer_ns(replica: &impl Replica) -> u64 {
    let wire_bytes = egress::with_packets(answer_bytes(&replica.directories().latest().settings));
    (replica.uplink_kbit()).map_or(0, |kbit| wire_bytes as u64 * 8_000_000 / kbit.max(1))
}

/// No more than `most`, nor than there is memory for, nor than the uplink carries if every other replica
/// is the front of as many.
pub(crate) fn subscriptions(most: usize, replica: &impl Replica) -> usize {
    let most = most.min(long_shares(replica));
    let in_force = replica.directories().at_time(replica.now().unix_ms);
    let each_ns = most_shares(replica) as u64 * answer_ns(replica);
    let carried = (1_000_000 * in_force.settings.page_gap_ms()).checked_div(each_ns);
    carried.map_or(most, |carried| {
        most.min((UPLINK_PART * carried as f64) as usize)
    })
}

/// What the uplink carries for subscriptions between two pages.
pub(crate) fn page_wire_bytes(replica: &impl Replica) -> usize {
    let in_force = replica.directories().at_time(replica.now().unix_ms);
    let bytes = |kbit| UPLINK_PART * kbit as f64 / 8.0 * in_force.settings.page_gap_ms() as f64;
    replica
        .uplink_kbit()
        .map_or(usize::MAX / 100, |it| bytes(it) as usize)
}

pub(crate) fn uplink_us(bytes: usize, replica: &impl Replica) -> u64 {
    (replica.uplink_kbit()).map_or(0, |kbit| 8000 * bytes as u64 / kbit.max(1))
}

/// Questions are taken in no faster than the uplink passes them on to partners.
pub fn upload_us(bytes: usize, replica: &impl Replica) -> u64 {
    let assumed = 1000 * u64::from(egress::DEFAULT_UPLINK_MBIT);
    8000 * bytes as u64 / replica.uplink_kbit().unwrap_or(assumed).max(1)
}

/// As many as there is memory for.
pub(crate) fn long_shares(replica: &impl Replica) -> usize {
    replica.share_bytes() / longest_share(replica)
}

/// The answers that a front has under way for fetches of one kind: what the uplink carries in half a
/// second if every front asks for as many, and 14 MB at most. More would wait until they were given up.
pub(crate) fn fetch_window(replica: &impl Replica) -> u64 {
    const MOST: u64 = 32_768;
    let carried = 500_000_000_u64.checked_div(most_shares(replica) as u64 * answer_ns(replica));
    carried.unwrap_or(MOST).clamp(2 * MAX_FETCH_PAGES, MOST)
}

/// What one share's answer for a published page takes of a front's time for requests. It goes among the
/// answers for new pages, so all of those together get half of the uplink at most.
pub(crate) fn newest_page_us(replica: &impl Replica) -> u64 {
    LEAST_PAGE_US.max(2 * most_shares(replica) as u64 * answer_ns(replica) / 1000)
}

/// What any request takes, for its reply and the frames to partners.
pub(crate) fn least_request_us(replica: &impl Replica) -> u64 {
    newest_page_us(replica) / 2
}

/// No honest request but an `Ask` is longer: a long share under the widest layout, and a seed for each partner.
pub fn request_bytes(replica: &impl Replica) -> usize {
    longest_share(replica) + 256 * most_shares(replica)
}

/// No honest `Ask` is longer: the most slots under any layout so far, and a seed.
pub fn ask_bytes(replica: &impl Replica) -> usize {
    let slot_bytes = Asked::most_slot_bytes(replica.directories().most_channels());
    SLOT_COUNTS[SLOT_COUNTS.len() - 1] * slot_bytes + 256
}

/// A backlog may be under any earlier layout.
fn longest_share(replica: &impl Replica) -> usize {
    Sealed::long_bytes(replica.directories().most_channels())
}
