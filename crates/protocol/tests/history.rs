//! What one version of the directory may do to those before it.

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Changes, Directories, Directory, DirectoryError, Identity, Keys, NamingError, RelayId, Round,
    Settings, SignedDirectory,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

struct Federation {
    key: Identity,
    history: Directories,
}

impl Federation {
    fn new() -> Self {
        let addresses = Vec::from_iter((0..9).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let settings = Settings::sized_for(9, 1000);
        let rng = &mut StdRng::seed_from_u64(1);
        let Local {
            federation,
            directory,
            ..
        } = founding::local(settings, &addresses, &[1, 1], rng).unwrap();
        Self {
            key: federation,
            history: Directories::new(directory).unwrap(),
        }
    }

    fn next(&self, round: u64, edit: impl FnOnce(&mut Directory)) -> Directory {
        let mut next = self.history.latest().successor(Round(round));
        edit(&mut next);
        next
    }

    fn add(
        &mut self,
        round: u64,
        edit: impl FnOnce(&mut Directory),
    ) -> Result<bool, DirectoryError> {
        self.history.add(self.next(round, edit).sign(&self.key)?)
    }

    /// Signs with `signer`, and goes the way of a file from the network.
    fn pass_keys(
        &mut self,
        signer: &Identity,
        signing: &Identity,
        recovery: &Identity,
    ) -> Result<bool, DirectoryError> {
        let keys = Keys {
            signed_by: signer.public_key(),
            signing: signing.public_key(),
            recovery: Some(recovery.public_key()),
        };
        let signed = self.next(10, |next| next.keys = Some(keys)).sign(signer)?;
        let outcome = self.history.clone().add(signed.clone());
        let verified = self.history.verify(signed.bytes().clone());
        assert!(verified.is_ok() || outcome.is_err());
        self.history.add(signed)
    }

    fn coming(&self, round: u64) -> Vec<u32> {
        let unix_ms = self.history.latest().settings.round_start_ms(Round(round));
        Vec::from_iter(
            self.history
                .current_and_coming(unix_ms)
                .map(|it| it.version),
        )
    }
}

#[test]
fn a_later_version_that_takes_effect_sooner_makes_a_plan_void() {
    let mut federation = Federation::new();
    federation.add(1000, |_| ()).unwrap();
    assert_eq!(federation.coming(5), [1, 2]);
    federation.add(10, |_| ()).unwrap();
    federation.add(2000, |_| ()).unwrap();
    federation.add(2000, |_| ()).unwrap();
    assert_eq!(federation.coming(5), [1, 3, 5]);
    assert_eq!(federation.coming(1500), [3, 5]);
    let at = |round| federation.history.at(Round(round)).version;
    assert_eq!([9, 10, 1000, 2000].map(at), [1, 3, 3, 5]);
    // Relays that heard late of version 3 may have made pages under version 2.
    assert_eq!(federation.history.named(2, Round(1001)).unwrap().version, 2);
}

#[test]
fn a_version_signed_after_a_rival_does_not_follow_the_real_one() {
    let (mut real, mut stale) = (Federation::new(), Federation::new());
    real.add(10, |next| drop(next.organizers.pop())).unwrap();
    stale.add(10, |next| next.settings.peak += 1).unwrap();
    stale.add(20, |_| ()).unwrap();
    let outcome = real.history.add(stale.history.latest().clone());
    assert!(matches!(outcome, Err(DirectoryError::OtherHistory(3))));
}

#[test]
fn a_closed_version_certifies_old_rounds_and_no_new_ones() {
    let mut federation = Federation::new();
    federation.add(10, |_| ()).unwrap();
    federation
        .add(20, |next| next.oldest_named = Some(2))
        .unwrap();
    federation.add(30, |_| ()).unwrap();
    let named = |version, round| {
        federation
            .history
            .named(version, Round(round))
            .map(|it| it.version)
    };
    assert_eq!((named(1, 19), named(2, 40)), (Ok(1), Ok(2)));
    assert_eq!(named(1, 20), Err(NamingError::Closed(1)));
    assert_eq!(named(1, 40), Err(NamingError::Closed(1)));
    assert_eq!(named(5, 40), Err(NamingError::Unknown(5)));
}

#[test]
fn replicas_move_one_step_at_a_time() {
    let mut federation = Federation::new();
    let all = |relays: &'static [u16]| {
        move |next: &mut Directory| {
            next.settings.replicas = relays.len() as u8;
            next.shards
                .fill(relays.iter().copied().map(RelayId).collect());
        }
    };
    assert!(federation.add(10, all(&[0, 1, 2, 3, 4])).is_err());
    let mut first = Directory::clone(federation.history.latest());
    all(&[0, 1, 2, 3, 4])(&mut first);
    federation.history = Directories::new(first.sign(&federation.key).unwrap()).unwrap();
    for (relays, allowed) in [
        (&[0, 1, 2, 5, 6][..], false),
        (&[0], false),
        (&[0, 1, 5], false),
        (&[5, 0, 1, 2, 3], true),
        (&[0, 1, 5], true),
        (&[0, 1, 6, 7, 8], false),
        (&[0, 1, 5, 6, 7], true),
    ] {
        assert_eq!(
            federation.add(10, all(relays)).is_ok(),
            allowed,
            "{relays:?}"
        );
    }
}

#[test]
fn keys_pass_on_and_a_thief_cannot_replace_the_recovery_key() {
    let mut federation = Federation::new();
    let first = federation.key.clone();
    let [second, recovery, thief, third] = [1, 2, 3, 4].map(|n| Identity::from_seed(&[n; 32]));
    federation.pass_keys(&first, &second, &recovery).unwrap();
    let replaced = federation.pass_keys(&first, &thief, &recovery);
    assert!(matches!(replaced, Err(DirectoryError::NotSigned)));
    let locked_out = federation.pass_keys(&second, &thief, &thief).unwrap_err();
    assert!(locked_out.to_string().contains("only the recovery key"));
    federation.pass_keys(&second, &thief, &recovery).unwrap();
    federation.pass_keys(&recovery, &third, &recovery).unwrap();
    assert!(federation.pass_keys(&thief, &thief, &recovery).is_err());
    federation.key = third;
    federation.add(20, |_| ()).unwrap();

    let whole = Vec::from_iter(federation.history.iter());
    let mut phone = Directories::new(whole[0].clone()).unwrap();
    for pair in whole.windows(2) {
        let changes = Changes::between(pair[0], pair[1]).unwrap().encode();
        assert!(
            phone
                .add(Changes::apply(&changes, phone.latest()).unwrap())
                .unwrap()
        );
    }
}

#[test]
fn nobody_founds_a_federation_in_anothers_name() {
    let mut first = Directory::clone(Federation::new().history.latest());
    let stranger = Identity::from_seed(&[1; 32]);
    first.keys = Some(Keys {
        signed_by: stranger.public_key(),
        ..first.keys()
    });
    let outcome: Result<SignedDirectory, _> = first.sign(&stranger);
    assert!(matches!(outcome, Err(DirectoryError::Invalid(_))));
}
