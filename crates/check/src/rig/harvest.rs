//! The end of a run: every replica's whole log, and everything that every member was shown.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use lantern_phone::{Phone, VerifiedPage, Window};
use lantern_protocol::{Bucket, CertifiedPage};

use super::observer::{Position, Replica};
use super::seizure::Census;
use super::{Rig, wait_for};
use crate::record::{Node, Sha256, Shown};

/// Past the first promise's limit, so that a late phone is told from one that lost something.
const LAST_PAGES: Duration = Duration::from_secs(90);

impl Rig {
    /// Completes a record whose sends are all there. What cannot be read is left for the judges to miss.
    pub fn read_everything(&mut self) -> Result<()> {
        let mut longest: Vec<Vec<Vec<u8>>> = vec![Vec::new(); self.record.replicas.len()];
        let mut census = Census::default();
        for relay in 0..self.directory().relays.len() {
            let replica = Replica::new(&self.history, relay)?;
            for &bucket in &replica.buckets {
                let mut position = Position::default();
                let pulled = wait_for(Duration::from_secs(3), || {
                    replica.pull(
                        bucket,
                        &mut position,
                        replica.head(bucket)?,
                        |seen, page| {
                            if seen.number == longest[bucket].len() as u64 {
                                longest[bucket].push(page.wire.into());
                                let seizure = &mut self.record.seizure;
                                page.columns
                                    .iter()
                                    .for_each(|column| census.count(seizure, column));
                            }
                            self.record.logs.push(seen);
                        },
                    )
                });
                if let Err(error) = pulled {
                    self.note(&format!("bucket {bucket} of relay {relay}: {error:#}"))?;
                }
            }
        }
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

    /// By the phone's own word, which the judges then hold it to.
    fn has_read_everything(&self, member: usize) -> Result<()> {
        let pages = self
            .record
            .logs
            .iter()
            .filter(|page| page.bucket == self.cast.buckets[member]);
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
            // Only a phone that was killed between storing and printing is excused from the time.
            let at_ms = (screen.pages.len() == 1).then(crate::now_ms);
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
        let numbers = (phones..self.cast.buckets.len()).filter(|&m| self.cast.buckets[m] == bucket);
        let mut members: Vec<_> = numbers
            .map(|number| (number, self.cast.member(number)))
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
        let sends = self.record.sends.iter().enumerate();
        sends
            .map(|(index, send)| (send.text_sha256, index))
            .collect()
    }
}

fn shown(
    sends: &HashMap<Sha256, usize>,
    member: usize,
    organizer: usize,
    text: &str,
    at_ms: Option<u64>,
) -> Shown {
    let text_sha256 = crate::sha256(text.as_bytes());
    Shown {
        send: sends.get(&text_sha256).copied(),
        member,
        organizer: Some(organizer),
        text_sha256,
        at_ms,
    }
}
