//! A group, a field or one of its values, by name.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{group_key, value_key};

/// Something that people have, and that an alert can choose them by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Label {
    Group { group: String },
    Value { field: String, value: String },
    Field { field: String },
}

impl Label {
    pub(crate) fn called(&self, name: &str) -> Self {
        let mut other = self.clone();
        let (Self::Group { group: own }
        | Self::Value { value: own, .. }
        | Self::Field { field: own }) = &mut other;
        name.clone_into(own);
        other
    }

    /// Equal for all spellings.
    pub(crate) fn key(&self) -> Self {
        match self {
            Self::Group { group } => Self::Group {
                group: group_key(group),
            },
            Self::Value { field, value } => Self::Value {
                field: group_key(field),
                value: value_key(value),
            },
            Self::Field { field } => Self::Field {
                field: group_key(field),
            },
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Group { group } => write!(out, "the group {group:?}"),
            Self::Value { field, value } => write!(out, "{value:?} under {field:?}"),
            Self::Field { field } => write!(out, "the field {field:?}"),
        }
    }
}
