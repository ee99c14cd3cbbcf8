//! What stays in memory: ids, channels, pairs and groups. Names and fields stay in the store.

mod pairs;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;

use indexmap::IndexMap;
use lantern_notification::Pair;
use lantern_protocol::{Bucket, Settings};
use lantern_sending::{Arrangement, Channel};
use roaring::RoaringBitmap;

use super::cut_offs::LeaveChecks;
use super::field_index::Values;
use super::language::Language;
use super::opt_outs::OptOuts;
use super::outdated::Outdated;
use super::person::{Group, MAX_PEOPLE};
use super::renamings::Renamings;
use super::roles::Roles;
use super::rows::{Entry, FIRST_FORMER, FormerPhone, Record, Summary};
use super::serials::Serials;
use super::uid::Uid;
use crate::error::{Error, Result};
use crate::names::group_key;
use crate::store::Store;
use pairs::Pairs;

/// Stands in an alert's audience for one who was removed, since her id is erased or is another's.
pub const GONE: &str = "someone who has left";

pub struct Roster {
    /// Of any version of the directory, since all give a member the same bucket.
    settings: Settings,
    arrangement: Arrangement,
    /// Each id, indexed by number, with a channel once enrolled. A removed person leaves a key that
    /// no id can equal.
    people: IndexMap<Box<str>, Option<Channel>>,
    /// Of each uid, by number.
    salts: Vec<u32>,
    pairs: Pairs,
    present: RoaringBitmap,
    enrolled: RoaringBitmap,
    followers: RoaringBitmap,
    pub opt_outs: OptOuts,
    /// By [`group_key`]: the spelling that was last given to anyone, and the members.
    groups: BTreeMap<String, (String, RoaringBitmap)>,
    /// How many people have each field.
    fields: BTreeMap<String, u32>,
    pub(super) values: Values,
    pub roles: Roles,
    /// What drafts may still call by an earlier name.
    pub renamings: Renamings,
    pub language: Language,
    pub outdated: Outdated,
    invitations: HashMap<u64, u32>,
    /// The invitation that each person last answered.
    pub(super) answered: HashMap<u64, u32>,
    /// The first bytes of each enrolled person's member key, and her number.
    phones: BTreeSet<(u32, u32)>,
    pub(super) former_phones: BTreeMap<u32, Channel>,
    pub(super) leave_checks: LeaveChecks,
    pub summary: Summary,
}

impl Roster {
    /// An entry that is missing or does not open is noted in the store, and left out.
    pub fn load(store: &Store, settings: &Settings, arrangement: Arrangement) -> Result<Self> {
        let count = store.next_number::<Entry>()? as usize;
        let mut roster = Self {
            settings: settings.clone(),
            arrangement,
            people: IndexMap::with_capacity(count.min(MAX_PEOPLE)),
            salts: Vec::with_capacity(count.min(MAX_PEOPLE)),
            pairs: Pairs::default(),
            present: RoaringBitmap::new(),
            enrolled: RoaringBitmap::new(),
            followers: RoaringBitmap::new(),
            opt_outs: OptOuts::default(),
            groups: BTreeMap::new(),
            fields: BTreeMap::new(),
            values: Values::default(),
            roles: store.sound_or_default(0)?,
            renamings: store.sound_or_default(0)?,
            language: store.sound_or_default(0)?,
            outdated: store.sound_or_default(0)?,
            invitations: HashMap::new(),
            answered: HashMap::new(),
            phones: BTreeSet::new(),
            former_phones: BTreeMap::new(),
            leave_checks: LeaveChecks::load(store)?,
            summary: Summary::default(),
        };
        let skip_to = |roster: &mut Self, end: u32| {
            for number in roster.end()..end {
                store.note_damage::<Entry>(number);
                roster.index(number, &Entry::Removed);
            }
        };
        // The number of a row that does not open cannot be trusted, so those are only counted.
        let mut unread = 0;
        store.scan(0, |number, entry| {
            unread += 1;
            if let Some(entry) = entry {
                skip_to(&mut roster, number);
                roster.index(number, &entry);
                unread = 0;
            }
            ControlFlow::Continue(())
        })?;
        let summary: Option<Summary> = store.sound(0)?;
        let end = (roster.end() + unread).max(summary.as_ref().map_or(0, |it| it.people));
        skip_to(&mut roster, end);
        store.each(|number, phone| roster.add_former_phone(number, &phone))?;
        store.each(|number, ids| roster.opt_outs.set_former_ids(number, &ids))?;
        roster.summary = summary.unwrap_or_else(|| roster.assumed_summary());
        Ok(roster)
    }

    /// With no record of what phones were told, as in a store of format 1, all are told.
    fn assumed_summary(&self) -> Summary {
        let last = self.former_phones.last_key_value();
        Summary {
            untold: &self.enrolled | RoaringBitmap::from_iter(self.former_phones.keys()),
            former_phones: last.map_or(0, |(number, _)| number - FIRST_FORMER + 1),
            serials: Serials::forgotten(),
            ..Summary::default()
        }
    }

    /// Whoever has this uid, or holds this id now.
    pub fn number(&self, id: &str) -> Result<u32> {
        let number = match Uid::parse(id) {
            Some(uid) => {
                (self.salts.get(uid.number as usize) == Some(&uid.salt)).then_some(uid.number)
            }
            None => self.people.get_index_of(id).map(|index| index as u32),
        };
        let number = number.filter(|number| self.present.contains(*number));
        number.ok_or_else(|| Error::UnknownPerson(id.into()))
    }

    /// The same for `UID@VERSION` too, whatever her version is.
    pub fn number_in_any_version(&self, id: &str) -> Result<u32> {
        self.number(Uid::with_version(id).map_or(id, |it| it.0))
    }

    pub fn count_opted_out(&self, among: &RoaringBitmap) -> u64 {
        self.opt_outs.present.intersection_len(among)
    }

    /// Everyone who has not opted out.
    pub fn willing(&self) -> RoaringBitmap {
        &self.present - &self.opt_outs.present
    }

    pub(super) fn willing_ids(&self) -> impl Iterator<Item = &str> {
        self.willing().into_iter().filter_map(|it| self.id(it))
    }

    pub fn willing_among(&self, people: &RoaringBitmap) -> RoaringBitmap {
        people - &self.opt_outs.present
    }

    /// The numbers in uids that were kept, whether or not those people are still on the roster.
    pub fn kept_numbers(&self, uids: &[String]) -> RoaringBitmap {
        let number = |it: &String| Uid::parse(it).map(|it| it.number).or(self.number(it).ok());
        uids.iter().filter_map(number).collect()
    }

    pub(super) fn uid(&self, number: u32) -> Uid {
        let salt = self.salts[number as usize];
        Uid { number, salt }
    }

    /// The uids of those who hold these ids now, for keeping.
    pub fn uids(&self, ids: &[String]) -> Vec<String> {
        let numbers = ids.iter().flat_map(|id| self.number_in_any_version(id));
        numbers.map(|it| self.uid(it).to_string()).collect()
    }

    /// Today's ids for uids that were kept. None leads to another person than its uid's.
    pub fn ids(&self, uids: &[String]) -> Vec<String> {
        let id = |uid: &String| match Uid::parse(uid) {
            Some(_) => (self.number(uid).ok().and_then(|it| self.id(it)))
                .unwrap_or(GONE)
                .into(),
            None => uid.clone(),
        };
        uids.iter().map(id).collect()
    }

    /// One more than the highest number.
    pub fn end(&self) -> u32 {
        self.people.len() as u32
    }

    /// How many more people fit.
    pub fn room(&self) -> u64 {
        MAX_PEOPLE.saturating_sub(self.people.len()) as u64
    }

    pub fn id(&self, number: u32) -> Option<&str> {
        let (id, _) = self.people.get_index(number as usize)?;
        self.present.contains(number).then_some(id)
    }

    pub fn arrangement(&self) -> Arrangement {
        self.arrangement
    }

    pub fn bucket(&self, number: u32) -> Option<Bucket> {
        self.channel(number).map(|it| it.bucket)
    }

    /// That of someone who is enrolled, or of a former phone.
    pub fn channel(&self, number: u32) -> Option<Channel> {
        match number {
            ..FIRST_FORMER => *self.people.get_index(number as usize)?.1,
            _ => self.former_phones.get(&number).copied(),
        }
    }

    /// That of someone who is enrolled.
    pub fn pair(&self, number: u32) -> Option<&Pair> {
        self.pairs.get(number)
    }

    /// Every channel, with those of `people` who are in it, in rising order.
    pub fn by_channel(
        &self,
        people: &RoaringBitmap,
    ) -> impl Iterator<Item = (Channel, Vec<u32>)> + use<> {
        let all = (self.arrangement).in_buckets((0..self.settings.buckets).map(Bucket));
        let mut channels = Vec::from_iter(all.map(|it| (it, Vec::new())));
        for person in people {
            if let Some(channel) = self.channel(person) {
                channels[self.arrangement.index(channel)].1.push(person);
            }
        }
        channels.into_iter()
    }

    /// The same for the channels that have any of them, at a cost that does not grow with the rest.
    pub fn channels_of(&self, people: &RoaringBitmap) -> Vec<(Channel, Vec<u32>)> {
        let all = u64::from(self.settings.buckets) * u64::from(self.arrangement.channels());
        if people.len() >= all {
            return Vec::from_iter(self.by_channel(people).filter(|it| !it.1.is_empty()));
        }
        let mut channels = BTreeMap::<_, Vec<_>>::new();
        for (channel, person) in people.iter().filter_map(|it| Some((self.channel(it)?, it))) {
            channels.entry(channel).or_default().push(person);
        }
        channels.into_iter().collect()
    }

    /// Each of `people` who has a channel, in rising order, with how many of them come before her there.
    pub fn with_ranks(&self, people: &RoaringBitmap) -> Vec<(u32, usize)> {
        let channels =
            usize::from(self.settings.buckets) * usize::from(self.arrangement.channels());
        let mut counts = vec![0; channels];
        let ranked = |person| {
            let count = &mut counts[self.arrangement.index(self.channel(person)?)];
            *count += 1;
            Some((person, *count - 1))
        };
        people.iter().filter_map(ranked).collect()
    }

    pub fn present(&self) -> &RoaringBitmap {
        &self.present
    }

    pub fn enrolled(&self) -> &RoaringBitmap {
        &self.enrolled
    }

    /// Those of them who are other organizers' agents, and pass her marked alerts on.
    pub fn followers(&self) -> &RoaringBitmap {
        &self.followers
    }

    /// Those of `numbers` that have no bucket.
    pub fn unreachable(&self, numbers: &RoaringBitmap) -> RoaringBitmap {
        let others = (numbers - &self.enrolled).into_iter();
        others.filter(|it| self.bucket(*it).is_none()).collect()
    }

    /// Those who have an unanswered invitation.
    pub fn invited(&self) -> RoaringBitmap {
        self.invitations.values().collect()
    }

    /// Whether any phone follows this organizer, or has been invited to.
    pub fn has_followers(&self) -> bool {
        !self.enrolled.is_empty() || !self.invitations.is_empty()
    }

    pub fn group(&self, name: &str) -> Result<&RoaringBitmap> {
        let group = self.groups.get(&group_key(name)).map(|(_, people)| people);
        group.ok_or_else(|| Error::UnknownGroup(name.into()))
    }

    /// The spelling in use for the group with this [`group_key`].
    pub(super) fn spelling(&self, key: &str) -> Option<&str> {
        self.groups.get(key).map(|(name, _)| name.as_str())
    }

    pub fn groups(&self) -> Vec<Group> {
        let describe = |(name, people): &(String, RoaringBitmap)| Group {
            name: name.clone(),
            people: people.len(),
            enrolled: people.intersection_len(&self.enrolled),
        };
        self.groups.values().map(describe).collect()
    }

    pub fn fields(&self) -> Vec<String> {
        self.fields.keys().cloned().collect()
    }

    /// How many people have the field, in any spelling.
    pub(super) fn count_having(&self, field: &str) -> u64 {
        let key = group_key(field);
        let spellings = self.fields.iter().filter(|it| group_key(it.0) == key);
        spellings.map(|it| u64::from(*it.1)).sum()
    }

    pub fn language_field(&self) -> Option<String> {
        (self.language).among(&self.fields(), |it| self.count_having(it))
    }

    /// What to remember of it before a change. Half of a list says nothing.
    pub fn language_to_keep(&self) -> Language {
        let field = (!self.summary.importing).then(|| self.language_field());
        Language(field.flatten().or(self.language.0.clone()))
    }

    pub(super) fn members_of_groups(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.groups.values().map(|it| &it.1)
    }

    pub(super) fn invitee(&self, invitation: u64) -> Option<u32> {
        self.invitations.get(&invitation).copied()
    }

    /// Everyone who is enrolled with this member key, and rarely someone who is not.
    pub(super) fn candidates(&self, member: &[u8]) -> impl Iterator<Item = u32> {
        let prefix = prefix(member);
        let phones = self.phones.range((prefix, 0)..=(prefix, u32::MAX));
        phones.map(|(_, number)| *number)
    }

    pub(super) fn add_former_phone(&mut self, number: u32, phone: &FormerPhone) {
        self.former_phones
            .insert(number, self.channel_of(&phone.pair));
    }

    fn channel_of(&self, pair: &Pair) -> Channel {
        self.arrangement.channel(&self.settings, pair.member())
    }

    pub(super) fn bucket_of(&self, pair: &Pair) -> Bucket {
        self.settings.bucket_of(pair.member())
    }

    /// `number` is the next one, or has just been unindexed.
    pub(super) fn index(&mut self, number: u32, entry: &Entry) {
        self.salts
            .resize(self.salts.len().max(number as usize + 1), 0);
        let (id, channel) = match entry {
            Entry::Present(record) if self.number(&record.person.id).is_err() => {
                self.index_record(number, record);
                let channel = record.pair.as_ref().map(|it| self.channel_of(it));
                (record.person.id.clone(), channel)
            }
            _ => (format!("\0{number}"), None),
        };
        self.opt_outs.index(number, entry);
        if number == self.end() {
            self.people.insert(id.into(), channel);
        } else if (self.people.replace_index(number as usize, id.into())).is_ok() {
            self.people[number as usize] = channel;
        }
    }

    fn index_record(&mut self, number: u32, record: &Record) {
        self.present.insert(number);
        self.salts[number as usize] = record.salt;
        if let Some(pair) = &record.pair {
            self.enrolled.insert(number);
            self.pairs.insert(number, pair);
            self.followers.extend(record.follows.then_some(number));
            self.phones.insert((prefix(pair.member()), number));
        }
        for name in &record.person.groups {
            let group = self.groups.entry(group_key(name));
            let (spelling, people) = group.or_default();
            spelling.clone_from(name);
            people.insert(number);
        }
        for field in record.person.fields.keys() {
            *self.fields.entry(field.clone()).or_default() += 1;
        }
        self.values.index(&self.roles, number, &record.person);
        self.answered.extend(record.answered.map(|id| (id, number)));
        self.invitations
            .extend(record.invitation.iter().map(|secret| (secret.id(), number)));
    }

    /// `entry` is `None` if it could not be read.
    pub(super) fn unindex(&mut self, number: u32, entry: Option<&Entry>) {
        self.present.remove(number);
        self.enrolled.remove(number);
        self.pairs.remove(number);
        self.followers.remove(number);
        self.opt_outs.unindex(number, entry);
        match entry {
            Some(Entry::Present(record)) => self.unindex_record(number, record),
            Some(_) => {}
            None => {
                self.values.unindex(&self.roles, number, None);
                (self.groups).retain(|_, (_, people)| !people.remove(number) || !people.is_empty());
                self.answered.retain(|_, person| *person != number);
                self.invitations.retain(|_, invitee| *invitee != number);
                self.phones.retain(|(_, owner)| *owner != number);
            }
        }
    }

    fn unindex_record(&mut self, number: u32, record: &Record) {
        (self.values).unindex(&self.roles, number, Some(&record.person));
        for key in record.person.groups.iter().map(|name| group_key(name)) {
            let group = self.groups.get_mut(&key);
            if group.is_some_and(|(_, people)| people.remove(number) && people.is_empty()) {
                self.groups.remove(&key);
            }
        }
        for field in record.person.fields.keys() {
            match self.fields.get_mut(field) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.fields.remove(field)),
            }
        }
        if let Some(pair) = &record.pair {
            self.phones.remove(&(prefix(pair.member()), number));
        }
        record.answered.and_then(|id| self.answered.remove(&id));
        if let Some(secret) = &record.invitation {
            self.invitations.remove(&secret.id());
        }
    }
}

fn prefix(member: &[u8]) -> u32 {
    u32::from_le_bytes(member.as_chunks().0[0])
}
