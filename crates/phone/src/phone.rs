//! A phone: its state, where that is stored, and the two threads that run it.

use std::path::Path;
use std::sync::mpsc::RecvTimeoutError;
use std::thread;
use std::time::Duration;

use lantern_notification::{Invitation, Reply};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, OrganizerId, PageNumber};

use crate::chain::Cursor;
use crate::database::Database;
use crate::handover::{Taker, handover};
use crate::net::Network;
use crate::reader::{Reader, Report};
use crate::state::{Record, State};
use crate::{Control, Error, Event, Fork, InboxEntry, Member, Reads, Status};

/// An app may hang up when it first hears whether the phone is current. It hears that a whole number
/// of these after the reader knew, so that the time spent on an alert does not show.
const VERDICT_STEP_MS: u64 = 500;
/// A run that is still catching up counts as cut off when it has got nowhere for this long.
const CATCH_UP_STALL_MS: u64 = 15_000;

/// How a phone reads.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub reads: Reads,
    /// Read from this HTTP cache instead of the replicas, as `http[s]://HOST[:PORT]`.
    pub cache: Option<String>,
}

/// One member's cursor and inbox.
pub struct Phone {
    state: State,
    database: Option<Database>,
}

impl Phone {
    /// Sets a phone up in `folder`. It will read every page from now on, whenever it first runs.
    pub fn create(folder: &Path, directories: Directories, member: Member) -> Result<Self, Error> {
        let state = State::new(directories, Record::new(member, None, now_ms()));
        let database = Some(Database::create(folder, &state)?);
        Ok(Self { state, database })
    }

    /// Any number of handles may be open, in any process, but only one can run.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let (database, state) = Database::open(folder)?;
        Ok(Self {
            state,
            database: Some(database),
        })
    }

    /// A simulated phone, whose storage lasts as long as the value.
    pub fn in_memory(directories: Directories, member: Member, first: PageNumber) -> Self {
        let record = Record::new(member, Some(Cursor::starting_at(first)), now_ms());
        Self {
            state: State::new(directories, record),
            database: None,
        }
    }

    pub fn directories(&self) -> &Directories {
        &self.state.directories
    }

    /// Takes newer versions of the directory that came by hand, as with an invitation.
    pub fn add_directories(&mut self, newer: &Directories) -> Result<(), Error> {
        self.update(&mut Vec::new(), |state, events| {
            newer
                .iter()
                .try_for_each(|version| state.add_directory(version.clone(), events))
        })
    }

    /// Takes an invitation, and returns the reply to hand back. Nothing is sent to a relay.
    pub fn join(&mut self, invitation: &Invitation) -> Result<Reply, Error> {
        self.update(&mut Vec::new(), |state, _| {
            state
                .record
                .member
                .join(invitation, state.directories.latest(), &mut rand::rng())
        })
    }

    /// Alerts from a blocked organizer are skipped for good. She cannot tell.
    pub fn set_blocked(&mut self, organizer: OrganizerId, blocked: bool) -> Result<(), Error> {
        self.update(&mut Vec::new(), |state, _| {
            state.record.member.set_blocked(organizer, blocked)
        })
    }

    /// As of when this handle was opened or last changed the phone, like [`Phone::inbox`].
    pub fn status(&self) -> Status {
        self.state.status(now_ms())
    }

    /// Every alert, once, newest first.
    pub fn inbox(&self) -> Vec<InboxEntry> {
        self.state.entries(now_ms())
    }

    pub fn forks(&self) -> &[Fork] {
        &self.state.forks
    }

    /// Reads the bucket until `control` is stopped, calling `on_event` on this thread after each
    /// change is stored. Only storage can make it fail: the network is retried for ever.
    pub fn run(
        &mut self,
        options: &Options,
        control: &Control,
        mut on_event: impl FnMut(Event),
    ) -> Result<(), Error> {
        if let Reads::Light(light) = options.reads {
            if options.cache.is_some() || self.directories().latest().settings.replicas < 2 {
                return Err(Error::NoSecondReplica);
            } else if !light.is_valid() {
                return Err(Error::BadRate);
            }
        }
        let network = Network::new(control, options.cache.as_deref())?;
        let _lock = self.database.as_ref().map(Database::lock).transpose()?;
        let start = self.update(&mut Vec::new(), |state, _| {
            Ok(state.begin_run(options.reads))
        })?;
        let (mut giver, reports) = handover();
        let read = move || {
            let mut report = |report| giver.give(report);
            let (cached, rng) = (options.cache.is_some(), rand::make_rng());
            Reader::new(start, options.reads, cached, network, rng, &mut report).run();
        };
        thread::scope(|scope| {
            thread::Builder::new()
                .name("phone reader".into())
                .spawn_scoped(scope, read)?;
            let _stop = StopOnDrop(control);
            self.keep(reports, control, &mut on_event)
        })
    }

    fn keep(
        &mut self,
        reports: Taker,
        control: &Control,
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Error> {
        let began_ms = now_ms();
        let (mut caught_up, mut said_current) = (false, None);
        let (mut events, mut level_ms) = (Vec::new(), None);
        loop {
            caught_up |= self.state.has_caught_up();
            let look_again_ms = match caught_up {
                true => self.state.current_until_ms(),
                false => self.state.record.moved_ms.max(began_ms) + CATCH_UP_STALL_MS,
            };
            let in_time = now_ms() < look_again_ms;
            if (caught_up || !in_time) && said_current != Some(in_time) {
                if said_current.replace(in_time).is_none() {
                    wait_for_step(control, level_ms.unwrap_or(look_again_ms));
                }
                on_event(if in_time {
                    Event::Current
                } else {
                    Event::CutOff
                });
            }
            let wait = look_again_ms
                .checked_sub(now_ms())
                .map(Duration::from_millis);
            let batch = match reports.take(wait.unwrap_or(Duration::from_secs(1))) {
                Ok(batch) => batch,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            let level = batch.iter().find(|it| matches!(it, (Report::Level, _)));
            level_ms = level_ms.or(level.map(|(_, at_ms)| *at_ms));
            self.update(&mut events, |state, events| {
                (batch.into_iter())
                    .try_for_each(|(report, at_ms)| state.apply(report, at_ms, events))
            })?;
            events.drain(..).for_each(&mut *on_event);
        }
    }

    fn update<T>(
        &mut self,
        events: &mut Vec<Event>,
        change: impl FnOnce(&mut State, &mut Vec<Event>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        match &mut self.database {
            Some(database) => database.update(&mut self.state, events, change),
            None => change(&mut self.state, events),
        }
    }
}

/// Sleeps until the next whole step after `since_ms`.
fn wait_for_step(control: &Control, since_ms: u64) {
    let spent_ms = now_ms().saturating_sub(since_ms) % VERDICT_STEP_MS;
    control.sleep_until(control.now_ms() + VERDICT_STEP_MS - spent_ms);
}

/// Ends the reader however the keeper ends, even by a panic in the app's callback.
struct StopOnDrop<'a>(&'a Control);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}
