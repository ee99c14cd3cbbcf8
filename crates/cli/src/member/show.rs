//! Alerts, events and status as text and as JSON.

use std::collections::BTreeSet;
use std::io::{self, Write};

use jiff::{SignedDuration, Span, SpanRound, Unit};
use lantern_phone::{
    EnrolmentState, EnrolmentStatus, Event, InboxEntry, Joined, Kind, Left, OrganizerState,
    PaceStatus, Phone, Posting, PostingState, Status, Trouble,
};
use lantern_protocol::OrganizerId;
use serde_json::{Value, json};

use super::pace;
use super::way_back::advice;
use crate::terminal::{plain, quoted, time};

const CUT_OFF: &str = "CUT OFF: there may be alerts that this phone has not got";

const TOO_OLD: &str = "TOO OLD: the federation needs a newer release of Lantern. Upgrade this phone, \
    and it gets the alerts that it has missed.";

const OVERFLOW: &str = "WAITING: some pages must be read again, and may hold alerts. \
    `lantern member run --once` does that, and shows a relay roughly which they are. \
    After an upgrade it can take `lantern member run` some minutes.";

/// An alert that went this long after its organizer's clock says it was sent shows both times.
const LATE_MS: u64 = 60_000;

/// Prints a run's events.
pub struct Events {
    json: bool,
    /// Why the last source was left.
    cause: Option<String>,
    said_waiting: bool,
    /// What is stored may be out of date.
    cannot_store: bool,
    said_revoked: bool,
    said_unreadable: bool,
    said_missed: bool,
}

pub fn json(out: &mut impl Write, value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(out, "{}", serde_json::to_string(value)?)
}

fn event_json(event: &Event) -> Value {
    match event {
        Event::Shown(entry) | Event::Silent(entry) => {
            let mut line = json!(entry);
            line["event"] = "alert".into();
            line["silent"] = matches!(event, Event::Silent(_)).into();
            line
        }
        Event::Enrolment {
            organizer,
            organizer_name,
            enrolment,
        } => json!({
            "event": "enrolment",
            "organizer": organizer,
            "organizer_name": organizer_name,
            "enrolment": enrolment.number,
            "person": enrolment.person,
            "state": enrolment.state,
        }),
        Event::Revoked {
            organizer,
            organizer_name,
        } => json!({
            "event": "revoked",
            "organizer": organizer,
            "organizer_name": organizer_name,
        }),
        Event::Unreadable {
            organizer,
            organizer_name,
        } => json!({
            "event": "unreadable",
            "organizer": organizer,
            "organizer_name": organizer_name,
        }),
        Event::Computer {
            organizer,
            organizer_name,
            off_since_ms,
            watched,
        } => json!({
            "event": "computer",
            "organizer": organizer,
            "organizer_name": organizer_name,
            "off_since_ms": off_since_ms,
            "watched": watched,
        }),
        Event::PaceQuestion(pace) => json!({ "event": "pace_question", "pace": pace }),
        Event::PaceNotice(pace) => json!({ "event": "pace_notice", "pace": pace }),
        Event::CannotStore { cause } => json!({ "event": "cannot_store", "cause": cause }),
        Event::Stored => json!({ "event": "stored" }),
        Event::WrongClock { ahead_ms } => json!({ "event": "wrong_clock", "ahead_ms": ahead_ms }),
        Event::Page(page) => json!({
            "event": "page",
            "bucket": page.header().bucket,
            "page": page.header().number,
            "round": page.header().round,
            "head": page.head(),
        }),
        Event::Overflow => json!({ "event": "overflow" }),
        Event::CutOff => json!({ "event": "cut_off" }),
        Event::TooOld => json!({ "event": "too_old" }),
        Event::Current => json!({ "event": "current" }),
        Event::Switched { from, trouble } => json!({
            "event": "switched",
            "from": from.to_string(),
            "reason": trouble.to_string(),
            "lie": trouble.is_lie(),
        }),
        Event::Fork(fork) => json!({ "event": "fork", "page": fork.page }),
        Event::Pruned(pages) => json!({ "event": "pruned", "from": pages.start, "to": pages.end }),
        Event::Directory(directory) => {
            json!({ "event": "directory", "version": directory.version })
        }
    }
}

impl Events {
    pub fn new(json: bool) -> Self {
        Self {
            json,
            cause: None,
            said_waiting: false,
            cannot_store: false,
            said_revoked: false,
            said_unreadable: false,
            said_missed: false,
        }
    }

    /// What still holds, and this run has not brought up.
    pub fn warn(&self, out: &mut impl Write, status: &Status) -> io::Result<()> {
        if status.pruned_pages > 0 && !self.said_missed {
            pruned(out, status.pruned_pages)?;
        }
        let mut status = status.clone();
        status.organizers.retain(|it| match it.state {
            OrganizerState::Removed => !self.said_revoked,
            OrganizerState::Unreadable => !self.said_unreadable,
            _ => true,
        });
        (status.organizers.iter_mut()).for_each(|it| it.off_since_ms = None);
        warnings(out, &status)
    }

    /// What waited after an upgrade may have come since. `waits` asks the storage.
    pub fn review_waiting(&mut self, event: &Event, waits: impl FnOnce() -> bool) {
        match event {
            Event::CannotStore { .. } => self.cannot_store = true,
            Event::Stored => self.cannot_store = false,
            Event::Current if self.said_waiting && !self.cannot_store && !self.json => {
                self.said_waiting = waits();
            }
            _ => {}
        }
    }

    pub fn print(&mut self, out: &mut impl Write, event: &Event) -> io::Result<()> {
        self.said_waiting |= matches!(event, Event::Overflow);
        self.said_revoked |= matches!(event, Event::Revoked { .. });
        self.said_unreadable |= matches!(event, Event::Unreadable { .. });
        self.said_missed |= matches!(event, Event::Pruned(_));
        match event {
            _ if self.json => json(out, &event_json(event)),
            Event::Shown(entry) => alert(out, entry),
            Event::Silent(entry) if entry.repeat => {
                let name = plain(&entry.alert.organizer_name);
                writeln!(out, "The same alert has also come from {name}.")
            }
            Event::Silent(entry) => {
                let name = plain(&entry.alert.organizer_name);
                writeln!(out, "Silenced: an alert from {name} is in the inbox.")
            }
            Event::Enrolment {
                organizer_name,
                enrolment,
                ..
            } => writeln!(out, "{}", enrolled(organizer_name, enrolment)),
            Event::Revoked { organizer_name, .. } => revoked(out, organizer_name),
            Event::Unreadable { organizer_name, .. } => unreadable(out, organizer_name),
            Event::Computer {
                organizer_name,
                off_since_ms,
                watched,
                ..
            } => computer(out, organizer_name, *off_since_ms, *watched),
            Event::PaceQuestion(it) => writeln!(out, "{}", pace::question(it)),
            Event::PaceNotice(it) => writeln!(out, "{}", pace::notice(it)),
            Event::CannotStore { cause } => writeln!(
                out,
                "CANNOT STORE: {cause}. Alerts still come, and go to the inbox once there is room."
            ),
            Event::Stored => writeln!(out, "Everything is stored again."),
            Event::CutOff => {
                let cause = self.cause.take().unwrap_or_default();
                writeln!(out, "{CUT_OFF}. Still trying.{cause}")
            }
            Event::TooOld => writeln!(out, "{TOO_OLD}"),
            Event::Overflow => writeln!(out, "{OVERFLOW}"),
            Event::Current => {
                self.cause = None;
                match self.said_waiting {
                    true => writeln!(out, "New alerts come, but earlier ones are still WAITING."),
                    false => writeln!(out, "Up to date."),
                }
            }
            Event::WrongClock { ahead_ms } => wrong_clock(out, *ahead_ms),
            Event::Switched { from, trouble } => self.switched(out, &from.to_string(), trouble),
            Event::Fork(fork) => forked(out, fork.page.0),
            Event::Pruned(pages) => pruned(out, pages.end - pages.start),
            Event::Page(_) | Event::Directory(_) => Ok(()),
        }
    }

    fn switched(&mut self, out: &mut impl Write, from: &str, trouble: &Trouble) -> io::Result<()> {
        let why = plain(&trouble.to_string());
        self.cause = Some(format!(" The last try was {from}: {why}."));
        match trouble.is_lie() {
            true => writeln!(out, "Warning: left {from}, because {why}."),
            false => Ok(()),
        }
    }
}

/// Only the code goes to `out`, so that it can be piped.
pub fn joined(
    out: &mut impl Write,
    joined: &Joined,
    posted: Option<PostingState>,
    pace: &PaceStatus,
    as_json: bool,
) -> io::Result<()> {
    let Joined {
        reply,
        repeat,
        unblocked,
    } = joined;
    if as_json {
        let reply = reply.to_string();
        return json(
            out,
            &json!({ "reply": reply, "repeat": repeat, "unblocked": unblocked, "posting": posted, "pace": pace }),
        );
    }
    if *unblocked {
        eprintln!("You had blocked this organizer. She is now unblocked.");
    }
    if *repeat {
        eprintln!("This phone has taken that invitation before, and its reply is the same.");
    }
    eprintln!(
        "Use `lantern member run` to get your alerts. {}",
        advice(posted)
    );
    writeln!(out, "{reply}")
}

pub fn left(
    out: &mut impl Write,
    left: &[Left],
    posted: &[Option<PostingState>],
    is_shared: bool,
    as_json: bool,
) -> io::Result<()> {
    let each = left.iter().zip(posted);
    if as_json {
        return json(
            out,
            &Vec::from_iter(each.map(|(it, state)| with(it, "posting", state))),
        );
    }
    if left.is_empty() {
        eprintln!(
            "That spare enrolment is put aside, and you have not left: alerts come as before. To leave, give no `--enrolment`, or that person's first."
        );
    }
    let each = Vec::from_iter(each);
    (each.chunk_by(|one, next| one.0.code == next.0.code)).try_for_each(|ended| {
        let (whom, (it, state)) = (for_all(ended.iter().map(|it| it.0), is_shared), ended[0]);
        eprintln!("You have left{whom}. {}", advice(*state));
        writeln!(out, "{}", it.code)
    })
}

/// She may take one of these for her own, and think that it has ended too.
pub fn staying(phone: &Phone, organizer: OrganizerId) {
    let hers = phone.status().organizers.into_iter();
    for it in hers
        .filter(|it| it.id == organizer)
        .flat_map(|it| it.people)
    {
        eprintln!(
            "Enrolment {0}{1} stays on this phone. To end it too, leave with `--enrolment {0}`.",
            it.number,
            for_whom(&it.person)
        );
    }
}

pub fn postings(out: &mut impl Write, postings: &[Posting]) -> io::Result<()> {
    (postings.iter()).try_for_each(|it| {
        writeln!(
            out,
            "For organizer {}: {} {}",
            it.organizer,
            advice(Some(it.state)),
            it.code
        )
    })
}

/// An object with one more field.
pub fn with(
    object: impl serde::Serialize,
    name: &str,
    value: impl serde::Serialize,
) -> serde_json::Value {
    let mut object = json!(object);
    object[name] = json!(value);
    object
}

pub fn inbox(out: &mut impl Write, status: &Status, entries: &[InboxEntry]) -> io::Result<()> {
    freshness(out, status)?;
    warnings(out, status)?;
    blocks(out, status)?;
    if entries.is_empty() {
        writeln!(out, "No alerts.")?;
    }
    entries.iter().try_for_each(|entry| alert(out, entry))
}

fn blocks(out: &mut impl Write, status: &Status) -> io::Result<()> {
    for organizer in &status.organizers {
        for it in organizer.people.iter().filter(|it| it.blocked) {
            let (name, whom) = (plain(&organizer.name), super::who::whom(it));
            writeln!(out, "{name} is blocked for {whom}.")?;
        }
    }
    match status.blocked_alerts {
        0 => Ok(()),
        count => writeln!(
            out,
            "Blocked alerts: {count}. `lantern member inbox --blocked` prints them."
        ),
    }
}

pub fn status(out: &mut impl Write, status: &Status) -> io::Result<()> {
    freshness(out, status)?;
    warnings(out, status)?;
    blocks(out, status)?;
    let Status {
        directory_version,
        bucket,
        alerts,
        ..
    } = status;
    let name = plain(&status.federation);
    writeln!(
        out,
        "{name}, directory {directory_version}, bucket {bucket}. Alerts: {alerts}."
    )?;
    (pace::agreed(&status.pace).iter()).try_for_each(|it| writeln!(out, "{it}"))?;
    for organizer in &status.organizers {
        let state = match organizer.state {
            OrganizerState::Active
            | OrganizerState::Waiting
            | OrganizerState::Unenrolled
            | OrganizerState::Unconfirmed
            | OrganizerState::Unknown => "",
            OrganizerState::Blocked => " (blocked)",
            OrganizerState::Removed => " (removed from the federation)",
            OrganizerState::Left => " (left)",
            OrganizerState::Unreadable => " (unreadable)",
        };
        let (id, name) = (organizer.id, plain(&organizer.name));
        writeln!(out, "  Organizer {id}: {name}{state}")?;
        for it in &organizer.enrolments {
            let (whom, state) = (for_whom(&it.person), self::state(it.state));
            let blocked = if it.blocked { " (blocked)" } else { "" };
            let same = it.same_as.filter(|_| !it.renewal);
            let same = same.map(|it| format!(", same person as {it}"));
            writeln!(
                out,
                "    Enrolment {}{whom}: {state}{}{blocked}",
                it.number,
                same.unwrap_or_default()
            )?;
        }
        leave_codes(out, &organizer.left, status.shared)?;
    }
    Ok(())
}

/// Enrolments that ended together share a code, and one person may have had several of them.
fn leave_codes(out: &mut impl Write, left: &[Left], is_shared: bool) -> io::Result<()> {
    for ended in left.chunk_by(|one, next| one.code == next.code) {
        let whom = for_all(ended.iter(), is_shared);
        writeln!(out, "    Code to opt out{whom}: {}", ended[0].code)?;
    }
    Ok(())
}

fn for_all<'a>(left: impl Iterator<Item = &'a Left>, is_shared: bool) -> String {
    let left = left.filter(|it| is_shared || it.person.is_some());
    let names =
        BTreeSet::from_iter(left.map(|it| super::who::called(it.person.as_deref(), it.enrolment)));
    for_whom(&names.into_iter().reduce(|all, it| format!("{all}, {it}")))
}

pub fn state(state: EnrolmentState) -> &'static str {
    match state {
        EnrolmentState::Waiting => "not yet accepted",
        EnrolmentState::Enrolled => "enrolled",
        EnrolmentState::Removed => "removed",
        EnrolmentState::Replaced => "replaced",
        EnrolmentState::Unconfirmed => "unconfirmed",
        EnrolmentState::Unknown => "not known",
    }
}

fn freshness(out: &mut impl Write, status: &Status) -> io::Result<()> {
    match status.as_of_ms {
        None if status.next_page.is_some() => writeln!(
            out,
            "{CUT_OFF}. It has pages to read: use `lantern member run`."
        )?,
        None => writeln!(
            out,
            "{CUT_OFF}. It has never read a page: use `lantern member run`."
        )?,
        Some(ms) if status.cut_off => writeln!(out, "{CUT_OFF}. Last current at {}.", time(ms))?,
        Some(ms) => writeln!(out, "Current as of {}.", time(ms))?,
    }
    (status.clock_ahead_ms).map_or(Ok(()), |ahead_ms| wrong_clock(out, ahead_ms))?;
    if status.too_old {
        writeln!(out, "{TOO_OLD}")?;
    }
    if let Some(it) = &status.pace.question {
        writeln!(out, "{}", pace::question(it))?;
    }
    if let Some(it) = &status.pace.notice {
        writeln!(out, "{}", pace::notice(it))?;
    }
    if status.overflowed {
        writeln!(out, "{OVERFLOW}")?;
    }
    if status.pruned_pages > 0 {
        pruned(out, status.pruned_pages)?;
    }
    status
        .forked_pages
        .iter()
        .try_for_each(|page| forked(out, page.0))
}

/// What a run would not bring up by itself.
fn warnings(out: &mut impl Write, status: &Status) -> io::Result<()> {
    if status.damaged {
        writeln!(
            out,
            "DAMAGED: part of this phone's storage was lost. It reads again as far back as its \
             keys allow, but earlier alerts may be missing. Ask your organizers what they sent."
        )?;
    } else if status.repairs > 0 {
        writeln!(
            out,
            "REPAIRED: damage to this phone's storage was mended from its second copy, and nothing \
             was lost. Repairs so far: {}.",
            status.repairs
        )?;
    }
    for organizer in &status.organizers {
        use OrganizerState::{Active, Unconfirmed, Unenrolled, Unknown, Waiting};
        let all = &organizer.enrolments;
        let is_enrolled = |it: &EnrolmentStatus| it.state == EnrolmentState::Enrolled;
        let is_reached =
            |it: &EnrolmentStatus| is_enrolled(it) || organizer.superseded.contains(&it.number);
        if organizer.off_since_ms.is_some() {
            computer(
                out,
                &organizer.name,
                organizer.off_since_ms,
                organizer.watched,
            )?;
        }
        if organizer.state == OrganizerState::Unreadable {
            unreadable(out, &organizer.name)?;
        }
        if matches!(
            organizer.state,
            Active | Waiting | Unenrolled | Unconfirmed | Unknown
        ) {
            // One warning for each person whose enrolments have ended.
            let ended_for = |it: &EnrolmentStatus| {
                matches!(it.state, EnrolmentState::Removed | EnrolmentState::Replaced)
                    .then(|| it.same_as.unwrap_or(it.number))
            };
            let is_repeat = |it: &EnrolmentStatus| {
                let mut later = all.iter().filter(|later| later.number > it.number);
                ended_for(it).is_some() && later.any(|later| ended_for(later) == ended_for(it))
            };
            for enrolment in all.iter().filter(|it| !is_reached(it) && !is_repeat(it)) {
                if let Some(other) = enrolment.may_be {
                    same_person(out, organizer, enrolment, other)?;
                    continue;
                }
                writeln!(out, "{}", enrolled(&organizer.name, enrolment))?;
                if enrolment.state == EnrolmentState::Waiting && all.iter().any(is_enrolled) {
                    writeln!(
                        out,
                        "  That is enrolment {} alone. If nobody needs it, `lantern member leave` can end just that one.",
                        enrolment.number
                    )?;
                } else if ended_for(enrolment).is_some() && all.iter().any(is_enrolled) {
                    writeln!(
                        out,
                        "  If that person has another enrolment N here, say so with `lantern member identify {} --enrolment {} --same-as N`.",
                        organizer.id, enrolment.number
                    )?;
                }
            }
        }
    }
    let mut removed = (status.organizers.iter()).filter(|it| it.state == OrganizerState::Removed);
    removed.try_for_each(|it| revoked(out, &it.name))
}

fn same_person(
    out: &mut impl Write,
    organizer: &lantern_phone::OrganizerStatus,
    ended: &EnrolmentStatus,
    other: u32,
) -> io::Result<()> {
    let (name, whom, number) = (
        plain(&organizer.name),
        for_whom(&ended.person),
        ended.number,
    );
    writeln!(
        out,
        "SAME PERSON? {name} has ended enrolment {number}{whom}, and sends to enrolment {other}. \
         If that is someone else's, the first person gets no alerts here.\n  \
         Answer with `lantern member identify {} --enrolment {number}` and `--same-as {other}` or `--someone-else`.",
        organizer.id
    )
}

fn computer(
    out: &mut impl Write,
    organizer: &str,
    off_since_ms: Option<u64>,
    watched: bool,
) -> io::Result<()> {
    let name = plain(organizer);
    match (off_since_ms.map(time), watched) {
        (Some(since), true) => writeln!(
            out,
            "AGENT OFF: the computer of {name} has been off since {since}. \
             Nothing goes out, even on a schedule, until its agent is started and unlocked."
        ),
        (Some(since), false) => writeln!(
            out,
            "The computer of {name} has been off since {since}, so she can send nothing. This phone is in order."
        ),
        (None, _) => writeln!(out, "The computer of {name} is on again."),
    }
}

fn unreadable(out: &mut impl Write, organizer: &str) -> io::Result<()> {
    writeln!(
        out,
        "UNREADABLE: clocks were ahead, so this phone erased today's key and cannot open \
         alerts from {}. Ask for a new invitation, and what was sent meanwhile.",
        plain(organizer)
    )
}

fn revoked(out: &mut impl Write, organizer: &str) -> io::Result<()> {
    writeln!(
        out,
        "REVOKED: the federation no longer lists {}, so no alert from her can come.",
        plain(organizer)
    )
}

fn enrolled(organizer: &str, enrolment: &EnrolmentStatus) -> String {
    let (name, whom) = (plain(organizer), for_whom(&enrolment.person));
    match enrolment.state {
        EnrolmentState::Waiting => format!(
            "NOT YET ENROLLED: {name} has not confirmed this phone. Its reply code must reach her, and be accepted."
        ),
        EnrolmentState::Unconfirmed => format!(
            "UNCONFIRMED: {name} has not confirmed this phone's enrolment{whom}, as after a repair of \
             the relays or a restore of her list. Her alerts may not reach it. If that lasts for \
             more than an hour, ask her for a new invitation."
        ),
        EnrolmentState::Unknown => format!(
            "NOT KNOWN: this phone cannot tell whether {name} still has its enrolment{whom}. Her \
             confirmation may be on its way, or the phone may have missed it. Her next alert settles \
             that. If it lasts for more than an hour, ask her."
        ),
        EnrolmentState::Enrolled => format!("Enrolled with {name}{whom}."),
        EnrolmentState::Removed => {
            format!("NO LONGER ENROLLED: {name} has removed this phone's enrolment{whom}.")
        }
        EnrolmentState::Replaced => format!(
            "NO LONGER ENROLLED: {name} has replaced this phone's enrolment{whom} with a newer one."
        ),
    }
}

fn for_whom(person: &Option<String>) -> String {
    let named = |name: &String| format!(" for {}", plain(name));
    person.as_ref().map(named).unwrap_or_default()
}

fn wrong_clock(out: &mut impl Write, ahead_ms: i64) -> io::Result<()> {
    writeln!(
        out,
        "WRONG CLOCK: this phone's clock is about {} {}. Alerts still come.",
        duration(ahead_ms.unsigned_abs()),
        if ahead_ms > 0 { "fast" } else { "slow" }
    )
}

/// To the second, or the minute if it is long.
pub fn duration(ms: u64) -> String {
    let smallest = if ms < 600_000 {
        Unit::Second
    } else {
        Unit::Minute
    };
    let rounding = SpanRound::new().largest(Unit::Day).smallest(smallest);
    let exact = SignedDuration::from_millis(ms as i64);
    let rounded = Span::try_from(exact).and_then(|it| it.round(rounding.days_are_24_hours()));
    rounded.map_or(format!("{exact:#}"), |span| format!("{span:#}"))
}

fn pruned(out: &mut impl Write, pages: u64) -> io::Result<()> {
    writeln!(
        out,
        "MISSED: the relays dropped {pages} pages while this phone was away. \
         Ask your organizers what they sent, and whether this phone is still enrolled."
    )
}

fn forked(out: &mut impl Write, page: u64) -> io::Result<()> {
    writeln!(
        out,
        "FORK: a relay signed two histories at page {page}. \
         Give the files from `lantern member evidence` to the federation."
    )
}

/// Every line of the text is quoted, so that it cannot pass for a heading of its own.
fn alert(out: &mut impl Write, entry: &InboxEntry) -> io::Result<()> {
    let alert = &entry.alert;
    let is_missing = entry.lacks_original && !entry.original_may_follow;
    let marks = [
        (entry.corrected_by.is_some(), "[CORRECTED LATER] "),
        (is_missing, "[ORIGINAL MISSING] "),
        (entry.original_may_follow, "[ORIGINAL MAY FOLLOW] "),
        (entry.expired, "[EXPIRED] "),
        (alert.urgent, "[URGENT] "),
    ];
    let marks: String = marks.iter().filter(|it| it.0).map(|it| it.1).collect();
    let kind = match alert.kind {
        Kind::Vote => "Vote",
        Kind::Eviction => "Eviction",
        Kind::Safety => "Safety",
    };
    let what = alert.corrects.map_or("alert", |_| "correction");
    let (name, sent) = (plain(&alert.organizer_name), time(alert.sent_ms));
    let whom = match &alert.person {
        None if entry.shared && alert.enrolment > 0 => {
            format!(" for enrolment {}", alert.enrolment)
        }
        person => for_whom(person),
    };
    let id = match entry.shared {
        true => alert.entry_id(),
        false => alert.id.into(),
    };
    let went_ms = (alert.published_ms).filter(|ms| ms.abs_diff(alert.sent_ms) >= LATE_MS);
    let times = [
        ("went out", went_ms),
        ("until", alert.expires_ms),
        ("corrects the one sent", entry.original_sent_ms),
    ];
    let said = |(what, ms): (&str, Option<u64>)| Some(format!(", {what} {}", time(ms?)));
    let times: String = times.into_iter().filter_map(said).collect();
    let from = alert.passed_on.as_ref().map_or("from", |_| "passed on by");
    writeln!(
        out,
        "\n{marks}{kind} {what} {from} {name} (verified){whom}, sent {sent}{times}, id {id}"
    )?;
    if let Some(it) = &alert.passed_on {
        let writer =
            (it.writer_name.as_deref()).map_or("an organizer who is not listed".into(), plain);
        writeln!(
            out,
            "{name} says that it is from {writer}. This phone cannot check that."
        )?;
    }
    if !entry.also_from.is_empty() {
        let names = Vec::from_iter(entry.also_from.iter().map(|it| plain(&it.organizer_name)));
        writeln!(out, "It also came from {}.", names.join(", "))?;
    }
    if entry.original_may_follow {
        writeln!(
            out,
            "This corrects an alert that is not in the inbox. It may be among those still to be read."
        )?;
    } else if is_missing {
        writeln!(
            out,
            "This corrects an alert that this phone does not have. It is about no other alert here."
        )?;
    }
    writeln!(out, "{}", quoted(&alert.text, "  | "))
}

#[test]
fn a_verdict_says_that_alerts_still_wait_only_if_they_may() {
    let full = || Event::CannotStore { cause: "".into() };
    for (before, waits, says_so) in [
        (vec![], false, false),
        (vec![], true, true),
        (vec![full()], false, true),
        (vec![full(), Event::Stored], false, false),
    ] {
        let (mut printer, mut out) = (Events::new(false), Vec::new());
        for event in before.iter().chain([&Event::Overflow, &Event::Current]) {
            printer.review_waiting(event, || waits);
            printer.print(&mut out, event).unwrap();
        }
        assert_eq!(out.ends_with(b"still WAITING.\n"), says_so);
    }
}

#[test]
fn a_joint_leave_code_is_listed_once_with_all_whom_it_is_for() {
    let ended = [
        (Some("Ana"), "JOINT"),
        (Some("Ben"), "JOINT"),
        (Some("Ana"), "JOINT"),
        (None, "OTHER"),
    ];
    let left = ended.map(|(person, code)| Left {
        organizer: OrganizerId(0),
        person: person.map(String::from),
        code: code.into(),
        enrolment: 1,
    });
    for (is_shared, other) in [(false, ""), (true, " for the person of enrolment 1")] {
        let mut out = Vec::new();
        leave_codes(&mut out, &left, is_shared).unwrap();
        assert_eq!(
            String::from_utf8(out).unwrap(),
            format!("    Code to opt out for Ana, Ben: JOINT\n    Code to opt out{other}: OTHER\n")
        );
    }
}
