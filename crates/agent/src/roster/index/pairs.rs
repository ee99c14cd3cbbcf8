//! Everyone's pair, so that sealing a list reads no row. See journal/the-agents-start.md.

use lantern_notification::Pair;

const BLOCK: usize = 64;

/// By number, in blocks that never move: a growing array would leave behind copies of keys that are later erased.
#[derive(Default)]
pub struct Pairs(Vec<Option<Box<[Option<Pair>; BLOCK]>>>);

impl Pairs {
    pub fn get(&self, number: u32) -> Option<&Pair> {
        let number = number as usize;
        self.0.get(number / BLOCK)?.as_ref()?[number % BLOCK].as_ref()
    }

    pub fn insert(&mut self, number: u32, pair: &Pair) {
        let number = number as usize;
        self.0.resize(self.0.len().max(number / BLOCK + 1), None);
        let block = self.0[number / BLOCK].get_or_insert_with(|| [const { None }; BLOCK].into());
        block[number % BLOCK] = Some(pair.clone());
    }

    /// Wipes its keys.
    pub fn remove(&mut self, number: u32) {
        let number = number as usize;
        if let Some(Some(block)) = self.0.get_mut(number / BLOCK) {
            block[number % BLOCK] = None;
        }
    }
}
