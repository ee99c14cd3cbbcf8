//! The replicas' clocks, as a front passes them on to phones that want to show nobody else their address.
//!
//! Each replica signs its time together with the root of a tree of phones' nonces. So a front can neither
//! forge a time nor give an old one, and a crowd costs a replica no more signatures than one phone.

use lantern_protocol::{Hash, Identity, PublicKey, RelayId, Signature};

const PURPOSE: &str = "lantern time";

pub type Nonce = [u8; 16];

/// A root existed when this relay's clock showed `clock_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub relay: RelayId,
    pub clock_ms: u64,
    pub signature: Signature,
}

/// Its levels, from the leaves up.
pub struct Tree(Vec<Vec<Hash>>);

impl Stamp {
    pub fn sign((relay, identity): (RelayId, &Identity), root: &Hash, clock_ms: u64) -> Self {
        Self {
            relay,
            clock_ms,
            signature: identity.sign(PURPOSE, &message(root, clock_ms)),
        }
    }

    pub fn verifies(&self, signer: &PublicKey, root: &Hash) -> bool {
        signer.verifies(PURPOSE, &message(root, self.clock_ms), &self.signature)
    }
}

impl Tree {
    /// `None` if there are no nonces.
    pub fn of<'a>(nonces: impl Iterator<Item = &'a Nonce>) -> Option<Self> {
        let mut levels = vec![Vec::from_iter(nonces.map(leaf))];
        while let Some(level) = levels.last().filter(|it| it.len() > 1) {
            let pairs = level.chunks(2);
            levels.push(Vec::from_iter(
                pairs.filter_map(|it| it.iter().copied().reduce(parent)),
            ));
        }
        (!levels[0].is_empty()).then_some(Self(levels))
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    /// From the nonce with this index to the root.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        let levels = self.0.iter().enumerate();
        (levels.filter_map(|(height, level)| level.get(index >> height ^ 1).copied())).collect()
    }
}

pub fn root_of(nonce: &Nonce, path: &[Hash]) -> Hash {
    path.iter().copied().fold(leaf(nonce), parent)
}

fn leaf(nonce: &Nonce) -> Hash {
    Hash::of(&[&[0], nonce])
}

fn parent(one: Hash, other: Hash) -> Hash {
    Hash::of(&[&[1], &one.0.min(other.0), &one.0.max(other.0)])
}

fn message(root: &Hash, clock_ms: u64) -> Vec<u8> {
    [&root.0[..], &clock_ms.to_be_bytes()].concat()
}

#[test]
fn a_path_leads_to_the_root_only_from_its_own_nonce() {
    for count in 1..=17 {
        let nonces = Vec::from_iter((0..count).map(|it| [it; 16]));
        let tree = Tree::of(nonces.iter()).unwrap();
        for (index, nonce) in nonces.iter().enumerate() {
            assert_eq!(root_of(nonce, &tree.path(index)), tree.root());
            assert_ne!(root_of(&[count; 16], &tree.path(index)), tree.root());
        }
    }
}
