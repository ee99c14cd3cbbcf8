//! Keeps phones' subscriptions, asks their partners for answers, and adds those up.
//!
//! `requests` takes what phones say and `partners` what partners do. Both begin and end `readings`,
//! and `watch` does what is due by the clock.

mod adding;
mod backlog;
mod overload;
mod partners;
mod readings;
mod requests;
mod stamping;
mod watch;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use lantern_feed::Network;
use lantern_protocol::{Bucket, LayoutId, RelayId, Shard};
use lantern_subscription::frames::{Reply, SharingNumber, Trouble};
use lantern_subscription::partner_frames::{ShareId, Ticket, ToPartner};
use lantern_subscription::{Sealed, SignedKey, Terms};

use crate::limits::{self, FULL, Fill};
use crate::replica::{Layouts, Replica};
use adding::Adding;
use backlog::Backlog;
use stamping::Stamping;

/// Scans of the disk that one front has under way, whatever number of phones share each.
const SCANS: usize = 8;

/// The last quarter of the subscriptions is kept for networks with fewer than this.
const FEW_SUBSCRIPTIONS: usize = 128;

/// One connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PhoneId(u64);

#[derive(Debug, PartialEq)]
pub enum Output {
    /// For one write.
    Phone(PhoneId, Vec<Reply>),
    /// All that one fetch gets. It yields the uplink to the rest. Call [`Front::handle_taken`] once it is written.
    Fetched(PhoneId, Vec<Reply>),
    /// The front's own relay is one of them.
    Partner(RelayId, ToPartner),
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
    most_subscriptions: usize,
    /// When it last had no room for one.
    refused_ms: Option<u64>,
    phones: BTreeMap<PhoneId, Phone>,
    subscriptions: BTreeMap<ShareId, Subscription>,
    readings: BTreeMap<Ticket, Reading>,
    links: BTreeMap<RelayId, Link>,
    /// The partners that were heard when readings were last watched.
    heard: Vec<RelayId>,
    /// Phones that asked for keys while too few partners were heard, with the time at which they get what there is.
    awaiting_keys: BTreeMap<PhoneId, u64>,
    /// Phones that asked for keys while the front was overloaded, each with the time.
    queue: BTreeMap<PhoneId, u64>,
    is_overloaded: bool,
    stamping: Stamping,
    recent: Backlog,
    scans: Backlog,
    /// The replicas that hold up a scan past its lease. They are asked for no more scans meanwhile, or all
    /// would grow too late to be used.
    overloaded: BTreeSet<RelayId>,
    subscribed: Tally,
    by_layout: HashMap<LayoutId, Tally>,
    /// Answers of fetches that have begun, and that their phones have not taken.
    untaken: Tally,
    layouts: Layouts,
    /// The latest version and the one in force, when last looked at.
    versions: (u32, u32),
    /// When each bucket's next page is overdue.
    overdue_at_ms: BTreeMap<Bucket, u64>,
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
    /// It gets no tick unasked before this.
    tick_at_ms: u64,
}

struct Subscription {
    phone: PhoneId,
    sharing: SharingNumber,
    terms: Terms,
    answer_bytes: usize,
    /// The front itself is first.
    holders: Vec<Holder>,
    following: Following,
    fetches: Vec<Ticket>,
}

struct Holder {
    relay: RelayId,
    /// A partner's is kept for its next link.
    sealed: Option<Sealed>,
    /// Whether it has gone on the present link.
    is_sent: bool,
    /// Whether it has gone a second time, for the room that the partner keeps for small networks.
    is_urged: bool,
    /// Why sending it again is of no use.
    refusal: Option<Trouble>,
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
    answer_bytes: usize,
    adding: Adding,
    /// Since when it has waited: a fetch for its turn or its answers, and a following for a partner.
    since_ms: Option<u64>,
    /// The published page that a following was last seen to lack, and since when.
    lacks: Option<(u64, u64)>,
    /// The replicas that the phone has been told of in this wait.
    named: Vec<RelayId>,
    /// The first page that a replica has refused, with which one and why.
    stops: Option<(u64, (RelayId, Trouble))>,
    /// `None` for a following.
    fetch: Option<Fetch>,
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
}

/// How much of something each network holds.
#[derive(Default)]
struct Tally {
    total: usize,
    by_network: HashMap<Network, usize>,
}

impl Tally {
    fn of(&self, network: Network) -> usize {
        self.by_network.get(&network).copied().unwrap_or(0)
    }

    fn add(&mut self, network: Network, amount: usize) {
        self.total += amount;
        *self.by_network.entry(network).or_default() += amount;
    }

    fn subtract(&mut self, network: Network, amount: usize) {
        self.total -= amount;
        match self.of(network) - amount {
            0 => self.by_network.remove(&network),
            left => self.by_network.insert(network, left),
        };
    }
}

impl Holder {
    fn new((relay, sealed): (RelayId, Sealed)) -> Self {
        Self {
            relay,
            sealed: Some(sealed),
            is_sent: false,
            is_urged: false,
            refusal: None,
        }
    }
}

impl Front {
    pub fn new(me: RelayId, most_subscriptions: usize) -> Self {
        Self {
            me,
            most_subscriptions,
            refused_ms: None,
            phones: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            readings: BTreeMap::new(),
            links: BTreeMap::new(),
            heard: Vec::new(),
            awaiting_keys: BTreeMap::new(),
            queue: BTreeMap::new(),
            is_overloaded: false,
            stamping: Stamping::default(),
            recent: Backlog::new(usize::MAX),
            scans: Backlog::new(SCANS),
            overloaded: BTreeSet::new(),
            subscribed: Tally::default(),
            by_layout: HashMap::new(),
            untaken: Tally::default(),
            layouts: Layouts::default(),
            versions: (0, 0),
            overdue_at_ms: BTreeMap::new(),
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

    pub fn fill(&self, replica: &impl Replica) -> Fill {
        let [each, all] = self.limits(replica);
        let fullest = self
            .by_layout
            .values()
            .map(|it| it.total)
            .fold(0, usize::max);
        let held = [(fullest, each), (self.subscribed.total, all)];
        Fill::of(&held, self.refused_ms, replica)
    }

    fn is_small(&self, network: Network) -> bool {
        self.subscribed.of(network) <= FEW_SUBSCRIPTIONS
    }

    /// On the subscriptions of one layout, and on all.
    fn limits(&self, replica: &impl Replica) -> [usize; 2] {
        let each = limits::subscriptions(self.most_subscriptions, replica);
        [
            each,
            limits::long_shares(replica).min(limits::LAYOUTS * each),
        ]
    }

    /// A connection that has none may be closed for being idle.
    pub fn has_sharing(&self, phone: PhoneId) -> bool {
        self.phones
            .get(&phone)
            .is_some_and(|it| !it.sharings.is_empty())
    }

    /// What to send, in order.
    pub fn poll(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// One that names no subscription and no reading.
    fn fresh_number(&mut self) -> u32 {
        loop {
            self.last_number = self.last_number.wrapping_add(1);
            let number = self.last_number;
            if !self.subscriptions.contains_key(&ShareId(number))
                && !self.readings.contains_key(&Ticket(number))
            {
                return number;
            }
        }
    }

    fn subscription(&mut self, share: ShareId) -> &mut Subscription {
        (self.subscriptions.get_mut(&share)).expect("a subscription outlasts all that names it")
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
        self.counts.refusals += u64::from(relay == self.me && trouble == FULL);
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
