//! Judges a run from what replicas say and serve. It uses the public formats and no replica logic.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{
    CertifiedPage, CertifiedReceipt, Columns, Directories, Hash, PageHashes, PageNumber, RelayId,
    Repair, Round, Shard,
};

use crate::{Certified, Status};

/// No certified round may start later than this after the true time.
const FUTURE_LIMIT_MS: u64 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Violation {
    /// Two different pages were certified under one number.
    Fork(u64),
    /// A round that a replica called committed is not in the final chain.
    LostRound(Round),
    /// A replica ends without a page that was once certified.
    MissingPage(RelayId, u64),
    /// A replica called itself current without a page that was served before it started.
    StaleStart,
    /// A replica says that a peer signs other pages.
    Dissent,
    /// A replica sent this before its disk had it.
    Unsaved(&'static str),
    /// A replica took entries back although nobody had lied.
    NeedlessRetreat,
    BadPage(u64, &'static str),
    TwoLeaders {
        term: u64,
    },
    /// The shard did not return to normal once the faults had ended.
    Stuck(String),
    Panic(String),
}

#[derive(PartialEq)]
struct Seen {
    round: Round,
    previous_round: Round,
    previous: Hash,
    head: Hash,
}

#[derive(Default)]
pub struct Checker {
    proposed: BTreeSet<(Round, Bytes)>,
    /// With the machines that called each so.
    committed: BTreeMap<Round, BTreeSet<usize>>,
    /// A majority's clocks have been put back, so one page may be dated before the last.
    pub may_go_back: bool,
    stale_start: bool,
    dissent: bool,
    leaders: BTreeMap<(u32, u64), RelayId>,
    chain: BTreeMap<u64, Seen>,
    /// Encodings that have passed already, to spare their signatures a second check.
    verified: BTreeSet<(Bytes, Bytes)>,
}

impl Checker {
    pub fn proposed(&mut self, round: Round, body: Bytes) {
        self.proposed.insert((round, body));
    }

    pub fn status(&mut self, machine: usize, status: &Status, pages_at_start: u64) {
        if let Some(round) = status.last_round {
            self.committed.entry(round).or_default().insert(machine);
        }
        self.dissent |= !status.dissenters.is_empty();
        self.stale_start |= status.keeps_up() && status.next_page.0 < pages_at_start;
    }

    /// A liar sent the machine this round. If no other had it, it was on no majority, and so was never saved.
    pub fn note_deceived(&mut self, machine: usize, round: Round) {
        (self.committed).retain(|it, by| *it != round || by.iter().any(|it| *it != machine));
    }

    pub fn led(&mut self, log: u32, term: u64, leader: RelayId) -> Result<(), Violation> {
        let first = *self.leaders.entry((log, term)).or_insert(leader);
        (first == leader)
            .then_some(())
            .ok_or(Violation::TwoLeaders { term })
    }

    /// Forgets the pages from `first` on, and returns the repair that says so.
    pub fn void_from(&mut self, first: u64) -> Repair {
        self.chain.split_off(&first);
        let last = self.chain.values().next_back();
        let last_round = last.map(|seen| seen.round);
        self.committed.retain(|round, _| Some(*round) <= last_round);
        self.dissent = false;
        Repair {
            shard: Shard(0),
            page: PageNumber(first),
            last_round,
            heads: vec![last.map_or(Hash::default(), |seen| seen.head)],
        }
    }

    /// One past the highest page that any replica has served.
    pub fn pages(&self) -> u64 {
        self.chain
            .last_key_value()
            .map_or(0, |(number, _)| number + 1)
    }

    pub fn served(
        &mut self,
        certified: &Certified,
        directories: &Directories,
        true_ms: u64,
    ) -> Result<(), Violation> {
        let number = certified.number.0;
        if directories.is_void(
            Shard(0),
            certified.number,
            certified.directory().unwrap_or(u32::MAX),
        ) {
            return Ok(());
        }
        if !self
            .verified
            .insert((certified.pages[0].1.clone(), certified.receipt.clone()))
        {
            return Ok(());
        }
        let seen = self
            .inspect(certified, directories, true_ms)
            .map_err(|why| Violation::BadPage(number, why))?;
        if self.chain.get(&number).is_some_and(|known| *known != seen) {
            return Err(Violation::Fork(number));
        }
        self.chain.insert(number, seen);
        Ok(())
    }

    fn inspect(
        &self,
        certified: &Certified,
        directories: &Directories,
        true_ms: u64,
    ) -> Result<Seen, &'static str> {
        let page = CertifiedPage::decode(certified.pages[0].1.clone()).or(Err("undecodable"))?;
        let signed: CertifiedReceipt =
            postcard::from_bytes(&certified.receipt).or(Err("no receipt"))?;
        let (header, receipt) = (page.page.header, &signed.receipt);
        let directory = directories
            .version(header.directory)
            .ok_or("unknown directory")?;
        let head = page.verify(directory).or(Err("page not certified"))?;
        signed.verify(directory).or(Err("receipt not certified"))?;
        let columns = PageHashes::of(receipt.key, page.page.columns());
        let is_covered = match &signed.offers {
            None => receipt.buckets == [columns] && !directory.places_pages(),
            // The one organizer's leaf is the root.
            Some(offers) => {
                let offer = Columns::first(page.page.body.clone(), &directory.settings, Shard(0));
                offers.root == offer.hash(directory, Shard(0), directory.organizers[0].id)
            }
        };
        if (receipt.number, receipt.round) != (header.number, header.round)
            || !is_covered
            || header.number != certified.number
        {
            return Err("the receipt is for another page");
        }
        if !self
            .proposed
            .contains(&(header.round, page.page.body.clone()))
        {
            return Err("never proposed");
        }
        if directory.settings.round_start_ms(header.round) > true_ms + FUTURE_LIMIT_MS {
            return Err("far in the future");
        }
        Ok(Seen {
            round: header.round,
            previous_round: receipt.previous_round,
            previous: header.previous,
            head,
        })
    }

    /// Whether the pages so far have passed over a round that a replica called committed.
    pub fn check_none_skipped(&self) -> Result<(), Violation> {
        let between = |seen: &Seen| {
            self.committed
                .range(seen.previous_round.next()..seen.round)
                .next()
        };
        self.chain
            .values()
            .find_map(between)
            .map_or(Ok(()), |(&round, _)| Err(Violation::LostRound(round)))
    }

    /// Call when the shard has been healthy for a while and has stopped taking rounds.
    pub fn finish(&self) -> Result<(), Violation> {
        let mut may_go_back = self.may_go_back;
        let (mut round, mut head) = (Round(0), Hash::default());
        for (expected, (&number, seen)) in (0..).zip(&self.chain) {
            if number != expected
                || (seen.previous_round, seen.previous) != (round, head)
                || seen.round <= round && !std::mem::take(&mut may_go_back)
            {
                return Err(Violation::BadPage(
                    expected,
                    "does not follow the page before",
                ));
            }
            (round, head) = (seen.round, seen.head);
        }
        let published = BTreeSet::from_iter(self.chain.values().map(|seen| seen.round));
        match self.committed.keys().find(|it| !published.contains(it)) {
            Some(&round) => Err(Violation::LostRound(round)),
            None if self.stale_start => Err(Violation::StaleStart),
            None if self.dissent => Err(Violation::Dissent),
            None => Ok(()),
        }
    }
}
