//! Saying what is renamed, and what a change to the roster means for alerts that are still to go.

use anyhow::Result;
use lantern_agent::http::Client;
use lantern_agent::{
    Answer, Answers, Departure, DepartureKind, Differing, Label, Upsert, Upserted,
};

use crate::terminal::{answer, plain};

#[derive(Default, clap::Args)]
struct Renamings {
    /// Rename a group, for all who are in it and in scheduled alerts, rules and tokens.
    #[arg(long, num_args = 2, value_names = ["OLD", "NEW"])]
    rename_group: Vec<String>,
    /// Rename a field in the same way.
    #[arg(long, num_args = 2, value_names = ["OLD", "NEW"])]
    rename_field: Vec<String>,
    /// Rename one value of a field in the same way.
    #[arg(long, num_args = 3, value_names = ["FIELD", "OLD", "NEW"])]
    rename_value: Vec<String>,
}

#[derive(Default, clap::Args)]
#[group(id = "answers")]
pub struct Args {
    #[command(flatten)]
    renamings: Renamings,
    /// Whoever loses a group or a value that a scheduled alert, a rule or a token names has left it, unless it is renamed.
    #[arg(long)]
    left: bool,
    /// Alerts that are still to go keep their merged values, as they do unless you say otherwise.
    #[arg(long)]
    keep_values: bool,
    /// They take the values that this changes, where they had the old ones, as after a mistake.
    #[arg(long, conflicts_with = "keep_values")]
    new_values: bool,
    /// As --keep-values, for this field alone. It also says that a list's new column is not this field.
    #[arg(long, value_name = "FIELD")]
    keep_field: Vec<String>,
}

/// `lantern org rename`.
#[derive(clap::Subcommand)]
pub enum Rename {
    /// Rename a group. If another has the new name, the two become one, in scheduled alerts, rules and tokens too.
    Group { old: String, new: String },
    /// Rename a field.
    Field { old: String, new: String },
    /// Rename one value of a field.
    Value {
        field: String,
        old: String,
        new: String,
    },
}

impl Args {
    pub fn answers(&self) -> Answers {
        let renaming = |group: Option<&String>,
                        field: Option<&String>,
                        value: Option<&String>,
                        new: &String| Answer {
            group: group.cloned(),
            field: field.cloned(),
            value: value.cloned(),
            renamed_to: Some(new.clone()),
            ..Answer::default()
        };
        let all = &self.renamings;
        let groups = (all.rename_group.as_chunks().0.iter())
            .map(|[old, new]| renaming(Some(old), None, None, new));
        let fields = (all.rename_field.as_chunks().0.iter())
            .map(|[old, new]| renaming(None, Some(old), None, new));
        let values = (all.rename_value.as_chunks().0.iter())
            .map(|[field, old, new]| renaming(None, Some(field), Some(old), new));
        let kept = self.keep_field.iter().map(|field| Answer {
            field: Some(field.clone()),
            keep: true,
            ..Answer::default()
        });
        let rest = (self.left || self.keep_values || self.new_values).then(|| Answer {
            left: self.left,
            keep: self.keep_values,
            take_new: self.new_values,
            ..Answer::default()
        });
        Answers(
            groups
                .chain(fields)
                .chain(values)
                .chain(kept)
                .chain(rest)
                .collect(),
        )
    }

    /// The route that takes people with these answers.
    pub fn route(&self) -> String {
        format!("people?{}", self.answers().to_query())
    }
}

/// What to say after a change to the roster that alerts have not taken.
pub fn differing(counts: &Upserted) -> String {
    let note = |Differing {
                    alert,
                    alerts,
                    people,
                }| {
        let (which, verb) = match alerts {
            1 => (format!("Alert {alert} is"), "keeps the values that it was"),
            _ => (
                format!("Alert {alert} and {} more are", alerts - 1),
                "keep the values that they were",
            ),
        };
        format!(
            "\n{which} still to go, and {verb} confirmed with. For {} those differ from this, or are missing. `lantern org release {alert}` fills in what is missing from today's roster, and with ids after it replaces those people's values. `lantern org edit {alert} --new-values` replaces all of a scheduled alert's.",
            super::show::count(people)
        )
    };
    counts.differing.map(note).unwrap_or_default()
}

pub fn rename(command: Rename, client: &Client, json: bool) -> Result<()> {
    let mut args = Args::default();
    match command {
        Rename::Group { old, new } => args.renamings.rename_group = vec![old, new],
        Rename::Field { old, new } => args.renamings.rename_field = vec![old, new],
        Rename::Value { field, old, new } => args.renamings.rename_value = vec![field, old, new],
    }
    let counts: Upserted = client.post(&args.route(), &Vec::<Upsert>::new())?;
    answer(&counts, json, |it| {
        format!("Renamed for {} people.{}", it.updated, differing(it))
    })
}

/// Each question, with the options that answer it.
pub fn describe(departures: &[Departure]) -> Vec<String> {
    let question = |it: &Departure| {
        let (option, old) = match &it.about {
            Label::Group { group } => ("group", format!("{group:?}")),
            Label::Field { field } => ("field", format!("{field:?}")),
            Label::Value { field, value } => ("value", format!("{field:?} {value:?}")),
        };
        let new = (it.candidates.first()).map_or("NEW".into(), |it| format!("{it:?}"));
        let others = match it.others {
            0 => String::new(),
            count => format!(", which renames it for the other {count} too"),
        };
        let merged = match it
            .candidates
            .first()
            .filter(|new| it.existing.contains(new))
        {
            Some(_) => format!(
                " Others have {new} already, so the two would become one, in scheduled alerts too."
            ),
            None => String::new(),
        };
        let renamed = it.renamed_to.is_none().then(|| {
            format!("  If it is renamed, add `--rename-{option} {old} {new}`{others}.{merged}")
        });
        let alert = (it.alert.iter()).map(|it| format!("  The alert is {}: {}", it.id, it.text));
        let options = match it.kind {
            DepartureKind::Lost => "  If they have left it, add `--left`.".into(),
            DepartureKind::Unlisted => {
                format!("  If the new column is something else, add `--keep-field {old}`.")
            }
        };
        let lines = [format!("Question: {}.", it.text)].into_iter().chain(alert);
        Vec::from_iter(lines.chain([options]).chain(renamed))
    };
    departures
        .iter()
        .flat_map(question)
        .map(|it| plain(&it))
        .collect()
}
