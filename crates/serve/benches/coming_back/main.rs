//! Real phones that come back to five real servers after a time away: how long until the newest alert
//! and until the whole backlog, what that reads and writes, and how long phones that stayed then wait.
//!
//! `cargo bench -p lantern-serve --bench coming_back -- --hours 8 --link-mbit 10`

mod history;
mod link;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use history::History;
use lantern_phone::{Control, Event, Options, Phone, Reads};
use lantern_protocol::PageNumber;
use lantern_protocol::clock::now_ms;
use lantern_serve::Limits;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 1.0)]
    hours: f64,
    #[arg(long, default_value_t = 22)]
    pace: u16,
    /// Phones that come back at once. The first is stored on disk.
    #[arg(long, default_value_t = 1)]
    returning: usize,
    #[arg(long, default_value_t = 0)]
    staying: usize,
    /// A link that all phones share, with a round trip of 60 ms.
    #[arg(long)]
    link_mbit: Option<u32>,
    /// Each replica's uplink.
    #[arg(long)]
    uplink_mbit: Option<u64>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Seconds until the newest alert and until the phone was current, and its bytes.
type Return = [f64; 3];

fn main() -> Result<()> {
    let args = Args::parse();
    let away = (args.hours * 1800.0) as usize;
    let limits = Limits {
        uplink_bits_per_s: args.uplink_mbit.map(|mbit| mbit * 1_000_000),
        ..Limits::default()
    };
    let (history, servers) = History::serve(
        away as u64,
        args.pace,
        limits,
        args.link_mbit.map(link::Link::new),
    )?;
    let reads = Reads::Stream;
    let (options, folder) = (&Options { reads, cache: None }, tempfile::tempdir()?);
    let mut returning = vec![stored_at_the_first_page(&history, folder.path())?];
    let in_memory = |member: usize, first: usize| {
        let (directories, member) = (
            (*history.directories).clone(),
            history.members[member].clone(),
        );
        Phone::in_memory(directories, member, PageNumber(first as u64))
    };
    returning.extend((1..args.returning).map(|_| in_memory(0, 0)));
    ensure!(
        now_ms() < history.saved_ms[away - 1],
        "signing the pages took too long"
    );
    let (history, stops) = (
        &*history,
        Vec::from_iter((0..=args.staying).map(|_| Control::default())),
    );
    sleep_until(history.saved_ms[away - 1]);
    history.publish(away - 1, &servers);
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in (away..history.saved_ms.len()).take_while(|_| !stops[0].is_stopped()) {
                sleep_until(history.saved_ms[number]);
                history.publish(number, &servers);
            }
        });
        let stay = |control| {
            let phone = in_memory(1, away - 1);
            scope.spawn(move || stay(phone, history, options, control))
        };
        let staying: Vec<_> = stops[1..].iter().map(stay).collect();
        thread::sleep(Duration::from_secs(if staying.is_empty() { 0 } else { 10 }));
        let written = written_bytes()?;
        let back = |phone| scope.spawn(move || come_back(phone, options));
        let returned: Vec<_> = returning.into_iter().map(back).collect();
        let returned: Result<Vec<_>> = returned
            .into_iter()
            .map(|it| it.join().expect("no phone panics"))
            .collect();
        stops.iter().for_each(Control::stop);
        let (returned, written) = (returned?, written_bytes()? - written);
        for (at, what) in ["s to the newest alert", "s to the whole backlog", "MB"]
            .iter()
            .enumerate()
        {
            report(what, returned.iter().map(|it| it[at]).collect());
        }
        println!("{:.2} MB written by the stored phone", written as f64 / 1e6);
        let waits = staying
            .into_iter()
            .flat_map(|it| it.join().expect("no phone panics"));
        report(
            "s from saved to shown, for those who stayed",
            waits.collect(),
        );
        Ok(())
    })
}

/// The replicas have only that page so far.
fn stored_at_the_first_page(history: &History, folder: &Path) -> Result<Phone> {
    let (directories, member) = ((*history.directories).clone(), history.members[0].clone());
    let (mut phone, control) = (
        Phone::create(folder, directories, member)?,
        Control::default(),
    );
    phone.run(&Options::default(), &control, |event| {
        if let Event::Page(_) = event {
            control.stop();
        }
    })?;
    Ok(phone)
}

fn come_back(mut phone: Phone, options: &Options) -> Result<Return> {
    let (began, control, mut times) = (Instant::now(), Control::default(), [0.0; 2]);
    phone.run(options, &control, |event| match event {
        Event::Shown(entry) if entry.alert.id.0 > 0 => times[0] = began.elapsed().as_secs_f64(),
        Event::Current => {
            times[1] = began.elapsed().as_secs_f64();
            control.stop();
        }
        _ => {}
    })?;
    ensure!(!phone.status().overflowed, "columns passed out of reach");
    ensure!(phone.inbox().len() == 2, "an alert is missing");
    Ok([times[0], times[1], control.wire_bytes() as f64 / 1e6])
}

/// Returns each alert's wait in seconds. One that is due and was never shown counts as endless.
fn stay(mut phone: Phone, history: &History, options: &Options, control: &Control) -> Vec<f64> {
    let (began_ms, mut shown) = (now_ms(), Vec::new());
    let ran = phone.run(options, control, |event| {
        if let Event::Shown(entry) = event {
            shown.push((entry.alert.id, now_ms()));
        }
    });
    ran.expect("a phone in memory has no storage to fail");
    let saved = history
        .alerts
        .iter()
        .map(|(id, page)| (id, history.saved_ms[*page]));
    let wait = |(id, saved_ms): (&_, u64)| {
        let shown = shown.iter().find(|it| it.0 == *id);
        shown.map_or(f64::INFINITY, |it| {
            it.1.saturating_sub(saved_ms) as f64 / 1000.0
        })
    };
    saved
        .filter(|(_, ms)| (began_ms + 1000..now_ms() - 10_000).contains(ms))
        .map(wait)
        .collect()
}

fn report(what: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    if let Some(most) = values.last() {
        let (median, count) = (values[values.len() / 2], values.len());
        println!("{what}: median {median:.2}, most {most:.2}, of {count}");
    }
}

fn sleep_until(unix_ms: u64) {
    thread::sleep(Duration::from_millis(unix_ms.saturating_sub(now_ms())));
}

fn written_bytes() -> Result<u64> {
    let counts = fs::read_to_string("/proc/self/io")?;
    let line = counts
        .lines()
        .find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(line.context("the kernel does not count writes")?.parse()?)
}
