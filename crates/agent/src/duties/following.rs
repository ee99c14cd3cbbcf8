//! Passing on the alerts of the desks that she follows, and her decisions about that.
//!
//! A copy's id and revision follow from the desk's. So the outbox shows after a crash what has gone, and
//! phones drop what a restored agent sends again, whichever versions it reads.

use lantern_notification::{Credit, Invitation};
use lantern_protocol::OrganizerId;

use super::{alerts, editing, intake};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::dispatch::standing::language_field;
use crate::following::Follower;
use crate::following::ledger::Thread;
use crate::following::rule::{MOST_DESKS, Rule, Unfollowed};
use crate::outbox::copies::Copying;
use crate::outbox::submission::Submission;
use crate::{AlertId, AlertStatus, Audience, Draft, Error, Result, State, Texts};

const DAY_MS: u64 = 86_400_000;
/// As long as phones remember an alert that was deleted. A later correction counts as a new alert.
const REMEMBERED_DAYS: u16 = 30;
/// A backlog's newest pages are read first, so no correction of so young an alert lies unread for long.
const FRESH_MS: u64 = 60_000;

/// A failure of the store is the status's to report, and is tried again at the next look.
pub fn step(dispatch: &mut Dispatch, books: &mut Books, follower: &mut Follower) {
    if follower.is_due(books.clock.instant()) {
        let accepted = books.outbox.open.next_number;
        follower.step(books.clock.instant());
        let _later = settle(dispatch, books, follower);
        // A copy is signed first, so that it makes the next offer.
        if books.outbox.open.next_number == accepted {
            let _later = follower.save(&books.store);
        }
    }
}

/// Ends what has expired or is revoked, and passes on what is due.
pub fn settle(dispatch: &mut Dispatch, books: &mut Books, follower: &mut Follower) -> Result<()> {
    // Nothing could be sent now anyway, and none of this can be undone.
    let Some(now) = books.clock.certified() else {
        return Ok(());
    };
    let now_ms = now.reached_ms().max(books.clock.now_ms());
    stop_revoked(dispatch, books, follower, now_ms)?;
    follower.ledger.handle_time(now_ms);
    let days = books.profile.preferences.erase_after_days;
    let kept_ms = u64::from(days.unwrap_or(u16::MAX).min(REMEMBERED_DAYS)) * DAY_MS;
    (follower.ledger).forget(|_, it| !it.is_open() && it.newest.published_ms + kept_ms < now_ms);
    if dispatch.paused || books.roster.summary.importing {
        return Ok(());
    }
    let is_current = follower.is_current == Some(true);
    for number in follower.ledger.due() {
        let thread = &follower.ledger.threads()[&number];
        if is_current || thread.is_approved || now_ms < thread.newest.published_ms + FRESH_MS {
            match pass_on(dispatch, books, follower.rule(thread.newest.desk)?, thread) {
                Ok(copy) => follower.ledger.handle_passed(number, copy),
                Err(error @ Error::Refused(_)) => return Err(error),
                Err(error)
                    if books
                        .store
                        .write_failure()
                        .or(books.store.fault())
                        .is_some() =>
                {
                    return Err(error);
                }
                Err(error) => follower.ledger.handle_refusal(number, error.to_string()),
            }
        }
    }
    Ok(())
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
        if let Some(copy) = last_copy(books, thread)?.filter(|it| it.state.is_open()) {
            alerts::cancel(dispatch, books, copy.alert)?;
        }
        follower.ledger.stop(number);
    }
    Ok(())
}

/// Returns the id of her copy, which the outbox may have had already.
fn pass_on(
    dispatch: &mut Dispatch,
    books: &mut Books,
    rule: &Rule,
    thread: &Thread,
) -> Result<AlertId> {
    let heard = &thread.newest;
    let id = books.checker().copy_id(heard.desk, heard.id);
    let earlier = last_copy(books, thread)?;
    if earlier.as_ref().is_some_and(|it| it.alert == id) {
        return Ok(id);
    }
    let has_reached_nobody =
        |it: &AlertStatus| it.state == State::Expired && it.saved + it.may_have == 0;
    let earlier = earlier.filter(|it| it.corrects.is_some() || !has_reached_nobody(it));
    let corrects = (earlier.as_ref()).map(|it| it.to_correct.or(it.latest).unwrap_or(it.alert));
    let audience = rule
        .group
        .clone()
        .map_or(Audience::Everyone, Audience::Group);
    let texts = languages_by(books, rule).filter(|_| !heard.variants.is_empty());
    let draft = Draft {
        to: corrects.map_or(audience, Audience::RecipientsOf),
        kind: Some(heard.kind),
        urgent: heard.urgent,
        text: heard.text.clone(),
        texts: texts.map(|field| Texts {
            field,
            variants: heard.variants.clone(),
        }),
        passes_on: Credit::of(heard.desk, heard.id),
        // Or it would take the time of a correction that she has scheduled.
        send_in_ms: Some(0),
        expires_ms: heard.expires_ms,
        never_expires: heard.expires_ms.is_none(),
        corrects,
        seen: earlier.and_then(|it| it.latest),
        ..Draft::default()
    };
    let ids = Vec::from_iter(corrects);
    let copy = Copying {
        id,
        revision: heard.revision,
        earlier: books.checker().copies(&ids, &Default::default())?.0,
    };
    let submission = Submission::copy(draft, copy);
    let accepted = intake::accept(dispatch, books, vec![submission]).remove(0)?;
    Ok(accepted.alert)
}

/// The newest that the outbox has. After a crash, the ledger may not know of it.
fn last_copy(books: &Books, thread: &Thread) -> Result<Option<AlertStatus>> {
    let (heard, checker) = (&thread.newest, books.checker());
    let copy_of = |id| checker.copy_id(heard.desk, id);
    let ids = [
        Some(copy_of(heard.id)),
        thread.copy,
        heard.corrects.map(copy_of),
    ];
    for id in ids.into_iter().flatten() {
        match books.find(id) {
            Ok((number, it)) if it.credit().is_some() => {
                return checker.status(number, &it).map(Some);
            }
            Ok(_) | Err(Error::UnknownAlert | Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

/// The desk never chooses the field, or it could give those with some value a text that marks them out.
pub fn languages_by(books: &Books, rule: &Rule) -> Option<String> {
    let named = rule.language_field.clone();
    let is_there = |it: &String| books.roster.has_field(&books.store, it).unwrap_or(true);
    (named.or_else(|| language_field(&books.roster))).filter(is_there)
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
