//! The next versions of the directory, before they are signed.

use lantern_protocol::{Directories, Directory, Identity, Keys};

use crate::change::Change;
use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::outline::Outline;
use crate::request;
use crate::survey::Survey;

pub struct Draft {
    /// The first makes the change. The others are the plans that still follow it.
    pub versions: Vec<Directory>,
    pub doubts: Vec<Doubt>,
    pub remarks: Vec<Remark>,
    pub(crate) change: Change,
}

/// Who signs a draft.
pub(crate) struct Signers {
    /// Signs the first version.
    pub first: Identity,
    /// Signs the others, and whatever comes after.
    pub signing: Identity,
    /// Named by the first version, if the keys change.
    pub keys: Option<Keys>,
}

impl Draft {
    /// For `change` to take effect `delay_s` from now.
    pub fn new(survey: &Survey, change: Change, delay_s: u32) -> Result<Self, Error> {
        let mut outline = Outline::new(survey, delay_s);
        let mut versions = change.versions(&mut outline)?;
        for next in &mut versions {
            next.oldest_named = survey.closable(next).or(next.oldest_named);
        }
        Ok(Self {
            versions,
            doubts: outline.doubts,
            remarks: outline.remarks,
            change,
        })
    }

    /// `before`, with all of the draft's versions added.
    pub(crate) fn sign(&self, before: &Directories, by: &Signers) -> Result<Directories, Error> {
        let (first, plans) = self.versions.split_first().expect("there is a change");
        let mut directories = before.clone();
        let mut next = before.latest().successor_with(first.clone());
        next.keys = by.keys.or(next.keys);
        add(&mut directories, next, &by.first)?;
        for plan in plans {
            let next = directories.latest().successor_with(plan.clone());
            let planned = before.at(plan.activation).version;
            add(&mut directories, next, &by.signing)
                .map_err(|error| Error::InPlan(planned, error.into()))?;
        }
        Ok(directories)
    }
}

fn add(directories: &mut Directories, next: Directory, signer: &Identity) -> Result<(), Error> {
    request::check_addresses(&next, &directories.at(next.activation).relays)?;
    next.check_lanes()?;
    directories.add(next.sign(signer)?)?;
    Ok(())
}
