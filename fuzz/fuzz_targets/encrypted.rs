//! An encrypted read whose question, answer and secrets are edited. A front alone must get no other answer past
//! her, and an audit must tell every altered answer from the true one, though both relays vouch for it.
#![no_main]

use std::sync::LazyLock;

use lantern_fronts::Archive;
use lantern_fuzz::{Splice, splice};
use lantern_protocol::{Bucket, CertifiedPage, PageNumber, RelayId};
use lantern_serve::Source;
use lantern_subscription::encrypted::{Asked, Basis, Question, Run, Sample, Secrets, Seed, ask};
use lantern_subscription::frames::{Reply, SharingNumber, Vouched};
use lantern_subscription::wire::Frame;
use lantern_subscription::{SealingKey, Terms};
use rand::SeedableRng;

const BUCKET: Bucket = Bucket(0);

struct Read {
    archive: Archive,
    basis: Basis,
    pages: Vec<CertifiedPage>,
    asked: Asked,
    secrets: Secrets,
    seed: Seed,
    vouched: Vouched,
}

/// The last has several groups of channels, and the one before it an answer of several parts.
static READS: LazyLock<[Read; 3]> =
    LazyLock::new(|| [Read::new(12, 1), Read::new(12, 3), Read::new(300, 1)]);

impl Read {
    fn new(channels: u16, pages: u64) -> Self {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut archive = Archive::new(&Default::default(), 1, channels);
        archive.signs = true;
        let page =
            |number: PageNumber| CertifiedPage::decode(archive.read(BUCKET, number).unwrap());
        let pages = Vec::from_iter((0..pages).map(|_| page(archive.grow()).unwrap()));
        let directory = &archive.local.directory;
        let basis = Basis::of(directory, BUCKET).unwrap();
        let (asked, secrets) = ask(&basis, &[3, channels - 1], rng).unwrap();
        let partner = (RelayId(1), &archive.local.relays[1]);
        let key = SealingKey::generate(&directory.federation, partner, 0, rng);
        let terms = Terms {
            bucket: BUCKET,
            layout: basis.layout(),
            front: Some(RelayId(0)),
        };
        let (seed, _) = Seed::seal(&terms, (directory, key.signed()), rng).unwrap();
        let run = Run::of(&basis, directory, &Vec::from_iter(&pages)).unwrap();
        let question = Question::decode(&basis, &asked.bytes).unwrap();
        let (shared, own) = run.answer(&question).unwrap();
        let vouched = Vouched {
            sharing: SharingNumber(1),
            is_pushed: false,
            span: run.span().clone(),
            voucher: seed.vouch(&run.statement(&shared), &asked.id, &[&own]),
            shared,
            own,
        };
        Self {
            archive,
            basis,
            pages,
            asked,
            secrets,
            seed,
            vouched,
        }
    }

    fn run(&self) -> Run<'_> {
        let pages = Vec::from_iter(&self.pages);
        Run::of(&self.basis, &self.archive.local.directory, &pages).unwrap()
    }

    /// A stranger's question has an answer of the usual size.
    fn answer(&self, bytes: &[u8]) -> Option<()> {
        let question = Question::decode(&self.basis, bytes)?;
        assert!((question.encode(&self.basis)).is_none_or(|it| it == bytes));
        let (shared, own) = self.run().answer(&question).unwrap();
        let own_bytes = self.vouched.own.len() / self.asked.slots * question.slots().len();
        assert_eq!((&shared, own.len()), (&self.vouched.shared, own_bytes));
        Some(())
    }

    fn take(&self, frame: Vec<u8>, secrets: &Secrets) -> Option<()> {
        let Ok(Reply::Vouched(it)) = Reply::decode(frame.into()) else {
            return None;
        };
        let pages = it.span.verify(&self.archive.local.directory)?;
        let headers = pages.pages().iter().map(|it| it.0);
        assert!(
            headers
                .rev()
                .zip(self.pages.iter().rev())
                .all(|(it, page)| it == page.page.header)
        );
        let halves = (&it.shared, &it.own);
        let is_true = halves == (&self.vouched.shared, &self.vouched.own);
        let check = |voucher| self.seed.check(&self.asked, &pages, halves, voucher);
        assert!(is_true || check(&it.voucher).is_none());

        let statement = self.run().statement(&it.shared);
        let voucher = self.seed.vouch(&statement, &self.asked.id, &[&it.own]);
        let answer = check(&voucher)?;
        assert_eq!(self.secrets.read(&answer).unwrap().len(), self.pages.len());
        secrets.read(&answer);
        let sample = Sample::of(&self.asked, &pages, halves, 0..pages.parts());
        let whole = Vec::from_iter(self.pages.iter().map(|it| &it.page));
        assert_eq!(sample.is_true(&self.basis, &whole), is_true);
        Some(())
    }
}

fn edited(bytes: &[u8], edits: &[Splice]) -> Vec<u8> {
    (edits.iter().take(8)).fold(bytes.to_vec(), |bytes, edit| splice(&bytes, edit))
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Vec<Splice>)| {
    let (choice, keeps_length, mut edits) = input;
    for (_, removed, inserted) in edits.iter_mut().filter(|_| keeps_length) {
        inserted.truncate(u8::MAX.into());
        *removed = inserted.len() as u8;
    }
    let read = &READS[usize::from(choice) % READS.len()];
    let frame = Reply::Vouched(read.vouched.clone()).encode();
    let _ = match choice / 3 % 3 {
        0 => read.answer(&edited(&read.asked.bytes, &edits)),
        1 => read.take(edited(&frame, &edits), &read.secrets),
        _ => Secrets::from_bytes(&edited(&read.secrets.to_bytes(), &edits))
            .and_then(|secrets| read.take(frame, &secrets)),
    };
});
