//! Lasting tokens for scripts: what each allows, and what the store keeps of it.
//!
//! The store has only a secret's hash. Whenever it may have gone back to an earlier state it forgets
//! every hash, so that nothing the owner does afterwards can bring a revoked secret back.

use std::ops::ControlFlow;

use lantern_notification::Kind;
use lantern_protocol::fresh;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::error::Result;
use crate::roster::naming::{Name, Names};
use crate::store::{Store, row};

/// Tells a script's secret from the agent's own token, even while the agent is locked.
pub const PREFIX: &str = "lantern_";
/// Ends the name under which a script's alerts are recorded. No login can be given such a name.
pub const SUFFIX: &str = " (script)";
const HOUR_MS: u64 = 3_600_000;

/// All that a token's holder may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grant {
    /// Send, and read, correct and cancel what it sent.
    Send(SendGrant),
    /// Read and change who is on the roster, but invite nobody.
    Roster,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendGrant {
    #[serde(default)]
    pub groups: Vec<String>,
    /// It may name the audience "everyone". That allows no group, since trying names would list them.
    #[serde(default)]
    pub everyone: bool,
    pub kinds: Vec<Kind>,
    /// The most alerts in any hour. It may write as many corrections besides.
    pub per_hour: u16,
    /// The one field by which it may choose among texts, such as a language.
    #[serde(default)]
    pub texts_by: Option<String>,
    /// It may mark an alert for other organizers to pass on.
    #[serde(default)]
    pub pass_on: bool,
}

/// A token as its owner sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub may: Grant,
    /// When its secret was made. `None` after a restore, until it is renewed.
    pub issued_ms: Option<u64>,
}

/// The only time that a secret is shown.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issued {
    pub name: String,
    pub token: String,
}

/// A secret has 256 random bits, so it needs no salt or stretching.
pub type SecretHash = [u8; 32];

#[derive(Serialize, Deserialize)]
pub struct StoredToken {
    pub token: Token,
    pub hash: Option<SecretHash>,
    pub alerts: Uses,
    pub corrections: Uses,
    /// The number of the first alert after it was made. Earlier ones under its name are a revoked token's.
    pub first_alert: u32,
}

row!(StoredToken, Tokens);

/// The times of the last hour's uses.
#[derive(Default, Serialize, Deserialize)]
pub struct Uses(Vec<u64>);

/// Who a request with a right secret is from. It holds while that row has that hash.
#[derive(Clone)]
pub struct Pass {
    pub number: u32,
    pub hash: SecretHash,
    pub writer: String,
    pub first_alert: u32,
    pub sends: bool,
}

pub fn hash(secret: &[u8]) -> SecretHash {
    Sha256::digest(secret).into()
}

/// With their numbers. One whose row is damaged counts as revoked.
pub fn all(store: &Store) -> Result<Vec<(u32, StoredToken)>> {
    let mut all = Vec::new();
    store.scan(0, |number, row| {
        all.extend(row.map(|it| (number, it)));
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

impl Names for Grant {
    fn names(&mut self) -> Vec<Name<'_>> {
        let Self::Send(it) = self else {
            return Vec::new();
        };
        let groups = it.groups.iter_mut().map(Name::Group);
        (groups.chain(it.texts_by.as_mut().map(Name::Field))).collect()
    }
}

impl StoredToken {
    /// The name that its alerts are recorded under.
    pub fn writer(&self) -> String {
        format!("{}{SUFFIX}", self.token.name)
    }

    /// Any earlier secret ends once this is stored.
    pub fn issue(&mut self, now_ms: u64) -> Issued {
        let token = PREFIX.to_owned() + &hex::encode(fresh::rng().random::<[u8; 32]>());
        (self.hash, self.token.issued_ms) = (Some(hash(token.as_bytes())), Some(now_ms));
        let name = self.token.name.clone();
        Issued { name, token }
    }

    pub fn pass(&self, number: u32) -> Option<Pass> {
        Some(Pass {
            number,
            hash: self.hash?,
            writer: self.writer(),
            first_alert: self.first_alert,
            sends: matches!(self.token.may, Grant::Send(_)),
        })
    }
}

impl Uses {
    /// Counts one more, or says in how many seconds there is room. A clock that was days ahead blocks nothing.
    pub fn take(&mut self, per_hour: u16, now_ms: u64) -> Result<(), u64> {
        self.0.retain(|it| it.abs_diff(now_ms) < HOUR_MS);
        match self.0.iter().min() {
            Some(first) if self.0.len() >= per_hour.into() => {
                Err((first + HOUR_MS - now_ms).div_ceil(1000))
            }
            _ => {
                self.0.push(now_ms);
                Ok(())
            }
        }
    }
}

#[test]
fn no_hour_has_more_uses_than_the_rate_and_a_refusal_says_when_to_come_back() {
    let mut uses = Uses::default();
    let taken = (0..150).filter(|minute| *minute % 25 < 2 && uses.take(3, minute * 60_000).is_ok());
    assert_eq!(Vec::from_iter(taken), [0, 1, 25, 75, 76, 100]);
    assert_eq!(uses.take(3, 130 * 60_000), Err(300));
    assert_eq!(uses.take(3, 135 * 60_000), Ok(()));
}
