//! The column that gives a cohort's key to some of its members.

use ed25519_dalek::SigningKey;
use rand::CryptoRng;

use crate::alert::AlertId;
use crate::cohort::CohortKey;
use crate::layout::Layout;
use crate::pair::{Day, Ratchet};
use crate::seal::{self, Named, Plan};

pub(crate) struct Delivery {
    pub id: AlertId,
    pub key: CohortKey,
    /// That of the first member.
    pub position: u8,
    pub members: Vec<(u64, Ratchet)>,
}

impl Delivery {
    pub fn tokens(&self) -> impl Iterator<Item = (AlertId, u64)> {
        self.members.iter().map(|(token, _)| (self.id, *token))
    }

    pub fn seal(
        &self,
        device: &SigningKey,
        layout: Layout,
        day: Day,
        rng: &mut impl CryptoRng,
    ) -> (Vec<u8>, Named) {
        let records = self.members.iter().map(|(_, it)| (it.key(day), &[][..]));
        let plan = Plan::Signed {
            records: records.collect(),
            cohorts: 0,
            link: None,
            data: &self.key.message(day, self.position),
        };
        seal::column(device, &[plan], layout, rng)
    }
}
