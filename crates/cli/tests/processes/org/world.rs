//! A cluster of real processes, and the commands that its organizers and members run.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use lantern_agent::http::Client;
use lantern_agent::{Concern, Finding, Status};
use lantern_cluster::{Cluster, Plan};
use lantern_protocol::DirectoryStore;
use tempfile::TempDir;

use crate::support::{LANTERN, command, create_agent, output, printed, within};

pub const LIMIT: Duration = Duration::from_secs(90);

/// A small cluster, a `federation` folder with its key, and an agent called `first`.
pub struct World {
    pub cluster: Cluster,
    root: TempDir,
}

#[track_caller]
pub fn wait<T>(what: &str, ready: impl FnMut() -> Option<T>) -> T {
    within(LIMIT, ready).expect(what)
}

impl World {
    pub fn new() -> Self {
        Self::of(Plan::small(1))
    }

    pub fn of(plan: Plan) -> Self {
        let root = crate::support::folder();
        let mut cluster = Cluster::found(LANTERN, root.path(), plan).unwrap();
        cluster.start_all().unwrap();
        let (local, folder) = (cluster.federation(), root.path().join("federation"));
        local
            .federation
            .save(&folder.join("federation.key"))
            .unwrap();
        DirectoryStore::new(folder.join("directories"))
            .save(&local.directory)
            .unwrap();
        create_agent(&cluster, 0, &root.path().join("first"));
        Self { cluster, root }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// What it returns puts back an agent's store and all witnesses in place, as a disk's snapshot does.
    ///
    /// The journal is part of the store. That of a later kill would bring pages of the later state back.
    pub fn snapshot(&self, agent: &str) -> impl Fn() + use<> {
        let witnesses = self.path("state/lantern-witness").read_dir().unwrap();
        let paths = witnesses.map(|it| it.unwrap().path());
        let paths = paths.chain([self.path(agent).join("agent.db")]);
        let mut files = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
        let journal = self.path(agent).join("agent.db-journal");
        files.push((std::fs::read(&journal).unwrap_or_default(), journal));
        move || (files.iter()).for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap())
    }

    /// The words of `line`, and then `rest` as they are.
    pub fn command(&self, line: &str, rest: &[&str]) -> Command {
        let mut command = command(&self.root, line);
        command.args(rest);
        command
    }

    pub fn attempt(&self, line: &str, rest: &[&str]) -> Output {
        output(self.command(line, rest))
    }

    #[track_caller]
    pub fn run(&self, line: &str, rest: &[&str]) -> String {
        printed(self.attempt(line, rest))
    }

    /// The exit code and the complaint.
    pub fn failure(&self, line: &str, rest: &[&str]) -> (i32, String) {
        let output = self.attempt(line, rest);
        (
            output.status.code().unwrap(),
            String::from_utf8(output.stderr).unwrap(),
        )
    }

    pub fn spawn(&self, line: &str, rest: &[&str]) -> Child {
        let mut options = File::options();
        let log = options.create(true).append(true);
        let mut log = log.open(self.path("agents-and-phones.log")).unwrap();
        writeln!(log, "$ {line} {}", rest.join(" ")).unwrap();
        let mut command = self.command(line, rest);
        (self
            .cluster
            .spawn(command.stdout(Stdio::null()).stderr(log)))
        .unwrap()
    }

    pub fn start(&self, agent: &str, options: &[&str]) -> (Child, Client) {
        let process = self.spawn(
            &format!("org run --listen 127.0.0.1:0 --dir {agent}"),
            options,
        );
        (
            process,
            wait("the agent", || Client::open(&self.path(agent)).ok()),
        )
    }

    /// Starts a phone, and returns it with its reply code.
    pub fn join(&self, phone: &str, invitation: &str) -> (Child, String) {
        let join =
            format!("member join --by-hand --federation federation/directories --dir {phone}");
        let reply = self.run(&join, &[invitation]);
        (self.spawn("member run --dir", &[phone]), reply)
    }

    pub fn enrol(&self, agent: &str, member: &str) -> Child {
        let (phone, reply) = self.join(member, &self.run("org invite --dir", &[agent, member]));
        self.run("org accept --dir", &[agent, &reply]);
        phone
    }

    /// Waits until the phone shows these texts and no others.
    pub fn shows(&self, phone: &str, texts: &[&str]) {
        let inbox = || {
            let inbox = lantern_phone::Phone::open(&self.path(phone))
                .unwrap()
                .inbox();
            inbox
                .into_iter()
                .map(|entry| entry.alert.text)
                .collect::<Vec<_>>()
        };
        let mut shown = wait("the alerts", || {
            Some(inbox()).filter(|shown| shown.len() >= texts.len())
        });
        let mut texts = texts.to_vec();
        shown.sort();
        texts.sort();
        assert_eq!(shown, texts);
    }
}

pub fn status(client: &Client) -> Status {
    client.get("status", &()).unwrap()
}

/// Waits until the agent reports this problem.
#[track_caller]
pub fn problem(client: &Client, kind: Concern) -> Finding {
    let found = || {
        status(client)
            .problems
            .into_iter()
            .find(|it| it.kind == kind)
    };
    wait(&format!("{kind:?}"), found)
}

#[track_caller]
pub fn healthy(client: &Client) {
    wait("health", || {
        status(client).problems.is_empty().then_some(())
    });
}
