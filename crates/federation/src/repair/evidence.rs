//! Where a shard's replicas part, and who is to blame.
//!
//! One replica may be lying still. So only certified pages count, or the word of two replicas.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{Hash, RelayId, Round};

use crate::network::{Dispute, SavedPage};

/// One round of the shard as a replica serves it, verified.
#[derive(Clone, Debug)]
pub struct Served {
    pub round: Round,
    /// The version that it names.
    pub directory: u32,
    /// Each bucket's head, and those who signed it.
    pub pages: Vec<(Hash, BTreeSet<RelayId>)>,
}

pub struct Account {
    pub relay: RelayId,
    /// The pages that it holds.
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

/// `fetch` gives a relay's round by number, verified. One that fails is no evidence, and ends this.
pub fn examine<E>(
    accounts: &[Account],
    mut fetch: impl FnMut(RelayId, u64) -> Result<Served, E>,
) -> Result<Finding, E> {
    let mut finding = Finding::default();
    for (place, one) in accounts.iter().enumerate() {
        if let Some(newest) = one.held.clone().next_back() {
            fetch(one.relay, newest)?;
            finding.end = finding.end.max(newest + 1);
        }
        for other in &accounts[..place] {
            if let Some((page, both)) = first_difference(one, other, &mut fetch)? {
                finding.fork = Some(finding.fork.unwrap_or(page).min(page));
                finding.liars.extend(both);
            }
        }
    }
    // A liar may have shown phones a page that the two who signed it never saw certified. A replica
    // that has the disputed page certified has merely been contradicted, which anyone can do.
    let stuck = |it: &Account| {
        it.dispute
            .map(|it| it.page)
            .filter(|page| it.held.end <= *page)
    };
    let mut disputed = Vec::from_iter(accounts.iter().filter_map(stuck));
    disputed.sort_unstable();
    finding.first_void =
        (disputed.get(1).into_iter().chain(&finding.fork)).fold(finding.end, |a, b| a.min(*b));
    if finding.liars.is_empty() {
        let disputes = accounts
            .iter()
            .filter_map(|it| Some((it.relay, it.dispute?)));
        finding.liars = accused(&Vec::from_iter(disputes));
    }
    Ok(finding)
}

/// If anyone serves pages of rounds after `now`, the number of the first, and the round before it.
pub fn first_after<E>(
    now: Round,
    accounts: &[Account],
    mut fetch: impl FnMut(RelayId, u64) -> Result<Served, E>,
) -> Result<Option<(u64, Round)>, E> {
    let Some(Account { relay, held, .. }) = accounts.iter().max_by_key(|it| it.held.end) else {
        return Ok(None);
    };
    let (mut low, mut high, mut last) = (held.start, held.end, Round(0));
    while low < high {
        let middle = low + (high - low) / 2;
        match fetch(*relay, middle)?.round {
            round if round > now => high = middle,
            round => (low, last) = (middle + 1, round),
        }
    }
    Ok((low < held.end).then_some((low, last)))
}

/// The first page that has taken a saved one's number, by the word of two replicas. Each names one that is
/// `forgotten`, and all that came in its place are of later rounds.
pub fn first_replaced<E>(
    forgotten: &[SavedPage],
    accounts: &[Account],
    mut fetch: impl FnMut(RelayId, u64) -> Result<Served, E>,
) -> Result<Option<u64>, E> {
    let mut firsts = Vec::new();
    for saved in forgotten {
        let later = first_after(saved.round, accounts, &mut fetch)?;
        firsts.push(later.map_or(saved.page, |it| it.0.min(saved.page)));
    }
    firsts.sort_unstable();
    Ok(firsts.get(1).copied())
}

/// The first round that the two serve differently, and the relays that signed both.
fn first_difference<E>(
    one: &Account,
    other: &Account,
    fetch: &mut impl FnMut(RelayId, u64) -> Result<Served, E>,
) -> Result<Option<(u64, BTreeSet<RelayId>)>, E> {
    let mut signed_both = |number| {
        let (ours, theirs) = (fetch(one.relay, number)?, fetch(other.relay, number)?);
        let differing = (ours.pages.iter().zip(&theirs.pages)).find(|(a, b)| a.0 != b.0);
        Ok(differing.map(|(ours, theirs)| &ours.1 & &theirs.1))
    };
    let (mut low, end) = (
        one.held.start.max(other.held.start),
        one.held.end.min(other.held.end),
    );
    if low >= end {
        return Ok(None);
    }
    let mut high = end - 1;
    let Some(mut both) = signed_both(high)? else {
        return Ok(None);
    };
    // Pages are chained, so two logs that differ at one differ at all later ones.
    while low < high {
        let middle = low + (high - low) / 2;
        match signed_both(middle)? {
            Some(signers) => (high, both) = (middle, signers),
            None => low = middle + 1,
        }
    }
    Ok(Some((high, both)))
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
    fn served(fork: u64) -> impl FnMut(RelayId, u64) -> Result<Served, RelayId> {
        move |relay, number| {
            let is_other = relay.0 >= 3 && number >= fork;
            let signers = BTreeSet::from(if is_other { [0, 3, 4] } else { [0, 1, 2] }.map(RelayId));
            let pages = vec![
                (Hash::default(), signers.clone()),
                (Hash([is_other.into(); 32]), signers),
            ];
            let served = Served {
                round: Round(number),
                directory: 1,
                pages,
            };
            (number < 1_000).then_some(served).ok_or(relay)
        }
    }

    #[test]
    fn a_fork_is_found_at_its_first_page_and_names_the_relay_that_signed_both() {
        for fork in [0, 1, 37, 79] {
            let finding = examine(&accounts([0, 90, 91, 80, 80], [None; 5]), served(fork)).unwrap();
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
        )
        .unwrap();
        assert_eq!(
            (finding.first_void, finding.fork, finding.liars),
            (50, None, [RelayId(0)].into())
        );
    }

    #[test]
    fn one_replicas_word_neither_blames_a_leader_nor_voids_a_page() {
        let (honest, false_claim) = (Some((50, 1, 0)), Some((50, 2, 0)));
        let framed = accounts([50; 5], [None, honest, honest, honest, false_claim]);
        assert_eq!(
            examine(&framed, served(u64::MAX)).unwrap(),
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
        assert_eq!(examine(&alarmed, served(u64::MAX)).unwrap().first_void, 50);
    }

    #[test]
    fn a_forgotten_page_voids_from_the_first_of_a_later_round_by_two_replicas_word() {
        let saved = |page, round| SavedPage {
            page,
            round: Round(round),
        };
        let (honest, false_claim) = (saved(70, 40), saved(0, 0));
        for (claims, first) in [
            (&[false_claim][..], None),
            (&[false_claim, honest], Some(41)),
            (&[saved(500, 40); 2], Some(41)),
        ] {
            let found = first_replaced(claims, &accounts([90; 5], [None; 5]), served(u64::MAX));
            assert_eq!(found, Ok(first));
        }
    }

    #[test]
    fn replicas_that_were_only_contradicted_void_nothing() {
        let old = Some((50, 1, 0));
        let running = accounts([900; 5], [None, old, old, old, Some((50, 2, 0))]);
        assert_eq!(examine(&running, served(u64::MAX)).unwrap().first_void, 900);
    }

    #[test]
    fn a_page_that_cannot_be_fetched_is_neither_absent_nor_the_same() {
        let boasting = accounts([50, 50, 50, 50, u64::MAX], [None; 5]);
        assert_eq!(examine(&boasting, served(u64::MAX)), Err(RelayId(4)));
        let mut forked = served(10);
        let patchy = |relay, number| match (relay, number) {
            (RelayId(3), ..79) => Err(relay),
            _ => forked(relay, number),
        };
        assert_eq!(
            examine(&accounts([80; 5], [None; 5]), patchy),
            Err(RelayId(3))
        );
    }
}
