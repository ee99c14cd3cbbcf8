//! All six replicas and an organizer try to tell the channels or the alert of a phone that reads encrypted.
//!
//! They open her seeds, so they can vouch for any answer. Each trial is played again with the same coins and
//! another life, and all that they note must be equal line for line. Only her questions' bytes differ.

mod cartel;
mod questions;

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Result, ensure};
use lantern_judge::record::{Lookalikes, Record};
use lantern_phone::{Choice, Event, Pool, Reads, SimulatedPhone};
use lantern_protocol::{OrganizerId, PageNumber};

use super::STEP_MS;
use super::network::{Watchers, Wire};
use super::town::{ALERTS_PAGE, DROPPED, Life, THEIRS, Town};
use cartel::{Attack, Cartel};

const SEEDS: u64 = 2;
const PAGES: usize = 12;
/// She is offline for these, so she asks again and gets a run of several.
const AWAY: std::ops::Range<usize> = 5..10;
/// A phone audits one page in a thousand, so it misses all of these once in 500 million trials.
const MOST_PAGES: usize = 20_000;
/// Through the thousand pages before an audit, the clock moves in longer steps.
const ROUTINE_STEP_MS: u64 = 1000;
/// In these she must read again all that a lying pair vouched for.
const PAGES_AFTER_AUDIT: usize = 30;
/// The cartel aims at this life's channel.
const AIMED_AT: Life = Life {
    member: 0,
    organizer: 1,
    is_alerted: true,
};
const OTHERS: [(&str, Life); 3] = [
    (
        "another channel",
        Life {
            member: 1,
            ..AIMED_AT
        },
    ),
    (
        "another organizer",
        Life {
            organizer: DROPPED,
            is_alerted: false,
            ..AIMED_AT
        },
    ),
    (
        "silence against an alert",
        Life {
            is_alerted: false,
            ..AIMED_AT
        },
    ),
];

/// What a control plants in the phone. The product has no switch for either, so they are played around it.
#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    /// It expects her alert, and connects again when the row that it decrypts has none.
    Reacts,
    /// Its second slot is under the first one's secret.
    Reuses,
}

pub fn run(seed: u64, flaw: Option<Flaw>) -> Result<Record> {
    let mut record = Record::default();
    let seeds = (0..SEEDS).map(|nth| seed * SEEDS + nth);
    let short = seeds.flat_map(|seed| Attack::SHORT.map(|it| (seed, it, &OTHERS[..])));
    let long = flaw
        .is_none()
        .then_some((seed, Attack::UntilAudited, &OTHERS[..1]));
    for (seed, attack, others) in short.chain(long) {
        let aimed_at = trial(seed, (attack, flaw), AIMED_AT)?;
        for (name, life) in others {
            record.lookalikes.push(Lookalikes {
                name: format!("{name}, attack {attack:?}, seed {seed}"),
                notes: [aimed_at.clone(), trial(seed, (attack, flaw), *life)?],
            });
        }
    }
    Ok(record)
}

fn trial(seed: u64, (attack, flaw): (Attack, Option<Flaw>), life: Life) -> Result<Vec<String>> {
    let town = Town::new(seed, life)?;
    let (directories, member) = (town.directories(), town.victim());
    let gap_ms = town.directory.settings.page_gap_ms();
    let cartel = Rc::new(RefCell::new(Cartel::new(town, attack, AIMED_AT)?));
    let now_ms = || cartel.borrow().town.relays.unix_ms();
    let first = Some(PageNumber(0));
    let mut phone = SimulatedPhone::new(directories, member, first, Pool::shared(), now_ms());
    phone.trust_clock(now_ms());
    phone.agree(Choice::EncryptedReads)?;
    let connect = |phone: &mut SimulatedPhone, page: usize| {
        let coins = seed * PAGES as u64 + page as u64;
        phone.go_online(
            Reads::Stream,
            Box::new(Wire(cartel.clone())),
            coins,
            now_ms(),
        )
    };
    let (mut events, mut end) = (Vec::new(), PAGES);
    for page in 0..MOST_PAGES {
        let misses_hers = life.is_alerted && shown(&events, life.organizer) == 0;
        let reacts = flaw == Some(Flaw::Reacts) && page == ALERTS_PAGE + 1 && misses_hers;
        let goes_away = attack != Attack::UntilAudited;
        if goes_away && page == AWAY.start {
            phone.go_offline();
        } else if page == 0 || (goes_away && page == AWAY.end) || reacts {
            connect(&mut phone, page);
        }
        cartel.borrow_mut().town.publish()?;
        let is_routine = page > ALERTS_PAGE && cartel.borrow().awaits_audit();
        let step_ms = if is_routine { ROUTINE_STEP_MS } else { STEP_MS };
        for _ in 0..gap_ms / step_ms {
            phone.step(now_ms(), &mut events)?;
            cartel.borrow_mut().town.relays.leap(step_ms);
        }
        events.retain(|it| matches!(it, Event::Shown(_)));
        if cartel.borrow().awaits_audit() {
            end = page + PAGES_AFTER_AUDIT;
        } else if page + 1 >= end {
            break;
        }
    }
    let (hers, theirs) = (shown(&events, life.organizer), shown(&events, THEIRS));
    let mut cartel = cartel.borrow_mut();
    // Their organizer can ask her.
    cartel.note(format!("she was shown {theirs} of our alerts"));
    ensure!(
        !cartel.is_survived() || (hers, theirs) == (life.is_alerted.into(), 1),
        "under {attack:?} with seed {seed} the phone showed {hers} and {theirs} alerts"
    );
    cartel.finish(flaw == Some(Flaw::Reuses))
}

fn shown(events: &[Event], organizer: usize) -> usize {
    let from = OrganizerId(organizer as u32);
    let is_hers = |it: &&Event| matches!(it, Event::Shown(it) if it.alert.organizer == from);
    events.iter().filter(is_hers).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_alike(attack: Attack, flaw: Option<Flaw>) -> bool {
        let [one, other] = [AIMED_AT, OTHERS[0].1].map(|it| trial(1, (attack, flaw), it).unwrap());
        one == other
    }

    #[test]
    fn no_attack_tells_two_channels_apart() {
        for attack in Attack::SHORT {
            assert!(is_alike(attack, None), "{attack:?}");
        }
    }

    #[test]
    fn a_phone_that_reacts_gives_itself_away_only_once_its_row_is_spoiled() {
        assert!(is_alike(Attack::Watch, Some(Flaw::Reacts)));
        assert!(!is_alike(Attack::Column, Some(Flaw::Reacts)));
    }

    #[test]
    fn a_secret_that_is_used_twice_gives_her_channels_away() {
        assert!(!is_alike(Attack::Watch, Some(Flaw::Reuses)));
    }
}
