//! Logins and deputies, and the changes of key that they call for.

use std::time::Duration;

use lantern_protocol::founding::{Request, Role};

use super::{alerts, editing, tokens};
use crate::books::Books;
use crate::books::clock::Stopwatch;
use crate::dispatch::Dispatch;
use crate::profile::Credential;
use crate::status::{Concern, Finding};
use crate::store::keyholders::{Keyholder, Keyholders};
use crate::store::{Recipient, Store};
use crate::{Deputies, Deputy, DeputyState, Error, KeyRequest, Refusal, Result, Unlock, device};

/// After a change of key that failed. A long store waits longer, since alerts wait for each try.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// A deputy whose login goes, or is replaced, is one no longer. `removed` is told of that before
/// the store's key changes, which may fail.
pub fn change_logins(
    dispatch: &mut Dispatch,
    books: &mut Books,
    change: impl FnOnce(&mut Vec<Credential>) -> Result<()>,
    removed: impl FnOnce(),
) -> Result<()> {
    let (mut profile, mut holders) = (books.profile.clone(), books.store.keyholders()?);
    change(&mut profile.logins)?;
    let (mut is_removal, mut is_deputy) = (false, false);
    for gone in (books.profile.logins.iter()).filter(|it| !profile.logins.contains(it)) {
        is_removal = true;
        is_deputy |= holders.remove(&gone.name, books.clock.wall_ms());
    }
    let orphans = books
        .orphans
        .under(&books.store, &books.outbox, &profile.logins)?;
    if is_deputy {
        removed();
    }
    books.store.sync_witness_next();
    editing::commit_other(dispatch, books, is_removal, |store, _| {
        if is_deputy {
            store.put(0, &holders)?;
        }
        store.put(0, &orphans)?;
        store.put(0, &profile)
    })?;
    (books.profile, books.orphans) = (profile, orphans);
    dispatch.attempt(books, alerts::stop_orphans);
    // Relays must hear of it before a change of key that may take long.
    let _tried_again = books.store.marked_transaction(|| Ok(()));
    match renew_key(dispatch, books) {
        Err(error) if is_deputy => Err(error.despite(
            "she can no longer log in or unlock, but the store may still have the key that she had, and the agent will keep trying to change it",
        )),
        _ => Ok(()),
    }
}

/// Changes the store's key if someone who may have it can no longer unlock.
pub fn renew_key(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    let holders = books.store.keyholders()?;
    match holders.is_key_due {
        true => change_key(dispatch, books, holders, |_| Ok(())),
        false => Ok(()),
    }
}

fn change_key(
    dispatch: &mut Dispatch,
    books: &mut Books,
    holders: Keyholders,
    also: impl FnOnce(&Store) -> Result<()>,
) -> Result<()> {
    let (is_removal, stopwatch) = (holders.is_key_due, Stopwatch::start());
    let changed = books.store.rekey_for(holders, also);
    books.clock.read();
    // That also tries again a change that is due.
    books.compaction.is_wanted = true;
    if changed.is_err() {
        let pause = RETRY_PAUSE.max(20 * stopwatch.elapsed());
        books.compaction.not_before = Some(books.clock.instant() + pause);
        return changed;
    }
    let _unwritten = editing::commit_other(dispatch, books, is_removal, |_, _| Ok(()));
    Ok(())
}

/// For a state that may be from before a removal. Scripts lose their secrets too.
pub fn suspend_deputies(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    books.store.suspend_deputies()?;
    tokens::forget_secrets(books)?;
    books.publish();
    let _tried_again = renew_key(dispatch, books);
    Ok(())
}

/// Follows each start. A full disk must not stop what was accepted.
pub fn note_unlock(dispatch: &mut Dispatch, books: &mut Books, name: Option<String>) {
    let _tried_again = match books.profile.unreviewed {
        Some(_) => suspend_deputies(dispatch, books),
        None => renew_key(dispatch, books),
    };
    let at_ms = books.clock.wall_ms();
    if let Err(error) = books.store.note_unlock(Unlock { name, at_ms }) {
        tracing::warn!(%error, "who unlocked the agent was not recorded");
    }
}

pub fn name_deputy(
    dispatch: &mut Dispatch,
    books: &mut Books,
    name: &str,
    owner: Recipient,
) -> Result<()> {
    books.check_reviewed()?;
    let login = books.profile.logins.iter().find(|it| it.is_called(name));
    let unknown = || Error::Invalid(format!("no login is called {name:?}; add one first"));
    let mut holders = books.store.keyholders()?;
    match holders.name(&login.ok_or_else(unknown)?.name, owner) {
        true => change_key(dispatch, books, holders, |_| Ok(())),
        false => editing::commit_other(dispatch, books, false, |store, _| store.put(0, &holders)),
    }
}

/// A deputy's new passphrase comes with a new key for the store, or her old one and an old copy
/// would open it. `slot` was made with what [`Keyholders::salt_for`] gave.
pub fn change_passphrase(
    dispatch: &mut Dispatch,
    books: &mut Books,
    old: &Credential,
    verifier: Vec<u8>,
    slot: Option<([u8; 16], Recipient)>,
) -> Result<()> {
    books.check_reviewed()?;
    let (mut profile, mut holders) = (books.profile.clone(), books.store.keyholders()?);
    let login = profile.logins.iter_mut().find(|it| *it == old);
    login.ok_or(Error::WrongPassphrase)?.verifier = verifier;
    let (salt, recipient) = slot.unzip();
    if salt != holders.salt_for(&old.name) {
        return Err(Error::Conflict(
            "the deputies have changed; try again".into(),
        ));
    }
    let Some(deputy) = holders.deputy(&old.name) else {
        editing::commit_other(dispatch, books, false, |store, _| store.put(0, &profile))?;
        books.profile = profile;
        return Ok(());
    };
    deputy.recipient = recipient;
    change_key(dispatch, books, holders, |store| store.put(0, &profile))?;
    books.profile = profile;
    Ok(())
}

pub fn deputies(books: &Books) -> Result<Deputies> {
    let holders = books.store.keyholders()?;
    let describe = |it: &Keyholder| Deputy {
        name: it.name.clone(),
        state: match it.can_unlock() {
            true => DeputyState::Ready,
            false if it.is_suspended => DeputyState::Suspended,
            false => DeputyState::Named,
        },
    };
    Ok(Deputies {
        deputies: holders.deputies.iter().map(describe).collect(),
        steps: match holders.former.is_empty() {
            true => Vec::new(),
            false => steps_after_removal(books),
        },
        former: holders.former,
        unlocks: books.store.unlocks()?,
    })
}

fn steps_after_removal(books: &Books) -> Vec<String> {
    let id = (books.profile.organizer).map_or("ID".into(), |id| id.to_string());
    let mut steps = vec![
        "Close her way into this computer: her account, her tunnel, and the password of any account that you shared.".into(),
        "Check the list for people and phones that she added for herself, and Settings for logins and tokens.".into(),
    ];
    let invited = books.roster.invited().len();
    steps.extend((invited > 0).then(|| format!(
        "She could answer any invitation that has no answer yet, and you have {invited}. Withdraw them, or replace them with `lantern org invite --renew`."
    )));
    steps.extend([
        "Make a request for a new device key, under Settings or with `lantern org new-key`. Alerts go out as usual meanwhile.".into(),
        format!("Send it to the administrator, confirm the key by voice, and agree on a time for `lantern fed replace-organizer {id}`."),
        "At that time restart Lantern and unlock it. Nothing is sent in between. Members do nothing.".into(),
    ]);
    steps
}

/// The device goes on with its present key until a start finds the new one listed.
pub fn request_device_key(dispatch: &mut Dispatch, books: &mut Books) -> Result<KeyRequest> {
    books.check_reviewed()?;
    renew_key(dispatch, books)?;
    let mut versions = books.listing.directories.iter().rev();
    let entry = versions.find_map(|it| it.organizer(books.profile.organizer?));
    let entry = entry.ok_or(Error::Refused(Refusal::NotInDirectory))?;
    let mut holders = books.store.keyholders()?;
    let identity = holders.next_device();
    let role = Role::Organizer {
        name: entry.name.clone(),
        roster: (books.roster.present().len() as u32).max(1),
    };
    let request = KeyRequest {
        organizer: entry.id,
        key: identity.public_key(),
        request: Request::new(role, &identity).to_file(),
    };
    drop(versions);
    editing::commit_other(dispatch, books, false, |store, _| store.put(0, &holders))?;
    Ok(request)
}

pub fn forget_former_deputies(books: &Books) -> Result<()> {
    let mut holders = books.store.keyholders()?;
    match std::mem::take(&mut holders.former).is_empty() {
        true => Ok(()),
        false => books.store.put(0, &holders),
    }
}

pub fn unused_device_key(books: &Books) -> Option<Finding> {
    let (holders, listing) = (books.store.keyholders().ok()?, &books.listing);
    device::successor(&holders, &listing.directories, &listing.key)?;
    let text = "The administrator has listed this device's new key. Nothing is sent until you restart Lantern and unlock it.";
    Some(Finding::new(Concern::NotListed, text))
}

pub fn orphan_warning(books: &Books) -> Option<Finding> {
    let open = books.orphans.open(&books.outbox);
    let alert = open.iter().find_map(|number| {
        let alert = books.alert(number).ok();
        alert.filter(|it| books.orphans.holds(number, it))
    })?;
    let text = format!(
        "What a removed login or token left scheduled or unsent does not go until the owner renews it, so cancel or renew each alert. The first, {}, is by {} and due on",
        alert.id, alert.origin.login?,
    );
    Some(Finding::new(Concern::Held, text).at(Some(alert.send_ms)))
}

pub fn deputy_warnings(books: &Books) -> impl Iterator<Item = Finding> {
    let holders = books.store.keyholders().unwrap_or_default();
    let of = |names: Vec<&str>, text: &str| {
        (!names.is_empty()).then(|| format!("{text}: {}.", names.join(", ")))
    };
    let suspended = holders.deputies.iter().filter(|it| it.is_suspended);
    let texts = [
        (holders.is_key_due).then(|| "The store still has a key that a former deputy had. Lantern keeps trying to change it, which needs room on the disk for a copy of the store.".into()),
        of(
            holders.former.iter().map(|it| &*it.name).collect(),
            "A former deputy who copied Lantern's files can read your alerts, and send as you, until this device has a new key. Settings, or `lantern org deputies`, gives the steps. Removed",
        ),
        of(
            suspended.map(|it| &*it.name).collect(),
            "This store may be from before you removed a deputy. After the review, name each again or remove her. Until then these can neither unlock nor log in",
        ),
    ];
    (texts.into_iter().flatten()).map(|text: String| Finding::new(Concern::Deputies, text))
}
