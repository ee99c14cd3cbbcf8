//! Lays what agents answered and phones showed out as a row for each notification.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use lantern_protocol::Bucket;

use crate::replay::record::{Alert, Answer, Member, Received, Sent};
use lantern_workload::{Absences, Id, Workload};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Saved,
    Refused,
    Pending,
}

/// A row of deliveries.csv.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The place in [`Workload::sends`]. `None` for an alert that nobody sent.
    pub send: Option<usize>,
    pub member: Id,
    /// `None` if the member was not a recipient.
    pub outcome: Option<Outcome>,
    pub saved_ms: Option<u64>,
    pub shown: Option<(u64, &'a Alert)>,
    pub live: bool,
    /// `None` for a member who is on no roster.
    pub bucket: Option<Bucket>,
}

#[derive(Default)]
pub struct Deliveries<'a> {
    /// One for each notification, by send and then by member.
    pub offered: Vec<Row<'a>>,
    /// One for each time that a phone showed something again.
    pub doubled: Vec<Row<'a>>,
    /// One for each time that a phone showed something that was not sent to it.
    pub unasked: Vec<Row<'a>>,
    /// How many notifications were refused for each reason.
    pub refusals: BTreeMap<&'a str, usize>,
}

struct Matcher<'a> {
    workload: &'a Workload,
    /// Where each send's rows start.
    first_rows: Vec<usize>,
    sends_by_alert: HashMap<(Id, u64), usize>,
    deliveries: Deliveries<'a>,
}

impl<'a> Deliveries<'a> {
    pub fn new(workload: &'a Workload, sent: &'a [Sent], received: &'a [Received]) -> Result<Self> {
        let members = received.iter().flat_map(|part| &part.members);
        let members: HashMap<Id, &Member> = members.map(|member| (member.id, member)).collect();
        let mut matcher = Matcher {
            workload,
            first_rows: Vec::new(),
            sends_by_alert: HashMap::new(),
            deliveries: Self::default(),
        };
        matcher.offer(&members);
        for answer in sent.iter().flat_map(|part| &part.answers) {
            (matcher.answer(answer)).context("a record does not fit this workload")?;
        }
        let organizers: Vec<Id> = workload.rosters.keys().copied().collect();
        for part in received {
            for member in &part.members {
                for &(at_ms, alert) in &member.shown {
                    let alert = &part.alerts[alert];
                    let send = matcher.send_of(&organizers, alert);
                    matcher.show(member, send, (at_ms, alert));
                }
            }
        }
        Ok(matcher.deliveries)
    }

    /// Members who are not live were timed on pushed pages, which a dozing phone gets nothing from
    /// until it wakes. Each is made as much later as a live phone was, or else by `tick_ms`.
    pub fn delay_as_dozing(&mut self, received: &[Received], tick_ms: u64) {
        let whole = received.iter().flat_map(|part| &part.with_whole_reads);
        let whole: HashMap<_, _> = whole.copied().collect();
        let delay_ms = |row: &Row| {
            let (shown_ms, alert) = row.shown?;
            Some(shown_ms.saturating_sub(*whole.get(&(row.member, alert.id))?))
        };
        let delays_ms: Vec<u64> = self.offered.iter().filter_map(delay_ms).collect();
        let mut delays_ms = delays_ms.into_iter().cycle();
        let swept = self.offered.iter_mut().filter(|row| !row.live);
        for (shown_ms, _) in swept.filter_map(|row| row.shown.as_mut()) {
            *shown_ms += delays_ms.next().unwrap_or(tick_ms);
        }
    }
}

impl Row<'_> {
    /// Counts from the save, or from when the phone came back online if that was later. A page can
    /// come before the receipt, and a cohort's record before her own: that counts as 0.
    pub fn saved_to_shown_ms(&self, absences: &Absences) -> Option<u64> {
        let (shown_ms, _) = self.shown?;
        let online_ms = absences.online_since_ms(self.member, shown_ms);
        Some(shown_ms.saturating_sub(self.saved_ms?.max(online_ms)))
    }
}

impl<'a> Matcher<'a> {
    fn offer(&mut self, members: &HashMap<Id, &Member>) {
        for (index, send) in self.workload.sends.iter().enumerate() {
            self.first_rows.push(self.deliveries.offered.len());
            for &member in self.workload.recipients(send) {
                let mut outcome = Outcome::Pending;
                if !self.workload.is_enrolled(send.organizer, member) {
                    outcome = Outcome::Refused;
                    self.refuse("not on the organizer's roster", 1);
                }
                let phone = members.get(&member);
                self.deliveries.offered.push(Row {
                    send: Some(index),
                    member,
                    outcome: Some(outcome),
                    saved_ms: None,
                    shown: None,
                    live: phone.is_some_and(|phone| phone.live),
                    bucket: phone.map(|phone| phone.bucket),
                });
            }
        }
    }

    fn refuse(&mut self, reason: &'a str, notifications: usize) {
        *self.deliveries.refusals.entry(reason).or_default() += notifications;
    }

    fn row(&mut self, send: usize, member: Id) -> Option<&mut Row<'a>> {
        let recipients = self.workload.recipients(&self.workload.sends[send]);
        let place = recipients.binary_search(&member).ok()?;
        Some(&mut self.deliveries.offered[self.first_rows[send] + place])
    }

    /// `None` if the answer names a send or a recipient that the workload does not have.
    fn answer(&mut self, answer: &'a Answer) -> Option<()> {
        let workload = self.workload;
        let send = workload.sends.get(answer.send)?;
        match &answer.alert {
            Ok(id) => _ = (self.sends_by_alert).insert((send.organizer, *id), answer.send),
            Err(reason) => {
                for member in workload.audience(send) {
                    self.row(answer.send, member)?.outcome = Some(Outcome::Refused);
                }
                self.refuse(reason, workload.audience(send).count());
            }
        }
        for (at_ms, members) in &answer.saved {
            for &member in members {
                let row = self.row(answer.send, member)?;
                row.outcome = Some(Outcome::Saved);
                row.saved_ms.get_or_insert(*at_ms);
            }
        }
        Some(())
    }

    /// One that names another writer than it should is nobody's.
    fn send_of(&self, organizers: &[Id], alert: &Alert) -> Option<usize> {
        let organizer = *organizers.get(alert.organizer.0 as usize)?;
        let send = *self.sends_by_alert.get(&(organizer, alert.id))?;
        let writer = alert
            .writer
            .map(|it| organizers.get(it.0 as usize).copied());
        (writer == self.workload.sends[send].desk.map(Some)).then_some(send)
    }

    fn show(&mut self, member: &Member, send: Option<usize>, shown: (u64, &'a Alert)) {
        let row = send.and_then(|send| self.row(send, member.id));
        match row.filter(|row| row.outcome != Some(Outcome::Refused)) {
            Some(row) if row.shown.is_none() => row.shown = Some(shown),
            Some(&mut row) => self.deliveries.doubled.push(Row {
                shown: Some(shown),
                ..row
            }),
            None => self.deliveries.unasked.push(Row {
                send,
                member: member.id,
                outcome: None,
                saved_ms: None,
                shown: Some(shown),
                live: member.live,
                bucket: Some(member.bucket),
            }),
        }
    }
}
