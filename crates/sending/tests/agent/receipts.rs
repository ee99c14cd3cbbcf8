//! Receipts of empty pages.

use lantern_local_federation::founding::Local;
use lantern_protocol::{
    Certificate, CertifiedReceipt, Offers, PageNumber, Receipt, RelayId, Round, Shard,
};

pub fn receipt(keys: &Local, shard: Shard, number: u64, signers: usize) -> CertifiedReceipt {
    let receipt = Receipt {
        shard,
        number: PageNumber(number),
        round: Round(number + 1),
        previous_round: Round(number),
        directory: 1,
        buckets: vec![Default::default()],
        key: None,
        seats: None,
        absent: Default::default(),
    };
    certify(keys, (receipt, None), signers)
}

pub fn certify(
    keys: &Local,
    (receipt, offers): (Receipt, Option<Offers>),
    signers: usize,
) -> CertifiedReceipt {
    let (hash, mut signers) = (
        receipt.hash_with(&keys.directory, offers.as_ref()),
        keys.directory.replicas(receipt.shard)[..signers].to_vec(),
    );
    signers.sort();
    let sign = |it: RelayId| {
        (
            it,
            Certificate::sign(&keys.relays[usize::from(it.0)], &hash),
        )
    };
    let certificate = Certificate(signers.into_iter().map(sign).collect());
    CertifiedReceipt {
        receipt,
        certificate,
        offers,
    }
}
