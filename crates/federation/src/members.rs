//! Whose phones a version would stop until they have answered.
//!
//! Nobody but a phone knows what its member has agreed to. So this follows all the terms that some
//! member may hold, and judges them as a phone does.

use std::collections::BTreeSet;

use lantern_protocol::{Directory, PaceFor, Round, Shard};
use lantern_subscription::ReadingTerms;

use crate::timeline::Timeline;

pub(crate) struct Members {
    pace_for: PaceFor,
    agreed: BTreeSet<(Shard, ReadingTerms)>,
}

/// Those whom a version asks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Asked {
    /// The pace changes.
    All,
    /// They agreed to far less data.
    AboutData(Shard, ReadingTerms),
    AboutColluders(Shard, ReadingTerms),
}

impl Members {
    /// Those who have joined or answered under any version up to this round.
    pub fn at(timeline: &Timeline, round: Round) -> Self {
        let mut members = Self {
            pace_for: PaceFor::Whole,
            agreed: BTreeSet::new(),
        };
        let until = timeline.at(round).activation;
        let versions = timeline.effective().into_iter();
        (versions.take_while(|it| it.activation <= until)).for_each(|it| members.agree_to(it));
        members
    }

    /// Those whom it asks answer, and others join. The rest keep the terms that they had.
    pub fn agree_to(&mut self, version: &Directory) {
        let offered = |shard| ReadingTerms::of(version, version, shard);
        self.pace_for = version.settings.pace_for;
        (self.agreed).retain(|(shard, terms)| offered(*shard).is_some_and(|it| terms.cover(it)));
        let shards = version.settings.all_shards();
        (self.agreed).extend(shards.filter_map(|it| Some((it, offered(it)?))));
    }

    pub fn asked_by(&self, next: &Directory) -> BTreeSet<Asked> {
        if next.settings.pace_for != self.pace_for {
            return [Asked::All].into();
        }
        let asked = |&(shard, agreed): &(Shard, ReadingTerms)| {
            let offered = ReadingTerms::of(next, next, shard).filter(|it| !agreed.cover(*it))?;
            Some(match agreed.cover(offered.trusting_nobody()) {
                true => Asked::AboutColluders(shard, agreed),
                false => Asked::AboutData(shard, agreed),
            })
        };
        self.agreed.iter().filter_map(asked).collect()
    }
}

impl Asked {
    /// A shard may have to shrink at once, since its relays may be gone. All else can wait.
    pub fn can_wait(&self) -> bool {
        !matches!(self, Self::AboutColluders(..))
    }
}

/// Those whom `after` asks in each round from `from` on, and whom `before` would not have asked by then.
pub(crate) fn newly_asked(before: &Timeline, after: &Timeline, from: Round) -> Vec<(Round, Asked)> {
    let (mut members, mut asked) = (Members::at(before, from), Vec::new());
    for round in after.moments(from) {
        let [announced, next] = [before, after].map(|it| members.asked_by(it.at(round)));
        asked.extend(next.difference(&announced).map(|it| (round, *it)));
        members.agree_to(after.at(round));
    }
    asked
}
