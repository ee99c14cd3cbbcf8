//! `lantern member`: the reference phone.

mod pace;
mod run;
mod set;
mod show;
mod way_back;
mod who;
mod whom;

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use lantern_notification::{Invitation, MemberKey};
use lantern_phone::{EntryId, Error, Member, Phone, Wishes};
use lantern_protocol::founding::address::app_of_link;
use lantern_protocol::{DirectoryStore, OrganizerId, PageNumber, files, fresh};
use serde_json::{Value, json};

use crate::terminal::answer;
use run::{NOT_CURRENT, Run};
use set::Set;
use way_back::WayBack;
use who::Answer;
use whom::Whom;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds this phone's key and inbox.
    #[arg(
        long,
        global = true,
        env = "LANTERN_PHONE",
        default_value = "lantern-phone"
    )]
    dir: PathBuf,
    /// Print JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Take an organizer's invitation, post the reply to her, and print its code.
    Join {
        /// The federation's `directories` folder. Needed the first time, unless the invitation is a link.
        #[arg(long)]
        federation: Option<PathBuf>,
        /// The link or code. It may be wrapped, quoted or among other words.
        #[arg(required = true)]
        invitation: Vec<String>,
        #[command(flatten)]
        who: Answer,
        #[command(flatten)]
        reads: pace::Joining,
        #[command(flatten)]
        way: WayBack,
    },
    /// Say whom an enrolment is for, if you were never asked or answered wrongly.
    #[command(mut_group("Answer", |group| group.required(true)))]
    Identify {
        organizer: OrganizerId,
        /// By the number that `status` gives.
        #[arg(long, value_name = "N")]
        enrolment: u32,
        #[command(flatten)]
        who: Answer,
    },
    /// Follow the bucket and print alerts as they arrive.
    Run(Run),
    /// Print every alert, newest first.
    Inbox {
        /// Print those that came during a block instead.
        #[arg(long)]
        blocked: bool,
    },
    /// Say whether the phone is current and enrolled. Exits with 3 if it is not.
    Status,
    /// Answer a change of the federation's pace, or change how this phone reads at the light pace.
    Agree { way: pace::Way },
    /// Have this phone warn when an organizer's computer is off. For the organizer herself, or a colleague.
    Watch { organizer: OrganizerId },
    /// Stop those warnings.
    Unwatch { organizer: OrganizerId },
    /// Keep an organizer's alerts out of the inbox. `inbox --blocked` has them, and she cannot tell.
    Block(Blocker),
    /// Show an organizer's alerts again from now on.
    Unblock(Blocker),
    /// Leave an organizer, post the code that marks you as opted out, and print it.
    Leave {
        organizer: OrganizerId,
        #[command(flatten)]
        whom: Whom,
        #[command(flatten)]
        way: WayBack,
    },
    /// Erase alerts from this phone, by the ids that `inbox` gives.
    Delete {
        #[arg(required_unless_present_any = ["all", "blocked"], conflicts_with_all = ["all", "blocked", "Whom"])]
        ids: Vec<EntryId>,
        /// Erase all, with those that came during a block.
        #[arg(long)]
        all: bool,
        /// Erase just those that came during a block.
        #[arg(long)]
        blocked: bool,
        #[command(flatten)]
        whom: Whom,
    },
    /// Mute alerts, set quiet hours, delete old alerts or use a proxy. Prints what is set.
    Set(Set),
    /// Take a newer `directories` folder, if every relay that the phone knows is gone.
    Update { federation: PathBuf },
    /// Write out the signed pages that prove a fork, for the federation's administrator.
    Evidence {
        #[arg(long)]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
struct Blocker {
    organizer: OrganizerId,
    #[command(flatten)]
    whom: Whom,
}

impl Blocker {
    fn set_blocked(&self, phone: &mut Phone, blocked: bool) -> anyhow::Result<()> {
        eprintln!("{}", self.whom.set_blocked(phone, self.organizer, blocked)?);
        Ok(())
    }
}

pub fn run(Args { dir, json, command }: Args) -> anyhow::Result<ExitCode> {
    let (out, open) = (&mut io::stdout(), || Phone::open(&dir));
    match command {
        Command::Join {
            federation,
            invitation,
            who,
            reads,
            way,
        } => {
            let text = invitation.join(" ");
            let invitation = text.parse().map_err(Error::Invitation)?;
            let (mut phone, date_ms) = open_to_join(
                &dir,
                federation.as_deref(),
                app_of_link(&text),
                &invitation,
                way.and(reads.choice()),
            )?;
            let who = who.or_ask(&phone.candidates(&invitation), json)?;
            let joined = phone.join_as(&invitation, who);
            if matches!(joined, Ok(_) | Err(Error::TermsChanged)) {
                pace::tell(&phone.pace_with(invitation.organizer()));
            }
            let joined = joined?;
            let posted = way_back::post(&mut phone, [joined.reply.to_string()])[0];
            show::joined(out, &joined, posted, &phone.status().pace, json)?;
            // She has joined, even if this cannot be stored.
            _ = date_ms.map(|it| phone.date_join(it));
        }
        Command::Identify {
            organizer,
            enrolment,
            who,
        } => open()?.identify(organizer, enrolment, who.given().context("give an answer")?)?,
        Command::Run(run) => return run.follow(&dir, json),
        Command::Inbox { blocked } => {
            let phone = open()?;
            let entries = match blocked {
                true => phone.blocked_alerts(),
                false => phone.inbox(),
            };
            match json {
                true => show::json(out, &entries)?,
                false => show::inbox(out, &phone.status(), &entries)?,
            }
        }
        Command::Status => {
            let phone = open()?;
            let (status, postings) = (phone.status(), phone.postings());
            match json {
                true => show::json(out, &show::with(&status, "postings", postings))?,
                false => {
                    show::status(out, &status).and_then(|()| show::postings(out, &postings))?
                }
            }
            if !status.is_healthy() {
                return Ok(NOT_CURRENT.into());
            }
        }
        Command::Agree { way } => {
            let mut phone = open()?;
            let agreed = phone.agree(way.into());
            let status = phone.status().pace;
            if let Err(Error::TermsChanged) = agreed {
                pace::tell(&status);
            }
            agreed?;
            answer(&json!(status), json, |_| pace::all(&status).join("\n"))?;
        }
        Command::Watch { organizer } => open()?.set_watched(organizer, true)?,
        Command::Unwatch { organizer } => open()?.set_watched(organizer, false)?,
        Command::Block(who) => who.set_blocked(&mut open()?, true)?,
        Command::Unblock(who) => who.set_blocked(&mut open()?, false)?,
        Command::Leave {
            organizer,
            whom,
            way,
        } => {
            let mut phone = open()?;
            phone.wish(way.and(None));
            let left = whom.leave(&mut phone, organizer)?;
            let posted = way_back::post(&mut phone, left.iter().map(|it| it.code.clone()));
            show::left(out, &left, &posted, phone.status().shared, json)?;
            if !json && !left.is_empty() {
                show::staying(&phone, organizer);
            }
        }
        Command::Delete {
            mut ids,
            all,
            blocked,
            whom,
        } => {
            let mut phone = open()?;
            if ids.is_empty() {
                let mut entries = phone.blocked_alerts();
                entries.extend(phone.inbox().into_iter().filter(|_| all && !blocked));
                ids = whom.select(&phone, &entries)?;
            }
            let deleted = json!({ "deleted": whom.delete(&mut phone, &ids)? });
            answer(&deleted, json, |it| format!("Deleted: {}.", it["deleted"]))?;
        }
        Command::Set(set) => set.apply(&mut open()?, json)?,
        Command::Update { federation } => {
            let mut phone = open()?;
            phone.add_directories(&DirectoryStore::new(federation).load()?)?;
            let held = json!({ "directory_version": phone.status().directory_version });
            let describe =
                |it: &Value| format!("The phone has directory {}.", it["directory_version"]);
            answer(&held, json, describe)?;
            (phone.status().pace.question).inspect(|it| eprintln!("{}", pace::question(it)));
            (phone.status().pace.notice).inspect(|it| eprintln!("{}", pace::notice(it)));
        }
        Command::Evidence { out } => write_evidence(&open()?, &out)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn open_to_join(
    dir: &Path,
    federation: Option<&Path>,
    app: Option<String>,
    invitation: &Invitation,
    wishes: Wishes,
) -> anyhow::Result<(Phone, Option<u64>)> {
    let mut held = match Phone::open(dir) {
        Err(Error::NoPhone(_)) => None,
        phone => Some(phone?),
    };
    // A join by hand asks nobody.
    held.iter_mut().for_each(|it| it.wish(wishes));
    let (directories, date_ms) = match (federation, app) {
        (Some(folder), _) => (Some(DirectoryStore::new(folder).load()?), None),
        (None, Some(app)) => Phone::look_up(held.as_ref(), invitation, &app)?
            .map_or((None, None), |it| (Some(it.directories), it.date_ms)),
        (None, None) => (None, None),
    };
    let mut phone = match held {
        None => {
            let directories = (directories.clone()).context("the first join needs --federation")?;
            let member = Member::new(MemberKey::generate(&mut fresh::rng()));
            // An invitation that cannot be used must leave no phone behind.
            Phone::in_memory(directories.clone(), member.clone(), PageNumber(0))
                .join(invitation)?;
            Phone::create(dir, directories, member)?
        }
        Some(phone) => phone,
    };
    directories.map_or(Ok(()), |newer| phone.add_directories(&newer))?;
    phone.wish(wishes);
    Ok((phone, date_ms))
}

fn write_evidence(phone: &Phone, folder: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(!phone.forks().is_empty(), "this phone has seen no fork");
    let proved =
        || (phone.forks().iter()).filter(|it| !it.held.is_empty() && !it.offered.is_empty());
    anyhow::ensure!(
        proved().next().is_some(),
        "light reads leave no signed pages; give the federation bucket {} and page {}",
        phone.status().bucket,
        phone.forks()[0].page
    );
    for fork in proved() {
        for (name, page) in [("held", &fork.held), ("offered", &fork.offered)] {
            let path = folder.join(format!("{}-{name}.page", fork.page));
            files::replace(&path, page).with_context(|| path.display().to_string())?;
            println!("{}", path.display());
        }
    }
    Ok(())
}
