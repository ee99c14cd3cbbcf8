//! Three of a subscriber's four replicas, her front among them, try to tell her channels or her alert.
//!
//! The phone's code and six replicas' run on one simulated clock. Each trial is played twice with the
//! same coins, so all that the colluders note must be equal line for line, and no noise can hide a leak.

mod colluders;
pub mod everyone;
mod network;
mod town;

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Result, ensure};
use lantern_judge::record::{Lookalikes, Record};
use lantern_phone::{Event, Pool, Reads, SimulatedPhone};
use lantern_protocol::PageNumber;

pub use colluders::Setting;
use colluders::{Attack, Colluders};
use network::Wire;
use town::{DROPPED, Life, Town};

const STEP_MS: u64 = 100;
const PAGES: u64 = 6;
const SEEDS: u64 = 4;
const QUIET: Life = Life {
    member: 0,
    organizer: 1,
    is_alerted: false,
};
const OTHERS: [(&str, Life); 3] = [
    (
        "another organizer",
        Life {
            organizer: DROPPED,
            ..QUIET
        },
    ),
    ("another channel", Life { member: 1, ..QUIET }),
    (
        "an alert against silence",
        Life {
            is_alerted: true,
            ..QUIET
        },
    ),
];

pub fn run(seed: u64, setting: Setting) -> Result<Record> {
    let mut record = Record::default();
    for seed in (0..SEEDS).map(|nth| seed * SEEDS + nth) {
        for attack in [Attack::Watch, Attack::Mark, Attack::Column, Attack::Steer] {
            let quiet = trial(seed, (setting, attack), QUIET)?;
            for (name, life) in OTHERS {
                record.lookalikes.push(Lookalikes {
                    name: format!("{name}, attack {attack:?}, seed {seed}"),
                    notes: [quiet.clone(), trial(seed, (setting, attack), life)?],
                });
            }
        }
    }
    Ok(record)
}

fn trial(seed: u64, (setting, attack): (Setting, Attack), life: Life) -> Result<Vec<String>> {
    let town = Town::new(seed, life)?;
    let (directories, member) = (town.directories(), town.victim());
    let shared = Rc::new(RefCell::new(Colluders::new(town, setting, attack)));
    let now_ms = || shared.borrow().town.relays.unix_ms();
    let mut phone = SimulatedPhone::new(
        directories,
        member,
        Some(PageNumber(0)),
        Pool::shared(),
        now_ms(),
    );
    phone.trust_clock(now_ms());
    phone.go_online(
        Reads::Stream,
        Box::new(Wire(shared.clone())),
        seed,
        now_ms(),
    );
    let (gap_ms, mut events) = (
        phone.directories().latest().settings.page_gap_ms(),
        Vec::new(),
    );
    for _ in 0..PAGES {
        shared.borrow_mut().town.publish()?;
        for _ in 0..gap_ms / STEP_MS {
            phone.step(now_ms(), &mut events)?;
            shared.borrow_mut().town.relays.leap(STEP_MS);
        }
    }
    let alerts = events
        .iter()
        .filter(|it| matches!(it, Event::Shown(_)))
        .count();
    ensure!(
        alerts == 1 + usize::from(life.is_alerted),
        "under {attack:?} with seed {seed} the phone showed {alerts} alerts"
    );
    shared.borrow_mut().finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_gets_her_alerts_although_three_replicas_alter_answers() {
        for seed in [2, 5, 12] {
            run(seed, Setting::Three).unwrap();
        }
    }

    #[test]
    fn she_gets_them_from_the_two_honest_fronts_that_four_leave() {
        run(20_270_110, Setting::Four).unwrap();
    }
}
