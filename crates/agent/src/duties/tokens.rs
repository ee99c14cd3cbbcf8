//! Making, renewing and revoking scripts' tokens. What a script may do is in [`super::scripts`].

use super::editing;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::roster::naming::Names;
use crate::roster::person::check_label;
use crate::status::{Concern, Finding};
use crate::tokens::{self, Grant, Issued, SendGrant, StoredToken, Token};
use crate::{Error, Result, name_key};

const MOST_TOKENS: usize = 100;
const MOST_GROUPS: usize = 1_000;
/// A token's row has the time of each use in the last hour, and is written with every alert.
const MOST_PER_HOUR: u16 = 1_000;

pub fn add(
    dispatch: &mut Dispatch,
    books: &mut Books,
    name: &str,
    mut may: Grant,
) -> Result<Issued> {
    books.check_reviewed()?;
    let name = name.trim().to_owned();
    check_label("a token's name", &name)?;
    if let Grant::Send(it) = &may {
        check_grant(books, it)?;
    }
    may.follow(&books.roster.renamings, &books.roster.roles);
    let all = tokens::all(&books.store)?;
    if all.len() >= MOST_TOKENS {
        let reason = format!("an agent has at most {MOST_TOKENS} tokens");
        return Err(Error::Invalid(reason));
    }
    let row = StoredToken {
        token: Token {
            name,
            may,
            issued_ms: None,
        },
        hash: None,
        alerts: Default::default(),
        corrections: Default::default(),
        first_alert: books.outbox.open.next_number,
    };
    let is_a_login = (books.profile.logins.iter()).any(|it| it.is_called(&row.writer()));
    if is_a_login || find(books, &row.token.name).is_ok() {
        let name = &row.token.name;
        return Err(Error::Conflict(format!(
            "the name {name:?} is taken; choose another, or revoke that token first"
        )));
    }
    let number = all.last().map_or(0, |it| it.0 + 1);
    issue(dispatch, books, (number, row))
}

/// Gives it another secret, and leaves what it may do and what it has sent.
pub fn renew(dispatch: &mut Dispatch, books: &mut Books, name: &str) -> Result<Issued> {
    books.check_reviewed()?;
    let found = find(books, name)?;
    issue(dispatch, books, found)
}

fn issue(
    dispatch: &mut Dispatch,
    books: &mut Books,
    (number, mut row): (u32, StoredToken),
) -> Result<Issued> {
    let is_removal = row.hash.is_some();
    let issued = row.issue(books.clock.wall_ms());
    books.store.sync_witness_next();
    editing::commit_other(dispatch, books, is_removal, |it, _| it.put(number, &row))?;
    announce(books);
    Ok(issued)
}

/// All or none. What they left unsent waits for the owner, as a removed login's alerts do.
pub fn revoke(dispatch: &mut Dispatch, books: &mut Books, names: &[String]) -> Result<()> {
    if names.len() > MOST_TOKENS {
        let reason = format!("an agent has at most {MOST_TOKENS} tokens");
        return Err(Error::Invalid(reason));
    }
    let numbers = names.iter().map(|name| Ok(find(books, name)?.0));
    let numbers: Vec<_> = numbers.collect::<Result<_>>()?;
    let (mut orphans, logins) = (books.orphans.clone(), books.profile.logins.clone());
    books.store.sync_witness_next();
    editing::commit_other(dispatch, books, !names.is_empty(), |store, outbox| {
        (numbers.iter()).try_for_each(|&it| store.delete::<StoredToken>(it..=it))?;
        orphans = orphans.under(store, outbox, &logins)?;
        store.put(0, &orphans)
    })?;
    books.orphans = orphans;
    dispatch.attempt(books, super::alerts::stop_orphans);
    announce(books);
    Ok(())
}

/// Relays hear of the change at once, so that they can tell on a copy from before it.
fn announce(books: &Books) {
    books.publish();
    let _tried_again = books.store.marked_transaction(|| Ok(()));
}

/// For a state that may be from before a revocation.
pub fn forget_secrets(books: &Books) -> Result<()> {
    for (number, mut row) in tokens::all(&books.store)? {
        if row.hash.take().is_some() {
            row.token.issued_ms = None;
            books.store.put(number, &row)?;
        }
    }
    Ok(())
}

pub fn list(books: &Books) -> Result<Vec<Token>> {
    let all = tokens::all(&books.store)?;
    Ok(all.into_iter().map(|it| it.1.token).collect())
}

pub fn warning(books: &Books) -> Option<Finding> {
    let ended = (list(books).ok()?.into_iter()).filter(|it| it.issued_ms.is_none());
    let names = Vec::from_iter(ended.map(|it| it.name)).join(", ");
    let text = format!(
        "This store may be from before you revoked a token, so scripts are refused. After the review, renew or revoke each of these under Settings or with `lantern org tokens`: {names}."
    );
    (!names.is_empty()).then(|| Finding::new(Concern::Tokens, text))
}

fn find(books: &Books, name: &str) -> Result<(u32, StoredToken)> {
    let mut all = tokens::all(&books.store)?.into_iter();
    let key = name_key(name);
    (all.find(|it| name_key(&it.1.token.name) == key))
        .ok_or_else(|| Error::Invalid(format!("no token is called {name:.128?}")))
}

fn check_grant(books: &Books, it: &SendGrant) -> Result<()> {
    (it.texts_by.iter()).try_for_each(|it| check_label("a field's name", it))?;
    let repeats = |(place, kind)| it.kinds[..place].contains(kind);
    let reason = match &it.texts_by {
        _ if it.groups.is_empty() && !it.everyone => {
            "say to whom the token may send: groups, or everyone".into()
        }
        _ if it.groups.len() > MOST_GROUPS => {
            format!("a token can name at most {MOST_GROUPS} groups")
        }
        _ if it.kinds.is_empty() || it.kinds.iter().enumerate().any(repeats) => {
            "say which kinds the token may send, each once: vote, eviction or safety".into()
        }
        _ if !(1..=MOST_PER_HOUR).contains(&it.per_hour) => {
            format!("a token may send from 1 to {MOST_PER_HOUR} alerts an hour")
        }
        // A marked alert's languages are for other rosters too, and hers may have none.
        Some(field) if !it.pass_on && !books.roster.has_field(&books.store, field)? => {
            format!("nobody on the roster has the field {field:?}")
        }
        _ => {
            return it.groups.iter().try_for_each(|name| {
                check_label("a group's name", name)?;
                books.roster.group(name).map(drop)
            });
        }
    };
    Err(Error::Invalid(reason))
}
