//! A real `lantern org run`, with no relay.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use lantern_agent::http::{Client, Endpoint};
use lantern_agent::{Listed, Status};
use lantern_cluster::{Cluster, Plan};
use tempfile::TempDir;

use super::{LANTERN, command, create_agent, printed, within};

pub struct Organizer {
    pub client: Client,
    pub endpoint: Endpoint,
    pub pid: u32,
    /// Stops the agent when dropped.
    _cluster: Cluster,
    pub root: TempDir,
}

pub fn org(root: &TempDir, line: &str) -> Command {
    command(root, &format!("org {line}"))
}

impl Organizer {
    pub fn start() -> Self {
        Self::run_with(|root, cluster| create_agent(cluster, 0, &root.path().join("lantern-org")))
    }

    pub fn restore(backup: &Path) -> Self {
        Self::run_with(|root, _| drop(printed(org(root, "restore").arg(backup).output().unwrap())))
    }

    fn run_with(create: impl FnOnce(&TempDir, &Cluster)) -> Self {
        let root = crate::support::folder();
        let cluster = Cluster::found(LANTERN, root.path(), Plan::small(1)).unwrap();
        let dir = root.path().join("lantern-org");
        create(&root, &cluster);
        let mut run = org(&root, "run --listen 127.0.0.1:0");
        let agent = cluster.spawn(run.stdout(Stdio::null()));
        let pid = agent.map(|it| it.id()).unwrap();
        let client = within(Duration::from_secs(90), || Client::open(&dir).ok());
        let client = client.expect("the agent never started");
        let endpoint = std::fs::read(dir.join("endpoint.json")).unwrap();
        Self {
            client,
            pid,
            endpoint: serde_json::from_slice(&endpoint).unwrap(),
            _cluster: cluster,
            root,
        }
    }

    /// What the command prints, or its complaint.
    pub fn import(&self, text: &str, options: &str) -> Result<String, String> {
        std::fs::write(self.root.path().join("list.csv"), text).unwrap();
        let output = org(&self.root, &format!("import list.csv {options}"))
            .output()
            .unwrap();
        match output.status.success() {
            true => Ok(String::from_utf8(output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    pub fn person(&self, id: &str) -> Listed {
        self.client.get(&format!("people/{id}"), &()).unwrap()
    }

    pub fn run(&self, line: &str) -> String {
        printed(org(&self.root, line).output().unwrap())
    }

    pub fn enrol(&self, id: &str) {
        let invitation = self.run(&format!("invite {id}"));
        let join = format!(
            "member join --by-hand --dir {id} --federation directories --someone-else {invitation}"
        );
        let reply = printed(command(&self.root, &join).output().unwrap());
        self.run(&format!("accept {reply}"));
    }

    pub fn count(&self) -> u64 {
        self.client.get::<Status>("status", &()).unwrap().people
    }
}
