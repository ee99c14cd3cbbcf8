//! A real phone against replicas that all lie to it: first with certified pages full of forged
//! notifications, and then with pages that are themselves altered or forked.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_protocol::{Bucket, CertifiedPage, Page};
use lantern_subscription::frames::Reply;
use lantern_subscription::wire::Frame;
use lantern_workload::Id;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fake_replicas::FakeReplicas;
use super::sealer::{Columns, Form, Sealer};
use super::tap::{Role, Tap, Teller};
use crate::check::Options;
use crate::check::testbed::{Action, Observer, Shape, TIMEOUT, Testbed};
use crate::shim::Control;
use crate::time::now_ms;
use crate::time::wait_for;
use lantern_judge::Rule;
use lantern_judge::record::{Node, Outcome, Recipient, Record, Send, Tampering};

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Once,
    Rule::Genuine,
    Rule::Asked,
    Rule::Forward,
    Rule::Detected,
];

const VICTIM: usize = 0;
const OTHER: usize = 1;
/// The longest that a lie about the log is kept up.
const LIE: Duration = Duration::from_secs(10);

const BACKLOG_PAGES: u64 = 2_000;
const LIGHT_BACKLOG_PAGES: u64 = 7_200;
/// For each TLS record of at most 16 KiB, which makes a link of at most 160 KiB a second.
const RECORD_DELAY: Duration = Duration::from_millis(100);

/// Stands all over a page that differs at each replica, so that the tap knows that page in any response.
const MARK: &[u8] = b"another page";

type Lie = fn(&FakeReplicas, Page) -> CertifiedPage;

/// What a lie to an encrypted reader takes besides a false page, since the replicas run honest code.
enum Help {
    None,
    /// The answer for this page says that it is of the neighbouring bucket.
    Relabel(u64),
    /// A page with the [`MARK`] is altered when it is sent whole, as these relays have done. She would
    /// otherwise rightly take it, since a majority has certified it.
    AlterWhole(BTreeSet<usize>),
}

struct Forger {
    testbed: Testbed,
    fakes: FakeReplicas,
    rng: ChaCha8Rng,
    /// Once it stands, the phone reaches the replicas only through it.
    tap: Option<Tap<Help>>,
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let mut forger = Forger::start(options, folder)?;
    let (key, delivery) = forger.sealer(0).key(VICTIM);
    forger.publish(&delivery)?;
    let forms = [Form::Plain, Form::Merged, Form::Cohort(&key)];
    forms.into_iter().try_for_each(|form| forger.forge(form))?;
    forger.forge_key()?;
    forger.tamper_with_pages()?;
    forger.send_after_revocation(forms)?;
    forger.finish()
}

/// A phone comes back to more pages than its link carries in 10 s, with an alert in the newest.
pub fn backlog(options: &Options, folder: &Path) -> Result<Record> {
    let mut forger = Forger::start(options, folder)?;
    let phone = vec![Node::Phone(VICTIM)];
    forger.testbed.apply(&Action::Pause(phone.clone()))?;
    let pages = if options.subscribes() {
        LIGHT_BACKLOG_PAGES
    } else {
        BACKLOG_PAGES
    };
    (0..pages).for_each(|_| forger.fakes.append(&[]));
    let newest = forger.send(Form::Plain, VICTIM, 280, Outcome::Saved(now_ms()));
    forger.fakes.append(&newest);
    forger.fakes.serve(None)?;
    let slow = forger
        .fakes
        .replicas
        .iter()
        .map(|&relay| (Node::Relay(relay), RECORD_DELAY));
    forger
        .testbed
        .proxy
        .change(|rules| rules.delays = slow.collect());
    let ahead_s = (forger.fakes.ahead_ms / 1000) as i64;
    forger
        .testbed
        .apply(&Action::Set(phone.clone(), Control::ClockOffsetS, ahead_s))?;
    forger.testbed.apply(&Action::Resume(phone))?;
    std::thread::sleep(Duration::from_secs(11));
    let cursor = forger.testbed.screens.cursor(VICTIM);
    ensure!(cursor < pages, "the backlog was too short to show anything");
    forger.testbed.proxy.change(|rules| rules.delays.clear());
    forger.wait_for_phone()?;
    forger.finish()
}

/// The control: a thief has the organizer's own key, and a majority signs two pages of one number.
pub fn stolen_keys(options: &Options, folder: &Path) -> Result<Record> {
    let mut forger = Forger::start(options, folder)?;
    let columns = forger.sealer(0).alert(Form::Plain, VICTIM, 100).0;
    for columns in [&columns[..], &[]] {
        forger.fakes.log.truncate(1);
        forger.publish(columns)?;
        let observer = Observer::start(&forger.testbed.history)?;
        std::thread::sleep(Duration::from_secs(2));
        observer.finish(&mut forger.testbed.record)?;
    }
    forger.finish()
}

impl Forger {
    fn start(options: &Options, folder: &Path) -> Result<Self> {
        let options = options.plain();
        let shape = Shape {
            relays: 7,
            round_ms: 200,
            peak: 200_000,
            organizers: 2,
            members: 2,
            extra_members: 0,
            phones: 1,
        };
        let mut testbed = Testbed::found(&options, folder, shape)?;
        testbed.start(Node::Phone(VICTIM))?;
        let fakes = FakeReplicas::new(&testbed, testbed.members.buckets[VICTIM])?;
        let mut forger = Self {
            testbed,
            fakes,
            rng: ChaCha8Rng::seed_from_u64(options.seed),
            tap: None,
        };
        forger.publish(&[])?;
        Ok(forger)
    }

    /// Genuine alerts before and after show that the phone reads this form at all.
    fn forge(&mut self, form: Form) -> Result<()> {
        let genuine = self.send(form, VICTIM, 280, Outcome::Saved(now_ms()));
        self.publish(&genuine)?;
        // Replayed.
        let mut columns = genuine;
        for text_bytes in [60, 280, 1_000].repeat(40) {
            // Altered in one bit.
            let mut altered = self.send(form, VICTIM, text_bytes, Outcome::Tampered);
            let column = self.rng.random_range(0..altered.len());
            let bit = self.rng.random_range(0..8 * altered[column].len());
            altered[column][bit / 8] ^= 1 << (bit % 8);
            columns.extend(altered);
        }
        for text_bytes in [60, 280, 1_000] {
            // By another organizer, who has stolen the pair secret or the cohort's key.
            columns.extend(self.sealer(1).alert(form, VICTIM, text_bytes).0);
            // Redirected.
            let redirected = self.send(Form::Plain, OTHER, text_bytes, Outcome::Tampered);
            // The victim's record in front of another alert's text, at every 16th byte.
            for cut in (16..redirected[0].len()).step_by(16) {
                let own = self.send(form, VICTIM, text_bytes, Outcome::Tampered);
                let splice = |(a, b): (&Vec<u8>, &Vec<u8>)| [&a[..cut], &b[cut..]].concat();
                columns.extend(own.iter().zip(&redirected).map(splice));
            }
            columns.extend(redirected);
        }
        self.publish(&columns)?;
        let afterwards = self.send(form, VICTIM, 280, Outcome::Saved(now_ms()));
        self.publish(&afterwards)
    }

    /// A key from one who has only the pair secret must open nothing, even of the organizer's own.
    fn forge_key(&mut self) -> Result<()> {
        let (key, delivery) = self.sealer(1).key(VICTIM);
        self.publish(&delivery)?;
        let alerts = [0, 1].map(|by| self.sealer(by).alert(Form::Cohort(&key), VICTIM, 280).0);
        self.publish(&alerts.concat())
    }

    /// A thief has all of the organizer's secrets, and her alerts are in the very first page after.
    fn send_after_revocation(&mut self, forms: [Form; 3]) -> Result<()> {
        let before = self.send(Form::Plain, VICTIM, 280, Outcome::Saved(now_ms()));
        self.fakes.append(&before);
        self.fakes.revoke(0)?;
        let stolen = forms.map(|form| self.sealer(0).alert(form, VICTIM, 280).0);
        self.publish(&stolen.concat())
    }

    /// The phone must stop at each lie, and go on once it is served the truth.
    fn tamper_with_pages(&mut self) -> Result<()> {
        let lies: [(&str, Lie); 6] = [
            ("a flipped bit", |fakes, page| {
                let mut certified = fakes.certified(&page);
                certified.page.body = [&[!page.body[0]], &page.body[1..]].concat().into();
                certified
            }),
            ("a minority's signatures", |fakes, page| {
                fakes.signed_by(&page, &fakes.replicas[..fakes.replicas.len() / 2])
            }),
            ("one signature many times", |fakes, page| {
                fakes.signed_by(
                    &page,
                    &vec![fakes.replicas[0]; fakes.replicas.len() / 2 + 1],
                )
            }),
            ("an outsider's signature", |fakes, page| {
                let outsider = (0..).find(|relay| !fakes.replicas.contains(relay));
                let signers: Vec<_> = fakes.replicas[..fakes.replicas.len() / 2]
                    .iter()
                    .copied()
                    .chain(outsider)
                    .collect();
                fakes.signed_by(&page, &signers)
            }),
            ("another bucket's page", |fakes, mut page| {
                page.header.bucket = neighbour(page.header.bucket);
                fakes.certified(&page)
            }),
            ("a fork", |fakes, mut page| {
                page.header.previous.0[0] ^= 1;
                fakes.certified(&page)
            }),
        ];
        let differing: (&str, Lie) = ("another page at each replica", |fakes, mut page| {
            let mut body = Vec::from_iter(rand::random_iter::<u8>().take(page.body.len()));
            (body.chunks_exact_mut(4 * MARK.len()))
                .for_each(|it| it[..MARK.len()].copy_from_slice(MARK));
            page.body = body.into();
            fakes.certified(&page)
        });
        let options = &self.testbed.options;
        if options.encrypts() {
            return self.tamper_with_answers(lies, differing);
        }
        let lies = match options.subscribes() {
            // A light reader is sent no certificate, since a majority's answers stand for one.
            true => &[differing, lies[5]][..],
            false => &lies,
        };
        lies.iter().try_for_each(|lie| self.tell(*lie, |_| {}))
    }

    fn tamper_with_answers(
        &mut self,
        lies: [(&str, Lie); 6],
        differing: (&str, Lie),
    ) -> Result<()> {
        // No replica's code answers from a page that names another bucket.
        let passed_off: Lie = |fakes, mut page| {
            let bucket = page.header.bucket;
            page.header.bucket = neighbour(bucket);
            let mut certified = fakes.certified(&page);
            certified.page.header.bucket = bucket;
            certified
        };
        let tap = Tap::start(&self.testbed, Help::None)?;
        let help = |it| *tap.teller.lock() = it;
        for lie in lies[..4].iter().chain(&lies[5..]) {
            self.tell(*lie, |_| {})?;
        }
        self.tell(("another bucket's page, as hers", passed_off), |_| {})?;
        self.tell((lies[4].0, passed_off), |page| help(Help::Relabel(page)))?;
        help(Help::None);
        // It comes last, since her search for the disputed page raises alarms long afterwards.
        self.tell(differing, |_| help(Help::AlterWhole(BTreeSet::new())))?;
        // She asks a second replica for the whole page only once she has judged the first one's.
        let has_asked_again = wait_for(TIMEOUT, || {
            matches!(&*tap.teller.lock(), Help::AlterWhole(relays) if relays.len() > 1)
                .then_some(())
                .context("no second whole page")
        });
        let has_stopped = self.testbed.screens.cursor(VICTIM) < self.fakes.log.len() as u64;
        self.testbed.record.tamperings.push(Tampering {
            what: "an altered whole page, to settle which it is".into(),
            detected: has_asked_again.is_ok() && has_stopped,
        });
        self.fakes.serve(None)?;
        help(Help::None);
        self.tap = Some(tap);
        Ok(())
    }

    /// Lies about one new page, whose number `prepare` is given first, and notes what the phone did.
    fn tell(&mut self, (what, lie): (&str, Lie), prepare: impl FnOnce(u64)) -> Result<()> {
        self.fakes.serve(None)?;
        self.wait_for_phone()?;
        self.fakes.append(&[]);
        let last = self.fakes.log[self.fakes.log.len() - 1].clone();
        let (number, phone) = (last.header.number.0, vec![Node::Phone(VICTIM)]);
        // Only alarms count that come once every replica lies, and her first must not come before that.
        self.testbed.apply(&Action::Pause(phone.clone()))?;
        prepare(number);
        self.fakes
            .serve_each(|fakes| Some(lie(fakes, last.clone())))?;
        let alarms = self.testbed.screens.alarms(VICTIM);
        self.testbed.apply(&Action::Resume(phone))?;
        let screens = &self.testbed.screens;
        // It has to ask before it can be lied to, and it may be resting between tries.
        let is_alarmed = || (screens.alarms(VICTIM) > alarms).then_some(());
        let alarmed = wait_for(LIE, || is_alarmed().context("no alarm"));
        let detected = alarmed.is_ok() && screens.cursor(VICTIM) <= number;
        self.testbed.record.tamperings.push(Tampering {
            what: what.into(),
            detected,
        });
        Ok(())
    }

    /// The columns of a genuine alert from the first organizer, which goes on the record.
    fn send(&mut self, form: Form, member: usize, text_bytes: usize, outcome: Outcome) -> Columns {
        let (columns, text) = self.sealer(0).alert(form, member, text_bytes);
        self.testbed.record.sends.push(Send {
            organizer: 0,
            at_ms: now_ms(),
            text_sha256: lantern_judge::sha256(text.as_bytes()),
            kind: lantern_workload::Kind::Safety,
            recipients: vec![Recipient::new(
                member as Id,
                Some(self.testbed.members.buckets[member]),
                outcome,
            )],
        });
        columns
    }

    fn sealer(&mut self, signer: usize) -> Sealer<'_> {
        Sealer {
            testbed: &self.testbed,
            rng: &mut self.rng,
            signer,
            time_ms: now_ms() + self.fakes.ahead_ms,
        }
    }

    fn publish(&mut self, columns: &[Vec<u8>]) -> Result<()> {
        self.fakes.append(columns);
        self.fakes.serve(None)?;
        self.wait_for_phone()
    }

    fn wait_for_phone(&self) -> Result<()> {
        let (screens, pages) = (&self.testbed.screens, self.fakes.log.len() as u64);
        wait_for(TIMEOUT, || {
            (screens.cursor(VICTIM) >= pages)
                .then_some(())
                .context("the phone is stuck")
        })
    }

    fn finish(mut self) -> Result<Record> {
        self.testbed.read_screens()?;
        self.testbed.stop()
    }
}

impl Teller for Help {
    fn tell(&mut self, (_, role): (usize, Role), frame: Vec<u8>) -> Result<Vec<u8>> {
        let (Self::Relabel(page), Role::Front) = (&*self, role) else {
            return Ok(frame);
        };
        let mut reply = Reply::decode(frame.into())?;
        if let Reply::Vouched(it) = &mut reply
            && it.span.numbers().contains(page)
        {
            it.span.bucket = neighbour(it.span.bucket);
        }
        Ok(reply.encode())
    }

    fn alter(&mut self, relay: usize, piece: &mut [u8]) {
        if let Self::AlterWhole(relays) = self
            && let Some(at) = piece.windows(MARK.len()).position(|it| it == MARK)
        {
            piece[at] ^= 1;
            relays.insert(relay);
        }
    }
}

fn neighbour(bucket: Bucket) -> Bucket {
    Bucket(bucket.0 ^ 1)
}
