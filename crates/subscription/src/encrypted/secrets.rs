//! The phone's side: making a question, and reading its answers.

use bytes::Bytes;
use lantern_encrypted_read::{Secret, own_bytes};
use lantern_protocol::Hash;
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Asked, Basis, QuestionId, SLOT_COUNTS};

/// Each of her channels with its column, or with `None` if that was absent.
pub type Columns = Vec<(u16, Option<Bytes>)>;

/// The keys to one question's answers, for the channels that she wants. They are wiped on drop.
pub struct Secrets {
    question: QuestionId,
    /// For the first slots. The secrets of spare slots are erased at once.
    slots: Vec<(u16, Secret)>,
}

/// An answer that her partner has vouched for. Deserialize only what the phone itself has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ciphertext {
    #[serde(with = "Id")]
    pub(super) question: QuestionId,
    /// The last page's.
    pub(super) head: Hash,
    pub(super) pages: usize,
    /// In one page.
    pub(super) row_bytes: usize,
    pub(super) shared: Bytes,
    pub(super) own: Bytes,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "QuestionId")]
struct Id([u8; 32]);

/// Asks for these channels, in the fewest slots that hold them. Spare slots get random channels.
/// `None` for too many, or if the layout lacks one. `rng` must be the system's, which keeps no buffer.
pub fn ask(basis: &Basis, channels: &[u16], rng: &mut impl CryptoRng) -> Option<(Asked, Secrets)> {
    let slots = SLOT_COUNTS.into_iter().find(|it| *it >= channels.len())?;
    let (mut secrets, mut bytes) = (Vec::new(), Vec::with_capacity(slots * basis.slot_bytes()));
    for slot in 0..slots {
        let spare = rng.random_range(0..basis.channels);
        let channel = channels.get(slot).copied().unwrap_or(spare);
        let (secret, question) = Secret::ask(&basis.public, channel, rng).ok()?;
        secrets.push((channel, secret));
        bytes.extend(question);
    }
    secrets.truncate(channels.len());
    let id = QuestionId::of(basis.bucket, basis.layout, &bytes);
    let asked = Asked {
        id,
        layout: basis.layout,
        slots,
        bytes: bytes.into(),
    };
    let secrets = Secrets {
        question: id,
        slots: secrets,
    };
    Some((asked, secrets))
}

impl Ciphertext {
    pub fn question(&self) -> QuestionId {
        self.question
    }

    /// The shared half, and the own halves back to back.
    pub fn halves(&self) -> (&Bytes, &Bytes) {
        (&self.shared, &self.own)
    }

    /// Each page's share of them.
    pub fn page_bytes(&self) -> usize {
        (self.shared.len() + self.own.len()) / self.pages
    }
}

impl Secrets {
    /// For a phone that reads in another worker than it asks in. Never store them.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let secrets = Vec::from_iter(self.slots.iter().map(|it| it.1.to_bytes()));
        let all = [&self.question.0[..]].into_iter();
        Zeroizing::new(Vec::from_iter(all.chain(secrets.iter().map(|it| &it[..]))).concat())
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (question, secrets) = bytes.split_first_chunk()?;
        let secrets = secrets
            .chunks(Secret::BYTES)
            .map(|it| Secret::from_bytes(it).ok());
        let slots = secrets.map(|it| it.map(|secret| (secret.channel(), secret)));
        Some(Self {
            question: QuestionId(*question),
            slots: slots.collect::<Option<_>>()?,
        })
    }

    pub fn question(&self) -> QuestionId {
        self.question
    }

    /// Her columns in each page. There is
    /// nothing if the answer is to another question.
    ///
    /// Two relays together can spoil one channel and watch who reacts. So call this off the network's thread, and
    /// do nothing visible because of what it returns.
    pub fn read(&self, answer: &Ciphertext) -> Option<Vec<Columns>> {
        if answer.question != self.question {
            return None;
        }
        let run_bytes = answer.pages * answer.row_bytes;
        let mut pages = vec![Vec::new(); answer.pages];
        let halves = answer.own.chunks(own_bytes(run_bytes));
        for ((channel, secret), own) in self.slots.iter().zip(halves) {
            let rows = secret
                .read(&answer.head.0, run_bytes, &answer.shared, own)
                .ok()?;
            for (page, row) in pages.iter_mut().zip(rows.chunks(answer.row_bytes)) {
                let (mark, column) = row.split_last()?;
                page.push((
                    *channel,
                    Some(Bytes::copy_from_slice(column)).filter(|_| *mark == 0),
                ));
            }
        }
        Some(pages)
    }
}
