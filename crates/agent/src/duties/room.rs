//! Whether the pages have enough room for her, in words for the organizer.

use lantern_protocol::CHANNEL_MEMBERS;
use lantern_protocol::old::UPGRADE_STEP;
use lantern_sending::Arrangement;

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::status::{Concern, Finding};

/// A roster may be larger than its channels were made for by one person in this many.
const SLACK_DIVISOR: u64 = 4;

fn holds(room: u64, people: u64) -> bool {
    people <= room + room / SLACK_DIVISOR
}

/// While the federation has yet to move to format 4.
pub fn outdated(books: &Books) -> Option<Finding> {
    let (listing, now_ms) = (&books.listing, books.clock.wall_ms());
    listing.has_old_records(now_ms).then_some(())?;
    let ends_ms = listing.up_to_date_ms(now_ms);
    let text = match ends_ms {
        Some(_) => "Alerts wait here until the federation's upgrade takes effect, at".into(),
        None => format!("Alerts are accepted and wait here, because {UPGRADE_STEP}."),
    };
    Some(Finding::new(Concern::OldFormat, text).at(ends_ms))
}

/// While the directory in force lacks this device.
pub fn not_listed(books: &Books) -> Finding {
    let (listing, now_ms) = (&books.listing, books.clock.wall_ms());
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
pub fn no_channel(dispatch: &Dispatch, books: &Books) -> Option<Finding> {
    (dispatch.sender.arrangement().awaits_layout()).then_some(())?;
    let room_ms = room_ms(dispatch, books, 1);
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

pub fn outgrown(dispatch: &Dispatch, books: &Books) -> Option<Finding> {
    let people = books.roster.enrolled().len();
    let room = capacity(dispatch, dispatch.sender.arrangement())
        .filter(|it| *it > 0 && !holds(*it, people))?;
    let room_ms = room_ms(dispatch, books, people);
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
pub fn thin_link(dispatch: &Dispatch, columns: u16) -> Finding {
    let sender = &dispatch.sender;
    let effect = match sender.arrangement() {
        Arrangement::Whole => format!("Lanes in use: {columns}. Large alerts take longer."),
        Arrangement::Light { .. } => format!(
            "Lantern uploads less, so even a short alert may wait {} s, and large ones take longer.",
            sender.pace().wait_ms(1).unwrap_or(0).div_ceil(1000)
        ),
    };
    let text =
        format!("This computer's link is too slow for all that Lantern would upload. {effect}");
    Finding::new(Concern::ThinLink, text)
}

/// The people whom her channels are made for. `None` at the whole pace.
fn capacity(dispatch: &Dispatch, arrangement: Arrangement) -> Option<u64> {
    let Arrangement::Light { channels, .. } = arrangement else {
        return None;
    };
    Some(u64::from(channels) * u64::from(CHANNEL_MEMBERS) * u64::from(dispatch.settings().buckets))
}

/// When a version that is to come first has room for so many of her people.
fn room_ms(dispatch: &Dispatch, books: &Books, people: u64) -> Option<u64> {
    let (key, directories) = (&books.listing.key, &books.listing.directories);
    let first = directories
        .current_and_coming(books.clock.wall_ms())
        .find(|it| {
            let room = capacity(dispatch, Arrangement::of(it, key));
            it.organizer_with_key(key).is_some() && room.is_none_or(|room| holds(room, people))
        })?;
    Some(first.settings.round_start_ms(first.activation))
}
