//! Following desks, and deciding what waits to be passed on.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lantern_agent::http::{Client, Follow};
use lantern_agent::{AlertId, Desk, Fate, Following, Incoming, Kind, Rule, Unfollowed, any_of};
use lantern_protocol::OrganizerId;

use crate::terminal::{answer, plain, quoted, time};

const SHOWN_RECENT: usize = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Follow a desk, and pass the alerts that it marks on to your members.
    Follow {
        /// The desk's invitation for you, as a code or a link.
        invitation: String,
        #[command(flatten)]
        choices: Choices,
    },
    /// List the desks that you follow and the alerts that wait for you, or act on one.
    Following {
        #[command(subcommand)]
        act: Option<Act>,
    },
}

#[derive(clap::Subcommand)]
pub enum Act {
    /// Change a desk's rule. What you leave out stays as it is.
    Change {
        /// The desk's number.
        desk: u32,
        #[command(flatten)]
        choices: Choices,
    },
    /// Stop following a desk, and drop what waits from it.
    End { desk: u32 },
    /// Pass on an alert that waits for you.
    Approve { desk: u32, alert: AlertId },
    /// Do not pass on an alert that waits.
    Drop { desk: u32, alert: AlertId },
}

#[derive(clap::Args, Default, PartialEq)]
pub struct Choices {
    /// Any of safety, eviction and vote, with commas between [default: all].
    #[arg(long, value_delimiter = ',', value_parser = super::word::parse::<Kind>)]
    kinds: Vec<Kind>,
    /// Pass alerts on to this group alone.
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// Pass them on to everyone, which is the default.
    #[arg(long, conflicts_with = "group")]
    all: bool,
    /// Each alert, and each correction, waits for your approval.
    #[arg(long)]
    approve: bool,
    /// Alerts go by themselves, which is the default.
    #[arg(long, conflicts_with = "approve")]
    automatic: bool,
    /// Past so many in an hour, alerts wait for you. Corrections do not count [default: 10].
    #[arg(long, value_name = "N")]
    per_hour: Option<u32>,
    /// The field that holds people's languages [default: the one with "lang" in its name].
    #[arg(long, value_name = "FIELD")]
    language_field: Option<String>,
}

impl Choices {
    fn over(self, rule: Rule) -> Rule {
        let kinds = Some(self.kinds).filter(|it| !it.is_empty());
        let language_field = self.language_field.or(rule.language_field);
        Rule {
            kinds: kinds.unwrap_or(rule.kinds),
            group: self.group.or(rule.group).filter(|_| !self.all),
            approve: (self.approve || rule.approve) && !self.automatic,
            per_hour: self.per_hour.unwrap_or(rule.per_hour),
            language_field: language_field.filter(|it| !it.is_empty()),
        }
    }
}

pub fn run(command: Command, client: &Client, json: bool) -> Result<ExitCode> {
    let following = || client.get::<Following>("following", &());
    let rule_for = |desk: OrganizerId| {
        let mut desks = following()?.desks.into_iter();
        anyhow::Ok(desks.find(|it| it.desk == desk).map(|it| it.rule))
    };
    let decide = |desk: u32, alert: AlertId, what: &str, hoped: Fate| {
        let it: Incoming = client.post(&format!("following/{desk}/alerts/{alert}/{what}"), &())?;
        answer(&it, json, incoming)?;
        let is_on_its_way = it.fate == Fate::Open && it.hold.is_none();
        anyhow::Ok(ExitCode::from(u8::from(it.fate != hoped && !is_on_its_way)))
    };
    let act = match command {
        Command::Following { act } => act,
        Command::Follow {
            invitation,
            choices,
        } => {
            // A renewal keeps the rule. The agent says what is wrong with a code that is no invitation.
            let parsed = invitation.parse::<lantern_notification::Invitation>().ok();
            let known = parsed.map(|it| rule_for(it.organizer())).transpose()?;
            let rule = choices.over(known.flatten().unwrap_or_default());
            let followed = client.post(
                "following",
                &Follow {
                    invitation,
                    rule: Some(rule),
                    keeps_rule: false,
                },
            )?;
            return answer(&followed, json, desk).map(|()| ExitCode::SUCCESS);
        }
    };
    match act {
        None => answer(&following()?, json, describe)?,
        Some(Act::Change { desk: id, choices }) => {
            ensure!(
                choices != Choices::default(),
                "say what to change; see --help"
            );
            let unknown = || format!("this agent does not follow organizer {id}");
            let rule = choices.over(rule_for(OrganizerId(id))?.with_context(unknown)?);
            answer(&client.put(&format!("following/{id}"), &rule)?, json, desk)?;
        }
        Some(Act::End { desk }) => {
            let ended = client.delete(&format!("following/{desk}"), &())?;
            answer(&ended, json, |it: &Unfollowed| {
                format!(
                    "You no longer follow that desk, and the agent tells it so. Alerts that were waiting, and are dropped: {}.",
                    it.dropped
                )
            })?;
        }
        Some(Act::Approve { desk, alert }) => {
            return decide(desk, alert, "approve", Fate::PassedOn);
        }
        Some(Act::Drop { desk, alert }) => return decide(desk, alert, "drop", Fate::Dropped),
    }
    Ok(ExitCode::SUCCESS)
}

/// What waits comes last, where a terminal shows it.
fn describe(all: &Following) -> String {
    if all.desks.is_empty() {
        return "You follow no desk. Ask one for an invitation, and give it to `lantern org follow`.".into();
    }
    let mut parts = Vec::from_iter(all.desks.iter().map(desk));
    parts.push(match (all.is_current, all.as_of_ms) {
        (true, _) => "The agent has read every page up to now.".into(),
        (false, Some(ms)) => format!("The agent has read only up to {}.", time(ms)),
        (false, None) => "The agent has read no page yet.".into(),
    });
    parts.extend((all.pruned_pages > 0).then(|| {
        let pages = all.pruned_pages;
        format!("Relays dropped {pages} pages before it read them, which may have held alerts.")
    }));
    parts.extend(all.recent.iter().take(SHOWN_RECENT).rev().map(incoming));
    parts.extend(all.waiting.iter().map(|it| {
        let (desk, alert, said) = (it.desk, it.alert, incoming(it));
        let approve = format!("\n  lantern org following approve {desk} {alert}");
        let approve = it.hold.as_ref().map_or("", |_| &approve);
        format!("{said}{approve}\n  lantern org following drop {desk} {alert}")
    }));
    parts.join("\n\n")
}

fn desk(it: &Desk) -> String {
    let rule = &it.rule;
    let kinds = Vec::from_iter(rule.kinds.iter().map(word)).join(", ");
    let to = (rule.group.as_ref()).map_or("everyone".into(), |it| format!("the group {it}"));
    let when = match rule.approve {
        true => "once you approve each".into(),
        false => format!("by themselves, up to {} an hour", rule.per_hour),
    };
    let languages = match &it.languages_by {
        Some(field) => format!("Each person gets the language under \"{field}\"."),
        None => "All get the desk's main text, since no field holds languages.".into(),
    };
    let rule = format!(
        "Desk {}, {}: its alerts ({kinds}) go to {to} {when}. {languages}",
        it.desk, it.name
    );
    let reply = it.reply.iter().map(|it| format!("The reply code is {it}"));
    let lines = [rule].into_iter().chain(it.trouble.clone()).chain(reply);
    Vec::from_iter(lines.map(|it| plain(&it))).join("\n")
}

fn incoming(it: &Incoming) -> String {
    let what = match it.is_correction {
        true => "correction",
        false => "alert",
    };
    let urgent = if it.urgent { "urgent " } else { "" };
    let own = it.passed_on_as.filter(|_| it.fate == Fate::PassedOn);
    let mut lines = vec![
        format!(
            "{}, {}: {urgent}{} {what} {}.{} {}{}",
            time(it.published_ms),
            plain(&it.desk_name),
            word(&it.kind),
            it.alert,
            super::show::times(None, it.expires_ms.filter(|_| it.fate == Fate::Open)),
            plain(&it.why),
            own.map_or(String::new(), |id| format!(" Yours is {id}.")),
        ),
        quoted(&it.text, "  | "),
    ];
    for variant in &it.variants {
        lines.push(format!("  For {}:", plain(&any_of(&variant.values))));
        lines.push(quoted(&variant.text, "  | "));
    }
    if let Some(text) = it.earlier_text.as_ref().filter(|_| it.fate == Fate::Open) {
        lines.extend(["  It takes the place of:".into(), quoted(text, "  | ")]);
    }
    lines.join("\n")
}

fn word(kind: &Kind) -> String {
    format!("{kind:?}").to_lowercase()
}
