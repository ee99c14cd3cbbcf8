//! The messages between a round's commit and its certificate. [`crate::agreement`] has the rule.

use lantern_protocol::{Hash, RelayId, Signature};

use super::state::Node;
use crate::agreement::excludes_forks;
use crate::message::{Body, FETCH_PAGES, WitnessRequest};
use crate::recovery::Trust;
use crate::store::Store;
use crate::witness::witnesses;

/// What takes longer than this is asked for again, and of the witnesses too.
const ANSWER_WAIT_MS: u64 = 400;

impl<S: Store> Node<S> {
    /// Tells the others of a round that has just been committed here, as entry `index`.
    pub(super) fn confirm(&mut self, number: u64, index: u64) {
        let Some(agreement) = self.certifier.agreement(number) else {
            return;
        };
        // A replica that restarted and forgot the commit could be told another, and confirm that too.
        self.writes.must_save_commit |=
            excludes_forks(&agreement.before) && index > self.writes.saved_commit;
        let (hash, quorum) = (agreement.hash, agreement.large_quorum());
        let replicas = agreement.before.replicas(self.setup.shard).iter();
        let is_able = |id: &&RelayId| {
            **id == self.setup.me
                || self
                    .gate
                    .report_of(**id)
                    .is_some_and(|it| it.trust == Trust::Sound)
        };
        if replicas.filter(is_able).count() < quorum {
            self.ask_witnesses(number);
        }
        self.broadcast(&Body::Confirm { number, hash });
    }

    pub(super) fn sign_agreed(&mut self) {
        for (number, signatures) in
            self.certifier
                .sign(self.setup.me, &self.setup.identity, self.now.steady_ms)
        {
            self.broadcast(&Body::Signatures { number, signatures });
        }
    }

    pub(super) fn handle_confirmation(&mut self, from: RelayId, number: u64, hash: Hash) {
        self.certifier
            .add_confirmation(number, from, hash, self.chain.next_page);
    }

    pub(super) fn handle_signatures(
        &mut self,
        from: RelayId,
        number: u64,
        signatures: Vec<Signature>,
    ) {
        if signatures.len() == self.chain.heads.len() + 1 {
            self.certifier
                .add_signatures(number, from, signatures, self.chain.next_page);
        }
    }

    /// Says again what we have said of a round that is not certified here. `false` if there is none.
    pub(super) fn repeat_to(&mut self, peer: RelayId, number: u64) -> bool {
        let Some(hash) = self.certifier.agreement(number).map(|it| it.hash) else {
            return false;
        };
        self.outgoing.push((peer, Body::Confirm { number, hash }));
        if let Some(signatures) = self.certifier.signatures(number, self.setup.me).cloned() {
            self.outgoing
                .push((peer, Body::Signatures { number, signatures }));
        }
        true
    }

    pub(super) fn tick_signing(&mut self) {
        let now_ms = self.now.steady_ms;
        let overdue = self
            .certifier
            .overdue(now_ms.saturating_sub(ANSWER_WAIT_MS));
        let overdue: Vec<u64> = overdue.take(FETCH_PAGES).collect();
        if !overdue.is_empty() && now_ms >= self.signatures_due_ms {
            self.signatures_due_ms = now_ms + ANSWER_WAIT_MS + self.transfer_ms();
            overdue
                .iter()
                .for_each(|&number| self.ask_witnesses(number));
            // After a lost disk, a relay that has been replaced may have the only certificates.
            let fetch = Body::Fetch(overdue);
            (self.outgoing).extend(self.former.keys().map(|it| (*it, fetch.clone())));
            self.broadcast(&fetch);
        }
    }

    fn ask_witnesses(&mut self, number: u64) {
        if let Some(agreement) = self.certifier.agreement(number)
            && !excludes_forks(&agreement.before)
        {
            agreement.asked_ms.get_or_insert(self.now.steady_ms);
            let (directory, hash) = (agreement.before.version, agreement.hash);
            let request = WitnessRequest {
                directory,
                number,
                hash,
            }
            .encode();
            let witnesses = witnesses(&agreement.before, self.setup.shard).into_iter();
            self.witness_requests
                .extend(witnesses.map(|to| (to, request.clone())));
        }
    }
}
