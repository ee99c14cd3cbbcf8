//! Which alerts go express.
//!
//! Express alerts pass her own large ones. That helps only if a surge of small sends does not go
//! express too. See journal/express.md.

use std::collections::HashMap;

use lantern_notification::Kind;

use super::alert::Draft;
use super::stored::Stored;

const MAX_EXPRESS_RECIPIENTS: u64 = 10;
const MINUTE_MS: u64 = 60_000;
/// Someone who writes each alert herself takes at least this long, and a program does not.
const WRITING_MS: u64 = 10_000;

/// What alerts of one kind may take when they are not urgent.
struct Quota {
    /// Of the allowance, so that they leave room for those that matter more.
    quarters: u64,
    /// How many may come in quick succession before they count as a mailing.
    run: u64,
}

fn quota(kind: Kind) -> Quota {
    let (quarters, run) = match kind {
        Kind::Vote => (1, 3),
        Kind::Safety => (2, 3),
        Kind::Eviction => (3, 10),
    };
    Quota { quarters, run }
}

/// For each of the drafts that were handed in together, whether its kind is too many for a run.
pub fn mailings(drafts: &[Draft]) -> Vec<bool> {
    let mut counts = HashMap::<Kind, u64>::new();
    for draft in drafts.iter().filter(|draft| !draft.urgent) {
        *counts.entry(draft.own_kind()).or_default() += 1;
    }
    let is_mailing =
        |draft: &Draft| !draft.urgent && counts[&draft.own_kind()] > quota(draft.own_kind()).run;
    drafts.iter().map(is_mailing).collect()
}

/// The organizer's allowance of express notifications, as a token bucket one minute deep.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    /// In notifications times milliseconds, of which the rate frees `per_minute` each millisecond.
    used: u64,
    at_ms: u64,
    /// For each kind, when its latest run would have been written by hand.
    written_ms: [u64; 3],
}

impl Allowance {
    pub fn take(&mut self, alert: &Stored, per_minute: u32, now_ms: u64) -> bool {
        let routine = Some(alert.kind).filter(|_| !alert.urgent);
        self.grant(alert.recipients().len(), routine, per_minute.into(), now_ms)
    }

    /// `routine` is the kind of an alert that is not urgent.
    fn grant(&mut self, people: u64, routine: Option<Kind>, per_minute: u64, now_ms: u64) -> bool {
        if people > MAX_EXPRESS_RECIPIENTS || routine.is_some_and(|it| self.overruns(it, now_ms)) {
            return false;
        }
        let freed = now_ms.saturating_sub(self.at_ms).saturating_mul(per_minute);
        self.used = self.used.saturating_sub(freed);
        self.at_ms = now_ms;
        let room = (per_minute * routine.map_or(4, |kind| quota(kind).quarters)).div_ceil(4);
        let wanted = self.used + people * MINUTE_MS;
        let granted = wanted <= room * MINUTE_MS;
        if granted {
            self.used = wanted;
        }
        granted
    }

    /// An alert that overruns counts too, so that a mailing gets nothing more until it pauses.
    fn overruns(&mut self, kind: Kind, now_ms: u64) -> bool {
        let limit_ms = now_ms + quota(kind).run * WRITING_MS;
        let written_ms = &mut self.written_ms[kind as usize];
        let wanted_ms = now_ms.max(*written_ms) + WRITING_MS;
        *written_ms = wanted_ms.min(limit_ms);
        wanted_ms > limit_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of `alerts` are granted, each to `people`.
    fn granted(
        it: &mut Allowance,
        alerts: usize,
        people: u64,
        kind: Option<Kind>,
        ms: u64,
    ) -> usize {
        (0..alerts)
            .filter(|_| it.grant(people, kind, 60, ms))
            .count()
    }

    #[test]
    fn urgent_alerts_keep_to_the_rate() {
        let allowance = &mut Allowance::default();
        assert_eq!(granted(allowance, 1000, 1, None, 0), 60);
        assert_eq!(granted(allowance, 1000, 1, None, 10_000), 10);
        assert_eq!(granted(allowance, 1000, 1, None, 1_000_000), 60);
    }

    #[test]
    fn each_kind_leaves_room_for_those_that_matter_more() {
        let allowance = &mut Allowance::default();
        let kinds = [
            Some(Kind::Vote),
            Some(Kind::Safety),
            Some(Kind::Eviction),
            None,
        ];
        assert_eq!(
            kinds.map(|kind| granted(allowance, 1000, 5, kind, 0)),
            [3; 4]
        );
    }

    #[test]
    fn a_mailing_gets_nothing_after_its_start_and_holds_up_no_other_kind() {
        let allowance = &mut Allowance::default();
        let mut each_second =
            |second: u64| granted(allowance, 1, 1, Some(Kind::Safety), second * 1000);
        assert_eq!((0..600).map(&mut each_second).sum::<usize>(), 3);
        assert_eq!(granted(allowance, 1, 10, Some(Kind::Eviction), 600_000), 1);
        assert_eq!(granted(allowance, 2, 1, Some(Kind::Safety), 610_000), 1);
    }

    #[test]
    fn alerts_written_by_hand_all_go() {
        let allowance = &mut Allowance::default();
        assert!((0..100).all(|nth| allowance.grant(10, Some(Kind::Safety), 60, nth * WRITING_MS)));
    }

    #[test]
    fn an_alert_to_many_is_never_express() {
        assert!(!Allowance::default().grant(MAX_EXPRESS_RECIPIENTS + 1, None, 600, 0));
    }
}
