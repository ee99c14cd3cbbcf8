//! What a version of the directory changes, in words.

use std::collections::{BTreeMap, BTreeSet};

use lantern_federation::Survey;
use lantern_federation::bridge::is_bridge;
use lantern_federation::browsers::unserved;
use lantern_protocol::{Directories, Directory, PaceFor, RelayEntry};
use serde_json::Value;

use crate::terminal::{plain, time};

/// When a version takes effect, by the relays' time if any was heard.
pub fn when(version: &Directory, survey: &Survey) -> String {
    let start_ms = version.settings.round_start_ms(version.activation);
    match start_ms.checked_sub(survey.now_ms()) {
        Some(wait_ms @ 172_800_000..) => {
            format!(
                "in {:.1} days, at {}",
                wait_ms as f64 / 86_400_000.0,
                time(start_ms)
            )
        }
        Some(wait_ms) => format!("in {} s, at {}", wait_ms / 1000, time(start_ms)),
        None => "as the relays get it".into(),
    }
}

pub fn print_clock(survey: &Survey) {
    if let Some(error_ms) = survey.clock_error_ms() {
        let error_s = -error_ms / 1000;
        println!("This machine's clock is {error_s:+} s from the relays', so theirs was used.");
    }
}

/// Prints what `version` changed when it was signed.
pub fn print_version(directories: &Directories, version: u32) {
    if is_bridge(directories, version) {
        return print_lines(&[
            "the next version's change, for shards whose new relay had not started".into(),
        ]);
    }
    let earlier = directories.iter().take(version as usize - 1);
    let mut earlier = earlier.filter(|it| !is_bridge(directories, it.version));
    let after = directories.version(version).expect("the version is here");
    let before = earlier
        .clone()
        .rfind(|it| it.activation <= after.activation);
    let mut lines = changes(before.unwrap_or(after), after);
    lines.extend(keys(earlier.next_back().unwrap_or(after), after));
    lines.extend(repairs(after));
    print_lines(&lines);
}

/// Prints what a planned version would change when its time came.
pub fn print_plan(survey: &Survey, version: u32) {
    let plans = plans(&survey.directories, survey);
    plans.get(&version).inspect(|lines| print_lines(lines));
}

/// Prints what a withdrawn version would have changed, and which of that `signed` still plans.
pub fn print_withdrawal(survey: &Survey, signed: &Directories, version: u32) {
    let (mut before, left) = (plans(&survey.directories, survey), plans(signed, survey));
    let lines = before.remove(&version).into_iter().flatten();
    let (kept, dropped): (Vec<_>, _) =
        lines.partition(|it| left.values().any(|plan| plan.contains(it)));
    if dropped.is_empty() {
        println!("Version {version} is withdrawn.");
    } else {
        println!("Version {version} is withdrawn, so this will not happen:");
        print_lines(&dropped);
    }
    if !kept.is_empty() {
        println!("This will still happen, by another plan that is shown above:");
        print_lines(&kept);
    }
}

/// What each planned version changes.
fn plans(directories: &Directories, survey: &Survey) -> BTreeMap<u32, Vec<String>> {
    let timeline = Vec::from_iter(directories.current_and_coming(survey.now_ms()));
    let steps = timeline.array_windows();
    BTreeMap::from_iter(steps.map(|[before, after]| (after.version, changes(before, after))))
}

/// Prints what happens when `after` takes effect. Keys and repairs do not wait for that.
pub fn print(before: &Directory, after: &Directory) {
    print_lines(&changes(before, after));
}

fn changes(before: &Directory, after: &Directory) -> Vec<String> {
    let [before, after] = [before, after].map(|directory| {
        let mut directory = directory.clone();
        directory.drop_unused();
        directory
    });
    let mut lines =
        ([organizers, relays, web, settings, layout].map(|part| part(&before, &after))).concat();
    if before.oldest_named < after.oldest_named {
        lines.push("relays that have left, or are too few now, can no longer certify pages".into());
    }
    lines
}

fn print_lines(lines: &[String]) {
    lines.iter().for_each(|line| println!("  {}", plain(line)));
    if lines.is_empty() {
        println!("  nothing changes");
    }
}

fn organizers(before: &Directory, after: &Directory) -> Vec<String> {
    let gone = (before.organizers.iter()).filter(|was| after.organizer(was.id).is_none());
    let gone = gone.map(|was| format!("organizer {}, {}, is shut out", was.id, was.name));
    let mut lines = Vec::from_iter(gone);
    let mut resized = Vec::new();
    for is in &after.organizers {
        let (id, name, key) = (is.id, &is.name, is.card.signing);
        let Some(was) = before.organizer(id) else {
            lines.push(format!("{name} is organizer {id}, with key {key}"));
            continue;
        };
        if (was.card, &was.name) != (is.card, name) {
            lines.push(format!(
                "organizer {id}, {}, is now {name}, with key {key}",
                was.name
            ));
        }
        if let Some(roster) = is.roster.filter(|_| was.roster != is.roster) {
            lines.push(format!("organizer {id} has a roster of up to {roster}"));
        }
        let lanes = [was.lanes, is.lanes];
        resized.extend((lanes[0] != lanes[1] && after.layout.is_none()).then_some((id, lanes)));
    }
    match resized[..] {
        [] => {}
        [(id, [was, is])] => lines.push(format!("organizer {id} goes from {was} lanes to {is}")),
        _ => lines.push(format!("{} organizers' lanes change", resized.len())),
    }
    lines
}

pub fn pace_name(directory: &Directory) -> &'static str {
    match directory.settings.pace_for {
        PaceFor::Whole => "whole",
        PaceFor::Light => "light",
    }
}

fn layout(before: &Directory, after: &Directory) -> Vec<String> {
    let mut lines = Vec::new();
    if before.settings.pace_for != after.settings.pace_for {
        lines.push(format!(
            "the {} pace gives way to the {} one; phones ask their members before, unless they can read on with no more trust or data than she agreed to",
            pace_name(before),
            pace_name(after)
        ));
    } else if before.layout != after.layout {
        lines.push("a new layout starts, for which phones subscribe again by themselves".into());
    }
    for id in after.organizers.iter().map(|it| it.id) {
        let was = before.organizer(id).and(before.channels(id));
        lines.extend(match after.channels(id).filter(|is| Some(*is) != was) {
            Some(0) => Some(format!(
                "organizer {id} has no channel yet, so her alerts wait"
            )),
            Some(is) => (before.channels(id).filter(|was| *was != is))
                .map(|was| format!("organizer {id} goes from {was} channels to {is}")),
            None => None,
        });
    }
    lines
}

fn relays(before: &Directory, after: &Directory) -> Vec<String> {
    let gone = (before.relays.iter()).filter(|was| after.relay(was.id).is_none());
    let gone = gone.map(|was| format!("relay {}, of {}, leaves", was.id, was.cooperative));
    let mut lines = Vec::from_iter(gone);
    for is in &after.relays {
        let (id, mesh, public) = (is.id, &is.mesh_address, &is.public_address);
        let Some(was) = before.relay(id) else {
            let (name, key) = (&is.cooperative, is.card.signing);
            lines.push(format!(
                "relay {id}, of {name}, joins at {mesh} and {public}, with key {key}"
            ));
            lines.extend(
                is.uplink_kbit
                    .map(|_| format!("its uplink is {}", uplink(is))),
            );
            continue;
        };
        if (&was.mesh_address, &was.public_address) != (mesh, public) {
            lines.push(format!("relay {id} moves to {mesh} and {public}"));
        }
        if was.cooperative != is.cooperative {
            lines.push(format!("relay {id} is now run by {}", is.cooperative));
        }
        if was.joining && !is.joining {
            lines.push(format!("relay {id} is put to work"));
        }
        if is.joining && !was.joining {
            lines.push(format!("relay {id} is relieved of its duties"));
        }
        if was.uplink_kbit != is.uplink_kbit {
            lines.push(format!("relay {id}'s uplink is now {}", uplink(is)));
        }
        if was.retiring != is.retiring {
            let does = if is.retiring { "begins" } else { "ceases" };
            lines.push(format!("relay {id} {does} to retire"));
        }
    }
    let moved = before
        .shards
        .iter()
        .zip(&after.shards)
        .filter(|(a, b)| a != b)
        .count();
    if moved > 0 {
        lines.push(format!(
            "replicas or leaders move in {moved} of {} shards",
            after.shards.len()
        ));
    }
    lines
}

fn web(before: &Directory, after: &Directory) -> Vec<String> {
    let mut lines = Vec::new();
    for is in &after.relays {
        let was = before.relay(is.id).and_then(|it| it.web_address.as_ref());
        lines.extend(match (was, &is.web_address) {
            (Some(_), None) => Some(format!("browsers no longer read from relay {}", is.id)),
            (_, Some(to)) if was != Some(to) => {
                Some(format!("browsers read from relay {} at {to}", is.id))
            }
            _ => None,
        });
    }
    lines.extend(match (&before.app_address, &after.app_address) {
        (None, Some(to)) => Some(format!("invitations become links to the app at {to}")),
        (Some(was), Some(to)) if was != to => Some(format!(
            "invitations link to {to}; keep {was} up, since browsers hold members' keys under it"
        )),
        (Some(_), None) => Some("invitations are no longer links".into()),
        _ => None,
    });
    lines.extend(unserved(after).filter(|it| unserved(before).as_ref() != Some(it)));
    lines
}

pub fn uplink(relay: &RelayEntry) -> String {
    let own = |kbit| format!("{} Mbit/s", f64::from(kbit) / 1000.0);
    relay.uplink_kbit.map_or("the usual".into(), own)
}

fn settings(before: &Directory, after: &Directory) -> Vec<String> {
    let [was, is] = [before, after].map(|directory| {
        let mut settings = directory.settings.clone();
        // It has a line of its own.
        settings.pace_for = PaceFor::Whole;
        serde_json::to_value(settings).expect("settings are plain data")
    });
    let names = [&was, &is].into_iter().filter_map(Value::as_object);
    let names = BTreeSet::from_iter(names.flat_map(|fields| fields.keys()));
    let changed = names.into_iter().filter(|name| was[name] != is[name]);
    let shown = |value: &Value| match value {
        Value::Null => "unset".into(),
        value => value.to_string().replace('"', ""),
    };
    Vec::from_iter(changed.map(|name| {
        format!(
            "{name} goes from {} to {}",
            shown(&was[name]),
            shown(&is[name])
        )
    }))
}

fn keys(before: &Directory, after: &Directory) -> Vec<String> {
    let (was, is) = (before.keys(), after.keys());
    let mut lines = Vec::new();
    if was.signing != is.signing {
        lines.push(format!("the signing key is now {}", is.signing));
    }
    if let Some(key) = is.recovery.filter(|_| was.recovery != is.recovery) {
        lines.push(format!("the recovery key is now {key}"));
    }
    if !lines.is_empty() {
        lines.push("keys change as soon as this is published, and that cannot be withdrawn".into());
    }
    lines
}

fn repairs(by: &Directory) -> impl Iterator<Item = String> {
    (by.repairs.iter()).map(|it| format!("shard {} goes on from page {}", it.shard, it.page))
}
