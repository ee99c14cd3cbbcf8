//! What an organizer has spent of the privacy budget never falls.

use std::process::{Child, Stdio};
use std::time::Duration;

use lantern_agent::http::Client;
use lantern_agent::{Spending, Status};
use lantern_cluster::{Cluster, Plan};
use lantern_protocol::Budget;
use lantern_testbed::shim::{Control, Shim};
use tempfile::TempDir;

use crate::support::{LANTERN, command, create_agent, kill, printed, within};

const LIMIT: Duration = Duration::from_secs(90);

struct Office {
    cluster: Cluster,
    shim: Shim,
    root: TempDir,
}

impl Office {
    /// With the agent `first` running, and her member `m`.
    fn new() -> (Self, Child) {
        let (root, mut plan) = (crate::support::folder(), Plan::small(1));
        plan.settings.budget = Some(Budget::new(1000));
        let mut cluster = Cluster::found(LANTERN, root.path(), plan).unwrap();
        cluster.start_all().unwrap();
        create_agent(&cluster, 0, &root.path().join("first"));
        let office = Self {
            shim: Shim::new(&root.path().join("shim"), 1, 0).unwrap(),
            cluster,
            root,
        };
        let agent = office.start("first");
        let invitation = office.run("org --dir first invite m");
        let reply = office.run(&format!(
            "member join --by-hand --federation directories {invitation}"
        ));
        office.run(&format!("org --dir first accept {reply}"));
        (office, agent)
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        printed(command(&self.root, line).output().unwrap())
    }

    fn start(&self, agent: &str) -> Child {
        let mut run = command(
            &self.root,
            &format!("org --dir {agent} run --listen 127.0.0.1:0"),
        );
        self.shim.preload(run.stdout(Stdio::null()));
        let process = self.cluster.spawn(&mut run).unwrap();
        within(LIMIT, || self.spending(agent)).expect("the agent");
        process
    }

    fn spending(&self, agent: &str) -> Option<Spending> {
        let client = Client::open(&self.root.path().join(agent)).ok()?;
        client.get::<Status>("status", &()).ok()?.budget
    }

    /// Sends more than is free, even if the free units are renewed meanwhile.
    fn spend(&self) -> Spending {
        (0..70).for_each(|n| _ = self.run(&format!("org --dir first send --to m Alert{n}")));
        within(LIMIT, || self.spending("first").filter(|it| it.spent > 0.0)).expect("a charge")
    }
}

#[test]
fn a_clock_that_is_briefly_a_month_ahead_renews_nothing() {
    let (office, agent) = Office::new();
    let before = office.spend();
    kill(agent);
    office.shim.set(Control::ClockOffsetS, 31 * 86_400).unwrap();
    let agent = office.start("first");
    office.run("org --dir first send --to m Ahead");
    assert!(office.spending("first").unwrap().spent >= before.spent);
    kill(agent);
    office.shim.set(Control::ClockOffsetS, 0).unwrap();
    let agent = office.start("first");
    assert!(office.spending("first").unwrap().spent >= before.spent);
    kill(agent);
}

#[test]
fn a_restore_does_not_understate_what_was_spent() {
    let (office, agent) = Office::new();
    office.run("org --dir first backup early.backup");
    let before = office.spend();
    kill(agent);
    office.run("org --dir second restore early.backup");
    let agent = office.start("second");
    assert!(office.spending("second").unwrap().spent >= before.spent);
    office.run("org --dir second review --confirm");
    let is_charged = |it: &Spending| it.lifetime >= before.lifetime && it.spent >= before.spent;
    let after = within(LIMIT, || office.spending("second").filter(is_charged));
    kill(agent);
    assert!(after.is_some());
}
