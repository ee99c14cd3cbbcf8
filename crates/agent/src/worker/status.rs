//! The status, and in it what is wrong and why, in words for the organizer.

use std::collections::BTreeSet;

use lantern_protocol::Bucket;
use lantern_protocol::egress::AgentTraffic;

use super::Worker;
use crate::outbox::Stored;
use crate::roster::rows::{self, Entry};
use crate::sending::budget;
use crate::status::{BackupStatus, Concern, Finding, link_problems, slow_shards, stopped_shards};
use crate::{Audience, Error, Organizer, Refusal, Sending, Status, Traffic};

/// How many damaged entries a status describes.
const DESCRIBED: usize = 5;
/// How long an alert that went to nobody, or expired, is warned of.
const UNSENT_MS: u64 = 24 * 3600 * 1000;

impl Worker {
    pub fn status(&self, traffic: Traffic) -> Result<Status, Error> {
        let directory = self.dispatch.sender.directory();
        let reached_ms = self.clock.certified().map(|it| it.reached_ms());
        let organizer = directory
            .organizer_with_key(&self.listing.key)
            .map(|entry| Organizer {
                id: entry.id,
                name: entry.name.clone(),
                lanes: self.dispatch.sender.columns() as u16,
                needs: AgentTraffic::of_listed(directory, entry).to_string(),
            });
        let counts = self.outbox.counts;
        let problems = self.problems(&traffic);
        let stopped = self.stopped_buckets(&problems, &traffic).len();
        Ok(Status {
            sending: match problems.is_empty() {
                true => Sending::All,
                false if stopped < directory.settings.buckets.into() => Sending::Some,
                false => Sending::None,
            },
            federation: directory.name.clone(),
            directory: directory.version,
            device: self.listing.key,
            offering: organizer.is_some() && traffic.is_offering(self.clock.wall_ms()),
            problems,
            warnings: self
                .warnings(&traffic)
                .into_iter()
                .chain(self.held_replies())
                .collect(),
            needs_review: self.profile.unreviewed.is_some(),
            proxy: self.profile.route.proxy()?.map(|it| it.to_string()),
            organizer,
            traffic,
            people: self.roster.present().len(),
            enrolled: self.roster.enrolled().len(),
            queued: counts.queued + counts.scheduled,
            scheduled: counts.scheduled,
            columns_saved: self.dispatch.columns_saved,
            last_column_ms: self.dispatch.last_column_ms,
            audience_keys: self.keys.status(self.options.key_delay.is_some()),
            outbox_bound: self.options.outbox_bound,
            // The status is how she learns that the store is failing.
            budget: budget::spending(&self.store, directory, reached_ms).unwrap_or_default(),
            backup: BackupStatus {
                folder: self.profile.preferences.backup_folder.clone(),
                last_ms: self.profile.last_backup.map(|mark| mark.at_ms),
                error: self.upkeep.backups.error.clone(),
            },
            outages: self.store.all().unwrap_or_default(),
        })
    }

    pub(super) fn problems(&self, traffic: &Traffic) -> Vec<Finding> {
        let mut problems = Vec::new();
        match self.check_may_send(self.clock.wall_ms()) {
            Err(Error::Refused(refusal @ Refusal::NeedsReview)) => {
                let at_ms = self.profile.unreviewed.and_then(|it| it.backup_ms);
                let text = format!(
                    "{}{}",
                    sentence(refusal),
                    at_ms.map_or("", |_| " The backup is from")
                );
                problems.push(Finding::new(Concern::NeedsReview, text).at(at_ms));
            }
            Err(Error::Refused(refusal @ Refusal::WrongEntry { .. })) => {
                problems.push(Finding::new(Concern::WrongEntry, sentence(refusal)));
            }
            _ => {}
        }
        problems.extend(self.outdated());
        let failure = (self.health.store_error.clone()).or_else(|| self.store.write_failure());
        problems.extend(failure.map(|error| {
            let text = format!(
                "The store is failing, so changes are refused, and alerts may wait or go twice. {}",
                sentence(error)
            );
            Finding::new(Concern::Store, text)
        }));
        problems.extend(self.holds_stranded(|it| it < rows::FIRST_FORMER).then(|| {
            let text = "Before the upgrade, clocks were ahead by over a year, so some phones' keys were erased too soon, and alerts and notices to them are held. The list of sent alerts says whose alerts. Invite those people again.";
            Finding::new(Concern::Held, text)
        }));
        let mut of_links = link_problems(traffic, self.clock.wall_ms());
        if let Ok(Some(proxy)) = self.profile.route.proxy()
            && let Some(finding) = of_links.iter_mut().find(|it| it.kind == Concern::NoRelays)
        {
            finding.text = format!(
                "No relay answers through the proxy {proxy}, so nothing is going out. Check that the proxy is running."
            );
        }
        let is_listed = self.is_listed();
        // A wrong clock also makes the wrong directory seem to be in force.
        if !is_listed && !traffic.clock_is_off {
            of_links = vec![self.not_listed()];
        }
        if let Some(unused) = self.unused_device_key() {
            of_links = vec![unused];
        }
        let no_channel = self.no_channel().filter(|_| !traffic.clock_is_off);
        if no_channel.is_some() || (is_listed && self.outdated().is_some()) {
            // No relay invites her, and none is at fault for that.
            of_links.retain(|it| {
                matches!(
                    it.kind,
                    Concern::NoRelays | Concern::SecondCopy | Concern::Clock
                )
            });
            problems.extend(no_channel);
        }
        if self.knows_route() || traffic.relays > 0 {
            problems.extend(of_links);
        }
        problems
    }

    fn holds_stranded(&self, among: fn(u32) -> bool) -> bool {
        let is_stranded = |person| {
            let pair = rows::pair(&self.store, person).ok();
            (self.outbox.too_soon.zip(pair)).is_some_and(|(it, pair)| it.strands(&pair))
        };
        self.outbox.too_soon.is_some()
            && self
                .outbox
                .held
                .values()
                .flatten()
                .any(|it| among(it) && is_stranded(it))
    }

    /// The buckets to which nothing is going.
    pub(super) fn stopped_buckets(
        &self,
        problems: &[Finding],
        traffic: &Traffic,
    ) -> BTreeSet<Bucket> {
        let is_total = self.health.troubled || problems.iter().any(|it| !it.kind.is_partial());
        let stopped = stopped_shards(traffic, self.clock.wall_ms());
        let shards = (self.settings().all_shards()).filter(|it| is_total || stopped.contains(it));
        BTreeSet::from_iter(shards.flat_map(|it| self.settings().buckets_of(it)))
    }

    /// The next scheduled alert that is for nobody or names what is gone, and the last that was for nobody when its time came.
    fn unaddressed(&self) -> impl Iterator<Item = Finding> {
        let is_for_nobody = |it: &&Stored| {
            let audience = self.checker().audience_now(it);
            !it.follows() && audience.is_ok_and(|it| it.is_disjoint(self.roster.enrolled()))
        };
        let soonest = self.checker().foreseen();
        let mut coming = soonest.iter().filter(is_for_nobody);
        let why = |alert: &Stored| match &alert.to {
            Audience::Group(name) => format!("nobody who is enrolled is in the group {name:?}"),
            _ => "nobody that it is for is enrolled".into(),
        };
        let coming = coming.next().map(|alert| {
            let others = match coming.count() {
                0 => String::new(),
                more => format!(" So will {more} more."),
            };
            let text = format!("A scheduled alert will go to nobody, since {} any more.{others} Edit or cancel it. It is due on", why(alert));
            Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms))
        });
        let past = self.recent(self.outbox.lately.unaddressed).map(|alert| {
            let text = "An alert was not sent, since nobody was left to send it to. It was due on";
            Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms))
        });
        let changed = soonest.iter().find_map(|alert| {
            let missing = [self.checker().missing(alert), self.checker().unfilled(alert)];
            let missing = missing.into_iter().flatten().find(|it| !it.is_empty())?;
            let text = format!("A scheduled alert names {}, which some or all of its people no longer have. If that was renamed, the alert may not go as you meant, so edit it. It is due on", missing.join(" and "));
            Some(Finding::new(Concern::NoRecipients, text).at(Some(alert.send_ms)))
        });
        coming.or(changed).into_iter().chain(past)
    }

    /// The alert that ended then, unless that is long ago or it has been erased.
    fn recent(&self, ended: Option<(u32, u64)>) -> Option<Stored> {
        let (number, _) = ended.filter(|it| self.clock.wall_ms() < it.1 + UNSENT_MS)?;
        let is_kept = self.outbox.has(&self.store, number).ok()?;
        is_kept.then(|| self.outbox.read(&self.store, number).ok())?
    }

    fn expired(&self) -> Option<Finding> {
        let alert = self.recent(self.outbox.lately.expired)?;
        let text = "An alert was not sent to everyone, since it expired first. It was due on";
        Some(Finding::new(Concern::Expired, text).at(Some(alert.send_ms)))
    }

    fn is_listed(&self) -> bool {
        let directory = self.dispatch.sender.directory();
        directory.organizer_with_key(&self.listing.key).is_some()
    }

    fn warnings(&self, traffic: &Traffic) -> Vec<Finding> {
        let is_listed = self.is_listed();
        let handover = self.listing.next_change_ms(self.clock.wall_ms()).filter(|_| is_listed).map(|at_ms| {
            let text = "Tell your successor of any alert that you schedule, edit or cancel. This device leaves the directory, and will not send what is then unsent or scheduled, on";
            Finding::new(Concern::Handover, text).at(Some(at_ms))
        });
        let held = self.outbox.count_held();
        let held = (held > 0 && !self.holds_stranded(|_| true)).then(|| {
            let text = format!(
                "Notifications that are held, since a person's text cannot be made: {held}. The list of sent alerts says whose. Each goes once that entry is put right."
            );
            Finding::new(Concern::Held, text)
        });
        let held = held.or(self.holds_stranded(|it| it >= rows::FIRST_FORMER).then(|| {
            let text = "Keys were erased too soon, so some phones that were cut off or replaced cannot be told that.";
            Finding::new(Concern::Held, text)
        }));
        let held_back = (!self.dispatch.held_back.is_empty()).then(|| {
            let text = "An alert could not be cancelled, since the disk takes no writes. It is held back, and is cancelled once the disk does. Until then a restart would send it.";
            Finding::new(Concern::Held, text)
        });
        // Relays that stall also make offers late, through no fault of this computer's.
        let is_theirs =
            |it: &Finding| matches!(it.kind, Concern::StalledShards | Concern::NoRelays);
        let relays_fail = link_problems(traffic, self.clock.wall_ms())
            .iter()
            .any(is_theirs);
        let thin = traffic.lanes_in_use.filter(|_| !relays_fail);
        let overdue = self.dispatch.sender.overdue(self.clock.wall_ms()).len();
        let overdue = (overdue > 0).then(|| {
            let text = format!(
                "Alerts, and notices to phones, that the relays have not published in time: {overdue}. If there has been no outage, tell the administrator."
            );
            Finding::new(Concern::Overdue, text)
        });
        let held_keys = (self.dispatch.sender.held_keys() > 0).then(|| {
            let text = "The relays keep losing audience keys. A relay can do that on purpose, to learn when you send. If there has been no outage, tell the administrator.";
            Finding::new(Concern::HeldKeys, text)
        });
        let all = [
            slow_shards(traffic, self.clock.wall_ms()),
            self.expired(),
            overdue,
            held_keys,
            thin.map(|it| self.thin_link(it)),
            self.outgrown(),
            handover,
            self.undecided(),
            self.orphan_warning(),
            held,
            held_back,
            self.damage(),
            self.backup_warning(),
        ];
        self.unaddressed()
            .chain(all.into_iter().flatten())
            .chain(self.deputy_warnings())
            .collect()
    }

    fn damage(&self) -> Option<Finding> {
        let (damaged, mended) = self.store.damage();
        let (people, alerts) = (
            self.store.damaged::<Entry>(),
            self.store.damaged::<Stored>(),
        );
        let describe = |number: &u32| {
            let before = self.roster.present().range(..*number).next_back();
            match (
                self.roster.id(*number),
                before.and_then(|it| self.roster.id(it)),
            ) {
                (Some(id), _) => format!("{id:?}"),
                (None, Some(id)) => format!("someone added after {id:?}"),
                (None, None) => "one of the first to be added".into(),
            }
        };
        let mut text =
            String::from("This computer's disk has damaged the store, so check the disk.");
        if self.profile.salvaged {
            text += " It was rebuilt from what could be read, so recent changes may be missing. Restore a backup that has them all, or else check your list and your latest alerts.";
        }
        if mended > 0 && !self.profile.salvaged {
            text += &format!(" Entries that were mended, with nothing lost: {mended}.");
        }
        if !people.is_empty() {
            let who = Vec::from_iter(people.iter().take(DESCRIBED).map(describe)).join(", ");
            text += &format!(
                " People who get no alerts until they are added and invited again: {} ({who}).",
                people.len()
            );
        }
        if !alerts.is_empty() {
            text += &format!(
                " Alerts that are lost, and must be written again if they had not gone: {}.",
                alerts.len()
            );
        }
        if self.profile.unreviewed.is_none() {
            text += " All else goes on.";
        }
        text += " `lantern org repair` erases what is damaged, and ends this warning.";
        (damaged > 0 || mended > 0 || self.profile.salvaged)
            .then(|| Finding::new(Concern::Damage, text))
    }

    fn backup_warning(&self) -> Option<Finding> {
        if let Some(error) = &self.upkeep.backups.error {
            let at_ms = self.profile.last_backup.map(|mark| mark.at_ms);
            let last = at_ms.map_or("", |_| " The last backup is from");
            let text = format!("The automatic backup failed: {error}.{last}");
            return Some(Finding::new(Concern::BackupFailed, text).at(at_ms));
        }
        let is_overdue = (self.upkeep.backups).is_overdue(&self.profile, &self.roster, &self.clock);
        let (text, at_ms) = match self.profile.last_backup {
            Some(mark) if is_overdue => (
                "The automatic backup is overdue, so check its disk, or make one by hand. The last is from",
                Some(mark.at_ms),
            ),
            None if is_overdue => (
                "The first automatic backup is overdue, so check its disk, or make one by hand.",
                None,
            ),
            Some(mark) if mark.removals < self.roster.summary.removals => (
                "The last backup would bring back someone or something that you have removed, so make another. It is from",
                Some(mark.at_ms),
            ),
            None if !self.roster.enrolled().is_empty() => (
                "No backup is known, and your members' enrolments are nowhere else. Name a folder for automatic ones.",
                None,
            ),
            _ => return None,
        };
        Some(Finding::new(Concern::BackupStale, text).at(at_ms))
    }
}

fn sentence(clause: impl ToString) -> String {
    let mut text = clause.to_string() + ".";
    if let Some(first) = text.get_mut(..1) {
        first.make_ascii_uppercase();
    }
    text
}
