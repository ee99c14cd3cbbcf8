//! A deputy's key opens the store only in her time, whatever fails or is put back.

use rustix::io::Errno;

use super::*;
use crate::DeputyState;
use crate::profile::Credential;
use crate::store::Recipient;
use crate::store::bad_disk::BadDisk;

fn lock(name: &str, secret: u8) -> Lock {
    Lock::key([secret; 32]).of_deputy(name)
}

impl Bench {
    fn name_deputy(&mut self, name: &str) {
        let owner = Recipient::of_owner(&Lock::key(LOCK));
        self.worker().name_deputy(name, owner).unwrap();
    }

    pub fn add_login(&mut self, name: &str) -> Result<(), Error> {
        let login = Credential {
            name: name.into(),
            verifier: Vec::new(),
        };
        let add = |all: &mut Vec<_>| {
            all.push(login);
            Ok(())
        };
        self.worker().change_logins(add, || ())
    }

    pub fn add_deputy(&mut self, name: &str) {
        self.add_login(name).unwrap();
        self.name_deputy(name);
        self.choose_passphrase(name, 1).unwrap();
    }

    fn choose_passphrase(&mut self, name: &str, secret: u8) -> Result<(), Error> {
        let worker = self.worker();
        let old = worker.books.logins().into_iter().find(|it| it.name == name);
        let slot =
            (worker.deputys_salt(name)?).map(|it| (it, Recipient::of(&lock(name, secret), it)));
        worker.change_passphrase(&old.unwrap(), vec![secret], slot)
    }

    pub fn remove_deputy(&mut self, name: &str) -> Result<(), Error> {
        let remove = |all: &mut Vec<Credential>| {
            all.retain(|it| it.name != name);
            Ok(())
        };
        self.worker().change_logins(remove, || ())
    }

    fn slots(&mut self) -> Vec<u8> {
        self.worker().books.store.wrapped_key().unwrap()
    }

    /// Whether the key that `lock` opens in these slots opens today's store.
    fn yields_to(&self, slots: &[u8], lock: &Lock) -> bool {
        opens_with(slots, lock, self.dir.path())
    }
}

#[test]
fn what_she_kept_opens_nothing_after_her_removal_or_her_next_passphrase() {
    let mut bench = Bench::new(2);
    bench.add_deputy("Bo");
    bench.add_deputy("Cy");
    let kept = bench.slots();
    assert!(bench.yields_to(&kept, &lock("Bo", 1)));
    let alert = bench.send(to_all("hall")).unwrap().alert;
    bench.remove_deputy("Bo").unwrap();
    let now = bench.slots();
    assert!(!bench.yields_to(&kept, &lock("Bo", 1)) && !lock("Bo", 1).opens(&now));
    assert!(bench.yields_to(&now, &lock("Cy", 1)));
    assert!(bench.warning(Concern::Deputies).unwrap().contains("Bo"));
    bench.choose_passphrase("Cy", 2).unwrap();
    assert!(!bench.yields_to(&now, &lock("Cy", 1)));
    bench.drain();
    assert_eq!(bench.texts("0"), ["hall"]);
    assert!(
        bench
            .worker()
            .books
            .store
            .alert_number(alert.0)
            .unwrap()
            .is_some()
    );
    bench.restart();
    assert_eq!(bench.warning(Concern::Damage), None);
}

#[test]
fn the_owners_new_passphrase_keeps_deputies_and_outlasts_their_removal() {
    let mut bench = Bench::new(1);
    let locks = [LOCK, [7; 32]].map(Lock::key);
    bench.add_deputy("Bo");
    bench.worker = None;
    Agent::change_lock(bench.dir.path(), &locks[0], &locks[1]).unwrap();
    let mut store = Store::open(bench.dir.path(), &lock("Bo", 1)).unwrap();
    let mut holders = store.keyholders().unwrap();
    holders.remove("Bo", 0);
    store.rekey_for(holders, |_| Ok(())).unwrap();
    let slots = store.wrapped_key().unwrap();
    assert_eq!(locks.map(|it| it.opens(&slots)), [false, true]);
}

#[test]
fn no_restore_brings_back_her_or_a_key_that_she_had() {
    let mut bench = Bench::new(1);
    let before = bench.backup().unwrap();
    bench.add_deputy("Bo");
    let first = bench.slots();
    bench.add_deputy("Cy");
    let (during, kept) = (bench.backup().unwrap(), bench.slots());
    assert!(!during.windows(32).any(|it| kept.ends_with(it)));
    bench.remove_deputy("Bo").unwrap();
    for backup in [before, during] {
        restore(&mut bench, &backup, None);
        bench.worker().confirm(Decisions::default()).unwrap();
        for slots in [&first, &kept, &bench.slots()] {
            assert!(!bench.yields_to(slots, &lock("Bo", 1)));
        }
        assert!(bench.worker().books.logins().is_empty());
    }
    bench.name_deputy("Cy");
    let states = bench.worker().deputies().unwrap().deputies;
    assert!((states.iter().map(|it| it.state)).eq([DeputyState::Suspended, DeputyState::Ready]));
    assert!(lock("Cy", 1).opens(&bench.slots()) && !lock("Bo", 1).opens(&bench.slots()));
}

#[test]
fn a_new_device_needs_no_other_key_for_deputies_of_the_old_one() {
    let mut bench = Bench::new(1);
    bench.add_deputy("Bo");
    bench.add_deputy("Cy");
    bench.remove_deputy("Bo").unwrap();
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    assert!(!lock("Cy", 1).opens(&bench.slots()));
    bench.remove_deputy("Cy").unwrap();
    assert_eq!(bench.warning(Concern::Deputies), None);
}

/// She has what a phone has of its pair and its cohorts, but no member's own key.
#[test]
fn her_copy_reads_the_pages_until_the_device_has_its_new_key_and_none_after() {
    for mut bench in [Bench::new(40), Bench::light(40, 2)] {
        bench.options.key_delay = Some(Duration::ZERO);
        bench.restart();
        bench.add_deputy("Bo");
        bench.settle_keys();
        let contacts = bench
            .phones
            .values()
            .map(|it| postcard::to_stdvec(&it.contact).unwrap());
        let kept = Vec::from_iter(contacts);
        let old = bench.worker().books.listing.device.verifying_key();
        let stranger = MemberKey::generate(&mut bench.rng);
        // For how many members she reads the next alert. She may check its proof against either key.
        let overheard = |bench: &mut Bench, text: &str| {
            let (first, new) = (
                bench.pages,
                bench.worker().books.listing.device.verifying_key(),
            );
            bench.send(to_all(text)).unwrap();
            bench.drain();
            assert_eq!(bench.phones_with(text), 40);
            let reads = |(phone, kept): &(&Phone, &Vec<u8>)| {
                [old, new].iter().any(|device| {
                    let at = kept
                        .windows(32)
                        .position(|it| it == old.as_bytes())
                        .unwrap();
                    let relabelled = [&kept[..at], device.as_bytes(), &kept[at + 32..]].concat();
                    let mut contact: Contact = postcard::from_bytes(&relabelled).unwrap();
                    (first..phone.read.len()).any(|nth| {
                        let (page, earlier) = (&phone.read[nth], &phone.read[..nth]);
                        !contact.scan(&stranger, device, page, earlier).is_empty()
                    })
                })
            };
            bench.phones.values().zip(&kept).filter(reads).count()
        };
        bench.remove_deputy("Bo").unwrap();
        bench.worker().request_device_key().unwrap();
        assert_eq!(overheard(&mut bench, "meanwhile"), 40);

        let next = bench
            .worker()
            .books
            .store
            .keyholders()
            .unwrap()
            .next_device();
        let listed = bench.sign_version(|it| it.organizers[0].card = next.card());
        bench.worker().hear(Notice::Directory(listed));
        bench.work();
        let worker = bench.worker();
        worker.flush();
        device::take_identity(
            &worker.books.store,
            &worker.books.listing.directories.clone(),
        )
        .unwrap();
        bench.restart();
        assert_eq!(overheard(&mut bench, "at once"), 0);
        bench.settle_keys();
        assert_eq!(overheard(&mut bench, "by new audience keys"), 0);
    }
}

/// At each call in turn the disk fails: once, or until the agent recovers or is restarted.
fn with_each_failure(change: fn(&mut Bench) -> Result<(), Error>, is_made: fn(&mut Bench) -> bool) {
    let mut bench = Bench::new(1);
    bench.add_deputy("Bo");
    bench.add_deputy("Cy");
    let (kept, path) = (bench.slots(), bench.dir.path().join("agent.db"));
    let start = std::fs::read(&path).unwrap();
    for (length, crashes) in [(1, false), (1 << 20, false), (1 << 20, true)] {
        for first in 0.. {
            bench.worker = None;
            std::fs::write(&path, &start).unwrap();
            bench.restart();
            let disk = BadDisk::new(bench.dir.path(), first..first + length, Errno::IO);
            let (outcome, has_failed) = (change(&mut bench), disk.has_failed());
            bench.worker.take_if(|_| crashes);
            drop(disk);
            match crashes {
                true => bench.restart(),
                false => bench.worker().recover(),
            }
            bench.worker().compact().unwrap();
            let (is_made, now) = (is_made(&mut bench), bench.slots());
            let case = format!("{first} {length} {crashes} {outcome:?}");
            assert!(is_made || outcome.is_err(), "{case}");
            assert_eq!(bench.yields_to(&kept, &lock("Bo", 1)), !is_made, "{case}");
            for login in bench.worker().books.logins() {
                assert!(
                    bench.yields_to(&now, &lock(&login.name, login.verifier[0])),
                    "{case}"
                );
            }
            bench.send(to_all("hall")).expect(&case);
            bench.restart();
            let status = bench.status();
            assert_eq!((status.queued, status.needs_review), (1, false), "{case}");
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_removal_that_fails_anywhere_is_either_not_made_or_finished() {
    with_each_failure(
        |it| it.remove_deputy("Bo"),
        |it| it.worker().books.logins().len() == 1,
    );
}

#[test]
fn a_change_of_passphrase_that_fails_anywhere_leaves_her_one_that_works() {
    with_each_failure(
        |it| it.choose_passphrase("Bo", 2),
        |it| it.worker().books.logins()[0].verifier == [2],
    );
}
