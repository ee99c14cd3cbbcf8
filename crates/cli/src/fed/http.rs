//! The relays' public ports. Whatever a relay says is made safe to print here.

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use lantern_federation::network::{Connection, Network, Report, Site, Unheard, Visit};
use lantern_phone::Client;
use lantern_protocol::{
    Bucket, CertifiedPage, LastContact, PageNumber, Pass, PublicKey, RelayEntry, SignedDirectory,
    clock,
};
use lantern_relay::visit;

use crate::terminal::plain;

/// A revocation waits this long for a relay that is silent.
const TIMEOUT: Duration = Duration::from_secs(4);

/// A relay answers once the version is on its disk. Only those that have just been heard are sent one, all at once.
const STORING_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Http;

struct Relay {
    asking: Client,
    storing: Client,
}

impl Network for Http {
    fn now_ms(&self) -> u64 {
        clock::now_ms()
    }

    fn at_once(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        std::thread::scope(|scope| {
            (0..count).for_each(|index| _ = scope.spawn(move || job(index)))
        });
    }

    fn visit(&self, url: &str, site: Site) -> Result<Visit, Unheard> {
        let outcome = match site {
            Site::Relay(id, app) => visit::relay(id, url, None, app).map(|it| (it, None)),
            Site::App(all) => visit::app(url, all).map(|(it, copied)| (it, Some(copied))),
        };
        let outcome = outcome.map(|(expiry, copied)| Visit { expiry, copied });
        outcome.map_err(|error| unheard(format!("{error:#}")))
    }

    fn dial(&self, relay: &RelayEntry) -> Box<dyn Connection + '_> {
        Box::new(Relay {
            asking: Client::new(relay, TIMEOUT),
            storing: Client::new(relay, STORING_TIMEOUT),
        })
    }
}

impl Relay {
    fn json<T: serde::de::DeserializeOwned>(&mut self, path: &str) -> Result<T, Unheard> {
        let body = self.asking.get(path).map_err(unheard)?;
        let malformed = |error| unheard(format!("its status is malformed: {error}"));
        serde_json::from_slice(&body).map_err(malformed)
    }
}

impl Connection for Relay {
    fn report(&mut self) -> Result<Report, Unheard> {
        let mut report: Report = self.json("/v1/status")?;
        for text in report.problems.iter_mut().chain([&mut report.release]) {
            *text = plain(text);
        }
        Ok(report)
    }

    fn organizers(&mut self, pass: &Pass) -> Result<Vec<(PublicKey, LastContact)>, Unheard> {
        self.json(&format!("/v1/organizers/{pass}"))
    }

    fn directory(&mut self, version: Option<u32>) -> Result<SignedDirectory, Unheard> {
        let version = version.map_or(String::new(), |version| format!("/{version}"));
        let file = self.asking.get(&format!("/v1/directory{version}"));
        SignedDirectory::parse(file.map_err(unheard)?).map_err(unheard)
    }

    fn publish(&mut self, directory: &SignedDirectory) -> Result<(), Unheard> {
        let taken = self.storing.post("/v1/directory", directory.bytes());
        taken.map(drop).map_err(unheard)
    }

    fn held(&mut self, bucket: Bucket) -> Result<Range<u64>, Unheard> {
        let head = self.asking.head(bucket).map_err(unheard)?;
        Ok(head.first..head.next)
    }

    fn page(&mut self, bucket: Bucket, number: PageNumber) -> Option<CertifiedPage> {
        self.asking.pages(bucket, number, 1).ok()?.pop()
    }
}

fn unheard(error: impl Display) -> Unheard {
    Unheard(plain(&error.to_string()))
}
