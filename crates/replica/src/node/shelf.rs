//! The archive's upkeep: new pages in, old ones pruned, holes filled from peers, and all read back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::{CertifiedPage, NextTurn, RelayId, Round, Stretch};

use super::disk::Disk;
use super::group::Group;
use super::outbox::Outbox;
use super::signing::Signing;
use crate::backfill::Backfill;
use crate::candidate::Candidate;
use crate::certified::Certified;
use crate::message::Body;
use crate::scrub::Scrub;
use crate::status::Event;
use crate::store::{Found, Job, Lane, Pages, Read, Store};

/// Old pages go ahead of phones on the uplink of each peer that sends them, so they get this much of it.
const PEER_PERCENT: u64 = 4;
/// All of a relay's shards together fill no more than this much of its own link.
const OWN_PERCENT: u64 = 70;
/// No more is asked for while this much waits for the disk. It bounds what a new page can wait behind.
const UNWRITTEN_BYTES: usize = 2 << 20;
/// A relay that has left the group is a source for this long after it was last heard.
const FORMER_MS: u64 = 2_500;
/// More than the pages in a row that can be out of turn.
const RECALLED_PAGES: u64 = 4;

pub(super) struct Shelf {
    /// As of the last job that is done. There may be holes.
    held: Range<u64>,
    /// The round of the newest of those, and the version that it names.
    newest: Option<(Round, Option<u32>)>,
    /// Stands in for the chain's turn, from a repair until the next page.
    recalled_turn: NextTurn,
    /// Old pages that wait for the disk.
    fetched: Vec<Certified>,
    /// The pages of the job under way, and the first page that it keeps.
    writing: (Vec<Certified>, u64),
    /// What an earlier process wrote is durable, and what a repair made void is gone.
    is_synced: bool,
    backfill: Backfill,
    scrub: Scrub,
    /// When each relay that has left the group, and still runs, was last heard.
    former: BTreeMap<RelayId, u64>,
}

impl Shelf {
    pub fn new(group: &Group, archive: &impl Pages) -> Self {
        let newest = archive.pages().next_back().and_then(|it| archive.get(it));
        let mut shelf = Self {
            held: archive.pages(),
            newest: newest.map(|it| (it.round, it.directory())),
            recalled_turn: recall_turn(group, archive),
            fetched: Vec::new(),
            writing: Default::default(),
            is_synced: false,
            backfill: Backfill::default(),
            scrub: Scrub::default(),
            former: BTreeMap::new(),
        };
        shelf.look_below(group.chain.next_page);
        shelf
    }

    pub fn end(&self) -> u64 {
        self.held.end
    }

    /// The same, with the certified pages that are on their way to the disk.
    pub fn certified_end(&self, signing: &Signing) -> u64 {
        let last = signing.rounds().ready().last();
        (self.held.end).max(last.map_or(0, |it| it.committed.receipt.number.0 + 1))
    }

    pub fn newest_round(&self) -> Option<Round> {
        self.newest.map(|it| it.0)
    }

    pub fn newest_directory(&self) -> Option<u32> {
        self.newest?.1
    }

    pub fn recalled_turn(&self) -> NextTurn {
        self.recalled_turn
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    pub fn is_swept(&self) -> bool {
        self.backfill.is_swept()
    }

    pub fn repaired(&self) -> u64 {
        self.backfill.repaired
    }

    pub fn missing(&self, signing: &Signing) -> u64 {
        self.backfill.lacking(self.held.start) + signing.rounds().waiting_below(self.held.end)
    }

    /// Whether no other copy is needed. Where this is to be the only one, a table that names each
    /// page is not enough: a power cut or a flipped bit may have taken the page itself.
    pub fn holds_every_page(&self, group: &Group, signing: &Signing) -> bool {
        let membership = &group.chain.membership;
        self.missing(signing) == 0
            && (membership.voters.len() > 1 || self.scrub.has_audited(membership.version))
    }

    pub fn look_below(&mut self, end: u64) {
        self.backfill.sweep_below(end);
    }

    /// A relay that has been replaced keeps its copy until the group holds every page, so it is a source.
    pub fn note_former(&mut self, relay: RelayId, now_ms: u64) {
        self.former.insert(relay, now_ms);
    }

    pub fn former(&self) -> Vec<RelayId> {
        self.former.keys().copied().collect()
    }

    pub fn note_damage(&mut self, group: &Group, signing: &Signing, number: u64) {
        if self.settled(group, signing).contains(&number) && self.backfill.note_damage(number) {
            let shard = group.setup.shard;
            tracing::warn!(%shard, page = number, "a stored page is damaged; fetching it again");
        }
    }

    /// The pages that should be in the archive by now.
    fn settled(&self, group: &Group, signing: &Signing) -> Range<u64> {
        self.held.start..signing.rounds().oldest().unwrap_or(group.chain.next_page)
    }

    /// Takes a peer's copy of an old page.
    pub fn handle_certified(&mut self, group: &Group, from: RelayId, certified: Certified) {
        let (number, setup) = (certified.number.0, &group.setup);
        if self.backfill.wants(number)
            && certified.verify(&setup.directories, setup.shard).is_some()
        {
            self.backfill.note_received(from, number);
            if let Some(kbit_per_s) = speed(group, from) {
                (self.backfill).rest_after(certified.bytes(), kbit_per_s, group.now.steady_ms);
            }
            self.fetched.push(certified);
        }
    }

    /// Begins a write if one is needed and the disk is free.
    pub fn write(&mut self, group: &Group, signing: &Signing, disk: &mut Disk<impl Store>) {
        if !disk.is_free(Lane::Pages) {
            return;
        }
        let prune_before = group.chain.first_page.max(self.held.start);
        let mut pages = Vec::from_iter(signing.rounds().ready().filter_map(Candidate::certified));
        pages.append(&mut self.fetched);
        pages.retain(|it| it.number.0 >= prune_before);
        // An old page goes with the write of the one that takes its place.
        let is_coming = signing.rounds().oldest() >= Some(prune_before);
        if !pages.is_empty() || prune_before > self.held.start && !is_coming || !self.is_synced {
            self.writing = (pages.clone(), prune_before);
            let job = Job::Shelve {
                pages,
                prune_before,
            };
            disk.start(job, group.now.steady_ms);
        }
    }

    pub fn note_done(
        &mut self,
        group: &Group,
        signing: &mut Signing,
        archive: &impl Pages,
        emit: &mut impl FnMut(Event),
    ) {
        let (pages, first) = std::mem::take(&mut self.writing);
        (self.held, self.is_synced) = (first..self.held.end.max(first), true);
        signing.forget_before(first);
        for certified in pages {
            let number = certified.number.0;
            let is_live = signing.rounds().oldest() == Some(number);
            if is_live {
                signing.forget_before(number + 1);
            }
            if self.backfill.note_stored(number) {
                tracing::info!(shard = %group.setup.shard, page = number, "repaired a page");
            }
            if number >= self.held.end {
                self.held.end = number + 1;
                self.newest = Some((certified.round, certified.directory()));
                match is_live {
                    true => emit(Event::Certified(certified)),
                    false => self.recalled_turn = recall_turn(group, archive),
                }
            }
        }
    }

    pub fn note_found(&mut self, group: &Group, signing: &Signing, found: Found, out: &mut Outbox) {
        match found {
            Found::For(_, rounds) if rounds.is_empty() => {}
            Found::For(peer, rounds) => out.send(peer, Body::Pages(rounds)),
            Found::Absent(looked_up, absent) => self.backfill.note_absent(looked_up, &absent),
            Found::Intact(all) => all.into_iter().for_each(|it| self.backfill.note_intact(it)),
            Found::Scrubbed { damaged, largest } => {
                self.scrub.note_read(largest);
                (damaged.into_iter()).for_each(|it| self.note_damage(group, signing, it));
            }
        }
    }

    pub fn tick(&mut self, group: &Group, signing: &Signing, disk: &mut Disk<impl Store>) {
        let now_ms = group.now.steady_ms;
        self.former.retain(|_, at_ms| now_ms - *at_ms < FORMER_MS);
        if group.chain.membership.voters == [group.setup.me] {
            self.scrub.audit(group.chain.membership.version);
        }
        let recheck = (self.backfill.recheck(now_ms)).filter(|_| disk.is_free(Lane::Reads));
        // A relay that is short of time looks for damage later, unless a change of the group waits for that.
        let may_scrub =
            group.own_stretch == Stretch::NONE || group.chain.membership.voters.len() == 1;
        let scrubbed = may_scrub.then(|| self.scrub.tick(self.settled(group, signing), now_ms));
        let reads = [
            self.backfill.sweep(self.held.start).map(Read::LookUp),
            recheck.map(Read::Recheck),
            scrubbed.flatten().map(|numbers| {
                Read::Scrub(numbers.filter(|it| self.backfill.is_stored(*it)).collect())
            }),
        ];
        reads.into_iter().flatten().for_each(|it| disk.read(it));
    }

    /// Asks for more old pages, as soon as the last have come.
    pub fn fetch(&mut self, group: &Group, outbox: &mut Outbox) {
        let unwritten: usize = self.fetched.iter().map(Certified::bytes).sum();
        if !self.backfill.has_holes() || unwritten >= UNWRITTEN_BYTES {
            return;
        }
        // The leader's uplink carries every live round, so only slow peers are asked after it.
        let mut peers = Vec::from_iter(group.gate.reports().map(|(peer, _)| peer));
        let fast = fast_peers(group);
        peers.sort_by_key(|peer| (!fast.contains(peer), Some(*peer) == group.leader()));
        peers.extend(self.former.keys());
        let times_ms = (group.now.steady_ms, group.transfer_ms());
        for (peer, numbers) in self.backfill.requests(peers, sources(group), times_ms) {
            outbox.send(peer, Body::Fetch(numbers));
        }
    }
}

/// A relay that has been replaced is in an earlier version.
fn uplink_kbit(group: &Group, relay: RelayId) -> Option<u64> {
    let directory = group.in_force();
    let usual = directory
        .settings
        .uplink_mbit
        .map(|it| 1000 * u64::from(it));
    (1..=directory.version)
        .rev()
        .find_map(|it| group.setup.directories.version(it)?.relay(relay))
        .map_or(usual, |it| directory.uplink_kbit(it))
}

/// The peers in touch, without those so slow that the rest send more without them.
fn fast_peers(group: &Group) -> Vec<RelayId> {
    let kbit = |peer| uplink_kbit(group, peer).unwrap_or(u64::MAX);
    let mut peers = Vec::from_iter(group.gate.reports().map(|(peer, _)| peer));
    if group.in_force().layout.is_some() {
        peers.sort_by_key(|it| Reverse(kbit(*it)));
        let best =
            (1..=peers.len()).max_by_key(|&it| kbit(peers[it - 1]).saturating_mul(it as u64));
        peers.truncate(best.unwrap_or(0));
    }
    peers
}

/// How many peers send old pages at once. At the whole pace phones leave their uplinks little room.
fn sources(group: &Group) -> usize {
    let followers = fast_peers(group).len().saturating_sub(1);
    (group.in_force().layout.as_ref()).map_or(1, |_| followers.max(1))
}

/// The kbit/s at which this shard's old pages may come from `peer`, if the directory says what links carry.
fn speed(group: &Group, peer: RelayId) -> Option<u64> {
    let directory = group.in_force();
    let shards = directory.shards.iter();
    let held = shards.filter(|it| it.contains(&group.setup.me)).count();
    let kbit = |id| uplink_kbit(group, id);
    let own = kbit(group.setup.me).map(|it| it * OWN_PERCENT / 100 / held.max(1) as u64);
    // Peers that send at once send about as much each, so the slowest sets the speed.
    let fast = fast_peers(group);
    let is_slow = group.gate.report_of(peer).is_some() && !fast.contains(&peer);
    let at_once = if is_slow { 1 } else { sources(group) };
    let beside = fast.into_iter().filter(|_| at_once > 1);
    let slowest = beside.chain([peer]).filter_map(kbit).min();
    let peers = slowest.map(|it| it * PEER_PERCENT * at_once as u64 / 100);
    own.into_iter().chain(peers).min()
}

/// A log that a repair began has no turn, but the pages before it show theirs.
fn recall_turn(group: &Group, archive: &impl Pages) -> NextTurn {
    let chain = &group.chain;
    if chain.repaired_by == 0 || chain.next_turn != NextTurn::default() {
        return NextTurn::default();
    }
    let after = |next: NextTurn, number| {
        let (_, bytes) = archive.get(number)?.pages.pop()?;
        let page = CertifiedPage::decode(bytes).ok()?.page;
        let directory = group.setup.directories.version(page.header.directory)?;
        Some(next.after(directory, page.places.as_ref()?.turn, page.columns().len()))
    };
    let numbers = chain.next_page.saturating_sub(RECALLED_PAGES)..chain.next_page;
    numbers.fold(NextTurn::default(), |next, it| {
        after(next, it).unwrap_or(next)
    })
}
