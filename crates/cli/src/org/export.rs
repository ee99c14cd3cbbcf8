//! Saving the agent's workbooks.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lantern_agent::http::Client;
use lantern_agent::{INVITATION_HEADING, MailMerge, save_file};

#[derive(clap::Subcommand)]
pub enum Command {
    /// The roster, which can be imported again.
    People { to: PathBuf },
    /// The sent history.
    Alerts { to: PathBuf },
    /// For a mail merge: invite all who have neither enrolled nor opted out, and list each one's link.
    ///
    /// Whoever reads a link first can use it, and then gets that person's alerts.
    Invitations {
        to: PathBuf,
        /// A column to put beside the links: id, name, groups or a field. Give it once for each.
        #[arg(long, value_name = "NAME", default_values = ["id", "name"])]
        column: Vec<String>,
        /// Only those in this group.
        #[arg(long)]
        group: Option<String>,
        /// Only those whom this search finds.
        #[arg(long)]
        search: Option<String>,
        /// Only those who have no invitation yet.
        #[arg(long)]
        not_invited: bool,
        /// Withdraw unanswered invitations, where they would otherwise be given again.
        #[arg(long)]
        renew: bool,
    },
}

pub fn run(command: Command, client: &Client) -> Result<()> {
    let (Command::People { to } | Command::Alerts { to } | Command::Invitations { to, .. }) =
        &command;
    let to = &to.clone();
    check_place(to)?;
    match command {
        Command::People { .. } => save(client.download("exports/people")?, to),
        Command::Alerts { .. } => save(client.download("exports/alerts")?, to),
        Command::Invitations {
            column,
            group,
            search,
            not_invited,
            renew,
            ..
        } => {
            let wanted = MailMerge {
                columns: column,
                search,
                group,
                not_invited,
                renew,
            };
            save(client.make_file("exports/invitations", &wanted)?, to)
                .context("they now count as invited, so export again without --not-invited")?;
            println!(
                "The links are under \"{INVITATION_HEADING}\". Whoever reads one first can use it, and then gets that person's alerts, so send each to its owner alone. If the file gets out, export again with --renew."
            );
            Ok(())
        }
    }
}

/// Before the agent is asked, since that may invite people.
fn check_place(to: &Path) -> Result<()> {
    let is_workbook = (to.extension()).is_some_and(|it| it.eq_ignore_ascii_case("xlsx"));
    ensure!(
        is_workbook,
        "an export is a workbook, so end its name with .xlsx"
    );
    ensure!(
        !to.exists(),
        "cannot create {}: it exists already",
        to.display()
    );
    let folder = std::path::absolute(to)?.with_file_name("");
    tempfile::tempfile_in(folder).with_context(|| format!("cannot create {}", to.display()))?;
    Ok(())
}

fn save(mut workbook: impl Read, to: &Path) -> Result<()> {
    save_file(&mut workbook, to, false)
        .with_context(|| format!("cannot create {}", to.display()))?;
    println!(
        "Saved {}. Guard it, or delete it when you are done.",
        to.display()
    );
    Ok(())
}
