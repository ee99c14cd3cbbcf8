//! `lantern org import`.

use std::fs::File;
use std::io::{IsTerminal, Read, stdin};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use lantern_agent::http::Client;
use lantern_agent::{Person, Renamed};
use lantern_console::import::{
    Cause, Counted, CutOff, Error, MAX_FILE_BYTES, Options, Report, Role, Update,
};

use super::answers;
use crate::terminal::{answer, plain};

/// How many entries of each list are shown before an import.
const PREVIEWED: u64 = 10_000;
const CHOOSE: &str = "Name each with --field, --name, --groups, --opt-out or --skip.";
const BLOCKS: &str = "Name a block by its first row, with --keep-rows ROW or --skip-rows ROW; \
    or all with --keep-doubtful-rows or --skip-doubtful-rows.";
const STATUSES: &str = "Answer with --send-if COLUMN=VALUE or --opt-out-if COLUMN=VALUE, or with --field COLUMN. \
    A preview lists them all.";
const DECIDE: &str = "Decide with --same-person ID, which keeps the phone, or --new-person ID, which removes the earlier holder; \
    or for all with --renamed same or --renamed new.";

#[derive(clap::Args)]
pub struct Args {
    /// A CSV, xlsx or ods file.
    file: PathBuf,
    /// Show how the file reads, and change nothing.
    #[arg(long)]
    preview: bool,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    answers: answers::Args,
}

pub fn run(args: &Args, client: &Client, json: bool) -> Result<ExitCode> {
    let mut file = Vec::new();
    File::open(&args.file)
        .and_then(|it| it.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut file))
        .with_context(|| format!("cannot read {}", args.file.display()))?;
    ensure!(file.len() <= MAX_FILE_BYTES, Error::file_too_large());
    let mut options = args.options.clone();
    options.answers = Some(args.answers.answers());
    if !args.preview && !json && options.confirm.is_none() && stdin().is_terminal() {
        let whole = Options {
            listed: options.listed.or(Some(PREVIEWED)),
            ..options.clone()
        };
        options.confirm = Some(confirm(upload(client, true, &whole, file.clone())?)?);
    }
    if args.preview && !json {
        options.listed.get_or_insert(PREVIEWED);
    }
    let report = upload(client, args.preview, &options, file)?;
    if json || !report.columns.is_empty() {
        answer(&report, json, |report| describe(report, args.preview))?;
    }
    if let Some(problem) = report.problem {
        bail!(plain(&problem));
    }
    Ok(ExitCode::SUCCESS)
}

fn upload(client: &Client, preview: bool, options: &Options, file: Vec<u8>) -> Result<Report> {
    let route = if preview {
        "imports/preview"
    } else {
        "imports"
    };
    let progress = ProgressBar::new_spinner().with_message("Reading the file");
    progress.enable_steady_tick(Duration::from_millis(100));
    let report = client.upload(&format!("{route}?{}", options.to_query()), file);
    progress.finish_and_clear();
    report.map_err(|error| match error.to_string() {
        text if text.contains("keep such rows") => anyhow!("{}. {BLOCKS}", plain(&text)),
        text if text.contains("each such value") => anyhow!("{}. {STATUSES}", plain(&text)),
        text if text.contains("that row alone") => {
            anyhow!("{}. Name it with --skip-rows ROW.", plain(&text))
        }
        text if text.contains("same person") => anyhow!("{}. {DECIDE}", plain(&text)),
        text if text.contains("each such column") => anyhow!("{}. {CHOOSE}", plain(&text)),
        text if text.contains("choose the id") => anyhow!("{}. Name it with --id.", plain(&text)),
        _ => error.into(),
    })
}

/// The preview's plan, once she has agreed to anything that it takes from anyone.
fn confirm(preview: Report) -> Result<String> {
    if let Some(problem) = &preview.problem {
        eprintln!("{}", lines(preview.skipped_because.clone()));
        eprintln!("{}", lines(describe_doubts(&preview)));
        eprintln!("{}", lines(describe_renamed(&preview)));
        eprintln!("{}", lines(answers::describe(&preview.departures)));
        bail!(plain(problem));
    }
    if preview.removed > 0 || !preview.cut_off.is_empty() {
        eprintln!("{}", lines(describe_changes(&preview, true)));
        eprint!("Import? [y/N] ");
        let mut answer = String::new();
        stdin().read_line(&mut answer)?;
        let is_yes = ["y", "yes"].contains(&&*answer.trim().to_lowercase());
        ensure!(is_yes, "nothing was imported");
    }
    Ok(preview.plan)
}

fn lines(lines: Vec<String>) -> String {
    Vec::from_iter(lines.iter().map(|line| plain(line))).join("\n")
}

fn describe(report: &Report, preview: bool) -> String {
    let mut lines = describe_columns(report);
    if report.problem.is_none() || report.renamed.count > 0 || !report.departures.is_empty() {
        if preview && report.added.count == 0 {
            lines.extend(report.sample.iter().map(describe_person));
        }
        lines.extend(describe_file(report));
        lines.extend(describe_changes(report, preview));
        let changes = report.changes;
        lines.push(format!(
            "{} people: {} new, {} updated, {} unchanged. Rows repeated: {}, skipped: {}.",
            report.people,
            changes.added,
            changes.updated,
            changes.unchanged,
            report.repeats,
            report.skipped
        ));
        lines.extend(
            super::answers::differing(&changes)
                .lines()
                .skip(1)
                .map(String::from),
        );
        lines.extend(preview.then(|| "This was a preview. Nothing has changed.".into()));
        if preview && report.problem.is_none() {
            lines.push(format!(
                "To import exactly this, put `--confirm {}` in place of `--preview`.",
                report.plan
            ));
        }
    } else {
        lines.extend(report.skipped_because.iter().map(|it| format!("  {it}")));
        lines.extend(describe_doubts(report));
    }
    self::lines(lines)
}

fn describe_columns(report: &Report) -> Vec<String> {
    let (mut kept, mut left_out) = (Vec::new(), Vec::new());
    for column in &report.columns {
        let role = match column.role {
            Role::Id => "id",
            Role::Name => "name",
            Role::Groups => "groups",
            Role::OptOut => "opt-out",
            Role::Field => "field",
            Role::Undecided => "undecided",
            Role::Skip => {
                left_out.extend((!column.example.is_empty()).then_some(&*column.heading));
                continue;
            }
        };
        kept.push(format!("{} ({role})", column.heading));
    }
    let mut lines = vec![format!("Columns: {}", kept.join(", "))];
    if !left_out.is_empty() {
        let columns = left_out.join(", ");
        lines.push(format!("Left out, unless named with --field: {columns}"));
    }
    lines
}

fn describe_file(report: &Report) -> Vec<String> {
    let mut lines = Vec::new();
    if !report.groups.is_empty() {
        let groups = report.groups.iter();
        let groups = Vec::from_iter(groups.map(|(name, people)| format!("{name} ({people})")));
        lines.push(format!(
            "{} groups: {}",
            report.groups.len(),
            groups.join(", ")
        ));
    }
    lines.extend(
        report
            .skipped_because
            .iter()
            .map(|it| format!("Skipped {it}")),
    );
    lines.extend(describe_doubts(report));
    let unread = "Cells that cannot be read, and change nothing";
    lines.extend(section(unread, &report.unread, String::clone));
    if report.opted_out > 0 {
        let count = report.opted_out;
        lines.push(format!(
            "Opted out, and neither invited nor sent to: {count}"
        ));
    }
    lines
}

/// The questions about rows and statuses, with her answers or the options that give them.
fn describe_doubts(report: &Report) -> Vec<String> {
    let mut lines = section("Rows that may not be members", &report.blocks, |it| {
        let answer = match it.keep {
            Some(true) => "kept as people".into(),
            Some(false) => "skipped".into(),
            None => format!("add --keep-rows {0} or --skip-rows {0}", it.first_row),
        };
        format!("{}: {answer}", it.text)
    });
    lines.extend((!report.statuses.is_empty()).then(|| "Statuses that are not certain:".into()));
    lines.extend(report.statuses.iter().map(|it| {
        let value = format!("{}={}", it.column, it.value).replace('\'', r"'\''");
        let answer = match it.opts_out {
            Some(true) => "opted out".into(),
            Some(false) => "gets alerts".into(),
            None => format!("add --send-if '{value}' or --opt-out-if '{value}'"),
        };
        format!("  {} has {it} ({} in all): {answer}", it.column, it.rows)
    }));
    lines
}

fn describe_changes(report: &Report, preview: bool) -> Vec<String> {
    let mut lines = section("Not in the earlier preview", &report.unforeseen, |it| {
        format!("{}: {}", it.what, describe_update(&it.change))
    });
    lines.extend(section("New", &report.added, |it| {
        let details = it
            .differences
            .iter()
            .map(|it| format!("{}={}", it.what, it.new));
        format!(
            "{}  {}  {}",
            it.id,
            it.name,
            Vec::from_iter(details).join("  ")
        )
    }));
    lines.extend(section("Updated", &report.updates, describe_update));
    let others = "Not in the file, and changed too";
    lines.extend(section(others, &report.others, describe_update));
    lines.extend(describe_renamed(report));
    lines.extend(answers::describe(&report.departures));
    lines.extend(describe_losses(report, preview));
    lines
}

fn describe_update(update: &Update) -> String {
    let differences = update.differences.iter();
    let differences = differences.map(|it| format!("{}: “{}” -> “{}”", it.what, it.old, it.new));
    let differences = Vec::from_iter(differences).join("; ");
    format!("{}  {}  {differences}", update.id, update.name)
}

fn describe_renamed(report: &Report) -> Vec<String> {
    let mut lines = section("With another name", &report.renamed, |it| {
        let decision = match it.decision {
            Some(Renamed::Same) => "the same person",
            Some(Renamed::New) => "a new person",
            None => "undecided",
        };
        format!("{it}: {decision}")
    });
    if report.renamed.first.iter().any(|it| it.decision.is_none()) {
        lines.push(DECIDE.into());
    }
    lines
}

fn describe_losses(report: &Report, preview: bool) -> Vec<String> {
    let title = match (report.removed, preview) {
        (0, _) => "No longer in the file, and kept unless you add --remove-missing",
        (_, true) => "No longer in the file, and to be removed",
        (_, false) => "No longer in the file, and removed",
    };
    let mut lines = section(title, &report.missing, |it| {
        let phone = if it.enrolled { "  (enrolled)" } else { "" };
        format!("{}  {}{phone}", it.id, it.name)
    });
    if !report.cut_off.is_empty() {
        let title = if preview { "To be cut off" } else { "Cut off" };
        lines.push(format!("{title}: {}", report.cut_off.len()));
        lines.extend((report.cut_off.iter()).map(|it| format!("  {}", describe_cut_off(it))));
    }
    lines
}

fn describe_cut_off(it: &CutOff) -> String {
    let lost = if it.enrolled { "phone" } else { "invitation" };
    let cause = match it.cause {
        Cause::OptedOut => "opted out in the file",
        Cause::NewPerson => "the id is someone else's now",
        Cause::Removed => "no longer in the file",
    };
    format!("{}  {}  ({lost}; {cause})", it.id, it.name)
}

fn section<T>(title: &str, counted: &Counted<T>, line: impl Fn(&T) -> String) -> Vec<String> {
    let title = (counted.count > 0).then(|| format!("{title}: {}", counted.count));
    let entries = counted.first.iter().map(|it| format!("  {}", line(it)));
    let rest = counted.count - counted.first.len() as u64;
    let rest = (rest > 0)
        .then(|| format!("  and {rest} more, which a preview shows with --from and --listed"));
    title.into_iter().chain(entries).chain(rest).collect()
}

fn describe_person(person: &Person) -> String {
    let fields = person
        .fields
        .iter()
        .map(|(name, value)| format!("{name}={value}"));
    let groups = person.groups.iter().map(|group| format!("[{group}]"));
    let details = Vec::from_iter(fields.chain(groups));
    format!("  {}  {}  {}", person.id, person.name, details.join("  "))
}
