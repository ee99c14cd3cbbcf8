//! The half of a phone that holds the member's keys and inbox. It is free of I/O.

mod absence;
mod announcements;
mod blocking;
mod blocks;
mod enrolment;
mod entry;
mod entry_id;
mod erasure;
mod event;
mod handed;
mod inbox;
mod member;
mod order;
mod owed;
mod pace;
mod people;
mod posting;
mod preferences;
mod record;
mod repeats;
mod reports;
mod spares;
mod state;
mod status;
mod time;
mod unsearched;
mod window;

pub(crate) use announcements::{Announcement, Announcements};
pub(crate) use blocks::Blocks;
pub use enrolment::{EnrolmentState, EnrolmentStatus};
pub(crate) use entry::Rank;
pub use entry_id::EntryId;
#[cfg(test)]
pub(crate) use erasure::Erasure;
pub use event::{Event, Fork};
pub use inbox::{Alert, InboxEntry};
pub(crate) use inbox::{Deleted, Inbox, NO_ENROLMENT};
pub use member::{Joined, Left, Member};
pub use pace::{LightTerms, Pace, PaceStatus};
pub(crate) use people::People;
pub use people::Who;
pub use preferences::{Preferences, QuietHours};
pub(crate) use record::{Progress, Record, RunStatus};
pub(crate) use state::State;
pub use status::{OrganizerState, OrganizerStatus, Status};
pub use window::Window;
