//! What sending reads: for notifications that wait as two numbers, the content and the pairs.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use lantern_notification::{Alert, Content, Fields, Layout, Pair};
use lantern_sending::{Batch, Exposure, Notification};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::alert::State;
use super::merge::Template;
use super::snapshot::Reader;
use super::table::{Outbox, encode};
use crate::error::{Error, Result};
use crate::roster::person::Person;
use crate::roster::{Roster, TooSoon, rows};
use crate::store::{SealedRows, Store, unless_damaged};
use crate::threads::pace;

/// The most recipients that go to a writer at once. Each costs ten times the memory there.
const BATCH_RECIPIENTS: usize = 64;
/// For fewer in a channel, a template and fields take no fewer columns than whole texts.
pub const LEAST_MERGED: usize = 3;
/// How many recipients' values decide the length of a merged alert's fields.
const SAMPLED: u64 = 128;

/// An alert's number, and that of one of its [parts](super::Stored::part_of).
type TextNumber = (u32, usize);
type Enrolled = (Person, Pair);

/// Shared by several signers at once. Compressing takes longer than signing, so no lock is held for it.
pub struct Source<'a> {
    /// Whoever needs both locks takes this one first.
    outbox: Arc<Mutex<&'a mut Outbox>>,
    store: Arc<Mutex<&'a mut Store>>,
    /// The rows that were read for this signer before it began.
    ahead: Option<SealedRows<rows::Entry>>,
    /// As in the outbox, to be read with no lock.
    merging: Arc<RoaringBitmap>,
    roster: &'a Roster,
    layout: Layout,
    too_soon: Option<TooSoon>,
}

impl lantern_sending::Source for Source<'_> {
    type Error = Error;

    /// Those are not to go whose alert has ended, who have no phone, or whose text cannot be made. The
    /// last are held.
    fn next(&self, backlog: &mut VecDeque<Notification>) -> Result<Vec<Batch>> {
        pace();
        let Some(number) = backlog.front().map(|it| it.alert) else {
            return Ok(Vec::new());
        };
        let run = backlog.iter().take(BATCH_RECIPIENTS + LEAST_MERGED);
        let count = match run.take_while(|it| it.alert == number).count() {
            count if count == BATCH_RECIPIENTS + LEAST_MERGED => BATCH_RECIPIENTS,
            rest => rest,
        };
        let run = backlog
            .drain(..count)
            .filter(|it| self.roster.bucket(it.person).is_some());
        let run = Vec::from_iter(run);
        let mut outbox = self.outbox.lock();
        if !outbox.open.numbers.contains(number) {
            return Ok(Vec::new());
        }
        let stored = match outbox.cached(number) {
            Some(stored) => stored,
            None => outbox.get(&self.store.lock(), number)?,
        };
        if stored.state() != State::Queued {
            return Ok(Vec::new());
        }
        let hers = |it: &Notification| stored.part_of(it.person);
        let parts = (run.chunk_by(|a, b| hers(a) == hers(b))).map(|run| (run, hers(&run[0])));
        let parts = Vec::from_iter(parts.map(|(run, it)| (run, it, stored.content_of(it))));
        let (is_notice, merge) = (stored.is_notice, stored.merge);
        let is_shared = stored.recipients().len() > 1;
        drop(outbox);
        let mut batches = Vec::new();
        for (run, text, content) in parts {
            match () {
                () if is_notice => batches.extend(self.notices(run, &content)?),
                () if merge => batches.extend(self.merged((number, text), run, &content)?),
                () => {
                    let pairs =
                        (run.iter()).filter_map(|it| Some((*it, self.roster.pair(it.person)?)));
                    let pairs = pairs.filter(|(it, pair)| !self.hold_if_stranded(*it, pair));
                    let pairs = pairs.map(|(it, pair)| (it.into(), pair.clone()));
                    let alert = match is_shared {
                        true => self.encoded((number, text), || encode(content).map(Some))?,
                        false => Some(encode(content)?),
                    };
                    batches.extend(alert.map(|alert| batch(alert, pairs.collect())));
                }
            }
        }
        Ok(batches)
    }

    fn pair(&self, person: u32) -> Result<Option<Pair>> {
        Ok(self.roster.pair(person).cloned())
    }
}

impl<'a> Source<'a> {
    pub fn new(
        store: &'a mut Store,
        outbox: &'a mut Outbox,
        roster: &'a Roster,
        layout: Layout,
    ) -> Self {
        let (too_soon, merging) = (outbox.too_soon, outbox.merging.clone().into());
        Self {
            merging,
            outbox: Arc::new(outbox.into()),
            store: Arc::new(store.into()),
            ahead: None,
            roster,
            layout,
            too_soon,
        }
    }

    /// A source that has read the rows of the first of these already, if their alert is merged.
    pub fn with_rows_of<'n>(
        &self,
        upcoming: impl Iterator<Item = &'n Notification>,
    ) -> Result<Self> {
        let mut upcoming = upcoming.take(BATCH_RECIPIENTS + LEAST_MERGED).peekable();
        let is_merged = (upcoming.peek()).is_some_and(|it| self.merging.contains(it.alert));
        let people =
            (upcoming.map(|it| it.person)).filter(|it| self.roster.enrolled().contains(*it));
        Ok(Self {
            ahead: (is_merged.then(|| self.store.lock().fetch(people))).transpose()?,
            merging: self.merging.clone(),
            outbox: self.outbox.clone(),
            store: self.store.clone(),
            ..*self
        })
    }

    /// Call it before any column that could show these an alert is offered.
    pub fn write_ahead(&self, packed: Vec<Exposure>) -> Result<()> {
        let mut outbox = self.outbox.lock();
        outbox.write_ahead(&self.store.lock(), self.roster, packed)
    }

    /// As [`Self::read`] with [`enrolled`], but whole rows are opened without the lock.
    fn enrolled(&self, run: &[Notification]) -> Result<Vec<(Notification, Enrolled)>> {
        let people = || run.iter().map(|it| it.person);
        let sealed = match &self.ahead {
            Some(ahead) if ahead.numbers().take(run.len()).eq(people()) => ahead,
            _ => &{
                let store = self.store.lock();
                store.fetch(people())?
            },
        };
        let mut found = Vec::with_capacity(run.len());
        for (&each, (_, entry)) in run.iter().zip(sealed.open()) {
            match entry {
                Some(rows::Entry::Present(rows::Record {
                    person,
                    pair: Some(pair),
                    ..
                })) => found.push((each, (person, pair))),
                _ => found.extend(self.read(&[each], enrolled)?),
            }
        }
        Ok(found)
    }

    /// What `read` finds for each. Those whose rows are damaged are held.
    fn read<T>(
        &self,
        run: &[Notification],
        read: impl Fn(&Store, u32) -> Result<T>,
    ) -> Result<Vec<(Notification, T)>> {
        // Signers that took the lock for each row would spend more time waking each other than reading.
        let lock = self.store.lock();
        let rows = run.iter().map(|it| unless_damaged(read(&lock, it.person)));
        let rows: Vec<_> = rows.collect::<Result<_, _>>()?;
        drop(lock);
        let mut found = Vec::with_capacity(run.len());
        for (&each, row) in run.iter().zip(rows) {
            match row {
                Some(row) => found.push((each, row)),
                None => self.hold(each),
            }
        }
        Ok(found)
    }

    fn hold_if_stranded(&self, notification: Notification, pair: &Pair) -> bool {
        let is_stranded = self.too_soon.is_some_and(|it| it.strands(pair));
        if is_stranded {
            self.hold(notification);
        }
        is_stranded
    }

    fn hold(&self, notification: Notification) {
        let held = &mut self.outbox.lock().held;
        held.entry(notification.alert)
            .or_default()
            .insert(notification.person);
    }

    /// The same encoding for as long as the alert is open.
    fn encoded(
        &self,
        (number, text): TextNumber,
        encode: impl FnOnce() -> Result<Option<Alert>>,
    ) -> Result<Option<Alert>> {
        if let Some(known) = (self.outbox.lock().encoded.get(&number)).and_then(|it| it.get(&text))
        {
            return Ok(known.clone());
        }
        let (encoded, mut outbox) = (encode()?, self.outbox.lock());
        let texts = outbox.encoded.entry(number).or_default();
        Ok(texts.entry(text).or_insert(encoded).clone())
    }

    fn notices(&self, run: &[Notification], content: &Content) -> Result<Vec<Batch>> {
        let notices = self.read(run, |store, number| self.roster.notice(store, number))?;
        let notices =
            (notices.into_iter()).filter(|(to, it)| !self.hold_if_stranded(*to, &it.pair));
        let each = notices.map(|(to, it)| {
            let content = it.content(content.id, content.sent_ms);
            Ok(batch(encode(content)?, vec![(to.into(), it.pair)]))
        });
        each.collect()
    }

    /// One batch for those whose values fit the template's fields, and a whole text for each of the rest.
    fn merged(
        &self,
        number: TextNumber,
        run: &[Notification],
        content: &Content,
    ) -> Result<Vec<Batch>> {
        let template = Template::parse(&content.text)?;
        let shared = match run.len() >= LEAST_MERGED {
            true => self.encoded(number, || self.template(number, content, &template))?,
            false => None,
        };
        let (mut shared, mut batches) = (shared.map(|alert| batch(alert, Vec::new())), Vec::new());
        let mut enrolled = self.enrolled(run)?;
        enrolled.retain(|(to, (_, pair))| !self.hold_if_stranded(*to, pair));
        let people = enrolled.iter_mut().map(|(to, it)| (to.person, &mut it.0));
        self.as_confirmed(number.0, &template, people)?;
        for (to, (person, pair)) in enrolled {
            if let Some(shared) = &mut shared
                && let Some(fields) = template.coded_values(&person)
                && shared.alert.takes(&fields, self.layout)
            {
                shared.pairs.push((to.into(), pair));
                shared.fields.push(fields);
            } else if let Ok(text) = template.fill(&person) {
                let alert = encode(Content {
                    text,
                    ..content.clone()
                })?;
                batches.push(batch(alert, vec![(to.into(), pair)]));
            } else {
                self.hold(to);
            }
        }
        batches.extend(shared.filter(|it| !it.pairs.is_empty()));
        Ok(batches)
    }

    /// Gives these people the values that the alert has for them.
    fn as_confirmed<'p>(
        &self,
        alert: u32,
        template: &Template,
        mut people: impl Iterator<Item = (u32, &'p mut Person)>,
    ) -> Result<()> {
        let (mut outbox, store) = (self.outbox.lock(), &self.store.lock());
        let reader = match outbox.values.entry(alert) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => it.insert(Reader::load(store, alert)?),
        };
        people.try_for_each(|it| reader.apply(store, &template.fields, it))
    }

    fn template(
        &self,
        (number, text): TextNumber,
        content: &Content,
        template: &Template,
    ) -> Result<Option<Alert>> {
        let (mut outbox, store) = (self.outbox.lock(), &self.store.lock());
        let alert = outbox.get(store, number)?;
        let all = &alert.parts(alert.recipients())[text];
        let places = (0..all.len()).step_by(all.len().div_ceil(SAMPLED).max(1) as usize);
        let sampled = places.filter_map(|it| all.select(it as u32));
        let mut sample: Vec<Fields> = Vec::new();
        let mut reader = Reader::load(store, number)?;
        for person in sampled.filter(|it| self.roster.bucket(*it).is_some()) {
            if let Some(mut record) = unless_damaged(rows::record(store, person))? {
                reader.apply(store, &template.fields, (person, &mut record.person))?;
                sample.extend(template.coded_values(&record.person));
            }
        }
        let merged = Alert::merged(content, &template.pieces(), &sample, self.layout);
        merged.map_err(|error| Error::Invalid(error.to_string()))
    }
}

fn batch(alert: Alert, pairs: Vec<(u64, Pair)>) -> Batch {
    Batch {
        alert,
        pairs,
        fields: Vec::new(),
    }
}

fn enrolled(store: &Store, number: u32) -> Result<Enrolled> {
    let record = rows::record(store, number)?;
    let pair = record
        .pair
        .ok_or_else(|| store.note_damage::<rows::Entry>(number))?;
    Ok((record.person, pair))
}
