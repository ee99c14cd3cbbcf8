//! The commands, as the program runs them, each judged by the rules.

use std::fs;
use std::path::PathBuf;
use std::sync::MutexGuard;

use lantern_federation::health::Health;
use lantern_federation::rebalance::{self, Next};
use lantern_federation::{Amendment, Change, Doubt, Error, Folder, Session, Survey, repair, sync};
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Directory, DirectoryStore, Identity, Keys, RecordFormat, Settings, Shard, sizing,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Wires};
use crate::rules::{self, Verdict, require};

pub struct Administrator {
    pub rng: StdRng,
    pub diary: Vec<String>,
    /// Which copy of the folder she uses.
    pub copy: usize,
    wires: Wires,
    root: tempfile::TempDir,
}

impl Administrator {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let relays = [2, 3, 4, 5, 5, 5, 6, 8][rng.random_range(0..8)];
        let is_old = rng.random_ratio(1, 8);
        let mut settings = Settings {
            buckets: 16,
            shards: rng.random_range(1..4),
            ..Settings::sized_for(relays, 40_000)
        };
        if is_old {
            settings.set_columns(RecordFormat::Long, settings.column_bytes);
            settings.parcel_buckets = Some(1);
        }
        let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let lanes = [sizing::lanes(&settings, 5000); 4];
        let Local {
            federation,
            directory,
            ..
        } = founding::local(settings, &addresses, &lanes, &mut rng).unwrap();
        let (root, recovery) = (tempfile::tempdir().unwrap(), Identity::generate(&mut rng));
        recovery.save(&root.path().join("recovery.key")).unwrap();
        let mut first = Directory::clone(&directory);
        first.keys = Some(Keys {
            recovery: Some(recovery.public_key()),
            ..first.keys()
        });
        let first = first.sign(&federation).unwrap();
        for copy in ["0", "1"].map(|copy| root.path().join(copy)) {
            federation.save(&copy.join("federation.key")).unwrap();
            (DirectoryStore::new(copy.join("directories")).save(&first)).unwrap();
        }
        Self {
            diary: vec![format!(
                "{relays} relays hold {:?}; old: {is_old}",
                first.shards
            )],
            wires: Wires(Cluster::new(first, is_old).into()),
            copy: 0,
            rng,
            root,
        }
    }

    pub fn cluster(&self) -> MutexGuard<'_, Cluster> {
        self.wires.0.lock().unwrap()
    }

    pub fn folder(&self) -> Folder {
        Folder::new(self.root.path().join(self.copy.to_string()))
    }

    pub fn recovery_key(&self) -> PathBuf {
        self.root.path().join("recovery.key")
    }

    pub fn wait(&mut self, seconds: u64) {
        self.diary.push(format!("wait {seconds} s"));
        self.cluster().wait(seconds);
    }

    fn agrees(&mut self, doubts: &[Doubt]) -> bool {
        let is_upgraded = !self.cluster().is_old;
        let is_harmless = |doubt: &Doubt| match doubt {
            Doubt::Namesake { .. } | Doubt::OtherName { .. } => true,
            Doubt::RepairIsFinal | Doubt::SilentReplicas(_) => true,
            Doubt::LocksOut(_) => is_upgraded,
            _ => false,
        };
        let refused = doubts.iter().find(|doubt| !is_harmless(doubt));
        self.diary.extend(refused.map(|it| format!("  no: {it:?}")));
        refused.is_none()
    }

    /// Whether it was signed.
    pub fn sign(&mut self, change: Change, delay_s: u32, offline: bool) -> Result<bool, String> {
        let (folder, now) = (self.folder(), self.cluster().round());
        let shown = format!("{change:?}").chars().take(170).collect::<String>();
        (self.diary).push(format!("in {delay_s} s, offline {offline}: {shown}"));
        let session = match Session::begin(&folder, &self.wires, offline) {
            Ok(session) => session,
            Err(error) => return self.refused(&change, error),
        };
        let before = session.survey.directories.clone();
        let amendment = match Amendment::new(&session.survey, change.clone(), delay_s) {
            Ok(amendment) if self.agrees(&amendment.doubts) => amendment,
            Ok(_) => return Ok(false),
            Err(error) => return self.refused(&change, error),
        };
        let outcome = session.sign(&amendment);
        let after = folder.directories().unwrap();
        if let Err(error) = outcome {
            require(
                after.iter().len() == before.iter().len(),
                "a failure leaves versions",
            )?;
            return self.refused(&change, error);
        }
        self.diary
            .push(format!("  signed up to {}", after.latest().version));
        require(
            !self.cluster().is_old,
            "it signs what the relays cannot read",
        )?;
        rules::signed(&change, now, &before, &after).map(|()| true)
    }

    /// Only a mistake of hers may stand in the way of a revocation or a recovery.
    fn refused(&mut self, change: &Change, error: Error) -> Result<bool, String> {
        self.diary.push(format!("  refused: {error}"));
        let is_urgent = matches!(change, Change::Revoke(_) | Change::Recover(_));
        let is_hers = matches!(
            error,
            Error::NoSuchId | Error::Revoked(_) | Error::OnlyPlanned(..) | Error::NoSuchVersion
        ) || matches!(error, Error::Rival(_) | Error::KeyReplaced(..));
        let is_excused = !is_urgent || is_hers || self.cluster().is_old;
        require(is_excused, "a revocation or a recovery is refused").map(|()| false)
    }

    pub fn publish(&mut self) -> Verdict {
        self.diary.push("publish".into());
        let Ok(survey) = sync::survey(&self.folder().directories().unwrap(), &self.wires) else {
            return self.fetch();
        };
        if !self.agrees(&sync::doubts(&survey)) {
            self.discard();
            return Ok(());
        }
        let before = self.cluster().clone();
        sync::publish(&survey, &self.wires);
        rules::published(&before, &self.cluster())
    }

    /// Deletes the versions that she will not publish.
    fn discard(&mut self) {
        let (folder, cluster) = (self.folder(), self.cluster().clone());
        let held = folder.directories().unwrap();
        let is_published = |version| cluster.published.version(version).map(|it| it.id());
        for unpublished in held
            .iter()
            .filter(|it| is_published(it.version) != Some(it.id()))
        {
            fs::remove_file(folder.path(unpublished.version)).unwrap();
        }
    }

    /// She asks a volunteer if the folder knows no relay that runs.
    pub fn fetch(&mut self) -> Verdict {
        self.diary.push("fetch".into());
        let (folder, cluster) = (self.folder(), self.cluster().clone());
        let mut relays = cluster
            .in_force()
            .relays
            .iter()
            .filter(|it| cluster.is_up(it.id));
        let from = relays
            .next()
            .map(|it| (it.public_address.clone(), it.card.signing));
        let fetched = sync::fetch(&folder, &self.wires, None);
        if fetched
            .or_else(|_| sync::fetch(&folder, &self.wires, from))
            .is_err()
        {
            return Ok(());
        }
        let (held, newest) = (folder.directories().unwrap(), cluster.published.latest());
        let has_all = held
            .version(newest.version)
            .is_some_and(|it| it.id() == newest.id());
        require(has_all, "fetch leaves the folder stale")
    }

    pub fn status(&mut self) -> Result<u8, String> {
        let held = self.folder().directories().unwrap();
        let health = Health::take(&self.folder(), &self.wires).unwrap();
        self.diary
            .push(format!("status exits {}", health.exit_code()));
        rules::status(&self.cluster(), &held, health.exit_code()).map(|()| health.exit_code())
    }

    /// Whether it finished within this many looks at the relays.
    pub fn rebalance(&mut self, looks: usize) -> Result<bool, String> {
        for _ in 0..looks {
            let folder = self.folder();
            let Ok(session) = Session::begin(&folder, &self.wires, false) else {
                return Ok(false);
            };
            let next = rebalance::next(&session.survey, 10);
            drop(session);
            let said = format!("rebalance: {next:?}");
            self.diary
                .extend((self.diary.last() != Some(&said)).then_some(said));
            match next {
                Next::Publish => self.publish()?,
                Next::Wait(_) => self.cluster().wait(15),
                Next::Step(_) if self.sign(Change::Step, 10, false)? => {}
                Next::Step(_) => return Ok(false),
                Next::Done => return Ok(true),
            }
        }
        Ok(false)
    }

    pub fn repair(&mut self, shard: Option<Shard>) -> Verdict {
        self.publish()?;
        let survey = Survey::take(self.folder().directories().unwrap(), &self.wires);
        let mendings = repair::examine(&survey, &self.wires, shard).unwrap_or_default();
        let shards = Vec::from_iter(mendings.iter().map(|it| it.repair.shard));
        let had_liar =
            |cluster: &Cluster, it: &Shard| cluster.shards[usize::from(it.0)].liar.is_some();
        let before = self.cluster().clone();
        if shards.is_empty() || !self.sign(Change::Repair(mendings), 10, false)? {
            return Ok(());
        }
        self.publish()?;
        let mut after = self.cluster().clone();
        after.wait(12);
        let helps = |it: &Shard| had_liar(&before, it) || after.makes_pages(*it);
        require(
            shards.iter().all(helps),
            "a repair that cannot help is signed",
        )
    }

    /// Does what the manual says about each fault that is left. All must then be well.
    pub fn tidy_up(&mut self) -> Verdict {
        self.diary.push("tidy up".into());
        self.discard();
        self.cluster().is_old = false;
        self.cluster().wait_for_plans();
        let mut cluster = self.cluster().clone();
        let mut shards = cluster.in_force().settings.all_shards();
        let survivors = cluster
            .in_force()
            .relays
            .iter()
            .filter(|it| !it.retiring && cluster.is_up(it.id));
        let can_go_on = |shard| cluster.has_majority(shard) && cluster.has_most_replicas(shard);
        let is_lost = !shards.all(can_go_on) || survivors.count() < 2;
        let organizers = Vec::from_iter(
            cluster
                .in_force()
                .organizers
                .iter()
                .map(|it| it.card.signing),
        );
        cluster
            .down
            .retain(|key| !is_lost && !organizers.contains(key));
        cluster.wait(1);
        *self.cluster() = cluster.clone();
        self.fetch()?;
        self.sign(crate::whims::recover(self, None), 0, false)?;
        self.sign(Change::Upgrade(Default::default()), 0, false)?;
        self.repair(None)?;
        self.wait(15);
        // Plans that take effect while their newcomers are dead can leave a shard no voters. One that
        // the commands above have left so is not excused.
        for shard in cluster.in_force().settings.all_shards() {
            if !cluster.has_majority(shard) && !self.cluster().has_majority(shard) {
                self.repair(Some(shard))?;
                self.wait(15);
            }
        }
        let dead = cluster
            .in_force()
            .relays
            .iter()
            .filter(|it| !cluster.is_up(it.id));
        let dead = Vec::from_iter(dead.map(|it| it.id));
        if !dead.is_empty() && !self.sign(Change::RetireRelays(dead), 0, false)? {
            // She was told why they cannot go, so they must be brought back.
            self.cluster().down.clear();
        }
        self.publish()?;
        require(self.rebalance(200)?, "rebalance never finishes")?;
        self.wait(15);
        require(
            self.status()? == 0,
            "all is mended, and status does not exit 0",
        )
    }
}
