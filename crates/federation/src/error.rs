//! Why a command does nothing.

use std::io;
use std::path::PathBuf;

use lantern_protocol::founding::RequestError;
use lantern_protocol::founding::address::AddressError;
use lantern_protocol::sizing::MIN_COLUMNS;
use lantern_protocol::{DirectoryError, OrganizerId, PublicKey, RelayId, Shard, old};

use crate::doubt::{Doubt, ids};
use crate::network::Unheard;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    #[error("cannot read the directories; pass --dir, or run `lantern fed found` first: {0}")]
    NoDirectories(DirectoryError),
    #[error(
        "{0} is already a federation's key; go on with `lantern fed found`, or pass another --dir"
    )]
    HasKey(PathBuf),
    #[error("{0} is already signed")]
    Founded(PathBuf),
    #[error("cannot read {0}; pass --dir, or run `lantern fed init` first: {1}")]
    NoKey(PathBuf, io::Error),
    #[error("cannot read {0}; if the key is lost, run `lantern fed recover`: {1}")]
    KeyLost(PathBuf, io::Error),
    #[error(
        "{0} has been replaced by the key {1}; use the folder that has it, or `lantern fed recover`"
    )]
    KeyReplaced(PathBuf, PublicKey),
    #[error("this federation has no recovery key")]
    NoRecoveryKey,
    #[error("there is a recovery key, and only it can replace itself; pass --replace")]
    HasRecoveryKey,
    #[error("{0} is not the recovery key, which is {1}")]
    NotTheRecoveryKey(PathBuf, PublicKey),

    #[error("cannot use {0}: {1}")]
    InRequest(PathBuf, Box<Self>),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("{0:?} is no address: {1}")]
    Address(String, AddressError),
    #[error("a name needs 1 to 255 bytes and no control characters")]
    Name,
    #[error("the request is from organizer {0}, not a relay")]
    NotARelay(String),
    #[error("the request is from a relay, not an organizer")]
    NotAnOrganizer,
    #[error("the address {address} is listed twice, for relay {} of {} and relay {} of {}", .one.0, .one.1, .other.0, .other.1)]
    AddressTwice {
        address: String,
        one: (RelayId, String),
        other: (RelayId, String),
    },

    #[error("a federation needs at least two relays and one organizer")]
    TooFewFounders,
    #[error("a federation needs at least two relays, also once its plans have taken effect")]
    TooFewRelays,
    #[error("no relay id is left")]
    NoIdLeft,
    #[error("the directory has no such id; `lantern fed show` lists them")]
    NoSuchId,
    #[error("this key has been listed before, as organizer {0}; a new device needs new keys")]
    OldOrganizerKey(OrganizerId),
    #[error("it has the same key as request {0}")]
    RequestTwice(usize),
    #[error("request {0}, from {1}: {2}")]
    AmongRequests(usize, String, Box<Self>),
    #[error(
        "this request is from the device that organizer {0} has now; to change her name or her \
         roster size, run `lantern fed resize-organizer {0}`"
    )]
    SameDevice(OrganizerId),
    #[error(
        "this request is not from the device that organizer {0} has now; to give her that one, run \
         `lantern fed replace-organizer {0}`"
    )]
    OtherDevice(OrganizerId),
    #[error("a change of device cannot be planned; run this without --in when the time has come")]
    PlannedDevice,
    #[error(
        "version {0} takes effect as organizer {1} gets another device, which cannot be withdrawn; \
         to go back, she restores a backup with --new-device, and you replace her again"
    )]
    DeviceIsFinal(u32, OrganizerId),
    #[error("this key has been listed before; the new relay needs new keys")]
    OldRelayKey,
    #[error("organizer {0} is only planned; run `lantern fed withdraw {1}`")]
    OnlyPlanned(OrganizerId, u32),
    #[error("organizer {0} is already revoked by then")]
    Revoked(OrganizerId),
    #[error("name a setting to change")]
    NoSetting,
    #[error("the pace is at least {MIN_COLUMNS} columns")]
    Pace,
    #[error(
        "at the light pace a page has one column for each channel, so give --page-seconds and not --pace"
    )]
    PaceAtLight,
    #[error("--page-seconds goes with --pace-for light; at the whole pace every round has a page")]
    PageSecondsAtWhole,
    #[error("--page-seconds is a whole number of rounds of {0} s, up to {1} s")]
    PageSeconds(f64, f64),
    #[error(
        "say how long relays keep pages, with --retention-days; a phone that is away \
         for longer misses alerts, and 0 is for ever"
    )]
    NoRetention,
    #[error("the light pace cannot have a budget above zero; it needs --epsilon 0")]
    BudgetAtLight,
    #[error(
        "the light pace needs two shares, and so two cooperatives that stay among each shard's replicas, \
         or one alone would learn which organizers each phone follows; add another's relay, and rebalance"
    )]
    OneShare,
    #[error(
        "these rosters need more than the {0} channels that a page of this federation can hold; check \
         their sizes, or found it with more buckets and relays"
    )]
    TooManyChannels(usize),
    #[error(
        "that would fill {percent}% of the relays' uplinks, which they cannot carry; it needs faster links, \
         more relays, or the light pace with a longer --page-seconds"
    )]
    Uplinks { percent: u64 },
    #[error("{}", Doubt::SlowLeader(*.0))]
    SlowLeader(RelayId),
    #[error("version {0} is planned, and changes the pace after this would; withdraw it first")]
    PacePlanned(u32),
    #[error("--epsilon is 0, or from 0.001 to 100")]
    Epsilon,
    #[error("{}", old::UPGRADE_STEP)]
    OldRecords,
    #[error(
        "version {0} has a record format before 4, which this release only reads; go back to a later \
         version, or run this command with release 0.7.0"
    )]
    BackToOldRecords(u32),
    #[error("there is no such version")]
    NoSuchVersion,
    #[error("version {0} is not planned; `lantern fed show` lists those that are")]
    NotPlanned(u32),
    #[error(
        "version {0} changes a key or repairs a shard, which holds as soon as it is published and \
         cannot be withdrawn; keep the new key, and change it again if you wish"
    )]
    Irrevocable(u32),
    #[error("planned version {0} cannot follow this change; withdraw it first: {1}")]
    InPlan(u32, Box<Self>),
    #[error(transparent)]
    Directory(#[from] DirectoryError),

    #[error(
        "the relays hold another version {0} than this folder, so what was signed here from that \
         version on will NEVER take effect; run `lantern fed fetch`, and make those changes again"
    )]
    Rival(u32),
    #[error("no relay answered; name one with --from and --relay-key")]
    NoRelayAnswered,
    #[error("name a relay with --from and --relay-key: {0}")]
    NoRelayKnown(Box<Self>),
    #[error(transparent)]
    Unheard(#[from] Unheard),

    #[error("a budget needs two cooperatives that stay; first run `lantern fed set --epsilon 0`")]
    BudgetNeedsTwo,

    #[error(
        "shard {0}'s replicas wait for relays {relays}, and would after a repair too; start one, or put a \
         new relay in its place with `lantern fed replace-relay` and run this again", relays = ids(.1)
    )]
    AwaitsRelays(Shard, Vec<RelayId>),
    #[error(
        "shard {0}'s replicas wait for their successor, relay {1}; start it, or replace it with \
         `lantern fed replace-relay`; failing that, and only if no disk was restored or damaged, \
         run `lantern fed retire-relay {1}` and then `lantern fed rebalance`"
    )]
    AwaitsSuccessor(Shard, RelayId),
    #[error("a repair stops the shard until it takes effect, so --in is at most {most_s}")]
    SlowRepair { most_s: u32 },
    #[error("there is no such shard")]
    NoSuchShard,
    #[error("shard {0} has no majority that answers; start relays {relays} first", relays = ids(.1))]
    NoMajority(Shard, Vec<RelayId>),
    #[error(
        "relay {1} may hold pages of shard {0}, and failed a question ({2}), so nothing was signed; try \
         again, and if it alone keeps failing, pass --without {1}"
    )]
    Unanswered(Shard, RelayId, Unheard),
    #[error(
        "relays {relays} do not answer, and may hold later pages of shard {0}, which a repair would make \
         void; start them, or if they are gone for good, pass --without {relays}", relays = ids(.1)
    )]
    EndUnproven(Shard, Vec<RelayId>),
    #[error(
        "shard {0}'s replicas have yet to copy its newest pages from relay {1}, and a repair would not \
         help them: check that they reach each other's mesh ports"
    )]
    NotCopied(Shard, RelayId),
    #[error(
        "relay {1} reports a fork of shard {0}, but no relay serves a second history, so nothing was \
         signed; start any replica that is down, or restart that relay to clear its report"
    )]
    ForkUnshown(Shard, RelayId),
    #[error(
        "shard {0} needs a relay that is gone, but has not stopped yet, so nothing was signed; try again \
         in ten seconds, or give the number of another shard to repair only that one"
    )]
    NotYetStopped(Shard),
    #[error("shard {0} has gone on meanwhile, so nothing was signed")]
    GoesOn(Shard),
    #[error(
        "version {0} repairs a shard that may have gone on since, and could make saved pages void; \
         delete its file and all later ones, and run `lantern fed repair` again if it is still needed"
    )]
    StaleRepair(u32),
}
