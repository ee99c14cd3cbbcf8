//! The two replicas that hold her question, and her way back to them after a restart or an outage.
//!
//! Elsewhere she would have to upload it again, and a replica that had restarted would stay empty. She forgives
//! a broken connection, and never lateness or a wrong answer. While others can serve her, she goes back only
//! beside a sharing that works, so no liar gets a second turn at making a page late.

use lantern_protocol::RelayId;
use lantern_subscription::{KeyId, SignedKey};

use super::doubts::{Candidate, Doubts, Plan, Team};
use super::line::{Line, LineId, Lines};
use crate::reader::audits::Pair;
use crate::reader::backoff::Backoff;
use crate::reader::reading::Reading;
use crate::transport::Source;

/// For asking her present front whether it hears both again.
const LOOKS: Backoff = Backoff::new(0, 4000, 120_000);
/// They take about five minutes. The pair that serves her then becomes her home.
const MAX_LOOKS: u32 = 8;
/// With one question. A replica that keeps restarting costs her a few seconds each time.
const MAX_RETURNS: u8 = 4;

#[derive(Default)]
pub(super) struct Home {
    /// `None` until the question has been answered.
    pair: Option<Pair>,
    /// The first that has served her, unless she has since chosen to move.
    first: Option<Pair>,
    /// Theirs, when they last served her. A replica that restarts has another.
    keys: [Option<KeyId>; 2],
    /// While another pair serves her.
    away: Option<Away>,
    returns: u8,
    /// Its front has had another partner for her.
    has_had_stand_in: bool,
    /// Those that have had their chance since she was last served.
    tried: Vec<RelayId>,
    /// The one that she last dialled in an outage, and the count of her dials then.
    dialled: Option<(RelayId, u64)>,
    /// Whether another replica is to follow it at once, if it refuses.
    is_others_turn: bool,
}

struct Away {
    looks: Backoff,
    step: Step,
}

#[derive(PartialEq)]
enum Step {
    Waiting,
    AskingForKeys,
    Dialling,
}

impl Home {
    /// `line` has brought an answer of this pair.
    pub fn note_served(&mut self, reading: &mut Reading, pair: Pair, line: &Line) {
        self.first.get_or_insert(pair);
        let was_seeking = !std::mem::take(&mut self.tried).is_empty();
        let home = self.pair.filter(|home| {
            let has_hope = (self.away.as_ref()).is_none_or(|it| it.looks.tries() <= MAX_LOOKS);
            has_hope
                && self.returns < MAX_RETURNS
                && home.iter().all(|it| is_blameless(reading, *it))
        });
        if home.is_some_and(|home| home.iter().any(|it| !pair.contains(it))) {
            self.away.get_or_insert_with(|| Away::new(reading));
            return;
        }
        // Dials that her own upload crowded out are nobody's fault either.
        if was_seeking || self.pair.is_none() {
            (pair.into_iter()).for_each(|it| reading.order.pardon(Source::Relay(it)));
        }
        (self.pair, self.away) = (Some(pair), None);
        self.keys = pair.map(|it| line.key_of(it).map(SignedKey::id));
    }

    pub fn pair(&self) -> Option<Pair> {
        self.pair
    }

    pub fn note_stand_in(&mut self, front: RelayId) {
        self.has_had_stand_in |= self.pair.is_some_and(|it| it[0] == front);
    }

    /// Going back must not give a front a second go with an accomplice.
    pub fn allows_stand_in(&self) -> bool {
        self.returns == 0 || !self.has_had_stand_in
    }

    /// The next pair to serve her becomes her home.
    pub fn give_up(&mut self) {
        (self.pair, self.first, self.away) = (None, None, None);
    }

    /// Only then is another upload worth a more even load.
    pub fn has_left_for(&self, team: &Team) -> bool {
        self.first.is_some_and(|it| *team != Team::from(it))
    }

    /// While another pair serves her on `present`: a line on which her own can be asked again, now that it is back.
    pub fn way_back(
        &mut self,
        reading: &mut Reading,
        lines: &mut Lines,
        present: LineId,
    ) -> Option<(Plan, LineId)> {
        let (pair @ [front, partner], away) = (self.pair?, self.away.as_mut()?);
        if lines.crowd.lasts(reading) {
            return None;
        }
        let line = lines.open.get_mut(&present)?;
        if away.step == Step::Waiting {
            if reading.clock.has_come(away.looks.at_ms) {
                away.looks.note_try(reading);
                away.step = Step::AskingForKeys;
                line.ask_for_keys(reading.now_ms());
            }
            return None;
        } else if away.step == Step::AskingForKeys && line.awaits_keys() {
            return None;
        }
        let keys = pair.map(|it| line.key_of(it).map(SignedKey::id));
        let is_back = keys != self.keys && keys.iter().all(Option::is_some);
        let has_failed = away.step == Step::Dialling && !lines.has_line(front);
        away.step = Step::Waiting;
        // The next look must not wait for other news.
        reading.clock.has_come(away.looks.at_ms);
        if !is_back || has_failed || !pair.iter().all(|it| is_blameless(reading, *it)) {
            return None;
        }
        let Some(id) = lines.prepare(reading, front) else {
            away.step = Step::Dialling;
            return None;
        };
        lines.open[&id].key_of(partner)?;
        Some((plan(pair), id))
    }

    /// She takes that way, and so forgives both.
    pub fn note_return(&mut self, reading: &mut Reading, doubts: &mut Doubts) {
        self.returns += 1;
        for (place, relay) in self.pair.into_iter().flatten().enumerate() {
            reading.order.pardon(Source::Relay(relay));
            reading.order.put_at(Source::Relay(relay), place);
            doubts.forget_silence(relay);
        }
    }

    /// What takes the place of the `usual` front while replicas are out of reach, or have just been.
    pub fn plan_after_outage(
        &mut self,
        reading: &mut Reading,
        (lines, doubts): (&mut Lines, &Doubts),
        replicas: &[Candidate],
        usual: RelayId,
    ) -> Option<Plan> {
        let pair = self.pair?;
        (pair.iter().chain([&usual])).find(|it| lines.is_unreached(**it) || lines.is_back(**it))?;
        // The one that failed longer ago comes first.
        let holders = (replicas.iter()).filter(|it| pair.contains(&it.id) && !it.is_behind);
        let holders = Vec::from_iter(
            holders
                .map(|it| it.id)
                .filter(|it| is_blameless(reading, *it)),
        );
        let mut unused = Vec::new();
        for (relay, line) in (holders.iter()).filter_map(|it| Some((*it, lines.unused(*it)?))) {
            if line.connection.heard_ms > 0 && !self.tried.contains(&relay) {
                self.tried.push(relay);
            }
            unused
                .extend((!lines.is_slow(reading, relay)).then_some((line.keys.is_empty(), relay)));
        }
        let (lacks_keys, front) = match unused.into_iter().min() {
            Some(best) => best,
            None => (true, self.dial(reading, lines, &holders, usual)?),
        };
        let now_ms = reading.now_ms();
        let may_vouch = |it: &RelayId| lacks_keys || !doubts.is_barred(front, *it, now_ms);
        let partner = holders
            .into_iter()
            .find(|it| *it != front)
            .filter(may_vouch);
        (partner.map(|it| plan([front, it]))).or_else(|| doubts.plan_at(replicas, front, now_ms))
    }

    /// Dials a holder that a replica hears which is itself back. While none is, a holder is dialled before each
    /// other replica, and twice if it refuses, so that the first to answer is usually one that has her question.
    fn dial(
        &mut self,
        reading: &mut Reading,
        lines: &mut Lines,
        holders: &[RelayId],
        usual: RelayId,
    ) -> Option<RelayId> {
        let mut untried = holders.iter().copied();
        let is_untried = |it: &RelayId| !self.tried.contains(it) && lines.may_be_down(*it);
        let is_heard = |it: &RelayId| is_untried(it) && lines.is_heard_after_outage(*it);
        let holder = if let Some(holder) = untried.clone().find(is_heard) {
            self.tried.push(holder);
            lines.end_wait();
            holder
        } else if !lines.is_unreached(usual) || lines.has_line(usual) || holders.contains(&usual) {
            return None;
        } else if let Some((holder, _)) = self.dialled.filter(|it| it.1 == lines.dials()) {
            match (lines.has_line(holder), self.is_others_turn) {
                (true, _) => return None,
                // A refusal takes no time, so the other need not wait.
                (false, true) => {
                    lines.end_wait();
                    return None;
                }
                (false, false) => untried.find(is_untried)?,
            }
        } else {
            untried.find(is_untried)?
        };
        lines.prepare(reading, holder);
        lines.has_line(holder).then(|| {
            self.is_others_turn ^= true;
            self.dialled = Some((holder, lines.dials()));
            holder
        })
    }
}

impl Away {
    fn new(reading: &mut Reading) -> Self {
        let (mut looks, step) = (LOOKS, Step::Waiting);
        looks.note_try(reading);
        Self { looks, step }
    }
}

fn plan(pair @ [front, _]: Pair) -> Plan {
    Plan {
        front: Some(front),
        team: pair.into(),
        at_ms: 0,
    }
}

/// It must also still be one of her replicas.
fn is_blameless(reading: &Reading, relay: RelayId) -> bool {
    reading.replicas().contains(&Source::Relay(relay))
        && !reading.order.is_to_blame(Source::Relay(relay))
        && reading.audits.strikes(relay, reading.federation_ms()) == 0
}
