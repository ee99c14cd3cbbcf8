//! Keeps phones' subscriptions, asks their partners for answers, and adds those up.
//!
//! `requests` takes what phones say and `partners` what partners do. Both begin and end `readings`,
//! and `watch` does what is due by the clock. Light and encrypted subscriptions differ only in their `kind`, in
//! `adding`, and in that a question needs `forwarding`.

mod adding;
mod backlog;
mod buckets;
mod entrance;
mod forwarding;
mod kind;
mod overload;
mod partners;
mod readings;
mod requests;
mod room;
mod stamping;
mod turns;
mod watch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lantern_feed::Network;
use lantern_protocol::{Bucket, Identity, RelayId, Shard};
use lantern_subscription::frames::{Reply, SharingNumber, Trouble};
use lantern_subscription::partner_frames::{ShareId, Ticket, ToPartner};
use lantern_subscription::{Sealed, SignedKey, Terms};

use crate::Slots;
use crate::limits::{UNREAD_BYTES, UNREAD_PAGES};
use crate::replica::Layouts;
use adding::Adding;
use backlog::Backlog;
use buckets::Followed;
pub use entrance::CallerId;
use entrance::Entrance;
use forwarding::Forwarding;
use kind::{Form, Kind};
use overload::Overload;
use room::{Room, Tally};
use stamping::Stamping;
pub use turns::FairQueue;

/// Scans of the disk that one front has under way, whatever number of phones share each.
const SCANS: usize = 8;

/// One connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PhoneId(pub(crate) u64);

#[derive(Debug, PartialEq)]
pub enum Output {
    /// For one write.
    Phone(PhoneId, Vec<Reply>),
    /// All that one fetch gets. It yields the uplink to the rest. Call [`Front::handle_taken`] once it is written.
    Fetched(PhoneId, Vec<Reply>),
    /// The front's own relay is one of them.
    Partner(RelayId, ToPartner),
    /// A frame with a question's bytes, which yields the uplink to new pages and the link to all other frames.
    /// Call [`Front::handle_forwarded`] once it is written.
    Question(RelayId, ToPartner),
    /// She may have her handshake. Call [`Front::handle_greeted`] once it begins.
    LetIn(CallerId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Held now.
    pub subscriptions: u64,
    /// Other relays that are linked now.
    pub partners: u64,
    /// Since the start, for being at a limit.
    pub refusals: u64,
    /// Since the start, the times that a phone was told of a silent replica.
    pub silences: u64,
}

/// What a request takes of two things that work side by side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Of the processors that open sealed shares.
    pub opening_us: u64,
    pub uplink_us: u64,
}

pub struct Front {
    me: RelayId,
    identity: Identity,
    entrance: Entrance,
    room: Room,
    phones: Slots<PhoneId, Phone>,
    subscriptions: Slots<ShareId, Subscription>,
    readings: Slots<Ticket, Reading>,
    buckets: BTreeMap<Bucket, Followed>,
    /// The readings that the clock looks at. Some may have ended.
    watched: Vec<Ticket>,
    links: BTreeMap<RelayId, Link>,
    /// Those that would take a question for a malformed frame.
    questionless: BTreeSet<RelayId>,
    /// The partners that were heard when readings were last watched.
    heard: Vec<RelayId>,
    /// Phones that asked for keys while too few partners were heard, with the time at which they get what there is.
    awaiting_keys: BTreeMap<PhoneId, u64>,
    overload: Overload,
    stamping: Stamping,
    recent: Backlog,
    scans: Backlog,
    /// Encrypted scans.
    runs: Backlog,
    /// The replicas that hold up a scan past its lease. They are asked for no more scans meanwhile, or all
    /// would grow too late to be used.
    overloaded: BTreeSet<RelayId>,
    /// Answers of fetches that have begun, and that their phones have not taken.
    untaken: Tally,
    /// The bytes of questions that have begun to come.
    uploading: Tally,
    layouts: Layouts,
    /// The latest version and the one in force, when last looked at.
    versions: (u32, u32),
    watched_at_ms: u64,
    phones_begun: u64,
    last_number: u32,
    counts: Counts,
    outputs: Vec<Output>,
}

struct Phone {
    bucket: Bucket,
    network: Network,
    sharings: Vec<(SharingNumber, ShareId)>,
    /// Those that have not ended.
    fetches: usize,
    /// What each [`Output::Fetched`] that is still to be written counts for in [`Front::untaken`].
    untaken: VecDeque<usize>,
    /// What it counts for in [`Front::uploading`].
    uploading: usize,
    /// She has waited as a caller, and has not asked for keys since.
    has_queued: bool,
    /// It gets no tick unasked before this.
    tick_at_ms: u64,
}

struct Subscription {
    phone: PhoneId,
    sharing: SharingNumber,
    terms: Terms,
    kind: Kind,
    /// What each of its new pages takes of the uplink.
    wire_bytes: usize,
    /// The front itself is first.
    holders: Vec<Holder>,
    following: Following,
    fetches: Vec<Ticket>,
}

struct Holder {
    relay: RelayId,
    /// A partner's is kept for its next link. The front's own relay needs none for a question.
    sealed: Option<Sealed>,
    sent: Sent,
    /// Whether it is to get the question's bytes, and not only their hash.
    lacks_question: bool,
    /// Whether it has gone a second time, for the room that the partner keeps for small networks.
    is_urged: bool,
    /// Why sending it again is of no use.
    refusal: Option<Trouble>,
}

/// Whether a share has gone on the present link.
#[derive(Clone, Copy, PartialEq)]
enum Sent {
    No,
    /// It goes with the question's bytes, which wait for their turn or for the socket.
    Forwarding,
    Yes,
}

#[derive(Clone, Copy)]
enum Following {
    No,
    Yes(Ticket),
    /// By trouble, before this page.
    Stopped(u64),
}

struct Reading {
    share: ShareId,
    phone: PhoneId,
    sharing: SharingNumber,
    bucket: Bucket,
    form: Form,
    adding: Adding,
    /// Since when it has waited: a fetch for its turn or its answers, and a following for a partner.
    since_ms: Option<u64>,
    began_ms: u64,
    /// Whether a following has had a page.
    is_served: bool,
    /// Whether it is in [`Front::watched`].
    is_watched: bool,
    /// The replicas that the phone has been told of in this wait.
    named: Vec<RelayId>,
    /// The first page that a replica has refused, with which one and why.
    stops: Option<Box<(u64, (RelayId, Trouble))>>,
    /// `None` for a following.
    fetch: Option<Box<Fetch>>,
}

struct Fetch {
    asked: Range<u64>,
    /// Of those that were published.
    end: u64,
    is_scan: bool,
    has_begun: bool,
}

struct Link {
    key: Option<SignedKey>,
    /// Those in which it was not behind this relay, when it last said. In the others it is offered only if
    /// the rest are too few.
    level_shards: Vec<Shard>,
    /// It knows no frames for loans or stamps.
    is_outdated: bool,
    heard_at_ms: u64,
    answered_at_ms: u64,
    forwarding: Forwarding,
}

impl Holder {
    fn new(relay: RelayId, sealed: Option<Sealed>) -> Self {
        Self {
            relay,
            sealed,
            sent: Sent::No,
            lacks_question: false,
            is_urged: false,
            refusal: None,
        }
    }
}

impl Front {
    pub fn new(me: RelayId, identity: Identity, most_subscriptions: usize) -> Self {
        Self {
            me,
            identity,
            entrance: Entrance::new(),
            room: Room::new(most_subscriptions),
            phones: Slots::default(),
            subscriptions: Slots::default(),
            readings: Slots::default(),
            buckets: BTreeMap::new(),
            watched: Vec::new(),
            links: BTreeMap::new(),
            questionless: BTreeSet::new(),
            heard: Vec::new(),
            awaiting_keys: BTreeMap::new(),
            overload: Overload::default(),
            stamping: Stamping::default(),
            recent: Backlog::new(usize::MAX),
            scans: Backlog::new(SCANS),
            runs: Backlog::of_runs(),
            overloaded: BTreeSet::new(),
            untaken: Tally::default(),
            uploading: Tally::default(),
            layouts: Layouts::default(),
            versions: (0, 0),
            watched_at_ms: 0,
            phones_begun: 0,
            last_number: 0,
            counts: Counts::default(),
            outputs: Vec::new(),
        }
    }

    pub fn counts(&self) -> Counts {
        Counts {
            subscriptions: self.subscriptions.len() as u64,
            partners: self.links.keys().filter(|it| **it != self.me).count() as u64,
            ..self.counts
        }
    }

    /// A connection that has none may be closed for being idle.
    pub fn has_sharing(&self, phone: PhoneId) -> bool {
        self.phones
            .get(&phone)
            .is_some_and(|it| !it.sharings.is_empty())
    }

    /// What the phone may leave unread, beside her fetches. A following can start with several pages at once.
    pub fn unread_bytes(&self, phone: PhoneId) -> usize {
        let sharings = self
            .phones
            .get(&phone)
            .into_iter()
            .flat_map(|it| &it.sharings);
        let subscriptions = sharings.map(|(_, share)| &self.subscriptions[share]);
        let encrypted = subscriptions.filter(|it| it.kind.asked().is_some());
        UNREAD_BYTES + UNREAD_PAGES * encrypted.map(|it| it.wire_bytes).sum::<usize>()
    }

    /// What to send, in order.
    pub fn poll(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    fn fresh_number(&mut self, is_free: impl Fn(&Self, u32) -> bool) -> u32 {
        loop {
            self.last_number = self.last_number.wrapping_add(1);
            if is_free(self, self.last_number) {
                return self.last_number;
            }
        }
    }

    fn subscription(&mut self, share: ShareId) -> &mut Subscription {
        (self.subscriptions.get_mut(&share)).expect("a subscription outlasts all that names it")
    }

    fn reading(&mut self, ticket: Ticket) -> &mut Reading {
        (self.readings.get_mut(&ticket)).expect("a subscription names only readings that last")
    }

    fn holder(&mut self, share: ShareId, relay: RelayId) -> Option<&mut Holder> {
        let holders = &mut self.subscriptions.get_mut(&share)?.holders;
        holders.iter_mut().find(|it| it.relay == relay)
    }

    fn phone(&mut self, phone: PhoneId) -> &mut Phone {
        self.phones
            .get_mut(&phone)
            .expect("a phone outlasts its subscriptions")
    }

    fn reply(&mut self, phone: PhoneId, reply: Reply) {
        self.outputs.push(Output::Phone(phone, vec![reply]));
    }

    fn trouble(
        &mut self,
        sharing: SharingNumber,
        fetch: Option<u64>,
        (relay, trouble): (RelayId, Trouble),
    ) -> Reply {
        self.counts.refusals +=
            u64::from(relay == self.me && matches!(trouble, Trouble::Full { .. }));
        self.counts.silences += u64::from(trouble == Trouble::Silent);
        Reply::Trouble {
            sharing,
            relay,
            fetch,
            trouble,
        }
    }

    fn report(&mut self, (phone, sharing): (PhoneId, SharingNumber), cause: (RelayId, Trouble)) {
        let reply = self.trouble(sharing, None, cause);
        self.reply(phone, reply);
    }
}
