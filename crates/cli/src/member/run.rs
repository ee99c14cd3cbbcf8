//! `lantern member run`.

use std::io;
use std::path::Path;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use lantern_phone::{Choice, Control, Event, Light, Options, Phone, Reads};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::{pace, show};

/// The exit code when silence cannot be trusted. Errors exit with 1, bad usage with 2.
pub const NOT_CURRENT: u8 = 3;
/// After a signal, a run waits no longer for an output that nothing reads. The next prints what it could not.
const LONGEST_STOP: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Run {
    /// How to get pages [default: stream, or poll with --cache].
    #[arg(long)]
    reads: Option<Mode>,
    /// Read from an HTTP cache instead of the relays.
    #[arg(long, value_name = "URL")]
    cache: Option<String>,
    /// Connect only through this SOCKS5 proxy, from now on. `set --proxy off` undoes it.
    #[arg(long, value_name = "HOST:PORT")]
    proxy: Option<String>,
    /// Seconds between the simulated wake-up pushes of `--reads doze` and `light-doze`.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    wake_every: u64,
    /// Stop once the phone is current. Exits with 3 if it is cut off instead.
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// Get each page as it is published. At the light pace, `agree` decides whether it is read whole.
    #[value(alias = "whole")]
    Stream,
    /// Ask for the whole bucket page by page.
    Poll,
    /// Read only at each wake-up.
    Doze,
    /// Read by subscription. At the whole pace, ask before reading anything.
    Light,
    /// Make light reads at each wake-up, and stay silent in between.
    LightDoze,
}

impl Run {
    pub fn follow(self, dir: &Path, json: bool) -> anyhow::Result<ExitCode> {
        let (reads, cache) = (self.reads(), self.cache);
        let mut phone = Phone::open(dir)?;
        let agreed = phone.status().pace;
        if let (Some(Mode::Poll), Some(Choice::LightReads | Choice::EncryptedReads))
        | (
            Some(Mode::Light | Mode::LightDoze),
            Some(Choice::WholeReads | Choice::EncryptedReads),
        ) = (self.reads, agreed.now.choice)
        {
            eprintln!("At the light pace, --reads says only when to read.");
            pace::agreed(&agreed)
                .iter()
                .for_each(|it| eprintln!("{it}"));
        }
        // Storing it again would fail on a full disk.
        if self.proxy.is_some() && self.proxy != phone.preferences().proxy {
            phone.set_preferences(|preferences| preferences.proxy = self.proxy)?;
        }
        // So short a run would end before it had posted. A full disk must not stop it from reading.
        if self.once {
            _ = phone.post();
        }
        lantern_process::run_as_service();
        let control = Control::default();
        stop_at_a_signal(control.clone())?;
        let (mut outcome, mut printer) = (Ok(ExitCode::SUCCESS), show::Events::new(json));
        let mut warned = json;
        phone.run(&Options { reads, cache }, &control, |event| {
            let is_verdict = matches!(event, Event::Current | Event::CutOff);
            // First, since what follows takes longer if an alert waits.
            if is_verdict && self.once {
                control.stop();
            }
            printer.review_waiting(&event, || {
                Phone::open(dir).map_or(true, |it| it.status().overflowed)
            });
            let mut printed = printer.print(&mut io::stdout(), &event);
            // Only now does a lack of notices mean anything.
            if is_verdict && !std::mem::replace(&mut warned, true) {
                let status = Phone::open(dir)
                    .map(|phone| phone.status())
                    .map_err(io::Error::other);
                printed = printed.and_then(|()| printer.warn(&mut io::stdout(), &status?));
            }
            if self.once && matches!(event, Event::CutOff) {
                outcome = Ok(NOT_CURRENT.into());
            }
            if let Err(error) = printed {
                if matches!(event, Event::Shown(_) | Event::Silent(_)) {
                    control.could_not_announce();
                }
                // Relays see a run end, so nothing may end it that an alert can bring about. An alert
                // can fill a log.
                if matches!(event, Event::Page(_)) && error.kind() == io::ErrorKind::BrokenPipe {
                    control.stop();
                }
                outcome = Err(error);
            }
        })?;
        Ok(outcome?)
    }

    fn reads(&self) -> Reads {
        let every = Duration::from_secs(self.wake_every);
        match self.reads {
            None if self.cache.is_some() => Reads::Poll,
            None | Some(Mode::Stream) => Reads::Stream,
            Some(Mode::Poll) => Reads::Poll,
            Some(Mode::Doze) => Reads::Doze { every },
            Some(Mode::Light) => Reads::Light(Light::default()),
            Some(Mode::LightDoze) => Reads::Light(Light::dozing(every)),
        }
    }
}

/// A run that is stopped stores its cursor, so the next has nothing to read again.
fn stop_at_a_signal(control: Control) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || {
        for signal in &mut signals {
            let exit = move || std::process::exit(128 + signal);
            if control.is_stopped() {
                exit();
            }
            control.stop();
            thread::spawn(move || {
                thread::sleep(LONGEST_STOP);
                exit()
            });
        }
    });
    Ok(())
}
