//! A page as a relay serves it: the input itself, and a genuine page that the input edits.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use lantern_fuzz::{FEDERATION, Splice, splice};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, Places, RelayId, Round,
    Shard,
};

/// As earlier releases made them, and as today's does.
static GENUINE: LazyLock<[CertifiedPage; 2]> =
    LazyLock::new(|| [None, Some(Places::new(1, [false]))].map(genuine));

fn genuine(places: Option<Places>) -> CertifiedPage {
    let directory = &FEDERATION.directory;
    let column_bytes = directory.settings.column_bytes;
    let page = Page {
        header: Header {
            bucket: Bucket(0),
            number: PageNumber(0),
            round: Round(1),
            directory: 1,
            previous: Hash::default(),
        },
        column_bytes,
        body: vec![7; column_bytes.into()].into(),
        places,
    };
    let head = page.head(directory);
    let mut signers = directory.replicas(Shard(0)).to_vec();
    signers.sort();
    let sign = |id: RelayId| {
        (
            id,
            Certificate::sign(&FEDERATION.relays[usize::from(id.0)], &head),
        )
    };
    let certificate = Certificate(signers.into_iter().map(sign).collect());
    let certificate = certificate.published(directory, Shard(0), &head);
    let certified = CertifiedPage { page, certificate };
    certified.verify(directory).unwrap();
    certified
}

libfuzzer_sys::fuzz_target!(|edit: Splice| {
    let [old, placed] = GENUINE.each_ref().map(|it| splice(&it.encode(), &edit));
    for data in [old, placed, edit.2] {
        if let Ok(page) = CertifiedPage::decode(Bytes::copy_from_slice(&data)) {
            assert_eq!(page.encode(), data, "a page has one encoding");
            let is_genuine = GENUINE.iter().any(|it| it.page == page.page);
            assert!(page.verify(&FEDERATION.directory).is_err() || is_genuine);
        }
    }
});
