//! The organizer's always-on agent.
//!
//! | Folder | Job |
//! | --- | --- |
//! | `interface` | [`Agent`], the way in for programs, and [`http`], which puts it on a local port |
//! | `worker` | The one task that owns the next five, and keeps them in step |
//! | `roster` | People, their groups and their phones |
//! | `cohorts` | Who shares an audience key with whom |
//! | `outbox` | Accepted alerts, and how far each has got |
//! | `sending` | Columns that are ready for the next offer |
//! | `store` | The sealed database |
//! | `links` | All that a relay can see. It offers cover when no column is ready, and never waits for the worker |

mod cohorts;
mod deputies;
mod device;
mod error;
mod interface;
mod links;
mod options;
mod outbox;
mod profile;
mod review;
mod roster;
mod sending;
mod status;
mod store;
mod threads;
#[cfg(test)]
mod wall;
mod worker;

#[cfg(not(test))]
use lantern_protocol::clock::now_ms;
#[cfg(test)]
use wall::now_ms;

pub use deputies::{Deputies, Deputy, DeputyState, KeyRequest, Removal, Unlock};
pub use error::{Affected, Error, Flagged, Refusal};
pub use interface::{Agent, EXPORT_HEADINGS, Import, Replies, Restored, http};
pub use lantern_notification::{AlertId, Kind, MAX_TEXT_BYTES};
pub use options::Options;
pub use outbox::alert::{
    Accepted, AlertStatus, AlertsPage, AlertsQuery, Draft, Event, Preview, Shown, State,
    TextPreview, Unmatched,
};
pub use outbox::audience::{Audience, Filter, Mix, any_of};
pub use outbox::texts::{Texts, Variant};
pub use profile::Login;
pub use profile::{Preferences, Route};
pub use review::{AlertDecision, Decisions, InvitationDecision, Review};
pub use roster::choices::{Choice, Role};
pub use roster::departures::{Departure, DepartureKind, Naming, Regrouping};
pub use roster::headings;
pub use roster::held_replies::{Doubt, Question};
pub use roster::names::{group_key, id_key, is_within, name_key, search_key, value_key};
pub use roster::person::{
    Answered, Arrival, Change, Enrolment, Group, Identified, Invited, LeftBehind, Listed,
    MAX_PEOPLE, Named, Others, PeoplePage, PeopleQuery, Person, ReplyOutcome, Stage, Upserted,
};
pub use roster::renamings::{Answer, Answers, Label};
pub use roster::roles::{Heading, Meaning, Roles};
pub use roster::upsert::{NO_VERSION, Renamed, Upsert};
pub use roster::values::Tally;
pub use roster::{Happened, Movement};
pub use sending::budget::Spending;
pub use status::{
    AudienceKeys, BackupStatus, Concern, Finding, Organizer, Outage, Sending, ShardTraffic, Status,
    Traffic,
};
pub use store::Lock;
pub use store::staging::save as save_file;
pub use worker::{Print, TakenBack};
