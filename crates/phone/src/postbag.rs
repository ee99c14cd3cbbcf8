//! The codes that are to go to the relays' drops, and when.
//!
//! The schedule follows only the member's own act and what relays answer. It never learns whether the
//! organizer has confirmed, or a relay could keep a reply from chosen agents and watch who posts again.
//! For the same reason every code is repeated alike, whether it joins or leaves.

use lantern_notification::{Code, MemberCode};
use lantern_protocol::reply_drop::{MOST_DEAD, Sealed, copies};
use lantern_protocol::{Directories, Identity, OrganizerId, PublicKey, RelayEntry, RelayId};
use rand::seq::SliceRandom;
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

/// After an attempt that fell short because relays were silent. Such attempts never run out.
const SILENCE_GAP_MS: u64 = 30_000;
/// After each attempt that fell short because relays refused. The last gap repeats.
const GAPS_MS: [u64; 4] = [60_000, 600_000, 3_600_000, 21_600_000];
/// Before each repeat, in case the drops or the organizer have lost the code. A wait is drawn from
/// this to twice this, so that a relay cannot pair a phone's posts by their times.
const REPEAT_DAYS: [u64; 3] = [3, 12, 48];
const FIRST_REPEAT: usize = GAPS_MS.len() + 1;
/// Two of three relays make a code posted. A third copy lets it outlast a lost disk beside a dead relay.
const LEAST_ASKED: usize = 3;
const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Postbag {
    by_hand: bool,
    letters: Vec<Letter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Letter {
    organizer: OrganizerId,
    code: MemberCode,
    /// The key on the slip.
    device: Option<[u8; 32]>,
    holders: Vec<RelayId>,
    /// The next attempt's place in the schedule. It reaches [`FIRST_REPEAT`] once the code is posted.
    attempts: usize,
    /// When the last attempt was, and the wait for the next. `None` if there is to be none.
    next: Option<(u64, u64)>,
}

/// How far a reply code or leave code has got. One that has no posting must be carried by hand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Posting {
    pub organizer: OrganizerId,
    pub code: String,
    pub state: PostingState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PostingState {
    /// Too few relays have answered yet. A running phone keeps trying.
    Waiting,
    /// So many relays hold the code, for at least seven days, that no later answer can pass it.
    Posted,
    /// Too many relays would not take it, so it should be carried by hand.
    Refused,
}

/// One try at placing a code's copies. Post what [`Attempt::request`] gives until it gives nothing.
pub struct Attempt {
    code: MemberCode,
    /// The next is the last. Each is sealed afresh, so that relays cannot match them.
    unasked: Vec<(RelayEntry, Sealed)>,
    /// So many takers make the code posted.
    needed: usize,
    wanted: usize,
    takers: Vec<RelayId>,
    silent: usize,
    /// What each of [`REPEAT_DAYS`] counts for in the wait after it.
    day_ms: u64,
    /// The earliest date in a relay's answer.
    pub(crate) dated_ms: Option<u64>,
}

impl Attempt {
    pub fn request(&self) -> Option<&(RelayEntry, Sealed)> {
        self.unasked
            .last()
            .filter(|_| self.takers.len() < self.wanted)
    }

    /// For a shell that posts elsewhere: all the requests in order, and how many must succeed.
    pub fn plan(&self) -> (impl Iterator<Item = &(RelayEntry, Sealed)>, usize) {
        (self.unasked.iter().rev(), self.wanted)
    }

    /// The HTTP status, or 0 if none came.
    pub fn answer(&mut self, status: u16) {
        let asked = self.unasked.pop().map(|it| it.0.id);
        self.takers.extend(asked.filter(|_| status == 200));
        // These come from a busy relay, or from the web server before a dead one.
        self.silent += usize::from(matches!(status, 0 | 502..=504));
    }
}

impl Postbag {
    pub fn is_by_hand(&self) -> bool {
        self.by_hand
    }

    /// Codes that were still to be posted wait until this is turned off.
    pub fn set_by_hand(&mut self, by_hand: bool) {
        self.by_hand = by_hand;
    }

    /// A code that the member gives again starts afresh, since its drops may have let it go.
    pub fn add(&mut self, organizer: OrganizerId, code: MemberCode, device: Option<PublicKey>) {
        self.withdraw(&code);
        self.letters.extend((!self.by_hand).then(|| Letter {
            organizer,
            code,
            device: device.map(|it| it.0),
            holders: Vec::new(),
            attempts: 0,
            next: Some((0, 0)),
        }));
    }

    pub fn withdraw(&mut self, code: &MemberCode) {
        self.letters.retain(|it| it.code != *code);
    }

    pub fn postings(&self, is_shown: impl Fn(&MemberCode) -> bool) -> Vec<Posting> {
        let posting = |it: &Letter| Posting {
            organizer: it.organizer,
            code: Code::from(it.code.clone()).to_string(),
            state: it.state(),
        };
        self.letters
            .iter()
            .filter(|it| {
                is_shown(&it.code) && (!self.by_hand || it.state() == PostingState::Posted)
            })
            .map(posting)
            .collect()
    }

    /// The attempts that are due. One that is never finished counts as unanswered.
    /// A later copy of a code that `is_open` denies is sealed to a key that nobody has.
    pub fn begin(
        &mut self,
        directories: &Directories,
        is_reachable: impl Fn(&RelayEntry) -> bool,
        is_open: impl Fn(&MemberCode) -> bool,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Vec<Attempt> {
        let working = directories.at_time(now_ms).working_relays();
        let relays = Vec::from_iter(working.filter(|it| is_reachable(it)));
        for letter in &mut self.letters {
            letter.undo_early_repeat(now_ms, rng);
            letter.reopen_if_short(&relays);
        }
        let is_due = |it: &&mut Letter| {
            !self.by_hand
                && it
                    .next
                    .is_some_and(|(last, gap)| now_ms.abs_diff(last) >= gap)
        };
        let begin = |letter: &mut Letter| {
            letter.next = Some((now_ms, SILENCE_GAP_MS));
            let is_repeat = letter.attempts >= FIRST_REPEAT;
            let holders = if is_repeat { &[][..] } else { &letter.holders };
            let (needed, mut relays) = (missing(&relays, holders), relays.clone());
            let wanted = needed.max(LEAST_ASKED.saturating_sub(holders.len()));
            relays.retain(|it| !holders.contains(&it.id));
            relays.shuffle(rng);
            let nobody = Identity::from_seed(&rng.random()).public_key();
            let is_later = is_repeat || !holders.is_empty();
            let is_cover = is_later && !is_open(&letter.code);
            let hers = letter.key(directories).filter(|_| !is_cover);
            let seal = |it: &RelayEntry| {
                // Otherwise an organizer whose key takes no seal would silence just her members' repeats.
                let mut keys = hers.into_iter().chain(is_later.then_some(nobody));
                Some((
                    it.clone(),
                    keys.find_map(|it| letter.code.seal(&it, rng).ok())?,
                ))
            };
            let asked = relays.into_iter().take(wanted + MOST_DEAD);
            let unasked = Vec::from_iter(asked.filter_map(seal));
            Attempt {
                code: letter.code.clone(),
                needed: needed.min(unasked.len()),
                wanted: wanted.min(unasked.len()),
                takers: Vec::new(),
                silent: 0,
                day_ms: rng.random_range(DAY_MS..2 * DAY_MS),
                dated_ms: None,
                unasked,
            }
        };
        self.letters.iter_mut().filter(is_due).map(begin).collect()
    }

    pub fn finish(&mut self, attempt: Attempt, now_ms: u64) {
        let mut open = self.letters.iter_mut().filter(|it| it.next.is_some());
        let Some(letter) = open.find(|it| it.code == attempt.code) else {
            return;
        };
        let missing = attempt.needed.saturating_sub(attempt.takers.len());
        let is_repeat = letter.attempts >= FIRST_REPEAT;
        // A repeat only adds copies, so one is enough.
        let is_done = missing == 0 || (is_repeat && !attempt.takers.is_empty());
        letter.holders.extend(attempt.takers);
        if !is_done && attempt.silent + attempt.unasked.len() >= missing {
            return;
        }
        let gap_ms = if is_done || is_repeat {
            letter.attempts = FIRST_REPEAT.max(letter.attempts + 1);
            let days = REPEAT_DAYS.get(letter.attempts - FIRST_REPEAT);
            days.map(|days| days * attempt.day_ms)
        } else {
            letter.attempts = GAPS_MS.len().min(letter.attempts + 1);
            Some(GAPS_MS[letter.attempts - 1])
        };
        letter.next = gap_ms.map(|gap_ms| (now_ms, gap_ms));
    }
}

/// How many more of `relays` must take a code.
fn missing(relays: &[&RelayEntry], holders: &[RelayId]) -> usize {
    let held = relays.iter().filter(|it| holders.contains(&it.id));
    copies(relays.len()).saturating_sub(held.count())
}

impl Letter {
    fn state(&self) -> PostingState {
        match self.attempts {
            0 => PostingState::Waiting,
            FIRST_REPEAT.. if !self.holders.is_empty() => PostingState::Posted,
            _ => PostingState::Refused,
        }
    }

    /// Until its first repeat a code makes up for holders that are replaced, and for a federation that grows.
    fn reopen_if_short(&mut self, relays: &[&RelayEntry]) {
        let is_fresh = self.attempts == FIRST_REPEAT && !self.holders.is_empty();
        if is_fresh && !relays.is_empty() && missing(relays, &self.holders) > 0 {
            (self.attempts, self.next) = (0, Some((0, 0)));
        }
    }

    /// A clock that has gone back by days was fast. A repeat that it brought on does not count.
    fn undo_early_repeat(&mut self, now_ms: u64, rng: &mut impl CryptoRng) {
        let was_fast = self.next.is_some_and(|it| it.0 > now_ms + DAY_MS);
        if was_fast && self.attempts >= FIRST_REPEAT {
            self.attempts = FIRST_REPEAT.max(self.attempts - 1);
            let day_ms = rng.random_range(DAY_MS..2 * DAY_MS);
            self.next = Some((now_ms, REPEAT_DAYS[self.attempts - FIRST_REPEAT] * day_ms));
        }
    }

    /// The slip's key if no directory has it yet, and otherwise her newest. An older one may be a thief's.
    fn key(&self, directories: &Directories) -> Option<PublicKey> {
        let listed = || {
            (directories.iter()).filter_map(|it| Some(it.organizer(self.organizer)?.card.signing))
        };
        let is_newer = |key: &PublicKey| listed().all(|it| it != *key);
        self.device
            .map(PublicKey)
            .filter(is_newer)
            .or_else(|| listed().next_back())
    }
}

#[cfg(test)]
mod tests;
