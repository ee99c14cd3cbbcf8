//! A workload of an eighth of the city, as jobs for each of its 32 buckets.

use std::fs;

use crate::queue::Job;
use crate::text;

pub const BUCKETS: usize = 32;

pub struct Load {
    pub name: String,
    pub rosters: Vec<usize>,
    /// For each bucket, each job and its organizer, in time order.
    pub jobs: Vec<Vec<(usize, Job)>>,
}

pub fn read(folder: &str) -> Load {
    let file = |name| fs::read_to_string(format!("{folder}/{name}")).unwrap();
    let mut rosters: Vec<Vec<u64>> = Vec::new();
    for row in file("roster.csv").lines().skip(1) {
        let (organizer, member) = row.split_once(',').unwrap();
        let organizer: usize = organizer.parse().unwrap();
        rosters.resize(rosters.len().max(organizer + 1), Vec::new());
        rosters[organizer].push(member.parse().unwrap());
    }
    let mut jobs = vec![Vec::new(); BUCKETS];
    for line in file("sends.jsonl").lines() {
        let send: serde_json::Value = serde_json::from_str(line).unwrap();
        let organizer = send["organizer"].as_u64().unwrap() as usize;
        let members = match send["to"].as_array() {
            Some(members) => members.iter().map(|each| each.as_u64().unwrap()).collect(),
            None => rosters[organizer].clone(),
        };
        let mut counts = [0; BUCKETS];
        (members.iter()).for_each(|member| counts[*member as usize % BUCKETS] += 1);
        let sent = send["at_ms"].as_u64().unwrap().div_ceil(2000) as u32;
        let bytes = 15 + text::compress(send["text"].as_str().unwrap()).1.len();
        for (bucket, records) in counts.into_iter().enumerate().filter(|each| each.1 > 0) {
            let cut = false;
            jobs[bucket].push((
                organizer,
                Job {
                    sent,
                    bytes,
                    records,
                    cut,
                },
            ));
        }
    }
    Load {
        name: folder.rsplit('/').next().unwrap().into(),
        rosters: rosters.iter().map(Vec::len).collect(),
        jobs,
    }
}
