//! Whether the pages have enough room for her, in words for the organizer.

use lantern_protocol::CHANNEL_MEMBERS;
use lantern_sending::{Arrangement, Outdated};

use super::Worker;
use crate::status::{Concern, Finding};

/// A roster may be larger than its channels were made for by one person in this many.
const SLACK_DIVISOR: u64 = 4;

impl Worker {
    /// While the federation has yet to take a step of the upgrade.
    pub(super) fn outdated(&self) -> Option<Finding> {
        let (listing, now_ms) = (&self.listing, self.clock.wall_ms());
        let kind = match listing.outdated(now_ms)? {
            Outdated::Committee => Concern::Committee,
            Outdated::RecordFormat | Outdated::Both => Concern::OldFormat,
        };
        let (what, commands) = match Outdated::of(listing.directories.latest()) {
            None => {
                let text = "Alerts wait here until the federation's upgrade takes effect, at";
                return Some(Finding::new(kind, text).at(listing.up_to_date_ms(now_ms)));
            }
            Some(Outdated::RecordFormat) => ("format", "`lantern fed upgrade`"),
            Some(Outdated::Committee) => ("committee", "`lantern fed set --selection rota`"),
            Some(Outdated::Both) => (
                "committee and the format",
                "`lantern fed set --selection rota`, `lantern fed upgrade`",
            ),
        };
        let text = format!(
            "The federation still has the {what} of an earlier release, so alerts are accepted and wait here. Its administrator must run {commands} and `lantern fed publish`, once phones, relays and agents are upgraded."
        );
        Some(Finding::new(kind, text))
    }

    /// While the directory in force lacks this device.
    pub(super) fn not_listed(&self) -> Finding {
        let (listing, now_ms) = (&self.listing, self.clock.wall_ms());
        let in_force = listing.directories.at_time(now_ms);
        let text = match listing.entry(now_ms) {
            Some(hers) if in_force.organizer(hers.id).is_some() => "This device takes over on",
            Some(_) => {
                "Alerts are accepted, and wait here until the federation lists you. It will from"
            }
            None => {
                "The directory in force does not list this device, so it sends nothing. Ask the administrator."
            }
        };
        Finding::new(Concern::NotListed, text).at(listing.next_change_ms(now_ms))
    }

    /// While she is listed, and the layout lacks her.
    pub(super) fn no_channel(&self) -> Option<Finding> {
        (self.dispatch.sender.arrangement().awaits_layout()).then_some(())?;
        let room_ms = self.room_ms(1);
        let text = match room_ms {
            Some(_) => {
                "Alerts are accepted, and wait here until the federation's pages have room for you. They will from"
            }
            None => {
                "The federation lists you, but its pages have no room for you yet, so alerts are accepted and wait here. Ask the administrator when they will."
            }
        };
        Some(Finding::new(Concern::NoChannel, text).at(room_ms))
    }

    pub(super) fn outgrown(&self) -> Option<Finding> {
        let (arrangement, people) = (
            self.dispatch.sender.arrangement(),
            self.roster.enrolled().len(),
        );
        let room = self
            .capacity(arrangement)
            .filter(|it| *it > 0 && !holds(*it, people))?;
        let room_ms = self.room_ms(people);
        let next = match room_ms {
            Some(_) => "You get more room on",
            None => "Tell the administrator how many people you have, and expect to have.",
        };
        let text = format!(
            "{people} people are enrolled, and your room in the federation's pages is for {room}, so large alerts take longer. {next}"
        );
        Some(Finding::new(Concern::Outgrown, text).at(room_ms))
    }

    /// While an offer has no more than so many `columns` for a bucket.
    pub(super) fn thin_link(&self, columns: u16) -> Finding {
        let sender = &self.dispatch.sender;
        let effect = match sender.arrangement() {
            Arrangement::Whole => format!("Lanes in use: {columns}. Large alerts take longer."),
            Arrangement::Light { .. } => format!(
                "Lantern uploads less, so even a short alert may wait {} s, and large ones take longer.",
                sender.pace().wait_ms(1).unwrap_or(0).div_ceil(1000)
            ),
        };
        let text = format!(
            "Offers reach the relays late: this computer's link is too slow, or its processor too busy. {effect}"
        );
        Finding::new(Concern::ThinLink, text)
    }

    /// The people whom her channels are made for. `None` at the whole pace.
    fn capacity(&self, arrangement: Arrangement) -> Option<u64> {
        let Arrangement::Light { channels, .. } = arrangement else {
            return None;
        };
        Some(u64::from(channels) * u64::from(CHANNEL_MEMBERS) * u64::from(self.settings().buckets))
    }

    /// When a version that is to come first has room for so many of her people.
    fn room_ms(&self, people: u64) -> Option<u64> {
        let (key, directories) = (&self.listing.key, &self.listing.directories);
        let first = directories
            .current_and_coming(self.clock.wall_ms())
            .find(|it| {
                let room = self.capacity(Arrangement::of(it, key));
                it.organizer_with_key(key).is_some() && room.is_none_or(|room| holds(room, people))
            })?;
        Some(first.settings.round_start_ms(first.activation))
    }
}

fn holds(room: u64, people: u64) -> bool {
    people <= room + room / SLACK_DIVISOR
}
