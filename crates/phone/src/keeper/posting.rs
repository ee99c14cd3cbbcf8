//! The keeper's part in posting codes.

use lantern_notification::MemberCode;
use lantern_protocol::{OrganizerId, RelayEntry};
use rand::CryptoRng;

use super::enrolment::EnrolmentState;
use super::member::{Left, Member};
use super::state::State;
use crate::clock::Moment;
use crate::error::Error;
use crate::postbag::{Attempt, Posting};

impl State {
    /// A [spare](super::spares) enrolment is only put aside, and has no code.
    pub fn leave(&mut self, organizer: OrganizerId, only: Option<u32>) -> Result<Vec<Left>, Error> {
        if let Some(number) = only.filter(|it| self.renewed_by(organizer, *it).is_some()) {
            self.spares.insert(number);
            return Ok(Vec::new());
        }
        let before = replies(&self.member);
        let left = self.member.leave(organizer, only)?;
        // A reply that was posted later, with no leave code after it, would enrol her again.
        if self.postbag.is_by_hand() {
            let kept = replies(&self.member);
            for reply in before.iter().filter(|it| !kept.contains(it)) {
                self.postbag.withdraw(reply);
            }
        }
        for code in left.iter().flat_map(|it| it.code.parse()) {
            self.postbag.add(organizer, MemberCode::Leave(code), None);
        }
        Ok(left)
    }

    /// Those that she is still told to give to their organizers.
    pub fn post_carried_codes(&mut self) {
        let member = &self.member;
        let replies = (member.enrolments.iter()).filter_map(|it| {
            Some((
                it.organizer,
                MemberCode::Reply(it.answer.as_ref()?.1.clone()),
            ))
        });
        let postings = self.postings();
        let unposted =
            (member.leavers()).filter(|left| postings.iter().all(|it| it.code != left.code));
        let leaves = unposted
            .filter_map(|it| Some((it.organizer, MemberCode::Leave(it.code.parse().ok()?))));
        for (organizer, code) in replies.chain(leaves).filter(|it| is_open(member, &it.1)) {
            self.postbag.add(organizer, code, None);
        }
    }

    pub fn postings(&self) -> Vec<Posting> {
        self.postbag.postings(|code| is_open(&self.member, code))
    }

    pub fn begin_posting(
        &mut self,
        is_reachable: impl Fn(&RelayEntry) -> bool,
        now: Moment,
        rng: &mut impl CryptoRng,
    ) -> Vec<Attempt> {
        let now_ms = self.posting_time_ms(now);
        let is_open = |code: &MemberCode| is_open(&self.member, code);
        let attempts = self
            .postbag
            .begin(&self.directories, is_reachable, is_open, now_ms, rng);
        self.unsaved |= !attempts.is_empty();
        attempts
    }

    /// A clock that is behind the pages is wrong.
    fn posting_time_ms(&self, now: Moment) -> u64 {
        let time_ms = self.time_ms(now);
        let page_ms = self.as_of_ms().filter(|it| *it > time_ms);
        page_ms.map_or(time_ms, |it| it + now.at_least_since(self.progress.moved))
    }

    pub fn finish_posting(&mut self, attempts: impl IntoIterator<Item = Attempt>, now: Moment) {
        for attempt in attempts {
            if let Some((dated_ms, age_ms)) = attempt.dated_ms.zip(now.since(self.record.created)) {
                let created_ms = dated_ms.saturating_sub(age_ms);
                self.record.created_by_relays_ms.get_or_insert(created_ms);
            }
            self.postbag.finish(attempt, self.posting_time_ms(now));
            self.unsaved = true;
        }
    }
}

fn replies(member: &Member) -> Vec<MemberCode> {
    let answers = member.enrolments.iter().filter_map(|it| it.answer.as_ref());
    answers.map(|it| MemberCode::Reply(it.1.clone())).collect()
}

/// True of leave codes, and of replies that no organizer has been heard to accept.
fn is_open(member: &Member, code: &MemberCode) -> bool {
    match code {
        MemberCode::Leave(_) => true,
        MemberCode::Reply(reply) => member.enrolments.iter().any(|it| {
            it.answer.as_ref().is_some_and(|answer| answer.1 == *reply)
                && member.people.state(it.number) == EnrolmentState::Waiting
        }),
    }
}
