//! The certified page that must bear out a snapshot, and the same or the locks for rounds that come late.
//!
//! Such a page may also prove a fork. The replica then keeps to its own branch, so that a repair finds both.

use lantern_protocol::{Hash, PageNumber, RelayId, Round};
use rand::seq::IteratorRandom;

use super::group::Group;
use super::outbox::Outbox;
use crate::certified::Certified;
use crate::chain::Chain;
use crate::message::Body;
use crate::store::Pages;

/// The wait before another peer is asked.
const PROOF_WAIT_MS: u64 = 400;

#[derive(Default)]
pub(super) struct Proof {
    /// The page that the last message lacked, and that message's sender.
    lacking: Option<(u64, RelayId)>,
    /// The page after our last, which is wanted with a snapshot's and shows whether that follows ours.
    joint: Option<u64>,
    /// The last such page that has come with a certificate, and follows ours.
    compared: Option<u64>,
    /// Those who have certified a history that leaves out our last certified page.
    pub rivals: Vec<RelayId>,
    asked: Option<PageNumber>,
    ask_again_ms: u64,
    found: Option<Tip>,
    /// The rounds that the leader has shown a quorum's backing for.
    pub locked: Vec<Hash>,
    pub wants_locks: bool,
    /// The number and round of the first certified page from the future that a leader has shown.
    pub false_time: Option<(u64, Round)>,
}

/// The part of a [`Chain`] that its last page shows.
struct Tip {
    next_page: u64,
    last_round: Option<Round>,
    directory: u32,
    heads: Vec<Hash>,
}

impl Tip {
    fn of(chain: &Chain) -> Self {
        Self {
            next_page: chain.next_page,
            last_round: chain.last_round,
            directory: chain.directory,
            heads: chain.heads.clone(),
        }
    }

    fn bears_out(&self, snapshot: &Chain) -> bool {
        let is_unknown = snapshot.predates_committees && snapshot.directory == 0;
        (snapshot.next_page, snapshot.last_round, &snapshot.heads)
            == (self.next_page, self.last_round, &self.heads)
            && (snapshot.directory == self.directory || is_unknown)
    }
}

impl Proof {
    pub fn round(&self) -> Option<Round> {
        self.found.as_ref()?.last_round
    }

    pub fn number(&self) -> Option<u64> {
        self.found.as_ref()?.next_page.checked_sub(1)
    }

    pub fn is_lacking(&self) -> bool {
        self.lacking.is_some()
    }

    pub fn want(&mut self, number: u64, from: RelayId) {
        self.lacking = Some((number, from));
    }

    /// If the snapshot's last page is missing it is wanted. The leader sends the snapshot again.
    pub fn bears_out(&mut self, own: &Chain, leader: RelayId, snapshot: &Chain) -> bool {
        let Some(number) = snapshot.next_page.checked_sub(1) else {
            return (snapshot.last_round, snapshot.directory) == (None, 0)
                && snapshot.heads.iter().all(|head| *head == Hash::default());
        };
        let is_proven = Tip::of(own).bears_out(snapshot)
            || self.found.as_ref().is_some_and(|it| it.bears_out(snapshot));
        if !is_proven {
            self.want(number, leader);
            let between = snapshot.first_page.max(1)..number;
            self.joint = Some(own.next_page).filter(|it| between.contains(it));
        }
        is_proven
    }

    /// Looks for the page that is wanted.
    pub fn ask(&mut self, group: &mut Group, archive: &impl Pages, outbox: &mut Outbox) {
        let now_ms = group.now.steady_ms;
        if let Some((number, sender)) = self.lacking.take().filter(|_| now_ms >= self.ask_again_ms)
        {
            self.ask_again_ms = now_ms + PROOF_WAIT_MS + group.transfer_ms();
            let asked_before = self.asked.replace(PageNumber(number)).is_some();
            let in_touch = group.gate.reports().map(|(peer, _)| peer);
            let other = in_touch.choose(&mut group.rng).filter(|_| asked_before);
            let joint = self.joint.take().filter(|it| self.compared != Some(*it));
            for number in joint.into_iter().chain([number]) {
                outbox.send(other.unwrap_or(sender), Body::Fetch(vec![number]));
            }
            if let Some(certified) = archive.get(number) {
                self.consider(group, &certified);
            }
        }
    }

    /// Notes a fork, if a peer's page has the number of our last or of the next, and is of another history.
    pub fn compare(
        &mut self,
        group: &Group,
        (settled, archive): (&Chain, &impl Pages),
        theirs: &Certified,
    ) {
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::JoinsAnotherHistory) {
            return;
        }
        let (setup, number) = (&group.setup, theirs.number.0);
        let heads_of = |it: &Certified| it.verify(&setup.directories, setup.shard);
        let Some(last) = settled.next_page.checked_sub(1) else {
            return;
        };
        let heads = match number.checked_sub(last) {
            _ if !self.rivals.is_empty() => None,
            Some(0) if self.asked == Some(theirs.number) => heads_of(theirs),
            Some(1) => theirs.previous(),
            _ => None,
        };
        if number > last && heads.as_ref() == Some(&settled.heads) && heads_of(theirs).is_some() {
            self.compared = Some(number);
        }
        // Only two certificates prove it, and a log may start after a page that never had one.
        if let Some(heads) = heads.filter(|it| *it != settled.heads)
            && heads_of(theirs).is_some()
            && (archive.get(last).as_ref().and_then(heads_of)).is_some_and(|ours| ours != heads)
        {
            tracing::error!(shard = %setup.shard, page = last, "another history has been certified; keeping ours until a repair");
            self.rivals = theirs.signers();
        }
    }

    /// Keeps `certified` if it has been asked for.
    pub fn consider(&mut self, group: &Group, certified: &Certified) {
        if self.asked == Some(certified.number)
            && let Some(heads) = certified.verify(&group.setup.directories, group.setup.shard)
        {
            self.asked = None;
            self.found = Some(Tip {
                next_page: certified.number.0 + 1,
                last_round: Some(certified.round),
                directory: certified.directory().unwrap_or(0),
                heads,
            });
        }
    }
}
