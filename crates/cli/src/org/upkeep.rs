//! Looking after a running agent: the review of a restore, settings and erasing.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use lantern_agent::http::{Client, Erasure};
use lantern_agent::{AlertDecision, AlertId, Decisions, InvitationDecision, Preferences, Review};
use lantern_protocol::clock::now_ms;
use serde_json::Value;

use super::show;
use crate::terminal::{answer, plain, time};

const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// After a restore: see what to do again, and decide what is sent. Nothing is until you confirm.
    Review(Verdicts),
    /// Show or change where automatic backups go, and how long sent alerts are kept.
    Settings {
        /// Keep a backup there that follows the roster. "none" stops that.
        #[arg(long, value_name = "FOLDER")]
        backup_folder: Option<PathBuf>,
        /// Erase alerts this long after they end. 0 keeps them.
        #[arg(long, value_name = "DAYS")]
        erase_after_days: Option<u16>,
    },
    /// Write the roster, invitations or the sent history to a new .xlsx file, which no passphrase protects.
    #[command(subcommand)]
    Export(super::export::Command),
    /// Erase sent alerts from this computer. Phones keep them.
    Erase {
        #[arg(required_unless_present = "older_than_days")]
        alerts: Vec<AlertId>,
        /// All that ended longer ago than this. 0 is all that have ended.
        #[arg(long, value_name = "DAYS", conflicts_with = "alerts")]
        older_than_days: Option<u16>,
    },
    /// Erase the entries that `status` reports as damaged.
    Repair,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("decisions").args(["send", "cancel", "alerts", "keep", "withdraw", "invitations"]).multiple(true).requires("confirm"))]
pub struct Verdicts {
    /// Say that you have done again what the review lists, and start sending.
    #[arg(long)]
    confirm: bool,
    /// An open alert that is still to go.
    #[arg(long, value_name = "ALERT")]
    send: Vec<AlertId>,
    #[arg(long, value_name = "ALERT")]
    cancel: Vec<AlertId>,
    /// For all other open alerts.
    #[arg(long, value_name = "send|cancel", value_parser = super::word::parse::<AlertDecision>)]
    alerts: Option<AlertDecision>,
    /// A person whose unanswered invitation is still to work.
    #[arg(long, value_name = "ID")]
    keep: Vec<String>,
    #[arg(long, value_name = "ID")]
    withdraw: Vec<String>,
    /// For all other unanswered invitations.
    #[arg(long, value_name = "keep|withdraw", value_parser = super::word::parse::<InvitationDecision>)]
    invitations: Option<InvitationDecision>,
}

pub fn run(command: Command, client: &Client, json: bool) -> Result<ExitCode> {
    match command {
        Command::Review(verdicts) if verdicts.confirm => confirm(client, verdicts, json)?,
        Command::Review(_) => answer(&client.get("review", &())?, json, describe_review)?,
        Command::Settings {
            backup_folder,
            erase_after_days,
        } => settings(client, backup_folder, erase_after_days, json)?,
        Command::Export(what) => super::export::run(what, client)?,
        Command::Erase {
            alerts,
            older_than_days,
        } => {
            let before =
                |days| Erasure::BeforeMs(now_ms().saturating_sub(u64::from(days) * DAY_MS));
            let erasure = older_than_days.map_or(Erasure::Alerts(alerts), before);
            answer(&client.post("erasures", &erasure)?, json, |it: &Value| {
                format!(
                    "Alerts erased: {}. Earlier backups still hold them.",
                    it["erased"]
                )
            })?;
        }
        Command::Repair => answer(&client.post("damage/dismiss", &())?, json, |_: &Value| {
            "What was damaged is erased. Import your list again, and invite whoever is missing."
                .into()
        })?,
    }
    Ok(ExitCode::SUCCESS)
}

fn confirm(client: &Client, verdicts: Verdicts, json: bool) -> Result<()> {
    let decisions = Decisions {
        send: verdicts.send,
        cancel: verdicts.cancel,
        other_alerts: verdicts.alerts,
        keep: verdicts.keep,
        withdraw: verdicts.withdraw,
        other_invitations: verdicts.invitations,
    };
    let review: Option<Review> = client.get("review", &())?;
    ensure!(review.is_some(), "there is no restore to review");
    if !json {
        answer(&review, json, describe_review)?;
        if stdin().is_terminal() {
            eprint!("Overdue alerts go at once. Have you done all that must come before? [y/N] ");
            let reply = stdin().lines().next().transpose()?.unwrap_or_default();
            let is_yes = ["y", "yes"].contains(&&*reply.trim().to_lowercase());
            ensure!(is_yes, "nothing was confirmed");
        }
    }
    let confirmed = client.post("review", &decisions)?;
    answer(&confirmed, json, |_: &Value| {
        "Confirmed. The agent may send.".into()
    })
}

pub fn backup_date(backup_ms: Option<u64>) -> String {
    match backup_ms {
        Some(backup_ms) => format!("The backup is from {}.", time(backup_ms)),
        None => "The backup is from an earlier release, and has no date but its file's.".into(),
    }
}

fn describe_review(review: &Option<Review>) -> String {
    let Some(review) = review else {
        return "There is no restore to review.".into();
    };
    let mut lines = vec![match review.backup_ms {
        Some(_) => backup_date(review.backup_ms) + " It knows of nothing later.",
        None => "Recent changes may be undone: the disk lost a write, another device had this one's place, or nothing tells this store from an old copy, as after an upgrade from before 0.5.0.".into(),
    }];
    let before = "Before you confirm, or alerts may reach the wrong phones:";
    for (when, steps) in [(before, &review.redo), ("Afterwards:", &review.afterwards)] {
        lines.push(format!("\n{when}"));
        lines.extend(steps.iter().map(|it| format!("- {it}")));
    }
    lines.push(format!("\nOpen alerts: {}", review.alerts_total));
    lines.extend(review.alerts.iter().map(show::alert));
    lines.extend(review.undated.iter().map(|it| {
        format!("{it} was written offline, and another copy of this agent may have changed that alert before or since. Use --send {it} only if it is the last word.")
    }));
    lines.push(format!(
        "\nUnanswered invitations: {}",
        review.invitations_total
    ));
    lines.extend(review.invitations.iter().map(|it| show::person(&it.named)));
    lines.push(
        "\nThen run `lantern org review --confirm`, with --send or --cancel for each alert, and --keep or \
         --withdraw for each invitation. --alerts and --invitations decide all the others."
            .into(),
    );
    lines.join("\n")
}

fn settings(client: &Client, folder: Option<PathBuf>, days: Option<u16>, json: bool) -> Result<()> {
    let known: Preferences = client.get("settings", &())?;
    let mut wanted = known.clone();
    if let Some(folder) = folder {
        let folder = Some(folder).filter(|it| it.as_os_str() != "none");
        wanted.backup_folder = folder.map(std::path::absolute).transpose()?;
    }
    if let Some(days) = days {
        wanted.erase_after_days = Some(days).filter(|days| *days > 0);
    }
    if wanted != known {
        wanted = client.put("settings", &wanted)?;
    }
    answer(&wanted, json, |it| {
        let backups = it
            .backup_folder
            .as_ref()
            .map_or("No automatic backups.".into(), |folder| {
                plain(&format!("Backups go to {}.", folder.display()))
            });
        let erasing = it
            .erase_after_days
            .map_or("Sent alerts are kept.".into(), |days| {
                format!("Alerts are erased {days} days after they end.")
            });
        format!("{backups}\n{erasing}")
    })
}
