//! A placed page on the wire, and what its head covers.

use bytes::Bytes;
use lantern_local_federation::founding::local;
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, Places, Round, Settings,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
fn its_head_covers_every_bit_of_it() {
    let addresses = [0, 1].map(|n| (format!("r{n}:1"), format!("r{n}:2")));
    let rng = &mut StdRng::seed_from_u64(1);
    let directory = local(Settings::sized_for(2, 1000), &addresses, &[2], rng)
        .unwrap()
        .directory;
    let page = Page {
        header: Header {
            bucket: Bucket(0),
            number: PageNumber(7),
            round: Round(20),
            directory: 1,
            previous: Hash([3; 32]),
        },
        column_bytes: directory.settings.column_bytes,
        body: vec![5; 9 * usize::from(directory.settings.column_bytes)].into(),
        places: Some(Places::new(300, (0..9).map(|column| column % 4 == 0))),
    };
    let (head, certificate) = (page.head(&directory), Certificate(Vec::new()));
    let certified = CertifiedPage { page, certificate };
    let wire = certified.encode();
    assert_eq!(wire[wire.len() - 6..], [0, 0, 1, 44, 0x11, 1]);
    assert_eq!(CertifiedPage::decode(wire.clone()), Ok(certified));
    for bit in 0..8 * wire.len() {
        let mut altered = wire.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        let altered = CertifiedPage::decode(Bytes::from(altered));
        assert_ne!(altered.map(|it| it.page.head(&directory)), Ok(head));
    }
}
