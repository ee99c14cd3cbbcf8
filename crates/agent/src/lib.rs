//! The organizer's always-on agent.
//!
//! | Folder | Job |
//! | --- | --- |
//! | `interface` | [`Agent`], the way in for programs, and [`http`], which puts it on a local port |
//! | `worker` | The one task that holds all below but the links, and decides what is done next |
//! | `duties` | What it does, one job to a file: accepting drafts, imports, the review, backups and so on |
//! | `following` | Rules for passing a desk's alerts on, what has come under them, and the phone that reads it |
//! | `dispatch` | What is being sent, kept in step with the books |
//! | `sending`, `cohorts` | Columns that are ready for the next offer; who shares an audience key with whom |
//! | `books` | What the agent knows: the clock, the directories, its settings, and the next two |
//! | `outbox` | Accepted alerts, and how far each has got |
//! | `roster` | People, their groups and their phones |
//! | `store` | The sealed database |
//! | `links` | All that a relay can see. It offers cover when no column is ready, and never waits for the worker |
//!
//! Each leans only on those below it. A new job is a new file in `duties`.

mod books;
mod cohorts;
mod deputies;
mod device;
mod dispatch;
mod duties;
mod error;
mod following;
mod interface;
mod likeness;
mod links;
mod names;
mod options;
mod outbox;
mod profile;
mod review;
mod roster;
mod sending;
mod status;
mod store;
mod threads;
mod tokens;
#[cfg(test)]
mod wall;
mod worker;

use error::Result;
#[cfg(not(test))]
use lantern_protocol::clock::now_ms;
#[cfg(test)]
use wall::now_ms;

pub use deputies::{Deputies, Deputy, DeputyState, KeyRequest, Removal, Unlock};
pub use duties::invitations::{Print, TakenBack};
pub use duties::mail_merge::{INVITATION_HEADING, MailMerge};
pub use error::{Affected, Departure, DepartureKind, Error, Flagged, NamedBy, Naming, Refusal};
pub use following::rule::{
    Desk, Fate, Following, Hold, Incoming, MOST_PER_HOUR, Rule, Standing, Unfollowed,
};
#[cfg(feature = "simulation")]
pub use interface::SimulatedAgent;
pub use interface::{Agent, EXPORT_HEADINGS, Import, Rehearsal, Replies, Restored, http};
pub use lantern_notification::{AlertId, Kind, MAX_TEXT_BYTES};
pub use likeness::{Likeness, contact_key};
pub use names::headings;
pub use names::label::Label;
pub use names::{group_key, id_key, is_within, name_key, search_key, value_key};
pub use options::Options;
pub use outbox::alert::{
    Accepted, AlertStatus, AlertsPage, AlertsQuery, Draft, Event, Preview, Shown, State,
    TextPreview, Unmatched,
};
pub use outbox::audience::{Audience, Filter, Mix, any_of};
pub use outbox::texts::{Texts, Variant};
pub use outbox::unreached::{Miss, Unreached};
pub use profile::Login;
pub use profile::{NewPreferences, Preferences, Route};
pub use review::{AlertDecision, Decisions, InvitationDecision, Review};
pub use roster::answers::{Answer, Answers};
pub use roster::change::{Change, Differing, Upserted};
pub use roster::choices::{Choice, Role};
pub use roster::departures::Regrouping;
pub use roster::held_replies::{Doubt, Question};
pub use roster::links::holds_invitation;
pub use roster::person::{
    Answered, Arrival, Enrolment, Group, Identified, Invited, LeftBehind, Listed, MAX_PEOPLE,
    Named, Others, PeoplePage, PeopleQuery, Person, ReplyOutcome, Stage,
};
pub use roster::renewals::Renewals;
pub use roster::roles::{Heading, Meaning, Roles};
pub use roster::upsert::{NO_VERSION, Renamed, Upsert};
pub use roster::values::Tally;
pub use roster::{Happened, Movement};
pub use sending::budget::Spending;
pub use status::{
    AudienceKeys, BackupStatus, Concern, Finding, Monitor, Organizer, Outage, Sending,
    ShardTraffic, Status, Traffic, Vitals,
};
pub use store::Lock;
pub use store::staging::save as save_file;
pub use tokens::{Grant, Issued, SendGrant, Token};
