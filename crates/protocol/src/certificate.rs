//! A majority of a shard's replicas vouching for one hash.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::half_aggregate::{self, Claim, Signer};
use crate::identity::statement;
use crate::{Directory, Identity, PublicKey, RecordFormat, RelayId, Settings, Shard, Signature};

const PURPOSE: &str = "lantern committed";
const ID_BYTES: usize = 2;
/// A signature is a commitment and a scalar.
const HALF_BYTES: usize = 32;

/// Signatures in rising order of relay. In an aggregated certificate the first has the scalar that
/// stands for all, and the others have zeros in its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate(pub Vec<(RelayId, Signature)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("it is not signed by a majority of distinct replicas")]
    NoMajority,
    #[error("relay {0} is not a replica of the shard")]
    NotAReplica(RelayId),
    #[error("the signature of relay {0} is wrong")]
    BadSignature(RelayId),
    #[error("its aggregated signature is wrong")]
    BadAggregate,
    #[error("it does not cover this organizer's offer")]
    OtherOffer,
}

impl Certificate {
    /// One replica's signature on a page's head or a receipt's hash.
    pub fn sign(replica: &Identity, hash: &Hash) -> Signature {
        replica.sign(PURPOSE, &hash.0)
    }

    pub fn verify_one(
        directory: &Directory,
        shard: Shard,
        hash: &Hash,
        (relay, signature): &(RelayId, Signature),
    ) -> Result<(), CertificateError> {
        match key_of(directory, shard, *relay)?.verifies(PURPOSE, &hash.0, signature) {
            true => Ok(()),
            false => Err(CertificateError::BadSignature(*relay)),
        }
    }

    pub fn verify(
        &self,
        directory: &Directory,
        shard: Shard,
        hash: &Hash,
    ) -> Result<(), CertificateError> {
        Self::verify_all(directory, shard, [(self, hash)])
    }

    /// The same as verifying each, in about half the time if they have the same signers.
    pub fn verify_all<'a>(
        directory: &Directory,
        shard: Shard,
        all: impl IntoIterator<Item = (&'a Self, &'a Hash)>,
    ) -> Result<(), CertificateError> {
        let mut claims = Vec::new();
        for (certificate, hash) in all {
            let distinct = certificate.0.is_sorted_by(|a, b| a.0 < b.0);
            if !distinct || certificate.0.len() < directory.settings.majority() {
                return Err(CertificateError::NoMajority);
            }
            if certificate.is_aggregated() {
                claims.push(Claim {
                    message: statement(PURPOSE, &hash.0),
                    signers: certificate.signers(directory, shard)?,
                    scalar: halves(&certificate.0[0].1)[1],
                });
            } else {
                let verify = |signed| Self::verify_one(directory, shard, hash, signed);
                certificate.0.iter().try_for_each(verify)?;
            }
        }
        match claims.is_empty() || half_aggregate::all_verify(&claims) {
            true => Ok(()),
            false => Err(CertificateError::BadAggregate),
        }
    }

    /// The form that pages and receipts carry under `directory`. The signatures must each have been verified.
    pub fn published(mut self, directory: &Directory, shard: Shard, head: &Hash) -> Self {
        if let (true, Ok(signers)) = (
            aggregates(&directory.settings),
            self.signers(directory, shard),
        ) {
            let scalars = self.0.iter().map(|(_, signature)| halves(signature)[1]);
            let mut scalar =
                half_aggregate::combine(&statement(PURPOSE, &head.0), &signers, scalars);
            for (_, signature) in &mut self.0 {
                signature.0[HALF_BYTES..].copy_from_slice(&std::mem::take(&mut scalar));
            }
        }
        self
    }

    /// The size of a page's certificate.
    pub fn wire_bytes(settings: &Settings) -> usize {
        Self::bytes(settings.majority(), aggregates(settings))
    }

    pub(crate) fn bytes(signers: usize, is_aggregated: bool) -> usize {
        let scalars = if is_aggregated { 1 } else { signers };
        signers * (ID_BYTES + HALF_BYTES) + scalars * HALF_BYTES
    }

    pub(crate) fn is_aggregated(&self) -> bool {
        self.0.len() > 1
            && self.0[1..]
                .iter()
                .all(|(_, it)| halves(it)[1] == [0; HALF_BYTES])
    }

    /// An aggregated certificate leaves out its zeros.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let is_aggregated = self.is_aggregated();
        for (place, (relay, signature)) in self.0.iter().enumerate() {
            let halves = if is_aggregated && place > 0 { 1 } else { 2 };
            out.extend(relay.0.to_be_bytes());
            out.extend(&signature.0[..halves * HALF_BYTES]);
        }
    }

    /// Decodes all of `bytes`. Up to 33 signers, the length tells the two forms apart.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let whole = Self::bytes(1, false);
        let each = if bytes.len().is_multiple_of(whole) {
            whole
        } else {
            ID_BYTES + HALF_BYTES
        };
        let (first, others) = bytes.split_at_checked(whole.min(bytes.len()))?;
        let entry = |bytes: &[u8]| {
            let (id, halves) = bytes.split_first_chunk()?;
            let mut signature = Signature([0; 64]);
            signature.0[..halves.len()].copy_from_slice(halves);
            Some((RelayId(u16::from_be_bytes(*id)), signature))
        };
        let entries = first.chunks(whole).chain(others.chunks(each));
        let certificate = Self(entries.map(entry).collect::<Option<_>>()?);
        let length = Self::bytes(certificate.0.len(), certificate.is_aggregated());
        (length == bytes.len()).then_some(certificate)
    }

    fn signers(
        &self,
        directory: &Directory,
        shard: Shard,
    ) -> Result<Vec<Signer>, CertificateError> {
        let signer = |(relay, signature): &(RelayId, Signature)| {
            Ok([key_of(directory, shard, *relay)?.0, halves(signature)[0]])
        };
        self.0.iter().map(signer).collect()
    }
}

/// The releases that cannot read short records cannot read these certificates either.
fn aggregates(settings: &Settings) -> bool {
    settings.record_format != RecordFormat::Long && settings.majority() > 1
}

fn halves(signature: &Signature) -> [[u8; HALF_BYTES]; 2] {
    let halves = signature.0.as_chunks().0;
    [halves[0], halves[1]]
}

fn key_of(
    directory: &Directory,
    shard: Shard,
    relay: RelayId,
) -> Result<PublicKey, CertificateError> {
    let entry = directory
        .relay(relay)
        .filter(|_| directory.replicas(shard).contains(&relay));
    Ok(entry
        .ok_or(CertificateError::NotAReplica(relay))?
        .card
        .signing)
}
