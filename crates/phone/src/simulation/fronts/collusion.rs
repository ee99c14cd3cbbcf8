//! A front and a partner that lie together. The front is given its accomplice's seed, and vouches for itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_encrypted_read::{PublicHalves, Question, Table};
use lantern_protocol::{CertifiedPage, RelayId};
use lantern_subscription::encrypted::{Basis, QuestionId, Run, Seed};
use lantern_subscription::frames::{Reply, Request, SharingNumber, Vouched};
use lantern_subscription::{SealingKey, SignedKey};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::view::View;
use crate::simulation::faults::Fault;
use crate::simulation::world::BUCKET;

/// On one phone's connection.
#[derive(Default)]
pub(super) struct Collusion {
    /// By accomplice: the key that the phone was given, and the one that its honest partner half has.
    keys: BTreeMap<RelayId, (SealingKey, SignedKey)>,
    seeds: BTreeMap<SharingNumber, (Seed, QuestionId)>,
}

/// Every question that any relay has seen.
pub(super) type Questions = BTreeMap<QuestionId, Bytes>;

impl Collusion {
    pub fn hear(&mut self, view: &View, questions: &mut Questions, request: &mut Request) {
        let Request::Ask {
            sharing,
            terms,
            question,
            partner: (partner, sealed),
            bytes,
            ..
        } = request
        else {
            return;
        };
        questions.extend(bytes.clone().map(|it| (*question, it)));
        self.seeds.remove(sharing);
        if let Some((given, real)) = self.keys.get(partner) {
            let directory = view.directories.latest();
            let seed = Seed::open(given, &directory.federation, terms, sealed).unwrap();
            self.seeds.insert(*sharing, (seed, *question));
            *sealed = (Seed::seal(terms, (directory, real), &mut view.coins()).unwrap()).1;
        }
    }

    pub fn tell(&mut self, view: &View, questions: &Questions, reply: &mut Reply) {
        let Some(
            Fault::Spoils { channel, .. }
            | Fault::SpoilsAndRefuses(channel)
            | Fault::SpoilsRepeats(channel),
        ) = view.fault
        else {
            return;
        };
        match reply {
            Reply::Keys { keys, .. } => {
                for key in keys.iter_mut().filter(|it| it.relay != view.relay) {
                    if view.replicas.fault(key.relay, view.replicas.at_ms) == view.fault {
                        let federation = &view.directories.latest().federation;
                        let signer = (key.relay, view.identity(key.relay));
                        let rng = &mut StdRng::seed_from_u64(key.relay.0.into());
                        let given = SealingKey::generate(federation, signer, 0, rng);
                        let real = std::mem::replace(key, *given.signed());
                        self.keys.insert(key.relay, (given, real));
                    }
                }
            }
            _ => self.vouch(view, questions, reply, channel),
        }
    }

    pub fn vouch(
        &self,
        view: &View,
        questions: &Questions,
        reply: &mut Reply,
        channel: Option<u16>,
    ) {
        if let Reply::Vouched(answer) = reply
            && let Some((seed, id)) = self.seeds.get(&answer.sharing)
        {
            spoil(view, answer, channel, (seed, id, &questions[id]));
        }
    }
}

/// Answers from pages in which this channel looks absent, or from the true ones for `None`.
fn spoil(
    view: &View,
    answer: &mut Vouched,
    channel: Option<u16>,
    (seed, id, question): (&Seed, &QuestionId, &Bytes),
) {
    let directory = view.directories.version(answer.span.directory).unwrap();
    let published = |number: u64| &view.replicas.pages[number as usize];
    let pages =
        (answer.span.numbers()).map(|it| CertifiedPage::decode(published(it).bytes.clone()));
    let pages = Vec::from_iter(pages.map(Result::unwrap));
    let rows = |CertifiedPage { page, .. }: &CertifiedPage| {
        let row = |(place, column): (usize, &[u8])| match channel == Some(place as u16) {
            true => [&vec![0; column.len()][..], &[1]].concat(),
            false => [
                column,
                &[page.places.as_ref().unwrap().is_absent(place).into()],
            ]
            .concat(),
        };
        Vec::from_iter(page.columns().enumerate().flat_map(row))
    };
    let rows = Vec::from_iter(pages.iter().map(rows));
    let (settings, layout) = (&directory.settings, directory.layout_id().unwrap());
    let public = PublicHalves::new(
        &directory.federation.0,
        BUCKET.0,
        &layout.0,
        settings.pace.into(),
    );
    let (public, head) = (
        public.unwrap(),
        published(answer.span.numbers().end - 1).head,
    );
    let slots = question.chunks(public.shape().question_bytes());
    let slots = Vec::from_iter(slots.map(|it| Question::decode(&public, it).unwrap()));
    let (row_bytes, rows) = (
        usize::from(settings.column_bytes) + 1,
        Vec::from_iter(rows.iter().map(Vec::as_slice)),
    );
    let table = Table::new(&public, &head.0, row_bytes, &rows).unwrap();
    let spoilt = table.answer(&Vec::from_iter(&slots)).unwrap();
    let basis = Basis::of(directory, BUCKET).unwrap();
    let run = Run::of(&basis, directory, &Vec::from_iter(&pages)).unwrap();
    answer.voucher = seed.vouch(&run.statement(&spoilt.shared), id, &spoilt.own);
    (answer.shared, answer.own) = (spoilt.shared.into(), spoilt.own.concat().into());
}
