//! Alerts in record format 3, as the last packer wrote them for one member. Nothing can write more.

use lantern_notification::{AlertId, RATCHET_MS};
use serde::Deserialize;

/// The seed of the device's key and of the member's, and their shared secret.
pub const SEED: [u8; 32] = [5; 32];

#[derive(Deserialize)]
pub struct Recorded {
    pub day: u64,
    /// The recipients before her and after.
    pub others: [usize; 2],
    pub id: AlertId,
    pub text: String,
    /// In hexadecimal. Tails come before their head.
    columns: Vec<String>,
}

impl Recorded {
    pub fn columns(&self) -> impl ExactSizeIterator<Item = Vec<u8>> {
        let byte = |text: &str, at| u8::from_str_radix(&text[at..at + 2], 16).unwrap();
        (self.columns.iter())
            .map(move |it| (0..it.len()).step_by(2).map(|at| byte(it, at)).collect())
    }
}

pub fn alerts(
    time_ms: u64,
    others: [usize; 2],
    text_bytes: usize,
) -> impl Iterator<Item = Recorded> {
    let all: Vec<Recorded> = serde_json::from_str(include_str!("recorded.json")).unwrap();
    let wanted = (time_ms / RATCHET_MS, others, text_bytes);
    all.into_iter()
        .filter(move |it| (it.day, it.others, it.text.len()) == wanted)
}
