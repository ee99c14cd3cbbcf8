//! The commands that act for one of the people who share a phone, or for all if they are told to.

use anyhow::{Context, bail};
use lantern_phone::{EnrolmentStatus, EntryId, Error, InboxEntry, Left, Phone};
use lantern_protocol::OrganizerId;

use super::who::whom;
use crate::terminal::plain;

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Whom {
    /// On a shared phone: for this person alone, by the number that `status` gives.
    #[arg(long, value_name = "N")]
    enrolment: Option<u32>,
    /// On a shared phone: for all its people.
    #[arg(long)]
    everyone: bool,
}

impl Whom {
    pub fn leave(&self, phone: &mut Phone, organizer: OrganizerId) -> anyhow::Result<Vec<Left>> {
        match self.everyone {
            true => Ok(phone.leave_for_everyone(organizer)?),
            false => phone.leave(organizer, self.enrolment).map_err(with_options),
        }
    }

    /// Returns how each person now stands with the organizer, in words.
    pub fn set_blocked(
        &self,
        phone: &mut Phone,
        organizer: OrganizerId,
        blocked: bool,
    ) -> anyhow::Result<String> {
        let hers = |phone: &Phone| {
            let found = (phone.status().organizers.into_iter()).find(|it| it.id == organizer);
            let joined = found.filter(|it| !it.people.is_empty());
            joined.ok_or(Error::NotJoined(organizer))
        };
        match self.enrolment {
            Some(number) => phone.set_blocked_for(organizer, number, blocked)?,
            None if self.everyone => (hers(phone)?.people.iter())
                .try_for_each(|it| phone.set_blocked_for(organizer, it.number, blocked))?,
            None => (phone.set_blocked(organizer, blocked)).map_err(with_options)?,
        }
        let now = hers(phone)?;
        let lines = now.people.iter().map(|it| {
            let state = if it.blocked { "blocked" } else { "not blocked" };
            format!("{} is {state} for {}.", plain(&now.name), whom(it))
        });
        Ok(Vec::from_iter(lines).join("\n"))
    }

    pub fn delete(&self, phone: &mut Phone, ids: &[EntryId]) -> Result<usize, Error> {
        match self.enrolment {
            Some(_) => phone.delete_for_one(ids),
            None => phone.delete(ids),
        }
    }

    /// Those of `entries` that are this person's.
    pub fn select(&self, phone: &Phone, entries: &[InboxEntry]) -> anyhow::Result<Vec<EntryId>> {
        let owner = |number| (phone.owner(number)).context("this phone has no such enrolment");
        let owner = self.enrolment.map(owner).transpose()?;
        if owner.is_none() && !self.everyone && phone.status().shared && !entries.is_empty() {
            let mut each = Vec::from_iter(entries);
            each.sort_by_key(|it| it.owner);
            each.dedup_by_key(|it| it.owner);
            let named = |it: &InboxEntry| (it.owner, it.alert.person.clone());
            bail!(options(each.into_iter().map(named)));
        }
        let hers = (entries.iter()).filter(|it| owner.is_none_or(|hers| hers == it.owner));
        Ok(hers.map(|it| it.alert.entry_id()).collect())
    }
}

fn with_options(error: Error) -> anyhow::Error {
    let named = |it: EnrolmentStatus| (it.number, it.person);
    match error {
        Error::ForWhom(people) => anyhow::Error::msg(options(people.into_iter().map(named))),
        other => other.into(),
    }
}

fn options(people: impl Iterator<Item = (u32, Option<String>)>) -> String {
    let each = people.map(|(number, name)| match name {
        Some(name) => format!("--enrolment {number} for {}, ", plain(&name)),
        None => format!("--enrolment {number}, "),
    });
    let each = String::from_iter(each);
    format!("this phone is shared, so say whom that is for: pass {each}or --everyone")
}
