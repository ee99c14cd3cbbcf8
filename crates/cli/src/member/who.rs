//! The question "Is this Ana, or someone else?"

use std::io::{self, BufRead, IsTerminal, Write};

use anyhow::bail;
use lantern_phone::{EnrolmentStatus, Who};
use serde_json::json;

use super::show;

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Answer {
    /// It is for the same person as this enrolment, by the number that `status` gives.
    #[arg(long, value_name = "N")]
    same_as: Option<u32>,
    /// It is for nobody else whom this phone has with that organizer.
    #[arg(long)]
    someone_else: bool,
}

impl Answer {
    pub fn given(&self) -> Option<Who> {
        let same = self.same_as.map(|enrolment| Who::SameAs { enrolment });
        same.or(self.someone_else.then_some(Who::SomeoneElse))
    }

    /// Asks at the terminal if there are `candidates` and no option has answered. A script is told
    /// what to pass.
    pub fn or_ask(
        &self,
        candidates: &[EnrolmentStatus],
        json: bool,
    ) -> anyhow::Result<Option<Who>> {
        if self.given().is_some() || candidates.is_empty() {
            return Ok(self.given());
        } else if json {
            show::json(&mut io::stdout(), &json!({ "candidates": candidates }))?;
        } else if io::stdin().is_terminal() {
            return ask(candidates, &mut io::stdin().lock(), &mut io::stderr()).map(Some);
        }
        let options = (candidates.iter())
            .map(|it| format!("--same-as {} if it is for {}", it.number, whom(it)));
        bail!(
            "say whom this invitation is for: pass {}, or --someone-else",
            Vec::from_iter(options).join(", ")
        )
    }
}

/// There is no default, since either wrong answer misleads.
fn ask(
    candidates: &[EnrolmentStatus],
    typed: &mut impl BufRead,
    out: &mut impl Write,
) -> anyhow::Result<Who> {
    let names = Vec::from_iter(candidates.iter().map(whom));
    writeln!(out, "Is this {}, or someone else?", names.join(", "))?;
    for (it, name) in candidates.iter().zip(names) {
        writeln!(out, "  {}  {name} ({})", it.number, show::state(it.state))?;
    }
    writeln!(out, "  s  someone else")?;
    for line in typed.lines() {
        let line = line?.trim().to_lowercase();
        if let Some(it) = candidates.iter().find(|it| it.number.to_string() == line) {
            return Ok(Who::SameAs {
                enrolment: it.number,
            });
        } else if ["s", "someone else"].contains(&line.as_str()) {
            return Ok(Who::SomeoneElse);
        }
        writeln!(out, "Type one of those numbers, or s.")?;
    }
    bail!("nothing was done")
}

pub fn whom(enrolment: &EnrolmentStatus) -> String {
    called(enrolment.person.as_deref(), enrolment.number)
}

/// By her name, or by her enrolment's number if the organizer has given none.
pub fn called(name: Option<&str>, number: u32) -> String {
    match name {
        Some(name) => crate::terminal::plain(name),
        None => format!("the person of enrolment {number}"),
    }
}

#[test]
fn the_question_is_put_until_it_has_an_answer_that_was_offered() {
    let ana = [EnrolmentStatus {
        number: 2,
        person: Some("Ana".into()),
        state: lantern_phone::EnrolmentState::Removed,
        same_as: None,
        renewal: false,
        may_be: None,
        blocked: false,
    }];
    for (typed, who) in [
        ("\nyes\n1\n 2\n", Some(Who::SameAs { enrolment: 2 })),
        ("S\n", Some(Who::SomeoneElse)),
        ("\n", None),
    ] {
        let mut out = Vec::new();
        assert_eq!(ask(&ana, &mut typed.as_bytes(), &mut out).ok(), who);
        assert!(out.starts_with(b"Is this Ana, or someone else?\n  2  Ana (removed)\n"));
    }
}
