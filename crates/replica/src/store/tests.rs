//! A replica's files, whole, torn, damaged and copied.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use lantern_local_federation::founding;
use lantern_protocol::{Bucket, Directories, PageNumber, RelayId, Round, Settings, Shard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::archive::SEGMENT_PAGES;
use super::file::header;
use super::*;
use crate::Error;
use crate::certified::Certified;
use crate::chain::{Chain, Command};
use crate::log::Entry;
use crate::membership::Membership;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::Trust;

fn federation(seed: u64) -> Directories {
    let (addresses, mut rng) = (vec![Default::default(); 2], ChaCha8Rng::seed_from_u64(seed));
    let local = founding::local(Settings::sized_for(2, 1), &addresses, &[1], &mut rng);
    Directories::new(local.unwrap().directory).unwrap()
}

fn open(dir: &Path, bookmark: Option<&Path>) -> Result<(Folder, Image), Error> {
    static OURS: LazyLock<Directories> = LazyLock::new(|| federation(1));
    Folder::open(dir, bookmark, &OURS, Shard(0))
}

fn founding() -> Image {
    Image::founding(Chain {
        applied: Position { term: 1, index: 1 },
        membership: Membership::founding(1, vec![RelayId(0)]),
        ..Chain::default()
    })
}

fn update(after: u64) -> Update {
    let columns = vec![vec![after as u8; 40].into()];
    let command = Command::Publish(Proposal {
        round: Round(after),
        directory: 1,
        columns,
        attestation: None,
        placing: None,
    });
    let promises = Promises {
        term: 2,
        trust: Trust::Unproven,
        ..Promises::default()
    };
    Update {
        promises,
        commit: after,
        after,
        entries: vec![Entry { term: 2, command }],
    }
}

fn certified(number: u64) -> Certified {
    Certified {
        number: PageNumber(number),
        round: Round(number + 7),
        pages: vec![(Bucket(3), number.to_be_bytes().repeat(4).into())],
        receipt: vec![number as u8; 9].into(),
    }
}

/// A store with entries 2 to 4, the image after each write, and the log's path.
fn written() -> (TempDir, Vec<Image>, PathBuf) {
    let dir = TempDir::new().unwrap();
    let (mut store, _) = open(dir.path(), None).unwrap();
    let mut image = founding();
    store.wal.rewrite(&image).unwrap();
    let mut images = vec![image.clone()];
    for after in 1..4 {
        store.wal.append(&update(after)).unwrap();
        image.apply(update(after));
        images.push(image.clone());
    }
    let path = dir.path().join("log");
    (dir, images, path)
}

fn reopened(dir: &TempDir) -> Image {
    open(dir.path(), None).unwrap().1
}

#[test]
fn an_intact_log_reads_back() {
    let (dir, images, _) = written();
    assert_eq!(reopened(&dir), images[3]);
}

#[test]
fn a_missing_folder_is_lost_and_stays_missing() {
    let dir = TempDir::new().unwrap();
    let missing = dir.path().join("shard");
    assert_eq!(open(&missing, None).unwrap().1, Image::lost());
    assert!(!missing.exists());
}

#[test]
fn a_log_torn_anywhere_gives_an_earlier_image() {
    let (dir, images, path) = written();
    let whole = fs::read(&path).unwrap();
    for length in 0..whole.len() {
        fs::write(&path, &whole[..length]).unwrap();
        let image = reopened(&dir);
        assert!(
            image == Image::lost() || images[..3].contains(&image),
            "at {length}"
        );
    }
}

#[test]
fn a_flipped_bit_anywhere_marks_the_log_lost() {
    let (dir, images, path) = written();
    let whole = fs::read(&path).unwrap();
    for at in 8..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(&path, damaged).unwrap();
        let image = reopened(&dir);
        let is_prefix = images.iter().any(|earlier| earlier.log == image.log);
        assert!(
            image.promises.trust == Trust::Lost && (is_prefix || image == Image::lost()),
            "at {at}"
        );
    }
}

#[test]
fn zeroed_sectors_pass_for_a_torn_write_only_in_the_last_frame() {
    let dir = TempDir::new().unwrap();
    let (mut store, path) = (open(dir.path(), None).unwrap().0, dir.path().join("log"));
    let long = |after| Update {
        entries: vec![update(after).entries; 60].concat(),
        ..update(after)
    };
    store.wal.rewrite(&founding()).unwrap();
    store.wal.append(&long(1)).unwrap();
    let (before, last) = (reopened(&dir), fs::read(&path).unwrap().len());
    store.wal.append(&long(61)).unwrap();
    let whole = fs::read(&path).unwrap();
    let zeroed = |from: usize, to: usize| {
        let mut damaged = whole.clone();
        damaged[from..to.min(whole.len())].fill(0);
        fs::write(&path, damaged).unwrap();
        reopened(&dir)
    };
    for sector in (last / 512 * 512..whole.len()).step_by(512) {
        for end in [sector + 512, whole.len()] {
            let image = zeroed(sector.max(last), end);
            assert_eq!(
                (image.promises.trust, &image.log),
                (Trust::Excused, &before.log)
            );
        }
    }
    assert_eq!(zeroed(512, 1_024).promises.trust, Trust::Lost);
}

#[test]
fn a_copied_folder_is_marked_lost() {
    let (dir, images, _) = written();
    let copy = TempDir::new().unwrap();
    // File times advance only with the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(25));
    for name in ["log", "anchor"] {
        fs::copy(dir.path().join(name), copy.path().join(name)).unwrap();
    }
    let image = reopened(&copy);
    assert!(image.promises.trust == Trust::Lost);
    assert_eq!(image.log, images[3].log);
}

#[test]
fn only_a_log_that_reaches_its_bookmark_stays_sound() {
    let dir = TempDir::new().unwrap();
    let (log, bookmark) = (dir.path().join("log"), dir.path().join("bookmark"));
    let reopen = || open(dir.path(), Some(&bookmark)).unwrap();
    let trust = || reopen().1.promises.trust;
    let (mut store, mut image) = (reopen().0, founding());
    image.promises.trust = Trust::Sound;
    store.wal.rewrite(&image).unwrap();
    let older_file = fs::read(&log).unwrap();
    store.wal.rewrite(&image).unwrap();
    let shorter = fs::read(&log).unwrap();
    store
        .wal
        .append(&Update {
            promises: image.promises,
            ..update(1)
        })
        .unwrap();
    assert_eq!(trust(), Trust::Sound);
    assert_eq!(reopened(&dir).promises.trust, Trust::Unproven);
    fs::write(&log, shorter).unwrap();
    assert_eq!(trust(), Trust::Lost);
    fs::write(&log, older_file).unwrap();
    assert_eq!(trust(), Trust::Unproven);
}

#[test]
fn a_log_without_locks_opens_with_all_that_it_may_have_signed_pledged() {
    let Image { promises, log, .. } = founding();
    for (pledged, commit) in [(7_u64, 9_u64), (0, 9), (9, 9)] {
        let old = (
            promises.term,
            &promises.incarnations,
            promises.trust,
            pledged,
        );
        let (_, image) = super::upgrade::image(
            4,
            &crate::encoding::encode(&(lantern_protocol::Hash::default(), old, commit, &log)),
        )
        .unwrap();
        let update = super::upgrade::update(
            4,
            &crate::encoding::encode(&(old, commit, 1_u64, log.after(0))),
        )
        .unwrap();
        assert_eq!((image.commit, &image.log), (9, &log));
        assert_eq!(image.promises.pledges, crate::lock::Pledges::up_to(9));
        assert_eq!((update.promises, update.after), (image.promises, 1));
    }
}

#[test]
fn files_of_a_later_release_are_refused() {
    for (name, magic, next) in [("log", b"LNTLOG", 6), ("0.pages", b"LNTPGS", 5)] {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join(name), header(magic, next)).unwrap();
        assert!(matches!(
            open(dir.path(), None),
            Err(Error::UnknownFormat(_))
        ));
    }
}

#[test]
fn pages_are_found_by_number_across_holes_restarts_and_pruning() {
    let dir = TempDir::new().unwrap();
    let (mut store, _) = open(dir.path(), None).unwrap();
    let far = 2 * SEGMENT_PAGES + 5;
    for number in [far, 0, SEGMENT_PAGES, 1] {
        store.pages.put(&certified(number)).unwrap();
    }
    let (mut store, _) = open(dir.path(), None).unwrap();
    let archive = store.archive().clone();
    assert_eq!(archive.pages(), 0..far + 1);
    assert_eq!(
        archive.certified(PageNumber(SEGMENT_PAGES)),
        Ok(certified(SEGMENT_PAGES))
    );
    assert_eq!(
        archive.page(Bucket(4), PageNumber(1)),
        Err(ReadError::NoSuchBucket)
    );
    assert_eq!(archive.receipt(PageNumber(far + 1)), Err(ReadError::NotYet));
    assert_eq!(archive.receipt(PageNumber(2)), Err(ReadError::Damaged));
    assert_eq!(archive.take_damaged(), [2].into());
    let stored = [0, 1, SEGMENT_PAGES, far];
    let absent = (1..4 * SEGMENT_PAGES).filter(|number| !stored.contains(number));
    assert!(absent.eq(store.archive().absent(1..4 * SEGMENT_PAGES)));

    let first = PageNumber(SEGMENT_PAGES + 1);
    store.pages.prune_before(first.0).unwrap();
    assert_eq!(
        archive.receipt(PageNumber(SEGMENT_PAGES)),
        Err(ReadError::Pruned { first })
    );
    assert!(!dir.path().join("0.pages").exists());
    assert_eq!(store.archive().get(far), Some(certified(far)));
}

#[test]
fn a_mutated_segment_gives_the_right_page_or_none_and_can_be_repaired() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let dir = TempDir::new().unwrap();
    let (mut store, _) = open(dir.path(), None).unwrap();
    (0..4).for_each(|number| store.pages.put(&certified(number)).unwrap());
    let path = dir.path().join("0.pages");
    let whole = fs::read(&path).unwrap();
    let mut damaged_reads = 0;
    for _ in 0..500 {
        let mut bytes = whole.clone();
        let (in_pointers, in_records) = (
            rng.random_range(16..80),
            whole.len() - rng.random_range(1..180),
        );
        bytes[if rng.random() {
            in_pointers
        } else {
            in_records
        }] = rng.random();
        fs::write(&path, bytes).unwrap();
        for number in 0..4 {
            if store.archive().get(number).is_none() {
                damaged_reads += 1;
                store.pages.sync().unwrap();
                store.pages.put(&certified(number)).unwrap();
            }
            assert_eq!(store.archive().get(number), Some(certified(number)));
        }
    }
    assert!(damaged_reads > 400);
}

#[test]
fn the_log_of_another_federation_is_refused() {
    let (dir, ..) = written();
    let opened = Folder::open(dir.path(), None, &federation(2), Shard(0));
    assert!(matches!(opened, Err(Error::OtherFederation(_))));
}

#[test]
fn a_new_page_is_hidden_until_it_is_synced() {
    let dir = TempDir::new().unwrap();
    let (mut store, _) = open(dir.path(), None).unwrap();
    store.pages.put(&certified(0)).unwrap();
    let read = |store: &Folder| store.archive().certified(PageNumber(0));
    assert_eq!(read(&store), Err(ReadError::NotYet));
    store.pages.sync().unwrap();
    assert_eq!(read(&store), Ok(certified(0)));
}

#[test]
fn void_pages_are_set_aside_and_not_erased() {
    let root = TempDir::new().unwrap();
    let (dir, aside) = (root.path().join("shard"), root.path().join("shard.void"));
    let (mut store, _) = open(&dir, None).unwrap();
    store.wal.rewrite(&founding()).unwrap();
    let numbers = [0, 1, 2, SEGMENT_PAGES];
    (numbers.iter()).for_each(|number| store.pages.put(&certified(*number)).unwrap());
    for _ in 0..2 {
        store.pages.discard_from(1);
        store.pages.sync().unwrap();
    }
    assert_eq!(open(&dir, None).unwrap().0.archive().pages(), 0..1);
    for file in Vec::from_iter(fs::read_dir(&aside).unwrap()) {
        let path = file.unwrap().path();
        fs::rename(&path, path.with_extension("").with_extension("pages")).unwrap();
    }
    let store = super::archive::ArchiveWriter::open(&aside, 0).unwrap();
    for number in numbers {
        assert_eq!(store.reader().get(number), Some(certified(number)));
    }
}
