//! People gain the time of their last notice, and former phones a standing, which they go without.
//!
//! A person's id for phones is worked out from her uid, and an invitation's terms are as they were.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use crate::store::migrations::frozen::{PEOPLE, PRESENT, SUMMARY};
use crate::store::migrations::rows::rewrite;
use crate::store::vault::Vault;

const FORMER_PHONES: i64 = 7;
const TOLD: i64 = 52;
const NEVER_CHANGED: u8 = 0;
const NEVER_RESTORED: [u8; 6] = [0; 6];
const NO_STANDING: u8 = 0;

/// Two keys, and the day, chain and binding.
type Pair = ([[u8; 32]; 2], u16, [[u8; 32]; 2]);
/// With its notice.
type FormerPhone = (Pair, u32);
/// When, which people as a bitmap's bytes, and which former phones.
type Told<'a> = (u64, &'a [u8], Vec<FormerPhone>);

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, PEOPLE, |_, it| {
        it.starts_with(&[PRESENT])
            .then(|| [it, &[NEVER_CHANGED]].concat())
    })?;
    rewrite(db, vault, SUMMARY, |_, it| {
        Some([it, &NEVER_RESTORED].concat())
    })?;
    rewrite(db, vault, FORMER_PHONES, |_, it| {
        Some([it, &[NO_STANDING]].concat())
    })?;
    rewrite(db, vault, TOLD, |_, it| convert_told(it))
}

fn convert_told(plain: &[u8]) -> Option<Vec<u8>> {
    let (at_ms, people, phones): Told = postcard::from_bytes(plain).ok()?;
    let phones = Vec::from_iter(phones.into_iter().map(|it| (it, NO_STANDING)));
    postcard::to_stdvec(&(at_ms, people, phones)).ok()
}

#[test]
fn the_former_phones_that_were_told_last_week_can_still_be_told_again() {
    use lantern_notification::{Notice, Pair};
    let device = ed25519_dalek::SigningKey::from_bytes(&[2; 32]).verifying_key();
    let pair = Pair::from_shared_secret(&[3; 32], [4; 32], &device, 1 << 40);
    let people = roaring::RoaringBitmap::from_iter([5, 70_000]);
    let phones = vec![(&pair, Notice::Removed), (&pair, Notice::Replaced)];
    let old = postcard::to_stdvec(&(9u64, &people, &phones)).unwrap();
    let new: (
        u64,
        roaring::RoaringBitmap,
        Vec<crate::roster::rows::FormerPhone>,
    ) = postcard::from_bytes(&convert_told(&old).unwrap()).unwrap();
    assert_eq!((new.0, new.1), (9, people));
    let new = new.2.iter().map(|it| ((&it.pair, it.notice), it.standing));
    assert!(new.eq(phones.into_iter().map(|it| (it, None))));
}
