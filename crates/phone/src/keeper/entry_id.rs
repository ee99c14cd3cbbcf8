//! How the member names one entry of the inbox.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use lantern_notification::AlertId;
use serde::Deserialize;

/// People who share a phone each have an entry of their own under an alert's id. It is written as
/// `5c1e09b7a2f04d33-2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct EntryId {
    pub id: AlertId,
    /// It may be left out if only one entry has that id.
    pub enrolment: Option<u32>,
}

impl From<AlertId> for EntryId {
    fn from(id: AlertId) -> Self {
        let enrolment = None;
        Self { id, enrolment }
    }
}

impl fmt::Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(f)?;
        self.enrolment.map_or(Ok(()), |it| write!(f, "-{it}"))
    }
}

impl FromStr for EntryId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        match text.split_once('-') {
            None => text.parse::<AlertId>().map(Self::from),
            Some((id, enrolment)) => Ok(Self {
                id: id.parse()?,
                enrolment: Some(enrolment.parse()?),
            }),
        }
    }
}
