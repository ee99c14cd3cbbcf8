//! `lantern fed init` and `found`.

use anyhow::Result;
use lantern_federation::Folder;
use lantern_federation::found::{Founding, found, preview};

use super::confirm::Confirm;
use super::{cost, paces, show};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    founding: Founding,
    #[command(flatten)]
    confirm: Confirm,
}

pub fn init(folder: &Folder) -> Result<()> {
    println!("Federation key: {}", folder.init()?);
    println!(
        "Keep {} offline, with a backup.",
        folder.key_path().display()
    );
    println!("Next: collect everyone's requests and run `lantern fed found`.");
    Ok(())
}

pub fn run(
    folder: &Folder,
    Args {
        mut founding,
        confirm,
    }: Args,
) -> Result<()> {
    let not_light = founding.settle_pace(folder);
    let first = preview(folder, &founding)?;
    paces::compare(&first);
    if let Some(why) = not_light {
        println!("This federation gets the whole pace, because {why}.\n");
    }
    if founding.check_retention(&first).is_err() {
        founding.tuning.retention_days = match confirm.yes {
            true => Some(0),
            false => paces::ask_retention(&first)?,
        };
    }
    let directory = found(folder, &founding, |doubts| confirm.despite(doubts))?;
    println!("Signed {}.", folder.path(1).display());
    show::list(&directory);
    cost::print(&directory, None);
    if let Some(members) = founding.room(&directory.settings) {
        println!(
            "The number of buckets is permanent, and {} will do for up to {members} members. For more, \
             delete the directories folder now and found again with --buckets.",
            directory.settings.buckets,
        );
    }
    println!("\nNext: give a copy of the directories folder to every relay and organizer.");
    Ok(())
}
