//! The one queue in which newcomers wait, and how fast it moves.
//!
//! Taking a phone in costs as much as many of her pages, and most of that is the kernel's and the network's work,
//! which no priority can put last. So she must wait before she sends anything: for her handshake if she has said
//! that she comes to subscribe, and otherwise for keys, without which she cannot share.
//!
//! Only a *window* of newcomers is on its way in, so a relay or a network that slows down gets fewer at once. It has a
//! fixed number of places for each core, and one more for each phone that was taken in during the last second.
//! A few networks can fill it, but they cannot keep others out of it, and their queue is no crowd.
//! See journal/crowds-at-the-door.md.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use lantern_feed::Network;
use lantern_protocol::RelayId;
use lantern_subscription::crowding::{Crowded, MOST_CROWDED_MS, Notice};
use lantern_subscription::partner_frames::{ShareId, ToPartner};

use super::turns::Turns;
use super::{Following, Front, Output, PhoneId, Sent};
use crate::{Replica, limits};

/// Partners dial a front that has just started within this time.
const KEYS_WAIT_MS: u64 = 1000;
/// Its shards have as a rule recovered within this time. A caller who came sooner would be refused after her handshake.
const RECOVERY_MS: u64 = 3000;
/// A return takes about half a second, mostly in round trips, so these keep a core about a third busy.
const PLACES_A_CORE: usize = 256;
/// All of them may upload, so there are no more places than the uplink passes such questions on in a second.
const QUESTION_BYTES: usize = 38_000;
/// But never fewer than this.
const LEAST_PLACES: usize = 32;
/// Each who was served adds a place for this long. So no more than that much work waits, however slow the machine.
const CREDIT_MS: u64 = 1000;
/// The window while pages are late. No lie can shut it.
const LATE_WINDOW: usize = 4;
/// Most who ask for keys want only the newest page's number, so those have so many places for each of a caller's.
const ASKERS_A_PLACE: usize = 4;
/// One who takes longer to be served adds no place. One whose handshake or upload takes longer is *overdue*.
const SOON_MS: u64 = 2000;
/// Her network may be full, so for this long she still keeps more of its callers out, but no other's.
const OVERDUE_MS: u64 = 8000;
/// One who has sent nothing for this long wanted only the keys.
const ASKS_WITHIN_MS: u64 = 1000;
/// A replica is slow if it keeps a few newcomers waiting for this long.
const SLOW_MS: u64 = 800;
const FEW: usize = 4;
/// It takes this many to keep another network waiting, or to be a crowd.
const MANY_NETWORKS: usize = 16;
/// A partner speaks twice a second. If most take longer, the relay's own network is full.
const HELD_UP_MS: u64 = 900;

/// For this long after it was slow with a queue, its partners are likely to be slow for the same reason.
const WARY_MS: u64 = 5000;

/// A relay is crowded once phones have queued for this long, and says so this often.
const SAY_EVERY_MS: u64 = 500;
/// The same for so long after it has turned one away.
const TURNS_AWAY_MS: u64 = 1000;
/// A word lasts for about the queue's time, and a millisecond for each who was turned away, but at least this long.
const LEAST_CROWDED_MS: u64 = 5000;
/// A caller who is expected to be in this soon is told that her turn is near, and may keep that place beside another.
const NEAR_MS: u64 = 5000;

/// A connection that waits for its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerId(u64);

pub(super) struct Entrance {
    /// These two have places of their own, so that a phone which is served never waits behind a crowd.
    callers: Queue<CallerId>,
    askers: Queue<PhoneId>,
    callers_begun: u64,
    /// When the front first looked at its clock.
    opened_ms: Option<u64>,
    entering: BTreeMap<Entrant, Entry>,
    /// How many were found to be served at each look of the last [`CREDIT_MS`].
    served: VecDeque<(u64, usize)>,
    /// The window, as of the last look.
    window: usize,
    /// Those who had then been let in a while ago, and had no handshake yet.
    ungreeted: usize,
    /// Pages are late, or the relay's own network is full.
    is_behind: bool,
    /// By its own doing or its network's, or by that of more partners than could lie.
    is_slow: bool,
    wary_until_ms: u64,
    /// The partners that are slow while the front is not. Newcomers are kept from them.
    pub slow_partners: BTreeSet<RelayId>,
    /// Since when somebody has always been waiting.
    queued_ms: Option<u64>,
    /// When the relay last began a handshake with any phone.
    handshake_ms: u64,
    /// It is full, or has no time for handshakes, so it cannot say when any caller will be in.
    takes_nobody: bool,
    /// When those who were turned away will have had their millisecond each, and when the last one was.
    turned_away_ms: Option<(u64, u64)>,
    /// Each replica's latest, with the time at which it came.
    words: BTreeMap<RelayId, (Crowded, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Entrant {
    Caller(CallerId),
    Phone(PhoneId),
}

#[derive(Clone, Copy)]
struct Entry {
    network: Network,
    was_caller: bool,
    let_in_ms: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The relay has not begun her handshake.
    Ungreeted,
    /// Her handshake or her question is on its way.
    Sending {
        since_ms: u64,
    },
    Overdue {
        since_ms: u64,
    },
    HasKeys {
        since_ms: u64,
    },
    Subscribed {
        since_ms: u64,
        share: ShareId,
    },
}

/// Networks take turns, and the one who has waited longest goes first.
struct Queue<T> {
    turns: Turns,
    waiting: BTreeMap<(u64, T), Network>,
    places: BTreeMap<T, u64>,
}

impl Front {
    /// A phone that comes to subscribe has dialled. She is to get no handshake before [`Output::LetIn`].
    pub fn handle_caller(&mut self, network: Network, replica: &impl Replica) -> CallerId {
        self.entrance.callers_begun += 1;
        let (caller, was_empty) = (
            CallerId(self.entrance.callers_begun),
            self.entrance.callers.is_empty(),
        );
        self.entrance.callers.join(caller, network);
        if was_empty {
            self.let_callers_in(replica);
        }
        caller
    }

    /// Her handshake has begun.
    pub fn handle_greeted(&mut self, caller: CallerId, replica: &impl Replica) {
        let entering = self.entrance.entering.entry(Entrant::Caller(caller));
        let since_ms = replica.now().ms;
        entering.and_modify(|it| it.stage = Stage::Sending { since_ms });
    }

    /// Some phone's handshake has begun, whether or not she was a caller.
    pub fn handle_handshake(&mut self, replica: &impl Replica) {
        self.entrance.handshake_ms = replica.now().ms;
    }

    /// She has hung up, or is now this phone, which does not wait again for its first keys.
    pub fn handle_caller_gone(&mut self, caller: CallerId, phone: Option<PhoneId>) {
        self.entrance.callers.leave(caller);
        let entry = self.entrance.entering.remove(&Entrant::Caller(caller));
        (self.entrance.entering).extend(phone.map(Entrant::Phone).zip(entry));
        phone.inspect(|it| self.phone(*it).has_queued = true);
    }

    /// So many more callers have found no connection left.
    pub fn handle_turned_away(&mut self, count: u64, replica: &impl Replica) {
        let (now_ms, turned_away_ms) = (replica.now().ms, &mut self.entrance.turned_away_ms);
        if count > 0 {
            let ahead_ms = turned_away_ms.map_or(0, |it| it.0.saturating_sub(now_ms)) + count;
            *turned_away_ms = Some((now_ms + ahead_ms.min(MOST_CROWDED_MS.into()), now_ms));
        }
    }

    /// For the notices that she gets.
    pub fn is_near(&self, caller: CallerId) -> bool {
        let entrance = &self.entrance;
        let soon_in = (NEAR_MS / CREDIT_MS) as usize * entrance.pace();
        !entrance.takes_nobody
            && (soon_in.checked_sub(entrance.ungreeted))
                .is_some_and(|it| !entrance.callers.is_behind(caller, it))
    }

    /// What to tell callers who are not near while a majority is crowded, and after how long to tell them again.
    pub fn notice(&self, replica: &impl Replica) -> Option<(Notice, u64)> {
        let (now, words) = (replica.now(), self.entrance.words.values());
        let lasts_ms =
            |it: &Crowded| u64::from(it.lasts_ms.min(MOST_CROWDED_MS)).max(LEAST_CROWDED_MS);
        let mut words = Vec::from_iter(words.filter(|it| now.ms < it.1 + lasts_ms(&it.0) / 3));
        let left_ms = |(word, at_ms): &(Crowded, u64)| lasts_ms(word) + at_ms - now.ms;
        words.sort_by_key(|it| std::cmp::Reverse(left_ms(it)));
        let majority = (replica.directories().at_time(now.unix_ms).settings).majority();
        let again_ms = left_ms(words.get(majority - 1)?) * 2 / 3;
        let words = Vec::from_iter(words.into_iter().take(u8::MAX.into()).map(|it| it.0));
        let is_near = false;
        Some((Notice { words, is_near }, again_ms))
    }

    pub(super) fn ask_for_keys(&mut self, phone: PhoneId, replica: &impl Replica) {
        if std::mem::take(&mut self.phone(phone).has_queued) {
            return self.give_keys(phone, replica);
        }
        let was_empty = self.entrance.askers.is_empty();
        (self.entrance.askers).join(phone, self.phones[&phone].network);
        if was_empty && !self.entrance.is_behind {
            self.let_askers_in(replica);
        }
    }

    pub(super) fn watch_entrance(&mut self, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        self.entrance.opened_ms.get_or_insert(now_ms);
        let (served, slow) = self.review_entering(replica);
        // By the last look at the clock, since the front itself may have been stopped.
        let held_up =
            (self.links.values()).filter(|it| self.watched_at_ms >= it.heard_at_ms + HELD_UP_MS);
        let is_behind = self.overload.is_late || 2 * held_up.count() >= self.links.len().max(1);
        let is_slow =
            is_behind || slow.contains(&self.me) || slow.len() > limits::spare_replicas(replica);

        let entrance = &mut self.entrance;
        (entrance.is_behind, entrance.is_slow) = (is_behind, is_slow);
        if is_slow && entrance.waiting() > 0 {
            entrance.wary_until_ms = now_ms + WARY_MS;
        }
        entrance.slow_partners = if is_slow { BTreeSet::new() } else { slow };
        entrance.served.retain(|it| now_ms < it.0 + CREDIT_MS);
        entrance.served.push_back((now_ms, served));
        entrance.window = places(replica) + entrance.credit();
        self.let_askers_in(replica);
        self.let_callers_in(replica);
        self.say_if_crowded(replica);
    }

    fn let_callers_in(&mut self, replica: &impl Replica) {
        // They would only be refused.
        if self.overload.is_full || self.is_recovering(replica) {
            return;
        }
        let entrance = &mut self.entrance;
        let all = match entrance.is_behind {
            true => LATE_WINDOW,
            false => entrance.window,
        };
        for (caller, network) in entrance.callers.admit(all, (&entrance.entering, true)) {
            let entry = Entry {
                network,
                was_caller: true,
                let_in_ms: replica.now().ms,
                stage: Stage::Ungreeted,
            };
            self.entrance
                .entering
                .insert(Entrant::Caller(caller), entry);
            self.outputs.push(Output::LetIn(caller));
        }
    }

    /// A few always get their keys, since they may need them to leave a slow replica.
    fn let_askers_in(&mut self, replica: &impl Replica) {
        let entrance = &mut self.entrance;
        let all = ASKERS_A_PLACE * entrance.window;
        let admitted = match entrance.is_behind {
            true => entrance.askers.take(LATE_WINDOW),
            false => entrance.askers.admit(all, (&entrance.entering, false)),
        };
        for (phone, _) in admitted {
            self.give_keys(phone, replica);
        }
    }

    /// Whether it has just started, and cannot serve some shard yet.
    fn is_recovering(&self, replica: &impl Replica) -> bool {
        let now = replica.now();
        let in_force = replica.directories().at_time(now.unix_ms);
        (self.entrance.opened_ms).is_none_or(|ms| now.ms < ms + RECOVERY_MS)
            && (in_force.shards_held_by(self.me))
                .filter_map(|shard| in_force.settings.buckets_of(shard).next())
                .any(|bucket| replica.pages(bucket).is_none())
    }

    /// Whether partners may still be dialling it.
    pub(super) fn has_just_started(&self, now_ms: u64) -> bool {
        (self.entrance.opened_ms).is_none_or(|ms| now_ms < ms + KEYS_WAIT_MS)
    }

    fn give_keys(&mut self, phone: PhoneId, replica: &impl Replica) {
        let since_ms = replica.now().ms;
        self.note_stage(phone, Stage::HasKeys { since_ms }, since_ms);
        self.offer_keys(phone, since_ms + KEYS_WAIT_MS, replica);
    }

    pub(super) fn note_subscription(&mut self, phone: PhoneId, share: ShareId, since_ms: u64) {
        self.note_stage(phone, Stage::Subscribed { since_ms, share }, since_ms);
    }

    /// The front has called for her question. She keeps her place while she uploads it, and does not count as served.
    pub(super) fn await_question(&mut self, phone: PhoneId, ended: ShareId) {
        if let Some(entry) = self.entrance.entering.get_mut(&Entrant::Phone(phone))
            && let Stage::Subscribed { since_ms, share } = entry.stage
            && share == ended
        {
            entry.stage = Stage::Sending { since_ms };
        }
    }

    fn note_stage(&mut self, phone: PhoneId, stage: Stage, now_ms: u64) {
        let new = Entry {
            network: self.phones[&phone].network,
            was_caller: false,
            let_in_ms: now_ms,
            stage,
        };
        let entry = self.entrance.entering.entry(Entrant::Phone(phone));
        entry.or_insert(new).stage = stage;
    }

    /// Takes those out of the window who are served, or who take too long. Returns how many were soon served, and the
    /// replicas that keep a few waiting.
    fn review_entering(&mut self, replica: &impl Replica) -> (usize, BTreeSet<RelayId>) {
        let now_ms = replica.now().ms;
        let (mut served, mut slow) = (0, BTreeMap::<_, usize>::new());
        // Each network counts once, since its callers also wait behind its own handshakes.
        let mut ungreeted = HashSet::new();
        let mut entering = std::mem::take(&mut self.entrance.entering);
        entering.retain(|entrant, entry| match entry.stage {
            Stage::Ungreeted => {
                ungreeted.extend((now_ms >= entry.let_in_ms + SLOW_MS).then_some(entry.network));
                true
            }
            Stage::Sending { since_ms } => {
                if now_ms >= since_ms + SOON_MS {
                    entry.stage = Stage::Overdue { since_ms: now_ms };
                }
                true
            }
            Stage::Overdue { since_ms } => now_ms < since_ms + OVERDUE_MS,
            Stage::HasKeys { since_ms } => match entrant {
                Entrant::Phone(phone) if self.phones[phone].uploading > 0 => {
                    entry.stage = Stage::Sending { since_ms };
                    true
                }
                _ => now_ms < since_ms + ASKS_WITHIN_MS,
            },
            Stage::Subscribed { since_ms, share } => {
                let mut awaited = self.holding_up(share, replica).peekable();
                let waits = awaited.peek().is_some();
                served += usize::from(!waits && now_ms < entry.let_in_ms + SOON_MS);
                if now_ms >= since_ms + SLOW_MS {
                    let heard = awaited.filter(|it| self.hears(*it, now_ms));
                    heard.for_each(|relay| *slow.entry(relay).or_default() += 1);
                }
                waits
            }
        });
        self.entrance.entering = entering;
        *slow.entry(self.me).or_default() += ungreeted.len();
        slow.retain(|_, newcomers| *newcomers >= FEW);
        (served, slow.into_keys().collect())
    }

    /// The replicas that a new subscription waits for: to take its question, or to answer a page that is here.
    fn holding_up(&self, share: ShareId, replica: &impl Replica) -> impl Iterator<Item = RelayId> {
        let subscription = self.subscriptions.get(&share);
        let unserved = subscription.and_then(|it| match it.following {
            Following::Yes(ticket) => Some(&self.readings[&ticket]).filter(|it| !it.is_served),
            _ => None,
        });
        let unserved = unserved
            .filter(|it| (replica.pages(it.bucket)).is_some_and(|held| it.adding.next < held.end));
        let holders = subscription.into_iter().flat_map(|it| &it.holders);
        let is_awaited = move |relay| {
            unserved.is_some_and(|it| it.adding.owed_by(relay) == Some(it.adding.next))
        };
        let owing = holders.filter(move |it| it.sent == Sent::Forwarding || is_awaited(it.relay));
        owing.map(|it| it.relay)
    }

    fn say_if_crowded(&mut self, replica: &impl Replica) {
        let (now, entrance) = (replica.now(), &mut self.entrance);
        let is_kept =
            |it: &&Entry| it.stage == Stage::Ungreeted && now.ms >= it.let_in_ms + SAY_EVERY_MS;
        let ungreeted = (entrance.entering.values().filter(is_kept)).map(|it| it.network);
        let ungreeted = Vec::from_iter(ungreeted);
        let waiting = (entrance.waiting() + ungreeted.len()) as u64;
        entrance.ungreeted = ungreeted.len();
        entrance.callers.trim();
        entrance.askers.trim();
        entrance.queued_ms = (waiting > 0).then(|| entrance.queued_ms.unwrap_or(now.ms));
        (entrance.turned_away_ms).take_if(|it| now.ms >= it.0.max(it.1 + TURNS_AWAY_MS));
        let has_passed = |since_ms| now.ms >= since_ms + SAY_EVERY_MS;
        // A few networks can make a queue of their own, and a liar could show the word to every phone.
        entrance.takes_nobody =
            self.overload.is_full || (!ungreeted.is_empty() && has_passed(entrance.handshake_ms));
        let has_crowd = entrance.queued_ms.is_some_and(has_passed)
            && (entrance.takes_nobody || entrance.are_many_networks_waiting(&ungreeted));
        if (has_crowd || entrance.turned_away_ms.is_some())
            && (entrance.words.get(&self.me)).is_none_or(|it| has_passed(it.1))
        {
            let returning = (entrance.turned_away_ms).map_or(0, |it| it.0.saturating_sub(now.ms));
            let lasts_ms = (CREDIT_MS * waiting / entrance.pace() as u64 + returning)
                .clamp(LEAST_CROWDED_MS, MOST_CROWDED_MS.into());
            let least_wait_ms = match entrance.takes_nobody {
                true => u32::MAX,
                false => {
                    (CREDIT_MS * entrance.callers.next_round() as u64 / entrance.pace() as u64)
                        as u32
                }
            };
            let signer = (self.me, &self.identity);
            let word = Crowded::sign(signer, now.unix_ms, lasts_ms as u32, least_wait_ms);
            entrance.hear(word, now.ms);
            let others = (self.links.keys()).filter(|it| **it != self.me);
            for partner in others.filter(|it| !self.questionless.contains(it)) {
                (self.outputs).push(Output::Partner(*partner, ToPartner::Crowded(word)));
            }
        }
    }
}

/// The part of the window that is fixed.
fn places(replica: &impl Replica) -> usize {
    let carried = 1_000_000_u64.checked_div(limits::uplink_us(QUESTION_BYTES, replica));
    let carried = carried.map_or(usize::MAX, |it| LEAST_PLACES.max(it as usize));
    carried.min(PLACES_A_CORE * replica.cores())
}

impl Entrance {
    pub fn new() -> Self {
        Self {
            callers: Queue::new(),
            askers: Queue::new(),
            callers_begun: 0,
            opened_ms: None,
            entering: BTreeMap::new(),
            served: VecDeque::new(),
            window: LEAST_PLACES,
            ungreeted: 0,
            is_behind: false,
            is_slow: false,
            wary_until_ms: 0,
            slow_partners: BTreeSet::new(),
            queued_ms: None,
            handshake_ms: 0,
            takes_nobody: false,
            turned_away_ms: None,
            words: BTreeMap::new(),
        }
    }

    /// Whether a partner that is late has most likely the same load as the front.
    pub fn is_pressed(&self, now_ms: u64) -> bool {
        self.is_slow || now_ms < self.wary_until_ms
    }

    /// Whether phones queue, or did when it was last slow.
    pub fn is_crowded(&self, now_ms: u64) -> bool {
        self.queued_ms.is_some() || now_ms < self.wary_until_ms
    }

    pub fn has_callers(&self) -> bool {
        !self.callers.is_empty()
    }

    pub fn hear(&mut self, word: Crowded, now_ms: u64) {
        self.words.insert(word.relay, (word, now_ms));
    }

    pub fn hang_up(&mut self, phone: PhoneId) {
        self.askers.leave(phone);
        self.entering.remove(&Entrant::Phone(phone));
    }

    fn credit(&self) -> usize {
        self.served.iter().map(|it| it.1).sum()
    }

    /// How many it expects to take in for each [`CREDIT_MS`].
    fn pace(&self) -> usize {
        LEAST_PLACES.max(self.credit())
    }

    fn waiting(&self) -> usize {
        self.callers.places.len() + self.askers.places.len()
    }

    fn are_many_networks_waiting(&self, ungreeted: &[Network]) -> bool {
        let queued = (self.callers.waiting.values()).chain(self.askers.waiting.values());
        let mut networks = HashSet::new();
        (queued.chain(ungreeted)).any(|it| networks.insert(*it) && networks.len() >= MANY_NETWORKS)
    }
}

impl<T: Copy + Ord> Queue<T> {
    fn new() -> Self {
        Self {
            turns: Turns::default(),
            waiting: BTreeMap::new(),
            places: BTreeMap::new(),
        }
    }

    fn join(&mut self, who: T, network: Network) {
        let turn = (self.places.entry(who)).or_insert_with(|| self.turns.take(network, 1));
        self.waiting.insert((*turn, who), network);
    }

    fn leave(&mut self, who: T) {
        if let Some(turn) = self.places.remove(&who) {
            self.waiting.remove(&(turn, who));
        }
    }

    fn take(&mut self, most: usize) -> Vec<(T, Network)> {
        let next = || {
            let ((turn, who), network) = self.waiting.pop_first()?;
            self.turns.serve(turn);
            self.places.remove(&who);
            Some((who, network))
        };
        std::iter::from_fn(next).take(most).collect()
    }

    /// Those who get one of `all` places, which those who are entering as callers, or as askers, hold. What a network
    /// holds beyond its part, or overdue, keeps out only the networks that have their part too.
    fn admit(
        &mut self,
        all: usize,
        (entering, as_callers): (&BTreeMap<Entrant, Entry>, bool),
    ) -> Vec<(T, Network)> {
        if entering.len() + self.waiting.len() <= all {
            return self.take(all);
        }
        let holders = entering.values().filter(|it| it.was_caller == as_callers);
        let mut admitted = self.take(all.saturating_sub(holders.clone().count()));
        if self.is_empty() {
            return admitted;
        }
        let part = all.div_ceil(MANY_NETWORKS);
        let (mut held, mut counted) = (HashMap::<_, usize>::new(), 0);
        let holders = holders.map(|it| (it.network, matches!(it.stage, Stage::Overdue { .. })));
        for (network, is_overdue) in holders.chain(admitted.iter().map(|it| (it.1, false))) {
            let held = held.entry(network).or_default();
            *held += 1;
            counted += usize::from(*held <= part && !is_overdue);
        }
        let waiting = (self.waiting.iter()).map(|(place, network)| (place.1, *network));
        let within_part = waiting.filter(|(_, network)| {
            let held = held.entry(*network).or_default();
            *held += 1;
            *held <= part
        });
        for (who, network) in Vec::from_iter(within_part.take(all.saturating_sub(counted))) {
            self.leave(who);
            admitted.push((who, network));
        }
        admitted
    }

    /// Whether more than so many go first. It counts from both ends, since most join near the back.
    fn is_behind(&self, who: T, many: usize) -> bool {
        self.places.get(&who).is_some_and(|turn| {
            let ahead = self.waiting.range(..(*turn, who));
            let mut rest = self.waiting.range((*turn, who)..);
            match ahead.take(many + 1).position(|_| rest.next().is_none()) {
                Some(all_the_rest) => self.waiting.len() - all_the_rest > many,
                None => self.waiting.range(..(*turn, who)).nth(many).is_some(),
            }
        })
    }

    /// How many have the next turn, which is the most that a new network would wait for.
    fn next_round(&self) -> usize {
        let next = self.waiting.keys().next().map(|it| it.0);
        (self.waiting.keys())
            .take_while(|it| Some(it.0) == next)
            .count()
    }

    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn trim(&mut self) {
        self.turns.trim(self.is_empty());
    }
}
