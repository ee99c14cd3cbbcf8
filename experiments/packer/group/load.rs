//! Records, the queues that they wait in, and an alert's part of a packed column.

use std::collections::VecDeque;

use crate::cohort::CohortKey;
use crate::old::segment::Name;
use crate::packed::{PackedId, Role};
use crate::pair::{Day, DayKey, Ratchet};

pub(crate) enum Recipient {
    Cohort {
        token: u64,
        key: CohortKey,
        members: usize,
    },
    Voucher {
        bundle: PackedId,
        key: DayKey,
        /// How many of the bundle's members wait for it to see the alert.
        shows: usize,
    },
    Own {
        token: u64,
        ratchet: Ratchet,
        fields: Box<[u8]>,
        role: Role,
    },
}

/// A group's part of one packed column.
pub(crate) enum Load {
    Tail(usize),
    /// With `shared`, more records will link to it, so a digest must show it.
    Head {
        records: Vec<Recipient>,
        shared: bool,
    },
    /// Without a head, the whole message is in tails, and the link is to the first.
    Follower {
        records: Vec<Recipient>,
        head: Option<Name>,
    },
    /// It has the column to itself.
    Bundle {
        records: Vec<Recipient>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SavedAt {
    pub page: u64,
    pub day: Day,
}

/// Saved records whose readers may not have the whole message yet.
pub(super) struct Textless {
    pub records: Vec<Recipient>,
    pub day: Day,
    /// By page `reached`, the readers have all but this head and the first `lacking` cuts.
    pub head: Option<Name>,
    pub lacking: usize,
    pub reached: u64,
    /// The first page that they need, of those with their records, voucher and head.
    pub earliest: u64,
}

/// In the order in which they are packed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    Cohorts,
    ShowingVouchers,
    Showing,
    FollowingVouchers,
    /// Own records that follow a cohort's.
    Following,
}

#[derive(Default)]
pub(super) struct Queues([VecDeque<Recipient>; 5]);

impl Recipient {
    fn queue(&self) -> Queue {
        match self {
            Self::Cohort { .. } => Queue::Cohorts,
            Self::Voucher { shows: 0, .. } => Queue::FollowingVouchers,
            Self::Voucher { .. } => Queue::ShowingVouchers,
            Self::Own { role, .. } if *role == Role::Show => Queue::Showing,
            Self::Own { .. } => Queue::Following,
        }
    }

    pub fn is_own(&self) -> bool {
        matches!(self, Self::Own { .. })
    }

    /// How many members wait for this record to see the alert.
    pub fn shows(&self) -> usize {
        match self {
            Self::Cohort { members, .. } => *members,
            Self::Voucher { shows, .. } => *shows,
            Self::Own { role, .. } => usize::from(*role == Role::Show),
        }
    }

    pub fn token(&self) -> Option<u64> {
        match self {
            Self::Cohort { token, .. } | Self::Own { token, .. } => Some(*token),
            Self::Voucher { .. } => None,
        }
    }

    /// The bundle that it is the voucher of.
    pub fn bundle(&self) -> Option<PackedId> {
        match self {
            Self::Voucher { bundle, .. } => Some(*bundle),
            _ => None,
        }
    }
}

impl Load {
    pub fn is_findable(&self) -> bool {
        matches!(self, Self::Tail(_) | Self::Head { shared: true, .. })
    }

    pub(super) fn records(&self) -> &[Recipient] {
        match self {
            Self::Tail(_) => &[],
            Self::Head { records, .. }
            | Self::Follower { records, .. }
            | Self::Bundle { records } => records,
        }
    }

    /// The bundles that it has the vouchers of.
    pub(super) fn vouchers(&self) -> impl Iterator<Item = PackedId> {
        self.records().iter().filter_map(Recipient::bundle)
    }

    /// The head that it links to.
    pub(super) fn head(&self) -> Option<&Name> {
        match self {
            Self::Follower { head, .. } => head.as_ref(),
            _ => None,
        }
    }
}

impl Queues {
    pub fn of(&mut self, queue: Queue) -> &mut VecDeque<Recipient> {
        &mut self.0[queue as usize]
    }

    pub fn push(&mut self, recipient: Recipient) {
        self.of(recipient.queue()).push_back(recipient);
    }

    pub fn put_back(&mut self, recipient: Recipient) {
        self.of(recipient.queue()).push_front(recipient);
    }

    pub fn count(&self, queues: &[Queue]) -> usize {
        queues.iter().map(|it| self.0[*it as usize].len()).sum()
    }

    /// Up to `count`, from one queue after another, with members' own records last.
    pub fn take(&mut self, queues: &[Queue], count: usize) -> Vec<Recipient> {
        let next = |_| queues.iter().find_map(|it| self.of(*it).pop_front());
        let mut records = Vec::from_iter((0..count).map_while(next));
        records.sort_by_key(Recipient::is_own);
        records
    }

    pub fn drop_vouchers(&mut self, bundle: PackedId) {
        for queue in [Queue::ShowingVouchers, Queue::FollowingVouchers] {
            self.of(queue).retain(|it| it.bundle() != Some(bundle));
        }
    }
}
