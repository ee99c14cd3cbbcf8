//! Pages that are not placed, whole and mutated.

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, RelayId, Round, Settings,
    Shard,
};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

/// Columns in each page. A budget makes them differ.
const PACES: [usize; 6] = [1, 2, 3, 14, 8, 1];

struct Chain {
    rng: StdRng,
    local: Local,
    pages: Vec<CertifiedPage>,
}

impl Chain {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let addresses = vec![("a:1".to_owned(), "a:2".to_owned()); 6];
        let local = founding::local(Settings::sized_for(6, 1), &addresses, &[1], &mut rng).unwrap();
        let (directory, mut previous) = (&local.directory, Hash::default());
        let mut signers = directory.replicas(Shard(0))[..directory.settings.majority()].to_vec();
        signers.sort();
        let mut pages = Vec::new();
        for (number, pace) in (0..).zip(PACES) {
            let column_bytes = directory.settings.column_bytes;
            let mut body = vec![0; pace * usize::from(column_bytes)];
            rng.fill_bytes(&mut body);
            let (number, round) = (PageNumber(number), Round(100 + number * number));
            let header = Header {
                bucket: Bucket(0),
                number,
                round,
                directory: 1,
                previous,
            };
            let page = Page {
                header,
                column_bytes,
                body: body.into(),
                places: None,
            };
            previous = page.head(directory);
            let sign = |id: &RelayId| {
                (
                    *id,
                    Certificate::sign(&local.relays[usize::from(id.0)], &previous),
                )
            };
            pages.push(CertifiedPage {
                page,
                certificate: Certificate(signers.iter().map(sign).collect()),
            });
        }
        Self { rng, local, pages }
    }

    /// Flips a bit, cuts the end off or adds to it. Headers get most of the flips.
    fn mutate(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let reach = if self.rng.random() {
            bytes.len()
        } else {
            bytes.len().min(70)
        };
        let at = self.rng.random_range(0..reach);
        match self.rng.random_range(0..8) {
            0 => bytes.truncate(at),
            1 => bytes.resize(bytes.len() + 1 + at, 0),
            _ => bytes[at] ^= 1 << self.rng.random_range(0..8),
        }
        bytes.into()
    }
}

#[test]
fn no_mutated_page_verifies() {
    let mut chain = Chain::new();
    for page in chain.pages.clone() {
        let bytes = page.encode();
        assert_eq!(CertifiedPage::decode(bytes.clone()).as_ref(), Ok(&page));
        assert!(page.verify(&chain.local.directory).is_ok());
        for _ in 0..500 {
            let mutated = CertifiedPage::decode(chain.mutate(&bytes));
            assert!(
                mutated
                    .and_then(|page| page.verify(&chain.local.directory))
                    .is_err()
            );
        }
    }
}

#[test]
fn a_minority_cannot_certify_a_page_even_by_signing_twice() {
    let Chain {
        local, mut pages, ..
    } = Chain::new();
    let signatures = &mut pages[0].certificate.0;
    signatures[2] = signatures[1];
    assert!(pages[0].verify(&local.directory).is_err());
    pages[0].certificate.0.pop();
    assert!(pages[0].verify(&local.directory).is_err());
}
