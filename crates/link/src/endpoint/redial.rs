//! Keeping a link up: directly if possible, and otherwise by a detour.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use lantern_protocol::PublicKey;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::dialler::Dialler;
use super::link::{Link, Sender};
use super::links::Endpoint;

const FIRST_RETRY: Duration = Duration::from_millis(100);
/// So that a relay that restarts is linked again within a second.
const SLOWEST_RETRY: Duration = Duration::from_millis(800);
/// What the direct path gets before a detour is tried.
const HEAD_START: Duration = Duration::from_millis(250);
/// Each go-between that fails adds this to the pause before the next, since the relay is probably down.
const ASKING_STEP: Duration = Duration::from_millis(50);
const SLOWEST_ASKING: Duration = Duration::from_secs(3);
/// How often the direct path is tried while a detour works.
const RETURN_PERIOD: Duration = Duration::from_secs(5);
/// A go-between could delay offers by just too much, and never be found out. So they take turns.
const DETOUR_TURN: Duration = Duration::from_secs(60);

struct Target<'a> {
    dialler: &'a Dialler,
    address: &'a str,
    key: PublicKey,
}

impl Dialler {
    /// Gives `carry` a link, and a new one whenever that ends. If a better one is made first, `carry`'s future
    /// is dropped for it. `hurry` cuts a pause between attempts short, for a caller that knows the peer to be back.
    pub async fn keep_linked<F: Future<Output = io::Error>>(
        &self,
        address: &str,
        server: PublicKey,
        hurry: &Notify,
        mut carry: impl FnMut(Link) -> F,
    ) -> Infallible {
        let target = Target {
            dialler: self,
            address,
            key: server,
        };
        let (mut retry, mut began) = (FIRST_RETRY, Instant::now());
        loop {
            let direct = async {
                loop {
                    began = Instant::now();
                    match target.direct().await {
                        Some(link) => return link,
                        None => retry = pause(retry, began, hurry).await,
                    }
                }
            };
            let detour = async {
                sleep(HEAD_START).await;
                target.detour(None, || true).await
            };
            let mut link = tokio::select! {
                biased;
                link = direct => link,
                Some(link) = detour => link,
            };
            let cause = loop {
                let better = target.better(link.sender.clone(), link.go_between);
                link = tokio::select! {
                    biased;
                    cause = carry(link) => break cause,
                    link = better => link,
                };
            };
            tracing::debug!(address, %cause, "a link ended");
            retry = pause(retry, began, hurry).await;
        }
    }
}

/// After an attempt that `began` then. Returns the next `retry`.
async fn pause(retry: Duration, began: Instant, hurry: &Notify) -> Duration {
    let retry = match began.elapsed() > SLOWEST_RETRY {
        true => FIRST_RETRY,
        false => SLOWEST_RETRY.min(2 * retry),
    };
    let pause = retry.mul_f64(rand::random_range(0.5..1.0));
    timeout(pause, hurry.notified()).await.ok();
    sleep(FIRST_RETRY.saturating_sub(began.elapsed())).await;
    retry
}

/// Handshakes are boxed, or each link would keep room for several.
impl Target<'_> {
    async fn direct(&self) -> Option<Link> {
        let made = Box::pin(self.dialler.connect(self.address, self.key)).await;
        let note = |cause: &_| tracing::debug!(address = self.address, %cause, "no link");
        let mut link = made.inspect_err(note).ok()?;
        self.dialler.routes.add(&mut link);
        Some(link)
    }

    /// Asks one go-between after another, but not `present`, for as long as a detour `is_needed`.
    async fn detour(
        &self,
        present: Option<PublicKey>,
        is_needed: impl Fn() -> bool,
    ) -> Option<Link> {
        let Dialler { me, routes, .. } = self.dialler;
        let mut last = present.unwrap_or_else(|| PublicKey(rand::random()));
        let mut pause = Duration::ZERO;
        while is_needed() {
            let next = routes.next_go_between(&self.key, &last);
            last = next.unwrap_or(last);
            if next.is_some()
                && next != present
                && let Some(stream) = routes.reach(&last, self.key).await
                && is_needed()
            {
                let endpoint = Endpoint::without_udp(me);
                let handshake = Link::dial(&endpoint, (me, self.key), stream, None);
                if let Ok(mut link) = Box::pin(handshake).await {
                    link.go_between = next;
                    return Some(link);
                }
            }
            pause = SLOWEST_ASKING.min(pause + ASKING_STEP);
            sleep(pause).await;
        }
        None
    }

    /// A link to take the place of `link`.
    async fn better(&self, link: Sender, go_between: Option<PublicKey>) -> Link {
        let rescue = async {
            loop {
                link.doubted().await;
                let detour = self.detour(go_between, || link.is_doubtful());
                if let Some(link) = detour.await {
                    return link;
                }
            }
        };
        if go_between.is_none() {
            return rescue.await;
        }
        let next_turn = async {
            match timeout(DETOUR_TURN, rescue).await {
                Ok(link) => Some(link),
                Err(_) => self.detour(go_between, || true).await,
            }
        };
        let direct = async {
            loop {
                sleep(RETURN_PERIOD).await;
                if let Some(link) = self.direct().await {
                    return link;
                }
            }
        };
        tokio::select! {
            biased;
            link = direct => link,
            Some(link) = next_turn => link,
        }
    }
}
