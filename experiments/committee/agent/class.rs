//! The order in which all organizers' columns go while pages are full.
//!
//! Express columns go first and keys last. The others rise with their alert's age, so that none
//! starves, and with how many people they reach, so that half-empty ones come after the crowd. Own
//! records that follow a cohort's start far behind. journal/order-of-service.md has the measurements.

use lantern_committee::Class;
use lantern_notification::{PackedColumn, Priority, Role};
use lantern_protocol::feed::SPAN_PAGES;

/// A column gains this many classes each time that its age, plus `AGE_KNEE_S`, doubles.
const AGE_CLASSES: f32 = 3.0;
const AGE_KNEE_S: f32 = 20.0;
/// An urgent alert counts as this much older, which passes a citywide alert at any point.
const URGENT_HEAD_START_S: f32 = 120.0;
/// A column gains a class each time that its worth doubles, within these bounds. A higher top would
/// not shorten the slowest waits, and would put small organizers further behind.
const WORTH: (f32, f32) = (0.25, 4.0);
/// Where a fresh column for one person starts, in classes from the back.
const SHOW_START: f32 = 2.0;
const FOLLOW_START: f32 = -6.0;
/// The rest of an alert that has begun gains this much, so that its records come soon after their text.
/// That takes it no further than just behind a fresh urgent alert.
const BEGUN_CLASSES: f32 = 2.0;
const BEGUN_MOST: f32 = 9.0;
/// It goes that far for the last two pages that are near enough to its first.
const PRESSING_PAGES: u64 = SPAN_PAGES - 1;
/// Urgent alerts soon all have the highest gain, so the rest of one that has begun has a class to itself.
const BEGUN_URGENT: Class = Class::new(1);
/// To free that class, this gain shares the one behind it.
const MERGED_GAIN: u8 = 11;

/// All that a column's class depends on, apart from the time.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub role: Role,
    priority: Priority,
    worth: f32,
    pub since_ms: u64,
}

impl Claim {
    pub fn of(packed: &PackedColumn) -> Self {
        Self {
            role: packed.role,
            priority: packed.priority,
            worth: packed.worth,
            since_ms: packed.since_ms,
        }
    }

    /// For the offer at `offer_ms`. The last `begun_pages` pages go back to its alerts' first column.
    pub fn class(self, offer_ms: u64, begun_pages: u64) -> Class {
        let start = match (self.role, self.priority) {
            (Role::Key, _) => return Class::LAST,
            (Role::Mark, _) | (Role::Show, Priority::Express) => return Class::FIRST,
            (Role::Show, Priority::Urgent) if begun_pages > 0 => return BEGUN_URGENT,
            (Role::Show, _) => SHOW_START,
            (Role::Follow, _) => FOLLOW_START,
        };
        let gained = start + self.age_classes(offer_ms) + self.worth.clamp(WORTH.0, WORTH.1).log2();
        from_back(gained.max(match (self.role, begun_pages) {
            (Role::Follow | Role::Key, _) | (_, 0) => gained,
            (_, ..PRESSING_PAGES) => (gained + BEGUN_CLASSES).min(BEGUN_MOST),
            _ => BEGUN_MOST,
        }))
    }

    /// For a column that may prove needless, which should take only room that no other like it wants.
    /// If it shows an alert, it goes just ahead of following records of its age.
    pub fn spare_class(self, offer_ms: u64) -> Class {
        let following = FOLLOW_START + self.age_classes(offer_ms) + WORTH.1.log2();
        match self.role {
            Role::Mark | Role::Show => from_back(following.max(0.0) + 1.0),
            Role::Follow | Role::Key => Class::LAST,
        }
    }

    fn age_classes(self, offer_ms: u64) -> f32 {
        let waited_s = offer_ms.saturating_sub(self.since_ms) as f32 / 1000.0;
        let age_s = waited_s + f32::from(self.priority != Priority::Bulk) * URGENT_HEAD_START_S;
        AGE_CLASSES * (1.0 + age_s / AGE_KNEE_S).log2()
    }
}

fn from_back(gained: f32) -> Class {
    let back = Class::LAST.number() - 1;
    let gained = (gained as u8).min(back - 1);
    Class::new(back - gained + u8::from(gained >= MERGED_GAIN))
}

#[cfg(test)]
mod tests {
    use super::Priority::{Bulk, Express, Urgent};
    use super::Role::{Follow, Key, Show};
    use super::*;

    fn class(role: Role, priority: Priority, worth: f32, waited_s: u64) -> Class {
        Claim {
            role,
            priority,
            worth,
            since_ms: 0,
        }
        .class(waited_s * 1000, 0)
    }

    #[test]
    fn older_fuller_and_urgent_columns_go_first() {
        let usual = class(Show, Bulk, 1.0, 10);
        assert!(class(Show, Bulk, 1.0, 20) < usual && class(Show, Bulk, 2.0, 10) < usual);
        assert!(class(Show, Urgent, 1.0, 0) < class(Show, Bulk, 9.0, 50));
    }

    #[test]
    fn an_alert_that_has_begun_passes_its_like_but_no_urgent_one() {
        let claim = Claim {
            role: Show,
            priority: Bulk,
            worth: 9.0,
            since_ms: 0,
        };
        assert!(claim.class(10_000, 1) < claim.class(10_000, 0));
        assert!(class(Show, Urgent, 1.0, 0) < claim.class(50_000, 1));
        let lone = Claim {
            worth: 1.0,
            ..claim
        };
        assert!(lone.class(10_000, PRESSING_PAGES) < claim.class(10_000, 1));
        assert!(class(Show, Urgent, 1.0, 0) < lone.class(50_000, PRESSING_PAGES));
    }

    #[test]
    fn an_urgent_alert_that_has_begun_passes_all_but_express_ones() {
        let claim = Claim {
            role: Show,
            priority: Urgent,
            worth: 1.0,
            since_ms: 0,
        };
        assert!(claim.class(0, 1) < class(Show, Urgent, 1000.0, 9000));
        assert!(class(Show, Express, 1.0, 0) < claim.class(0, 1));
    }

    #[test]
    fn following_records_wait_for_texts_of_their_age_but_do_not_starve() {
        for waited_s in 0..200 {
            assert!(class(Show, Bulk, 1.0, waited_s) < class(Follow, Bulk, 9.0, waited_s));
        }
        assert!(class(Follow, Bulk, 1.0, 240) < class(Show, Bulk, 9.0, 0));
    }

    #[test]
    fn a_spare_column_goes_between_the_texts_and_the_following_records_of_its_age() {
        let claim = Claim {
            role: Show,
            priority: Bulk,
            worth: 9.0,
            since_ms: 0,
        };
        for waited_s in 0..200 {
            let spare = claim.spare_class(waited_s * 1000);
            assert!(class(Show, Bulk, 1.0, waited_s) < spare);
            assert!(spare < class(Follow, Bulk, 9.0, waited_s));
        }
    }

    #[test]
    fn express_columns_are_alone_in_front_and_keys_alone_at_the_back() {
        assert_eq!(
            class(Show, Bulk, 1.0, 240),
            class(Show, Urgent, 1000.0, 9000)
        );
        assert!(class(Show, Express, 1.0, 0) < class(Show, Urgent, 1000.0, 9000));
        assert!(class(Follow, Bulk, 0.0, 0) < class(Key, Bulk, 0.0, 9000));
    }
}
