//! The part of a replay workload that falls in the first few buckets.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::Deserialize;

pub struct Workload {
    pub rosters: Vec<Vec<u64>>,
    /// By organizer and member.
    pub fields: HashMap<(usize, u64), HashMap<String, String>>,
    /// In time order.
    pub sends: Vec<Send>,
    pub buckets: u16,
}

#[derive(Deserialize)]
pub struct Send {
    pub at_ms: u64,
    pub organizer: usize,
    pub to: Audience,
    pub urgent: bool,
    pub text: String,
    #[serde(default)]
    pub merge: bool,
}

#[derive(Deserialize)]
struct FieldsLine {
    organizer: usize,
    member: u64,
    fields: HashMap<String, String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Audience {
    Members(Vec<u64>),
    All(#[expect(dead_code, reason = "always the word `all`")] String),
}

impl Send {
    /// Literal text and the names of fields, by turns.
    pub fn pieces(&self) -> impl Iterator<Item = &str> {
        let most = if self.merge { usize::MAX } else { 1 };
        self.text
            .splitn(most, "{{")
            .flat_map(move |it| it.splitn(most, "}}"))
    }

    pub fn members(&self) -> &[u64] {
        match &self.to {
            Audience::Members(members) => members,
            Audience::All(_) => &[],
        }
    }
}

impl Workload {
    pub fn read(folder: &Path, buckets: u16, played: u16) -> anyhow::Result<Self> {
        let read = |name| fs::read_to_string(folder.join(name)).context(name);
        let mut rosters: Vec<Vec<u64>> = Vec::new();
        for row in read("roster.csv")?.lines().skip(1) {
            let (organizer, member) = row.split_once(',').context("a roster row has two fields")?;
            let organizer: usize = organizer.parse()?;
            rosters.resize(rosters.len().max(organizer + 1), Vec::new());
            rosters[organizer].push(member.parse()?);
        }
        let mut workload = Self {
            rosters,
            fields: HashMap::new(),
            sends: Vec::new(),
            buckets,
        };
        for line in read("fields.jsonl").unwrap_or_default().lines() {
            let line: FieldsLine = serde_json::from_str(line)?;
            workload
                .fields
                .insert((line.organizer, line.member), line.fields);
        }
        for line in read("sends.jsonl")?.lines() {
            let mut send: Send = serde_json::from_str(line)?;
            let mut members = match send.to {
                Audience::Members(members) => members,
                Audience::All(_) => workload.rosters[send.organizer].clone(),
            };
            members.retain(|&member| workload.bucket(member) < played);
            if !members.is_empty() {
                send.to = Audience::Members(members);
                workload.sends.push(send);
            }
        }
        Ok(workload)
    }

    /// Her values for a merged text, in the order of their placeholders.
    pub fn values(&self, send: &Send, member: u64) -> Vec<&str> {
        let value = |name: &str| self.fields[&(send.organizer, member)][name].as_str();
        send.pieces().skip(1).step_by(2).map(value).collect()
    }

    pub fn text(&self, send: &Send, member: u64) -> String {
        let values = self.values(send, member).into_iter().chain([""]);
        send.pieces()
            .step_by(2)
            .zip(values)
            .flat_map(|(text, value)| [text, value])
            .collect()
    }

    /// Rosters are random draws, so a remainder spreads them as a hash would.
    pub fn bucket(&self, member: u64) -> u16 {
        (member % u64::from(self.buckets)) as u16
    }
}
