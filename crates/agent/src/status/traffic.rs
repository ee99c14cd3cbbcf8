//! What the links have found wrong, in words for the organizer.

use lantern_protocol::Shard;
use lantern_sending::{Traffic, Trouble};

use super::finding::{Concern, Finding};

pub(crate) fn link_problems(traffic: &Traffic, now_ms: u64) -> Vec<Finding> {
    let (linked, relays) = (traffic.relays_linked, traffic.relays);
    let which = |shards: &[Shard]| name_shards(shards, traffic.shards.len());
    let word = |trouble| match trouble {
        Trouble::SecondCopy => Finding::new(
            Concern::SecondCopy,
            "Another copy of this agent is running with the same key, and each holds up the other's alerts. Stop one. If it is not yours, tell the administrator at once.",
        ),
        Trouble::Clock => Finding::new(
            Concern::Clock,
            "This computer's clock is wrong, so nothing is going out. Set it.",
        ),
        Trouble::NoRelays => Finding::new(
            Concern::NoRelays,
            format!(
                "None of the {relays} relays answers, so nothing is going out. If other sites load on this computer, the relays are down or blocked: tell the administrator. If they have moved while Lantern was off, or since its backup, stop it and run `lantern org join` with the newest `directories`."
            ),
        ),
        Trouble::Starting => Finding::new(
            Concern::Starting,
            "The agent has just started, and is waiting for the relays.",
        ),
        Trouble::Stalled(shards) => Finding::new(
            Concern::StalledShards,
            format!(
                "The relays are not running rounds for {} must wait. This computer reaches {linked} of {relays} relays. Tell the administrator.",
                which(&shards)
            ),
        ),
        Trouble::Refused(shards, reasons) => Finding::new(
            Concern::OffersRefused,
            format!(
                "The relays are refusing this agent's offers for {} must wait. They say: {}.",
                which(&shards),
                reasons.join("; ")
            ),
        ),
        Trouble::LeftOut(shards) => Finding::new(
            Concern::LeftOut,
            format!(
                "The relays keep publishing without this agent in {} must wait. This computer reaches {linked} of {relays} relays, so a relay or the network may be keeping you out on purpose. Tell the administrator.",
                which(&shards)
            ),
        ),
    };
    traffic.troubles(now_ms).into_iter().map(word).collect()
}

pub(crate) fn slow_shards(traffic: &Traffic, now_ms: u64) -> Option<Finding> {
    let which = name_shards(&traffic.slow_shards(now_ms)?, traffic.shards.len());
    let text = format!(
        "The relays are not running even half the rounds for {which} take longer. If that lasts, tell the administrator."
    );
    Some(Finding::new(Concern::SlowShards, text))
}

/// The shards to which nothing is going, where others may be well.
pub(crate) fn stopped_shards(traffic: &Traffic, now_ms: u64) -> Vec<Shard> {
    let shards = (0..).map(Shard).zip(&traffic.shards);
    let unheard = shards.filter(|it| it.1.receipt_ms.is_none()).map(|it| it.0);
    let named = |trouble| match trouble {
        Trouble::Stalled(shards) | Trouble::Refused(shards, _) | Trouble::LeftOut(shards) => shards,
        _ => Vec::new(),
    };
    unheard
        .chain(traffic.troubles(now_ms).into_iter().flat_map(named))
        .collect()
}

/// Names some of `all` shards, and the alerts that they carry.
fn name_shards(shards: &[Shard], all: usize) -> String {
    let numbers = Vec::from_iter(shards.iter().map(|it| it.0.to_string()));
    match numbers.len() {
        some if some == all => "any shard, so all alerts".into(),
        some => format!(
            "shard{} {}, so alerts to about {some} in {all} people",
            if some == 1 { "" } else { "s" },
            numbers.join(", ")
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_are_named_with_their_part_of_people() {
        let text = name_shards(&[Shard(2)], 4);
        assert_eq!(text, "shard 2, so alerts to about 1 in 4 people");
        assert!(name_shards(&[Shard(0)], 1).starts_with("any shard"));
    }
}
