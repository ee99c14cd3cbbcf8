//! An organizer's queue for one bucket.

mod fates;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use rand::CryptoRng;

use crate::alert::{Alert, AlertId};
use crate::cohort::{CohortKey, KEY_MESSAGE_BYTES};
use crate::delivery::Delivery;
use crate::era::Era;
use crate::fields::Fields;
use crate::group::{Group, Load, Recipient};
use crate::layout::{Layout, WIDTHS};
use crate::mark::Mark;
use crate::old::segment::Shape;
use crate::packed::{PackedColumn, PackedId, Priority, Role};
use crate::pair::{Day, Pair, Ratchet};
use crate::room::Room;
use crate::seal::{self, Named};
use crate::spacing::Spacing;
use crate::stream::proof::COHORT_MEMBERS;

/// How many of the next alerts are tried for what is left of a column.
const CANDIDATES: usize = 8;

/// Within a role, groups are packed by priority, and then in order of arrival.
type Rank = (Priority, u64);

/// What a packed column holds.
enum Contents {
    Alerts(Vec<(Rank, Load)>),
    Key(Delivery),
    Mark(Marking),
}

/// A mark, with the id and the token that it is saved under.
type Marking = (AlertId, u64, Mark);

/// A packed column that is out.
struct Out {
    day: Day,
    contents: Contents,
    /// Oldest first. Only the first is linked to, or vouched for.
    copies: Vec<(PackedId, Option<Named>)>,
}

/// Turns alerts into columns, and the fates of columns into saved notifications.
///
/// [`push`](Self::push) alerts and take any number of columns from [`pack`](Self::pack). Offer each while it
/// [`is_current`](Self::is_current). A packed column ends when one of its copies is [`saved`](Self::saved), or
/// when each has been [`missed`](Self::missed) or [`withdrawn`](Self::withdraw), in any order. Nothing
/// here needs to survive a restart: push the unsaved recipients again.
pub struct Packer {
    device: Arc<SigningKey>,
    layout: Layout,
    era: Era,
    spacing: Spacing,
    groups: BTreeMap<Rank, Group>,
    /// Exactly the groups that have something to pack.
    ready: BTreeSet<(Role, Rank)>,
    /// Each group, by the address of the message that it keeps alive.
    ranks: HashMap<(Priority, usize), Rank>,
    deliveries: VecDeque<Delivery>,
    marks: Vec<Marking>,
    packed_columns: HashMap<u64, Out>,
    serial: u64,
    unsure: Vec<u64>,
    /// The bucket's newest, once it has been told.
    page: Option<u64>,
}

impl Packer {
    /// # Panics
    ///
    /// If the layout has a width that no valid directory has.
    pub fn new(device: Arc<SigningKey>, layout: Layout) -> Self {
        assert!(
            WIDTHS.contains(&layout.column_bytes),
            "unusable column width"
        );
        Self {
            device,
            layout,
            era: Era::founding(layout.format),
            spacing: Spacing::NONE,
            groups: BTreeMap::new(),
            ready: BTreeSet::new(),
            ranks: HashMap::new(),
            deliveries: VecDeque::new(),
            marks: Vec::new(),
            packed_columns: HashMap::new(),
            serial: 0,
            unsure: Vec::new(),
            page: None,
        }
    }

    /// For a federation that may have been upgraded or repaired. Call it before anything is queued.
    pub fn in_era(self, era: Era) -> Self {
        Self { era, ..self }
    }

    /// Queues `alert` for recipients in this bucket, each named by a token of the caller's choice.
    /// If a clone of the alert is still under way, they share its text.
    pub fn push<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        self.push_plain(alert, priority, Role::Show, recipients);
    }

    /// Queues one record for a cohort whose `members` are all recipients, and all have its key. It
    /// saves nobody: each of them must also be given to [`push_following`](Self::push_following).
    /// Its `token` comes back once they can see the alert.
    pub fn push_cohort(
        &mut self,
        alert: &Alert,
        priority: Priority,
        token: u64,
        key: &CohortKey,
        members: usize,
    ) {
        assert_eq!(
            alert.field_bytes, 0,
            "a cohort's record shows no merged text"
        );
        let key = key.clone();
        self.add(
            alert,
            priority,
            [Recipient::Cohort {
                token,
                key,
                members,
            }],
        );
    }

    /// As [`push`](Self::push), for members of a cohort that was pushed. Their records go last.
    pub fn push_following<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        self.push_plain(alert, priority, Role::Follow, recipients);
    }

    /// As [`push`](Self::push), for a merged alert that [`takes`](Alert::takes) each one's fields.
    pub fn push_merged<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair, &'a Fields)>,
    ) {
        let own = |(token, pair, fields): (u64, &Pair, &Fields)| {
            let padded = fields
                .padded(alert.field_bytes)
                .filter(|_| alert.takes(fields, self.layout));
            Recipient::Own {
                token,
                ratchet: self.ratchet(pair),
                fields: padded.expect("the alert takes the fields"),
                role: Role::Show,
            }
        };
        self.add(
            alert,
            priority,
            Vec::from_iter(recipients.into_iter().map(own)),
        );
    }

    /// The most members that one column can give a key to.
    pub fn key_column_members(layout: Layout) -> usize {
        Room::new(layout).records(Shape::whole(KEY_MESSAGE_BYTES, 0))
    }

    /// Queues one column that gives `key` to the cohort's members from `position` on. It holds
    /// nothing else, and is packed only when no alert is queued. `id` stands for an alert's in
    /// [`saved`](Self::saved), and is never sent.
    pub fn push_key<'a>(
        &mut self,
        id: AlertId,
        key: &CohortKey,
        position: usize,
        members: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        let members = Vec::from_iter(
            members
                .into_iter()
                .map(|(token, pair)| (token, self.ratchet(pair))),
        );
        let most =
            Self::key_column_members(self.layout).min(COHORT_MEMBERS.saturating_sub(position));
        assert!(
            (1..=most).contains(&members.len()),
            "the members fit a column and a cohort"
        );
        self.deliveries.push_back(Delivery {
            id,
            key: key.clone(),
            position: position as u8,
            members,
        });
    }

    /// Queues one column that holds only `mark`, and is packed before any other. `id` is as for a key.
    pub fn push_mark(&mut self, id: AlertId, token: u64, mark: Mark) {
        self.marks.push((id, token, mark));
    }

    /// Her turns are this far apart from now on.
    pub fn set_spacing(&mut self, spacing: Spacing) {
        self.spacing = spacing;
        (self.groups.values_mut()).for_each(|it| it.set_spacing(spacing));
    }

    /// The bucket has this page. Call it for each, ahead of [`saved`](Self::saved), and the packer keeps
    /// a notification's columns within [`SPAN_PAGES`](lantern_protocol::feed::SPAN_PAGES).
    pub fn handle_page(&mut self, page: u64) {
        self.page = Some(page);
    }

    /// Signs and masks the next column, for a round that starts at about `time_ms`.
    pub fn pack(&mut self, time_ms: u64, rng: &mut impl CryptoRng) -> Option<PackedColumn> {
        self.pack_among(|_| true, time_ms, rng)
    }

    /// As [`pack`](Self::pack), from only the alerts and keys that `may_go`.
    pub fn pack_among(
        &mut self,
        may_go: impl Fn(AlertId) -> bool,
        time_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Option<PackedColumn> {
        let ready = (self.ready.iter()).filter(|(_, rank)| may_go(self.groups[rank].alert.id()));
        let (day, next) = (
            Day::at(time_ms),
            Vec::from_iter(ready.take(CANDIDATES).copied()),
        );
        let mark = self.marks.extract_if(.., |it| may_go(it.0)).next();
        let (role, priority, contents) = match (mark, next.first()) {
            (Some(mark), _) => (Role::Mark, Priority::Express, Contents::Mark(mark)),
            (None, Some(&(role, (priority, _)))) => {
                (role, priority, Contents::Alerts(self.plan(&next, rng)))
            }
            (None, None) => {
                let first = self.deliveries.iter().position(|it| may_go(it.id))?;
                let delivery = self.deliveries.remove(first)?;
                (Role::Key, Priority::Bulk, Contents::Key(delivery))
            }
        };
        let alerts = Vec::from_iter(self.alerts_in(&contents));
        let (column, name) = self.seal(&contents, day, rng);
        self.serial += 1;
        let (packed, copy) = (self.serial, 0);
        let id = PackedId { packed, copy };
        let (worth, since_ms) = match &contents {
            Contents::Alerts(loads) => {
                let (rank, first) = &loads[0];
                name.iter()
                    .for_each(|it| self.group(*rank).named(first, id, it.clone()));
                self.refile(*rank);
                let worth = |(rank, load): &(Rank, Load)| self.groups[rank].worth(load, role);
                let sent_ms = loads
                    .iter()
                    .map(|(rank, _)| self.groups[rank].alert.sent_ms);
                (
                    loads.iter().map(worth).sum(),
                    sent_ms.fold(u64::MAX, u64::min),
                )
            }
            Contents::Key(_) => (0.0, time_ms),
            Contents::Mark(_) => (0.0, 0),
        };
        let copies = vec![(id, name)];
        let out = Out {
            day,
            contents,
            copies,
        };
        self.packed_columns.insert(packed, out);
        Some(PackedColumn {
            id,
            alerts,
            role,
            priority,
            worth,
            since_ms,
            column,
        })
    }

    /// Packs no more of the alert. Packed columns that are already out still report what they save.
    pub fn cancel(&mut self, id: AlertId) {
        let matching = self
            .groups
            .iter()
            .filter(|(_, group)| group.alert.id() == id && !group.cancelled);
        for rank in Vec::from_iter(matching.map(|(rank, _)| *rank)) {
            let group = self.group(rank);
            group.cancelled = true;
            let filed = (rank.0, group.alert.address());
            self.ranks.remove(&filed);
            self.refile(rank);
        }
    }

    /// Cancels the alert so that it can be pushed afresh. Columns that are already out save it for
    /// nobody, since they may be for a phone that she no longer has.
    pub fn abandon(&mut self, id: AlertId) {
        let groups = self.groups.values_mut().filter(|it| it.alert.id() == id);
        groups.for_each(|it| it.is_void = true);
        self.cancel(id);
    }

    /// Whether nothing is queued and no packed column is out.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
            && self.deliveries.is_empty()
            && self.marks.is_empty()
            && self.packed_columns.is_empty()
    }

    /// That of the next packed column that is no mark, if there is one to take.
    pub fn next_role(&self) -> Option<(Role, Priority)> {
        let key = self.deliveries.front().map(|_| (Role::Key, Priority::Bulk));
        self.ready
            .first()
            .map(|(role, (priority, _))| (*role, *priority))
            .or(key)
    }

    /// Each alert and key that has something to pack, with the role of that, the most pressing first.
    pub fn queued(&self) -> impl Iterator<Item = (AlertId, Role, Priority)> {
        let alerts = self.ready.iter();
        let alerts = alerts.map(|(role, rank)| (self.groups[rank].alert.id(), *role, rank.0));
        let marks = self
            .marks
            .iter()
            .map(|it| (it.0, Role::Mark, Priority::Express));
        marks
            .chain(alerts)
            .chain((self.deliveries.iter()).map(|it| (it.id, Role::Key, Priority::Bulk)))
    }

    /// Whether any of the alert or key is queued, in a packed column, or saved without its text.
    pub fn holds(&self, id: AlertId) -> bool {
        self.groups
            .values()
            .any(|it| it.alert.id() == id && !it.is_void)
            || self.deliveries.iter().any(|it| it.id == id)
            || self.marks.iter().any(|it| it.0 == id)
            || self.packed_columns.values().any(|it| match &it.contents {
                Contents::Alerts(_) => false,
                Contents::Key(key) => key.id == id,
                Contents::Mark(mark) => mark.0 == id,
            })
    }

    /// About how many more packed columns that show the alert there are.
    pub fn queued_columns(&self, id: AlertId) -> usize {
        let showing = self.ready.iter().filter(|(role, _)| *role == Role::Show);
        let groups = showing.map(|(_, rank)| &self.groups[rank]);
        let groups = groups.filter(|it| it.alert.id() == id);
        groups.map(Group::showing_columns).sum()
    }

    /// About how many more columns each alert has to pack in each role. An alert may come several times.
    pub fn columns_left(&self) -> impl Iterator<Item = (AlertId, Role, Priority, f32)> {
        self.ready.iter().flat_map(|(_, rank)| {
            let group = &self.groups[rank];
            let roles = [Role::Show, Role::Follow].into_iter();
            let left = roles.zip(group.columns_left()).filter(|it| it.1 > 0.0);
            left.map(|(role, columns)| (group.alert.id(), role, rank.0, columns))
        })
    }

    fn alerts_in(&self, contents: &Contents) -> BTreeSet<AlertId> {
        match contents {
            Contents::Alerts(loads) => {
                let ids = loads.iter().map(|(rank, _)| self.groups[rank].alert.id());
                ids.collect()
            }
            Contents::Key(delivery) => [delivery.id].into(),
            Contents::Mark(mark) => [mark.0].into(),
        }
    }

    /// How many of the alert's following records are in no packed column yet. Keep some queued while more are
    /// to come, or the packer will forget the text and send it again.
    pub fn queued_following(&self, alert: &Alert, priority: Priority) -> usize {
        let rank = self.ranks.get(&(priority, alert.address()));
        rank.map_or(0, |rank| self.groups[rank].following())
    }

    fn push_plain<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        role: Role,
        recipients: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        assert_eq!(alert.field_bytes, 0, "a merged text needs fields");
        let own = |(token, pair)| Recipient::Own {
            token,
            ratchet: self.ratchet(pair),
            fields: Box::default(),
            role,
        };
        self.add(
            alert,
            priority,
            Vec::from_iter(recipients.into_iter().map(own)),
        );
    }

    fn ratchet(&self, pair: &Pair) -> Ratchet {
        let mut pair = pair.clone();
        let bound = pair.bind_as_organizer(&self.device);
        bound.expect("enrolment refuses member keys of small order");
        pair.ratchet_in(self.era)
    }

    fn add(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = Recipient>,
    ) {
        self.serial += 1;
        let rank = self.ranks.entry((priority, alert.address()));
        let rank = *rank.or_insert((priority, self.serial));
        let group = self.groups.entry(rank);
        let group = group.or_insert_with(|| {
            let is_express = priority == Priority::Express;
            Group::new(alert.clone(), self.layout, self.spacing, is_express)
        });
        recipients
            .into_iter()
            .for_each(|recipient| group.push(recipient));
        self.refile(rank);
    }

    /// Nothing refers to a mark, so it has no name.
    fn seal(
        &self,
        contents: &Contents,
        day: Day,
        rng: &mut impl CryptoRng,
    ) -> (Vec<u8>, Option<Named>) {
        let (column, name) = match contents {
            Contents::Alerts(loads) => {
                let device = self.device.as_ref().as_ref();
                let plans = loads
                    .iter()
                    .map(|(rank, load)| self.groups[rank].plan(load, day, device));
                seal::column(&self.device, &Vec::from_iter(plans), self.layout, rng)
            }
            Contents::Key(delivery) => delivery.seal(&self.device, self.layout, day, rng),
            Contents::Mark((_, _, mark)) => {
                return (mark.seal(&self.device, self.layout, rng), None);
            }
        };
        (column, Some(name))
    }

    /// Fills the next column from the first few alerts. A segment that others link to comes first.
    fn plan(&mut self, next: &[(Role, Rank)], rng: &mut impl CryptoRng) -> Vec<(Rank, Load)> {
        let mut room = Room::new(self.layout);
        let mut loads = Vec::new();
        for (index, &(_, rank)) in next.iter().enumerate() {
            // A column is signed while the offer before it awaits its page.
            if let Some(page) = self.page {
                self.group(rank).keep_text_near(page + 2);
            }
            // A split text takes a reader two columns. That pays only if others wait behind it.
            let may_split = rank.0 != Priority::Express && index + 1 < next.len();
            while let Some(load) = self.group(rank).load(&mut room, may_split, rng) {
                let at = if load.is_findable() { 0 } else { loads.len() };
                let has_records = !matches!(load, Load::Tail(_));
                loads.insert(at, (rank, load));
                if has_records {
                    break;
                }
            }
            self.refile(rank);
        }
        loads
    }

    fn group(&mut self, rank: Rank) -> &mut Group {
        self.groups
            .get_mut(&rank)
            .expect("a group outlives its packed columns")
    }

    /// Restores the invariants of `ready` and `ranks` after a group has changed.
    fn refile(&mut self, rank: Rank) {
        let unsure = std::mem::take(&mut self.group(rank).unsure);
        self.unsure.extend(unsure);
        let group = &self.groups[&rank];
        self.ready.remove(&(Role::Show, rank));
        self.ready.remove(&(Role::Follow, rank));
        if !group.is_over() {
            self.ready.extend(group.role().map(|role| (role, rank)));
            return;
        }
        if !group.cancelled {
            self.ranks.remove(&(rank.0, group.alert.address()));
        }
        self.groups.remove(&rank);
    }
}
