//! What a process uses while the workload plays, set-up left out.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use lantern_cluster::Usage;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub wall_ms: u64,
    pub cpu_ms: u64,
    /// The largest sample.
    pub peak_memory_bytes: u64,
    /// For a relay that ran throughout: what it sent to agents and other relays.
    pub mesh_mbit_per_s: Option<f64>,
}

pub struct Meter {
    started: Instant,
    cpu_before_ms: u64,
    pub load: Load,
}

/// A relay's count of the bytes that it sent on mesh links, at one moment.
#[derive(Clone, Copy)]
pub struct MeshCount(Instant, f64);

impl MeshCount {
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
        let mut lines = metrics.lines();
        let bytes = lines.find_map(|line| line.strip_prefix("lantern_mesh_sent_bytes_total "))?;
        Some(Self(Instant::now(), bytes.parse().ok()?))
    }

    pub fn mbit_per_s_since(self, earlier: Self) -> f64 {
        (self.1 - earlier.1) * 8e-6 / (self.0 - earlier.0).as_secs_f64()
    }
}

impl Load {
    pub fn cores(&self) -> f64 {
        self.cpu_ms as f64 / self.wall_ms.max(1) as f64
    }
}

impl Meter {
    pub fn start(usage: Usage) -> Self {
        Self {
            started: Instant::now(),
            cpu_before_ms: usage.cpu_ms,
            load: Load::default(),
        }
    }

    pub fn sample(&mut self, usage: Usage) {
        let load = &mut self.load;
        load.wall_ms = self.started.elapsed().as_millis() as u64;
        load.cpu_ms = (load.cpu_ms).max(usage.cpu_ms.saturating_sub(self.cpu_before_ms));
        load.peak_memory_bytes = load.peak_memory_bytes.max(usage.memory_bytes);
    }
}
