//! `lantern fed publish` and `fetch`.

use anyhow::{Result, ensure};
use lantern_federation::{Folder, Survey, sync};
use lantern_protocol::{Directories, PublicKey};

use super::confirm::Confirm;
use super::describe;
use super::http::Http;
use crate::terminal::plain;

#[derive(clap::Args)]
pub struct Fetch {
    /// A relay's address for phones, if the folder is empty or knows no relay that still runs.
    #[arg(long, value_name = "HOST:PORT", requires = "relay_key")]
    from: Option<String>,
    /// That relay's key, from its volunteer.
    #[arg(long, value_name = "KEY", requires = "from")]
    relay_key: Option<PublicKey>,
}

pub fn publish_unless_harmful(
    folder: &Folder,
    held: &Directories,
    confirm: &Confirm,
) -> Result<()> {
    let survey = sync::agree(held, &Http, |doubts| confirm.despite(doubts))?;
    publish(folder, &survey)?;
    // It may have been signed offline, by a clock that is wrong.
    let coming = survey.directories.current_and_coming(survey.now_ms());
    for new in coming.filter(|it| Some(it.version) > survey.published()) {
        println!(
            "Version {} takes effect {}.",
            new.version,
            describe::when(new, &survey)
        );
    }
    describe::print_clock(&survey);
    Ok(())
}

pub fn publish(folder: &Folder, survey: &Survey) -> Result<()> {
    let outcomes = sync::publish(survey, &Http);
    for (relay, outcome) in &outcomes {
        if let Err(cause) = outcome {
            println!("relay {relay}: {cause}");
        }
    }
    let (took, relays) = (outcomes.values().flatten().count(), outcomes.len());
    let version = survey.directories.latest().version;
    ensure!(took > 0, "no relay took version {version}");
    println!("{took} of {relays} relays have version {version}, and will pass it on.");
    // The folder may have come from the key's machine on a disk that cannot be written.
    if let Err(error) = folder.store_runs(&survey.directories) {
        println!(
            "The folder's .changes files were not written, so joining takes more data: {error}"
        );
    }
    Ok(())
}

pub fn fetch(folder: &Folder, args: Fetch) -> Result<()> {
    let sync::Fetched { held, holds } = sync::fetch(folder, &Http, args.from.zip(args.relay_key))?;
    match held {
        None => {
            let (name, key) = (plain(&holds.latest().name), holds.latest().federation);
            println!("Fetched {name}. Check that its key is {key}.");
        }
        Some(held) if sync::parting(&held, &holds).is_some() => print_fetched(&held, &holds),
        Some(_) => println!("The relays hold nothing that this folder lacks."),
    }
    Ok(())
}

pub fn print_fetched(held: &Directories, fetched: &Directories) {
    let Some(parted) = sync::parting(held, fetched) else {
        return;
    };
    for version in parted..=held.latest().version {
        println!(
            "Set aside version {version}, which the relays do not hold. Make these changes again:"
        );
        describe::print_version(held, version);
    }
    if parted <= held.latest().version {
        println!(
            "An organizer who was given those needs the folder again then, for `lantern org join`."
        );
    }
    for version in parted..=fetched.latest().version {
        println!("Fetched version {version} from the relays:");
        describe::print_version(fetched, version);
    }
}
