//! Steps that several tests take.

use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertId, AlertStatus, Person, Renamed, Upsert};

/// Long enough that a test's next few calls come first, on a loaded machine too. No test sleeps that long.
pub const SOON_MS: u64 = 120_000;

impl Bench {
    /// She has left any other group.
    pub fn put(&mut self, id: &str, name: &str, groups: &[&str]) {
        let person = Person {
            name: name.into(),
            groups: groups.iter().map(|it| it.to_string()).collect(),
            ..Person::with_id(id.into())
        };
        match self.worker().upsert(vec![same(person.clone())]) {
            Err(Error::Departures(_)) => {
                let left = serde_json::json!([{"left": true}]);
                self.import(vec![crate::Change::Put(person)], left)
            }
            outcome => outcome.map(drop),
        }
        .unwrap();
    }

    /// Unsent texts take her new name.
    pub fn mend_name(&mut self, id: &str, name: &str) {
        let person = Person {
            name: name.into(),
            ..Person::with_id(id.into())
        };
        let answers = serde_json::json!([{"take_new": true}]);
        self.import(vec![crate::Change::Put(person)], answers)
            .unwrap();
    }

    /// As when the agent is told to stop, and is not killed.
    pub fn stop_and_start(&mut self) {
        self.worker().close().unwrap();
        self.worker().flush();
        self.restart();
    }

    pub fn sent(&mut self, draft: Draft) -> AlertId {
        self.send(draft).unwrap().alert
    }

    pub fn try_release(
        &mut self,
        id: AlertId,
        named: &[&str],
        confirm: Option<&str>,
    ) -> Result<(), Error> {
        let named = Vec::from_iter(named.iter().map(|it| it.to_string()));
        let mut next = Some(self.worker().begin_release(id, &named, confirm)?);
        while let Some(rest) = next {
            next = self.worker().release(rest)?;
        }
        Ok(())
    }

    pub fn alert(&mut self, id: AlertId) -> AlertStatus {
        self.worker().alert(id).unwrap()
    }

    /// Invites `id`, and enrols her on a new phone that is filed under `label`.
    pub fn enrol(&mut self, id: &str, label: &str) -> ReplyOutcome {
        let invitation = self.invite(id, false);
        let reply = self.answer(label, &invitation);
        self.accept(&reply)
    }

    /// Moves the clock and the rounds on to a scheduled alert's time.
    pub fn skip_to(&mut self, id: AlertId) {
        let wait_ms = (self.alert(id).send_ms).saturating_sub(self.worker().books.clock.wall_ms());
        SKIPPED_MS.set(SKIPPED_MS.get() + wait_ms + 1);
        let now_ms = self.worker().books.clock.wall_ms();
        self.round = (self.round).max(self.local.directory.settings.round_at(now_ms));
    }

    /// Skips to a scheduled alert's time, and then sends all that is queued.
    pub fn drain_after(&mut self, id: AlertId) {
        self.skip_to(id);
        self.round(|_| true);
        self.drain();
    }

    /// Stands for the clock reaching its time.
    pub fn bring_forward(&mut self, id: AlertId) {
        let worker = self.worker();
        let (number, _) = worker.books.outbox.find(&worker.books.store, id).unwrap();
        // The bench counts its rounds, so on a crowded machine their time falls behind the wall's.
        let now_ms = worker.books.clock.now_ms();
        let now = |it: &mut crate::outbox::Stored| it.send_ms = now_ms - 1;
        worker
            .books
            .outbox
            .change(&worker.books.store, number, now)
            .unwrap();
        worker.flush();
    }

    /// The administrator repairs every shard, back to before the test began.
    pub fn void_all_pages(&mut self) {
        self.void_all_pages_at(Round(self.round.0 + 100_000));
    }

    pub fn void_all_pages_at(&mut self, activation: Round) {
        let first = self.local.directory.clone();
        let mut next = first.successor(activation);
        let repair = |shard| lantern_protocol::Repair {
            shard,
            page: PageNumber(1_000),
            last_round: Some(first.settings.round_at(self.enrolled_ms - 10_000)),
            heads: vec![Default::default(); 2],
        };
        next.repairs = first.settings.all_shards().map(repair).collect();
        self.publish_directory(next);
    }

    pub fn publish_directory(&mut self, next: lantern_protocol::Directory) {
        let next = next.sign(&self.local.federation).unwrap();
        self.worker().hear(Notice::Directory(next));
        self.work();
    }

    /// The texts that her phone does not mark as corrected. See `keeper/inbox.rs` of the phone.
    pub fn unmarked(&self, id: &str) -> Vec<&str> {
        let inbox = &self.phones[id].inbox;
        let stands = |it: &&Content| inbox.iter().all(|other| !is_marked_by(it, other));
        let mut seen = HashSet::new();
        let standing = inbox.iter().filter(stands).filter(|it| seen.insert(it.id));
        standing.map(|it| it.text.as_str()).collect()
    }

    pub fn notices(&self, label: &str) -> Vec<(lantern_notification::Notice, &str)> {
        let notices = self.phones[label].notices.iter();
        notices.map(|it| (it.notice.unwrap(), &*it.text)).collect()
    }
}

/// By their stems, revisions and what they outrank, whatever either names as corrected.
pub fn is_marked_by(old: &Content, new: &Content) -> bool {
    let place = |it: &Content| (it.revision.unwrap_or(it.sent_ms), it.sent_ms);
    let outranks = |one: &Content, other: &Content| one.outranks.contains(&other.id.tag());
    old.id != new.id
        && old.id.stem() == new.id.stem()
        && !outranks(old, new)
        && (outranks(new, old) || place(old) < place(new))
}

/// Whatever her name, she is the same person.
pub fn same(person: Person) -> Upsert {
    Upsert {
        renamed: Some(Renamed::Same),
        ..person.into()
    }
}

pub fn later(draft: Draft, wait_ms: u64) -> Draft {
    Draft {
        send_in_ms: Some(wait_ms),
        ..draft
    }
}

pub fn to_group(name: &str, text: &str) -> Draft {
    Draft {
        to: Audience::Group(name.into()),
        ..to_all(text)
    }
}

pub fn keyed(key: &str, draft: Draft) -> Draft {
    Draft {
        key: Some(key.into()),
        ..draft
    }
}

pub fn correction(of: AlertId, text: &str) -> Draft {
    Draft {
        to: Audience::RecipientsOf(of),
        corrects: Some(of),
        ..to_all(text)
    }
}
