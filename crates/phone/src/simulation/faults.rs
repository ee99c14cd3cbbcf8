//! How a simulated replica can misbehave, and when.

use std::ops::Range;

use lantern_protocol::RelayId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Dead,
    /// Nothing answers.
    Paused,
    /// Its machine takes connections, and nothing more comes.
    Frozen,
    Busy,
    /// Out of connections, and says so. Those that it had are gone.
    Full,
    /// Out of connections for whole pages. It keeps the subscribers that it has.
    RefusesPages,
    /// Gets no page after the fault begins, and does not say so.
    Stale,
    /// The same, but it sends no ticks and says so when asked.
    OutOfTouch,
    /// The same, and it refuses feeds and pages that it lacks.
    CatchesUp,
    /// As when its ticks wait in the same queue as its pages.
    NeverTicks,
    /// Asks every phone to move.
    Crowded,
    /// As a front, it ticks in place of every new page, and answers no fetch.
    WithholdsNewPages,
    /// Sends new pages, and none of the backlog that a feed asks for.
    WithholdsBacklog,
    /// No fault. It holds as few large pages in memory as a real relay, and a new one pushes the oldest out before a feed has sent it.
    Evicts,
    /// The same, but only for fetches that end over 32 pages back.
    WithholdsOldBacklog,
    /// Answers each of those 8 s after it was asked.
    DelaysOldBacklog,
    /// Withholds the backlog, and ticks in place of a feed's first two pages, to make backlog of them.
    Leaps,
    /// Gets every page this much late.
    Late {
        ms: u64,
    },
    /// Falls further behind with every page, without ever going silent for long.
    Trickles,
    /// The same, but so gently that it never seems to have fallen silent.
    Creeps,
    /// Resets the connection in the middle of an answer.
    Cuts,
    FlipsABit,
    SkipsAPage,
    ClaimsPruning,
    ClaimsMorePages,
    /// Says of every fetch that the partner did not answer.
    BlamesPartners,
    /// Has every page, and no link over which it could be a front or a partner.
    HasNoPartners,
    /// The same, but only its links with some relays are cut. There is a bit for each id.
    IsCutFrom(u8),
    /// Says that every page names this version, which has another layout.
    NamesVersion(u32),
    /// The same, but only of pages that are fetched.
    NamesVersionOfBacklog(u32),
    /// Says that it is at its limit of scans, as a front or a partner.
    RefusesScans,
    /// The same, but only for old pages, and that the phone is to come back in a minute.
    PutsScansOff,
    /// Gives out other replicas' sealing keys that have expired.
    GivesOldKeys,
    /// Gives encrypted answers a certificate that does not verify.
    ForgesCertificates,
    /// Says that it lacks every question that is named by its hash.
    ForgetsQuestions,
    /// Says at every tenth page that the sharing's key is gone.
    EndsSharings,
    /// Both of those.
    WantsUploads,
    /// With a partner that has this fault too, it vouches for answers in which that channel is absent.
    Spoils {
        channel: Option<u16>,
        stalls_audits: bool,
    },
    /// The same, and it says that it has no room for whole pages.
    SpoilsAndRefuses(Option<u16>),
    /// As `Spoils`, but each such answer comes straight after the true one.
    SpoilsRepeats(Option<u16>),
    /// Sends changes that do not rebuild the signed directory, as they would with a newer setting.
    UnusableChanges,
}

#[derive(Clone)]
pub struct FaultPeriod {
    pub relay: RelayId,
    pub during: Range<u64>,
    pub fault: Fault,
}
