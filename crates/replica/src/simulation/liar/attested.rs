//! Rounds that a committee chose, as the log of release 0.5.0 may end in.

use bytes::Bytes;
use lantern_protocol::old::committee::{Attestation, Seats};
use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{CertifiedReceipt, Hash, RecordFormat, RelayId, Round, Signature};

use super::leader::{Liar, SIZES};
use crate::chain::Command;
use crate::proposal::Proposal;
use crate::simulation::checker::Violation;
use crate::simulation::world;
use crate::store::Pages;

impl Liar {
    /// Version 2 has this format, and is in force.
    fn under(replicas: u8, format: RecordFormat) -> Self {
        let mut liar = Self::among(replicas, 1);
        let world = &mut liar.world;
        let mut next = world.directories.latest().successor(Round(1));
        (next.settings).set_columns(format, next.settings.column_bytes);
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
        let round = self.proposal(ahead_rounds, 2, columns.clone()).round;
        Proposal {
            attestation: Some(Box::new(Attestation {
                seats: Seats([0, 1, 2, 3].map(RelayId)),
                offers: Hash::default(),
                pads: Default::default(),
                absent: Some(Default::default()),
                signatures: [Signature([0; 64]); 3],
            })),
            ..world::proposal(&self.world.directories, round, columns)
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
        let mut liar = Liar::under(replicas, RecordFormat::Bundled);
        let proposal = liar.attested(1);
        let seats = proposal.attestation.as_ref().unwrap().seats;
        assert_eq!(liar.outcome_of(proposal), Ok(Some(Some(seats))));
    }
}

#[test]
fn format_4_takes_no_round_that_names_seats() {
    for replicas in SIZES {
        let mut liar = Liar::under(replicas, RecordFormat::Revised);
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
fn a_leader_cannot_go_back_to_an_earlier_directory() {
    for replicas in SIZES {
        // With the flaw, the round gets into the log.
        for flaws in [&[][..], &[Flaw::TakesHeldRounds]] {
            let mut liar = Liar::under(replicas, RecordFormat::Bundled);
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
