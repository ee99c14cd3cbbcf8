//! The end of a run: every replica's whole log, and everything that every member was shown.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Result, ensure};
use lantern_phone::{Phone, VerifiedPage, Window};
use lantern_protocol::{Bucket, CertifiedPage};
use lantern_workload::Id;

use super::observer::{Position, Replica};
use super::seizure::Census;
use super::{TIMEOUT, Testbed};
use crate::time::wait_for;
use lantern_judge::page::Page;
use lantern_judge::record::{self, Node, Sha256, Shown};

/// Past the first promise's limit, so that a late phone is told from one that lost something.
const LAST_PAGES: Duration = Duration::from_secs(90);
/// How long a replica has at the end to be current, and then to give its log.
const LAST_PULL: Duration = Duration::from_secs(3);

impl Testbed {
    /// Completes a record whose sends are all there. What cannot be read is left for the judges to miss.
    pub fn read_everything(&mut self) -> Result<()> {
        self.record.has_no_followers = self.history.get().latest().layout.is_some();
        let longest = self.pull_logs()?;
        let phones = self.nodes(Node::Phone).len();
        for member in 0..phones {
            // One that stays behind is left for the judges to find.
            let _ = wait_for(LAST_PAGES, || self.has_read_everything(member));
        }
        self.read_screens()?;
        let sends = self.sends_by_text();
        for (bucket, pages) in longest.into_iter().enumerate() {
            self.scan(bucket, pages, phones, &sends);
        }
        Ok(())
    }

    /// Returns each bucket's longest log. All the heads are taken first, since the cluster goes on.
    fn pull_logs(&mut self) -> Result<Vec<Vec<Vec<u8>>>> {
        let replicas = (0..self.history.machines()).map(|relay| Replica::new(&self.history, relay));
        let replicas: Vec<Replica> = replicas.collect::<Result<_>>()?;
        let mut ends = Vec::new();
        for replica in &replicas {
            for &bucket in &replica.buckets {
                ends.push((
                    replica,
                    bucket,
                    wait_for(LAST_PULL, || replica.head(bucket)),
                ));
            }
        }
        let mut longest: Vec<Vec<Vec<u8>>> = vec![Vec::new(); self.record.replicas.len()];
        let mut census = Census::default();
        // A relay on a thin uplink asks a greedy reader to come back.
        let timeout = if self.options.uplink_mbit.is_some() {
            TIMEOUT
        } else {
            LAST_PULL
        };
        for (replica, bucket, end) in ends {
            let mut position = Position::default();
            let mut take = |seen: record::Page, page: &Page| {
                if seen.number == longest[bucket].len() as u64 {
                    longest[bucket].push(page.wire.into());
                    for (place, column) in page.columns.iter().enumerate() {
                        if !page.is_absent(place) || column.iter().any(|byte| *byte != 0) {
                            census.count(&mut self.record.seizure, column);
                        }
                    }
                }
                self.record.logs.push(seen);
            };
            let pull = |end| {
                wait_for(timeout, || {
                    replica.pull(bucket, &mut position, end, &mut take)
                })
            };
            if let Err(error) = end.and_then(pull) {
                self.note(&format!(
                    "bucket {bucket} of relay {}: {error:#}",
                    replica.relay
                ))?;
            }
        }
        Ok(longest)
    }

    /// One bucket's pages so far, from its first replica.
    pub fn columns_by_round(&self, bucket: usize) -> Result<BTreeMap<u64, Vec<Vec<u8>>>> {
        let replica = Replica::new(&self.history, self.record.replicas[bucket][0])?;
        let (mut pages, mut position) = (BTreeMap::new(), Position::default());
        let mut take = |_, page: &Page| {
            pages.insert(
                page.round,
                page.columns.iter().map(|it| it.to_vec()).collect(),
            );
        };
        wait_for(TIMEOUT, || {
            replica.pull(bucket, &mut position, replica.head(bucket)?, &mut take)
        })?;
        Ok(pages)
    }

    /// By the phone's own word, which the judges then hold it to.
    fn has_read_everything(&self, member: usize) -> Result<()> {
        let pages = self
            .record
            .logs
            .iter()
            .filter(|page| page.bucket == self.members.buckets[member]);
        let round_ms = u64::from(self.directory().settings.round_ms);
        let last_ms = pages.map(|page| page.round * round_ms).max();
        let status = Phone::open(&self.disk(Node::Phone(member)))?.status();
        ensure!(status.as_of_ms >= last_ms, "the phone is behind");
        Ok(())
    }

    /// What the live phones printed, and what else is in their inboxes.
    pub fn read_screens(&mut self) -> Result<()> {
        let sends = self.sends_by_text();
        // A phone prints what it has stored a moment later.
        std::thread::sleep(Duration::from_secs(1));
        let screens = self.screens.0.lock().clone();
        for (member, screen) in screens {
            let inbox = Phone::open(&self.disk(Node::Phone(member)))?.inbox();
            let mut unprinted: Vec<_> = inbox.iter().map(|entry| &entry.alert).collect();
            for (at_ms, organizer, text) in &screen.alerts {
                if let Some(index) = unprinted.iter().rposition(|alert| alert.text == *text) {
                    unprinted.remove(index);
                }
                self.record
                    .shown
                    .push(shown(&sends, member, *organizer, text, Some(*at_ms)));
            }
            // One that a crash left unprinted is the next run's to print, and no less late for that.
            let at_ms = Some(crate::time::now_ms());
            for alert in unprinted {
                self.record.shown.push(shown(
                    &sends,
                    member,
                    alert.organizer.0 as usize,
                    &alert.text,
                    at_ms,
                ));
            }
            self.record.cursors.insert(member, screen.pages);
        }
        Ok(())
    }

    /// Members without a process run the phone's own code on the pages pulled at the end.
    fn scan(
        &mut self,
        bucket: usize,
        pages: Vec<Vec<u8>>,
        phones: usize,
        sends: &HashMap<Sha256, usize>,
    ) {
        let numbers =
            (phones..self.members.buckets.len()).filter(|&m| self.members.buckets[m] == bucket);
        let mut members: Vec<_> = numbers
            .map(|number| (number, self.members.member(number)))
            .collect();
        let directories = self.history.get();
        let verify = |wire: Vec<u8>| {
            let page = CertifiedPage::decode(wire.into()).ok()?;
            VerifiedPage::new(&directories, Bucket(bucket as u16), page).ok()
        };
        let mut window = Window::default();
        for page in pages.into_iter().map_while(verify) {
            window.push(page);
            for (number, member) in &mut members {
                for alert in member.scan(&window) {
                    let organizer = alert.organizer.0 as usize;
                    self.record
                        .shown
                        .push(shown(sends, *number, organizer, &alert.text, None));
                }
            }
        }
    }

    /// Every send has a text of its own.
    fn sends_by_text(&self) -> HashMap<Sha256, usize> {
        let mut sends = HashMap::new();
        for (index, send) in self.record.sends.iter().enumerate() {
            let merged = send.recipients.iter().filter_map(|one| one.merged_sha256);
            sends.extend(merged.chain([send.text_sha256]).map(|text| (text, index)));
        }
        sends
    }
}

fn shown(
    sends: &HashMap<Sha256, usize>,
    member: usize,
    organizer: usize,
    text: &str,
    at_ms: Option<u64>,
) -> Shown {
    let text_sha256 = lantern_judge::sha256(text.as_bytes());
    Shown {
        send: sends.get(&text_sha256).copied(),
        member: member as Id,
        organizer: Some(organizer as Id),
        kind: None,
        text_sha256,
        at_ms,
    }
}
