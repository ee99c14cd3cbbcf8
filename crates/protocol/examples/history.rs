//! What 1,000 versions of the directory cost: `cargo run --release -p lantern-protocol --example history -- 2000`.
//!
//! The argument is the number of organizers. Every fourth version replaces one, and has a new layout.

use std::error::Error;
use std::time::Instant;

use lantern_local_federation::founding;
use lantern_protocol::{
    Directories, Identity, OrganizerEntry, OrganizerId, Round, Settings, SignedDirectory,
};

type Outcome<T> = Result<T, Box<dyn Error>>;

fn history(organizers: u32) -> Outcome<Directories> {
    let addresses = Vec::from_iter((0..120).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let (settings, rng) = (Settings::sized_for(120, 600_000), &mut rand::rng());
    let local = founding::local(settings, &addresses, &vec![1; organizers as usize], rng)?;
    let mut first = (*local.directory).clone();
    first.lay_out(2, 32)?;
    let mut history = Directories::new(first.sign(&local.federation)?)?;
    for version in 2..=1000u32 {
        let mut next = history.latest().successor(Round(u64::from(version)));
        if version % 4 == 0 {
            let (id, card) = (
                OrganizerId(organizers + version),
                Identity::generate(rng).card(),
            );
            next.organizers.remove(0);
            next.organizers
                .push(OrganizerEntry::new(id, "A newcomer".into(), card, 1));
            next.lay_out(2, 32)?;
        }
        history.add(next.sign(&local.federation)?)?;
    }
    Ok(history)
}

fn resident_kb() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status
        .split_once("VmRSS:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

fn measure(what: &str, make: impl FnOnce() -> Outcome<Directories>) -> Outcome<Directories> {
    let (began, before) = (Instant::now(), resident_kb());
    let made = make()?;
    let mb =
        (resident_kb().zip(before)).map_or(0, |(now, before)| now.saturating_sub(before) / 1000);
    println!("{what}: {:.2?}, {mb} MB of memory", began.elapsed());
    Ok(made)
}

fn main() -> Outcome<()> {
    let history = history(
        std::env::args()
            .nth(1)
            .ok_or("how many organizers?")?
            .parse()?,
    )?;
    let files = Vec::from_iter(history.iter().map(SignedDirectory::file));
    let (mut runs, mut fetched) = (0, files[0].len());
    let phone = measure("a new phone checks them", || {
        let mut phone = Directories::new(SignedDirectory::parse(files[0].clone())?)?;
        while let Some(run) = history.run_from(phone.latest().version + 1) {
            (phone.read_run(&run).into_iter()).try_for_each(|it| phone.add(it).map(drop))?;
            (runs, fetched) = (runs + 1, fetched + run.len());
        }
        Ok(phone)
    })?;
    let stored = Vec::from_iter(phone.stored());
    let _opened = measure("it opens its store", || {
        Ok(Directories::restore(&stored, true)?)
    })?;
    let parsed = files.iter().cloned().map(SignedDirectory::parse);
    measure("a relay checks the files", || {
        Ok(Directories::from_versions(parsed)?)
    })?;
    let all: usize = files.iter().map(|it| it.len()).sum();
    println!("the files have {all} bytes; the first and {runs} runs have {fetched}");
    Ok(())
}
