//! Where a shard's replicas part, and who is to blame.
//!
//! One replica may be lying still. So only certified pages count, or the word of two replicas.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{Hash, RelayId, Round};

use crate::network::Dispute;

/// One round of the shard as a replica serves it, verified.
#[derive(Clone, Debug)]
pub struct Served {
    pub round: Round,
    /// Each bucket's head, and those who signed it.
    pub pages: Vec<(Hash, BTreeSet<RelayId>)>,
}

pub struct Account {
    pub relay: RelayId,
    /// The pages that it claims to hold.
    pub held: std::ops::Range<u64>,
    pub dispute: Option<Dispute>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Finding {
    /// The first page on which the replicas may differ.
    pub first_void: u64,
    /// One past the newest certified page of any branch.
    pub end: u64,
    /// The first page of which two are certified.
    pub fork: Option<u64>,
    pub liars: BTreeSet<RelayId>,
}

/// `fetch` gives a replica's round by number, if the replica serves it and it verifies.
pub fn examine(
    accounts: &[Account],
    mut fetch: impl FnMut(RelayId, u64) -> Option<Served>,
) -> Finding {
    let mut finding = Finding::default();
    for (place, one) in accounts.iter().enumerate() {
        if let Some(newest) = one
            .held
            .clone()
            .next_back()
            .filter(|n| fetch(one.relay, *n).is_some())
        {
            finding.end = finding.end.max(newest + 1);
        }
        for other in &accounts[..place] {
            if let Some((page, both)) = first_difference(one, other, &mut fetch) {
                finding.fork = Some(finding.fork.unwrap_or(page).min(page));
                finding.liars.extend(both);
            }
        }
    }
    let disputes = Vec::from_iter(
        accounts
            .iter()
            .filter_map(|it| Some((it.relay, it.dispute?))),
    );
    let mut disputed = Vec::from_iter(disputes.iter().map(|(_, dispute)| dispute.page));
    disputed.sort_unstable();
    // A liar may have shown phones a page that the two who signed it never saw certified.
    finding.first_void =
        (disputed.get(1).into_iter().chain(&finding.fork)).fold(finding.end, |a, b| a.min(*b));
    if finding.liars.is_empty() {
        finding.liars = accused(&disputes);
    }
    finding
}

/// The first round that the two serve differently, and the relays that signed both.
fn first_difference(
    one: &Account,
    other: &Account,
    fetch: &mut impl FnMut(RelayId, u64) -> Option<Served>,
) -> Option<(u64, BTreeSet<RelayId>)> {
    let mut signed_both = |number| {
        let (ours, theirs) = (fetch(one.relay, number)?, fetch(other.relay, number)?);
        let (ours, theirs) =
            (ours.pages.iter().zip(&theirs.pages)).find(|(ours, theirs)| ours.0 != theirs.0)?;
        Some(&ours.1 & &theirs.1)
    };
    let common = one.held.start.max(other.held.start)..one.held.end.min(other.held.end);
    let (mut low, mut high) = (common.start, common.clone().next_back()?);
    let mut both = signed_both(high)?;
    // Pages are chained, so two logs that differ at one differ at all later ones.
    while low < high {
        let middle = low + (high - low) / 2;
        match signed_both(middle) {
            Some(signers) => (high, both) = (middle, signers),
            None => low = middle + 1,
        }
    }
    Some((high, both))
}

/// Leaders that sent two rounds under one number, even if any one of their accusers is lying.
fn accused(disputes: &[(RelayId, Dispute)]) -> BTreeSet<RelayId> {
    let mut sent: BTreeMap<(RelayId, u64), Vec<Hash>> = BTreeMap::new();
    for (accuser, dispute) in disputes {
        if let Some(leader) = dispute.sent_by.filter(|leader| leader != accuser) {
            sent.entry((leader, dispute.page))
                .or_default()
                .push(dispute.hash);
        }
    }
    let differ_by_two = |hashes: &[Hash]| {
        let others = |one: &Hash| hashes.iter().filter(|other| *other != one).count();
        hashes.iter().all(|one| others(one) >= 2)
    };
    sent.into_iter()
        .filter(|(_, hashes)| differ_by_two(hashes))
        .map(|((leader, _), _)| leader)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accounts(ends: [u64; 5], disputes: [Option<(u64, u8, u16)>; 5]) -> Vec<Account> {
        let dispute = |(page, hash, leader)| Dispute {
            page,
            hash: Hash([hash; 32]),
            sent_by: Some(RelayId(leader)),
        };
        let account = |n: usize| Account {
            relay: RelayId(n as u16),
            held: 0..ends[n],
            dispute: disputes[n].map(dispute),
        };
        (0..5).map(account).collect()
    }

    /// From `fork` on, relays 3 and 4 have another page in the second bucket. Nobody has page 1,000.
    fn served(fork: u64) -> impl FnMut(RelayId, u64) -> Option<Served> {
        move |relay, number| {
            let is_other = relay.0 >= 3 && number >= fork;
            let signers = BTreeSet::from(if is_other { [0, 3, 4] } else { [0, 1, 2] }.map(RelayId));
            let pages = vec![
                (Hash::default(), signers.clone()),
                (Hash([is_other.into(); 32]), signers),
            ];
            (number < 1_000).then_some(Served {
                round: Round(number),
                pages,
            })
        }
    }

    #[test]
    fn a_fork_is_found_at_its_first_page_and_names_the_relay_that_signed_both() {
        for fork in [0, 1, 37, 79] {
            let finding = examine(&accounts([0, 90, 91, 80, 80], [None; 5]), served(fork));
            let liars = [RelayId(0)].into();
            assert_eq!(
                finding,
                Finding {
                    first_void: fork,
                    end: 91,
                    fork: Some(fork),
                    liars
                }
            );
        }
    }

    #[test]
    fn a_leader_that_told_each_pair_another_page_is_named_without_a_certificate() {
        let (a, b) = (Some((50, 1, 0)), Some((50, 2, 0)));
        let finding = examine(
            &accounts([50, 50, 50, 60, 60], [None, a, a, b, b]),
            served(u64::MAX),
        );
        assert_eq!(
            (finding.first_void, finding.fork, finding.liars),
            (50, None, [RelayId(0)].into())
        );
    }

    #[test]
    fn one_replicas_word_neither_blames_a_leader_nor_voids_a_page() {
        let (honest, false_claim) = (Some((50, 1, 0)), Some((50, 2, 0)));
        let framed = accounts(
            [50, 50, 50, 50, u64::MAX],
            [None, honest, honest, honest, false_claim],
        );
        assert_eq!(
            examine(&framed, served(u64::MAX)),
            Finding {
                first_void: 50,
                end: 50,
                ..Finding::default()
            }
        );
        let alarmed = accounts(
            [50, 50, 50, 50, 3],
            [None, None, None, None, Some((0, 2, 0))],
        );
        assert_eq!(examine(&alarmed, served(u64::MAX)).first_void, 50);
    }
}
