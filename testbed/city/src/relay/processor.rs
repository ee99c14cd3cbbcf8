//! A relay's processor time for serving, in one tick.
//!
//! One thread writes to feeds. Handshakes and answers have threads of their own, at a lower priority.

use crate::world::TICK_MS;

/// What a real relay spends. The first two are from journal/serving.md, and the last is a guess.
pub const WRITE_US: f64 = 17.0;
pub const ANSWER_US: f64 = 30.0;
pub const HANDSHAKE_US: f64 = 250.0;
/// Enough for the one and the others.
pub const CORES: f64 = 1.0 + WORKERS;
const WORKERS: f64 = 2.0;
/// The workers' part when all want more, from Linux's weights for nice values of 5 and 0.
const WORKERS_PART: f64 = 335.0 * WORKERS / (335.0 * WORKERS + 1024.0);

/// What each has left. Work that is begun is finished, and paid for in the next tick.
#[derive(Default)]
pub struct Processor {
    pub writer_us: f64,
    pub workers_us: f64,
}

impl Processor {
    /// `scale` is the size of the city, against the real one. Each may use what the other left last time.
    pub fn begin_tick(&mut self, cores: f64, scale: f64) {
        let core_us = scale * 1e3 * TICK_MS as f64;
        let (workers_us, writer_us) = (
            WORKERS_PART * cores * core_us,
            (1.0 - WORKERS_PART) * cores * core_us,
        );
        let renewed =
            |own_us: f64, left_us: f64, (spare_us, others_us): (f64, f64), threads: f64| {
                left_us.min(0.0) + (own_us + spare_us.clamp(0.0, others_us)).min(threads * core_us)
            };
        *self = Self {
            writer_us: renewed(
                writer_us,
                self.writer_us,
                (self.workers_us, workers_us),
                1.0,
            ),
            workers_us: renewed(
                workers_us,
                self.workers_us,
                (self.writer_us, writer_us),
                WORKERS,
            ),
        };
    }
}
