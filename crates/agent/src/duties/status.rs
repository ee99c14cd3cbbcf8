//! The status, and in it what is wrong and why, in words for the organizer.

use std::collections::BTreeSet;

use lantern_protocol::Bucket;
use lantern_protocol::egress::AgentTraffic;

use super::backups::Backups;
use super::{codes, handover, logins, room, tokens};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::roster::rows::{self, Entry};
use crate::sending::budget;
use crate::status::{BackupStatus, Concern, Finding, link_problems, slow_shards, stopped_shards};
use crate::{Audience, Error, Organizer, Refusal, Result, Sending, Status, Traffic};

/// How many damaged entries a status describes.
const DESCRIBED: usize = 5;
/// How long an alert that went to nobody, or expired, is warned of.
const UNSENT_MS: u64 = 24 * 3600 * 1000;

fn sentence(clause: impl ToString) -> String {
    let mut text = clause.to_string() + ".";
    if let Some(first) = text.get_mut(..1) {
        first.make_ascii_uppercase();
    }
    text
}

pub fn status(
    dispatch: &Dispatch,
    books: &Books,
    backups: &Backups,
    traffic: Traffic,
) -> Result<Status> {
    let directory = dispatch.sender.directory();
    let reached_ms = books.clock.certified().map(|it| it.reached_ms());
    let organizer = directory
        .organizer_with_key(&books.listing.key)
        .map(|entry| Organizer {
            id: entry.id,
            name: entry.name.clone(),
            lanes: dispatch.sender.columns() as u16,
            needs: AgentTraffic::of_listed(directory, entry).to_string(),
        });
    let counts = books.outbox.counts;
    let problems = problems(dispatch, books, &traffic);
    let stopped = stopped_buckets(dispatch, books, &problems, &traffic).len();
    Ok(Status {
        sending: match problems.is_empty() {
            true => Sending::All,
            false if stopped < directory.settings.buckets.into() => Sending::Some,
            false => Sending::None,
        },
        federation: directory.name.clone(),
        directory: directory.version,
        device: books.listing.key,
        offering: organizer.is_some() && traffic.is_offering(books.clock.wall_ms()),
        problems,
        warnings: warnings(dispatch, books, backups, &traffic),
        needs_review: books.profile.unreviewed.is_some(),
        proxy: books.profile.route.proxy()?.map(|it| it.to_string()),
        organizer,
        traffic,
        people: books.roster.present().len(),
        enrolled: books.roster.enrolled().len(),
        roster_edits: books.roster.summary.edits,
        queued: counts.queued + counts.scheduled,
        scheduled: counts.scheduled,
        columns_saved: dispatch.columns_saved,
        last_column_ms: dispatch.last_column_ms,
        audience_keys: dispatch.keys.status(books.options.key_delay.is_some()),
        outbox_bound: books.options.outbox_bound,
        // The status is how she learns that the store is failing.
        budget: budget::spending(&books.store, directory, reached_ms).unwrap_or_default(),
        backup: BackupStatus {
            folder: books.profile.preferences.backup_folder.clone(),
            last_ms: books.profile.last_backup.map(|mark| mark.at_ms),
            error: backups.error.clone(),
        },
        outages: books.store.all().unwrap_or_default(),
    })
}

pub fn problems(dispatch: &Dispatch, books: &Books, traffic: &Traffic) -> Vec<Finding> {
    let mut problems = Vec::new();
    match books.check_may_send(books.clock.wall_ms()) {
        Err(Error::Refused(refusal @ Refusal::NeedsReview)) => {
            let at_ms = books.profile.unreviewed.and_then(|it| it.backup_ms);
            let text = format!(
                "{}{}",
                sentence(refusal),
                at_ms.map_or("", |_| " The backup is from")
            );
            problems.push(Finding::new(Concern::NeedsReview, text).at(at_ms));
        }
        Err(Error::Refused(refusal @ Refusal::WrongEntry { .. })) => {
            problems.push(Finding::new(Concern::WrongEntry, sentence(refusal)));
        }
        _ => {}
    }
    problems.extend(room::outdated(books));
    let failure = (books.health.store_error.clone()).or_else(|| books.store.write_failure());
    problems.extend(failure.map(|error| {
        let text = format!(
            "The store is failing, so changes are refused, and alerts may wait or go twice. {}",
            sentence(error)
        );
        Finding::new(Concern::Store, text)
    }));
    problems.extend(holds_stranded(books, |it| it < rows::FIRST_FORMER).then(|| {
        let text = "Before the upgrade, clocks were ahead by over a year, so some phones' keys were erased too soon, and alerts and notices to them are held. The list of sent alerts says whose alerts. Invite those people again.";
        Finding::new(Concern::Held, text)
    }));
    let mut of_links = link_problems(traffic, books.clock.wall_ms());
    if let Ok(Some(proxy)) = books.profile.route.proxy()
        && let Some(finding) = of_links.iter_mut().find(|it| it.kind == Concern::NoRelays)
    {
        finding.text = format!(
            "No relay answers through the proxy {proxy}, so nothing is going out. Check that the proxy is running."
        );
    }
    let is_listed = is_listed(dispatch, books);
    // A wrong clock also makes the wrong directory seem to be in force.
    if !is_listed && !traffic.clock_is_off {
        of_links = vec![room::not_listed(books)];
    }
    if let Some(unused) = logins::unused_device_key(books) {
        of_links = vec![unused];
    }
    let no_channel = room::no_channel(dispatch, books).filter(|_| !traffic.clock_is_off);
    if no_channel.is_some() || (is_listed && room::outdated(books).is_some()) {
        // No relay invites her, and none is at fault for that.
        of_links.retain(Finding::holds_uninvited);
        problems.extend(no_channel);
    }
    if books.knows_route() || traffic.relays > 0 {
        problems.extend(of_links);
    }
    problems
}

fn holds_stranded(books: &Books, among: fn(u32) -> bool) -> bool {
    let is_stranded = |person| {
        let pair = rows::pair(&books.store, person).ok();
        (books.outbox.too_soon.zip(pair)).is_some_and(|(it, pair)| it.strands(&pair))
    };
    books.outbox.too_soon.is_some()
        && books
            .outbox
            .held
            .values()
            .flatten()
            .any(|it| among(it) && is_stranded(it))
}

/// The buckets to which nothing is going.
pub fn stopped_buckets(
    dispatch: &Dispatch,
    books: &Books,
    problems: &[Finding],
    traffic: &Traffic,
) -> BTreeSet<Bucket> {
    let is_total = books.health.troubled || problems.iter().any(|it| !it.kind.is_partial());
    let stopped = stopped_shards(traffic, books.clock.wall_ms());
    let shards = (dispatch.settings().all_shards()).filter(|it| is_total || stopped.contains(it));
    BTreeSet::from_iter(shards.flat_map(|it| dispatch.settings().buckets_of(it)))
}

/// The next scheduled alert that is for nobody or names what is gone, one that will be held for some, and the last that was for nobody when its time came.
fn unaddressed(books: &Books) -> impl Iterator<Item = Finding> {
    let is_for_nobody = |it: &&Stored| {
        let audience = books.checker().audience_now(it);
        !it.follows() && audience.is_ok_and(|it| it.is_disjoint(books.roster.enrolled()))
    };
    let soonest = books.checker().foreseen();
    let mut coming = soonest.iter().filter(is_for_nobody);
    let why = |alert: &Stored| match &alert.to {
        Audience::Group(name) => format!("nobody who is enrolled is in the group {name:?}"),
        _ => "nobody that it is for is enrolled".into(),
    };
    let coming = coming.next().map(|alert| {
        let others = match coming.count() {
            0 => String::new(),
            more => format!(" So will {more} more."),
        };
        let text = format!("A scheduled alert will go to nobody, since {} any more.{others} Edit or cancel it. It is due on", why(alert));
        Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms))
    });
    let past = recent(books, books.outbox.lately.unaddressed).map(|alert| {
        let text = "An alert was not sent, since nobody was left to send it to. It was due on";
        Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms))
    });
    let changed = soonest.iter().find_map(|alert| {
        let missing = books.checker().missing(alert).ok().filter(|it| !it.is_empty())?;
        let text = format!("A scheduled alert names {}, which nobody has, or some of its people no longer have. If that was misspelt or renamed, the alert may not go as you meant, so edit it. It is due on", missing.join(" and "));
        Some(Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms)))
    });
    let held = soonest.iter().filter(|it| it.merge).find_map(|alert| {
        let number = books.store.alert_number(alert.id.0).ok()??;
        let people = books.checker().audience_now(alert).ok()? & books.roster.enrolled();
        let count = books.checker().lacking((number, alert), &people).ok()?.len();
        let text = format!("Recipients for whom a scheduled alert has no values, and who will be held until you release them: {count}. The list of sent alerts says who. It is due on");
        (count > 0).then(|| Finding::new(Concern::Held, text).at(Some(alert.send_ms)))
    });
    coming.or(changed).into_iter().chain(past).chain(held)
}

/// The alert that ended then, unless that is long ago or it has been erased.
fn recent(books: &Books, ended: Option<(u32, u64)>) -> Option<Stored> {
    let (number, _) = ended.filter(|it| books.clock.wall_ms() < it.1 + UNSENT_MS)?;
    let is_kept = books.outbox.has(&books.store, number).ok()?;
    is_kept.then(|| books.alert(number).ok())?
}

fn expired(books: &Books) -> Option<Finding> {
    let alert = recent(books, books.outbox.lately.expired)?;
    let text = "An alert was not sent to everyone, since it expired first. It was due on";
    Some(Finding::new(Concern::Expired, text).at(Some(alert.send_ms)))
}

pub fn is_listed(dispatch: &Dispatch, books: &Books) -> bool {
    let directory = dispatch.sender.directory();
    directory.organizer_with_key(&books.listing.key).is_some()
}

fn warnings(
    dispatch: &Dispatch,
    books: &Books,
    backups: &Backups,
    traffic: &Traffic,
) -> Vec<Finding> {
    let is_listed = is_listed(dispatch, books);
    let handover = books.listing.next_change_ms(books.clock.wall_ms()).filter(|_| is_listed).map(|at_ms| {
        let text = "Tell your successor of any alert that you schedule, edit or cancel. This device leaves the directory, and will not send what is then unsent or scheduled, on";
        Finding::new(Concern::Handover, text).at(Some(at_ms))
    });
    let held = books.outbox.count_held();
    let held = (held > 0 && !holds_stranded(books, |_| true)).then(|| {
        let text = format!(
            "Notifications that are held, since a person's text cannot be made: {held}. The list of sent alerts says whose. Put right what is missing, and release them there."
        );
        Finding::new(Concern::Held, text)
    });
    let held = held.or(holds_stranded(books, |it| it >= rows::FIRST_FORMER).then(|| {
        let text = "Keys were erased too soon, so some phones that were cut off or replaced cannot be told that.";
        Finding::new(Concern::Held, text)
    }));
    let held_back = (!dispatch.held_back.is_empty()).then(|| {
        let text = "An alert could not be cancelled, since the disk takes no writes. It is held back, and is cancelled once the disk does. Until then a restart would send it.";
        Finding::new(Concern::Held, text)
    });
    // Relays that stall also make offers late, through no fault of this computer's.
    let is_theirs = |it: &Finding| matches!(it.kind, Concern::StalledShards | Concern::NoRelays);
    let relays_fail = link_problems(traffic, books.clock.wall_ms())
        .iter()
        .any(is_theirs);
    let thin = traffic.lanes_in_use.filter(|_| !relays_fail);
    let overdue = dispatch.sender.overdue(books.clock.wall_ms()).len();
    let overdue = (overdue > 0).then(|| {
        let text = format!(
            "Alerts, and notices to phones, that the relays have not published in time: {overdue}. If there has been no outage, tell the administrator."
        );
        Finding::new(Concern::Overdue, text)
    });
    let held_keys = (dispatch.sender.held_keys() > 0).then(|| {
        let text = "The relays keep losing audience keys. A relay can do that on purpose, to learn when you send. If there has been no outage, tell the administrator.";
        Finding::new(Concern::HeldKeys, text)
    });
    let all = [
        slow_shards(traffic, books.clock.wall_ms()),
        expired(books),
        overdue,
        held_keys,
        thin.map(|it| room::thin_link(dispatch, it)),
        room::outgrown(dispatch, books),
        handover,
        handover::undecided(books),
        logins::orphan_warning(books),
        tokens::warning(books),
        held,
        held_back,
        damage(books),
        backup_warning(books, backups),
    ];
    unaddressed(books)
        .chain(all.into_iter().flatten())
        .chain(logins::deputy_warnings(books))
        .chain(codes::undecided_replies(books))
        .chain(codes::unread_drops(books))
        .collect()
}

fn damage(books: &Books) -> Option<Finding> {
    let (damaged, mended) = books.store.damage();
    let people = books.store.damaged::<Entry>();
    let alerts = books.store.damaged::<Stored>();
    let describe = |number: &u32| {
        let before = books.roster.present().range(..*number).next_back();
        match (
            books.roster.id(*number),
            before.and_then(|it| books.roster.id(it)),
        ) {
            (Some(id), _) => format!("{id:?}"),
            (None, Some(id)) => format!("someone added after {id:?}"),
            (None, None) => "one of the first to be added".into(),
        }
    };
    let mut text = String::from("This computer's disk has damaged the store, so check the disk.");
    if books.profile.salvaged {
        text += " It was rebuilt from what could be read, so recent changes may be missing. Restore a backup that has them all, or else check your list and your latest alerts.";
    }
    if mended > 0 && !books.profile.salvaged {
        text += &format!(" Entries that were mended, with nothing lost: {mended}.");
    }
    if !people.is_empty() {
        let who = Vec::from_iter(people.iter().take(DESCRIBED).map(describe)).join(", ");
        text += &format!(
            " People who get no alerts until they are added and invited again: {} ({who}).",
            people.len()
        );
    }
    if !alerts.is_empty() {
        text += &format!(
            " Alerts that are lost, and must be written again if they had not gone: {}.",
            alerts.len()
        );
    }
    if books.profile.unreviewed.is_none() {
        text += " All else goes on.";
    }
    text += " `lantern org repair` erases what is damaged, and ends this warning.";
    (damaged > 0 || mended > 0 || books.profile.salvaged)
        .then(|| Finding::new(Concern::Damage, text))
}

fn backup_warning(books: &Books, backups: &Backups) -> Option<Finding> {
    if let Some(error) = &backups.error {
        let at_ms = books.profile.last_backup.map(|mark| mark.at_ms);
        let last = at_ms.map_or("", |_| " The last backup is from");
        let text = format!("The automatic backup failed: {error}.{last}");
        return Some(Finding::new(Concern::BackupFailed, text).at(at_ms));
    }
    let is_overdue = backups.is_overdue(books);
    let (text, at_ms) = match books.profile.last_backup {
        Some(mark) if is_overdue => (
            "The automatic backup is overdue, so check its disk, or make one by hand. The last is from",
            Some(mark.at_ms),
        ),
        None if is_overdue => (
            "The first automatic backup is overdue, so check its disk, or make one by hand.",
            None,
        ),
        Some(mark) if mark.removals < books.roster.summary.removals => (
            "The last backup would bring back someone or something that you have removed, so make another. It is from",
            Some(mark.at_ms),
        ),
        None if !books.roster.enrolled().is_empty() => (
            "No backup is known, and your members' enrolments are nowhere else. Name a folder for automatic ones.",
            None,
        ),
        _ => return None,
    };
    Some(Finding::new(Concern::BackupStale, text).at(at_ms))
}
