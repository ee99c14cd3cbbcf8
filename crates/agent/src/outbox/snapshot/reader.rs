//! Looking values up in a snapshot.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use super::Snapshot;
use super::block::Block;
use crate::error::Result;
use crate::roster::person::Person;
use crate::store::Store;

/// It reads each block once, since a channel's people are spread over all of them.
pub struct Reader {
    pub snapshot: Snapshot,
    blocks: HashMap<(u64, u32), Option<Block>>,
}

impl From<Snapshot> for Reader {
    fn from(snapshot: Snapshot) -> Self {
        let blocks = HashMap::new();
        Self { snapshot, blocks }
    }
}

impl Reader {
    pub fn load(store: &Store, alert: u32) -> Result<Self> {
        Snapshot::load(store, alert).map(Self::from)
    }

    /// `None` for a blank, for someone who is not in it, and in a damaged block.
    pub fn value(&mut self, store: &Store, person: u32, field: &str) -> Result<Option<&str>> {
        let layers = self.snapshot.0.iter().rev();
        let mut hers = layers.filter(|it| it.people.contains(person));
        let Some((layer, column)) = hers.find_map(|it| Some((it, it.column(field)?))) else {
            return Ok(None);
        };
        let row = layer.row_of(person);
        let block = match self.blocks.entry((layer.mark, row)) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => it.insert(layer.block(store, row)?),
        };
        let value = block.as_ref().and_then(|it| it.get(person, column));
        Ok(value.filter(|it| !it.is_empty()))
    }

    /// Turns her details on the roster into those that a text with these fields is made from. Someone who
    /// is not in the snapshot has only her name and her id.
    pub fn apply(
        &mut self,
        store: &Store,
        fields: &[&str],
        (number, person): (u32, &mut Person),
    ) -> Result<()> {
        for &field in fields {
            let value = self
                .value(store, number, field)?
                .unwrap_or_default()
                .to_owned();
            match field {
                _ if value.is_empty() && self.snapshot.leaves_to_roster(field, number) => {}
                "id" => person.id = value,
                "name" => person.name = value,
                _ => drop(person.fields.insert(field.into(), value)),
            }
        }
        Ok(())
    }
}
