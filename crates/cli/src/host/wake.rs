//! Wake-ups: the routes by which the app subscribes, and the tasks that push. See docs/app.md.

use std::mem::take;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use clap::value_parser;
use lantern_process::door::Caller;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use url::Url;

use super::push::{self, Service, Signer};
use super::schedule::{Endpoint, Full, Limits, Outcome, Push, Schedule, Subscription};
use super::store::Store;

/// For each service, so that a slow one holds up no other. At 100 ms a push, that is 5,000 a second.
const MOST_UNDER_WAY: usize = 512;
const TICK: Duration = Duration::from_millis(10);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_secs(60);
const MAX_BODY_BYTES: usize = 4096;

#[derive(clap::Args)]
#[group(id = "wake")]
pub struct Args {
    /// A push service to which wake-ups may go, such as https://push.example.org. Repeat it for each.
    /// With none, the app offers no wake-ups.
    #[arg(long, value_name = "URL", requires = "contact", value_parser = push::parse_service)]
    push_service: Vec<Url>,
    /// How a push service can reach you: a mailto: or https:// address.
    #[arg(long, value_name = "URL", value_parser = parse_contact)]
    contact: Option<String>,
    /// The periods that members may choose from.
    #[arg(long, value_name = "SECONDS", value_delimiter = ',', default_value = "60,300,900", value_parser = value_parser!(u32).range(1..=86_400))]
    periods: Vec<u32>,
    /// The address of your proxy, which must put each visitor's last in X-Forwarded-For.
    /// From any other address, that header is ignored.
    #[arg(long, value_name = "IP")]
    proxy: Vec<IpAddr>,
    #[command(flatten)]
    limits: Limits,
}

fn parse_contact(text: &str) -> Result<String> {
    let is_good = |it: Url| it.scheme() == "https" || it.scheme() == "mailto" && text.contains('@');
    ensure!(
        Url::parse(text).is_ok_and(is_good),
        "write it like mailto:admin@example.org"
    );
    Ok(text.into())
}

struct Wake {
    args: Args,
    services: Vec<Service>,
    network_key: hmac::Key,
    started: Instant,
    /// Locked before `schedule`, and held until that agrees with it. Pushes never wait for it.
    store: Mutex<Store>,
    schedule: Mutex<Schedule>,
    /// Gone from the schedule, but not yet from the store.
    ended: Mutex<Vec<Endpoint>>,
    tallies: Vec<Mutex<Tally>>,
}

/// One service's pushes since the last report. It names no endpoint.
#[derive(Default)]
struct Tally {
    taken: u64,
    ended: u64,
    failed: u64,
    most_late: Duration,
    last_failure: Option<String>,
}

/// Starts pushing to the stored subscriptions, and gives the routes for new ones.
pub fn start(args: Args, dir: &Path) -> Result<Router> {
    if args.push_service.is_empty() {
        return Ok(Router::new());
    }
    let path = dir.join("wake.sqlite");
    let failed = || format!("cannot use {}", path.display());
    let store = Store::open(&path).with_context(failed)?;
    let key = store.key(Signer::new_key).with_context(failed)?;
    let signer = Signer::new(&key, args.contact.clone().unwrap_or_default());
    let signer = Arc::new(signer.with_context(failed)?);
    let tls = lantern_relay::visit::web_connector();
    let service = |url: &Url| Service::new(url.clone(), signer.clone(), tls.clone());
    let services = Vec::from_iter(args.push_service.iter().map(service));
    let schedule = restore(&store, &services, args.limits).with_context(failed)?;

    let offer = json!({"key": signer.public_key(), "periods_s": args.periods});
    let offer = async move || ([("cache-control", "no-store")], Json(offer));
    let wake = Arc::new(Wake {
        args,
        tallies: services.iter().map(|_| Mutex::default()).collect(),
        services,
        network_key: hmac::Key::new(hmac::HMAC_SHA256, &key),
        started: Instant::now(),
        store: Mutex::new(store),
        schedule: Mutex::new(schedule),
        ended: Mutex::default(),
    });
    for service in 0..wake.services.len() {
        tokio::spawn(wake.clone().keep_pushing(service));
    }
    for (pause, job) in [
        (SWEEP_EVERY, Wake::sweep as fn(&Wake)),
        (REPORT_EVERY, Wake::report),
    ] {
        let wake = wake.clone();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                job(&wake);
            }
        });
    }
    Ok(Router::new()
        .route("/wake", get(offer))
        .route("/wake/subscribe", post(subscribe))
        .route("/wake/unsubscribe", post(unsubscribe))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(wake))
}

/// Those of a service that is no longer listed stay in the store, so a slip in the list loses none.
fn restore(store: &Store, services: &[Service], limits: Limits) -> Result<Schedule> {
    let mut schedule = Schedule::new(services.len(), limits, rand::make_rng());
    let mut unlisted = 0;
    store.each(|endpoint, period_s, network| {
        let Some(service) = service_of(services, &endpoint) else {
            return unlisted += 1;
        };
        let subscription = Subscription {
            service,
            period_s,
            network,
        };
        schedule.restore(&endpoint.into(), subscription);
    })?;
    tracing::info!(
        subscriptions = schedule.count(),
        unlisted,
        "sending wake-ups"
    );
    Ok(schedule)
}

/// The last entry of an `X-Forwarded-For`. Some proxies write a port too.
pub(super) fn last_forwarded(line: &str) -> Option<IpAddr> {
    let last = line.rsplit(',').next()?.trim();
    let with_port = last.parse().map(|it: SocketAddr| it.ip());
    (with_port.or_else(|_| last.trim_matches(['[', ']']).parse())).ok()
}

fn service_of(services: &[Service], endpoint: &str) -> Option<usize> {
    (services.iter()).position(|it| it.path_of(endpoint).is_some())
}

impl Wake {
    async fn keep_pushing(self: Arc<Self>, service: usize) {
        let places = Arc::new(Semaphore::new(MOST_UNDER_WAY));
        while let Ok(place) = places.clone().acquire_owned().await {
            let due = self.schedule.lock().take(service, self.started.elapsed());
            let Some(push) = due else {
                sleep(TICK).await;
                continue;
            };
            let wake = self.clone();
            tokio::spawn(async move {
                wake.send(service, push).await;
                drop(place);
            });
        }
    }

    async fn send(&self, service: usize, push: Push) {
        let late = self.started.elapsed().saturating_sub(push.due);
        let answer = (self.services[service].push(&push.endpoint, push.period_s)).await;
        let outcome = (answer.as_ref()).map(|it| push::outcome(it, SystemTime::now()));
        let outcome = outcome.unwrap_or(Outcome::Failed);
        let has_ended = (self.schedule.lock()).settle(&push, outcome, self.started.elapsed());

        let mut tally = self.tallies[service].lock();
        tally.most_late = tally.most_late.max(late);
        if has_ended {
            tally.ended += 1;
            self.ended.lock().push(push.endpoint);
        } else if outcome == Outcome::Taken {
            tally.taken += 1;
        } else {
            tally.failed += 1;
            tally.last_failure = Some(match answer {
                Ok(answer) => answer.status().to_string(),
                Err(error) => format!("{error:#}"),
            });
        }
    }

    /// Deletes the ended ones together. One that a failure leaves behind ends again after a restart.
    fn sweep(&self) {
        let mut store = self.store.lock();
        let mut ended = take(&mut *self.ended.lock());
        ended.retain(|it| self.schedule.lock().get(it).is_none());
        if let Err(error) = store.delete(&ended) {
            tracing::warn!("cannot delete subscriptions that have ended: {error:#}");
        }
    }

    fn report(&self) {
        let subscriptions = self.schedule.lock().count();
        for (service, tally) in self.services.iter().zip(&self.tallies) {
            let it = take(&mut *tally.lock());
            if it.taken + it.ended + it.failed > 0 {
                tracing::info!(
                    service = service.origin,
                    taken = it.taken,
                    ended = it.ended,
                    failed = it.failed,
                    last_failure = it.last_failure,
                    most_late_ms = it.most_late.as_millis(),
                    subscriptions,
                    "a minute's pushes"
                );
            }
        }
    }

    /// A keyed hash of her network, so short that the store is no list of the members' addresses.
    fn network(&self, peer: IpAddr, headers: &HeaderMap) -> Result<u16> {
        let is_proxy = |it: &IpAddr| it.to_canonical() == peer.to_canonical();
        let forwarded = || -> Option<IpAddr> {
            let line = headers.get_all("x-forwarded-for").iter().next_back()?;
            last_forwarded(line.to_str().ok()?)
        };
        let visitor = match self.args.proxy.iter().any(is_proxy) {
            true => forwarded().context("the proxy put no address in X-Forwarded-For")?,
            false => peer,
        };
        let hash = match visitor.to_canonical() {
            IpAddr::V4(address) => hmac::sign(&self.network_key, &address.octets()),
            IpAddr::V6(address) => hmac::sign(&self.network_key, &address.octets()[..6]),
        };
        Ok(u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]]))
    }

    fn add(&self, endpoint: &Endpoint, asked: Subscription) -> Answer {
        let store = self.store.lock();
        let admitted = self.schedule.lock().admit(endpoint, asked);
        let admitted = admitted.map_err(|full| match full {
            Full::Network => refusal(
                StatusCode::TOO_MANY_REQUESTS,
                "too many subscriptions from this network",
            ),
            Full::Host => refusal(
                StatusCode::SERVICE_UNAVAILABLE,
                "this host takes no more subscriptions",
            ),
        })?;
        if self.schedule.lock().get(endpoint) != Some(admitted) {
            store.put(endpoint, admitted).map_err(unsaved)?;
            (self.schedule.lock()).subscribe(endpoint, admitted, self.started.elapsed());
        }
        Ok(StatusCode::NO_CONTENT)
    }

    fn remove(&self, endpoint: Endpoint) -> Answer {
        let mut store = self.store.lock();
        (store.delete(std::slice::from_ref(&endpoint))).map_err(unsaved)?;
        self.schedule.lock().remove(&endpoint);
        Ok(StatusCode::NO_CONTENT)
    }
}

type Refusal = (StatusCode, String);
type Answer = Result<StatusCode, Refusal>;

#[derive(Deserialize)]
struct Subscribe {
    endpoint: String,
    period_s: u32,
}

#[derive(Deserialize)]
struct Unsubscribe {
    endpoint: String,
}

/// `Json` insists on its content type, so another site cannot subscribe through its visitors' browsers.
async fn subscribe(
    State(wake): State<Arc<Wake>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Result<Json<Subscribe>, JsonRejection>,
) -> Answer {
    let Json(Subscribe { endpoint, period_s }) = body.map_err(|it| bad(it.body_text()))?;
    let endpoint = push::parse_endpoint(&endpoint).map_err(bad)?;
    let periods = &wake.args.periods;
    if !periods.contains(&period_s) {
        return Err(bad(format!("period_s must be one of {periods:?}")));
    }
    let unlisted = || refusal(StatusCode::FORBIDDEN, "that push service is not listed");
    let asked = Subscription {
        service: service_of(&wake.services, endpoint.as_str()).ok_or_else(unlisted)?,
        period_s,
        network: wake.network(caller.from.ip(), &headers).map_err(bad)?,
    };
    let added = spawn_blocking(move || wake.add(&endpoint.as_str().into(), asked));
    added.await.map_err(unsaved)?
}

async fn unsubscribe(
    State(wake): State<Arc<Wake>>,
    body: Result<Json<Unsubscribe>, JsonRejection>,
) -> Answer {
    let Json(Unsubscribe { endpoint }) = body.map_err(|it| bad(it.body_text()))?;
    let endpoint = push::parse_endpoint(&endpoint).map_err(bad)?;
    let removed = spawn_blocking(move || wake.remove(endpoint.as_str().into()));
    removed.await.map_err(unsaved)?
}

fn refusal(status: StatusCode, why: impl std::fmt::Display) -> Refusal {
    (status, format!("{why:#}\n"))
}

fn bad(why: impl std::fmt::Display) -> Refusal {
    refusal(StatusCode::BAD_REQUEST, why)
}

fn unsaved(error: impl std::fmt::Display) -> Refusal {
    tracing::warn!("cannot save a change of subscription: {error:#}");
    refusal(StatusCode::SERVICE_UNAVAILABLE, "that could not be saved")
}
