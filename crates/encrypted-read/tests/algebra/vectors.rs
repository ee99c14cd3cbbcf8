//! vectors.json was made from the definitions in the README, with no transform and none of
//! this code. That page describes its fields.

use std::convert::Infallible;

use lantern_encrypted_read::{PublicHalves, Question, Secret, Table};
use rand::{TryCryptoRng, TryRng};
use serde::Deserialize;
use sha2::{Digest, Sha256};

#[derive(Deserialize)]
struct Vector {
    #[serde(with = "hex")]
    federation: [u8; 32],
    bucket: u16,
    #[serde(with = "hex")]
    layout_id: [u8; 16],
    channels: usize,
    channel: u16,
    #[serde(with = "hex")]
    fresh: [u8; 32],
    #[serde(with = "hex")]
    head: [u8; 32],
    row_bytes: usize,
    question_sha256: String,
    shared_sha256: String,
    own_sha256: String,
}

struct Fresh([u8; 32]);

impl TryRng for Fresh {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("a question takes only its fresh bytes")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.try_next_u32().map(u64::from)
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        out.copy_from_slice(&self.0);
        Ok(())
    }
}

impl TryCryptoRng for Fresh {}

#[test]
fn the_vectors_hold() {
    let vectors: Vec<Vector> = serde_json::from_str(include_str!("../../vectors.json")).unwrap();
    assert_eq!(
        Vec::from_iter(vectors.iter().map(|it| it.channels)),
        [20, 300, 545, 545, 2542]
    );
    for it in vectors {
        let public =
            PublicHalves::new(&it.federation, it.bucket, &it.layout_id, it.channels).unwrap();
        let (secret, question) = Secret::ask(&public, it.channel, &mut Fresh(it.fresh)).unwrap();
        let rows = Vec::from_iter((0..it.channels * it.row_bytes).map(|it| (it % 251) as u8));
        let table = Table::new(&public, &it.head, it.row_bytes, &[&rows]).unwrap();
        let answers = table
            .answer(&[&Question::decode(&public, &question).unwrap()])
            .unwrap();
        let row = secret
            .read(&it.head, it.row_bytes, &answers.shared, &answers.own[0])
            .unwrap();
        assert_eq!(
            Some(&row[..]),
            rows.chunks(it.row_bytes).nth(it.channel.into())
        );
        let found =
            [&question, &answers.shared, &answers.own[0]].map(|it| hex::encode(Sha256::digest(it)));
        assert_eq!(
            found,
            [it.question_sha256, it.shared_sha256, it.own_sha256],
            "{} channels",
            it.channels
        );
    }
}
