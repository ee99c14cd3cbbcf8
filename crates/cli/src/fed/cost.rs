//! What a federation's settings cost each party, and what they hide.

use lantern_budget::Terms;
use lantern_federation::TOO_FULL;
use lantern_protocol::costs::{self, DAY_S, Waits};
use lantern_protocol::egress::{AgentTraffic, figure};
use lantern_protocol::sizing::MIN_COLUMNS;
use lantern_protocol::{Directory, OrganizerEntry, egress, sizing};
use lantern_subscription::encrypted::Cost;

use super::{describe, paces};

/// An old directory does not say how many members there are, so what depends on that may be left out.
pub fn print(directory: &Directory, members: Option<u64>) {
    let mut directory = directory.clone();
    let members = members.or(directory.settings.members);
    directory.settings.members = members;
    let (directory, settings) = (&directory, &directory.settings);
    let whose = members.map_or(String::new(), |count| format!(" for {count} members"));
    println!(
        "\nCosts{whose}, at a {} pace of {} columns of {} bytes every {} ms:",
        describe::pace_name(directory),
        settings.pace,
        settings.column_bytes,
        costs::page_ms(settings)
    );
    match directory.layout {
        Some(_) => print_subscribing(directory),
        None => print_reading(directory, members),
    }
    print_kept(directory);
    print_agents(directory);
    print_fit(directory);
    print_hidden(directory, members);
}

/// Says so if the uplinks are too full, or the pace too slow for the peak.
pub fn print_fit(directory: &Directory) {
    let (settings, _) = &sizing::fitted(&directory.settings, &directory.relays);
    let is_light = directory.layout.is_some();
    if let Some((filled, mbit)) = Cost::uplink_filled(directory).zip(settings.uplink_mbit) {
        let what = if is_light { "Phones' answers" } else { "Pages" };
        println!(
            "{what} fill {:.0}% of a relay's {mbit} Mbit/s.",
            filled * 100.0
        );
        if filled > TOO_FULL {
            let remedy = match settings.pace > MIN_COLUMNS {
                _ if is_light => "run `lantern fed set` with a longer --page-seconds".into(),
                true => format!(
                    "run `lantern fed set --members {}` to fit the pace again",
                    settings.members.unwrap_or(0)
                ),
                false => "no page is smaller, so get faster links".into(),
            };
            println!(
                "Careful: that leaves too little for a dead relay's phones; {remedy}, or add relays."
            );
        }
    }
    if !is_light && settings.pace < sizing::pace(settings) {
        println!(
            "The peak would need {} columns. At {}, its {} notifications take about {:.0} s, and less to standing groups.",
            sizing::pace(settings),
            settings.pace,
            settings.peak,
            sizing::peak_ms(settings) / 1000.0
        );
    }
}

/// The costs that follow the pace. Under a budget, a quiet day's include what the noise buys.
fn print_reading(directory: &Directory, members: Option<u64>) {
    let settings = &directory.settings;
    let silent_paces = Terms::of(directory).map(Terms::silent_paces);
    let row = |what: &str, unit: &str, at_pace: &dyn Fn(u16) -> f64| {
        let mean =
            |paces: &Vec<u16>| paces.iter().copied().map(at_pace).sum::<f64>() / paces.len() as f64;
        print_row(
            what,
            unit,
            silent_paces.as_ref().map(mean),
            at_pace(settings.pace),
        );
    };
    let per_s = |pace, bytes: usize| match pace {
        0 => 0.0,
        _ => bytes as f64 * 1000.0 / f64::from(settings.round_ms),
    };
    let streamed = |pace| costs::streamed_bytes(settings, pace);
    let sent = |pace| per_s(pace, egress::with_packets(streamed(pace)));
    let relays = costs::holders(directory) as f64;

    row("A phone that reads its whole bucket", "MB a day", &|pace| {
        per_s(pace, egress::with_tls(streamed(pace))) * DAY_S / 1e6
    });
    if let Some(phones) = members.map(|count| count as f64 / relays) {
        row(
            "A relay's uplink to phones, with headers",
            "Mbit/s",
            &|pace| sent(pace) * phones * 8.0 / 1e6,
        );
        row("A relay's traffic, likewise", "GB a day", &|pace| {
            sent(pace) * phones * DAY_S / 1e9
        });
    }
    row("A relay's disk", "GB a day", &|pace| match pace {
        0 => 0.0,
        _ => costs::disk_bytes_a_day(directory, pace) / 1e9,
    });
}

fn print_row(what: &str, unit: &str, quiet: Option<f64>, peak: f64) {
    match quiet.map(figure) {
        None => println!("  {what:<41} {} {unit}", figure(peak)),
        Some(quiet) => println!(
            "  {what:<41} {quiet} {unit} when quiet, {} at the peak",
            figure(peak)
        ),
    }
}

/// The same at the light pace, which has no quiet days.
fn print_subscribing(directory: &Directory) {
    let settings = &directory.settings;
    let row = |what, unit, value| print_row(what, unit, None, value);
    if let Some(encrypted) = Cost::of(directory, 1) {
        row(
            "A phone of one or two organizers",
            "MB a day",
            encrypted.bytes_a_day as f64 / 1e6,
        );
    }
    row(
        "Such a phone with light reads",
        "MB a day",
        costs::phone_bytes_a_day(settings) / 1e6,
    );
    row(
        "A computer that reads its whole bucket",
        "MB a day",
        costs::whole_bytes_a_day(settings) / 1e6,
    );
    if let Some(sent) = Cost::relay_bytes_per_s(directory) {
        row("A relay's uplink, with headers", "Mbit/s", sent * 8.0 / 1e6);
        row(
            "A relay's traffic, likewise",
            "GB a day",
            sent * DAY_S / 1e9,
        );
    }
    if let Some(it) = Cost::of_relay(directory) {
        row(
            "A relay's memory for phones' questions",
            "GB",
            it.memory_bytes / 1e9,
        );
    }
    row(
        "A relay's disk",
        "GB a day",
        costs::disk_bytes_a_day(directory, settings.pace) / 1e9,
    );
}

fn print_kept(directory: &Directory) {
    let settings = &directory.settings;
    let kept_days = |rounds| rounds as f64 * f64::from(settings.round_ms) / 1000.0 / DAY_S;
    let (what, days) = match settings.retention_rounds.map(kept_days) {
        Some(days) => (
            format!("The same, with pages kept for {days:.0} days"),
            days,
        ),
        None => ("The same in a year; pages are never dropped".into(), 365.0),
    };
    print_row(
        &what,
        "GB",
        None,
        days * costs::disk_bytes_a_day(directory, settings.pace) / 1e9,
    );
}

fn print_agents(directory: &Directory) {
    let size = |it: &&OrganizerEntry| directory.channels(it.id).unwrap_or(it.lanes);
    let all = directory.organizers.iter();
    let unit = if directory.layout.is_some() {
        "channels"
    } else {
        "lanes"
    };
    for (what, entry) in [
        (
            format!("An agent's link, at the fewest {unit}"),
            all.clone().min_by_key(size),
        ),
        ("The same, at the most".into(), all.max_by_key(size)),
    ] {
        if let Some(entry) = entry {
            println!("  {what:<41} {}", AgentTraffic::of_listed(directory, entry));
        }
    }
    let waits = Waits::of(directory);
    let [short_s, long_s, roster_s] =
        [waits.short_ms, waits.long_ms, waits.roster_ms].map(|it| it.div_ceil(1000));
    if directory.layout.is_some() {
        println!(
            "An alert may wait {long_s} s for its pages, a short one {short_s} s, and a list of a whole roster {roster_s} s."
        );
    } else if directory.cycle_pages() > 1 {
        println!(
            "On this rota, an alert may wait {long_s} s for its organizer's lanes, and a short one {short_s} s."
        );
    }
}

fn print_hidden(directory: &Directory, members: Option<u64>) {
    let settings = &directory.settings;
    let buckets = u64::from(settings.buckets);
    let place = match members {
        Some(count) => format!(
            "that a phone is one of about {} in its bucket",
            count.div_ceil(buckets)
        ),
        None => format!("each phone's bucket, out of {buckets}"),
    };
    println!("\nA relay learns who takes part, and {place}.");
    match settings.budget {
        None => println!("At ε = 0, silence and a citywide alert look the same to it."),
        Some(budget) => println!(
            "At ε = {}, any 1,000 notifications are hidden by noise. A citywide alert shows.",
            f64::from(budget.epsilon_milli) / 1000.0
        ),
    }
    if directory.layout.is_some() {
        paces::print_what_shows(directory);
    }
}
