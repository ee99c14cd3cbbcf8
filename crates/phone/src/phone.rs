//! A phone: its state, where that is stored, and the threads that run it.

use std::io;
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use lantern_link::dial::Proxy;
use lantern_notification::Invitation;
use lantern_protocol::{Directories, OrganizerId, PageNumber};

use crate::chain::Cursor;
use crate::clock::{Moment, Zone};
use crate::consent::{Choice, Consent};
use crate::error::Error;
use crate::handover::{ReportReceiver, ReportSender, Stamped, handover};
use crate::keeper::{
    EnrolmentStatus, EntryId, Event, Fork, Household, InboxEntry, Joined, Left, Member,
    Preferences, Record, State, Status, Who, Wishes,
};
use crate::lookup::Lookup;
use crate::net::{Control, Courier, EventLoop, LookedUp, Sockets, look_up, post};
use crate::options::Options;
use crate::pool::Pool;
use crate::postbag::{Attempt, Posting};
use crate::reader::{Reader, Resources};
use crate::report::{Report, Start};
use crate::store::{RunLock, Store};
use crate::system_clock::uptime_ms;
use crate::telling::{Heard, Teller, telling};
use crate::verdict::Verdict;

/// An app may hang up when it first hears whether the phone is current. It hears that a whole number
/// of these after the reader knew, so that the time spent on an alert does not show.
const VERDICT_STEP_MS: u64 = 500;
/// A run that gets no reports still looks this often for what other handles changed.
const LOOK_AGAIN_MS: u64 = 2000;
/// A reader goes back for dropped pages only as one of these begins on its own clock, so that the
/// time spent on an alert does not show there either.
const GO_BACK_STEP_MS: u64 = 2000;

/// One member's cursor and inbox.
pub struct Phone {
    state: State,
    store: Option<Store>,
    wishes: Wishes,
}

impl Phone {
    /// Sets a phone up in `folder`. It will read every page from now on, whenever it first runs.
    /// That is the member's word for the paces in `directories`, so show her [`Status::pace`] before it does.
    pub fn create(folder: &Path, directories: Directories, member: Member) -> Result<Self, Error> {
        let mut state = State::new(directories, member, Record::new(None, Moment::now()));
        state.record.handed.doubt(&state.directories);
        let store = Some(Store::create(folder, &state)?);
        Ok(Self::new(state, store))
    }

    /// Any number of handles may be open, in any process, but only one can run.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let (store, state) = Store::open(folder)?;
        let mut phone = Self::new(state, Some(store));
        phone.tidy()?;
        Ok(phone)
    }

    /// A simulated phone, whose storage lasts as long as the value. It agrees to every pace.
    pub fn in_memory(directories: Directories, member: Member, first: PageNumber) -> Self {
        let record = Record::new(Some(Cursor::starting_at(first)), Moment::now());
        let mut state = State::new(directories, member, record);
        state.consent = Consent::ALWAYS;
        Self::new(state, None)
    }

    fn new(state: State, store: Option<Store>) -> Self {
        let wishes = Wishes::default();
        Self {
            state,
            store,
            wishes,
        }
    }

    pub fn directories(&self) -> &Directories {
        &self.state.directories
    }

    /// Takes newer versions of the directory that came by hand, as with an invitation. A run follows
    /// them within a few seconds.
    pub fn add_directories(&mut self, newer: &Directories) -> Result<(), Error> {
        self.change(|state| state.add_directories(newer))
    }

    /// For an invitation that is a link to the app at `app`: the directories with which `phone`, or a new
    /// one, can take it. It asks the same whoever the organizer is, through the phone's proxy.
    /// A phone whose codes go [by hand](Phone::set_by_hand) asks nobody.
    pub fn look_up(
        phone: Option<&Self>,
        invitation: &Invitation,
        app: &str,
    ) -> Result<Option<LookedUp>, Error> {
        let control = Control::default();
        control.set_proxy(phone.map_or(Ok(None), |it| proxy(it.preferences()))?);
        let lookup = Lookup::new(
            invitation.federation(),
            phone.map(Self::directories),
            |_| true,
        )?;
        let may_ask = !phone.is_some_and(Self::is_by_hand);
        may_ask.then(|| look_up(lookup, app, &control)).transpose()
    }

    /// Takes the date of a [`Phone::look_up`], unless relays have dated a post. A new phone that reboots before its
    /// first run then begins there. With no date it begins on the day of her slip, which relays can see.
    pub fn date_join(&mut self, date_ms: u64) -> Result<(), Error> {
        self.change(|state| {
            state.date_join(date_ms, Moment::now());
            Ok(())
        })
    }

    /// They are stored with this handle's next join or leave, and not at all if that fails.
    pub fn wish(&mut self, wishes: Wishes) {
        self.wishes = wishes;
    }

    /// Takes an invitation, and lifts that person's block on its organizer. The reply waits for [`Phone::post`] or a run. If there
    /// are [`Phone::candidates`], it fails with [`Error::WhoIsIt`]: ask, and call [`Phone::join_as`].
    pub fn join(&mut self, invitation: &Invitation) -> Result<Joined, Error> {
        self.join_as(invitation, None)
    }

    /// The same with the member's answer, which is ignored if the phone has no question.
    pub fn join_as(&mut self, invitation: &Invitation, who: Option<Who>) -> Result<Joined, Error> {
        let rng = &mut lantern_protocol::fresh::rng();
        self.change_as_wished(|state| state.join(invitation, who, Moment::now(), rng))
    }

    /// Those of whom to ask "Is this Ana, or someone else?" before joining. Usually there are none.
    pub fn candidates(&self, invitation: &Invitation) -> Vec<EnrolmentStatus> {
        match invitation.federation() == self.directories().latest().federation.0 {
            true => self.state.member.candidates(invitation),
            false => Vec::new(),
        }
    }

    /// Says whom an enrolment is for, in place of any earlier answer.
    pub fn identify(
        &mut self,
        organizer: OrganizerId,
        enrolment: u32,
        who: Who,
    ) -> Result<(), Error> {
        self.change(|state| state.identify(organizer, enrolment, who))
    }

    /// Leaves for the person whom enrolment `only` is for, and erases her secrets. The codes wait for
    /// [`Phone::post`] or a run. With `None` it fails with [`Error::ForWhom`] if there are several people.
    pub fn leave(&mut self, organizer: OrganizerId, only: Option<u32>) -> Result<Vec<Left>, Error> {
        self.change_as_wished(|state| {
            Household::of(&state.member, organizer).check_named(only)?;
            state.leave(organizer, only)
        })
    }

    /// The same for all the people on the phone, who then share a code.
    pub fn leave_for_everyone(&mut self, organizer: OrganizerId) -> Result<Vec<Left>, Error> {
        self.change_as_wished(|state| state.leave(organizer, None))
    }

    /// Posts the codes that are due, through the phone's proxy, and blocks until relays have answered.
    /// A run does the same by itself.
    pub fn post(&mut self) -> Result<(), Error> {
        let control = Control::default();
        let attempts = self.update(false, |state| {
            control.set_proxy(proxy(&state.preferences)?);
            Ok(due_posts(state))
        })?;
        let attempts = post(attempts, &control);
        self.update(false, |state| {
            state.finish_posting(attempts, Moment::now());
            Ok(())
        })
    }

    /// How far each leave code and each unconfirmed reply has got.
    pub fn postings(&self) -> Vec<Posting> {
        self.state.postings()
    }

    /// While this is set no code is posted, and the member carries each to her organizer.
    pub fn set_by_hand(&mut self, by_hand: bool) -> Result<(), Error> {
        self.change(|state| {
            state.postbag.set_by_hand(by_hand);
            Ok(())
        })
    }

    pub fn is_by_hand(&self) -> bool {
        (self.wishes.by_hand).unwrap_or(self.state.postbag.is_by_hand())
    }

    /// While this is set, the alerts that are read go silently to [`Phone::blocked_alerts`], but for corrections
    /// of what is in the inbox. The organizer cannot tell. It fails with [`Error::ForWhom`] if there are several people.
    pub fn set_blocked(&mut self, organizer: OrganizerId, blocked: bool) -> Result<(), Error> {
        self.change(|state| {
            Household::of(&state.member, organizer).check_named(None)?;
            state.member.set_blocked(organizer, None, blocked)
        })
    }

    /// The same for one person, whom that enrolment is for.
    pub fn set_blocked_for(
        &mut self,
        organizer: OrganizerId,
        enrolment: u32,
        blocked: bool,
    ) -> Result<(), Error> {
        self.change(|it| it.member.set_blocked(organizer, Some(enrolment), blocked))
    }

    /// For the organizer herself or a colleague, whose app should raise [`Event::Computer`] as a warning.
    pub fn set_watched(&mut self, organizer: OrganizerId, watched: bool) -> Result<(), Error> {
        self.change(|state| state.set_watched(organizer, watched))
    }

    /// What reading will trust and cost once she follows that organizer too.
    pub fn pace_with(&self, organizer: OrganizerId) -> crate::PaceStatus {
        self.state.paces(Moment::now()).status(Some(organizer))
    }

    /// Gives the member's word for a way of reading, at a pace that is in force or announced. A run
    /// follows it within a few seconds. It fails once with [`Error::TermsChanged`] if she may have read better terms.
    pub fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        self.change(|state| Ok(state.answer(choice, Moment::now())))?
    }

    /// Erases these entries and what they correct, or none unless each id names exactly one. Returns
    /// how many went.
    pub fn delete(&mut self, ids: &[impl Copy + Into<EntryId>]) -> Result<usize, Error> {
        self.change(|state| state.delete(ids))
    }

    /// The same for one person on a shared phone. An alert that also came under another name is then listed under that.
    pub fn delete_for_one(&mut self, ids: &[EntryId]) -> Result<usize, Error> {
        self.change(|state| state.delete_for_one(ids))
    }

    pub fn preferences(&self) -> &Preferences {
        &self.state.preferences
    }

    /// A run follows the change within a few seconds.
    pub fn set_preferences(&mut self, set: impl FnOnce(&mut Preferences)) -> Result<(), Error> {
        self.change(|state| {
            let mut preferences = state.preferences.clone();
            set(&mut preferences);
            proxy(&preferences)?;
            state.preferences = preferences;
            Ok(())
        })
    }

    /// As of when this handle was opened or last changed the phone, like [`Phone::inbox`].
    pub fn status(&self) -> Status {
        self.state.status(Moment::now())
    }

    /// Every alert, once for each person that it is for, newest first.
    pub fn inbox(&self) -> Vec<InboxEntry> {
        self.state.entries(Moment::now())
    }

    /// The alerts that were read during a block, in the same order. They are kept and deleted like the others.
    pub fn blocked_alerts(&self) -> Vec<InboxEntry> {
        self.state.blocked_entries(Moment::now())
    }

    /// The [`InboxEntry::owner`] of the alerts for the person whom that enrolment is or was for.
    pub fn owner(&self, enrolment: u32) -> Option<u32> {
        self.state.member.people.owner(enrolment)
    }

    pub fn forks(&self) -> &[Fork] {
        &self.state.forks
    }

    /// Reads the bucket until `control` is stopped, calling `on_event` on this thread after each
    /// alert is stored. The reading never waits for it. Only storage that is gone or damaged can make it fail: the network and a full
    /// disk are retried for ever.
    pub fn run(
        &mut self,
        options: &Options,
        control: &Control,
        on_event: impl FnMut(Event),
    ) -> Result<(), Error> {
        if options.cache.is_some() && self.state.paces(Moment::now()).has_agreed_to_subscribe() {
            return Err(Error::CacheNeedsWholeReads);
        }
        let events = EventLoop::new()?;
        let sockets = Sockets::new(&events, 0, control).with_cache(options.cache.as_deref())?;
        let lock = self.store.as_ref().map(Store::lock_for_run).transpose()?;
        self.tidy()?;
        if let Some(store) = self
            .store
            .as_ref()
            .filter(|_| self.state.lookback_held_to().is_none())
        {
            self.state.window = store.lookback(&self.state).unwrap_or_default();
        }
        if let Some(store) = &self.store {
            store.load_searched(&mut self.state);
        }
        let bookmark = self.store.as_ref().map(Store::bookmark).unwrap_or_default();
        let start = self.update(true, |state| {
            (bookmark.get()).for_each(|it| state.announcements.heard(it));
            control.set_proxy(proxy(&state.preferences)?);
            state.consent.behind_cache = options.cache.is_some();
            bookmark.resume_pages(&mut state.record);
            let start = state.begin_run(options.reads, Moment::now());
            state.set_zone(Zone::SYSTEM);
            Ok(start)
        })?;
        let ((sender, reports), (teller, mut heard, listener)) = (handover(), telling());
        let (go_back, starts) = mpsc::channel();
        let mut courier = Courier::default();
        thread::scope(|scope| {
            let _stop = StopOnDrop(control);
            let read = move || read((start, starts), options, control, (events, sockets), sender);
            let keep = || {
                let _stop = StopOnDrop(control);
                self.keep(
                    (reports, go_back),
                    (control, &mut courier),
                    lock.as_ref(),
                    (teller, &mut heard),
                )
            };
            let named = |name: &str| thread::Builder::new().name(name.into());
            let reader = named("phone reader").spawn_scoped(scope, read)?;
            let keeper = named("phone keeper").spawn_scoped(scope, keep)?;
            listener.listen(control, &bookmark, on_event);
            bookmark.close_pages();
            keeper.join().unwrap_or_else(|panic| resume_unwind(panic))?;
            Ok::<_, Error>(reader.join().unwrap_or_else(|panic| resume_unwind(panic))?)
        })?;
        heard.strike_from(&mut self.state.announcements);
        self.end_run(courier.wait())
    }

    fn keep(
        &mut self,
        (reports, go_back): (ReportReceiver, Sender<Start>),
        (control, courier): (&Control, &mut Courier),
        lock: Option<&RunLock>,
        (teller, heard): (Teller, &mut Heard),
    ) -> Result<(), Error> {
        let (mut verdict, mut level_ms) = (Verdict::default(), None);
        (self.state.standing_warnings()).for_each(|event| teller.tell(event, true));
        loop {
            (self.state.pace_question(Moment::now()).into_iter())
                .for_each(|it| teller.tell(it, true));
            if teller.was_overruled() {
                verdict.note_cut_off();
            }
            let (is_first, now) = (!verdict.is_given(), Moment::now());
            let (event, holds_ms) = verdict.review(&self.state, now);
            teller.vouch(now, holds_ms);
            if let Some(event) = event {
                if is_first {
                    wait_for_step(control, level_ms.unwrap_or(Verdict::stalls_ms(&self.state)));
                }
                teller.tell(event, true);
            }
            let wait_ms = holds_ms.min(LOOK_AGAIN_MS);
            let batch = match reports.take(Duration::from_millis(wait_ms)) {
                Ok(batch) => batch,
                Err(RecvTimeoutError::Timeout) => Vec::new(),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            let level = batch.iter().find(|it| matches!(it, (Report::Level, _)));
            level_ms = level_ms.or(level.map(|(_, at)| at.uptime_ms));
            heard.strike_from(&mut self.state.announcements);
            let tell = |state: &State, events: &mut Vec<Event>, is_stored| {
                if let Some((lock, run_status)) = lock.zip(state.own_run_status()) {
                    lock.publish(run_status);
                }
                (events.drain(..)).for_each(|event| teller.tell(event, is_stored));
            };
            let on_stored = |state: &State, events: &mut _| tell(state, events, true);
            let mut events = self.apply(batch, (control, courier), on_stored)?;
            if let Some(start) = self.state.go_back(Moment::now()) {
                // The reader goes away only after the run is stopped.
                _ = go_back.send(start);
            }
            events.extend(self.state.storage_event());
            tell(&self.state, &mut events, self.state.unstored.is_none());
        }
    }

    fn apply(
        &mut self,
        batch: Vec<Stamped>,
        (control, courier): (&Control, &mut Courier),
        on_stored: impl FnOnce(&State, &mut Vec<Event>),
    ) -> Result<Vec<Event>, Error> {
        let change = |state: &mut State| {
            control.set_proxy(proxy(&state.preferences)?);
            control.offer_directories(&state.directories);
            if let Some(over) = courier.collect() {
                state.finish_posting(over, Moment::now());
                courier.send(due_posts(state), control);
            }
            let mut events = Vec::new();
            state.heed_choices();
            state.announce(Moment::now(), &mut events);
            for (report, at) in batch {
                state.apply(report, at, &mut events)?;
            }
            state.renew_entries(&mut events, Moment::now());
            Ok(events)
        };
        self.update_then(true, change, on_stored)
    }

    fn end_run(&mut self, posted: Vec<Attempt>) -> Result<(), Error> {
        if let Some(store) = self
            .store
            .as_ref()
            .filter(|_| self.state.lookback_held_to().is_some())
        {
            store.save_lookback(&self.state.window);
        }
        self.update(true, |state| {
            state.finish_posting(posted, Moment::now());
            state.end_run();
            Ok(())
        })?;
        if let Some(store) = &self.store {
            store.save_searched(&self.state);
        }
        Ok(())
    }

    /// Reads what other handles changed, and deletes old alerts. Nobody waits for that to be stored.
    fn tidy(&mut self) -> Result<(), Error> {
        match self.update(false, |_| Ok(())) {
            Err(Error::Database(_) | Error::Io(_)) => Ok(()),
            outcome => outcome,
        }
    }

    fn change<T>(
        &mut self,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.update(false, |state| {
            change(state).inspect(|_| state.unsaved = true)
        })
    }

    fn change_as_wished<T>(
        &mut self,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let wishes = std::mem::take(&mut self.wishes);
        self.change(|state| Ok(state.as_wished(wishes, Moment::now(), change)))?
    }

    fn update<T>(
        &mut self,
        running: bool,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.update_then(running, change, |_, _| {})
    }

    fn update_then<T>(
        &mut self,
        running: bool,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
        on_stored: impl FnOnce(&State, &mut T),
    ) -> Result<T, Error> {
        let change = |state: &mut State| {
            let value = change(state)?;
            state.delete_old_alerts(Moment::now());
            state.note_offer(Moment::now());
            Ok(value)
        };
        match &mut self.store {
            Some(store) => store.update_then(&mut self.state, running, change, on_stored),
            None => change(&mut self.state),
        }
    }
}

fn due_posts(state: &mut State) -> Vec<Attempt> {
    state.begin_posting(|_| true, Moment::now(), &mut lantern_protocol::fresh::rng())
}

fn proxy(preferences: &Preferences) -> Result<Option<Proxy>, Error> {
    Ok(preferences.proxy.as_deref().map(str::parse).transpose()?)
}

/// The reader's thread.
fn read(
    (start, starts): (Start, Receiver<Start>),
    options: &Options,
    control: &Control,
    (mut events, sockets): (EventLoop, Sockets),
    mut sender: ReportSender,
) -> io::Result<()> {
    let new_reader = |start| {
        let resources = Resources {
            reads: options.reads,
            cached: options.cache.is_some(),
            network: Box::new(sockets.clone()),
            rng: Box::new(lantern_protocol::fresh::rng()),
            pool: Pool::NONE,
        };
        Reader::new(start, resources, control.now_ms())
    };
    let (mut reader, mut step) = (new_reader(start), 0);
    control.set_reader(Some(events.waker(0)));
    while !control.is_stopped() {
        let last_step = std::mem::replace(&mut step, control.now_ms() / GO_BACK_STEP_MS);
        if step > last_step
            && let Ok(start) = starts.try_recv()
        {
            reader.hand_over(new_reader(start));
        }
        if control.take_push() {
            reader.push();
        }
        if let Some(directories) = control.take_directories() {
            reader.offer(directories);
        }
        if control.take_new_network() {
            reader.change_network();
        }
        let (reports, wake_ms) = reader.step(control.now_ms());
        // A stop cuts the sockets, which is no source's fault.
        let is_news = |it: &Report| !matches!(it, Report::Left(..)) || !control.is_stopped();
        (reports.into_iter().filter(is_news)).for_each(|report| sender.give(report));
        events.wait(control.time_until(wake_ms))?;
    }
    control.set_reader(None);
    Ok(())
}

/// Sleeps until the next whole step after `since_ms`.
fn wait_for_step(control: &Control, since_ms: u64) {
    let spent_ms = uptime_ms().saturating_sub(since_ms) % VERDICT_STEP_MS;
    control.sleep_until(control.now_ms() + VERDICT_STEP_MS - spent_ms);
}

/// Ends the reader however the keeper or the app's callback ends, even by a panic.
struct StopOnDrop<'a>(&'a Control);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}
