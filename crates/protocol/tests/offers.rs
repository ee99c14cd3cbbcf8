//! Receipts for one organizer's offer.

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Certificate, CertificateError, CertifiedReceipt, Columns, Hash, Header, OfferTree, OrganizerId,
    PaceFor, Page, PageNumber, Places, Receipt, Round, Settings, Shard,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SHARD: Shard = Shard(0);
const WIDTH: usize = 204;

/// 300 organizers with two channels each. The second has filled only her second.
fn city() -> (Local, Vec<Page>) {
    let settings = Settings {
        pace_for: PaceFor::Light,
        page_rounds: Some(2),
        ..Settings::sized_for(48, 600_000)
    };
    let (addresses, rng) = (vec![Default::default(); 48], &mut StdRng::seed_from_u64(1));
    let local = founding::local(settings, &addresses, &[2; 300], rng).unwrap();
    let page = |bucket| Page {
        header: Header {
            bucket,
            number: PageNumber(0),
            round: Round(8),
            directory: 1,
            previous: Hash::default(),
        },
        column_bytes: WIDTH as u16,
        body: (0..600 * WIDTH).map(|_| rng.random()).collect(),
        places: Some(Places::new(0, (0..600).map(|column| column == 2))),
    };
    let pages = local
        .directory
        .settings
        .buckets_of(SHARD)
        .map(page)
        .collect();
    (local, pages)
}

fn receipt(local: &Local, pages: &[Page], listed: Option<usize>) -> CertifiedReceipt {
    let directory = &local.directory;
    let receipt = Receipt::of((&directory.settings, SHARD), Round(6), None, (pages, &[]));
    let offers = OfferTree::of(pages, directory).map(|it| it.offers(listed));
    let hash = receipt.hash_with(directory, offers.as_ref());
    let mut signers = directory.replicas(SHARD)[..4].to_vec();
    signers.sort();
    let signed = signers.iter().map(|it| {
        (
            *it,
            Certificate::sign(&local.relays[usize::from(it.0)], &hash),
        )
    });
    let certificate = Certificate(signed.collect()).published(directory, SHARD, &hash);
    CertifiedReceipt {
        receipt,
        certificate,
        offers,
    }
}

#[test]
fn a_receipt_shows_which_of_her_channels_hold_which_columns_in_few_bytes() {
    let (local, pages) = city();
    for (listed, places, columns) in [
        (0, vec![0, 1], 0..2),
        (1, vec![1], 3..4),
        (299, vec![0, 1], 598..600),
    ] {
        let hers = pages
            .iter()
            .flat_map(|it| it.body.slice(columns.start * WIDTH..columns.end * WIDTH));
        let mut offer = Columns {
            places,
            bytes: hers.collect(),
        };
        let hash =
            |it: &Columns| Some(it.hash(&local.directory, SHARD, OrganizerId(listed as u32)));
        let certified = receipt(&local, &pages, Some(listed));
        assert_eq!(
            certified.verify_for(&local.directory, &local.organizers[listed].public_key()),
            Ok(())
        );
        assert_eq!(certified.own_offer(), hash(&offer));
        offer.places[0] ^= 1;
        assert_ne!(certified.own_offer(), hash(&offer));
        assert!(postcard::to_stdvec(&certified).unwrap().len() < 560);
    }
}

#[test]
fn no_replica_can_deny_her_offer_or_claim_another() {
    let (local, pages) = city();
    let verify =
        |it: &CertifiedReceipt| it.verify_for(&local.directory, &local.organizers[5].public_key());
    let mut altered = receipt(&local, &pages, Some(5));
    altered.offers.as_mut().unwrap().own.as_mut().unwrap().hash = Hash::default();
    for other in [
        receipt(&local, &pages, Some(4)),
        receipt(&local, &pages, None),
        altered,
    ] {
        assert_eq!(verify(&other), Err(CertificateError::OtherOffer));
    }
    for offers in [None, receipt(&local, &pages[1..], Some(5)).offers] {
        let replaced = CertifiedReceipt {
            offers,
            ..receipt(&local, &pages, Some(5))
        };
        assert_eq!(verify(&replaced), Err(CertificateError::BadAggregate));
    }
}

#[test]
fn the_shards_pages_are_evenly_spread() {
    let directory = city().0.directory;
    let offer_ms = |it| directory.offer_time_ms(it, directory.next_page_round(it, 999_999));
    let mut times_ms = Vec::from_iter(directory.settings.all_shards().map(offer_ms));
    times_ms.sort();
    assert_eq!(times_ms[0], 1_000_000);
    assert!(times_ms[47] < 1_004_000);
    assert!(
        times_ms
            .windows(2)
            .all(|it| (41..=126).contains(&(it[1] - it[0])))
    );
}
