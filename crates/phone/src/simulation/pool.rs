//! Phones that share their checks accept what each would alone.

use lantern_protocol::{Bucket, CertifiedPage, Changes, Directories, OrganizerId};
use rand::RngExt;

use super::world::{BUCKET, World};
use crate::chain::VerifiedPage;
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

#[test]
fn phones_share_a_column_only_if_each_has_verified_those_bytes() {
    let mut world = World::light(1, &[3, 3], |_| {});
    world.follow(OrganizerId(1));
    world.publish(1);
    let (pool, directory) = (Pool::shared(), world.directories.latest());
    let whole = CertifiedPage::decode(world.pages[0].bytes.clone()).unwrap();
    let followed = Vec::from_iter(world.member.followed(directory));
    let [one, other] = [followed[0], followed[1]];
    let pooled = |read: crate::chain::Followed, byte, followed| {
        let channel = directory.layout.as_ref()?.channel(read.0, read.1)?;
        let slots = [(
            channel,
            Some(vec![byte; directory.settings.column_bytes.into()]),
        )];
        let (header, head) = (whole.page.header, world.pages[0].head);
        let own = VerifiedPage::of_channels(&world.directories, BUCKET, header, head, slots);
        pool.columns(&own.unwrap(), [followed].into_iter())
    };
    let held = pooled(one, 1, one).unwrap();
    for again in [pooled(one, 1, one), pooled(other, 2, other)] {
        assert!(std::ptr::eq(held.header(), again.unwrap().header()));
    }
    assert_eq!(
        [one, other].map(|it| held.has_column_of(it)),
        [Some(true); 2]
    );
    assert!(pooled(one, 2, one).is_none());
    assert!(pooled(one, 1, other).is_none());
}
