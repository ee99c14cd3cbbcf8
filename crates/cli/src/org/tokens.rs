//! Lasting tokens for scripts, and calling the agent with one.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use lantern_agent::http::Client;
use lantern_agent::{Grant, Issued, Kind, SendGrant, Token};
use serde_json::{Value, json};

use crate::terminal::{answer, deliver, plain, remark, time};

#[derive(clap::Args)]
#[command(
    after_help = "With no command, this lists the tokens. A script sets LANTERN_TOKEN, and LANTERN_URL if the agent is not at http://127.0.0.1:7411."
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a token that only sends, and corrects or cancels its own alerts.
    AddSender(Sender),
    /// Make a token that only keeps the roster. It can read everyone's details.
    AddRoster { name: String },
    /// Give a token a new secret, which ends the old one.
    Renew { name: String },
    /// End tokens. What they left unsent waits for you to cancel or renew it.
    Revoke {
        #[arg(required = true)]
        names: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Sender {
    name: String,
    /// A group that it may send to. Repeat it for several.
    #[arg(long, required_unless_present = "all")]
    group: Vec<String>,
    /// It may send to everyone.
    #[arg(long)]
    all: bool,
    /// A kind that it may send: vote, eviction or safety. Repeat it for several.
    #[arg(long, required = true, value_parser = super::word::parse::<Kind>)]
    kind: Vec<Kind>,
    /// The most alerts in any hour. It may write as many corrections besides.
    #[arg(long, value_name = "N")]
    per_hour: u16,
    /// The field by which it may choose among texts, such as Language.
    #[arg(long, value_name = "FIELD")]
    texts_by: Option<String>,
    /// It may mark alerts for other organizers to pass on.
    #[arg(long)]
    pass_on: bool,
}

/// As the script whose token is in the environment, or else as whoever can read the agent's folder.
pub fn client(dir: &Path) -> Result<Client> {
    let Some(token) = std::env::var_os("LANTERN_TOKEN") else {
        return Ok(Client::open(dir)?);
    };
    let url = std::env::var("LANTERN_URL");
    let url = url.as_deref().unwrap_or("http://127.0.0.1:7411");
    Ok(Client::of_script(url, &token.to_string_lossy()))
}

pub fn run(args: Args, client: &Client, json: bool) -> Result<ExitCode> {
    let add = |name: String, may: Grant| client.post("tokens", &json!({"name": name, "may": may}));
    let issued: Issued = match args.command {
        None => return list(client, json),
        Some(Command::Revoke { names }) => {
            client.delete::<Value>("tokens", &names)?;
            remark("Revoked. Any alert that was left unsent waits in `lantern org sent --open`.");
            return list(client, json);
        }
        Some(Command::Renew { name }) => client.post("tokens/renew", &json!({"name": name}))?,
        Some(Command::AddRoster { name }) => add(name, Grant::Roster)?,
        Some(Command::AddSender(it)) => {
            let grant = SendGrant {
                groups: it.group,
                everyone: it.all,
                kinds: it.kind,
                per_hour: it.per_hour,
                texts_by: it.texts_by,
                pass_on: it.pass_on,
            };
            add(it.name, Grant::Send(grant))?
        }
    };
    deliver(&issued, json, |it| it.token.clone())?;
    remark("Give that to the script now. It is not shown again.");
    Ok(ExitCode::SUCCESS)
}

fn list(client: &Client, json: bool) -> Result<ExitCode> {
    let all: Vec<Token> = client.get("tokens", &())?;
    if all.is_empty() {
        remark("No script has a token.");
    }
    all.iter().try_for_each(|it| answer(it, json, describe))?;
    Ok(ExitCode::SUCCESS)
}

fn describe(token: &Token) -> String {
    let may = match &token.may {
        Grant::Roster => "keeps the roster".into(),
        Grant::Send(it) => {
            let kinds = it.kinds.iter().map(|it| format!("{it:?}").to_lowercase());
            let everyone = it.everyone.then(|| "everyone".into());
            let groups = it.groups.iter().map(|it| format!("the group {it}"));
            let texts = (it.texts_by.iter()).map(|it| format!(", with texts by {it}"));
            let pass_on = (it.pass_on).then(|| ", and may mark them to be passed on".into());
            format!(
                "sends {} alerts to {}, at most {} an hour{}",
                Vec::from_iter(kinds).join(" and "),
                Vec::from_iter(everyone.into_iter().chain(groups)).join(", "),
                it.per_hour,
                String::from_iter(texts.chain(pass_on))
            )
        }
    };
    let state = match token.issued_ms {
        Some(ms) => format!("Its secret was made on {}", time(ms)),
        None => "It is refused until you renew it".into(),
    };
    plain(&format!("{}: {may}. {state}.", token.name))
}
