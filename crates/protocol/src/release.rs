//! Which release of Lantern a program is.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Major, minor and patch. Numbers and not text, since others' claims reach a terminal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub u16, pub u16, pub u16);

#[derive(Debug, thiserror::Error)]
#[error("a release is three numbers, such as 0.3.0")]
pub struct MalformedRelease;

impl Release {
    pub fn this() -> Self {
        (env!("CARGO_PKG_VERSION").parse()).expect("the workspace's version is three numbers")
    }
}

impl FromStr for Release {
    type Err = MalformedRelease;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match Vec::from_iter(text.split('.').map(str::parse))[..] {
            [Ok(major), Ok(minor), Ok(patch)] => Ok(Self(major, minor, patch)),
            _ => Err(MalformedRelease),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.0, self.1, self.2)
    }
}
