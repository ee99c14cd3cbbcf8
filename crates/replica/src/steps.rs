//! What a replica says next of each page that waits for its certificate, and what it must first have synced.
//!
//! A [lock](crate::lock) gives way to a later one. A **pledge** does not, and comes before each word that
//! no lock of the replica's own covers: a confirmation among five, or a signature that only follows others'.

use lantern_protocol::{Identity, RelayId, Settings};

use crate::agreement::{ALONE_MS, Verdict};
use crate::candidate::{Candidate, Stage};
use crate::lock::{Pledges, Rank};
use crate::message::Body;

/// The replica that speaks.
pub(crate) struct Speaker<'a> {
    pub me: RelayId,
    pub identity: &'a Identity,
    /// The present term, once an entry of it has been applied. Its leader has then nothing to replace.
    pub term: Option<u64>,
    pub leader: Option<RelayId>,
    /// As on the disk.
    pub saved: &'a Pledges,
    pub now_ms: u64,
}

/// What lasts from one pass over the pages to the next.
#[derive(Default)]
pub(crate) struct Steps {
    /// As they are to be on the disk. Each change costs a sync.
    pub pledges: Pledges,
    /// The last term in which it may have backed pages, and the number after theirs.
    pub backed: (u64, u64),
    /// Since when no round has been certain.
    alone_since_ms: Option<u64>,
}

impl Steps {
    pub fn new(pledges: Pledges, backed: (u64, u64)) -> Self {
        Self {
            pledges,
            backed,
            alone_since_ms: None,
        }
    }

    /// Takes each page as far as it can go, and returns what to tell the peers. They are oldest first.
    pub fn advance(&mut self, pages: &mut [&mut Candidate], speaker: &Speaker) -> Vec<Body> {
        let said = Vec::from_iter(pages.iter().map(|it| it.spoken(speaker.me)));
        self.back(pages, speaker);
        let unarchived = pages.first().map_or(0, |it| it.number());
        let (mut words, mut is_first, mut bytes) = (Vec::new(), true, 0);
        for (place, said) in said.into_iter().enumerate() {
            let (earlier, [it, ..]) = pages.split_at_mut(place) else {
                break;
            };
            let mut undecided = earlier.iter().rev().take_while(|it| !it.is_decided());
            // Other seats could decide this page, and yet see the one before it replaced.
            let is_due = undecided.clone().all(|before| {
                before.agreement.has_the_seats_of(&it.agreement)
                    || !before.agreement.has_locks() && !it.agreement.has_locks()
            });
            // All locked pages must fit in one message, for a leader that lacks them.
            bytes += if it.is_certified() { 0 } else { it.bytes() };
            if let Some((term, false)) = it.ballot.step_of(speaker.me)
                && is_due
                && bytes <= Settings::MAX_ROUND_BYTES
                && undecided.all(|it| it.lock_in(&self.pledges) == Some(Rank::Quorum(term)))
            {
                let decided = earlier.iter().rfind(|it| it.is_decided());
                self.lock(
                    it,
                    term,
                    (unarchived, decided.map_or(0, |it| it.index())),
                    speaker,
                );
            }
            if is_due && !it.is_confirmed {
                self.confirm(it, unarchived, speaker);
            }
            if it.stage == Stage::Committed && it.is_released {
                match self.is_agreed(it, is_first, speaker.now_ms) {
                    true => it.stage = Stage::Agreed,
                    false => is_first &= it.is_certified(),
                }
            }
            if it.spoken(speaker.me) != said {
                words.extend(it.words_of(speaker.me));
            }
            words.extend(self.sign(it, speaker));
        }
        words
    }

    /// A page of an earlier term may be a liar's, so it waits for this leader's word. Backing it in
    /// vain would keep us from backing the leader's.
    fn back(&mut self, pages: &mut [&mut Candidate], speaker: &Speaker) {
        let Some(term) = speaker.term else { return };
        let leaders_word = |it: &Candidate| match speaker.leader? {
            leader if leader == speaker.me => Some(true),
            leader => it.ballot.word_of(leader, term),
        };
        let refused = pages.iter().position(|it| leaders_word(it) == Some(false));
        let end = refused.unwrap_or(pages.len());
        let is_sure = |it: &&mut Candidate| it.is_decided() || leaders_word(it) == Some(true);
        let sure = pages[..end].iter().rposition(is_sure);
        for (place, it) in pages[..end].iter_mut().enumerate() {
            if Some(place) > sure && it.after.applied.term != term {
                break;
            }
            if it.agreement.has_locks()
                && it.ballot.step_of(speaker.me) < Some((term, false))
                && (term, it.number()) >= self.pledges.spent
            {
                (it.ballot).back((speaker.me, speaker.identity), term, &it.agreement);
                it.agreement.note_word(speaker.me, true);
                self.backed = self.backed.max((term, it.number() + 1));
            }
        }
    }

    /// Only in the last `term` in which we backed the page. We have held it since, and so backed no rival.
    /// The entries up to `decided` are pledged with it, so that no older lock of theirs can release this one.
    fn lock(
        &mut self,
        it: &mut Candidate,
        term: u64,
        (unarchived, decided): (u64, u64),
        speaker: &Speaker,
    ) {
        let (rank, backing) = (Some(Rank::Quorum(term)), it.ballot.backing(term));
        if it.lock_in(&self.pledges) < rank && backing.rank(&it.agreement) == rank {
            self.pledges.index = self.pledges.index.max(decided);
            self.pledges.lock(it.index(), backing, unarchived);
        }
        if it.lock_in(&self.pledges) == rank && it.lock_in(speaker.saved) == rank {
            it.ballot.note_own_lock(speaker.me, term);
            #[cfg(test)]
            if crate::planted::has(crate::planted::Bug::SignsOnItsOwnLock) {
                it.stage = it.stage.max(Stage::Agreed);
            }
        }
    }

    /// Among five, only if the locks are not enough, and a liar alone would explain all that is said against it.
    fn confirm(&mut self, it: &mut Candidate, unarchived: u64, speaker: &Speaker) {
        if it.agreement.has_locks() {
            if !(it.agreement.has_spare_seat()
                && it.is_short
                && it.agreement.is_favoured(&it.directory))
            {
                return;
            }
            let backing = it.ballot.stand_of(speaker.me).map(|it| it.backing);
            let held = it.lock_in(&self.pledges);
            if let Some(backing) = backing.filter(|_| held.is_none())
                && matches!(backing.rank(&it.agreement), Some(Rank::BareMajority(..)))
            {
                self.pledges.lock(it.index(), backing, unarchived);
            }
            if !self.pledge(it, speaker) {
                return;
            }
        }
        it.is_confirmed = true;
        it.agreement.note_confirmation(speaker.me, true);
    }

    fn is_agreed(&mut self, it: &Candidate, is_first: bool, now_ms: u64) -> bool {
        match it.verdict(now_ms) {
            Verdict::Agreed => {
                // Pages are served in order, so a later one is no news for one that still waits.
                self.alone_since_ms.take_if(|_| is_first);
                true
            }
            Verdict::Unopposed => now_ms - *self.alone_since_ms.get_or_insert(now_ms) >= ALONE_MS,
            Verdict::Open => false,
        }
    }

    fn sign(&mut self, it: &mut Candidate, speaker: &Speaker) -> Option<Body> {
        (it.stage == Stage::Agreed).then_some(())?;
        let decided = it.ballot.decided_in(&it.agreement).map(Rank::Quorum);
        let is_covered = |pledges| decided.is_some() && it.lock_in(pledges) >= decided;
        let is_safe = match is_covered(&self.pledges) {
            true => is_covered(speaker.saved),
            false => !it.agreement.has_locks() || self.pledge(it, speaker),
        };
        let signatures =
            is_safe.then(|| it.sign(speaker.me, speaker.identity, speaker.now_ms))??;
        let number = it.number();
        Some(Body::Signatures { number, signatures })
    }

    /// Returns whether the pledge is on the disk.
    fn pledge(&mut self, it: &Candidate, speaker: &Speaker) -> bool {
        self.pledges.index = self.pledges.index.max(it.index());
        it.index() <= speaker.saved.index
    }
}
