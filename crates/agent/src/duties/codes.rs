//! The codes that members hand in or post in the relays' drops, and what the organizer is asked about them.

use lantern_notification::{Found, MemberCode, Reply};
use lantern_protocol::reply_drop::Relays;

use super::editing;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::links::drops::Marks;
use crate::roster::{Desk, Taken, file_early_leaves, rejected};
use crate::{Answered, Concern, Error, Finding, Refusal, Result};

fn desk(books: &Books) -> Desk {
    Desk {
        device: books.listing.device.clone(),
        floors: books.ratchet.floors.clone(),
        now_ms: books.clock.now_ms(),
    }
}

pub fn take_codes(
    dispatch: &mut Dispatch,
    books: &mut Books,
    codes: Vec<Found>,
) -> Result<Vec<Answered>> {
    let desk = desk(books);
    let is_reply = |it: &Found| matches!(it.code, Ok(lantern_notification::Code::Reply(_)));
    if codes.iter().any(is_reply) {
        books.check_reviewed()?;
    }
    if books.listing.has_left(books.clock.wall_ms()) {
        return Err(Error::Refused(Refusal::NotInDirectory));
    }
    file_early_leaves(&books.store)?;
    let taken: Vec<_> = editing::edit(dispatch, books, |edit| {
        let take = |found: &Found| match &found.code {
            Ok(code) => edit.take_code(code, &desk),
            Err(error) => Ok(rejected(error)),
        };
        codes.iter().map(take).collect()
    })?;
    let answered = |(code, taken): (Found, Taken)| {
        let (code, outcome) = (code.text, taken.outcome(&books.roster, &books.store)?);
        Ok(Answered { code, outcome })
    };
    codes.into_iter().zip(taken).map(answered).collect()
}

/// After a failure the caller keeps the codes, and gives them again.
pub fn take_posted(dispatch: &mut Dispatch, books: &mut Books, codes: &[MemberCode]) -> Result<()> {
    check_takes_posted(books)?;
    file_early_leaves(&books.store)?;
    let desk = desk(books);
    editing::edit(dispatch, books, |edit| {
        codes.iter().try_for_each(|it| edit.take_posted(it, &desk))
    })
}

/// Stores these answers, so that [`take_posted`] enrols no other phone on their slips.
pub fn hold_rivals(dispatch: &mut Dispatch, books: &mut Books, replies: &[Reply]) -> Result<()> {
    check_takes_posted(books)?;
    let desk = desk(books);
    editing::edit(dispatch, books, |edit| {
        replies.iter().try_for_each(|it| edit.hold_rival(it, &desk))
    })
}

/// It is refused whenever codes are, so that the next start does not show whether any were waiting.
pub fn save_drop_marks(books: &mut Books, marks: &Marks) -> Result<()> {
    check_takes_posted(books)?;
    books.store.put(0, marks)
}

pub fn dismiss(dispatch: &mut Dispatch, books: &mut Books, replies: &[Reply]) -> Result<()> {
    let unknown = || Error::Conflict("one of those replies is not waiting for a decision".into());
    editing::edit(dispatch, books, |edit| {
        (replies.iter()).try_for_each(|it| edit.dismiss(it)?.then_some(()).ok_or_else(unknown))
    })
}

fn check_takes_posted(books: &Books) -> Result<()> {
    match books.listing.has_left(books.clock.wall_ms()) {
        true => Err(Error::Refused(Refusal::NotInDirectory)),
        // Until relays have been heard, this may be an old state whose slips were answered since.
        false if books.store.is_in_doubt() => Err(Error::Refused(Refusal::NeedsReview)),
        false => books.check_reviewed(),
    }
}

pub fn unread_drops(books: &Books) -> Option<Finding> {
    let heard = books.health.heard_drops.as_ref()?;
    check_takes_posted(books).ok()?;
    let directory = books.in_force();
    let (read, unread): (Vec<_>, Vec<_>) =
        (directory.working_relays()).partition(|it| heard.contains(&it.id));
    let text = format!(
        "Lantern cannot fetch members' codes from {} of {} relays, so you may not learn who has joined or left. Enter their codes by hand. Let this computer, or its proxy, reach their public addresses, such as {}.",
        unread.len(),
        unread.len() + read.len(),
        unread.first()?.public_address,
    );
    (!Relays::at(&books.listing.directories, books.clock.wall_ms()).are_covered_by(heard))
        .then(|| Finding::new(Concern::UnreadDrops, text))
}

pub fn undecided_replies(books: &Books) -> Option<Finding> {
    let text = "A slip was answered twice, or a phone's reply needs your decision. See Joined and left under People, or run `lantern org replies`.";
    (!books.roster.questions(&books.store, 1).ok()?.is_empty())
        .then(|| Finding::new(Concern::Replies, text))
}
