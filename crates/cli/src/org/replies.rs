//! Who has joined and left, and the replies that wait for a decision.

use anyhow::Result;
use lantern_agent::http::Client;
use lantern_agent::{Doubt, Happened, Question, Replies};
use serde_json::Value;

use super::show;
use crate::terminal::{answer, time};

pub fn run(client: &Client, dismiss: &[String], json: bool) -> Result<()> {
    if !dismiss.is_empty() {
        let done: Value = client.delete("replies", &dismiss)?;
        return answer(&done, json, |_| "Dismissed.".into());
    }
    answer(&client.get("replies", &())?, json, describe)
}

/// The questions come last, where a terminal shows them.
fn describe(replies: &Replies) -> String {
    let recent = replies.recent.iter().rev().map(|it| {
        let what = match it.what {
            Happened::Joined => "joined",
            Happened::ChangedPhone => "changed phones",
            Happened::Left => "left",
        };
        let who = show::people(std::slice::from_ref(&it.person.named));
        format!("{}\t{who}\t{what}", time(it.at_ms))
    });
    let lines = Vec::from_iter(recent.chain(replies.questions.iter().map(question)));
    match lines.is_empty() {
        true => "Nobody has joined or left lately.".into(),
        false => lines.join("\n"),
    }
}

fn question(it: &Question) -> String {
    let (who, uid) = (
        show::people(std::slice::from_ref(&it.person.named)),
        &it.person.uid,
    );
    let mut commands = match it.kind {
        Doubt::AnsweredTwice => vec![format!("cut-off {uid}@{}", it.phone_version)],
        Doubt::CutOffPhone | Doubt::AnsweredAgain => vec![format!("invite --renew {uid}")],
        Doubt::NewPhone | Doubt::OldSlip | Doubt::TwoPhones | Doubt::AfterLeaving => it
            .codes
            .iter()
            .map(|code| format!("accept {code}"))
            .collect(),
    };
    commands.push(format!("replies --dismiss {}", it.codes.join(" ")));
    format!(
        "\n{who}: {}\n  lantern org {}",
        it.text,
        commands.join("\n  lantern org ")
    )
}
