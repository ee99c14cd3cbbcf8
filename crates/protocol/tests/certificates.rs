//! Aggregated certificates, whole, damaged and forged.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directory, Hash, Header, Page, PageNumber, RecordFormat,
    RelayId, Round, Settings, Shard, Signature,
};
use rand::SeedableRng;
use sha2::{Digest, Sha512};

fn federation(replicas: u8) -> (Local, Directory) {
    let settings = Settings {
        replicas,
        ..Settings::sized_for(8, 1)
    };
    let addresses = vec![Default::default(); 8];
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let local = founding::local(settings, &addresses, &[1], &mut rng).unwrap();
    let mut directory = Directory::clone(&local.directory);
    directory.settings.set_columns(RecordFormat::Short, 402);
    (local, directory)
}

fn certified(local: &Local, directory: &Directory) -> CertifiedPage {
    let column_bytes = directory.settings.column_bytes;
    let header = Header {
        bucket: Bucket(0),
        number: PageNumber(0),
        round: Round(9),
        directory: 1,
        previous: Hash::default(),
    };
    let page = Page {
        header,
        column_bytes,
        body: vec![7; column_bytes.into()].into(),
        places: None,
    };
    let head = page.head(directory);
    let mut signers = directory.replicas(Shard(0))[..directory.settings.majority()].to_vec();
    signers.sort();
    let sign = |id: RelayId| {
        (
            id,
            Certificate::sign(&local.relays[usize::from(id.0)], &head),
        )
    };
    let certificate =
        Certificate(signers.into_iter().map(sign).collect()).published(directory, Shard(0), &head);
    CertifiedPage { page, certificate }
}

#[test]
fn each_signer_after_the_first_adds_34_bytes_and_every_bit_counts() {
    for (replicas, bytes) in [(1, 66), (3, 100), (5, 134), (7, 168)] {
        let (local, directory) = federation(replicas);
        let (page, settings) = (certified(&local, &directory), &directory.settings);
        let wire = page.encode();
        assert_eq!(Certificate::wire_bytes(settings), bytes);
        assert_eq!(wire.len(), CertifiedPage::wire_bytes(settings, 1));
        assert_eq!(CertifiedPage::decode(wire.clone()).as_ref(), Ok(&page));
        page.verify(&directory).unwrap();
        for bit in (60 * 8..61 * 8).chain((wire.len() - bytes) * 8..wire.len() * 8) {
            let mut flipped = wire.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let verified =
                CertifiedPage::decode(flipped.into()).and_then(|it| it.verify(&directory));
            assert!(verified.is_err(), "bit {bit}");
        }
    }
}

/// With equal weights, a commitment that cancels the others' terms would pass.
#[test]
fn one_replica_cannot_cancel_the_signatures_that_it_lacks() {
    let (local, directory) = federation(5);
    let CertifiedPage {
        page,
        certificate: Certificate(mut signed),
    } = certified(&local, &directory);
    let head = page.head(&directory);
    let challenge = |commitment: &[u8], key: &[u8]| {
        let parts = [commitment, key, b"lantern committed\0", &head.0].concat();
        Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts).into())
    };
    let point = |bytes: &[u8]| {
        CompressedEdwardsY::from_slice(bytes)
            .unwrap()
            .decompress()
            .unwrap()
    };
    let term = |(relay, signature): &(RelayId, Signature)| {
        let (commitment, key) = (
            &signature.0[..32],
            &directory.relay(*relay).unwrap().card.signing.0,
        );
        point(commitment) + challenge(commitment, key) * point(key)
    };
    let forger = &local.relays[usize::from(signed[0].0.0)];
    let secret = ed25519_dalek::SigningKey::from_bytes(forger.seed()).to_scalar();
    let commitment =
        (EdwardsPoint::mul_base(&Scalar::ONE) - term(&signed[1]) - term(&signed[2])).compress();
    let scalar = Scalar::ONE + challenge(&commitment.0, &forger.public_key().0) * secret;
    signed[0]
        .1
        .0
        .copy_from_slice(&[commitment.0, scalar.to_bytes()].concat());
    assert_eq!(
        EdwardsPoint::mul_base(&scalar),
        signed.iter().map(term).sum()
    );
    assert!(
        Certificate(signed)
            .verify(&directory, Shard(0), &head)
            .is_err()
    );
}

/// With no factors between the claims, two errors that cancel would pass.
#[test]
fn pages_pass_together_only_if_each_would_alone() {
    let (local, directory) = federation(5);
    let sound = certified(&local, &directory);
    let shifted = |by: Scalar| {
        let mut page = sound.clone();
        let half = &mut page.certificate.0[0].1.0[32..];
        let scalar = Scalar::from_bytes_mod_order(half.try_into().unwrap());
        half.copy_from_slice((scalar + by).as_bytes());
        page
    };
    let verify = |pages: &[CertifiedPage]| CertifiedPage::verify_all(pages, &directory);
    let head = sound.verify(&directory).unwrap();
    assert_eq!(verify(&vec![sound.clone(); 6]), Ok(vec![head; 6]));
    for wrong in 0..3 {
        let mut pages = vec![sound.clone(); 3];
        pages[wrong] = shifted(Scalar::ONE);
        assert!(verify(&pages).is_err());
        pages[(wrong + 1) % 3] = shifted(-Scalar::ONE);
        assert!(verify(&pages).is_err());
    }
    assert!(verify(&[]).is_err());
}
