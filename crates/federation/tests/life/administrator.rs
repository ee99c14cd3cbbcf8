//! The commands, as the program runs them, each judged by the rules.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, MutexGuard};

use lantern_federation::health::Health;
use lantern_federation::rebalance::{self, Next};
use lantern_federation::repair::Scope;
use lantern_federation::{Change, Doubt, Error, Folder, Session, Survey, repair, sync};
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{Directory, DirectoryStore, Identity, Keys, Settings, Shard, sizing};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Wires};
use crate::paces;
use crate::rules::{self, Verdict, require};

pub struct Administrator {
    pub rng: StdRng,
    /// Draws what goes wrong on her side, apart from her commands.
    pub mishaps: StdRng,
    pub diary: Vec<String>,
    /// Which copy of the folder she uses.
    pub copy: usize,
    /// How long she takes over a question. The relays find each other again meanwhile.
    pub thinks_s: u64,
    /// The founding organizers' keys.
    pub devices: Vec<Identity>,
    /// Whether she agrees to cut a notice short.
    is_hasty: bool,
    /// Whether she minds losing a revocation's last ten seconds without a question.
    pub counts_on_delays: bool,
    wires: Arc<Wires>,
    root: tempfile::TempDir,
}

/// Why a command went no further.
#[derive(thiserror::Error, Debug)]
enum Stop {
    #[error("she said no")]
    Declined,
    #[error(transparent)]
    Refused(#[from] Error),
}

impl Administrator {
    pub fn new(seed: u64, has_paces: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let relays = [2, 3, 4, 5, 5, 5, 6, 8][rng.random_range(0..8)];
        let has_early_fields = rng.random_ratio(1, 8);
        let mut settings = Settings {
            buckets: 16,
            shards: rng.random_range(1..4),
            ..Settings::sized_for(relays, 40_000)
        };
        // The sizes of earlier releases.
        if seed.is_multiple_of(2) {
            settings.replicas = [1, 3, 3, 5, 6][usize::from(relays.min(6)) - 2];
        }
        if has_early_fields {
            settings.parcel_buckets = Some(1);
        }
        let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let lanes = [sizing::lanes(&settings, 5000); 4];
        let Local {
            federation,
            directory,
            relays: mut keys,
            organizers: devices,
        } = founding::local(settings, &addresses, &lanes, &mut rng).unwrap();
        let (root, recovery) = (tempfile::tempdir().unwrap(), Identity::generate(&mut rng));
        recovery.save(&root.path().join("recovery.key")).unwrap();
        let mut first = Directory::clone(&directory);
        first.keys = Some(Keys {
            recovery: Some(recovery.public_key()),
            ..first.keys()
        });
        if has_paces && !has_early_fields && first.settings.replicas > 1 && rng.random_bool(0.5) {
            first.lay_out(2, lantern_protocol::CHANNEL_MEMBERS).unwrap();
        }
        let first = first.sign(&federation).unwrap();
        for copy in ["0", "1"].map(|copy| root.path().join(copy)) {
            federation.save(&copy.join("federation.key")).unwrap();
            (DirectoryStore::new(copy.join("directories")).save(&first)).unwrap();
        }
        keys.extend(crate::whims::newcomers());
        Self {
            mishaps: StdRng::seed_from_u64(!seed),
            thinks_s: 0,
            is_hasty: seed.is_multiple_of(3),
            counts_on_delays: false,
            devices,
            diary: vec![format!("{relays} relays hold {:?}", first.shards)],
            wires: Arc::new(Wires(Cluster::new(first, keys).into())),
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

    fn answer(&mut self, doubts: &[Doubt]) -> Result<(), Stop> {
        let is_hasty = self.is_hasty;
        let is_harmless = |doubt: &Doubt| match doubt {
            Doubt::Namesake { .. } | Doubt::OtherName { .. } => true,
            Doubt::RepairIsFinal | Doubt::SilentReplicas(_) => true,
            Doubt::FewerFailures { .. } | Doubt::NeedsBoth => true,
            // The rules check that she was asked.
            Doubt::FewerColluders { .. } => true,
            Doubt::SuddenPace | Doubt::SuddenLayout => is_hasty,
            _ => false,
        };
        if self.thinks_s > 0 {
            self.cluster().is_split = false;
            self.wait(self.thinks_s);
        }
        let refused = doubts.iter().find(|doubt| !is_harmless(doubt));
        self.diary.extend(refused.map(|it| format!("  no: {it:?}")));
        refused.map_or(Ok(()), |_| Err(Stop::Declined))
    }

    /// Whether it was signed.
    pub fn sign(
        &mut self,
        change: Change,
        delay_s: Option<u32>,
        offline: bool,
    ) -> Result<bool, String> {
        let (folder, wires) = (self.folder(), self.wires.clone());
        let shown = format!("{change:?}").chars().take(170).collect::<String>();
        (self.diary).push(format!("in {delay_s:?} s, offline {offline}: {shown}"));
        // What is signed offline can have no time but hers, and `publish` tells her of it.
        let error_ms = self.cluster().her_error_ms;
        let shuts_out = matches!(change, Change::Revoke(_) | Change::ReplaceOrganizer(..));
        let is_urgent = shuts_out && delay_s <= Some(10);
        let is_blind = offline && !(is_urgent && error_ms > 0);
        self.cluster().her_error_ms = if is_blind { 0 } else { error_ms };
        let agreed = Session::begin(&folder, &*wires, offline)
            .map_err(Stop::Refused)
            .and_then(|mut session| {
                let amendment = session.agree(change.clone(), delay_s, |it| self.answer(it))?;
                Ok((session, amendment))
            });
        self.cluster().her_error_ms = error_ms;
        let (session, amendment) = match agreed {
            Ok(agreed) => agreed,
            Err(Stop::Declined) => return Ok(false),
            Err(Stop::Refused(error)) => return self.refused(&change, error),
        };
        let (before, now) = (session.survey.directories.clone(), self.cluster().round());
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
        let first = paces::heralded(&amendment, now, &before, &after)?;
        if session.survey.has_relays_time() || offline {
            let waits = !matches!(change, Change::ReplaceOrganizer(..));
            let is_usual = delay_s.is_none();
            let delay_s = delay_s.unwrap_or(change.usual_delay_s(&session.survey));
            let mut asked_ms = self.cluster().now_ms + u64::from(delay_s) * 1000 * u64::from(waits);
            if is_usual && u64::from(delay_s) == paces::HOUR_S && !matches!(change, Change::Set(_))
            {
                asked_ms = paces::with_next_layout(asked_ms, &before);
            }
            let is_amiss = error_ms < -5_000 || !self.cluster().has_new_pages();
            let is_excused = !waits || (is_urgent && !self.counts_on_delays);
            let may_be_early =
                is_amiss && (is_excused || amendment.doubts.contains(&Doubt::LosesDelay));
            match shuts_out && !offline {
                true => rules::shuts_out_in_time(asked_ms, may_be_early, first)?,
                false => rules::timed(&change, asked_ms, offline, &before, first)?,
            }
            paces::signed(&change, &amendment, now, &before, &after)?;
        }
        rules::signed(&change, first, now, &before, &after).map(|()| true)
    }

    /// Only a mistake of hers may stand in the way of a revocation or a recovery.
    fn refused(&mut self, change: &Change, error: Error) -> Result<bool, String> {
        self.diary.push(format!("  refused: {error}"));
        let is_urgent = matches!(change, Change::Revoke(_) | Change::Recover(_));
        let is_hers = matches!(
            error,
            Error::NoSuchId | Error::Revoked(_) | Error::OnlyPlanned(..) | Error::NoSuchVersion
        ) || matches!(error, Error::Rival(_) | Error::KeyReplaced(..));
        let is_excused = !is_urgent || is_hers;
        require(is_excused, "a revocation or a recovery is refused").map(|()| false)
    }

    pub fn publish(&mut self) -> Verdict {
        self.diary.push("publish".into());
        let (held, wires) = (self.folder().directories().unwrap(), self.wires.clone());
        let mut asked = Vec::new();
        let agreed = sync::agree(&held, &*wires, |it| {
            asked.extend_from_slice(it);
            self.answer(it)
        });
        let survey = match agreed {
            Ok(survey) => survey,
            Err(Stop::Declined | Stop::Refused(Error::StaleRepair(_))) => {
                self.discard();
                return Ok(());
            }
            Err(Stop::Refused(_)) => return self.fetch(),
        };
        let before = self.cluster().clone();
        sync::publish(&survey, &*self.wires);
        let after = self.cluster();
        paces::noticed(
            &asked,
            2,
            after.round(),
            &before.published,
            &after.published,
        )?;
        rules::published(&before, &after)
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
        let fetched = sync::fetch(&folder, &*self.wires, None);
        if fetched
            .or_else(|_| sync::fetch(&folder, &*self.wires, from))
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
        let health = Health::take(&self.folder(), &*self.wires).unwrap();
        self.diary
            .push(format!("status exits {}", health.exit_code()));
        rules::status(&self.cluster(), &held, health.exit_code()).map(|()| health.exit_code())
    }

    /// Whether it finished within this many looks at the relays.
    pub fn rebalance(&mut self, looks: usize) -> Result<bool, String> {
        for _ in 0..looks {
            let folder = self.folder();
            let Ok(session) = Session::begin(&folder, &*self.wires, false) else {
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
                Next::Step(_) if self.sign(Change::Step, Some(10), false)? => {}
                Next::Step(_) => return Ok(false),
                Next::Done => return Ok(true),
            }
        }
        Ok(false)
    }

    /// `late_s` passes between signing and publishing, as if the first try had failed.
    pub fn repair(&mut self, shard: Option<Shard>, late_s: u64) -> Verdict {
        self.publish()?;
        let survey = Survey::take(self.folder().directories().unwrap(), &*self.wires);
        let scope = Scope {
            shard,
            without: Vec::new(),
        };
        let found = repair::examine(&survey, &*self.wires, &scope);
        (self.diary).extend(found.as_ref().err().map(|it| format!("no repair: {it}")));
        if let Err(Error::EndUnproven(_, unheard)) = &found {
            let entries = survey.directories.iter().flat_map(|it| &it.relays);
            let mut cluster = self.cluster();
            let keys = entries.filter(|it| unheard.contains(&it.id));
            let started = keys.filter(|it| cluster.down.remove(&it.card.signing));
            if started.count() > 0 {
                cluster.wait(20);
                drop(cluster);
                self.diary.push("she has them started".into());
                return self.repair(shard, late_s);
            }
        }
        let mendings = found.unwrap_or_default();
        let shards = Vec::from_iter(mendings.iter().map(|it| it.repair.shard));
        let had_liar =
            |cluster: &Cluster, it: &Shard| cluster.shards[usize::from(it.0)].liar.is_some();
        let before = self.cluster().clone();
        if shards.is_empty() || !self.sign(Change::Repair(scope, mendings), Some(10), false)? {
            return Ok(());
        }
        if late_s > 0 {
            self.cluster().is_split = false;
            self.wait(late_s);
            return self.publish();
        }
        let (before_publishing, signed) =
            (self.cluster().clone(), self.folder().directories().unwrap());
        sync::publish(&Survey::take(signed, &*self.wires), &*self.wires);
        rules::published(&before_publishing, &self.cluster())?;
        let mut after = self.cluster().clone();
        after.is_split = false;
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
        self.cluster().is_split = false;
        self.cluster().fetches_left = None;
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
        self.sign(crate::whims::recover(self, None), Some(0), false)?;
        self.repair(None, 0)?;
        self.wait(15);
        // Plans that take effect while their newcomers are dead can leave a shard no voters. One that
        // the commands above have left so is not excused.
        for shard in cluster.in_force().settings.all_shards() {
            if !cluster.has_majority(shard) && !self.cluster().has_majority(shard) {
                self.repair(Some(shard), 0)?;
                self.wait(15);
            }
        }
        let dead = cluster
            .in_force()
            .relays
            .iter()
            .filter(|it| !cluster.is_up(it.id));
        let dead = Vec::from_iter(dead.map(|it| it.id));
        if !dead.is_empty() && !self.sign(Change::RetireRelays(dead), Some(0), false)? {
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
