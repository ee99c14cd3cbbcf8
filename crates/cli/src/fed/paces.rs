//! Both paces side by side, for an administrator who is about to choose one.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use lantern_federation::change::both_paces;
use lantern_protocol::Directory;
use lantern_protocol::costs::{self, Waits};
use lantern_protocol::egress::{AgentTraffic, figure};
use lantern_subscription::encrypted::Cost;

use super::describe;

/// A row's cell, if the directory says enough.
type Cell = fn(&Directory) -> Option<String>;

const ROWS: [(&str, Cell); 11] = [
    ("A page", |it| {
        let (columns, gap) = (it.settings.pace, seconds(costs::page_ms(&it.settings)));
        Some(format!("{columns} columns every {gap}"))
    }),
    ("A short alert may wait", |it| {
        Some(seconds(Waits::of(it).short_ms))
    }),
    ("A long one", |it| Some(seconds(Waits::of(it).long_ms))),
    ("A list of a whole roster", |it| {
        Some(seconds(Waits::of(it).roster_ms))
    }),
    ("A phone reads", |it| {
        let whole = costs::whole_bytes_a_day(&it.settings);
        let bytes = Cost::of(it, 1).map_or(whole, |it| it.bytes_a_day as f64);
        Some(format!("{} MB a day", figure(bytes / 1e6)))
    }),
    ("The same, if it saves data", |it| {
        let bytes = costs::phone_bytes_a_day(&it.settings);
        Some(format!("{} MB a day", figure(bytes / 1e6)))
    }),
    ("A relay's uplink", |it| {
        Some(format!(
            "{} Mbit/s",
            figure(Cost::relay_bytes_per_s(it)? * 8e-6)
        ))
    }),
    ("Of what the links carry, that is", |it| {
        Some(format!("{:.0}%", Cost::uplink_filled(it)? * 100.0))
    }),
    ("A relay's disk grows by", |it| {
        let bytes = costs::disk_bytes_a_day(it, it.settings.pace);
        Some(format!("{} GB a day", figure(bytes / 1e9)))
    }),
    ("Its memory for phones' questions", |it| {
        let needed = Cost::of_relay(it).map(|it| format!("{} GB", figure(it.memory_bytes / 1e9)));
        needed.or(Some("none".into()))
    }),
    ("The largest agent's upload", |it| {
        let uploads = it
            .organizers
            .iter()
            .map(|her| AgentTraffic::of_listed(it, her).up);
        Some(format!(
            "{} Mbit/s",
            figure(uploads.reduce(f64::max)? * 8e-6)
        ))
    }),
];

fn seconds(ms: u64) -> String {
    format!("{} s", ms as f64 / 1000.0)
}

/// `chosen` is the version that she is about to sign.
pub fn compare(chosen: &Directory) {
    let [whole, light] = match both_paces(chosen) {
        Ok(both) => both,
        Err(why) => return println!("The light pace cannot be had: {why}."),
    };
    let print_row =
        |what: &str, [whole, light]: [String; 2]| println!("  {what:<34}{whole:<28}{light}");
    print_row(
        "",
        [&whole, &light].map(|it| {
            let mark = if it.settings.pace_for == chosen.settings.pace_for {
                " (chosen)"
            } else {
                ""
            };
            format!("--pace-for {}{mark}", describe::pace_name(it))
        }),
    );
    for (what, cell) in ROWS {
        print_row(
            what,
            [&whole, &light].map(|it| cell(it).unwrap_or("unknown".into())),
        );
    }
    let sent = match whole.settings.budget {
        None => ", or of who notified whom or when",
        _ => "",
    };
    println!(
        "\nAt the whole pace, all relays together learn nothing of which organizers a phone follows{sent}."
    );
    print_what_shows(&light);
    println!();
}

/// What the light pace shows that the whole one does not.
pub fn print_what_shows(light: &Directory) {
    let (count, replicas) = (light.fewest_colluders(), light.settings.replicas);
    if count < 2 {
        return println!(
            "The light pace cannot be had, since one cooperative alone would learn which organizers a phone follows."
        );
    }
    println!(
        "At the light pace phones read encrypted, so all relays together do not learn which organizers a phone follows. But:
  - If the two relays that answer a phone both lie, they can withhold an alert. They cannot forge one.
  - A member may choose light reads, to save data. Then {count} of this federation's {} relays would have to collude:
    any {count} of her bucket's {replicas} replicas together learn which organizers and channels she follows. Whoever
    holds the federation's key can appoint such a majority.
  - The network, or a relay, can see that a phone follows more than two organizers, and about how many.
  - A recipient's wait tells her that others in her channel, of up to about {} people, were sent something.",
        light.relays.len(),
        lantern_protocol::CHANNEL_MEMBERS,
    );
}

/// Asks how many days of `light`'s pages to keep. `None` if there is no terminal to ask at.
pub fn ask_retention(light: &Directory) -> Result<Option<u16>> {
    if !std::io::stdin().is_terminal() {
        return Ok(None);
    }
    eprintln!(
        "Each day of pages takes {} GB of a relay's disk, and a phone that is away for longer than they are \
         kept misses alerts. For how many days should relays keep them? (0 is for ever)",
        figure(costs::disk_bytes_a_day(light, light.settings.pace) / 1e9)
    );
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    let days = answer.trim().parse().ok();
    days.context("that is no number of days, so nothing was done")
        .map(Some)
}
