//! Making a snapshot's next layer.

use std::collections::BTreeMap;

use lantern_protocol::fresh;
use rand::RngExt;
use roaring::RoaringBitmap;

use super::block::Block;
use super::{Column, Layer, Snapshot};
use crate::error::Result;
use crate::outbox::merge;
use crate::roster::person::Person;
use crate::roster::renamings::Renamings;
use crate::store::Store;

/// A layer that is still in memory.
#[derive(Default)]
pub struct Taking {
    layer: Layer,
    blocks: Vec<Block>,
}

/// Single values that are to replace a snapshot's, by a text's name for their field and by person.
#[derive(Default)]
pub struct Mending(BTreeMap<String, BTreeMap<u32, String>>);

impl Taking {
    /// Of these fields, from the roster that has this [stamp](crate::outbox::Outbox::details_stamp).
    pub fn new(fields: &[String], stamp: u64) -> Self {
        Self::of(fields.iter().map(|it| vec![it.clone()]), Some(stamp))
    }

    fn of(names: impl Iterator<Item = Vec<String>>, stamp: Option<u64>) -> Self {
        let column = |names| Column {
            names,
            blank: RoaringBitmap::new(),
        };
        let layer = Layer {
            columns: names.map(column).collect(),
            stamp,
            ..Layer::default()
        };
        let blocks = Vec::new();
        Self { layer, blocks }
    }

    /// People come in rising order.
    pub fn take(&mut self, number: u32, person: &Person) {
        let value = |it: &Column| merge::value(person, &it.names[0]).unwrap_or_default();
        self.push(
            number,
            &Vec::from_iter(self.layer.columns.iter().map(value)),
        );
    }

    fn push(&mut self, person: u32, values: &[impl AsRef<str>]) {
        if self.blocks.last().is_none_or(Block::is_full) {
            self.blocks.push(Block::default());
        }
        let last = self.blocks.len() - 1;
        self.blocks[last].push(person, values.iter());
        self.layer.people.insert(person);
        for (column, value) in self.layer.columns.iter_mut().zip(values) {
            column
                .blank
                .extend(value.as_ref().is_empty().then_some(person));
        }
    }

    /// Writes its blocks, without those who have left the roster meanwhile, and puts it on top of `snapshot`.
    pub(in crate::outbox) fn add_to(
        self,
        snapshot: &mut Snapshot,
        (store, present): (&Store, &RoaringBitmap),
    ) -> Result<()> {
        let Self { mut layer, blocks } = self;
        if blocks.is_empty() {
            return Ok(());
        }
        // The highest rows may have been lost.
        let ends = (snapshot.0.iter()).map(|it| it.first_row + it.starts.len() as u32);
        layer.first_row = ends.fold(store.next_number::<Block>()?, u32::max);
        layer.mark = fresh::rng().random();
        layer.starts = blocks.iter().filter_map(Block::first).collect();
        layer.people.optimize();
        let gone = &layer.people - present;
        for (row, mut block) in (layer.first_row..).zip(blocks) {
            block.mark = layer.mark;
            store.put(row, &block.without(&gone))?;
        }
        snapshot.0.retain(|it| !layer.hides(it));
        snapshot.0.push(layer);
        Ok(())
    }
}

impl Mending {
    pub fn set(&mut self, person: u32, field: &str, value: &str) {
        (self.0.entry(field.into()).or_default()).insert(person, value.into());
    }

    pub fn people(&self) -> RoaringBitmap {
        self.0.values().flat_map(|it| it.keys()).collect()
    }

    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub fn keep_only(&mut self, people: &RoaringBitmap) {
        (self.0.values_mut()).for_each(|it| it.retain(|person, _| people.contains(*person)));
    }

    /// Changes the snapshot of the alert with this number, in the caller's transaction.
    pub fn save(
        &self,
        (store, renamings): (&Store, &Renamings),
        (alert, series): (u32, &[u32]),
    ) -> Result<()> {
        let (mut snapshot, people) = (Snapshot::load(store, alert)?, self.people());
        for (field, values) in &self.0 {
            let known = snapshot.having(field).next().map(|it| it.1.names.clone());
            let given = || [field].into_iter().chain(renamings.field(field)).cloned();
            let names = known.unwrap_or_else(|| given().collect());
            let mut taking = Taking::of([names].into_iter(), None);
            (values.iter()).for_each(|(person, value)| taking.push(*person, &[value]));
            taking.add_to(&mut snapshot, (store, &people))?;
        }
        snapshot.save(store, alert, series)
    }
}
