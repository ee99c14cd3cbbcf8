//! Who is pushed when. It has no clock or network of its own: a time is a span since the start.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

/// In periods. A fixed phase would be her fingerprint. The last twentieth is for a push that is late.
const INTERVAL: Range<f64> = 0.5..0.95;
/// In periods, when many start together: after a restart, or a `Retry-After`.
const SPREAD: Range<f64> = 0.0..0.5;
/// One answer, to a path that a stranger chose, must not silence everyone for long.
const LONGEST_SERVICE_WAIT: Duration = Duration::from_secs(300);
/// Longer than a weekend, since a service may refuse pushes to a device that is off.
const LONGEST_FAILING: Duration = Duration::from_secs(7 * 86_400);

pub type Endpoint = Arc<str>;

#[derive(Clone, Copy, PartialEq)]
pub struct Subscription {
    /// Its place in the administrator's list.
    pub service: usize,
    pub period_s: u32,
    pub network: u16,
}

/// What a push service's answer means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Taken,
    Failed,
    Ended,
    /// For this subscription alone, or a stranger could silence everyone by overusing her own.
    Wait(Duration),
    /// For this subscription, and briefly for all of its service.
    ServiceWait(Duration),
}

#[derive(Debug, PartialEq)]
pub enum Full {
    Network,
    Host,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Limits {
    /// The most subscriptions from one IPv4 address, or one /48 of IPv6.
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    pub most_per_network: usize,
    /// The most subscriptions in all.
    #[arg(long, value_name = "COUNT", default_value_t = 250_000)]
    pub most_subscriptions: usize,
}

pub struct Push {
    pub endpoint: Endpoint,
    pub period_s: u32,
    pub due: Duration,
    started: Duration,
}

struct Entry {
    subscription: Subscription,
    /// None while a push is under way.
    due: Option<Duration>,
    held_until: Duration,
    /// When the last push failed, unless it was taken.
    failed_at: Option<Duration>,
    /// Only time in which its service took other pushes counts, so an outage or a wrong clock ends none.
    failing_for: Duration,
}

#[derive(Clone, Default)]
struct Queue {
    waiting: BTreeSet<(Duration, Endpoint)>,
    held_until: Duration,
    taken_at: Duration,
}

pub struct Schedule {
    entries: HashMap<Endpoint, Entry>,
    queues: Vec<Queue>,
    per_network: Vec<usize>,
    limits: Limits,
    rng: StdRng,
}

impl Schedule {
    pub fn new(services: usize, limits: Limits, rng: StdRng) -> Self {
        Self {
            entries: HashMap::new(),
            queues: vec![Queue::default(); services],
            per_network: vec![0; 1 << u16::BITS],
            limits,
            rng,
        }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, endpoint: &str) -> Option<Subscription> {
        self.entries.get(endpoint).map(|it| it.subscription)
    }

    /// What to store for a request. A repeat changes only the period, and needs no room.
    pub fn admit(&self, endpoint: &str, asked: Subscription) -> Result<Subscription, Full> {
        if let Some(Subscription { network, .. }) = self.get(endpoint) {
            Ok(Subscription { network, ..asked })
        } else if self.per_network[usize::from(asked.network)] >= self.limits.most_per_network {
            Err(Full::Network)
        } else if self.count() >= self.limits.most_subscriptions {
            Err(Full::Host)
        } else {
            Ok(asked)
        }
    }

    /// Takes what [`Self::admit`] gave. Repeating it neither puts a push off nor ends a wait.
    pub fn subscribe(&mut self, endpoint: &Endpoint, subscription: Subscription, now: Duration) {
        let drawn = now + self.draw(subscription, INTERVAL);
        let Some(entry) = self.entries.get_mut(endpoint) else {
            return self.insert(endpoint, subscription, drawn);
        };
        let is_shorter = subscription.period_s < entry.subscription.period_s;
        entry.subscription.period_s = subscription.period_s;
        if is_shorter && entry.due.is_some_and(|due| drawn < due) {
            self.plan(endpoint, drawn);
        }
    }

    /// For one that was stored before the start.
    pub fn restore(&mut self, endpoint: &Endpoint, subscription: Subscription) {
        let due = self.draw(subscription, SPREAD);
        self.insert(endpoint, subscription, due);
    }

    pub fn remove(&mut self, endpoint: &str) {
        if let Some((endpoint, entry)) = self.entries.remove_entry(endpoint) {
            self.per_network[usize::from(entry.subscription.network)] -= 1;
            if let Some(due) = entry.due {
                let queue = &mut self.queues[entry.subscription.service];
                queue.waiting.remove(&(due, endpoint));
            }
        }
    }

    /// A push that is due. Its subscription gets no other until it is [settled](Self::settle).
    pub fn take(&mut self, service: usize, now: Duration) -> Option<Push> {
        loop {
            let queue = &mut self.queues[service];
            queue.waiting.first().filter(|it| it.0 <= now)?;
            let (due, endpoint) = queue.waiting.pop_first()?;
            let entry = self.entries.get_mut(&endpoint)?;
            entry.due = None;
            let subscription = entry.subscription;
            let held_until = entry.held_until.max(queue.held_until);
            if held_until <= now {
                return Some(Push {
                    endpoint,
                    period_s: subscription.period_s,
                    due,
                    started: now,
                });
            }
            let due = held_until + self.draw(subscription, SPREAD);
            self.plan(&endpoint, due);
        }
    }

    /// Says whether the subscription has ended.
    pub fn settle(&mut self, push: &Push, outcome: Outcome, now: Duration) -> bool {
        let Some(entry) = self.entries.get_mut(&push.endpoint) else {
            return false;
        };
        let subscription = entry.subscription;
        let queue = &mut self.queues[subscription.service];
        if outcome == Outcome::Taken {
            (queue.taken_at, entry.failed_at, entry.failing_for) = (now, None, Duration::ZERO);
        } else if let Some(earlier) = entry.failed_at.replace(now)
            && queue.taken_at > earlier
        {
            entry.failing_for += now.saturating_sub(earlier);
        }
        if outcome == Outcome::Ended || entry.failing_for >= LONGEST_FAILING {
            self.remove(&push.endpoint);
            return true;
        }
        if let Outcome::Wait(wait) | Outcome::ServiceWait(wait) = outcome {
            entry.held_until = now + wait;
        }
        if let Outcome::ServiceWait(wait) = outcome {
            queue.held_until = queue.held_until.max(now + wait.min(LONGEST_SERVICE_WAIT));
        }
        let due = push.started + self.draw(subscription, INTERVAL);
        self.plan(&push.endpoint, due);
        false
    }

    fn insert(&mut self, endpoint: &Endpoint, subscription: Subscription, due: Duration) {
        self.per_network[usize::from(subscription.network)] += 1;
        let entry = Entry {
            subscription,
            due: None,
            held_until: Duration::ZERO,
            failed_at: None,
            failing_for: Duration::ZERO,
        };
        self.entries.insert(endpoint.clone(), entry);
        self.plan(endpoint, due);
    }

    fn plan(&mut self, endpoint: &Endpoint, due: Duration) {
        if let Some(entry) = self.entries.get_mut(endpoint) {
            let waiting = &mut self.queues[entry.subscription.service].waiting;
            if let Some(earlier) = entry.due.replace(due) {
                waiting.remove(&(earlier, endpoint.clone()));
            }
            waiting.insert((due, endpoint.clone()));
        }
    }

    fn draw(&mut self, subscription: Subscription, periods: Range<f64>) -> Duration {
        Duration::from_secs(subscription.period_s.into()).mul_f64(self.rng.random_range(periods))
    }
}
