//! Changes of pace and of layout in her life, and what must be true of every command beside them.

use std::collections::BTreeSet;

use lantern_federation::bridge::is_bridge;
use lantern_federation::change::{Reads, Tuning};
use lantern_federation::{Amendment, Change, Doubt, Remark};
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Directories, Directory, PaceFor, Round};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::administrator::Administrator;
use crate::rules::{Verdict, require};

pub const HOUR_S: u64 = 3600;
const WEEK_S: u64 = 7 * 24 * HOUR_S;

pub fn act(life: &mut Administrator) -> Verdict {
    let held = life.folder().directories().unwrap();
    let (rng, mut tuning) = (&mut life.rng, Tuning::default());
    let change = match rng.random_range(0..10) {
        0..4 => {
            tuning.pacing.pace_for = [Reads::Light, Reads::Light, Reads::Whole]
                .choose(rng)
                .copied();
            if rng.random_ratio(4, 5) {
                tuning.epsilon = Some(0.0);
            }
            tuning.retention_days = Some(7);
            Change::Set(tuning)
        }
        4 => {
            tuning.pacing.page_seconds = [2.0, 3.0, 12.0].choose(rng).copied();
            Change::Set(tuning)
        }
        5..7 => {
            let key = life.devices.choose(rng).unwrap();
            let Some(her) = held.latest().organizer_with_key(&key.public_key()) else {
                return Ok(());
            };
            let (name, roster) = (her.name.clone(), rng.random_range(0..9000));
            Change::ResizeOrganizer(her.id, Request::new(Role::Organizer { name, roster }, key))
        }
        // Until just before the next plan, where an urgent change could most easily disturb it, or after.
        _ => {
            let (early_s, now_ms) = (*[0, 5, 30, 600].choose(rng).unwrap(), life.cluster().now_ms);
            let plan = held.current_and_coming(now_ms).nth(1);
            let then_ms = plan.map_or(now_ms, |it| it.settings.round_start_ms(it.activation));
            life.wait(((then_ms - now_ms) / 1000 + 1).saturating_sub(early_s));
            return Ok(());
        }
    };
    let delay_s = *[None, None, Some(60), Some(86_400)].choose(rng).unwrap();
    match life.sign(change, delay_s, false)? && life.rng.random_ratio(4, 5) {
        true => life.publish(),
        false => Ok(()),
    }
}

/// Judges the versions that were signed only so that phones look for new ones. Returns the next.
pub fn heralded<'a>(
    amendment: &Amendment,
    now: Round,
    before: &Directories,
    after: &'a Directories,
) -> Result<&'a Directory, String> {
    let new = after.iter().skip(before.iter().len());
    let new = Vec::from_iter(new.filter(|it| !is_bridge(after, it.version)));
    let (heralds, changes) = new.split_at(amendment.heralds.len());
    let last = heralds.last().copied().unwrap_or(before.latest());
    let versions = after.iter().take(last.version as usize);
    let heralded = Directories::from_versions(versions.cloned().map(Ok)).unwrap();
    let until = amendment.versions[0].activation;
    for round in moments(now, &heralded)
        .into_iter()
        .filter(|it| *it <= until)
    {
        let [was, is] = [before, &heralded].map(|it| {
            before
                .latest()
                .successor_with(it.at(round).taking_effect(round))
        });
        require(was == is, "starting a notice changes something")?;
    }
    Ok(changes[0])
}

/// The time that stands for `asked_ms`, when an organizer waits for a layout.
pub fn with_next_layout(asked_ms: u64, before: &Directories) -> u64 {
    let round_after = |ms| before.latest().settings.round_at(ms).next();
    let asked = round_after(asked_ms);
    let settings = &before.at(asked).settings;
    let gap = round_after(asked_ms + 600_000 + 4000 * u64::from(settings.pace)).0 - asked.0;
    let is_start = |it: &Round| before.at(*it).layout != before.at(Round(it.0 - 1)).layout;
    let starts = BTreeSet::from_iter(moments(Round(1), before).into_iter().filter(is_start));
    let planned = starts.range(asked..=Round(asked.0 + gap)).next().copied();
    let spaced = starts
        .range(..asked)
        .next_back()
        .map(|it| Round(it.0 + gap));
    let round = planned.or(spaced).unwrap_or(asked).max(asked);
    settings.round_start_ms(Round(round.0 - 1))
}

/// Judges the versions that one command has signed in round `now`.
pub fn signed(
    change: &Change,
    amendment: &Amendment,
    now: Round,
    before: &Directories,
    after: &Directories,
) -> Verdict {
    noticed(&amendment.doubts, 1, now, before, after)?;
    let is_asked = (amendment.doubts.iter()).any(|it| matches!(it, Doubt::FewerColluders { .. }));
    for round in moments(now, after) {
        let (was, is) = (before.at(round), after.at(round));
        match change {
            Change::Withdraw(_) => {}
            Change::Set(tuning) if tuning.pacing.is_given() => {}
            Change::Recover(_) => {
                let is_told = amendment
                    .remarks
                    .contains(&Remark::PlanDropped(was.version));
                let stays = pace(is) == pace(before.at(now));
                require(
                    stays && (is_told || pace(is) == pace(was)) || colluders(is) < 2,
                    "a recovery changes the pace, or drops a plan unsaid",
                )?
            }
            Change::AddOrganizers(_) | Change::ResizeOrganizer(..) => {
                require(pace(was) == pace(is), "a roster changes the pace")?
            }
            Change::ReplaceOrganizer(id, _)
                if before.iter().any(|it| it.channels(*id) == Some(0)) =>
            {
                require(pace(was) == pace(is), "a device changes the pace")?
            }
            _ => require(
                (pace(was), &was.layout) == (pace(is), &is.layout),
                "another change moves or drops a pace or a layout",
            )?,
        }
        if is.layout.is_some() {
            require(
                colluders(is) >= 2,
                "one cooperative could read subscriptions",
            )?;
            let holds = is_asked || was.layout.is_none() || colluders(is) >= colluders(was);
            require(holds, "fewer relays could collude, unasked")?;
        }
    }
    let last = after.at(Round(u64::MAX));
    let all_have_one = (last.organizers.iter()).all(|it| last.channels(it.id) != Some(0));
    require(all_have_one, "an organizer never gets a channel")?;
    let is_sudden =
        (amendment.doubts.iter()).any(|it| matches!(it, Doubt::SuddenPace | Doubt::SuddenLayout));
    let is_urgent = matches!(
        change,
        Change::Revoke(_) | Change::ReplaceOrganizer(..) | Change::Repair(..) | Change::Recover(_)
    );
    require(
        !(is_urgent && is_sudden) || colluders(last) < 2,
        "an urgent change asks to cut a notice short",
    )
}

/// Unless she was `asked`, what `after` newly announces has its notice, divided by `part`.
pub fn noticed(
    asked: &[Doubt],
    part: u64,
    now: Round,
    before: &Directories,
    after: &Directories,
) -> Verdict {
    let mut last = before.at(now);
    for round in moments(now, after) {
        let (was, is) = (before.at(round), after.at(round));
        let notice_s = (round.0 - now.0) * u64::from(is.settings.round_ms) / 1000 * part;
        if [last, was]
            .iter()
            .all(|it| pace(it).0 != pace(is).0 || pace(it).1 > 2 * pace(is).1)
        {
            require(
                notice_s >= WEEK_S || asked.contains(&Doubt::SuddenPace),
                "the pace changes without notice",
            )?;
        } else if is.layout.is_some() && [last, was].iter().all(|it| it.layout != is.layout) {
            require(
                notice_s >= HOUR_S || asked.contains(&Doubt::SuddenLayout),
                "a layout starts without notice",
            )?;
        }
        last = is;
    }
    Ok(())
}

fn moments(now: Round, directories: &Directories) -> BTreeSet<Round> {
    directories
        .iter()
        .map(|it| it.activation.max(now))
        .collect()
}

fn pace(directory: &Directory) -> (PaceFor, u64) {
    (
        directory.settings.pace_for,
        directory.settings.page_rounds(),
    )
}

fn colluders(directory: &Directory) -> usize {
    let cooperatives = directory.shards.iter().map(|replicas| {
        BTreeSet::from_iter(
            replicas
                .iter()
                .map(|it| &directory.relay(*it).unwrap().cooperative),
        )
        .len()
    });
    cooperatives.fold(directory.settings.majority(), usize::min)
}
