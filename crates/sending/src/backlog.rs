//! What waits for a channel's writer.
//!
//! A notification waits as two numbers. Its text and pair are looked up only when the writer runs low, so
//! memory follows her turns, and not the outbox.

use std::collections::VecDeque;

use lantern_notification::{Alert, AlertId, CohortKey, Fields, Pair, Priority, Role, Writer};

/// About what is lost between one run and the next, since a run's start and its proof are never split.
pub const SEAM_BYTES: usize = 15;
const RECORD_BYTES: usize = 15;
/// So few members' own records may fit one column with the text. The writer then leaves out their cohorts'.
const FEW_MEMBERS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notification {
    pub alert: u32,
    pub person: u32,
}

/// One message, and for each who gets it a [`Notification`] as a token, and her pair.
pub struct Batch {
    pub alert: Alert,
    pub pairs: Vec<(u64, Pair)>,
    /// For a merged alert, each one's fields. Otherwise empty.
    pub fields: Vec<Fields>,
}

/// Those in one channel who get one text of an alert.
#[derive(Default)]
pub struct Recipients {
    /// The keys of the cohorts that lie wholly among them, and how many members each adds to those
    /// before it.
    pub cohorts: Vec<(CohortKey, usize)>,
    /// Those cohorts' members.
    pub members: VecDeque<Notification>,
    pub others: VecDeque<Notification>,
    /// About how many bytes of the stream show them the alert, and how many more follow.
    pub bytes: [u32; 2],
    /// About how many would show it to one of them alone. A short text passes a long one.
    pub text_bytes: u32,
    /// Equals go in the order of this, and then of arrival. So someone who is queued again need not go last.
    pub place: u32,
}

/// One column that gives a cohort's key to its members from `position` on.
pub struct KeyDelivery {
    pub key: CohortKey,
    pub position: usize,
    /// They come back as saved, like an alert's.
    pub members: Vec<Notification>,
}

/// Where a backlog's numbers are looked up, by several signers at once.
pub trait Source {
    type Error;

    /// Takes one or more notifications from the front of `backlog`, and returns those that are to go.
    /// An alert that is the same for all must be a clone of one encoding, call after call.
    fn next(&self, backlog: &mut VecDeque<Notification>) -> Result<Vec<Batch>, Self::Error>;

    /// `None` for someone who has no phone.
    fn pair(&self, person: u32) -> Result<Option<Pair>, Self::Error>;
}

impl Notification {
    /// With these bits, it stands for a record of a cohort that gets the same text as the person in the
    /// rest. Once that is saved, some may have seen the alert.
    const COHORT: u32 = 0b11 << 30;

    /// For a cohort's record, someone in its bucket who gets the same text.
    pub fn cohort_of(self) -> Option<u32> {
        (self.person >= Self::COHORT).then_some(self.person & !Self::COHORT)
    }
}

/// Those who get one text, or one key, in one role.
pub(crate) enum Backlog {
    Showing {
        cohorts: Option<Box<Cohorts>>,
        others: VecDeque<Notification>,
    },
    Following(VecDeque<Notification>),
    Key(Option<Box<KeyDelivery>>),
}

pub(crate) struct Cohorts {
    keys: Vec<(CohortKey, usize)>,
    /// Any of them leads to the text.
    members: VecDeque<Notification>,
}

impl Recipients {
    /// Whether its cohorts' members are few, or their own records take less room than a second copy of the text.
    pub(crate) fn has_small_cohorts(&self) -> bool {
        let most = FEW_MEMBERS.max(self.bytes[1] as usize / 2 / RECORD_BYTES);
        (1..=most).contains(&self.members.len())
    }

    /// Shows the text to its cohorts' members by their own records, so that it goes once.
    pub(crate) fn dissolve_cohorts(&mut self) {
        let more = self.members.len().saturating_sub(self.cohorts.len());
        self.bytes = [self.bytes[0] + (more * RECORD_BYTES) as u32, 0];
        self.cohorts.clear();
        self.others.append(&mut self.members);
    }

    /// Each with the bytes that it takes.
    pub(crate) fn into_backlogs(self) -> impl Iterator<Item = (Backlog, u32)> {
        let Self {
            cohorts: keys,
            members,
            others,
            bytes: [showing, following],
            ..
        } = self;
        let follow =
            (members.len() > FEW_MEMBERS).then(|| (Backlog::Following(members.clone()), following));
        let bytes = showing + if follow.is_some() { 0 } else { following };
        let cohorts = (!members.is_empty()).then(|| Cohorts { keys, members }.into());
        [(Backlog::Showing { cohorts, others }, bytes)]
            .into_iter()
            .chain(follow)
    }
}

impl Backlog {
    pub fn role(&self) -> Role {
        match self {
            Self::Showing { .. } => Role::Show,
            Self::Following(_) => Role::Follow,
            Self::Key(_) => Role::Key,
        }
    }

    pub fn records(&self) -> usize {
        match self {
            Self::Showing { cohorts, others } => {
                cohorts.as_ref().map_or(0, |it| it.keys.len()) + others.len()
            }
            Self::Following(members) => members.len(),
            Self::Key(delivery) => delivery.as_ref().map_or(0, |it| it.members.len()),
        }
    }

    pub fn retain(&mut self, stays: impl Fn(&Notification) -> bool) {
        if let Self::Showing { others: all, .. } | Self::Following(all) = self {
            all.retain(stays);
        }
    }

    pub fn cohorts(&self) -> impl Iterator<Item = &CohortKey> {
        let cohorts = match self {
            Self::Showing { cohorts, .. } => cohorts.as_deref(),
            _ => None,
        };
        cohorts.into_iter().flat_map(|it| &it.keys).map(|it| &it.0)
    }

    /// Gives the writer at least one of its records, or drops it.
    pub fn feed<S: Source>(
        &mut self,
        (id, priority): (AlertId, Priority),
        writer: &mut Writer,
        source: &S,
    ) -> Result<(), S::Error> {
        match self {
            Self::Showing { cohorts, others } => {
                (source.next(others)?.iter()).for_each(|it| it.feed(writer, priority));
                (cohorts.take()).map_or(Ok(()), |it| it.feed(priority, writer, source))
            }
            Self::Following(members) => {
                for batch in source.next(members)? {
                    writer.push_following(&batch.alert, priority, batch.recipients());
                }
                Ok(())
            }
            Self::Key(delivery) => {
                (delivery.take()).map_or(Ok(()), |it| it.feed(id, writer, source))
            }
        }
    }
}

impl Cohorts {
    /// An alert that has ended gives no batch, and so no cohort's record either.
    fn feed<S: Source>(
        mut self,
        priority: Priority,
        writer: &mut Writer,
        source: &S,
    ) -> Result<(), S::Error> {
        let are_few = self.members.len() <= FEW_MEMBERS;
        while let Some(&Notification { alert, person }) = self.members.front()
            && (are_few || !self.keys.is_empty())
        {
            let batches = match are_few {
                true => source.next(&mut self.members)?,
                false => source.next(&mut self.members.drain(..1).collect())?,
            };
            let person = person | Notification::COHORT;
            let token = Notification { alert, person }.into();
            for batch in batches {
                for (key, count) in self.keys.drain(..) {
                    writer.push_cohort(&batch.alert, priority, token, &key, count);
                }
                if are_few {
                    writer.push_following(&batch.alert, priority, batch.recipients());
                }
            }
        }
        Ok(())
    }
}

impl KeyDelivery {
    /// If a member has no phone now, her cohort has been retired.
    fn feed<S: Source>(self, id: AlertId, writer: &mut Writer, source: &S) -> Result<(), S::Error> {
        let pairs = self.members.iter().map(|it| source.pair(it.person));
        if let Some(pairs) = pairs.collect::<Result<Option<Vec<_>>, _>>()? {
            let tokens = self.members.into_iter().map(u64::from);
            writer.push_key(id, &self.key, self.position, tokens.zip(&pairs));
        }
        Ok(())
    }
}

impl Batch {
    fn recipients(&self) -> impl Iterator<Item = (u64, &Pair)> {
        self.pairs.iter().map(|(token, pair)| (*token, pair))
    }

    fn feed(&self, writer: &mut Writer, priority: Priority) {
        if self.fields.is_empty() {
            return writer.push(&self.alert, priority, self.recipients());
        }
        let recipients = self.recipients().zip(&self.fields);
        let recipients = recipients.map(|((token, pair), it)| (token, pair, it));
        writer.push_merged(&self.alert, priority, recipients);
    }
}

impl From<Notification> for u64 {
    fn from(notification: Notification) -> Self {
        u64::from(notification.alert) << 32 | u64::from(notification.person)
    }
}

impl From<u64> for Notification {
    fn from(token: u64) -> Self {
        Self {
            alert: (token >> 32) as u32,
            person: token as u32,
        }
    }
}
