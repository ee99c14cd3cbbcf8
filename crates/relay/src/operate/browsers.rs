//! Whether browsers can reach the relay, and use its certificate. A status is public, so it names no file.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lantern_link::WebCertificate;
use lantern_protocol::RelayId;
use lantern_protocol::clock::now_ms;
use parking_lot::Mutex;
use x509_parser::parse_x509_certificate;

use crate::versions::Versions;
use crate::visit;

/// Between visits while all is well. A new address, or one that failed, is visited at the next step.
const VISIT_GAP: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_secs(1);

const UNREAD: &str = "cannot use the files of `--web-certificate` and `--web-key`; see that they match, \
    and that the relay's user may read them";
const NONE: &str = "browsers cannot connect, since there is no certificate for them";
const EXPIRED: &str = "browsers cannot connect, since their certificate has expired; renew it";

pub(super) fn problems(web: &WebCertificate, now_ms: u64) -> impl Iterator<Item = String> {
    let (shown, is_unread) = web.review();
    let has_expired = |der: &[u8]| {
        parse_x509_certificate(der)
            .is_ok_and(|(_, it)| it.validity().not_after.timestamp() < (now_ms / 1000) as i64)
    };
    let refused = shown.map_or(Some(NONE), |it| has_expired(&it).then_some(EXPIRED));
    (refused.into_iter().chain(is_unread.then_some(UNREAD))).map(Into::into)
}

/// What is wrong at the web address just now.
pub(crate) fn visit_now(me: RelayId, url: &str, via: Option<&str>) -> Option<String> {
    let error = visit::relay(me, url, via, None).err()?;
    Some(format!(
        "browsers are turned away at {url:?} ({error:#}); see that the relay has its \
         `--web-certificate`, or that nginx runs, with a valid certificate and the limits of relay.conf"
    ))
}

/// The relay's own visits to its web address, on a thread that ends when this is dropped.
pub(crate) struct Visits(Arc<Mutex<Option<String>>>);

impl Visits {
    pub fn start(me: RelayId, versions: Versions, via: Option<String>) -> std::io::Result<Self> {
        let problem = Arc::new(Mutex::new(None));
        let shared = Arc::downgrade(&problem);
        let keep_visiting = move || {
            let mut passed: Option<(String, Instant)> = None;
            while let Some(problem) = shared.upgrade() {
                let directories = versions.get();
                let entry = directories.at_time(now_ms()).relay(me);
                let url = entry.and_then(|it| it.web_address.as_ref());
                passed.take_if(|(was, at)| Some(&*was) != url || at.elapsed() >= VISIT_GAP);
                if passed.is_none() {
                    let found = url.and_then(|it| visit_now(me, it, via.as_deref()));
                    passed =
                        (url.filter(|_| found.is_none())).map(|it| (it.clone(), Instant::now()));
                    *problem.lock() = found;
                }
                std::thread::sleep(STEP);
            }
        };
        (std::thread::Builder::new().name("visits".into())).spawn(keep_visiting)?;
        Ok(Self(problem))
    }

    pub fn problem(&self) -> Option<String> {
        self.0.lock().clone()
    }
}
