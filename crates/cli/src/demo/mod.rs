//! `lantern demo`: a small federation of real processes, one alert through it, and a relay's view.
//!
//! After founding, every step is a command that a user could type.

mod questions;
mod relay_view;
mod web;

use std::env::current_exe;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lantern_agent::http::Endpoint;
use lantern_agent::{Agent, Lock};
use lantern_cluster::{Cluster, Plan, catch_interrupts, folder, within};
use lantern_federation::change::Reads;
use lantern_phone::{Alert, Phone};
use lantern_protocol::Directories;

use self::questions::Questions;

const MEMBERS: [&str; 3] = ["ada", "bashir", "chen"];
const TEXT: &str = "The marshal is expected at 14 Alder Street at seven. Please come to the steps.";
/// The demo's keys protect nothing, and are deleted with its folder.
const PASSPHRASE: &str = "lantern demo passphrase";
/// With much fewer, a whole page is smaller than an encrypted answer, and phones read that.
const CHANNELS: u16 = 16;
/// How long any one step may take.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long relays may take to write a question to disk.
const STORING: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Stop after the alert, instead of staying up for your own.
    #[arg(long)]
    once: bool,
    /// Whom the federation's pace is sized for.
    #[arg(long, default_value = "light")]
    pace_for: Reads,
    /// The member's app, as `cargo run -p build-app` leaves it. It is served if it is there.
    #[arg(long, value_name = "FOLDER", default_value = "dist/app")]
    app: PathBuf,
}

struct Demo<'a> {
    lantern: PathBuf,
    root: &'a Path,
    cluster: Cluster,
    interrupted: Arc<AtomicBool>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let interrupted = catch_interrupts()?;
    let root = tempfile::Builder::new().prefix("lantern-demo-").tempdir()?;
    let lantern = current_exe()?;
    let web = (args.app.join("index.html").exists().then(web::Web::new)).transpose()?;
    let (directories, mut served) = (folder::directories(root.path()), Ok(()));
    let plan = match args.pace_for {
        Reads::Whole => Plan::small(1),
        Reads::Light => Plan {
            lanes: vec![CHANNELS],
            ..Plan::small(1).light()
        },
    };
    let cluster = Cluster::found_with(&lantern, root.path(), plan, |first| {
        served = (web.iter()).try_for_each(|it| it.serve(&args.app, &directories, first));
    })?;
    served?;
    let mut demo = Demo {
        cluster,
        lantern,
        root: root.path(),
        interrupted,
    };
    let played = demo.play(args.once);
    if !demo.interrupted.load(Ordering::Relaxed) {
        played?;
    }
    drop(demo);
    root.close()?;
    println!("\nStopped every process and deleted the demo's files.");
    Ok(ExitCode::SUCCESS)
}

impl Demo<'_> {
    fn play(&mut self, once: bool) -> Result<()> {
        let directory = self.cluster.federation().directory.clone();
        println!(
            "1. Starting {} relays, each its own process.",
            directory.relays.len()
        );
        self.cluster.start_all()?;
        self.start_organizer()?;
        self.cluster.wait_for_pages(TIMEOUT)?;

        println!(
            "2. Enrolling {}, each with an invitation.",
            MEMBERS.join(", ")
        );
        MEMBERS.iter().try_for_each(|member| self.enrol(member))?;
        let phone = self.root.join(MEMBERS[0]);
        let bucket = Phone::open(&phone)?.status().bucket;
        let mut view = relay_view::View::new(&directory, bucket, TIMEOUT);
        self.wait("cover traffic", |_| Ok(view.has_history()))?;

        println!(
            "3. The organizer sends an alert to {} and {}.\n",
            MEMBERS[0], MEMBERS[1]
        );
        self.output(
            "org",
            "organizer",
            &[
                "send", "--to", MEMBERS[0], "--to", MEMBERS[1], "--kind", "eviction", "--urgent",
                TEXT,
            ],
        )?;
        let alert = self.await_alert(MEMBERS[0])?;
        self.await_alert(MEMBERS[1])?;
        for member in MEMBERS {
            println!("   {member}'s inbox:");
            let inbox = self.output("member", member, &["inbox"])?;
            inbox.lines().for_each(|line| println!("     {line}"));
        }

        self.wait("later pages", |_| Ok(view.is_past(alert.page)))?;
        println!(
            "\n4. What relay {} holds of {}'s bucket, round by round:\n",
            view.relay, MEMBERS[0]
        );
        view.print(alert.page)?;
        if directory.layout.is_some() {
            println!("\n5. What the relays know of the three phones' questions:\n");
            let all =
                || Some(Questions::read(&self.cluster)).filter(|it| it.count() >= MEMBERS.len());
            match within(STORING, all) {
                Some(questions) => questions.print(directory.settings.pace),
                None => println!(
                    "   They have stored none to show, as they do not on a disk with under 2 GiB free."
                ),
            }
        }
        if !once {
            self.invite_user()?;
            while !self.interrupted.load(Ordering::Relaxed) {
                thread::sleep(POLL);
            }
        }
        Ok(())
    }

    fn start_organizer(&mut self) -> Result<()> {
        let (federation, dir) = (self.cluster.federation(), self.root.join("organizer"));
        let directories = Directories::new(federation.directory.clone())?;
        Agent::create(
            &dir,
            &federation.organizers[0],
            &directories,
            &Lock::passphrase(PASSPHRASE),
        )?;
        self.start("org", "organizer", &["run", "--listen", "127.0.0.1:0"])?;
        self.wait("the agent", |demo| {
            Ok(demo.output("org", "organizer", &["status"]).is_ok())
        })
    }

    fn enrol(&self, member: &str) -> Result<()> {
        let invitation = self.output("org", "organizer", &["invite", member])?;
        let federation = self.cluster.directories_dir();
        let join = [
            "join",
            "--by-hand",
            "--federation",
            &federation.to_string_lossy(),
            &invitation,
        ];
        let reply = self.output("member", member, &join)?;
        self.output("org", "organizer", &["accept", &reply])?;
        self.start("member", member, &["run"])
    }

    fn await_alert(&mut self, member: &str) -> Result<Alert> {
        let phone = self.root.join(member);
        self.wait("the alert", |_| {
            Ok(!Phone::open(&phone)?.inbox().is_empty())
        })?;
        Ok(Phone::open(&phone)?.inbox().remove(0).alert)
    }

    fn invite_user(&self) -> Result<()> {
        let endpoint = fs::read(self.root.join("organizer/endpoint.json"))?;
        let Endpoint { url, .. } = serde_json::from_slice(&endpoint)?;
        let (lantern, root) = (self.lantern.display(), self.root.display());
        println!("\nThe federation stays up until Ctrl-C. Open the organizer's console:\n");
        println!("  {url} with the passphrase: {PASSPHRASE}");
        if self.cluster.federation().directory.app_address.is_some() {
            let link = self.output("org", "organizer", &["invite", "you"])?;
            println!("\nJoin as a member:\n");
            println!("  {link}");
        } else {
            println!(
                "\nTo try the member's app too, run `cargo run -p build-app` before the demo."
            );
        }
        println!("\nOr, in another terminal:\n");
        println!("  {lantern} org send --dir {root}/organizer --all 'Meeting moved to Friday'");
        println!("  {lantern} member inbox --dir {root}/{}", MEMBERS[2]);
        Ok(())
    }

    /// `lantern ROLE ARGS --dir WHO`.
    fn command(&self, role: &str, who: &str, args: &[&str]) -> Command {
        let mut command = Command::new(&self.lantern);
        command
            .arg(role)
            .args(args)
            .arg("--dir")
            .arg(self.root.join(who));
        command
            .env("LANTERN_PASSPHRASE", PASSPHRASE)
            .stdin(Stdio::null());
        command
    }

    fn start(&self, role: &str, who: &str, args: &[&str]) -> Result<()> {
        let log = File::create(self.root.join(format!("{who}.log")))?;
        let mut command = self.command(role, who, args);
        self.cluster
            .spawn(command.stdout(log.try_clone()?).stderr(log))?;
        Ok(())
    }

    fn output(&self, role: &str, who: &str, args: &[&str]) -> Result<String> {
        let output = self.command(role, who, args).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "`lantern {role} {}` failed: {complaint}",
            args[0]
        );
        Ok(String::from_utf8(output.stdout)?.trim_end().into())
    }

    fn wait(&mut self, what: &str, mut done: impl FnMut(&Self) -> Result<bool>) -> Result<()> {
        let started = Instant::now();
        while !done(self)? {
            self.cluster.check_running()?;
            ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
            ensure!(
                started.elapsed() < TIMEOUT,
                "gave up waiting for {what}; the agent's log says:\n{}",
                fs::read_to_string(self.root.join("organizer.log"))?
            );
            thread::sleep(POLL);
        }
        Ok(())
    }
}
