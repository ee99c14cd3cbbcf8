//! The checker's own reading of a page (docs/pages.md), which shares no code with the product's.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha512};

use crate::record::Sha256;
use crate::sha256;

/// One version of the directory, as far as pages depend on it.
pub struct Published {
    pub federation: [u8; 32],
    pub activation: u64,
    pub digest_bytes: usize,
    pub relay_keys: BTreeMap<usize, [u8; 32]>,
    /// The relays that hold each bucket.
    pub replicas: Vec<Vec<usize>>,
}

pub struct Page<'a> {
    /// All of it, as served.
    pub wire: &'a [u8],
    pub bucket: usize,
    pub number: u64,
    pub round: u64,
    pub directory: u32,
    pub previous: Sha256,
    pub columns: Vec<&'a [u8]>,
    /// A placed page's turn and absent marks. Empty for any other.
    pub places: &'a [u8],
    is_aggregated: bool,
    certificate: &'a [u8],
}

impl<'a> Page<'a> {
    /// Takes one page off the front of `bytes`.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self> {
        let header = bytes.get(..61).context("a page is cut short")?;
        let number = |at: usize, length: usize| {
            header[at..at + length]
                .iter()
                .fold(0, |number, &byte| number << 8 | u64::from(byte))
        };
        let column_bytes = number(11, 2) as usize;
        ensure!(
            header[0] == 2 && column_bytes > 0,
            "a page has an unknown format"
        );
        let body_end = 61 + column_bytes * number(58, 2) as usize;
        let (is_aggregated, signers) = (header[60] >= 128, usize::from(header[60] % 64));
        let is_placed = header[60] & 64 != 0;
        let places_end =
            body_end + usize::from(is_placed) * (4 + number(58, 2).div_ceil(8) as usize);
        let certificate_bytes = 34 * signers + 32 * if is_aggregated { 1 } else { signers };
        let wire = bytes.split_off(..places_end + certificate_bytes);
        let wire = wire.context("a page is cut short")?;
        Ok(Self {
            wire,
            bucket: number(1, 2) as usize,
            number: number(3, 8),
            round: number(46, 8),
            directory: number(54, 4) as u32,
            previous: header[13..45].try_into()?,
            columns: wire[61..body_end].chunks(column_bytes).collect(),
            is_aggregated,
            places: &wire[body_end..places_end],
            certificate: &wire[places_end..],
        })
    }

    pub fn is_absent(&self, column: usize) -> bool {
        (self.places.get(4 + column / 8)).is_some_and(|marks| marks >> (column % 8) & 1 == 1)
    }

    pub fn head(&self, published: &Published) -> Sha256 {
        if !self.places.is_empty() {
            let columns = self.columns.concat();
            let body =
                sha256(&[b"lantern body\0", &self.previous[..], self.places, &columns].concat());
            let label = &b"lantern placed page\0"[..];
            return sha256(&[label, &published.federation, &self.wire[..60], &body[..20]].concat());
        }
        let root = self.subtree(0, self.columns.len().next_power_of_two());
        let mut parts = vec![
            &b"lantern page\0"[..],
            &published.federation,
            &self.wire[..60],
            &root,
        ];
        parts.extend(
            self.columns
                .iter()
                .filter_map(|column| column.get(..published.digest_bytes)),
        );
        sha256(&parts.concat())
    }

    /// The Merkle node over `width` leaves from `first` on.
    fn subtree(&self, first: usize, width: usize) -> Vec<u8> {
        let node = |tag: u8, body: &[u8]| {
            sha256(&[&[tag], &self.previous[..], body].concat())[..16].to_vec()
        };
        match (width, self.columns.get(first)) {
            (1, None) => vec![0; 16],
            (1, Some(column)) => node(2, &sha256(&[&[0], *column].concat())),
            _ => node(
                1,
                &[first, first + width / 2]
                    .map(|first| self.subtree(first, width / 2))
                    .concat(),
            ),
        }
    }

    /// Whether a majority of the bucket's replicas have signed `head`, under a version in force.
    pub fn is_certified(&self, published: &Published, head: &Sha256) -> bool {
        let statement = [&b"lantern committed\0"[..], head].concat();
        let Some(replicas) = published.replicas.get(self.bucket) else {
            return false;
        };
        let signed = |&&relay: &&usize| {
            let key = VerifyingKey::from_bytes(&published.relay_keys[&relay]);
            let entry = self
                .certificate
                .chunks_exact(66)
                .find(|entry| entry[..2] == (relay as u16).to_be_bytes());
            let signature = entry.and_then(|entry| Signature::from_slice(&entry[2..]).ok());
            key.ok()
                .zip(signature)
                .is_some_and(|(key, s)| key.verify_strict(&statement, &s).is_ok())
        };
        let signers = match self.is_aggregated {
            true => self
                .aggregated_signers(published, &statement)
                .unwrap_or_default(),
            false => replicas.iter().filter(signed).copied().collect(),
        };
        let counted = replicas.iter().filter(|relay| signers.contains(relay));
        self.round >= published.activation && counted.count() > replicas.len() / 2
    }

    /// The relays that the certificate names, if its equation holds.
    fn aggregated_signers(&self, published: &Published, statement: &[u8]) -> Option<Vec<usize>> {
        let (first, others) = self.certificate.split_at_checked(66)?;
        let (mut relays, mut pairs) = (Vec::new(), Vec::new());
        for entry in [&first[..34]].into_iter().chain(others.chunks(34)) {
            relays.push(usize::from(entry[0]) << 8 | usize::from(entry[1]));
            pairs.extend(published.relay_keys.get(relays.last()?)?);
            pairs.extend(&entry[2..]);
        }
        let hash = |parts: &[&[u8]]| {
            Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
        };
        let point = |bytes| CompressedEdwardsY::from_slice(bytes).ok()?.decompress();
        let scalar = Scalar::from_canonical_bytes(first[34..].try_into().ok()?);
        let mut rest = EdwardsPoint::mul_base(&scalar.into_option()?);
        for (place, pair) in (0..).zip(pairs.chunks(64)) {
            let (key, commitment) = pair.split_at(32);
            let weight = hash(&[b"lantern aggregate\0", &[place], statement, &pairs]);
            rest -=
                weight * (point(commitment)? + hash(&[commitment, key, statement]) * point(key)?);
        }
        rest.is_small_order().then_some(relays)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn an_aggregated_certificate_holds_for_its_head_alone() {
        let vector = include_str!("../../../crates/protocol/tests/aggregated-certificate.json");
        let vector: Value = serde_json::from_str(vector).unwrap();
        let bytes = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
        let keys = vector["keys"].as_object().unwrap().iter();
        let relay_keys: BTreeMap<_, _> = keys
            .map(|(id, key)| (id.parse().unwrap(), bytes(key).try_into().unwrap()))
            .collect();
        let published = Published {
            federation: [0; 32],
            activation: 0,
            digest_bytes: 0,
            replicas: vec![relay_keys.keys().copied().collect()],
            relay_keys,
        };
        let mut wire = [vec![0; 61], bytes(&vector["certificate"])].concat();
        (wire[0], wire[12], wire[60]) = (2, 1, 0x83);
        let page = Page::take(&mut &wire[..]).unwrap();
        assert!(page.is_certified(&published, &bytes(&vector["head"]).try_into().unwrap()));
        assert!(!page.is_certified(&published, &[0; 32]));
    }
}
