//! How much room a merged alert takes once its fields are filled in.

use std::collections::HashMap;

use lantern_notification::{Alert, Layout, Spacing};
use lantern_sending::Recipients;

use super::size::Size;
use crate::Result;
use crate::outbox::merge::Template;
use crate::outbox::snapshot::Reader;
use crate::outbox::source::LEAST_MERGED;
use crate::outbox::{self, Stored};
use crate::roster::{Roster, rows};
use crate::store::{Store, unless_damaged};

/// So many recipients' texts are made: a few milliseconds' work. They stand for the rest.
const SAMPLED: u64 = 128;

/// What one person's own text takes.
#[derive(Clone, Copy, Default)]
struct Whole {
    bytes: f64,
    /// The same if her values cannot go with her record, and otherwise nothing.
    needed: f64,
}

pub struct Filled {
    sampled: HashMap<u32, Whole>,
    mean: Whole,
    /// For each text, what those share whose values go with their records.
    shared: Vec<Option<Size>>,
}

impl Filled {
    pub fn sample(
        alert: &Stored,
        (roster, store): (&Roster, &Store),
        (layout, spacing): (Layout, Spacing),
    ) -> Result<Self> {
        let (all, mut sampled) = (alert.unsaved(), HashMap::new());
        let templates = alert.all_texts().map(Template::parse);
        let templates: Vec<_> = templates.collect::<Result<_, _>>()?;
        let mut values = vec![Vec::new(); templates.len()];
        // One that is only previewed has no snapshot.
        let number = store.alert_number(alert.id.0)?;
        let mut reader = number.map(|it| Reader::load(store, it)).transpose()?;
        let people = all
            .iter()
            .step_by(all.len().div_ceil(SAMPLED).max(1) as usize);
        for number in people.filter(|it| roster.bucket(*it).is_some()) {
            let Some(record) = unless_damaged(rows::record(store, number))? else {
                continue;
            };
            let mut person = roster.roles.expand(record.person);
            let hers = alert.readers().text_of(number).min(templates.len() - 1);
            let template = &templates[hers];
            if let Some(reader) = &mut reader {
                reader.apply(store, &template.fields, (number, &mut person))?;
            }
            if let Ok(text) = template.fill(&person) {
                let bytes =
                    outbox::encode(alert.content(text))?.stream_bytes(1, layout, spacing) as f64;
                let fitting = template.coded_values(&person).filter(|it| it.fit(layout));
                let needed = if fitting.is_some() { 0.0 } else { bytes };
                values[hers].extend(fitting);
                sampled.insert(number, Whole { bytes, needed });
            }
        }
        let content = alert.content(String::new());
        let shared = (templates.iter().zip(&values))
            .map(|(it, values)| Alert::merged(&content, &it.pieces(), values, layout).ok()?);
        let shared = shared
            .map(|it| Some(Size::new(it?, (layout, spacing))))
            .collect();
        let mean = |of: fn(&Whole) -> f64| {
            sampled.values().map(of).sum::<f64>() / sampled.len().max(1) as f64
        };
        let (bytes, needed) = (mean(|it| it.bytes), mean(|it| it.needed));
        let mean = Whole { bytes, needed };
        Ok(Self {
            sampled,
            mean,
            shared,
        })
    }

    /// What one person's whole text takes, as a rule.
    pub fn mean_bytes(&self) -> usize {
        self.mean.bytes.round() as usize
    }

    /// For these people, who are in this [part](Stored::part_of).
    pub fn bytes(&mut self, recipients: &Recipients, part: usize) -> usize {
        let text = part % self.shared.len();
        let people = recipients.others.iter();
        let wholes = people.map(|it| self.sampled.get(&it.person).unwrap_or(&self.mean));
        let (count, bytes, needed) = wholes.fold((0, 0.0, 0.0), |sum, it| {
            (sum.0 + 1, sum.1 + it.bytes, sum.2 + it.needed)
        });
        match self.shared[text].as_mut().filter(|_| count >= LEAST_MERGED) {
            Some(shared) => shared.bytes(count) + needed.round() as usize,
            None => bytes.round() as usize,
        }
    }
}
