//! Holding a script to what its [token](crate::tokens) allows.
//!
//! A sender must learn nothing of the roster but the sizes of its own audiences. So whatever would look
//! anything else up is refused here first, in words that do not depend on the roster.

use crate::books::Books;
use crate::outbox::Stored;
use crate::roster::person::check_label;
use crate::tokens::{self, Grant, Pass, SendGrant, StoredToken};
use crate::{AlertId, AlertStatus, Audience, Draft, Error, Kind, Mix, Refusal, Result, group_key};

/// Fails unless the token is still good, and this store is known not to be an old copy.
pub fn current(books: &Books, pass: &Pass) -> Result<StoredToken> {
    let row = books.store.sound::<StoredToken>(pass.number)?;
    let row = row.filter(|it| it.hash == Some(pass.hash) && books.check_reviewed().is_ok());
    let row = row.ok_or(Error::BadToken)?;
    match books.store.is_in_doubt() {
        true => Err(Error::Unheard),
        false => Ok(row),
    }
}

/// Refuses a draft that its token does not allow. Otherwise gives it a key that no other writer can have.
pub fn vet(books: &Books, pass: &Pass, mut draft: Draft) -> Result<Draft> {
    check_draft(books, pass, sender(&current(books, pass)?)?, &draft)?;
    if let Some(key) = &mut draft.key {
        check_label("an idempotency key", key)?;
        let since = Some(pass.first_alert).filter(|it| *it > 0);
        let since = since.map_or(String::new(), |it| format!("{it}\n"));
        let own = format!("{}\n{since}{key}", pass.writer);
        *key = hex::encode(tokens::hash(own.as_bytes()));
    }
    Ok(draft)
}

/// The token's row with this vetted draft counted, to be written with its alert.
pub fn charged(books: &Books, pass: &Pass, draft: &Draft) -> Result<(u32, StoredToken)> {
    let mut row = current(books, pass)?;
    let grant = sender(&row)?.clone();
    // It may have waited for an import that gave its names to others.
    check_draft(books, pass, &grant, draft)?;
    let uses = match draft.corrects {
        Some(id) => check_correctable(books, pass, &grant, id).map(|()| &mut row.corrections)?,
        None => &mut row.alerts,
    };
    let per_hour = grant.per_hour;
    let over = |wait_s| Error::Refused(Refusal::OverRate { per_hour, wait_s });
    uses.take(per_hour, books.clock.wall_ms()).map_err(over)?;
    Ok((pass.number, row))
}

/// To a script, another's alert is one that does not exist.
pub fn own(books: &Books, pass: &Pass, id: AlertId) -> Result<(u32, Stored)> {
    let found = Some(books.find(id)?).filter(|it| is_by(pass, it.0, &it.1));
    found.ok_or(Error::UnknownAlert)
}

/// Its progress without names, and without what says how many people have which values.
pub fn screened(status: AlertStatus) -> AlertStatus {
    AlertStatus {
        held: None,
        release_plan: None,
        readers: Vec::new(),
        missing: Vec::new(),
        ..status
    }
}

fn is_by(pass: &Pass, number: u32, alert: &Stored) -> bool {
    number >= pass.first_alert && alert.origin.login.as_ref() == Some(&pass.writer)
}

fn sender(row: &StoredToken) -> Result<&SendGrant> {
    match &row.token.may {
        Grant::Send(grant) => Ok(grant),
        Grant::Roster => Err(refused("send")),
    }
}

fn refused(what: &str) -> Error {
    Error::NotGranted(what.into())
}

fn check_draft(books: &Books, pass: &Pass, grant: &SendGrant, draft: &Draft) -> Result<()> {
    // Every field is named, so that a new one does not compile until it has been judged here.
    let Draft {
        to,
        kind,
        texts,
        merge,
        new_values,
        pass_on,
        passes_on,
        confirm,
        send_ms,
        send_in_ms,
        corrects,
        key: _,
        is_literal: _,
        new_key: _,
        written_ms: _,
        urgent: _,
        text: _,
        expires_ms: _,
        expires_in_ms: _,
        never_expires: _,
        seen: _,
    } = draft;
    if *merge || *new_values {
        return Err(refused("merge people's details into a text"));
    }
    if passes_on.is_some() {
        return Err(refused("pass another organizer's alert on"));
    }
    check_mark(grant, *pass_on)?;
    if confirm.is_some() {
        return Err(refused("confirm a preview"));
    }
    // Or it could save its rate up, and spend it all at one moment.
    if send_ms.or(*send_in_ms).is_some() {
        return Err(refused("schedule an alert; send it when it is due"));
    }
    let today = |name: &String| group_key(books.roster.renamings.field(name).unwrap_or(name));
    if let Some(field) = texts.as_ref().map(|it| &it.field)
        && grant.texts_by.as_deref().map(group_key) != Some(today(field))
    {
        return Err(refused(&format!("choose texts by {field:.128?}")));
    }
    match corrects {
        Some(id) => own(books, pass, *id).map(drop)?,
        None => check_kind(grant, kind.unwrap_or(Kind::Safety))?,
    }
    kind.map_or(Ok(()), |it| check_kind(grant, it))?;
    match to {
        Audience::RecipientsOf(id) if *corrects == Some(*id) => Ok(()),
        to => check_audience(books, grant, to),
    }
}

/// A correction takes over from earlier versions, which in a store from release 0.8.0 a revoked token of this name
/// may have written. And it would be the last word, which a script must not take from a person.
fn check_correctable(books: &Books, pass: &Pass, grant: &SendGrant, id: AlertId) -> Result<()> {
    let (number, alert) = own(books, pass, id)?;
    for version in books.outbox.series(&books.store, number, &alert)?.versions {
        let row = version.row.filter(|it| is_by(pass, version.number, it));
        let others = "correct an alert that someone else has corrected, or that is partly erased";
        let row = row.ok_or_else(|| refused(others))?;
        check_kind(grant, row.kind)?;
        check_mark(grant, row.is_marked())?;
        if !row.follows() {
            check_audience(books, grant, &row.to)?;
        }
    }
    Ok(())
}

fn check_mark(grant: &SendGrant, is_marked: bool) -> Result<()> {
    match is_marked && !grant.pass_on {
        true => Err(refused("mark an alert to be passed on")),
        false => Ok(()),
    }
}

fn check_kind(grant: &SendGrant, kind: Kind) -> Result<()> {
    let words = || format!("send alerts of the kind {}", serde_json::json!(kind));
    (grant.kinds.contains(&kind).then_some(())).ok_or_else(|| refused(&words()))
}

fn check_audience(books: &Books, grant: &SendGrant, to: &Audience) -> Result<()> {
    let (everyone, groups) = match to {
        Audience::Everyone => (true, &[][..]),
        Audience::Group(name) => (false, std::slice::from_ref(name)),
        Audience::Mix(mix) if is_of_whole_groups(mix) => (mix.everyone, &mix.groups[..]),
        to if to.is_unset() => return Err(Error::Invalid("say whom the alert is for".into())),
        _ => return Err(refused("choose among people; name whole groups")),
    };
    if everyone && !grant.everyone {
        return Err(refused("send to everyone"));
    }
    let today = |name: &String| group_key(books.roster.renamings.group(name).unwrap_or(name));
    let allowed =
        std::collections::HashSet::<_>::from_iter(grant.groups.iter().map(|it| group_key(it)));
    match groups.iter().find(|it| !allowed.contains(&today(it))) {
        Some(name) => Err(refused(&format!("send to the group {name:.128?}"))),
        None => Ok(()),
    }
}

fn is_of_whole_groups(mix: &Mix) -> bool {
    *mix == Mix {
        everyone: mix.everyone,
        groups: mix.groups.clone(),
        ..Mix::default()
    }
}
