//! Waiting alerts and kept values become snapshots.
//!
//! Release 0.7.0 made a text from the roster, with copies of the values that had changed since: *editions* of a
//! whole field for a series, and single *texts*. Each alert gets what that would give it now. A series that has
//! ended with no copy gets nothing, since the store would grow by every merged alert that was ever sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::super::rows::rewrite;
use super::frozen::{Alert, Heading, Person, To};
use crate::names::group_key;
use crate::store::migrations::frozen::{ALERTS, PEOPLE, ROLES, SUMMARY};
use crate::store::vault::Vault;
use crate::store::{file, spares};

const KEPT: i64 = 34;
const RENAMINGS: i64 = 42;
const EDITIONS: i64 = 43;
const SNAPSHOTS: i64 = 44;
const BLOCKS: i64 = 45;
const UPGRADED: i64 = 84;
const BLOCK_PEOPLE: usize = 256;
/// On a longer roster, only an alert for everyone, or whose audience may grow, has people beyond those whom it is for.
const SHORT_ROSTER: u32 = 20_000;

type EditionId = (u32, u64);
type ByKey<T> = BTreeMap<String, T>;

#[derive(Clone, Default, PartialEq, Deserialize)]
struct Values {
    fields: Vec<(String, String)>,
    built_in: Option<String>,
}

#[derive(Deserialize)]
enum Copied {
    Fixed(Values),
    Present,
    Awaited(String),
}

#[derive(Default, Deserialize)]
struct Kept {
    editions: BTreeMap<EditionId, Copied>,
    texts: BTreeMap<(u32, String), Values>,
}

#[derive(Deserialize)]
struct Edition {
    id: EditionId,
    key: String,
    people: Vec<Range<u32>>,
    _blanks: RoaringBitmap,
    released: RoaringBitmap,
}

#[derive(Default, Deserialize)]
struct Editions {
    closed: Vec<Edition>,
    _newcomers: ByKey<RoaringBitmap>,
    awaited: ByKey<RoaringBitmap>,
}

#[derive(Default, Serialize)]
struct Layer {
    first_row: u32,
    mark: u64,
    starts: Vec<u32>,
    people: RoaringBitmap,
    /// The names of each, and who has a blank.
    columns: Vec<(Vec<String>, RoaringBitmap)>,
    stamp: Option<u64>,
}

struct Rows<'a>(&'a Transaction<'a>, &'a Vault);

struct Conversion<'a> {
    rows: Rows<'a>,
    headings: Vec<Heading>,
    new_names: ByKey<String>,
    next_row: u32,
    /// By series and field's key, the last version so far whose texts had that field, and so its copies.
    last_to_merge: BTreeMap<u32, ByKey<u32>>,
}

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let rows = Rows(db, vault);
    let (has_copies, mut alerts) = (alerts_with_copies(db, vault)?, Vec::new());
    let mut wanted = RoaringBitmap::new();
    rewrite(db, vault, EDITIONS, |series, _| {
        wanted.insert(series);
        None
    })?;
    rewrite(db, vault, ALERTS, |number, row| {
        let alert: Alert = postcard::from_bytes(row).ok()?;
        let series = alert.series().unwrap_or(number);
        if alert.merge && (alert.is_open() || has_copies.contains(number)) {
            wanted.insert(series);
        }
        alerts.push((number, series));
        None
    })?;
    let (_, new_names): (ByKey<String>, _) = rows.get(RENAMINGS, 0)?.flatten().unwrap_or_default();
    let (_, end): (RoaringBitmap, u32) = rows.get(SUMMARY, 0)?.flatten().unwrap_or_default();
    let upgraded_ms = rows.get(UPGRADED, 0)?.flatten().unwrap_or(0);
    let mut conversion = Conversion {
        headings: rows.get(ROLES, 0)?.flatten().unwrap_or_default(),
        rows,
        new_names,
        next_row: 0,
        last_to_merge: BTreeMap::new(),
    };
    for (number, series) in alerts.into_iter().filter(|it| wanted.contains(it.1)) {
        conversion.alert((number, series), end, upgraded_ms)?;
    }
    // Stores that have no second copy yet have neither.
    let has_spares = spares::exist(db)?;
    for table in [KEPT, EDITIONS].into_iter().filter(|_| has_spares) {
        file::delete_rows(db, table << 32..=table << 32 | i64::from(u32::MAX))?;
    }
    Ok(())
}

fn alerts_with_copies(
    db: &Transaction,
    vault: &Vault,
) -> Result<RoaringBitmap, rusqlite_migration::HookError> {
    let mut alerts = RoaringBitmap::new();
    rewrite(db, vault, KEPT, |_, row| {
        let kept: Kept = postcard::from_bytes(row).ok()?;
        alerts.extend(kept.texts.keys().map(|it| it.0));
        None
    })?;
    Ok(alerts)
}

impl Rows<'_> {
    /// How a row begins. `None` if there is none, and `Some(None)` if it is damaged.
    fn get<T: DeserializeOwned>(
        &self,
        table: i64,
        number: u32,
    ) -> rusqlite::Result<Option<Option<T>>> {
        let place = table << 32 | i64::from(number);
        Ok(spares::copy(self.0, "rows", place)?.map(|sealed| {
            let plain = self.1.open_or_mend(&place.to_be_bytes(), &sealed)?;
            Some(postcard::take_from_bytes(&plain).ok()?.0)
        }))
    }

    /// `None` if it is damaged.
    fn or_default<T: DeserializeOwned + Default>(
        &self,
        table: i64,
        number: u32,
    ) -> rusqlite::Result<Option<T>> {
        Ok(self.get(table, number)?.unwrap_or(Some(T::default())))
    }

    fn put(&self, table: i64, number: u32, row: &impl Serialize) -> rusqlite::Result<()> {
        let place = table << 32 | i64::from(number);
        let plain = postcard::to_stdvec(row).expect("rows are plain data");
        file::write_row(self.0, place, &self.1.seal(&place.to_be_bytes(), plain))
    }
}

impl Conversion<'_> {
    /// The roster's numbers stop at `end`. No copies were made before `upgraded_ms`.
    fn alert(
        &mut self,
        (number, series): (u32, u32),
        end: u32,
        upgraded_ms: u64,
    ) -> rusqlite::Result<()> {
        let alert = self.rows.get::<Alert>(ALERTS, number)?.flatten();
        let Some((alert, editions)) =
            alert.zip(self.rows.or_default::<Editions>(EDITIONS, series)?)
        else {
            return Ok(());
        };
        let mut wide = alert.recipients().clone();
        if matches!(alert.to, To::Everyone) || alert.may_grow() || end <= SHORT_ROSTER {
            wide.insert_range(..end);
        }
        let mut fields = alert.fields();
        // A version without a field must not hide, behind the series' edition, what an earlier one sent for it.
        let last = self.last_to_merge.entry(series).or_default();
        let mut owners = last.clone();
        owners.extend(fields.iter().map(|it| (group_key(it), number)));
        if alert.is_open() || alert.completed_ms().is_some() {
            last.clone_from(&owners);
        }
        // Copies were made only for alerts that could still be sent.
        if !alert.is_open() && alert.completed_ms().is_none_or(|it| it < upgraded_ms) {
            fields.retain(|field| editions.closed.iter().any(|it| it.key == group_key(field)));
        }
        let whole = BTreeSet::from_iter(editions.closed.iter().map(|it| it.key.clone()));
        let own = if alert.may_grow() {
            &wide
        } else {
            alert.recipients()
        };
        let mut layers = Vec::new();
        for (fields, people) in [(whole, &wide), (fields, own)] {
            layers.extend(self.layer((number, &owners, &editions), &fields, people)?);
        }
        match layers.is_empty() {
            true => Ok(()),
            false => self.rows.put(SNAPSHOTS, number, &layers),
        }
    }

    fn layer(
        &mut self,
        alert: (u32, &ByKey<u32>, &Editions),
        fields: &BTreeSet<String>,
        people: &RoaringBitmap,
    ) -> rusqlite::Result<Option<Layer>> {
        let names = |field: &String| {
            let names = [field]
                .into_iter()
                .chain(self.new_names.get(&group_key(field)));
            (names.cloned().collect(), RoaringBitmap::new())
        };
        let mut layer = Layer {
            first_row: self.next_row,
            mark: rand::random(),
            columns: fields.iter().map(names).collect(),
            ..Layer::default()
        };
        for some in
            Vec::from_iter(people.iter().filter(|_| !fields.is_empty())).chunks(BLOCK_PEOPLE)
        {
            let (mut people, mut lengths, mut text) =
                (RoaringBitmap::new(), Vec::new(), String::new());
            for &number in some {
                let Some(person) = self.details(alert, number)? else {
                    continue;
                };
                people.insert(number);
                for (names, blank) in &mut layer.columns {
                    let value = person.value(&names[0]);
                    blank.extend(value.is_empty().then_some(number));
                    lengths.push(value.len() as u16);
                    text += &value;
                }
            }
            if let Some(first) = people.min() {
                layer.starts.push(first);
                layer.people |= &people;
                (self.rows).put(BLOCKS, self.next_row, &(layer.mark, people, lengths, text))?;
                self.next_row += 1;
            }
        }
        Ok(Some(layer).filter(|it| !it.starts.is_empty()))
    }

    /// What her text would be made from. `None` if she has been removed, or a row of hers is damaged.
    fn details(
        &self,
        (alert, owners, editions): (u32, &ByKey<u32>, &Editions),
        number: u32,
    ) -> rusqlite::Result<Option<Person>> {
        const PRESENT: u8 = 1;
        let entry = self.rows.get::<(u8, Person)>(PEOPLE, number)?.flatten();
        let (Some((PRESENT, mut person)), Some(kept)) =
            (entry, self.rows.or_default::<Kept>(KEPT, number)?)
        else {
            return Ok(None);
        };
        person.expand(&self.headings);
        let blank = Values::default();
        for edition in &editions.closed {
            let present = Values::of(&person, &edition.key);
            let has_her = edition.people.iter().any(|it| it.contains(&number));
            let other = match kept.editions.get(&edition.id) {
                Some(Copied::Fixed(values)) => Some(values),
                Some(Copied::Awaited(value)) => {
                    present.all().all(|it| it != value).then_some(&blank)
                }
                Some(Copied::Present) => None,
                None => (!has_her).then_some(&blank),
            };
            let is_released = |it: &Values| {
                edition.released.contains(number) && it.all().all(|it| it.trim().is_empty())
            };
            if let Some(values) = other.filter(|it| **it != present && !is_released(it)) {
                values.put(&mut person, &edition.key);
            }
        }
        for ((owner, key), values) in &kept.texts {
            if *owner == alert || owners.get(key) == Some(owner) {
                values.put(&mut person, key);
                // The series' edition may go by the field's new name.
                let renamed = self.new_names.get(key).map(|it| group_key(it));
                if let Some(new) = renamed.filter(|it| owners.get(it).is_none_or(|it| it < owner)) {
                    values.put(&mut person, &new);
                }
            }
        }
        for (key, _) in editions.awaited.iter().filter(|it| it.1.contains(number)) {
            blank.put(&mut person, key);
        }
        Ok(Some(person))
    }
}

impl Values {
    fn of(person: &Person, key: &str) -> Self {
        let fields = person.fields.iter().filter(|it| group_key(it.0) == key);
        Self {
            fields: fields.map(|it| (it.0.clone(), it.1.clone())).collect(),
            built_in: person.built_in(key),
        }
    }

    fn all(&self) -> impl Iterator<Item = &String> {
        self.fields.iter().map(|it| &it.1).chain(&self.built_in)
    }

    fn put(&self, person: &mut Person, key: &str) {
        person.fields.retain(|it, _| group_key(it) != key);
        for (name, value) in self.fields.iter().rev() {
            let name = if group_key(name) == key { name } else { key };
            person.fields.insert(name.into(), value.clone());
        }
        match (key, self.built_in.clone()) {
            ("id", Some(id)) => person.id = id,
            ("name", Some(name)) => person.name = name,
            ("groups", Some(groups)) => person.groups = [groups].into(),
            _ => {}
        }
    }
}
