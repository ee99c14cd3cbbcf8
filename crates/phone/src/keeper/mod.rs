//! The half of a phone that holds the member's keys and inbox. It is free of I/O.

mod absence;
mod acts;
mod alert;
mod announcements;
mod cursor;
mod enrolment;
mod entry;
mod entry_id;
mod erasure;
mod event;
mod folding;
mod handed;
mod health;
mod household;
mod inbox;
mod member;
mod order;
mod owed;
mod pace;
mod people;
mod preferences;
mod record;
mod repeats;
mod reports;
mod run;
mod short_runs;
mod state;
mod status;
mod time;
mod told;
mod unsearched;
mod window;

pub use acts::Wishes;
pub(crate) use alert::NO_ENROLMENT;
pub use alert::{Alert, AlsoFrom, InboxEntry, PassedOn};
pub(crate) use announcements::{Announcement, Announcements};
pub use enrolment::{EnrolmentState, EnrolmentStatus};
pub(crate) use entry::Rank;
pub use entry_id::EntryId;
#[cfg(test)]
pub(crate) use erasure::Erasure;
pub use event::{Event, Fork};
pub(crate) use household::Household;
#[cfg(test)]
pub(crate) use inbox::Deleted;
pub(crate) use inbox::Inbox;
pub use member::{Joined, Left, Member};
pub use pace::{EncryptedTerms, LightTerms, Pace, PaceStatus};
pub(crate) use people::People;
pub use people::Who;
pub use preferences::{Preferences, QuietHours};
pub(crate) use record::{Progress, Record, RunStatus};
pub(crate) use repeats::admit;
pub(crate) use state::State;
pub use status::{OrganizerState, OrganizerStatus, Status};
pub use window::Window;
