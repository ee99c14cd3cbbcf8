//! What a federation's settings cost each party, and what they hide.

use std::time::Duration;

use lantern_budget::Terms;
use lantern_federation::TOO_FULL;
use lantern_federation::change::fitted;
use lantern_phone::Light;
use lantern_protocol::committee::MIN_COLUMNS;
use lantern_protocol::egress::{AgentTraffic, figure};
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_protocol::{
    CertifiedPage, Directory, PageHashes, RelayEntry, RelayId, Selection, Settings, Signature,
    egress, sizing,
};

/// What an archive keeps for each round of a shard, beside pages, hashes and signatures.
const ROUND_RECORD_BYTES: usize = 64;
const DOZE: Duration = Duration::from_secs(60);
pub const DAY_S: f64 = 86_400.0;
const COMMITTEE_NOTICE: &str = "With this committee alerts need not wait for a turn, but any organizer \
    can tell a citywide alert, and two relays together can name a round's senders. A rota shows \
    neither: `lantern fed set --selection rota` changes to one.";

/// An old directory does not say how many members there are, so what depends on that may be left out.
pub fn print(directory: &Directory, members: Option<u64>) {
    let settings = &directory.settings;
    let members = members.or(settings.members);
    let whose = members.map_or(String::new(), |count| format!(" for {count} members"));
    println!(
        "\nCosts{whose}, at a pace of {} columns of {} bytes every {} ms:",
        settings.pace, settings.column_bytes, settings.round_ms
    );
    print_reading(directory, members);
    print_agents(directory);
    let (fitted, relays) = fitted(settings, &directory.relays);
    print_fit(&Settings { members, ..fitted }, relays);
    print_hidden(directory, members);
}

/// Says so if the uplinks are too full, or the pace too slow for the peak.
pub fn print_fit(settings: &Settings, relays: usize) {
    let filled = sizing::uplink_filled(settings, relays).zip(settings.uplink_mbit);
    if let Some((filled, mbit)) = filled {
        println!(
            "Pages fill {:.0}% of a relay's {mbit} Mbit/s.",
            filled * 100.0
        );
        if filled > TOO_FULL {
            let remedy = match settings.pace > MIN_COLUMNS {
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
    if settings.pace < sizing::pace(settings) {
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
    let streamed = |pace| CertifiedPage::wire_bytes(settings, pace) - CONTEXT_BYTES;
    let sent = |pace| per_s(pace, egress::with_packets(streamed(pace)));
    let holders = |relay: &&RelayEntry| directory.shards_held_by(relay.id).next().is_some();
    let relays = directory.relays.iter().filter(holders).count() as f64;

    row("A phone that reads its whole bucket", "MB a day", &|pace| {
        per_s(pace, egress::with_tls(streamed(pace))) * DAY_S / 1e6
    });
    for (what, light) in [
        ("A phone with light reads", Light::default()),
        ("The same, waking once a minute", Light::dozing(DOZE)),
    ] {
        let at = |pace, gap_ms| light.wire_bytes_per_s(settings, pace, gap_ms) * DAY_S / 1e6;
        let quiet = silent_paces.as_ref().map(|paces| {
            let pages = paces.iter().filter(|pace| **pace > 0).count().max(1);
            let columns: usize = paces.iter().map(|pace| usize::from(*pace)).sum();
            let gap_ms = u64::from(settings.round_ms) * paces.len() as u64 / pages as u64;
            at(((columns + pages / 2) / pages) as u16, gap_ms)
        });
        print_row(
            what,
            "MB a day",
            quiet,
            at(settings.pace, settings.round_ms.into()),
        );
    }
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
    row("A relay's disk", "GB a day", &|pace| {
        let copies = f64::from(settings.replicas) / relays;
        per_s(pace, stored_bytes(directory, pace)) * copies * DAY_S / 1e9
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

/// One copy of all shards' pages and receipts of one round.
fn stored_bytes(directory: &Directory, pace: u16) -> usize {
    let settings = &directory.settings;
    let page = CertifiedPage::wire_bytes(settings, pace)
        + PageHashes::wire_bytes(settings, directory.selection(), pace);
    let receipt = ROUND_RECORD_BYTES + settings.majority() * size_of::<(RelayId, Signature)>();
    usize::from(settings.buckets) * page + usize::from(settings.shards) * receipt
}

fn print_agents(directory: &Directory) {
    let settings = &directory.settings;
    let lanes = directory.organizers.iter().map(|entry| entry.lanes);
    for (what, lanes) in [
        ("An agent's link, at the fewest lanes", lanes.clone().min()),
        ("The same, at the most", lanes.max()),
    ] {
        if let Some(lanes) = lanes {
            println!("  {what:<41} {}", AgentTraffic::of(directory, lanes));
        }
    }
    if directory.selection() == Selection::Rota && directory.cycle_pages() > 1 {
        let shares = directory.shares();
        let [short_s, full_s] = [1, sizing::lone_alert_columns(settings)].map(|columns| {
            let rounds = shares.iter().map(|it| it.rounds(columns.into())).max();
            (rounds.unwrap_or(1) * u64::from(settings.round_ms)).div_ceil(1000)
        });
        println!(
            "On this rota, an alert may wait {full_s} s for its organizer's lanes, and a short one {short_s} s."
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
    if directory.selection() == Selection::Committee {
        let resting = settings.budget.map(|it| it.floor_columns(settings));
        for columns in [settings.pace]
            .into_iter()
            .chain(resting.filter(|it| *it < settings.pace))
        {
            match directory.organizers_to_fill(columns) {
                Some(count) => println!(
                    "A page of {columns} columns fills, which organizers can tell, only if {count} or more send to one bucket at once."
                ),
                None => {
                    println!("All organizers together cannot fill a page of {columns} columns.")
                }
            }
        }
        println!("{COMMITTEE_NOTICE}");
    }
    match settings.budget {
        None => println!("At ε = 0, silence and a citywide alert look the same to it."),
        Some(budget) => println!(
            "At ε = {}, any 1,000 notifications are hidden by noise. A citywide alert shows.",
            f64::from(budget.epsilon_milli) / 1000.0
        ),
    }
}
