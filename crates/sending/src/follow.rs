//! Following one shard's receipts from three replicas at a time, so that no one can hold them back.
//!
//! One sends the receipts, and the others only their numbers. When a number comes and its receipt does
//! not, the replica that sent the number takes over, as far as the [`Downlink`] allows.
//!
//! Every new receipt is checked, and every choice here rests on public events alone. An agent that
//! checked only while it had real columns out would give itself away by refusing a forged one.

use std::collections::BTreeMap;

use lantern_protocol::{
    CertifiedReceipt, Directories, PageNumber, PublicKey, RelayId, Round, Settings, Shard, Stretch,
};
use lantern_round::ToRelay;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Downlink;

/// Two are honest, and so the one that lies cannot keep a receipt from counting as shared.
const SOURCES: usize = 3;
/// The place of the one that sends receipts.
const FOLLOWED: usize = 0;
/// So many must have a receipt for an honest one to be among them.
const SHARERS: usize = 2;
/// A receipt may come this fraction of a round after its number: two trips, or one lost packet.
const GRACE_DIVISOR: u32 = 10;
/// An agent that is further behind starts again from the newest receipt. She has offered in few of
/// the rounds that she skips, if any, and their columns are made again. A run that spans them goes twice.
const MOST_BACKLOG: u64 = 8;
/// The next two offers can go before a page's receipt comes.
const MOST_LAG_PAGES: u64 = 2;

/// Times are on a clock that never jumps.
pub struct Follower {
    shard: Shard,
    /// The device's, whose offer each receipt must account for.
    key: PublicKey,
    sources: [Source; SOURCES],
    /// Replicas that have been asked since the last receipt.
    tried: Vec<RelayId>,
    next: Option<PageNumber>,
    /// The round of the last receipt.
    latest: Round,
    /// Rounds go back when clocks that were ahead are mended. Pages below this number may be as late as this round.
    mended: Option<(PageNumber, Round)>,
    /// That of the receipt which showed that the disks had gone back. Earlier ones are of lost pages.
    floor: Round,
    /// The first and the last round that the agent has offered in since it took its place in the log.
    offered: Option<(Round, Round)>,
    /// Whether a receipt has reached the first of those. Until then any later one will do, so that a
    /// replica cannot start the agent far back.
    is_anchored: bool,
    heard_ms: u64,
    /// The newest receipt that each replica has sent or told of.
    reached: BTreeMap<RelayId, PageNumber>,
    /// A replica that has taken over has until then to answer.
    taken_over_until_ms: u64,
    /// How much longer replicas get because most of them are slow. Asking others would only add to their work.
    slack_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct Source {
    relay: Option<RelayId>,
    asked_ms: u64,
    /// When to try another replica.
    expires_ms: u64,
    /// When the first receipt that it has told of, and that has not come, is overdue.
    announced: Option<(u64, PageNumber)>,
}

impl Follower {
    pub fn new(shard: Shard, key: PublicKey) -> Self {
        Self {
            shard,
            key,
            sources: Default::default(),
            tried: Vec::new(),
            next: None,
            latest: Round::default(),
            mended: None,
            floor: Round::default(),
            offered: None,
            is_anchored: false,
            heard_ms: 0,
            reached: BTreeMap::new(),
            taken_over_until_ms: 0,
            slack_ms: 0,
        }
    }

    pub fn handle_offer(&mut self, round: Round) {
        self.offered = Some((self.offered.map_or(round, |(first, _)| first), round));
    }

    /// Whether `certified` is the shard's next receipt, from a replica that was asked. A later round
    /// under a number that she has had counts too: the replicas' disks have gone back.
    pub fn handle_receipt(
        &mut self,
        certified: &CertifiedReceipt,
        from: RelayId,
        directories: &Directories,
        now_ms: u64,
    ) -> bool {
        let receipt = &certified.receipt;
        let Some(source) = self.sources.iter_mut().find(|it| it.relay == Some(from)) else {
            return false;
        };
        let follows = |next| next == receipt.number || (next < receipt.number && !self.is_anchored);
        let ahead = self.mended.filter(|it| receipt.number < it.0);
        let latest = ahead.map_or(self.latest, |it| self.latest.max(it.1));
        let goes_back = self.next > Some(receipt.number) && receipt.round > latest;
        let is_mended = receipt.round < receipt.previous_round;
        let goes_on = |next| follows(next) && (receipt.round >= self.floor || is_mended);
        let is_next = (goes_back || self.next.is_none_or(goes_on))
            && is_genuine(certified, directories, &self.key);
        // A second copy is not checked, so a liar can keep its place. It has only one of the three.
        let is_copy = self.next == Some(receipt.number.next());
        // A replica that drips out old receipts is as good as silent.
        let settings = &directories.at(receipt.round).settings;
        let reach = (receipt.round.0).saturating_add(MOST_LAG_PAGES * settings.page_rounds());
        if (is_next || is_copy) && self.offered.is_none_or(|(_, last)| reach >= last.0) {
            source.expires_ms = now_ms + silence_ms(settings);
        }
        if is_next && goes_back {
            self.forget_numbers();
            self.floor = receipt.round;
        }
        self.reached.insert(from, receipt.number);
        if is_next {
            let before = std::mem::replace(&mut self.latest, receipt.round);
            if receipt.round < before {
                let ahead = self.mended.map_or(before, |it| before.max(it.1));
                self.mended = Some((receipt.number, ahead));
            }
            self.floor = self.floor.min(receipt.round);
            (self.next, self.heard_ms) = (Some(receipt.number.next()), now_ms);
            self.is_anchored |= self
                .offered
                .is_some_and(|(first, _)| receipt.round >= first);
            self.tried.clear();
            for source in &mut self.sources {
                source
                    .announced
                    .take_if(|(_, number)| *number <= receipt.number);
            }
        }
        is_next
    }

    /// With a false number a liar takes over for a moment, until an honest replica tells of a true one.
    pub fn handle_published(
        &mut self,
        number: PageNumber,
        from: RelayId,
        settings: &Settings,
        now_ms: u64,
    ) {
        let mut watched = self.sources.iter_mut().skip(FOLLOWED + 1);
        let Some(source) = watched.find(|it| it.relay == Some(from)) else {
            return;
        };
        let next = self.next.unwrap_or_default();
        self.reached.insert(from, number);
        if number.0.saturating_add(1) >= next.0 {
            source.expires_ms = now_ms + silence_ms(settings);
        }
        if number >= next {
            source
                .announced
                .get_or_insert((now_ms + grace_ms(settings), number));
        }
    }

    fn shared_number(&self, settings: &Settings) -> Option<PageNumber> {
        let mut numbers = Vec::from_iter(self.reached.values().copied());
        numbers.sort_unstable();
        (numbers.into_iter()).nth_back(SHARERS.min(settings.replicas.into()) - 1)
    }

    /// How many receipts she lacks, by what two replicas say or by the time since the last.
    fn backlog(&self, settings: &Settings, now_ms: u64) -> u64 {
        let told = self.shared_number(settings).zip(self.next);
        let told = told.map_or(0, |(last, next)| {
            last.0.saturating_add(1).saturating_sub(next.0)
        });
        told.max(now_ms.saturating_sub(self.heard_ms) / settings.page_gap_ms())
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.sources[FOLLOWED].relay.is_none()
    }

    pub(crate) fn heard_ms(&self) -> u64 {
        self.heard_ms
    }

    /// Whether any replica has had its usual time.
    pub(crate) fn is_waiting(&self, now_ms: u64) -> bool {
        let is_due = |it: &Source| it.expires_ms <= now_ms || it.announced.is_some();
        self.sources.iter().any(is_due)
    }

    pub(crate) fn allow_for(&mut self, stretch: Stretch, settings: &Settings) {
        self.slack_ms = stretch.extra_ms(settings.page_gap_ms());
    }

    /// The replica that is followed, if it is silent or lacks a receipt that both others have told of.
    /// One liar's false numbers cannot make it so.
    pub(crate) fn late_source(&self, now_ms: u64) -> Option<RelayId> {
        let [followed, watched @ ..] = &self.sources;
        let now_ms = now_ms.saturating_sub(self.slack_ms);
        let is_overdue = |it: &Source| it.announced.is_some_and(|(due_ms, _)| due_ms <= now_ms);
        let is_late = followed.expires_ms <= now_ms || watched.iter().all(is_overdue);
        followed.relay.filter(|_| is_late)
    }

    /// The federation has voided the end of the shard's log, whose page numbers will come again.
    pub fn handle_repair(&mut self) {
        (self.next, self.offered, self.is_anchored) = (None, None, false);
        (self.latest, self.floor, self.mended) = Default::default();
        self.forget_numbers();
        self.sources.iter_mut().for_each(|it| it.expires_ms = 0);
    }

    /// Forgets how far the replicas have said that they are.
    fn forget_numbers(&mut self) {
        self.reached.clear();
        self.sources.iter_mut().for_each(|it| it.announced = None);
    }

    /// `relay` has refused, or its link has ended.
    pub fn handle_loss(&mut self, relay: RelayId, settings: &Settings) {
        if let Some(source) = self.sources.iter_mut().find(|it| it.relay == Some(relay)) {
            source.relay = None;
            source.expires_ms = source.asked_ms + u64::from(settings.round_ms) / 2;
            self.tried.push(relay);
        }
    }

    /// The frames that move to others of the `linked` replicas, where it is time to.
    pub fn poll_switch(
        &mut self,
        linked: impl Iterator<Item = RelayId> + Clone,
        downlink: &mut Downlink,
        settings: &Settings,
        now_ms: u64,
        rng: &mut impl Rng,
    ) -> Vec<(RelayId, ToRelay)> {
        let (shard, extra_wait_ms) = (self.shard, downlink.extra_wait_ms(settings) + self.slack_ms);
        // Any advance is progress. A replica that only drips falls behind, until it is too far.
        let is_advancing = now_ms < self.heard_ms + grace_ms(settings) + extra_wait_ms
            && !self.is_idle()
            && self.next.is_some()
            && self.backlog(settings, now_ms) <= MOST_BACKLOG;
        let mut frames = match is_advancing {
            true => Vec::new(),
            false => self.poll_takeover(downlink, settings, now_ms),
        };
        for nth in 0..SOURCES {
            let Source {
                relay: old,
                expires_ms,
                ..
            } = self.sources[nth];
            if now_ms < expires_ms + old.map_or(0, |_| extra_wait_ms)
                || (nth == FOLLOWED && is_advancing)
            {
                continue;
            }
            self.tried
                .extend(old.filter(|old| !self.tried.contains(old)));
            let is_taken = |relay| self.sources.iter().any(|it| it.relay == Some(relay));
            let mut choices = Vec::from_iter(
                linked
                    .clone()
                    .filter(|it| Some(*it) == old || !is_taken(*it)),
            );
            if choices.iter().all(|relay| self.tried.contains(relay)) {
                self.tried.clear();
            }
            choices.retain(|relay| !self.tried.contains(relay));
            let Some(&chosen) = choices.choose(rng) else {
                continue;
            };
            let request = match nth {
                FOLLOWED => self.follow(self.next, downlink, settings, now_ms),
                _ => Some(ToRelay::Watch { shard }),
            };
            let Some(request) = request else {
                continue;
            };
            self.sources[nth] = Source {
                relay: Some(chosen),
                asked_ms: now_ms,
                expires_ms: now_ms + silence_ms(settings),
                announced: None,
            };
            frames.extend(old.map(|old| (old, ToRelay::Unfollow { shard })));
            frames.push((chosen, request));
        }
        frames
    }

    /// The frames with which the source whose receipt has been overdue longest changes places with the
    /// one that is followed.
    fn poll_takeover(
        &mut self,
        downlink: &mut Downlink,
        settings: &Settings,
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let announcements = (self.sources.iter().enumerate())
            .filter_map(|(nth, it)| Some((it.announced?, it.relay?, nth)));
        let extra_wait_ms = downlink.extra_wait_ms(settings) + self.slack_ms;
        let overdue = (announcements.min()).filter(|((due_ms, _), ..)| {
            now_ms >= self.taken_over_until_ms.max(*due_ms) + extra_wait_ms
        });
        let Some(((_, number), prompt, nth)) = overdue else {
            return Vec::new();
        };
        let from = self.next.filter(|_| self.is_anchored).or(Some(number));
        let Some(request) = self.follow(from, downlink, settings, now_ms) else {
            return Vec::new();
        };
        self.sources[nth].announced = None;
        self.sources.swap(FOLLOWED, nth);
        self.taken_over_until_ms = now_ms + grace_ms(settings);
        let watch = ToRelay::Watch { shard: self.shard };
        let late = (self.sources[nth].relay).map(|late| (late, watch));
        Vec::from_iter([(prompt, request)].into_iter().chain(late))
    }

    /// The request for receipts, unless it must wait for the budget.
    fn follow(
        &mut self,
        from: Option<PageNumber>,
        downlink: &mut Downlink,
        settings: &Settings,
        now_ms: u64,
    ) -> Option<ToRelay> {
        let (shard, backlog) = (self.shard, self.backlog(settings, now_ms));
        let from = from.filter(|_| backlog <= MOST_BACKLOG);
        // The newest receipt is extra only if another replica is sending it too.
        let receipts = from.map_or((!self.is_idle()).into(), |_| backlog.max(1));
        downlink.spend(receipts, settings, now_ms).then_some(())?;
        if backlog > MOST_BACKLOG {
            // She may skip the one receipt that shows mended clocks.
            (self.offered, self.is_anchored, self.floor) = (None, false, Round::default());
        }
        Some(ToRelay::Follow { shard, from })
    }
}

/// Whether a majority has certified it for the device with this key, and no repair has made it void.
pub(crate) fn is_genuine(
    certified: &CertifiedReceipt,
    directories: &Directories,
    key: &PublicKey,
) -> bool {
    let receipt = &certified.receipt;
    !directories.is_void(receipt.shard, receipt.number, receipt.directory)
        && (directories.named_in(receipt.shard, receipt.directory, receipt.round))
            .is_ok_and(|directory| certified.verify_for(directory, key).is_ok())
}

fn grace_ms(settings: &Settings) -> u64 {
    (settings.round_ms / GRACE_DIVISOR).into()
}

/// How long a replica may send nothing.
pub(crate) fn silence_ms(settings: &Settings) -> u64 {
    settings.page_gap_ms() + u64::from(settings.page_lag_ms())
}
