//! What a process uses while the workload plays, set-up left out.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::restarts::Restart;
use lantern_cluster::Usage;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub wall_ms: u64,
    pub cpu_ms: u64,
    /// The largest sample.
    pub peak_memory_bytes: u64,
    pub written_bytes: u64,
    /// For a relay that ran throughout.
    pub bytes_per_s: Option<Sending>,
    /// A relay's last.
    pub restart: Option<Restart>,
}

/// What a relay sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sending {
    /// With packets' headers.
    pub all: f64,
    /// On links to agents and other relays.
    pub mesh: f64,
    /// To other replicas for subscriptions, which do not use the mesh.
    pub to_fronts: f64,
}

pub struct Meter {
    started: Instant,
    before: Usage,
    pub load: Load,
}

/// A relay's counts of the bytes that it has sent, at one moment.
#[derive(Clone, Copy)]
pub struct SentCount(Instant, Sending);

impl SentCount {
    /// `None` if the admin listener at this address does not answer at once.
    pub fn read(admin: SocketAddr) -> Option<Self> {
        let request = crate::http::plain_client().get(format!("http://{admin}/metrics"));
        let request = (request.config()).timeout_global(Some(Duration::from_millis(500)));
        let metrics = request
            .build()
            .call()
            .ok()?
            .into_body()
            .read_to_string()
            .ok()?;
        let total = |name: &str| {
            let name = format!("lantern_{name}_sent_bytes_total ");
            let bytes = metrics.lines().find_map(|line| line.strip_prefix(&name));
            bytes?.parse().ok()
        };
        let sent = Sending {
            all: total("uplink")?,
            mesh: total("mesh")?,
            to_fronts: total("partner").unwrap_or_default(),
        };
        Some(Self(Instant::now(), sent))
    }

    pub fn per_s_since(self, earlier: Self) -> Sending {
        let (Self(now, sent), Self(then, before)) = (self, earlier);
        let seconds = (now - then).as_secs_f64();
        Sending {
            all: (sent.all - before.all) / seconds,
            mesh: (sent.mesh - before.mesh) / seconds,
            to_fronts: (sent.to_fronts - before.to_fronts) / seconds,
        }
    }
}

impl Load {
    pub fn written_bytes_per_s(&self) -> f64 {
        self.written_bytes as f64 * 1000.0 / self.wall_ms.max(1) as f64
    }

    pub fn cores(&self) -> f64 {
        self.cpu_ms as f64 / self.wall_ms.max(1) as f64
    }
}

impl Meter {
    pub fn start(usage: Usage) -> Self {
        Self {
            started: Instant::now(),
            before: usage,
            load: Load::default(),
        }
    }

    pub fn sample(&mut self, usage: Usage) {
        let load = &mut self.load;
        load.wall_ms = self.started.elapsed().as_millis() as u64;
        load.cpu_ms = (load.cpu_ms).max(usage.cpu_ms.saturating_sub(self.before.cpu_ms));
        let written = usage
            .written_bytes
            .saturating_sub(self.before.written_bytes);
        load.written_bytes = load.written_bytes.max(written);
        load.peak_memory_bytes = load.peak_memory_bytes.max(usage.memory_bytes);
    }
}
