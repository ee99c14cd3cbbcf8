//! Sending alerts, and following them.

use std::io::{IsTerminal, stdin};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use indicatif::ProgressBar;
use lantern_agent::http::{Client, ClientError};
use lantern_agent::{
    Accepted, Affected, AlertId, AlertStatus, AlertsPage, AlertsQuery, Audience, Draft, Kind, Miss,
    Preview, State, Unreached,
};
use lantern_protocol::clock::now_ms;

use super::audience::Whom;
use super::show;
use super::time::When;
use crate::terminal::{answer, plain, remark};

/// At a terminal, an alert to this many people is confirmed first.
const LARGE_AUDIENCE: u64 = 100;
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send an alert. Exits with 3 if the agent refuses it.
    Send(Send),
    /// Show the latest alerts, or one, and for how many people each is saved.
    Sent {
        alert: Option<AlertId>,
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: usize,
        /// Only those that are scheduled or queued.
        #[arg(long)]
        open: bool,
    },
    /// Change a scheduled alert. What you leave out stays as it is.
    Edit(Edit),
    /// Stop what is unsent of an alert, or fail if nothing is. What is saved cannot be taken back: correct it.
    Cancel { alert: AlertId },
    /// Give today's values to those for whom a merged alert is held, and send it to them.
    Release(Release),
    /// Send a scheduled alert that fell due before this device took over, and waits for your word.
    Renew { alert: AlertId },
}

#[derive(clap::Args)]
pub struct Release {
    alert: AlertId,
    /// Only for these people, whose values are replaced even if it has some.
    ids: Vec<String>,
    /// Refuse if anything has changed since `sent` showed this plan.
    #[arg(long, value_name = "PLAN", conflicts_with = "ids")]
    confirm: Option<String>,
    /// At a terminal, do not show who is held and ask first.
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("aim").args(["to", "group", "all", "corrects"]).required(true).multiple(true))]
pub struct Send {
    /// The text, or - to read it from standard input.
    #[arg(allow_hyphen_values = true, value_parser = super::text::read_positional)]
    text: String,
    /// The alert that this corrects. Those who may have it get this one, and so do those still due it, in its place.
    #[arg(long, value_name = "ALERT")]
    corrects: Option<AlertId>,
    /// The newest correction of that alert that you have seen. Needed if someone else wrote it.
    #[arg(long, value_name = "ALERT", requires = "corrects")]
    seen: Option<AlertId>,
    /// vote, eviction or safety [default: that of the corrected alert, or else safety].
    #[arg(long, value_parser = super::word::parse::<Kind>)]
    kind: Option<Kind>,
    /// Go ahead of your other alerts. An urgent alert's correction always does.
    #[arg(long)]
    urgent: bool,
    /// Ask the organizers who follow you to pass it on to their members. A correction does anyway, once one of them has a marked version.
    #[arg(long)]
    pass_on: bool,
    /// Fill in {{name}}, {{id}} and {{FIELD}} for each person. This makes a large alert slower.
    #[arg(long)]
    merge: bool,
    /// Correct it with today's values, and not with those that it was confirmed with.
    #[arg(long, requires = "corrects")]
    new_values: bool,
    /// Send later: a time such as "2030-05-01 09:00", local unless a zone follows, or a wait such as 2h.
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    at: Option<When>,
    /// When the alert stops mattering, written as for --at.
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    expires: Option<When>,
    /// Do not take over the expiry of the alert that this corrects.
    #[arg(long, conflicts_with = "expires")]
    never_expires: bool,
    /// Sending twice with one key sends once.
    #[arg(long)]
    key: Option<String>,
    /// When this correction was first written, as for --at. A repeat after a restore then undoes no later one.
    #[arg(long, value_name = "TIME", value_parser = When::parse_unix_ms, requires = "corrects")]
    written: Option<u64>,
    /// Show what would be sent, and send nothing.
    #[arg(long)]
    preview: bool,
    /// Do not ask before sending to 100 people or more, or an alert to pass on.
    #[arg(long)]
    yes: bool,
    /// Wait until the alert ends. Fails unless it was saved for everyone, and for each person and group that it names.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    whom: Whom,
}

#[derive(clap::Args)]
pub struct Edit {
    alert: AlertId,
    /// The new text, or - to read it from standard input.
    #[arg(allow_hyphen_values = true, value_parser = super::text::read_positional)]
    text: Option<String>,
    /// Drop its other texts, before adding any that --text-for gives.
    #[arg(long)]
    one_text: bool,
    /// The newest correction that you have seen. Needed if someone else wrote one after this.
    #[arg(long, value_name = "ALERT")]
    seen: Option<AlertId>,
    #[arg(long, value_parser = super::word::parse::<Kind>)]
    kind: Option<Kind>,
    #[arg(long)]
    merge: bool,
    /// Whether the organizers who follow you are to pass it on.
    #[arg(long, value_name = "true|false")]
    pass_on: Option<bool>,
    /// Merge today's values, and not those that it was confirmed with.
    #[arg(long)]
    new_values: bool,
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    at: Option<When>,
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    expires: Option<When>,
    #[command(flatten)]
    whom: Whom,
}

/// What `send --wait` prints.
#[derive(serde::Serialize)]
struct Ended<'a> {
    #[serde(flatten)]
    status: AlertStatus,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    unreached: &'a [Unreached],
}

pub fn run(command: Command, client: &Client, json: bool) -> Result<ExitCode> {
    let alerts = match command {
        Command::Send(args) => return send(&args, client, json),
        Command::Sent {
            alert: Some(id), ..
        } => vec![status(client, id)?],
        Command::Sent {
            alert: None,
            limit,
            open,
        } => {
            client
                .get::<AlertsPage>(
                    "alerts",
                    &AlertsQuery {
                        before: None,
                        limit,
                        open,
                        lately: false,
                    },
                )?
                .alerts
        }
        Command::Edit(args) => return edit(args, client, json),
        Command::Renew { alert } => vec![client.post(&format!("alerts/{alert}/renew"), &())?],
        Command::Release(args) => vec![release(&args, client)?],
        Command::Cancel { alert } => return cancel(client, alert, json),
    };
    alerts
        .iter()
        .try_for_each(|alert| answer(alert, json, show::alert))?;
    Ok(ExitCode::SUCCESS)
}

fn status(client: &Client, alert: AlertId) -> Result<AlertStatus> {
    Ok(client.get(&format!("alerts/{alert}"), &())?)
}

fn release(args: &Release, client: &Client) -> Result<AlertStatus> {
    let (alert, mut plan) = (args.alert, args.confirm.clone());
    if plan.is_none() && args.ids.is_empty() && !args.yes && stdin().is_terminal() {
        let seen = status(client, alert)?;
        let held = seen.held.ok_or_else(|| anyhow!("it is held for nobody"))?;
        confirm(&plain(&format!("Held for {held}.")))?;
        plan = seen.release_plan;
    }
    let query = plan.map_or(String::new(), |it| format!("?confirm={it}"));
    Ok(client.post(&format!("alerts/{alert}/release{query}"), &args.ids)?)
}

fn cancel(client: &Client, alert: AlertId, json: bool) -> Result<ExitCode> {
    let status: AlertStatus = client.post(&format!("alerts/{alert}/cancel"), &())?;
    answer(&status, json, show::alert)?;
    ensure!(
        status.state == State::Cancelled,
        "nothing was cancelled, since the alert had ended; correct it with `send --corrects`"
    );
    Ok(ExitCode::SUCCESS)
}

fn send(args: &Send, client: &Client, json: bool) -> Result<ExitCode> {
    let mut draft = args.draft(client)?;
    settle_merging(&mut draft, client, "previews");
    let is_repeat = |draft: &Draft| {
        client
            .post("previews", draft)
            .is_ok_and(|it: Preview| it.repeat)
    };
    if args.key.is_some() && args.corrects.is_some() && args.kind.is_none() {
        // A later correction may have changed the kind that this command took over the first time.
        let of_kind = |kind| Draft {
            kind: Some(kind),
            ..draft.clone()
        };
        let drafts = [Kind::Vote, Kind::Eviction, Kind::Safety].map(of_kind);
        draft = drafts.into_iter().find(is_repeat).unwrap_or(draft);
    }
    ensure!(
        !has_passed(&draft) || is_repeat(&draft),
        "that time has passed"
    );
    if args.preview {
        answer(&client.post("previews", &draft)?, json, show::preview)?;
        return Ok(ExitCode::SUCCESS);
    }
    let (asks, by_field) = (
        !args.yes && stdin().is_terminal(),
        draft.texts.is_some() || !draft.to.filters().is_empty(),
    );
    // A script's token opens no preview.
    if !client.is_script() && (asks || by_field || (draft.merge && draft.corrects.is_some())) {
        let preview: Preview = client.post("previews", &draft)?;
        if asks && (preview.recipients >= LARGE_AUDIENCE || preview.pass_on) {
            confirm(&show::preview(&preview))?;
            draft.confirm = Some(preview.plan);
        } else if by_field {
            // A value that she did not think of is seen even when nothing is asked.
            remark(&show::preview(&preview));
        } else {
            warn_of_kept_values(&preview);
        }
    }
    let accepted: Accepted = client.post("alerts", &draft).map_err(|error| match error {
        ClientError::Transport(_) | ClientError::Malformed(_) => anyhow!(
            "{error}; the alert may have been accepted, so look at `lantern org sent` before you send it again"
        ),
        error => error.into(),
    })?;
    if args.wait && accepted.was_saved.is_none() {
        warn_of_unreached(&accepted);
    }
    ensure!(
        !args.wait || accepted.was_saved != Some(false),
        "alert {} was not saved for everyone, and has been erased",
        accepted.alert
    );
    if !args.wait || accepted.was_saved.is_some() {
        let word = if accepted.repeat {
            "was already accepted"
        } else {
            "accepted"
        };
        // From here a failure would invite a retry, which would send it twice.
        let status = status(client, accepted.alert).ok();
        let later = status
            .as_ref()
            .filter(|it| it.state == State::Scheduled)
            .map(|it| it.send_ms);
        let times = show::times(later, status.and_then(|it| it.expires_ms));
        let printed = answer(&accepted, json, |it| {
            format!(
                "Alert {} {word}, for {}.{times}{}{}",
                it.alert,
                show::count(it.recipients),
                mark(it).map_or(String::new(), |it| format!(" {it}")),
                show::unreached(&it.unreached)
            )
        });
        warn_if_unprinted(printed, accepted.alert);
        return Ok(ExitCode::SUCCESS);
    }
    let (progress, mut was_scheduled) = (ProgressBar::new(accepted.recipients), false);
    loop {
        let status = status(client, accepted.alert).map_err(|error| {
            anyhow!("alert {} was accepted, so do not send it again, but it cannot be followed: {error}", accepted.alert)
        })?;
        progress.set_position(status.saved);
        was_scheduled |= status.state == State::Scheduled;
        let is_stuck = |held: &Affected| status.saved + held.count >= status.recipients;
        if !status.state.is_open() || status.held.as_ref().is_some_and(is_stuck) {
            progress.finish_and_clear();
            // Until an alert starts, people can enrol and groups can fill. Whoever did not is among the dropped.
            let is_missed = |it: &Unreached| match it.reason {
                Miss::UnknownPerson => true,
                Miss::NotEnrolled | Miss::OptedOut => !was_scheduled,
                Miss::UnknownGroup => !was_scheduled || !status.missing.is_empty(),
                Miss::EmptyGroup | Miss::UnknownValue | Miss::EmptyValue => false,
            };
            let has_missed_some = status.state != State::Saved
                || status.dropped > 0
                || accepted.unreached.iter().any(is_missed);
            let unreached = &accepted.unreached;
            let ended = Ended { status, unreached };
            let printed = answer(&ended, json, |it| show::alert(&it.status));
            warn_if_unprinted(printed, accepted.alert);
            return Ok(ExitCode::from(u8::from(has_missed_some)));
        }
        std::thread::sleep(POLL);
    }
}

fn mark(accepted: &Accepted) -> Option<String> {
    let texts = || show::passed_on(&accepted.languages_passed_on);
    (accepted.pass_on).then(|| format!("It is marked to be passed on. {}", texts()))
}

fn warn_of_kept_values(preview: &Preview) {
    show::kept_values(preview).lines().skip(1).for_each(remark);
}

/// The exit code still says what became of the alert.
fn warn_if_unprinted(printed: Result<()>, alert: AlertId) {
    if let Err(error) = printed {
        remark(&format!(
            "Warning: alert {alert} was accepted, but that could not be printed: {error}"
        ));
    }
}

fn confirm(shown: &str) -> Result<()> {
    eprint!("{shown}\nSend it? [y/N] ");
    let reply = stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(is_yes(&reply), "nothing was sent");
    Ok(())
}

fn is_yes(reply: &str) -> bool {
    matches!(reply.trim().to_lowercase().as_str(), "y" | "yes")
}

impl Send {
    fn draft(&self, client: &Client) -> Result<Draft> {
        let original = self.corrects.map(|it| status(client, it)).transpose()?;
        let newest = original.as_ref().and_then(|it| it.to_correct);
        let original = newest
            .map(|it| status(client, it))
            .transpose()?
            .or(original);
        // Spelled out, so that a key from release 0.3 still finds the same draft.
        let kind = self.kind.or(original.as_ref().map(|it| it.kind));
        let texts = self.whom.texts(None)?;
        if texts.is_none() && original.as_ref().is_some_and(|it| it.texts.is_some()) {
            remark(
                "Warning: the original has several texts. Without --text-for, everyone gets this one.",
            );
        }
        if !self.pass_on
            && original
                .iter()
                .any(|it| it.pass_on && !it.corrections_pass_on)
        {
            remark(
                "Warning: no follower has the original, so without --pass-on this is not passed on.",
            );
        }
        let corrects = self.corrects;
        let to = self.whom.audience()?;
        let to = to.or(corrects.map(Audience::RecipientsOf));
        let (send_ms, send_in_ms) = When::split(self.at);
        let (expires_ms, expires_in_ms) = When::split(self.expires);
        Ok(Draft {
            key: self.key.clone(),
            new_key: false,
            written_ms: self.written,
            to: to.expect("the arguments name an audience"),
            kind,
            urgent: self.urgent,
            text: self.text.clone(),
            texts,
            merge: self.merge,
            is_literal: false,
            new_values: self.new_values,
            pass_on: self.pass_on,
            passes_on: None,
            send_ms,
            expires_ms,
            send_in_ms,
            expires_in_ms,
            never_expires: self.never_expires,
            corrects,
            seen: self.seen,
            confirm: None,
        })
    }
}

fn has_passed(draft: &Draft) -> bool {
    let mut times = [draft.send_ms, draft.expires_ms].into_iter().flatten();
    times.any(|time_ms| time_ms <= now_ms())
}

fn edit(args: Edit, client: &Client, json: bool) -> Result<ExitCode> {
    let old = status(client, args.alert)?;
    let (send_ms, send_in_ms) = When::split(args.at);
    let kept = old.expires_ms.map(|unix_ms| When::At { unix_ms });
    let (expires_ms, expires_in_ms) = When::split(args.expires.or(kept));
    let mut draft = Draft {
        to: args.whom.audience()?.unwrap_or(Draft::default().to),
        kind: args.kind,
        urgent: old.urgent,
        text: args.text.unwrap_or(old.text),
        texts: args.whom.texts(old.texts.filter(|_| !args.one_text))?,
        merge: args.merge || old.merge,
        new_values: args.new_values,
        pass_on: args.pass_on.unwrap_or(old.pass_on),
        send_ms,
        expires_ms,
        send_in_ms,
        expires_in_ms,
        seen: args.seen,
        ..Draft::default()
    };
    ensure!(!has_passed(&draft), "that time has passed");
    let previews = format!("alerts/{}/previews", args.alert);
    settle_merging(&mut draft, client, &previews);
    if draft.merge && !draft.new_values {
        warn_of_kept_values(&client.post(&previews, &draft)?);
    }
    let accepted: Accepted = client.put(&format!("alerts/{}", args.alert), &draft)?;
    warn_of_unreached(&accepted);
    answer(&status(client, accepted.alert)?, json, show::alert)?;
    Ok(ExitCode::SUCCESS)
}

/// For commands whose answer is the alert's progress, which does not have this.
fn warn_of_unreached(accepted: &Accepted) {
    if !accepted.unreached.is_empty() {
        let lines = show::unreached(&accepted.unreached);
        remark(&format!(
            "Warning: it does not reach all that it names.{lines}"
        ));
    }
}

/// The agent says whether braces are fields, if the draft does not.
fn settle_merging(draft: &mut Draft, client: &Client, previews: &str) {
    let variants = draft.texts.iter().flat_map(|it| &it.variants);
    let mut texts = variants.map(|it| &it.text).chain([&draft.text]);
    if draft.merge || !texts.any(|it| it.contains("{{")) {
        return;
    }
    // A script can neither preview nor merge. Any other failure comes again with the draft itself.
    let preview = (!client.is_script()).then(|| client.post::<Preview>(previews, draft));
    match preview {
        Some(Ok(it)) if it.merge => draft.merge = true,
        Some(Err(_)) => {}
        _ => remark("Warning: without --merge, {{...}} is sent as typed."),
    }
}

#[test]
fn yes_in_any_case_sends_the_alert() {
    assert!(["y", "Y", "Yes", "YES\r"].into_iter().all(is_yes));
    assert!(!["", "n", "yesterday"].into_iter().any(is_yes));
}
