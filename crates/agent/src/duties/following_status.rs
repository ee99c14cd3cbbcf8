//! How following stands, and what is wrong with it, in words for the organizer.

use lantern_protocol::OrganizerId;

use super::following::{languages_by, texts_kept_since_ms};
use crate::books::Books;
use crate::following::Follower;
use crate::following::rule::{Desk, Fate, Following, Incoming, Rule, Standing};
use crate::following::thread::Thread;
use crate::status::{Concern, Finding};

const RECENT: usize = 50;
/// A run that has more to read than this is worth a warning.
const BEHIND_MS: u64 = 60_000;

pub fn following(books: &Books, follower: &Follower) -> Following {
    let desks = desks(books, follower);
    let status = follower.phone.as_ref().filter(|_| !desks.is_empty());
    let status = status.map(|it| it.status());
    let mut threads = Vec::from_iter(follower.ledger.threads().values());
    let kept_ms = texts_kept_since_ms(books, books.clock.now_ms());
    threads.retain(|it| it.is_open() || it.newest.published_ms >= kept_ms);
    threads.sort_by_key(|it| it.newest.published_ms);
    let (waiting, ended): (Vec<_>, Vec<_>) = threads.into_iter().partition(|it| it.is_open());
    let describe = |it| incoming(books, it);
    Following {
        is_current: status.as_ref().is_some_and(|it| !it.cut_off),
        as_of_ms: status.as_ref().and_then(|it| it.as_of_ms),
        pruned_pages: status.map_or(0, |it| it.pruned_pages),
        desks,
        waiting: waiting.into_iter().map(describe).collect(),
        recent: ended.into_iter().rev().take(RECENT).map(describe).collect(),
    }
}

/// The text of what was passed on is in the outbox alone, so that erasing it there is enough.
pub fn incoming(books: &Books, thread: &Thread) -> Incoming {
    let mut it = thread.describe(name(books, thread.newest.desk));
    let passed = || Some(books.find(thread.copy?).ok()?.1.text);
    match it.fate == Fate::PassedOn {
        true => it.text = passed().unwrap_or_default(),
        false => it.earlier_text = it.earlier_text.or_else(passed),
    }
    it
}

pub fn desks(books: &Books, follower: &Follower) -> Vec<Desk> {
    let phone = follower.phone.as_ref().map(|it| (it, it.status()));
    let describe = |(&desk, rule): (_, &Rule)| {
        let (standing, reply) = match &phone {
            _ if !is_listed(books, desk) => (Standing::Revoked, None),
            Some((phone, status)) => phone.standing(status, desk),
            None => (Standing::Ended, None),
        };
        let mut organizers = phone.iter().flat_map(|it| &it.1.organizers);
        let is_off = organizers.any(|it| it.id == desk && it.off_since_ms.is_some());
        let name = name(books, desk);
        Desk {
            desk,
            trouble: trouble(books, &name, (standing, is_off), rule),
            name,
            rule: rule.clone(),
            standing,
            languages_by: languages_by(books, rule),
            reply,
        }
    };
    follower.rules().iter().map(describe).collect()
}

fn trouble(
    books: &Books,
    name: &str,
    (standing, is_off): (Standing, bool),
    rule: &Rule,
) -> Option<String> {
    let is_gone = |group: &&String| books.roster.group(group).is_err();
    let lost_field = (rule.language_field.as_ref()).filter(|_| languages_by(books, rule).is_none());
    Some(match standing {
        Standing::Waiting => format!(
            "{name} has not yet accepted your reply, so none of its alerts can come. If that lasts, give it the reply code."
        ),
        Standing::Unconfirmed => format!(
            "{name} may no longer have you on its roster, as after a restore. If that lasts, ask it for a new invitation."
        ),
        Standing::Ended => format!(
            "The alerts of {name} no longer reach this agent. Ask it for a new invitation, or end the rule."
        ),
        Standing::Revoked => {
            format!("The federation no longer lists {name}, so none of its alerts can come.")
        }
        Standing::Active if is_off => {
            format!("The computer of {name} seems to be off, so none of its alerts can come.")
        }
        Standing::Active => match rule.group.as_ref().filter(is_gone) {
            Some(group) => format!(
                "The alerts of {name} are to go to the group {group:?}, which nobody is in. Change the rule."
            ),
            None => format!(
                "Nobody has the field {:?} any more, so all get the alerts of {name} in one language. Change the rule.",
                lost_field?
            ),
        },
    })
}

pub fn warnings(books: &Books, follower: &Follower) -> Vec<Finding> {
    let troubles = desks(books, follower)
        .into_iter()
        .filter_map(|it| it.trouble);
    let troubles = troubles.map(|it| Finding::new(Concern::Following, it));
    let threads = follower.ledger.threads().values();
    let held = Vec::from_iter(threads.filter(|it| it.is_open() && it.hold.is_some()));
    let first_ms = held.iter().map(|it| it.newest.published_ms).min();
    let waiting = first_ms.map(|at_ms| {
        let text = format!(
            "Alerts from desks that you follow, which wait for you to approve or drop them: {}. The console's Following page and `lantern org following` list them. The first came on",
            held.len()
        );
        Finding::new(Concern::ToPassOn, text).at(Some(at_ms))
    });
    let all = cut_off(books, follower).into_iter().chain(troubles);
    all.chain(waiting).collect()
}

/// For a review.
pub fn to_redo(follower: &Follower) -> Option<&'static str> {
    (!follower.rules().is_empty()).then_some(
        "Look at the Following page, or `lantern org following`. End or change again any rule \
         that you did lately. Once you have confirmed, look there again: new alerts that desks sent \
         since the backup will wait for you to approve or drop them.",
    )
}

fn cut_off(books: &Books, follower: &Follower) -> Option<Finding> {
    let phone = (follower.phone.as_ref()).filter(|_| !follower.rules().is_empty())?;
    let status = phone.status();
    let is_far_behind = (status.as_of_ms).is_some_and(|it| it + BEHIND_MS < books.clock.now_ms());
    let what = match follower.is_current {
        _ if status.too_old => "Following is cut off, since the federation needs a newer release.",
        _ if !status.forked_pages.is_empty() => {
            "Relays have shown this agent two histories, so it may miss a desk's alerts. Tell the administrator."
        }
        _ if !status.cut_off => return None,
        Some(_) => {
            "Following is cut off: no recent page has come, so a desk's alerts would not be passed on."
        }
        None if is_far_behind => {
            "Following is catching up, and passes on what it has missed once it has."
        }
        None => return None,
    };
    let since = status.as_of_ms.map_or("", |_| " It has read up to");
    Some(Finding::new(Concern::Following, format!("{what}{since}")).at(status.as_of_ms))
}

fn is_listed(books: &Books, desk: OrganizerId) -> bool {
    let mut versions = (books.listing.directories).current_and_coming(books.clock.now_ms());
    versions.any(|it| it.organizer(desk).is_some())
}

fn name(books: &Books, desk: OrganizerId) -> String {
    let mut versions = books.listing.directories.iter().rev();
    let entry = versions.find_map(|it| it.organizer(desk));
    entry.map_or_else(|| format!("organizer {desk}"), |it| it.name.clone())
}
