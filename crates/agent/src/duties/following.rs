//! Passing on the alerts of the desks that she follows, and her decisions about that.
//!
//! A copy's id and rank follow from the desk's. So the outbox shows after a crash what has gone, and
//! phones drop what a restored agent sends again, whichever versions it reads.

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::{Credit, Invitation};
use lantern_protocol::OrganizerId;

use super::{alerts, editing, intake};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::following::Follower;
use crate::following::ledger::Read;
use crate::following::rule::{MOST_DESKS, Rule, Unfollowed};
use crate::following::texts;
use crate::following::thread::{Facts, Thread};
use crate::outbox::Stored;
use crate::outbox::copies::{Copies, Copying};
use crate::outbox::series::{Series, Version};
use crate::outbox::submission::Submission;
use crate::{AlertId, Audience, Draft, Error, Result};

const DAY_MS: u64 = 86_400_000;
/// As long as phones remember an alert that was deleted. A later correction counts as a new alert.
const REMEMBERED_DAYS: u16 = 30;

pub fn is_due(books: &Books, follower: &Follower) -> bool {
    let may_be_revoked = follower.directory != books.in_force().version
        || books.clock.certified().is_some() == follower.withheld.is_some();
    follower.is_due(books.clock.instant()) || (may_be_revoked && !follower.rules().is_empty())
}

/// A failure of the store is the status's to report, and is tried again at the next look.
pub fn step(dispatch: &mut Dispatch, books: &mut Books, follower: &mut Follower) {
    if books.profile.unreviewed.is_some() {
        follower.note_unreviewed(books.clock.now().steady_ms);
    }
    if !follower.rules().is_empty() && books.clock.certified().is_none() {
        dispatch.attempt(books, |dispatch, books| withhold(dispatch, books, follower));
    }
    if is_due(books, follower) {
        follower.directory = books.in_force().version;
        let accepted = books.outbox.open.next_number;
        follower.step(books.clock.instant());
        let _later = settle(dispatch, books, follower);
        // A copy is signed first, so that it makes the next offer.
        if books.outbox.open.next_number == accepted {
            let _later = follower.save(&books.store);
        }
    }
    (dispatch.handoff).set_heeded((!follower.rules().is_empty()).then_some(follower.directory));
}

/// With no fresh receipt, as after a start or a sleep, a desk may have been revoked unknown to the agent.
/// So copies are kept from the sender until there is one.
fn withhold(dispatch: &mut Dispatch, books: &mut Books, follower: &mut Follower) -> Result<()> {
    if follower.withheld.is_none() {
        let mut copies = Vec::new();
        for number in &books.outbox.open.numbers {
            let alert = books.sound_alert(number)?;
            copies.extend(alert.filter(|it| it.credit().is_some()).map(|it| it.id));
        }
        follower.withheld = Some(copies);
    }
    for id in follower.withheld.iter().flatten() {
        dispatch.sender.cancel(*id, books.clock.wall_ms());
    }
    Ok(())
}

/// Stops what is revoked, judges what has come, and passes on what is due.
pub fn settle(dispatch: &mut Dispatch, books: &mut Books, follower: &mut Follower) -> Result<()> {
    // Nothing could be sent now anyway, and none of this can be undone.
    let Some(now) = books.clock.certified() else {
        return Ok(());
    };
    let now_ms = now.reached_ms().max(books.clock.now_ms());
    let stopped = stop_revoked(dispatch, books, follower, now_ms);
    // A cancel that could not be written still holds its alert back.
    if follower.withheld.take().is_some_and(|it| !it.is_empty()) {
        dispatch.attempt(books, Dispatch::requeue);
    }
    stopped?;
    if books.profile.unreviewed.is_none() {
        follower.date_review(now.present_ms(), books.clock.now().steady_ms);
    }
    let remembered_ms = now_ms.saturating_sub(u64::from(REMEMBERED_DAYS) * DAY_MS);
    (follower.ledger).handle_time(texts_kept_since_ms(books, now_ms), remembered_ms);

    let can_send = !dispatch.paused && !books.roster.summary.importing;
    let (read, reviewed_ms) = (follower.read(), follower.reviewed_ms());
    let mut past_rates = BTreeMap::new();
    for number in follower.ledger.choose(read, now_ms, can_send) {
        let thread = &follower.ledger.threads()[&number];
        let (desk, (copies, series)) = (thread.newest.desk, copies_of(books, thread)?);
        let id = books.checker().copy_id(desk, thread.newest.id);
        let row = series.find(id).and_then(|it| it.row.as_ref());
        if row.is_some_and(|it| it.credit().is_some()) {
            follower.ledger.handle_passed(number, id);
            continue;
        }
        // Its copy would outrank that of a later version which the lost store sent, and which lies unread.
        let may_be_outdated = read != Read::All
            && thread.is_due()
            && (thread.newest.corrects.is_some() && thread.newest.published_ms < reviewed_ms);
        if may_be_outdated || awaits_receipts(dispatch, books, &series) {
            continue;
        }
        let facts = Facts {
            rule: &follower.rule(desk)?.clone(),
            now_ms,
            reviewed_ms,
            is_with_members: is_with_members(&copies, &series),
            copies: &copies,
        };
        let ledger = &mut follower.ledger;
        let past_rate =
            (past_rates.entry(desk)).or_insert_with(|| ledger.past_rate(desk, facts.rule));
        if !ledger.judge(number, &facts, read, past_rate.contains(&number)) || !can_send {
            continue;
        }
        match pass_on(dispatch, books, &facts, &ledger.threads()[&number], &series) {
            Ok(copy) => ledger.handle_passed(number, copy),
            // An outbox that is full for this one may take a correction.
            Err(Error::Refused(_)) => {}
            Err(error) if (books.store.write_failure().or(books.store.fault())).is_some() => {
                return Err(error);
            }
            Err(error) => ledger.handle_refusal(number, error.to_string()),
        }
    }
    Ok(())
}

/// The text of a desk's alert is kept no longer than her own are.
pub fn texts_kept_since_ms(books: &Books, now_ms: u64) -> u64 {
    let days = books.profile.preferences.erase_after_days;
    now_ms.saturating_sub(u64::from(days.unwrap_or(u16::MAX).min(REMEMBERED_DAYS)) * DAY_MS)
}

fn is_with_members(copies: &Copies, series: &Series) -> bool {
    !copies.holders.is_empty() || series.traces().any(|it| it.state.is_open())
}

/// Whether its copies have only just ended, and receipts have yet to say if anyone at all has one.
fn awaits_receipts(dispatch: &Dispatch, books: &Books, series: &Series) -> bool {
    let shards = dispatch.settings().shards;
    let is_settling = |it: &Version| books.outbox.doubts.is_settling(it.number, shards);
    let is_sure = |it: &Stored| it.is_open() || !it.saved().is_empty();
    let mut rows = series.versions.iter().flat_map(|it| &it.row);
    series.versions.iter().any(is_settling) && !rows.any(is_sure)
}

/// What is still in the outbox stops too.
fn stop_revoked(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    now_ms: u64,
) -> Result<()> {
    let in_force = books.listing.directories.at_time(now_ms).clone();
    let key_of = |desk| in_force.organizer(desk).map(|it| it.card.signing);
    for number in follower.ledger.revoked(key_of) {
        let thread = &follower.ledger.threads()[&number];
        // The phone may have had the version that lists a new key before the links.
        let has_had_key = (books.listing.directories.iter())
            .take_while(|it| it.version <= in_force.version)
            .filter_map(|it| it.organizer(thread.newest.desk))
            .any(|it| it.card.signing == thread.newest.device);
        if !has_had_key {
            continue;
        }
        let versions = copies_of(books, thread)?.1.versions;
        let mut rows = versions.into_iter().filter_map(|it| it.row);
        let open = rows.rfind(|it| it.is_open() && it.credit().is_some());
        if let Some(copy) = &open {
            alerts::cancel(dispatch, books, copy.id)?;
        }
        follower.ledger.stop(number, open.is_some());
    }
    Ok(())
}

/// To all who may have any version, and to the rule's group if nobody may, or if a lost store may have sent
/// it to them. Returns the id of her copy.
fn pass_on(
    dispatch: &mut Dispatch,
    books: &mut Books,
    facts: &Facts,
    thread: &Thread,
    series: &Series,
) -> Result<AlertId> {
    let (heard, rule) = (&thread.newest, facts.rule);
    let rows = series.versions.iter().filter(|it| it.row.is_some());
    let corrects = rows
        .max_by_key(|it| !it.trace.is_void())
        .map(|it| it.trace.id);
    let held = corrects.or(thread.copy).filter(|_| facts.is_with_members);
    let group = (rule.group.clone()).map_or(Audience::Everyone, Audience::Group);
    let field = languages_by(books, rule).filter(|_| !heard.variants.is_empty());
    let texts = field.map(|it| texts::for_roster(&heard.variants, it, &books.roster, &books.store));
    let draft = Draft {
        to: held.map_or(group, Audience::RecipientsOf),
        kind: Some(heard.kind),
        urgent: heard.urgent,
        text: heard.text.clone(),
        texts: texts.transpose()?,
        passes_on: Credit::of(heard.desk, heard.id),
        expires_ms: heard.expires_ms,
        corrects,
        seen: series
            .latest()
            .map(|it| it.trace.id)
            .filter(|_| corrects.is_some()),
        ..Draft::default()
    };
    let mut earlier = facts.copies.clone();
    earlier.stand_until_ms = thread.stands_until_ms(facts.copies);
    if facts.is_with_members && thread.may_be_with_group(facts.now_ms) {
        let enrolled = books.roster.enrolled();
        let group = rule.group.as_ref().map(|it| books.roster.group(it));
        if let Ok(group) = group.unwrap_or(Ok(enrolled)) {
            earlier.holders |= group & enrolled;
        }
    }
    let copy = Copying {
        id: books.checker().copy_id(heard.desk, heard.id),
        revision: heard.revision,
        reviewed_ms: heard.corrects.map_or(0, |_| facts.reviewed_ms),
        earlier,
    };
    let mut outcomes = intake::accept(dispatch, books, vec![Submission::copy(draft, copy)]);
    Ok(outcomes.remove(0)?.alert)
}

/// After a crash, the ledger may not know of the newest.
fn copies_of(books: &Books, thread: &Thread) -> Result<(Copies, Series)> {
    let (heard, checker) = (&thread.newest, books.checker());
    let versions = heard.corrects.into_iter().chain([heard.id]);
    let ids = versions
        .map(|it| checker.copy_id(heard.desk, it))
        .chain(thread.copy);
    checker.copies(
        &Vec::from_iter(ids),
        &thread.erased.clone().unwrap_or_default(),
    )
}

/// For alerts that are about to be erased. A desk's correction must still find those who have them.
pub fn note_erasure(
    books: &Books,
    follower: &mut Follower,
    alerts: &[(u32, Stored)],
) -> Result<()> {
    let stems = BTreeSet::from_iter(alerts.iter().map(|it| it.1.id.stem()));
    let threads = follower.ledger.threads().iter();
    let theirs = threads.filter(|it| it.1.copy.is_some_and(|it| stems.contains(&it.stem())));
    let known = theirs.map(|(number, it)| Ok((*number, copies_of(books, it)?.0)));
    for (number, mut copies) in known.collect::<Result<Vec<_>>>()? {
        copies.holders.optimize();
        follower.ledger.handle_erasure(number, copies);
    }
    follower.save(&books.store)
}

/// The desk never chooses the field, or it could give those with some value a text that marks them out.
pub fn languages_by(books: &Books, rule: &Rule) -> Option<String> {
    let named = rule.language_field.clone();
    let is_there = |it: &String| books.roster.has_field(&books.store, it).unwrap_or(true);
    (named.or_else(|| books.roster.language_field())).filter(is_there)
}

pub fn follow(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    invitation: Invitation,
    rule: Rule,
) -> Result<OrganizerId> {
    let (desk, rules) = (invitation.organizer(), follower.rules());
    let directories = &books.listing.directories;
    let own = books.listing.entry(books.clock.wall_ms());
    let refusal = match () {
        () if invitation.federation() != directories.latest().federation.0 => {
            Some("the invitation is for another federation".into())
        }
        () if own.is_some_and(|it| it.id == desk) => {
            Some("that invitation is your own; ask the desk for one of theirs".into())
        }
        () if Credit::of(desk, AlertId(0)).is_none() => Some(format!(
            "organizer {desk} has too high a number to be followed"
        )),
        () if rules.len() >= MOST_DESKS && !rules.contains_key(&desk) => Some(format!(
            "an agent follows at most {MOST_DESKS} desks; end a rule first"
        )),
        () => None,
    };
    refusal.map_or(Ok(()), |it| Err(Error::Invalid(it)))?;
    check(books, &rule)?;
    books.store.try_writing()?;
    follower.follow(invitation, rule, directories)?;
    save_rules(dispatch, books, follower, false).map(|()| desk)
}

pub fn change(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    desk: OrganizerId,
    rule: Rule,
) -> Result<()> {
    follower.rule(desk)?;
    check(books, &rule)?;
    books.store.try_writing()?;
    follower.set_rule(desk, rule);
    save_rules(dispatch, books, follower, false)
}

/// What has been passed on already goes on.
pub fn unfollow(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    desk: OrganizerId,
) -> Result<Unfollowed> {
    follower.rule(desk)?;
    books.store.try_writing()?;
    let unfollowed = follower.unfollow(desk);
    save_rules(dispatch, books, follower, true).map(|()| unfollowed)
}

/// Approves or drops a version that waits, and returns how it then stands.
pub fn answer(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    (desk, id): (OrganizerId, AlertId),
    is_approved: bool,
) -> Result<Thread> {
    follower.rule(desk)?;
    let number = follower.ledger.to_decide(desk, id)?;
    if is_approved {
        books.check_reviewed()?;
    }
    let store = &books.store;
    store.try_writing()?;
    match is_approved {
        true => follower.ledger.approve(number),
        false => follower.ledger.drop(number),
    }
    // No backup is made for this, since that would show that an alert had come.
    (follower.save_by(|write| store.marked_transaction(|| write(store)))).map_err(unsaved)?;
    let decided = follower.ledger.threads()[&number].clone();
    let _later = settle(dispatch, books, follower);
    let _later = follower.save(&books.store);
    Ok((follower.ledger.threads().get(&number)).map_or(decided, Thread::clone))
}

fn check(books: &Books, rule: &Rule) -> Result<()> {
    rule.check_limits()?;
    (rule.group.iter()).try_for_each(|it| books.roster.group(it).map(drop))?;
    match &rule.language_field {
        Some(field) if !books.roster.has_field(&books.store, field)? => Err(Error::Invalid(
            format!("nobody on the roster has the field {field:?}"),
        )),
        _ => Ok(()),
    }
}

fn save_rules(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    is_removal: bool,
) -> Result<()> {
    let saved = follower.save_by(|write| {
        editing::commit_other(dispatch, books, is_removal, |store, _| write(store))
    });
    saved.map_err(unsaved)
}

/// The phone cannot undo a change. So each request tries the disk first, and this is for one that fails after that.
fn unsaved(error: Error) -> Error {
    error.despite("it holds now, and is stored once the disk takes writes; until then a restart would undo it")
}
