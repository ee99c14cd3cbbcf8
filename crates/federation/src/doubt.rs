//! What the administrator is asked before a change is signed, and told after it.

use std::fmt::Display;

use lantern_protocol::{OrganizerId, PageNumber, RelayId, Shard};

use crate::network::Network;

/// Why a change looks like a slip. Nothing is signed unless she says that she means it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "{name} is already organizer {id}, and her members' phones follow only that id: for her new \
         device, run `lantern fed replace-organizer {id}`"
    )]
    Namesake { id: OrganizerId, name: String },
    #[error(
        "organizer {id} is {name}, but the request is from {asking}, who would take her place on her \
         members' phones"
    )]
    OtherName {
        id: OrganizerId,
        name: String,
        asking: String,
    },
    #[error("this key has been listed as organizer {id}, {name}")]
    AnothersKey { id: OrganizerId, name: String },
    #[error(
        "relay {relay} is run by {run_by}, but the request is from {asking}, which runs relay {sibling}"
    )]
    OtherCooperative {
        relay: RelayId,
        run_by: String,
        asking: String,
        sibling: RelayId,
    },
    #[error(
        "relay {relay} has all of shard {shard}, and relays {} are down or lack pages: wait for \
         `lantern fed status --relays` to exit 0", ids(.missing)
    )]
    LastCopies {
        relay: RelayId,
        shard: Shard,
        missing: Vec<RelayId>,
    },
    #[error(
        "shards would go from {} replicas to {}, and the relays that can fail without stopping one from {} to {}",
        .replicas[0], .replicas[1], .failures[0], .failures[1]
    )]
    FewerFailures {
        replicas: [u8; 2],
        failures: [usize; 2],
    },
    #[error(
        "each shard would get a second replica, so that a lost or old disk loses nothing. It would then \
         stop while either of the two is down, and each relay would store twice as much"
    )]
    NeedsBoth,
    #[error(
        "pages would fill {percent}% of the relays' uplinks, so alerts would be late{}; that needs a \
         slower pace, faster links or more relays",
        if *.percent > 100 { "" } else { " once a relay fails" }
    )]
    Overfull { percent: u64 },
    #[error(
        "relay {0}'s uplink cannot carry a shard's pages to the other replicas in half a second, so shards \
         that it leads would lose rounds; it needs a faster link, or to retire"
    )]
    SlowLeader(RelayId),
    #[error(
        "shards {} would stop, for lack of a majority{}", ids(.shards),
        if .silent.is_empty() { String::new() } else { format!(", while relays {} are down", ids(.silent)) }
    )]
    StopsShards {
        shards: Vec<Shard>,
        silent: Vec<RelayId>,
    },
    #[error(
        "the relays that must act together to learn which organizers a phone follows would go from {was} \
         to {is}, and from then a phone that reads lightly gets no alert until its member has agreed (to \
         give a week's notice, move the shards with --in 604800)"
    )]
    FewerColluders { was: usize, is: usize },
    #[error(
        "the pace would change with less than a week's notice, and a phone that needs more data or trust \
         for it gets no alert from then until its member has agreed"
    )]
    SuddenPace,
    #[error(
        "a new layout would start with less than an hour's notice, so many phones may subscribe again at \
         once, and get their alerts late meanwhile"
    )]
    SuddenLayout,
    #[error("a key that has been shut out would be listed again, as {0}")]
    ListsAgain(String),
    #[error(
        "relays {} have left, moved or been given shards since that version, which would be undone; \
         --keep-relays leaves all relays as they are", ids(.0)
    )]
    RelaysGoBack(Vec<RelayId>),
    #[error(
        "version {0} takes effect in the same round as version {1}, whose change would go with it"
    )]
    Bundled(u32, u32),
    #[error("relays {} do not answer, and may hold a branch that parted earlier", ids(.0))]
    SilentReplicas(Vec<RelayId>),
    #[error(
        "shard {0}'s published pages from {1} on become void, and an alert on them reaches phones that \
         missed it only once its organizer's agent has sent it again"
    )]
    VoidsPages(Shard, PageNumber),
    #[error(
        "the member's app would be cut off in shards {}, until more of their replicas have a --web-address",
        ids(.0)
    )]
    CutsOffApp(Vec<Shard>),
    #[error(
        "the relays' clocks are ahead of this machine's, so the revocation would not wait, and could not be \
         withdrawn; to keep its delay, first mend the clocks that are wrong"
    )]
    LosesDelay,
    #[error("a repair cannot be withdrawn")]
    RepairIsFinal,
}

/// What follows from a change that its versions do not show.
#[derive(Clone, Debug, PartialEq)]
pub enum Remark {
    /// The relay's volunteer may have to restart it at its new addresses.
    RestartRelay(RelayId),
    /// The federation has an app, which cannot reach this newcomer.
    NoWebAddress(RelayId),
    /// Its shards have no majority without it, until a rebalance has moved them.
    KeepRunning(RelayId),
    /// The same, but it does not answer, so only a repair can give its place to another.
    RepairWithout(RelayId),
    /// The directory does not say how many phones there are, so the pace was fitted to this many.
    AssumedMembers(u32),
    /// An earlier release listed them with no roster size, so their channels follow their lanes.
    EstimatedRosters(Vec<OrganizerId>),
    /// Some phones will stop reading unless their members have answered by then.
    MembersAreAsked,
    /// A recovery has left the pace or the layout as it is, though the version to go back to had another.
    PaceKept,
    /// A recovery has made this version void.
    PlanDropped(u32),
    /// A recovery has kept her revocation. Version `back_to` lists her device.
    KeptOut {
        id: OrganizerId,
        name: String,
        back_to: u32,
    },
}

/// The doubts that the administrator has accepted so far.
#[derive(Default)]
pub(crate) struct Consent(Vec<Doubt>);

impl Consent {
    /// An answer that took longer than this may be about a federation that has changed.
    const FRESH_MS: u64 = 1000;

    /// Asks about those that are new. Returns whether the relays must be looked at again.
    pub fn obtain<E>(
        &mut self,
        doubts: &[Doubt],
        network: &dyn Network,
        ask: &mut impl FnMut(&[Doubt]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let new = Vec::from_iter(doubts.iter().filter(|it| !self.0.contains(it)).cloned());
        if new.is_empty() {
            return Ok(false);
        }
        let asked_ms = network.now_ms();
        ask(&new)?;
        self.0.extend(new);
        Ok(network.now_ms().abs_diff(asked_ms) >= Self::FRESH_MS)
    }
}

/// A list as commands take it.
pub fn ids(ids: impl IntoIterator<Item: Display>) -> String {
    Vec::from_iter(ids.into_iter().map(|id| id.to_string())).join(" ")
}
