//! Reads a stream: finds a member's records, gathers their runs from the look-back, and verifies them.
//!
//! Until its proof holds, all that she keeps of a run is where she saw her record. So nothing that
//! others publish can spoil it or push it out.

use aes::Block;
use aes::cipher::BlockCipherEncrypt;
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use super::column::{self, Back, CELL_BYTES, Name, Sign, Signs, block, prefix};
use super::proof::{Blind, Spot, Statement};
use super::record::{Record, number};
use super::rest::Link;
use super::seal::{fields_key, mask_fields};
use super::shape::{MAX_COLUMNS, Progress, Shape};
use crate::alert::MAX_MESSAGE_BYTES;
use crate::holder::Holder;
use crate::pair::Day;
use crate::symmetric::{Secret, xor};
use crate::verified::Key;
use crate::{Columns, LOOKBACK_PAGES, Layout};

/// Bounds the proofs that one column can have her check under one name. The chance that this many
/// false starts come before the true one is under 2⁻⁵⁰.
const MAX_STARTS: usize = 4;
/// One name goes on in a column. That this many others seem to is as unlikely, unless it is made so.
const MAX_NAMES: usize = 12;
/// Bounds the searches from later pages that one page out of order can cause.
const MAX_RETRIES: usize = 2 * MAX_COLUMNS;
/// A writer leaves few runs unfinished. Only the organizer can fill this, at the cost of her own oldest.
const MAX_WAITING: usize = 64;
/// So many runs with a rest are remembered, or replays of them could push out one that waits.
const MAX_REMEMBERED: usize = 1024;
/// Cells tried at a time, on the stack.
const BATCH_CELLS: usize = 16;

/// What a member keeps between pages.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reader {
    /// Her own come first, since anyone in a cohort can make more of its.
    sightings: Vec<Sighting>,
    waiting: Vec<Waiting>,
    /// Each with its record's day and its proof's page.
    remembered: Vec<([u8; 8], Day, u64)>,
}

/// What seems to be a record of hers. It lasts for as long as the look-back reaches it.
#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    name: Name,
    spot: Spot,
    /// Her place in the cohort, if the record is a cohort's.
    position: Option<u8>,
    fields_key: Secret<16>,
    day: Day,
    page: u64,
}

/// A message that the organizer has vouched for to this member.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Proved {
    /// That of her record's page.
    pub day: Day,
    pub pseudonym: Key,
    pub of_cohort: bool,
    /// Her place among the run's records.
    pub record: usize,
    pub fields: Option<Vec<u8>>,
    pub message: Vec<u8>,
}

/// One that lacks some of its rest.
#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    name: Name,
    link: Link,
    start: Proved,
}

/// A run whose proof holds.
struct Run {
    device: [u8; 32],
    shape: Shape,
    body: Vec<u8>,
    spots: Vec<Spot>,
    blinds: Vec<Blind>,
}

impl Reader {
    /// Returns what `page` completes. `others` are the pages at hand around it, and are read only if a run needs them.
    pub fn scan<'a>(
        &mut self,
        holders: &[Holder],
        device: &VerifyingKey,
        page: &'a Columns,
        others: impl Iterator<Item = &'a Columns> + Clone,
        is_in_order: bool,
    ) -> Vec<Proved> {
        let mut proved = Vec::new();
        (self.sightings).retain(|it| {
            it.page.abs_diff(page.number()) <= LOOKBACK_PAGES
                || (is_in_order && it.page > page.number())
        });
        for column in page.iter() {
            self.look(holders, page, column);
        }
        if self.sightings.is_empty() && self.waiting.is_empty() {
            return proved;
        }
        let pages = std::cell::LazyCell::new(|| {
            let others = others.filter(|it| it.layout == page.layout);
            let mut pages = Vec::from_iter([page].into_iter().chain(others));
            pages.sort_by_key(|it| std::cmp::Reverse(it.number()));
            pages.dedup_by_key(|it| it.number());
            pages
        });
        let pages = || pages.iter().copied();
        self.follow(device, page, pages, &mut { usize::MAX }, &mut proved);
        if !is_in_order && self.has_part_in(page) {
            let mut retries = MAX_RETRIES;
            for later in pages().rev().filter(|it| it.number() > page.number()) {
                self.follow(device, later, pages, &mut retries, &mut proved);
            }
        }
        self.sightings.shrink_to_fit();
        proved
    }

    /// How many of her own records wait for the rest of their text.
    pub fn waiting(&self) -> usize {
        self.waiting.iter().filter(|it| !it.start.of_cohort).count()
    }

    pub fn forget_before(&mut self, today: Day) {
        self.sightings.retain(|it| it.day.last_of_wait() >= today);
        self.waiting
            .retain(|it| it.start.day.last_of_wait() >= today);
        self.remembered.retain(|it| it.1.last_of_wait() >= today);
    }

    /// Tries each key's pad at each cell, as a run's name and as the pad of a record. This is all that a
    /// phone does with almost every column.
    fn look(&mut self, holders: &[Holder], page: &Columns, column: &[u8]) {
        let (salt, payload) = column::split(column);
        let (signs, cells) = (Signs::new(salt), payload.as_chunks::<CELL_BYTES>().0);
        // More than the runs that fit a column. Her own key comes first.
        let mut most = cells.len() / 4 + 4;
        for holder in holders {
            let cipher = holder.records.cipher();
            for (first, batch) in (0..).step_by(BATCH_CELLS).zip(cells.chunks(BATCH_CELLS)) {
                let mut pads: [Block; BATCH_CELLS] =
                    std::array::from_fn(|at| block(salt, (first + at) as u8));
                cipher.encrypt_blocks(&mut pads);
                pads.iter_mut().for_each(|it| it[CELL_BYTES] = 0);
                let mut names = [pads, pads];
                for (name, record) in names[1].iter_mut().zip(batch) {
                    let shift = holder.records.times(number(record)) << 8;
                    name.0 = (u128::from_be_bytes(name.0) ^ shift).to_be_bytes();
                }
                let mut found = names;
                signs.0.encrypt_blocks(found.as_flattened_mut());
                for (at, cell) in (first..first + batch.len()).enumerate() {
                    let (as_first, as_record) = (Sign(found[0][at]), Sign(found[1][at]));
                    let before = &payload[..cell * CELL_BYTES];
                    let seems = [
                        batch[at].starts_with(&as_first.start()),
                        as_record.goes_on(salt) || as_record.starts(before).next().is_some(),
                    ];
                    for way in (0..2).filter(|it| seems[*it]).take(most) {
                        let name = Secret(prefix(&names[way][at]));
                        most -= 1;
                        self.note(Sighting {
                            spot: Spot {
                                salt: *salt,
                                cell: cell as u8,
                                record: [Record::default(), batch[at]][way],
                            },
                            position: holder.position,
                            fields_key: fields_key(&holder.key, &name),
                            day: Day::at(page.time_ms()),
                            page: page.number(),
                            name,
                        });
                    }
                }
            }
        }
    }

    /// Anyone can publish a copy of a column, and the writer may count on the last.
    fn note(&mut self, new: Sighting) {
        match (self.sightings.iter_mut()).find(|it| it.spot == new.spot && it.name == new.name) {
            Some(held) => held.page = held.page.max(new.page),
            None if new.position.is_some() => self.sightings.push(new),
            None => (self.sightings).insert(
                self.sightings.partition_point(|it| it.position.is_none()),
                new,
            ),
        }
    }

    fn has_part_in(&self, page: &Columns) -> bool {
        page.iter().map(column::split).any(|(salt, payload)| {
            let signs = Signs::new(salt);
            let names = (self.sightings.iter().map(|it| &it.name))
                .chain(self.waiting.iter().map(|it| &it.name));
            names
                .map(|it| signs.of(it))
                .any(|it| is_in(&it, salt, payload))
        })
    }

    /// Takes the runs whose proofs end in `page`, and its pieces of rests. `pages` gives all, newest first.
    fn follow<'a, I: Iterator<Item = &'a Columns>>(
        &mut self,
        device: &VerifyingKey,
        page: &'a Columns,
        pages: impl Fn() -> I,
        searches: &mut usize,
        proved: &mut Vec<Proved>,
    ) {
        let reach = page.number().saturating_sub(LOOKBACK_PAGES)..page.number();
        for (index, column) in page.iter().enumerate() {
            let (salt, payload) = column::split(column);
            let signs = Signs::new(salt);
            for it in (self.waiting.iter_mut()).filter(|it| signs.of(&it.name).goes_on(salt)) {
                let plain = unmask(&it.name, column);
                it.start
                    .message
                    .extend(it.link.take(&plain).unwrap_or_default());
            }
            let mut names = Vec::new();
            for Sighting { name, .. } in &self.sightings {
                let has_room = names.len() < MAX_NAMES + page.layout.cells() / 4;
                if has_room
                    && *searches > 0
                    && is_in(&signs.of(name), salt, payload)
                    && !names.contains(name)
                {
                    names.push(name.clone());
                    *searches -= 1;
                }
            }
            for name in names {
                let earlier = std::iter::once(()).flat_map(|()| pages());
                let earlier = (earlier.filter(|it| reach.contains(&it.number())))
                    .map(|it| (it, it.iter().len()));
                let before = [(page, index)].into_iter().chain(earlier);
                let before =
                    before.flat_map(|(page, end)| (0..end).rev().map(move |it| (page, it)));
                if let Some(run) = Run::ending_in(column, before, &name, device, page.layout) {
                    self.take(&name, &run, page.number(), proved);
                }
            }
            let whole = self.waiting.extract_if(.., |it| it.link.bytes == 0);
            proved.extend(whole.map(|it| it.start));
        }
    }

    /// Opens the run for each record of hers that its proof covers.
    fn take(&mut self, name: &Name, run: &Run, page: u64, proved: &mut Vec<Proved>) {
        let mut opened = Vec::new();
        self.sightings.retain(|it| {
            let start = (it.name == *name).then(|| run.open(it)).flatten();
            start.map(|it| opened.push(it)).is_none()
        });
        let Some(link) = run
            .body
            .last_chunk()
            .filter(|_| run.shape.has_rest)
            .map(Link::decode)
        else {
            return proved.extend(opened);
        };
        let fits = run.shape.message_bytes + usize::from(link.bytes) <= MAX_MESSAGE_BYTES;
        let is_new = self.waiting.iter().all(|it| it.name != *name);
        let Some(start) = opened.pop().filter(|_| fits && is_new) else {
            return;
        };
        let id = crate::symmetric::hash("remembered", &[&name.0]);
        match self.remembered.iter().find(|it| it.0 == id) {
            Some(first) if first.2 < page => return,
            Some(_) => {}
            None => push_within(&mut self.remembered, (id, start.day, page), MAX_REMEMBERED),
        }
        let name = name.clone();
        push_within(
            &mut self.waiting,
            Waiting { name, link, start },
            MAX_WAITING,
        );
    }
}

impl Run {
    /// Goes back from `last` to the run's start. `before` gives the columns in reach, newest first.
    fn ending_in<'a>(
        last: &'a [u8],
        mut before: impl Iterator<Item = (&'a Columns, usize)>,
        name: &Name,
        device: &VerifyingKey,
        layout: Layout,
    ) -> Option<Self> {
        let (mut columns, mut tries) = (vec![last], 0..MAX_STARTS);
        loop {
            let (salt, payload) = column::split(columns[0]);
            let sign = Signs::new(salt).of(name);
            for (cell, _) in sign.starts(payload).zip(&mut tries) {
                if let Some(run) = Self::read(&columns, cell, name, device, layout) {
                    return Some(run);
                }
            }
            (sign.goes_on(salt) && columns.len() < MAX_COLUMNS).then_some(())?;
            let is_previous = Back::from(name, salt);
            let (page, index) =
                before.find(|(page, index)| is_previous(&page.digests()[*index]))?;
            columns.insert(0, page.column(index));
        }
    }

    /// The run that starts at `cell` of the first column, if its proof ends in the last, and holds.
    fn read(
        columns: &[&[u8]],
        mut cell: usize,
        name: &Name,
        device: &VerifyingKey,
        layout: Layout,
    ) -> Option<Self> {
        let first = unmask(name, columns[0]);
        let shape = Shape::decode(prefix(&first[cell * CELL_BYTES + column::START_BYTES..]))?;
        (shape.columns(cell, layout) == columns.len()).then_some(())?;
        let (mut progress, mut body, mut spots) = (Progress::default(), Vec::new(), Vec::new());
        for column in columns {
            let ((&salt, payload), plain) = (column::split(column), unmask(name, column));
            let part = shape.advance(&mut progress, std::mem::take(&mut cell), layout);
            body.extend(part.places().map(|it| plain[it]));
            for cell in part.cells {
                let record = match spots.len() {
                    0 => Record::default(),
                    _ => prefix(&payload[cell * CELL_BYTES..]),
                };
                let cell = cell as u8;
                spots.push(Spot { salt, cell, record });
            }
        }
        let proof = body.split_off(shape.body_bytes());
        let mut statement = Statement::new(device, name, shape, &body);
        spots.iter().for_each(|it| statement.add(it));
        let blinds = statement.verify(device, &prefix(&proof))?;
        Some(Self {
            device: device.to_bytes(),
            shape,
            body,
            spots,
            blinds,
        })
    }

    fn open(&self, sighting: &Sighting) -> Option<Proved> {
        let (shape, position) = (self.shape, sighting.position);
        let record = self.spots.iter().position(|it| *it == sighting.spot)?;
        (position.is_some() == (record < shape.cohorts)).then_some(())?;
        let mut fields = self.body[shape.fields_at(record)..][..shape.field_bytes].to_vec();
        mask_fields(&sighting.fields_key, record, &mut fields);
        Some(Proved {
            day: sighting.day,
            pseudonym: Key::Encoded {
                device: self.device,
                blind: *self
                    .blinds
                    .get(shape.pseudonyms_before(record) + usize::from(position.unwrap_or(0)))?,
            },
            of_cohort: position.is_some(),
            record,
            fields: (shape.field_bytes > 0).then_some(fields),
            message: self.body[shape.fields_at(shape.records)..][..shape.message_bytes].to_vec(),
        })
    }
}

fn is_in(sign: &Sign, salt: &column::Salt, payload: &[u8]) -> bool {
    sign.goes_on(salt) || sign.starts(payload).next().is_some()
}

fn unmask(name: &Name, column: &[u8]) -> Vec<u8> {
    let (salt, payload) = column::split(column);
    let mut plain = column::key_stream(name, salt, payload.len());
    xor(&mut plain, payload);
    plain
}

fn push_within<T>(list: &mut Vec<T>, new: T, most: usize) {
    list.push(new);
    list.drain(..list.len().saturating_sub(most));
}
