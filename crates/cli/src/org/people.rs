//! The roster and enrolment.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use lantern_agent::http::{Client, ClientError, CutOffs, Invitations, OptOuts};
use lantern_agent::{
    Answered, Group, Invited, Listed, NO_VERSION, Named, Others, PeoplePage, PeopleQuery, Person,
    Renamed, ReplyOutcome, Stage, Upsert, Upserted, group_key,
};
use lantern_notification::find_codes;
use serde_json::Value;

use super::{answers, show};
use crate::terminal::{answer, deliver, plain, unless_unread};

/// Entries in one request.
const SLICE: usize = 2_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a person on the roster, or change the details given.
    Add(Add),
    /// Erase people from the roster, and drop what is unsent to them.
    Remove {
        #[arg(required = true)]
        ids: Vec<String>,
    },
    /// Stop sending to a lost or stolen phone, and keep its owner on the roster.
    CutOff {
        #[arg(required = true)]
        ids: Vec<String>,
        /// What becomes of others who are enrolled on the same phone.
        #[arg(long, value_name = "cut-off|keep", value_parser = super::word::parse::<Others>)]
        others: Option<Others>,
    },
    /// Mark people as wanting no alerts. They cannot be invited, and no import undoes that.
    OptOut {
        #[arg(required = true)]
        ids: Vec<String>,
        /// They have asked to come back. Invite them afterwards.
        #[arg(long)]
        undo: bool,
    },
    /// Withdraw people's unanswered invitations.
    Withdraw {
        #[arg(required = true)]
        ids: Vec<String>,
    },
    /// List the roster.
    People {
        /// Words in any order, each part of an id, a name or a field.
        #[arg(long)]
        search: Option<String>,
        #[arg(long)]
        group: Option<String>,
        /// Only those who have neither enrolled nor opted out.
        #[arg(long)]
        not_enrolled: bool,
        #[arg(long, conflicts_with = "not_enrolled")]
        opted_out: bool,
        /// Only those who have not been invited either.
        #[arg(long, conflicts_with = "opted_out")]
        not_invited: bool,
    },
    /// List the groups.
    Groups,
    /// Rename a group, a field or a value, for all who have it and in scheduled alerts.
    #[command(subcommand)]
    Rename(answers::Rename),
    /// Print single-use invitations. Invite someone again to replace their phone.
    Invite(Invite),
    /// List who has joined and left lately, and the replies that wait for your decision.
    Replies {
        /// Turn down these waiting reply codes.
        #[arg(long, value_name = "CODE", num_args = 1..)]
        dismiss: Vec<String>,
    },
    /// Enrol people from their reply codes, or opt them out from their leave codes. Fails if any is rejected.
    Accept {
        #[arg(required_unless_present = "file")]
        codes: Vec<String>,
        /// Read codes from a file, among whatever other text.
        #[arg(long)]
        file: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Add {
    /// Your own name for them, such as a member number.
    id: String,
    #[command(flatten)]
    naming: Naming,
    /// Give them another id. They keep their phone, their alerts and any opt-out.
    #[arg(long, value_name = "ID")]
    new_id: Option<String>,
    /// Set a field. An empty value removes it.
    #[arg(long, value_name = "NAME=VALUE", value_parser = field)]
    field: Vec<(String, String)>,
    /// Put them in a group.
    #[arg(long)]
    group: Vec<String>,
    /// Take them out of a group.
    #[arg(long, value_name = "GROUP")]
    leave: Vec<String>,
    #[command(flatten)]
    answers: answers::Args,
}

#[derive(clap::Args)]
struct Naming {
    #[arg(long, requires = "id")]
    name: Option<String>,
    /// `same` for the same person under another name, who keeps the phone. `new` for someone else,
    /// even of the same name: the id's earlier holder is removed, and nothing of theirs passes on.
    #[arg(long, value_name = "same|new", requires = "name", value_parser = super::word::parse::<Renamed>)]
    renamed: Option<Renamed>,
}

#[derive(clap::Args)]
pub struct Invite {
    /// Added to the roster, if they are not on it.
    #[arg(
        required_unless_present = "not_enrolled",
        conflicts_with = "not_enrolled"
    )]
    id: Option<String>,
    #[command(flatten)]
    naming: Naming,
    /// Invite everyone who has not enrolled, a line each.
    #[arg(long)]
    not_enrolled: bool,
    /// Only those in this group.
    #[arg(long, conflicts_with = "id")]
    group: Option<String>,
    /// Only those whom this search finds.
    #[arg(long, conflicts_with = "id")]
    search: Option<String>,
    /// Only those who have no invitation yet.
    #[arg(long, conflicts_with = "id")]
    not_invited: bool,
    /// Withdraw unanswered invitations, where they would otherwise be printed again.
    #[arg(long)]
    renew: bool,
}

pub fn run(command: Command, client: &Client, json: bool) -> Result<ExitCode> {
    match command {
        Command::Add(args) => add(client, args, json)?,
        Command::Remove { ids } => done(client.delete("people", &ids)?, json, "Removed.")?,
        Command::CutOff { ids, others } => cut_off(client, CutOffs { ids, others }, json)?,
        Command::OptOut { ids, undo } => {
            let (opted_out, said) = match undo {
                true => (false, "They can be invited again."),
                false => (true, "Opted out."),
            };
            done(
                client.post("opt-outs", &OptOuts { ids, opted_out })?,
                json,
                said,
            )?;
        }
        Command::Withdraw { ids } => withdraw(client, ids, json)?,
        Command::People {
            search,
            group,
            not_enrolled,
            opted_out,
            not_invited,
        } => {
            let not_enrolled = not_enrolled || not_invited;
            let query = PeopleQuery {
                search,
                group,
                enrolled: not_enrolled.then_some(false),
                opted_out: (not_enrolled || opted_out).then_some(opted_out),
                invited: not_invited.then_some(false),
                ..PeopleQuery::default()
            };
            unless_unread(each_page(client, query, |page| {
                (page.people.iter()).try_for_each(|it| deliver(it, json, describe))
            }))?;
        }
        Command::Groups => {
            let describe = |it: &Group| {
                format!(
                    "{}\t{} people\t{} enrolled",
                    plain(&it.name),
                    it.people,
                    it.enrolled
                )
            };
            client
                .get::<Vec<Group>>("groups", &())?
                .iter()
                .try_for_each(|it| answer(it, json, describe))?;
        }
        Command::Rename(what) => answers::rename(what, client, json)?,
        Command::Invite(args) => invite(client, args, json)?,
        Command::Replies { dismiss } => super::replies::run(client, &dismiss, json)?,
        Command::Accept { codes, file } => return accept(client, codes, file, json),
    }
    Ok(ExitCode::SUCCESS)
}

fn done(value: Value, json: bool, said: &str) -> Result<()> {
    answer(&value, json, |_| said.into())
}

fn person(client: &Client, id: &str) -> Result<Listed, ClientError> {
    let escaped: String = id.bytes().map(|byte| format!("%{byte:02X}")).collect();
    client.get(&format!("people/{escaped}"), &())
}

/// An invitation that has been answered is gone already, and whoever answered it is enrolled.
fn withdraw(client: &Client, ids: Vec<String>, json: bool) -> Result<()> {
    let value: Value = client.delete("invitations", &ids)?;
    let people = ids.iter().filter_map(|id| person(client, id).ok());
    let enrolled = people
        .filter(|it| it.stage == Stage::Enrolled)
        .map(|it| it.person);
    let enrolled = Vec::from_iter(enrolled.map(|Person { id, name, .. }| Named { id, name }));
    let said = match enrolled.is_empty() {
        true => "Withdrawn.".into(),
        false => format!(
            "No invitation of theirs works now, but a phone is enrolled for {}. If a stranger answered, cut it off.",
            show::people(&enrolled)
        ),
    };
    done(value, json, &said)
}

fn cut_off(client: &Client, wanted: CutOffs, json: bool) -> Result<()> {
    let value: Value = client
        .post("cut-offs", &wanted)
        .map_err(advise(", with `--others cut-off` or `--others keep`"))?;
    let people: Vec<Named> = serde_json::from_value(value["cut_off"].clone())?;
    match people.is_empty() {
        true => done(value, json, "They have no phone to cut off."),
        false => done(
            value,
            json,
            &format!(
                "Cut off: {}. Invite them again for a new phone.",
                show::people(&people)
            ),
        ),
    }
}

fn add(client: &Client, args: Add, json: bool) -> Result<()> {
    if args.new_id.is_some() || !args.leave.is_empty() {
        // A slip in the id must not add someone.
        person(client, &args.id)?;
    }
    if !args.leave.is_empty() {
        let groups: Vec<Group> = client.get("groups", &())?;
        for name in &args.leave {
            let exists = groups
                .iter()
                .any(|it| group_key(&it.name) == group_key(name));
            ensure!(
                exists,
                "there is no group {name:?} to leave, so nothing was changed"
            );
        }
    }
    let route = args.answers.route();
    let counts = edit(client, &args.id, args.naming, &route, |person| {
        if let Some(id) = args.new_id {
            person.id = id;
        }
        person.fields.retain(|_, value| !value.is_empty());
        for (name, value) in args.field {
            let known = person
                .fields
                .keys()
                .find(|it| group_key(it) == group_key(&name));
            person.fields.insert(known.cloned().unwrap_or(name), value);
        }
        person.groups.extend(args.group);
        let left = Vec::from_iter(args.leave.iter().map(|name| group_key(name)));
        person
            .groups
            .retain(|name| !left.contains(&group_key(name)));
        let cleared = person.fields.extract_if(.., |_, value| value.is_empty());
        cleared.map(|it| it.0).collect()
    })?;
    let word = if counts.added > 0 { "Added" } else { "Updated" };
    answer(&counts, json, |it| {
        format!("{word}.{}", super::answers::differing(it))
    })
}

fn invite(client: &Client, args: Invite, json: bool) -> Result<()> {
    let Some(id) = args.id else {
        return invite_all(client, args, json);
    };
    edit(client, &id, args.naming, "people", |_| Vec::new())?;
    let (ids, renew) = (vec![id], args.renew);
    let [invited]: [Invited; 1] = client.post("invitations", &Invitations { ids, renew })?;
    if !invited.shares_phone_with.is_empty() {
        let others = show::people(&invited.shares_phone_with);
        eprintln!(
            "Their present phone is shared with {others}, whom this invitation does not move."
        );
    }
    deliver(&invited, json, |invited| invited.invitation.clone())
}

fn field(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.trim().into(), value.into()))
}

/// Changes the details that it reads, and fails if someone else has changed them meanwhile.
/// `change` returns the names of the fields that it has cleared.
fn edit(
    client: &Client,
    id: &str,
    Naming { name, renamed }: Naming,
    route: &str,
    change: impl FnOnce(&mut Person) -> Vec<String>,
) -> Result<Upserted> {
    ensure!(!id.is_empty(), "an id cannot be empty");
    let known = match person(client, id) {
        Err(ClientError::Problem(problem)) if problem.status == 404 => None,
        found => Some(found?),
    };
    let (mut person, uid, version) = match known {
        None => (Person::with_id(id.into()), None, NO_VERSION.into()),
        Some(it) if renamed == Some(Renamed::New) => {
            (Person::with_id(it.person.id), Some(it.uid), it.version)
        }
        Some(it) => (it.person, Some(it.uid), it.version),
    };
    person.name = name.unwrap_or(person.name);
    let cleared = change(&mut person);
    let upsert = Upsert {
        person,
        uid,
        version: Some(version),
        renamed,
        cleared,
    };
    let posted = client.post(route, &[upsert]);
    Ok(posted.map_err(advise(", with `--renamed same` or `--renamed new`"))?)
}

/// Adds the options that answer it to the agent's question about some people.
fn advise(options: &str) -> impl Fn(ClientError) -> ClientError {
    move |error| match error {
        ClientError::Problem(mut problem) if problem.people.is_some() => {
            problem.error += options;
            ClientError::Problem(problem)
        }
        error => error,
    }
}

fn each_page(
    client: &Client,
    mut query: PeopleQuery,
    mut visit: impl FnMut(PeoplePage) -> Result<()>,
) -> Result<()> {
    query.limit = SLICE;
    loop {
        let page: PeoplePage = client.get("people", &query)?;
        let next = page.next;
        visit(page)?;
        match next {
            Some(next) => query.from = next,
            None => return Ok(()),
        }
    }
}

fn describe(listed: &Listed) -> String {
    let mut stage = String::from(match (listed.stage, listed.has_invitation) {
        _ if listed.opted_out => "opted out",
        (Stage::NotInvited, _) => "not invited",
        (Stage::Invited, _) => "invited",
        (Stage::Enrolled, false) => "enrolled",
        (Stage::Enrolled, true) => "enrolled, new phone invited",
    });
    if !listed.shares_phone_with.is_empty() {
        stage += &format!(
            ", shares a phone with {}",
            show::people(&listed.shares_phone_with)
        );
    }
    let person = &listed.person;
    let groups = Vec::from_iter(person.groups.iter().map(String::as_str)).join(", ");
    [&person.id, &person.name, &stage, &groups]
        .map(|text| plain(text))
        .join("\t")
}

fn invite_all(client: &Client, args: Invite, json: bool) -> Result<()> {
    let (progress, renew) = (ProgressBar::no_length(), args.renew);
    let query = PeopleQuery {
        search: args.search,
        group: args.group,
        invited: args.not_invited.then_some(false),
        enrolled: Some(false),
        opted_out: Some(false),
        ..PeopleQuery::default()
    };
    each_page(client, query, |page| {
        let ids = page.people.into_iter().map(|listed| listed.uid).collect();
        let invited: Vec<Invited> = client.post("invitations", &Invitations { ids, renew })?;
        progress.set_length(page.total);
        progress.inc(invited.len() as u64);
        let describe = |it: &Invited| {
            [&it.id, &it.name, &it.invitation]
                .map(|text| plain(text))
                .join("\t")
        };
        progress.suspend(|| {
            invited
                .iter()
                .try_for_each(|it| deliver(it, json, describe))
        })
    })
}

/// Arguments are joined, since the shell splits a code that was wrapped.
fn accept(
    client: &Client,
    words: Vec<String>,
    file: Option<PathBuf>,
    json: bool,
) -> Result<ExitCode> {
    let mut text = words.join(" ");
    if let Some(path) = file {
        let bytes =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        // Only a code's own letters count, so this serves for UTF-16 and code pages too.
        text += &String::from_utf8_lossy(&bytes);
    }
    let codes = Vec::from_iter(find_codes(&text).into_iter().map(|found| found.text));
    ensure!(
        !codes.is_empty(),
        "there is no code there; a reply code begins with lantern:reply:"
    );
    let progress = ProgressBar::new(codes.len() as u64);
    let mut is_rejected = false;
    for slice in codes.chunks(SLICE) {
        let answers: Vec<Answered> = client.post("replies", &slice)?;
        progress.inc(slice.len() as u64);
        progress
            .suspend(|| (answers.iter()).try_for_each(|it| answer(it, json, describe_answer)))?;
        is_rejected |=
            (answers.iter()).any(|it| matches!(it.outcome, ReplyOutcome::Rejected { .. }));
    }
    Ok(ExitCode::from(u8::from(is_rejected)))
}

fn describe_answer(Answered { code, outcome }: &Answered) -> String {
    let (what, id, name, sharers, left) = match outcome {
        ReplyOutcome::Rejected { reason } => {
            return plain(&format!("Rejected {code:.32}: {reason}"));
        }
        ReplyOutcome::OptedOut { people } => return format!("Opted out {}", show::people(people)),
        ReplyOutcome::Enrolled {
            id,
            name,
            shares_phone_with,
        } => ("Enrolled", id, name, shares_phone_with, Vec::new()),
        ReplyOutcome::AlreadyEnrolled {
            id,
            name,
            shares_phone_with,
        } => ("Already enrolled:", id, name, shares_phone_with, Vec::new()),
        ReplyOutcome::Replaced {
            id,
            name,
            shares_phone_with,
            left_on_old_phone,
        } => (
            "Replaced the phone of",
            id,
            name,
            shares_phone_with,
            Vec::from_iter(left_on_old_phone.iter().map(|it| it.named.clone())),
        ),
    };
    let mut line = plain(format!("{what} {id} {name}").trim_end());
    if !sharers.is_empty() {
        line += &format!(", on a phone shared with {}", show::people(sharers));
    }
    if !left.is_empty() {
        line += &format!(
            ". The old phone still gets alerts for {}; if it is lost, use `lantern org cut-off` and invite them again",
            show::people(&left)
        );
    }
    line
}
