//! Alerts that one organizer writes and others pass on (docs/notifications.md, "Passing on").
//!
//! A marked alert goes only to following agents, so it may use codings that older readers lack. A passed-on
//! alert goes to every phone, so its credit lies where an older reader passes over it and still shows the text.

use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

use crate::AlertId;

/// UTF-8 uses neither.
const BETWEEN_PARTS: u8 = 0xff;
const BETWEEN_VALUES: u8 = 0xfe;

/// No alert can be both marked and passed on, so none is passed on twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Passing {
    /// It is for its recipient alone.
    #[default]
    Own,
    /// Its writer asks those who follow her to pass it on.
    Marked(Languages),
    PassedOn(Credit),
}

/// A marked alert's texts besides its own, which is for everyone else. With no variants, the field is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Languages {
    /// The column of the writer's roster that the values are from.
    pub field: String,
    pub variants: Vec<Variant>,
}

/// The text for those who have any of these values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Variant {
    pub values: Vec<String>,
    pub text: String,
}

/// Whose alert its sender says that it is. Nothing proves that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    writer: u16,
    serial: u16,
}

impl Passing {
    pub(crate) fn is_own(&self) -> bool {
        *self == Self::Own
    }
}

impl Languages {
    /// What counts towards [`MAX_TEXT_BYTES`](crate::MAX_TEXT_BYTES), with `text` for everyone else.
    pub fn bytes_with(&self, text: &str) -> usize {
        self.join(text.as_bytes()).len()
    }

    pub(crate) fn join(&self, text: &[u8]) -> Vec<u8> {
        let mut parts = vec![text.to_vec()];
        parts.extend((!self.variants.is_empty()).then(|| self.field.clone().into()));
        for Variant { values, text } in &self.variants {
            let values = Vec::from_iter(values.iter().map(String::as_bytes));
            parts.extend([values.join(&BETWEEN_VALUES), text.clone().into()]);
        }
        parts.join(&BETWEEN_PARTS)
    }

    /// The text for everyone else, and the rest.
    pub(crate) fn split(joined: &[u8]) -> Option<(String, Self)> {
        let string = |bytes: &[u8]| String::from_utf8(bytes.into()).ok();
        let parts = Vec::from_iter(joined.split(|it| *it == BETWEEN_PARTS));
        let (text, field, variants) = match &parts[..] {
            [text] => return Some((string(text)?, Self::default())),
            [text, field, rest @ ..] => match rest.as_chunks() {
                (variants @ [_, ..], []) => (string(text)?, string(field)?, variants),
                _ => return None,
            },
            [] => return None,
        };
        let variant = |[values, text]: &[&[u8]; 2]| {
            let values = values.split(|it| *it == BETWEEN_VALUES).map(string);
            Some(Variant {
                values: values.collect::<Option<_>>()?,
                text: string(text)?,
            })
        };
        let variants = variants.iter().map(variant).collect::<Option<_>>()?;
        Some((text, Self { field, variants }))
    }
}

impl Credit {
    /// For any version of the writer's `alert`. `None` if her id is over 65,535.
    pub fn of(writer: OrganizerId, alert: AlertId) -> Option<Self> {
        Some(Self {
            writer: writer.0.try_into().ok()?,
            serial: alert.serial(),
        })
    }

    pub fn writer(self) -> OrganizerId {
        OrganizerId(self.writer.into())
    }

    /// The end of the stem of the writer's own alert. It tells a warning that she repeats from a second copy.
    pub fn serial(self) -> u16 {
        self.serial
    }

    /// What begins the list of outranked tags. No version outranks itself, so no other list begins so.
    pub(crate) fn tags(self, id: AlertId) -> [u16; 3] {
        [id.tag(), self.writer, self.serial]
    }

    /// Takes those off the list, if they are there.
    pub(crate) fn take(tags: &mut Vec<u16>, id: AlertId) -> Option<Self> {
        let &[own, writer, serial] = tags.first_chunk()?;
        (own == id.tag()).then(|| {
            tags.drain(..3);
            Self { writer, serial }
        })
    }
}
