//! The folder from which every process of a replay starts: the directory, a folder for each relay,
//! and `stage.json` with the organizers' keys and the choices that all parts must share.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use lantern_local_federation::founding::Local;
use lantern_protocol::{Directories, Directory, DirectoryStore, Identity, files};
use serde::{Deserialize, Serialize};

use super::Setup;
use super::cues::{page_ms, unix_ms};
use super::options::Shared;
use crate::members::Population;
use lantern_cluster::folder;
use lantern_workload::Workload;

const FILE: &str = "stage.json";
const FORMAT: u32 = 1;
const USUAL_PORTS: [u16; 2] = [7400, 7401];

pub struct Stage {
    pub(super) root: PathBuf,
    pub(super) workload: Workload,
    pub(super) directories: Directories,
    pub(super) shared: Shared,
    pub(super) population: Population,
    /// In the order of the rosters, which is also that of the directory.
    pub(super) organizers: Vec<Identity>,
}

/// Where a relay listens, written `NAME` or `NAME:MESH_PORT:PUBLIC_PORT`.
#[derive(Clone, Debug)]
pub struct Host {
    mesh: String,
    public: String,
}

#[derive(Serialize, Deserialize)]
struct StageFile {
    format: u32,
    shared: Shared,
    enrolled_unix_ms: u64,
    organizer_seeds: Vec<[u8; 32]>,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, [mesh, public]) = match text.split(':').collect::<Vec<_>>()[..] {
            [name] if !name.is_empty() => (name, USUAL_PORTS),
            [name, mesh, public] => (name, [mesh.parse()?, public.parse()?]),
            _ => bail!("expected NAME or NAME:MESH_PORT:PUBLIC_PORT"),
        };
        Ok(Self {
            mesh: format!("{name}:{mesh}"),
            public: format!("{name}:{public}"),
        })
    }
}

impl Stage {
    /// Draws up a federation with a relay on each of `hosts`. Each founds its logs there.
    pub fn prepare(workload: &Workload, root: &Path, setup: &Setup, hosts: &[Host]) -> Result<()> {
        ensure!(!root.exists(), "{} exists already", root.display());
        ensure!(setup.shared().past == 0, "--past works only on one machine");
        let plan = setup.plan(workload)?;
        let (named, relays) = (hosts.len(), plan.relays);
        ensure!(
            named == relays,
            "--hosts names {named} relays, and --relays is {relays}"
        );
        let addresses = hosts
            .iter()
            .map(|host| (host.mesh.clone(), host.public.clone()));
        let addresses: Vec<_> = addresses.collect();
        let mut amended = Ok(());
        let federation = plan.found(&addresses, |first| amended = setup.amend(workload, first))?;
        amended?;
        folder::write(root, &federation)?;
        Self::write(root, &federation, setup.shared())
    }

    pub(super) fn write(root: &Path, federation: &Local, shared: Shared) -> Result<()> {
        let file = StageFile {
            format: FORMAT,
            shared,
            enrolled_unix_ms: unix_ms(),
            organizer_seeds: (federation.organizers.iter().map(|key| *key.seed())).collect(),
        };
        Ok(files::create(
            &root.join(FILE),
            &serde_json::to_vec(&file)?,
        )?)
    }

    pub fn open(workload: Workload, root: &Path) -> Result<Self> {
        let path = root.join(FILE);
        let read = || anyhow::Ok(serde_json::from_slice::<StageFile>(&fs::read(&path)?)?);
        let file = read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            file.format == FORMAT,
            "{} has an unknown format",
            path.display()
        );
        let directories = DirectoryStore::new(folder::directories(root)).load()?;
        let listed = directories.latest().organizers.len();
        ensure!(
            workload.rosters.len() == listed && file.organizer_seeds.len() == listed,
            "{} was prepared for another roster",
            root.display()
        );
        Ok(Self {
            root: root.into(),
            workload,
            directories,
            shared: file.shared,
            population: Population::new(file.shared.seed, file.enrolled_unix_ms),
            organizers: file
                .organizer_seeds
                .iter()
                .map(Identity::from_seed)
                .collect(),
        })
    }

    /// Those of each bucket that are made ahead of the clock.
    pub(super) fn past_pages(&self) -> u64 {
        u64::from(self.shared.past) * 1000 / page_ms(&self.directory().settings)
    }

    pub(super) fn directory(&self) -> &Directory {
        self.directories.latest()
    }
}
