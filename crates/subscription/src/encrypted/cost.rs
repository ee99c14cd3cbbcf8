//! What encrypted reads take of phones and relays, as members and administrators are quoted it.

use lantern_encrypted_read::{Shape, own_bytes, shared_bytes};
use lantern_protocol::answer::row_bytes;
use lantern_protocol::{Certificate, Directory, costs, egress, sizing};

use super::{SLOT_COUNTS, Voucher};
use crate::partner_frames::Ticket;

/// A live page's frame, without its certificate and its halves.
const FRAME_BYTES: usize = 105;
/// A phone fetches one page in so many whole, and computes its answer herself.
pub const PAGES_AN_AUDIT: u64 = 1000;

/// A day of a phone that is always connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Cost {
    /// The TCP payload of her answers, her audits, and a new question each day.
    pub bytes_a_day: u64,
    /// A page is no larger than her answers, so the phone reads whole pages and trusts nobody.
    pub reads_whole: bool,
}

/// The mean relay's, if all phones read encrypted and are always connected.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RelayCost {
    /// With the mesh, and with packets' headers.
    pub sent_bytes_per_s: f64,
    /// The questions that it holds, as a front and as a partner.
    pub memory_bytes: f64,
}

impl Cost {
    /// `None` if phones ask no questions, or if the directory does not say how many phones there are.
    pub fn of_relay(directory: &Directory) -> Option<RelayCost> {
        Cost::of(directory, 1).filter(|it| !it.reads_whole)?;
        let (settings, relays) = sizing::fitted(&directory.settings, &directory.relays);
        let pairs = sizing::phones_per_relay(&settings, relays)? * costs::SUBSCRIPTIONS_PER_PHONE;
        let (slots, shape) = (
            SLOT_COUNTS[0],
            Shape::new(directory.settings.pace.into()).ok()?,
        );
        let each_day = costs::whole_bytes_a_day(&settings) / PAGES_AN_AUDIT as f64
            + (slots * shape.question_bytes()) as f64;
        let each = Cost::wire_bytes(directory, slots) as f64 * 1000.0
            / costs::page_ms(&settings) as f64
            + each_day / costs::DAY_S;
        Some(RelayCost {
            sent_bytes_per_s: pairs * each + egress::mesh_kbit(directory) as f64 * 125.0,
            memory_bytes: 2.0 * pairs * (slots * shape.question_memory_bytes()) as f64,
        })
    }

    /// What the mean relay sends if all phones read as a new member's does.
    pub fn relay_bytes_per_s(directory: &Directory) -> Option<f64> {
        let encrypted = Cost::of_relay(directory).map_or(0.0, |it| it.sent_bytes_per_s);
        Some(costs::relay_bytes_per_s(directory)?.max(encrypted))
    }

    /// The part of the relays' uplinks that this takes.
    pub fn uplink_filled(directory: &Directory) -> Option<f64> {
        let more = Cost::relay_bytes_per_s(directory)? / costs::relay_bytes_per_s(directory)?;
        Some(costs::uplink_filled(directory)? * more.max(1.0))
    }

    /// For a member of so many organizers. `None` at the whole pace, and for more channels than the algebra carries.
    pub fn of(directory: &Directory, organizers: usize) -> Option<Self> {
        let settings = &directory.settings;
        directory.layout.as_ref()?;
        let slot_bytes = Shape::new(settings.pace.into()).ok()?.question_bytes();
        let answers = |slots| costs::a_day(settings, Self::answer_bytes(directory, slots)) as u64;
        let whole = costs::whole_bytes_a_day(settings) as u64;
        let (most, organizers) = (SLOT_COUNTS[SLOT_COUNTS.len() - 1], organizers.max(1));
        let questions = (0..organizers).step_by(most).map(|before| {
            let fits = |slots: &usize| before + slots >= organizers;
            SLOT_COUNTS.into_iter().find(fits).unwrap_or(most)
        });
        let answers: u64 = questions.clone().map(answers).sum();
        let reads_whole = whole <= answers;
        Some(Self {
            bytes_a_day: if reads_whole {
                whole
            } else {
                answers + (questions.sum::<usize>() * slot_bytes) as u64 + whole / PAGES_AN_AUDIT
            },
            reads_whole,
        })
    }

    /// What a page takes of the uplinks of her front and her partner together.
    pub fn wire_bytes(directory: &Directory, slots: usize) -> usize {
        egress::with_packets(Self::answer_bytes(directory, slots)) + size_of::<(Ticket, Voucher)>()
    }

    /// The frame that answers a question of so many slots for one page.
    pub fn answer_bytes(directory: &Directory, slots: usize) -> usize {
        let (settings, row) = (&directory.settings, row_bytes(&directory.settings));
        FRAME_BYTES + Certificate::wire_bytes(settings) + shared_bytes(row) + slots * own_bytes(row)
    }
}
