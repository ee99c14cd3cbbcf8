//! Following desks: her rules, what has come under them, and the phone that reads it.
//!
//! All three are written in one transaction, so an alert is either in the ledger or will be read again.
//! Memory stays true when a write fails, since a reader that began again then would show that an alert
//! had come. Nothing here knows of the outbox: [the duty](crate::duties::following) passes alerts on.

pub mod ledger;
mod phone;
pub mod rule;
pub mod texts;
pub mod thread;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lantern_notification::{AlertId, Invitation};
use lantern_protocol::{Directories, OrganizerId};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::links::reading::Line;
use crate::profile::Profile;
use crate::roster::naming::Names;
use crate::roster::renamings::Renamings;
use crate::roster::roles::Roles;
use crate::store::{Store, row};
use ledger::{Ledger, Read};
use phone::Phone;
use rule::{Rule, Unfollowed};
use thread::{Heard, Thread};

/// Between looks at what time alone can change. A page is taken as soon as it comes.
const LOOK_GAP: Duration = Duration::from_secs(1);

#[derive(Default, Serialize, Deserialize)]
struct Rules(BTreeMap<OrganizerId, Rule>);

/// When she last reviewed a restore. It is [`UNREVIEWED`] until a receipt can date that.
#[derive(Default, Serialize, Deserialize)]
struct Reviewed(u64);

const UNREVIEWED: u64 = u64::MAX;
/// The rules are the first row of their table.
const REVIEWED_ROW: u32 = 1;

row!(Rules, FollowingRules);
row!(Reviewed, FollowingRules);
row!(Thread, FollowingAlerts);

impl Rules {
    fn under(&self, renamings: &Renamings) -> Self {
        let mut rules = self.0.clone();
        // A rule names no value, and so the roles of headings do not bear on it.
        (rules.values_mut()).for_each(|it| it.follow(renamings, &Roles::default()));
        Self(rules)
    }
}

/// Writes all that has changed, in the caller's transaction.
pub type Write<'a> = &'a mut dyn FnMut(&Store) -> Result<()>;

#[derive(Default)]
pub struct Follower {
    line: Arc<Line>,
    rules: Rules,
    /// After the last rule has ended, it stays until the desk's leave code is posted.
    pub phone: Option<Phone>,
    /// Whether it has read every page up to now. `None` while a run is catching up.
    pub is_current: Option<bool>,
    pub ledger: Ledger,
    /// Her open copies, while they are kept from the sender.
    pub withheld: Option<Vec<AlertId>>,
    /// The version of the directory that was in force at the last look.
    pub directory: u32,
    reviewed: Reviewed,
    /// The machine's uptime when a review was last seen to be owed.
    unreviewed_ms: Option<u64>,
    has_new_rules: bool,
    /// The store may hold anything, so the next write replaces every row.
    is_in_doubt: bool,
    next_look: Option<Instant>,
}

impl Follower {
    /// The reader can begin at once, however long the worker takes to.
    pub fn load(store: &Store, directories: &Directories) -> Result<Self> {
        let mut it = Self::default();
        (it.rules, it.phone) = (store.sound_or_default(0)?, Phone::load(store, directories)?);
        it.ledger = Ledger::new(store.select(Some)?);
        (it.ledger).forget(|_, thread| !it.rules.0.contains_key(&thread.newest.desk));
        it.reviewed = store.sound_or_default(REVIEWED_ROW)?;
        if Profile::load(store)?.unreviewed.is_some() {
            it.handle_restore();
        }
        if let Some(phone) = it.phone.as_mut().filter(|_| !it.rules.0.is_empty()) {
            phone.begin_run(&it.line);
        }
        Ok(it)
    }

    fn handle_restore(&mut self) {
        self.ledger.handle_restore();
        (self.reviewed.0, self.next_look) = (UNREVIEWED, None);
        self.has_new_rules |= !self.rules.0.is_empty();
    }

    /// For each step in which a review is owed.
    pub fn note_unreviewed(&mut self, uptime_ms: u64) {
        self.unreviewed_ms = Some(uptime_ms);
        if self.reviewed.0 != UNREVIEWED {
            self.handle_restore();
        }
    }

    /// For when none is owed. A review may come before the first receipt, so it is dated back by uptime.
    pub fn date_review(&mut self, now_ms: u64, uptime_ms: u64) {
        if self.reviewed.0 == UNREVIEWED {
            let since_ms = uptime_ms.saturating_sub(self.unreviewed_ms.take().unwrap_or(uptime_ms));
            (self.reviewed.0, self.has_new_rules) = (now_ms.saturating_sub(since_ms), true);
        }
    }

    pub fn reviewed_ms(&self) -> u64 {
        self.reviewed.0
    }

    pub fn read(&self) -> Read {
        let since_ms = match self.is_current {
            Some(true) => return Read::All,
            Some(false) => u64::MAX,
            None => self.phone.as_ref().map_or(0, |it| it.began_ms),
        };
        Read::Newest { since_ms }
    }

    pub fn line(&self) -> &Arc<Line> {
        &self.line
    }

    pub fn rules(&self) -> &BTreeMap<OrganizerId, Rule> {
        &self.rules.0
    }

    pub fn rule(&self, desk: OrganizerId) -> Result<&Rule> {
        let unknown = || Error::Invalid(format!("this agent does not follow organizer {desk}"));
        self.rules.0.get(&desk).ok_or_else(unknown)
    }

    pub fn is_due(&self, now: Instant) -> bool {
        let is_in_use = self.phone.is_some()
            || !self.rules.0.is_empty()
            || self.is_in_doubt
            || self.withheld.is_some();
        let has_pages = self.line.has_parcels() || self.phone.iter().any(Phone::is_behind);
        (is_in_use && self.next_look.is_none_or(|it| it <= now))
            || (has_pages && !self.rules.0.is_empty())
    }

    /// Takes what the reader has brought, and posts the codes that are due.
    pub fn step(&mut self, now: Instant) {
        self.next_look = Some(now + LOOK_GAP);
        let Some(phone) = &mut self.phone else {
            return;
        };
        phone.post(&self.line);
        if !self.rules.0.is_empty() {
            let heard = phone.step(&self.line, &mut self.is_current);
            heard.into_iter().for_each(|it| self.handle_alert(it));
        } else if !phone.has_posts_left() {
            (self.phone, self.is_in_doubt) = (None, true);
        }
    }

    pub fn handle_alert(&mut self, heard: Heard) {
        if let Some(rule) = self.rules.0.get(&heard.desk) {
            self.ledger.handle_alert(rule, heard);
            self.next_look = None;
        }
    }

    /// Changes nothing if it fails.
    pub fn follow(&mut self, it: Invitation, rule: Rule, directories: &Directories) -> Result<()> {
        let desk = it.organizer();
        // A phone that has stopped reading would first fetch all that it has missed.
        match self.phone.as_mut().filter(|_| !self.rules.0.is_empty()) {
            Some(phone) => phone.join(it, directories)?,
            None => {
                let mut phone = Phone::new(directories.clone());
                phone.join(it, directories)?;
                (self.phone, self.is_in_doubt) = (Some(phone), true);
            }
        }
        self.set_rule(desk, rule);
        Ok(())
    }

    pub fn set_rule(&mut self, desk: OrganizerId, rule: Rule) {
        self.ledger.handle_rule();
        self.rules.0.insert(desk, rule);
        (self.has_new_rules, self.next_look) = (true, None);
    }

    pub fn unfollow(&mut self, desk: OrganizerId) -> Unfollowed {
        let dropped = self.ledger.of(desk).filter(|it| it.1.is_open()).count() as u64;
        self.ledger.forget(|_, it| it.newest.desk == desk);
        self.rules.0.remove(&desk);
        (self.has_new_rules, self.next_look) = (true, None);
        if self.rules.0.is_empty() {
            self.line.restart(None);
        }
        Unfollowed {
            leave_codes: (self.phone.as_mut()).map_or(Vec::new(), |it| it.leave(desk)),
            dropped,
        }
    }

    /// Writes the rules under new names, in the caller's transaction. [`Self::rename`] follows its commit.
    pub fn store_renamed(&self, store: &Store, renamings: &Renamings) -> Result<()> {
        match self.rules.0.is_empty() {
            true => Ok(()),
            false => store.put(0, &self.rules.under(renamings)),
        }
    }

    pub fn rename(&mut self, renamings: &Renamings) {
        self.rules = self.rules.under(renamings);
    }

    /// For when the store has had a fault.
    pub fn doubt_store(&mut self) {
        self.is_in_doubt |= self.phone.is_some() || !self.rules.0.is_empty();
    }

    pub fn save(&mut self, store: &Store) -> Result<()> {
        self.save_by(|write| store.transaction(|| write(store)))
    }

    /// `commit` is called only if something has changed.
    pub fn save_by(&mut self, commit: impl FnOnce(Write) -> Result<()>) -> Result<()> {
        let afresh = std::mem::take(&mut self.is_in_doubt);
        let has_new_rules = std::mem::take(&mut self.has_new_rules) || afresh;
        let mut changed = self.ledger.take_changed();
        changed.extend(self.ledger.threads().keys().filter(|_| afresh));
        let rows = self.phone.as_mut().and_then(|it| it.changes(afresh));
        if !has_new_rules && changed.is_empty() && rows.is_none() {
            return Ok(());
        }
        let mut write = |store: &Store| {
            if afresh {
                Phone::erase(store)?;
                store.delete::<Thread>(0..=u32::MAX)?;
            }
            if has_new_rules {
                store.put(0, &self.rules)?;
                store.put(REVIEWED_ROW, &self.reviewed)?;
            }
            for &number in &changed {
                match self.ledger.threads().get(&number) {
                    Some(thread) => store.put(number, thread)?,
                    None => store.delete::<Thread>(number..=number)?,
                }
            }
            let phone = self.phone.as_mut().zip(rows.as_ref());
            phone.map_or(Ok(()), |(phone, rows)| phone.write(store, rows))
        };
        let outcome = commit(&mut write);
        if let Some((phone, rows)) = self.phone.as_mut().zip(rows) {
            phone.handle_written(rows, &outcome);
        }
        self.is_in_doubt = outcome.is_err();
        outcome
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.line.close();
    }
}
