//! A leader that publishes pages which no committee chose.

use bytes::Bytes;
use lantern_protocol::committee::{self, Attestation, Duty, Seats};
use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{CertifiedReceipt, Hash, RelayId, Round, Selection, Settings, Shard};

use super::leader::{Liar, SIZES};
use crate::chain::Command;
use crate::proposal::Proposal;
use crate::simulation::checker::Violation;
use crate::store::Pages;

impl Liar {
    /// Version 2 has this selection, and is in force.
    fn under(replicas: u8, selection: Selection) -> Self {
        Self::under_settings(replicas, |it| it.selection = Some(selection))
    }

    fn under_settings(replicas: u8, edit: impl FnOnce(&mut Settings)) -> Self {
        let mut liar = Self::among(replicas, 1);
        let world = &mut liar.world;
        let mut next = world.directories.latest().successor(Round(1));
        edit(&mut next.settings);
        (world
            .directories
            .add(next.sign(&world.local.federation).unwrap()))
        .unwrap();
        (0..world.machines.len()).for_each(|index| world.spread_directories(index));
        liar
    }

    fn attested(&mut self, ahead_rounds: u64) -> Proposal {
        let directory = self.world.directories.latest().clone();
        let columns = Bytes::from(vec![7; directory.settings.column_bytes.into()]);
        let proposal = self.proposal(ahead_rounds, 2, columns.clone());
        let mut helpers = directory.candidates(Shard(0), proposal.round);
        helpers.retain(|id| id.0 != 0);
        let seats = Seats([RelayId(0), helpers[0], helpers[1], helpers[2]]);
        let duty = Duty {
            shard: Shard(0),
            round: proposal.round,
            directory: 2,
            seats,
            columns: 1,
        };
        let (pads @ [a, b, c], offers) = ([[1; 16], [2; 16], [3; 16]], Hash::default());
        let mut padded = columns.to_vec();
        pads.iter()
            .for_each(|pad| committee::apply(pad, &mut padded));
        let sign = |(helper, known): (usize, _)| {
            let identity = &self.world.local.relays[usize::from(helpers[helper].0)];
            duty.attest(
                identity,
                (&offers, &Default::default()),
                &Hash::of(&[&padded]),
                known,
            )
        };
        let signatures = [(0, [b, c]), (1, [a, c]), (2, [a, b])].map(sign);
        Proposal {
            attestation: Some(Box::new(Attestation {
                seats,
                offers,
                pads,
                absent: Some(Default::default()),
                signatures,
            })),
            ..proposal
        }
    }

    /// The seats in the receipt, or `None` if the followers did not publish the round.
    fn outcome_of(&mut self, proposal: Proposal) -> Result<Option<Option<Seats>>, Violation> {
        let next = self.world.checker.pages();
        self.world
            .checker
            .proposed(proposal.round, proposal.columns[0].clone());
        self.commit(Command::Publish(proposal))?;
        self.world.run_for(300)?;
        let seats = |receipt: &[u8]| {
            postcard::from_bytes::<CertifiedReceipt>(receipt)
                .unwrap()
                .receipt
                .seats
        };
        Ok(self.world.machines[1]
            .disk
            .get(next)
            .map(|it| seats(&it.receipt)))
    }
}

#[test]
fn a_committees_pages_are_published_and_the_receipt_names_its_seats() {
    for replicas in SIZES {
        let mut liar = Liar::under(replicas, Selection::Committee);
        let proposal = liar.attested(1);
        let seats = proposal.attestation.as_ref().unwrap().seats;
        assert_eq!(liar.outcome_of(proposal), Ok(Some(Some(seats))));
    }
}

#[test]
fn no_replica_takes_pages_that_the_committee_did_not_sign() {
    for replicas in SIZES {
        let lies: [fn(&mut Proposal); 4] = [
            |it| it.attestation = None,
            |it| it.columns[0] = vec![8; it.columns[0].len()].into(),
            |it| it.round = it.round.next(),
            |it| it.attestation.as_mut().unwrap().signatures.swap(0, 1),
        ];
        for lie in lies {
            let mut liar = Liar::under(replicas, Selection::Committee);
            let mut proposal = liar.attested(1);
            lie(&mut proposal);
            assert_eq!(liar.outcome_of(proposal), Ok(None));
        }
    }
}

#[test]
fn a_rotas_receipt_names_no_seats() {
    for replicas in SIZES {
        let mut liar = Liar::under(replicas, Selection::Rota);
        let proposal = Proposal {
            attestation: None,
            ..liar.attested(1)
        };
        assert_eq!(liar.outcome_of(proposal), Ok(Some(None)));
        let proposal = liar.attested(1);
        assert_eq!(liar.outcome_of(proposal), Ok(None));
    }
}

#[test]
fn a_leader_cannot_go_back_to_a_directory_that_needed_no_attestation() {
    for replicas in SIZES {
        // With the flaw, the round gets into the log.
        for flaws in [&[][..], &[Flaw::TakesHeldRounds]] {
            let mut liar = Liar::under(replicas, Selection::Committee);
            let proposal = liar.attested(1);
            assert!(liar.outcome_of(proposal).unwrap().is_some());
            let older = Proposal {
                attestation: None,
                directory: 1,
                ..liar.attested(2)
            };
            assert_eq!(planted::with(flaws, || liar.outcome_of(older)), Ok(None));
            liar.report.last = liar.world.machines[1].node.as_ref().unwrap().report().last;
            let proposal = liar.attested(3);
            assert!(liar.outcome_of(proposal).unwrap().flatten().is_some());
        }
    }
}

/// Whether a round of this age that no committee signed gets into a log that is marked as one of
/// release 0.2.0, as a snapshot before the first page is if its sender likes.
fn takes_unsigned(is_version_old: bool, age_ms: u64) -> bool {
    let mut liar = Liar::under_settings(5, |it| {
        it.selection = Some(Selection::Committee);
        it.parcel_buckets = is_version_old.then_some(1);
    });
    for index in 1..5 {
        liar.world.kill(index);
        let mut disk = liar.world.machines[index].disk.0.borrow_mut();
        disk.contents.image.log.base.predates_committees = true;
    }
    let proposal = Proposal {
        attestation: None,
        ..liar.attested(1)
    };
    liar.world.run_for(age_ms).unwrap();
    // Those that could say that they lack it are down.
    (1..3).for_each(|index| liar.world.start(index));
    super::stalls::idle(&mut liar, 1_000);
    liar.commit(Command::Publish(proposal)).unwrap();
    liar.chain_of(1).next_page > liar.chain.next_page
}

#[test]
fn a_log_from_before_committees_takes_no_new_page_that_none_signed() {
    assert!(!takes_unsigned(false, 0) && !takes_unsigned(true, 0));
    assert!(!takes_unsigned(false, 10_000));
    assert!(
        takes_unsigned(true, 10_000),
        "a slow replica copies the old rounds"
    );
}
