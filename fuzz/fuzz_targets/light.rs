//! A light reader's queries and frames as a relay answers them, and replies as the reader checks them.
#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use lantern_fuzz::FEDERATION;
use lantern_protocol::light::{Ask, BareRun, Frame, Key, Prepared, Query, Reply, Run, Share};
use lantern_protocol::{Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, Round};

fn header(number: u64) -> Header {
    Header {
        bucket: Bucket(0),
        number: PageNumber(number),
        round: Round(number),
        directory: 1,
        previous: Hash::default(),
    }
}

/// Pages of one to three columns.
static PAGES: LazyLock<Vec<Arc<Prepared>>> = LazyLock::new(|| {
    let column_bytes = FEDERATION.directory.settings.column_bytes;
    let prepare = |number: u64| {
        let body = vec![7; (number as usize + 1) * usize::from(column_bytes)].into();
        let certified = CertifiedPage {
            page: Page {
                header: header(number),
                column_bytes,
                body,
                places: None,
            },
            certificate: Certificate::default(),
        };
        Arc::new(Prepared::new(certified, &FEDERATION.directory))
    };
    (0..3).map(prepare).collect()
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let bytes = Bytes::copy_from_slice(data);
    if let Some(query) = Query::decode(bytes.clone()) {
        query.answer(&PAGES);
    }
    let _ = (Ask::length(data), Reply::decode(data));
    let [share, _] = Share::both(Key([0; 16]), Key([1; 16]), 0);
    let query = match Ask::decode(data) {
        Ok(Ask::Fetch(_, fetch) | Ask::FetchAndFollow(fetch, _)) => Query::private(fetch, share),
        Ok(Ask::Pass(pass)) => Query::private(pass.fetch, share),
        Ok(Ask::Read(read)) => read.query(),
        Ok(Ask::Follow(follow)) => {
            let span = follow.span(3).unwrap_or_default();
            let pages = PAGES.get(span.start as usize..span.end as usize);
            follow.answer(pages.unwrap_or_default(), data.len());
            None
        }
        Ok(Ask::Meet) | Err(_) => None,
    };
    query.and_then(|query| query.answer(&PAGES));
    let _ = BareRun(bytes.clone()).chain(&FEDERATION.directory, header(0), Hash::default());
    assert!(
        Run(bytes)
            .verify(&FEDERATION.directory, Bucket(0), PageNumber(0))
            .is_err()
    );
});
