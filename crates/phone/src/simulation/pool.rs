//! Phones that share their checks accept what each would alone.

use lantern_protocol::{Bucket, CertifiedPage, Changes, Directories};
use rand::RngExt;

use super::world::{BUCKET, World};
use crate::pool::Pool;

#[test]
fn a_shared_pool_gives_the_same_verdict_on_any_page_as_none() {
    let mut world = World::new(1, |_| {});
    world.amend(|directory| directory.name.push('!'));
    world.publish(1);
    let (pool, good) = (Pool::shared(), world.pages[0].bytes.clone());
    let verdict = |pool: &Pool, directories: &Directories, bucket, bytes: &[u8]| {
        let page = CertifiedPage::decode(bytes.to_vec().into()).ok()?;
        pool.page(directories, bucket, page).ok()
    };
    let held = verdict(&pool, &world.directories, BUCKET, &good).unwrap();
    let again = verdict(&pool, &world.directories, BUCKET, &good).unwrap();
    assert!(std::ptr::eq(held.header(), again.header()));
    assert!(verdict(&pool, &world.first_directory, BUCKET, &good).is_none());
    assert!(verdict(&pool, &world.directories, Bucket(1), &good).is_none());
    for at in 0..good.len() {
        let mut altered = good.to_vec();
        altered[at] ^= 1 << world.rng.random_range(0..8);
        let [shared, alone] = [&pool, &Pool::NONE].map(|pool| {
            verdict(pool, &world.directories, BUCKET, &altered).map(|page| page.head())
        });
        assert_eq!(shared, alone, "byte {at}");
    }
}

#[test]
fn a_shared_pool_takes_no_altered_directory() {
    let mut world = World::new(1, |_| {});
    world.amend(|directory| directory.name = "Renamed".into());
    let (first, pool) = (&world.first_directory, Pool::shared());
    let changes = Changes::between(first.latest(), world.directories.latest());
    let changes = String::from_utf8(changes.unwrap().encode()).unwrap();
    assert!(pool.next_directory(first, changes.clone().into()).is_ok());
    let altered = changes.replace("Renamed", "Rebuilt");
    assert!(pool.next_directory(first, altered.into()).is_err());
}
