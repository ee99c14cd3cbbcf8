//! A map for numbers that its owner gives out, in which a number's low bits are its place.
//!
//! A front looks up each phone several times for each page, and waits for memory at every step. Here there is
//! one step. Numbers still count up, so a late frame for one that has ended finds nothing.

use lantern_subscription::partner_frames::{ShareId, Ticket};

use crate::PhoneId;

pub trait Number: Copy + PartialEq {
    fn place(self) -> usize;
}

pub struct Slots<K, T> {
    /// Their count is a power of two, and a quarter at least are empty.
    slots: Vec<Option<(K, T)>>,
    len: usize,
}

impl<K: Number, T> Slots<K, T> {
    /// Whether the number can be inserted without making the map larger. Give out no others.
    pub fn is_free(&self, key: K) -> bool {
        self.slots[self.place(key)].is_none()
    }

    /// The number must not be in the map.
    pub fn insert(&mut self, key: K, value: T) {
        assert!(!self.contains_key(&key));
        self.len += 1;
        while !self.is_free(key) || 4 * self.len > 3 * self.slots.len() {
            let larger = Vec::from_iter((0..2 * self.slots.len()).map(|_| None));
            for entry in std::mem::replace(&mut self.slots, larger)
                .into_iter()
                .flatten()
            {
                let place = self.place(entry.0);
                self.slots[place] = Some(entry);
            }
        }
        let place = self.place(key);
        self.slots[place] = Some((key, value));
    }

    pub fn remove(&mut self, key: &K) -> Option<T> {
        let place = self.place(*key);
        let (_, value) = self.slots[place].take_if(|it| it.0 == *key)?;
        self.len -= 1;
        Some(value)
    }

    pub fn get(&self, key: &K) -> Option<&T> {
        let (held, value) = self.slots[self.place(*key)].as_ref()?;
        (held == key).then_some(value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut T> {
        let place = self.place(*key);
        let (held, value) = self.slots[place].as_mut()?;
        (held == key).then_some(value)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten().map(|(_, value)| value)
    }

    fn place(&self, key: K) -> usize {
        key.place() & (self.slots.len() - 1)
    }
}

impl<K, T> Default for Slots<K, T> {
    fn default() -> Self {
        Self {
            slots: Vec::from([None]),
            len: 0,
        }
    }
}

impl<K: Number, T> std::ops::Index<&K> for Slots<K, T> {
    type Output = T;

    fn index(&self, key: &K) -> &T {
        self.get(key).expect("the number is in the map")
    }
}

impl Number for Ticket {
    fn place(self) -> usize {
        self.0 as usize
    }
}

impl Number for ShareId {
    fn place(self) -> usize {
        self.0 as usize
    }
}

impl Number for PhoneId {
    fn place(self) -> usize {
        self.0 as usize
    }
}

#[test]
fn a_number_that_has_ended_finds_nothing_and_the_map_stays_small() {
    let (mut slots, mut held) = (Slots::default(), std::collections::VecDeque::new());
    slots.insert(Ticket(0), 0);
    for number in 1..10_000 {
        if slots.is_free(Ticket(number)) {
            slots.insert(Ticket(number), number);
            held.push_back(number);
        }
        if held.len() > 20 {
            let oldest = held.pop_front().unwrap();
            assert_eq!(slots.remove(&Ticket(oldest)), Some(oldest));
        }
    }
    let found = (0..10_000).filter_map(|it| slots.get(&Ticket(it)).copied());
    assert!(found.eq([0].into_iter().chain(held)));
    assert_eq!((slots.len(), slots.slots.len()), (21, 32));
}
