//! Getting the replicas' signed times for phones, for many at once.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{Hash, RelayId};
use lantern_subscription::frames::Reply;
use lantern_subscription::partner_frames::ToPartner;
use lantern_subscription::time::{Nonce, Stamp, Tree};

use super::{Front, Output, PhoneId};
use crate::limits::STAMP_EVERY_MS;
use crate::replica::{Replica, holds};

/// Phones then get the stamps that have come.
const WAIT_MS: u64 = 700;

#[derive(Default)]
pub(super) struct Stamping {
    nonces: BTreeMap<PhoneId, Nonce>,
    /// Those are not passed on before this.
    next_ms: u64,
    questions: Vec<Question>,
}

struct Question {
    tree: Tree,
    /// In the order of its leaves. Some may have hung up.
    phones: Vec<PhoneId>,
    awaited: BTreeSet<RelayId>,
    stamps: Vec<Stamp>,
    until_ms: u64,
}

impl Front {
    pub(super) fn ask_the_time(&mut self, phone: PhoneId, nonce: Nonce, replica: &impl Replica) {
        self.stamping.nonces.insert(phone, nonce);
        self.pass_on_stamps(replica);
    }

    pub(super) fn take_stamp(&mut self, root: Hash, stamp: Stamp, replica: &impl Replica) {
        for question in &mut self.stamping.questions {
            if question.tree.root() == root && question.awaited.remove(&stamp.relay) {
                question.stamps.push(stamp);
            }
        }
        self.pass_on_stamps(replica);
    }

    /// Asks for those that are wanted, and sends those that are due.
    pub(super) fn pass_on_stamps(&mut self, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        if now_ms >= self.stamping.next_ms {
            self.ask_for_stamps(replica);
        }
        let is_over = |it: &mut Question| it.awaited.is_empty() || now_ms >= it.until_ms;
        for question in Vec::from_iter(self.stamping.questions.extract_if(.., is_over)) {
            for (index, id) in question.phones.into_iter().enumerate() {
                if let Some(phone) = self.phones.get(&id) {
                    let (path, mut stamps) = (question.tree.path(index), question.stamps.clone());
                    stamps.retain(|it| holds(replica, it.relay, phone.bucket));
                    self.reply(id, Reply::Time { path, stamps });
                }
            }
        }
    }

    fn ask_for_stamps(&mut self, replica: &impl Replica) {
        let (nonces, now_ms) = (std::mem::take(&mut self.stamping.nonces), replica.now().ms);
        let Some(tree) = Tree::of(nonces.values()) else {
            return;
        };
        let askers = nonces.keys().filter_map(|it| self.phones.get(it));
        let buckets = BTreeSet::from_iter(askers.map(|it| it.bucket));
        let awaited = BTreeSet::from_iter(self.links.iter().filter_map(|(&relay, link)| {
            let is_fellow = buckets.iter().any(|it| holds(replica, relay, *it));
            (is_fellow && !link.is_outdated && self.hears(relay, now_ms)).then_some(relay)
        }));
        let ask = |it: &RelayId| Output::Partner(*it, ToPartner::Stamp { root: tree.root() });
        self.outputs.extend(awaited.iter().map(ask));
        self.stamping.next_ms = now_ms + STAMP_EVERY_MS;
        self.stamping.questions.push(Question {
            tree,
            phones: nonces.into_keys().collect(),
            awaited,
            stamps: Vec::new(),
            until_ms: now_ms + WAIT_MS,
        });
    }
}
