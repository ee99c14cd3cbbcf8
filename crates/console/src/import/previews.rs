//! What the latest previews showed, so that the next can say what is new in it.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

/// A few colleagues' worth, at eight bytes for each change.
const KEPT: usize = 8;

#[derive(Default)]
pub struct Previews(VecDeque<Plan>);

/// A hash of each change that an import makes, and of whom it is made to.
#[derive(Default)]
pub struct Plan {
    name: String,
    changes: Vec<u64>,
}

impl Previews {
    pub fn find(&self, name: &str) -> Option<&Plan> {
        self.0.iter().find(|it| it.name == name)
    }

    pub fn keep(&mut self, plan: Plan) {
        self.0.retain(|it| it.name != plan.name);
        self.0.push_front(plan);
        self.0.truncate(KEPT);
    }
}

impl Plan {
    /// Returns whether the `earlier` plan lacks it.
    pub fn add(&mut self, change: impl Hash, earlier: Option<&Self>) -> bool {
        let change = hash(change);
        self.changes.push(change);
        earlier.is_some_and(|it| it.changes.binary_search(&change).is_err())
    }

    /// Its name, once it has all its changes.
    pub fn finish(&mut self) -> String {
        self.changes.sort_unstable();
        self.name = format!("{:016x}", hash(&self.changes));
        self.name.clone()
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
