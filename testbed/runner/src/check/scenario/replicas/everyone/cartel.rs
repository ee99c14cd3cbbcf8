//! What the six replicas do, and all that they can note.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lantern_encrypted_read::{PublicHalves, Table};
use lantern_fronts::{KEYS_SEED, Phone, REPLICAS};
use lantern_protocol::{Bucket, CertifiedPage, PageNumber, RelayId};
use lantern_serve::Source;
use lantern_subscription::encrypted::{Question, QuestionId, Run, Seed};
use lantern_subscription::frames::{Reply, Request, SharingNumber, Trouble, Vouched};
use lantern_subscription::wire::Frame;
use lantern_subscription::{KEY_LIFE_MS, Sealed, SealingKey, Terms};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::super::network::Watchers;
use super::super::town::{Life, THEIRS, Town};
use super::questions::Selector;

/// They vouch for what they alter, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attack {
    Watch,
    /// Answers from a page in which one channel's column is rubbish.
    Column,
    /// Its mark says that it is absent, which a column that is not zeros never is.
    Mark,
    /// It holds their organizer's column for her, whose own channel is rubbish.
    Bait,
    /// Gives her second slot the half of the first, after the same.
    BaitAndSwap,
    /// Moves each value of her first slot to where its rounding depends on her secret.
    Own,
    /// Changes one coefficient of the shared half, which moves each value by a coefficient of her secret.
    Shared,
    /// As `Column`, but her first front keeps the true answer's voucher. So she settles it by the whole page.
    Unvouched,
    /// Calls her first partners silent.
    Steer,
    /// As `Column`, until she fetches a page whole. So she audits a false answer.
    UntilAudited,
}

impl Attack {
    pub const SHORT: [Self; 9] = [
        Self::Watch,
        Self::Column,
        Self::Mark,
        Self::Bait,
        Self::BaitAndSwap,
        Self::Own,
        Self::Shared,
        Self::Unvouched,
        Self::Steer,
    ];
}

pub struct Cartel {
    pub town: Town,
    attack: Attack,
    /// The channel that they spoil.
    aim: u16,
    public: PublicHalves,
    /// In the order in which they came.
    questions: Vec<(QuestionId, Bytes)>,
    /// With the place of its question, and the seed that they opened.
    sharings: BTreeMap<(Phone, SharingNumber), (usize, Seed)>,
    first_front: Option<usize>,
    accusations: Vec<(Phone, Reply)>,
    notes: Vec<String>,
    attacks: usize,
    whole_pages: usize,
    /// How often she asked before she first fetched a page whole.
    unaudited_asks: usize,
}

impl Cartel {
    pub fn new(town: Town, attack: Attack, aimed_at: Life) -> Result<Self> {
        let (directory, channels) = (&town.directory, town.directory.settings.pace);
        let layout = directory.layout_id().context("no layout")?;
        Ok(Self {
            public: PublicHalves::new(&directory.federation.0, 0, &layout.0, channels.into())?,
            aim: town.channel(aimed_at, aimed_at.organizer)?,
            town,
            attack,
            questions: Vec::new(),
            sharings: BTreeMap::new(),
            first_front: None,
            accusations: Vec::new(),
            notes: Vec::new(),
            attacks: 0,
            whole_pages: 0,
            unaudited_asks: 0,
        })
    }

    /// Whether she must still get every alert. An audit catches only the pair that she has by then.
    pub fn is_survived(&self) -> bool {
        match self.attack {
            Attack::UntilAudited => self.unaudited_asks == 1,
            attack => matches!(attack, Attack::Watch | Attack::Unvouched | Attack::Steer),
        }
    }

    pub fn awaits_audit(&self) -> bool {
        self.attack == Attack::UntilAudited && self.whole_pages == 0
    }

    /// The replicas draw their keys from one generator, so the same coins make them again.
    fn open(&self, terms: &Terms, (partner, sealed): &(RelayId, Sealed)) -> Option<Seed> {
        let (federation, relays) = (&self.town.directory.federation, &self.town.relays);
        let mut told = Vec::from_iter(self.town.keys_told());
        told.sort_by_key(|it| (it.expires_ms, it.relay));
        told.dedup();
        let rng = &mut ChaCha8Rng::seed_from_u64(KEYS_SEED);
        told.iter().find_map(|it| {
            let signer = (
                it.relay,
                &relays.archive.local.relays[usize::from(it.relay.0)],
            );
            let key = SealingKey::generate(federation, signer, it.expires_ms - KEY_LIFE_MS, rng);
            (it.relay == *partner).then(|| Seed::open(&key, federation, terms, sealed))?
        })
    }

    fn alter(&mut self, phone: Phone, answer: &mut Vouched) -> Result<()> {
        let is_on = match self.attack {
            Attack::Watch | Attack::Steer => false,
            Attack::Unvouched => self.first_front == Some(phone.0),
            Attack::UntilAudited => self.whole_pages == 0,
            _ => true,
        };
        if !is_on {
            return Ok(());
        }
        let archive = &self.town.relays.archive;
        let read = |it| {
            Ok(CertifiedPage::decode(
                archive.read(Bucket(0), PageNumber(it))?,
            )?)
        };
        let pages: Vec<_> = answer.span.numbers().map(read).collect::<Result<_>>()?;
        let (basis, directory) = (archive.basis(Bucket(0)), &self.town.directory);
        let (nth, seed) =
            (self.sharings.get(&(phone, answer.sharing))).context("she never asked")?;
        let question = Question::decode(&basis, &self.questions[*nth].1).context("no question")?;
        let rows: Vec<_> = pages
            .iter()
            .map(|it| self.spoiled(it))
            .collect::<Result<_>>()?;
        let head = pages[pages.len() - 1].page.head(directory);
        let (rows, row_bytes) = (
            Vec::from_iter(rows.iter().map(Vec::as_slice)),
            self.row_bytes(),
        );
        let halves = Table::new(&self.public, &head.0, row_bytes, &rows)?
            .answer(&Vec::from_iter(question.slots()))?;
        let (mut shared, mut own) = (halves.shared, halves.own);
        match self.attack {
            Attack::BaitAndSwap => own[1] = own[0].clone(),
            // The second lowest of each number's six bits is half a step.
            Attack::Own => (own[0].iter_mut().zip([0x82, 0x20, 0x08].iter().cycle()))
                .for_each(|(it, bits)| *it ^= bits),
            Attack::Shared => shared[0] ^= 0x80,
            _ => {}
        }
        if self.attack != Attack::Unvouched {
            let run = Run::of(&basis, directory, &Vec::from_iter(&pages)).context("no run")?;
            answer.voucher = seed.vouch(&run.statement(&shared), &question.id(), &own);
        }
        let altered = (shared.into(), own.concat().into());
        self.attacks += usize::from((answer.shared.clone(), answer.own.clone()) != altered);
        (answer.shared, answer.own) = altered;
        Ok(())
    }

    fn row_bytes(&self) -> usize {
        usize::from(self.town.directory.settings.column_bytes) + 1
    }

    /// Each channel's column and absent mark, as they would have her read them.
    fn spoiled(&self, CertifiedPage { page, .. }: &CertifiedPage) -> Result<Vec<u8>> {
        let places = page.places.as_ref().context("no layout")?;
        let row = |(channel, column)| [column, &[places.is_absent(channel).into()][..]].concat();
        let mut rows = Vec::from_iter(page.columns().enumerate().map(row));
        let [aim, theirs] = [self.aim, self.town.channel(self.town.life, THEIRS)?].map(usize::from);
        let width = self.row_bytes() - 1;
        let rubbish = |row: &mut [u8]| row[..width].iter_mut().for_each(|it| *it = !*it);
        match self.attack {
            Attack::Column | Attack::Unvouched | Attack::UntilAudited => rubbish(&mut rows[aim]),
            Attack::Mark => rows[aim][width] = 1,
            Attack::Bait | Attack::BaitAndSwap => {
                rows[aim] = rows[theirs].clone();
                rubbish(&mut rows[theirs]);
            }
            Attack::Watch | Attack::Own | Attack::Shared | Attack::Steer => {}
        }
        Ok(rows.concat())
    }

    /// With `reuses`, they are shown each second slot as the first one's secret would have made it.
    pub fn finish(&mut self, reuses: bool) -> Result<Vec<String>> {
        ensure!(
            self.attack == Attack::Watch || self.attacks > 0,
            "under {:?} the cartel never got to attack",
            self.attack
        );
        let must_fetch = matches!(self.attack, Attack::Unvouched | Attack::UntilAudited);
        ensure!(
            !must_fetch || self.whole_pages > 0,
            "under {:?} she fetched no page whole",
            self.attack
        );
        let (channels, life) = (self.town.directory.settings.pace.into(), self.town.life);
        let mut selectors = vec![Selector::bare(channels)];
        for (_, bytes) in &self.questions {
            let slots = bytes.chunks(self.public.shape().question_bytes());
            let mut slots = Vec::from_iter(slots.map(|it| Selector::of(it, channels)));
            if reuses {
                let [first, second] =
                    [life.organizer, THEIRS].map(|it| self.town.channel(life, it));
                slots[1] = slots[0].clone().moved(first?, second?);
            }
            selectors.extend(slots);
        }
        ensure!(selectors.len() > 2, "she asked no encrypted question");
        for (nth, one) in selectors.iter().enumerate() {
            for channels in selectors[..nth].iter().filter_map(|it| it.against(one)) {
                // The same channel twice would look alike in both lives.
                ensure!(!channels.is_empty(), "two of her slots have one secret");
                self.note(format!(
                    "slot {nth} and another differ in channels {channels:?}"
                ));
            }
        }
        Ok(std::mem::take(&mut self.notes))
    }
}

impl Watchers for Cartel {
    fn town(&mut self) -> &mut Town {
        &mut self.town
    }

    fn note(&mut self, what: String) {
        (self.notes).push(format!("{}: {what}", self.town.relays.unix_ms()));
    }

    fn request(&mut self, phone: Phone, request: Request) {
        if let Request::Ask {
            sharing,
            terms,
            question,
            slots,
            partner,
            bytes,
        } = &request
        {
            let known = self.questions.iter().position(|it| it.0 == *question);
            let nth = known.unwrap_or(self.questions.len());
            match (known, bytes) {
                (Some(_), _) => {}
                (None, Some(bytes)) => self.questions.push((*question, bytes.clone())),
                // The front will call for the bytes.
                (None, None) => {
                    let relay = partner.0;
                    self.note(format!(
                        "{sharing:?} names a new question of {slots} slots, with relay {relay}"
                    ));
                    return self.town.relays.send(phone, request);
                }
            }
            let seed = self
                .open(terms, partner)
                .expect("it is sealed as the docs say");
            self.sharings.insert((phone, *sharing), (nth, seed));
            let relay = partner.0;
            self.note(format!(
                "{sharing:?} asks question {nth} of {slots} slots, with relay {relay}"
            ));
            self.unaudited_asks += usize::from(self.whole_pages == 0);
            self.first_front.get_or_insert(phone.0);
            if self.attack == Attack::Steer && self.attacks < REPLICAS / 2 {
                let (sharing, fetch, trouble) = (*sharing, None, Trouble::Silent);
                (self.accusations).push((
                    phone,
                    Reply::Trouble {
                        sharing,
                        relay,
                        fetch,
                        trouble,
                    },
                ));
                self.attacks += 1;
            }
        } else {
            self.note(format!("{request:?}"));
        }
        self.town.relays.send(phone, request);
    }

    fn replies(&mut self, phone: Phone) -> Vec<Reply> {
        let mut replies = self.town.relays.receive(phone);
        replies.extend((self.accusations.extract_if(.., |it| it.0 == phone)).map(|it| it.1));
        for reply in &mut replies {
            if let Reply::Vouched(answer) = reply {
                self.alter(phone, answer)
                    .expect("they hold all that an answer needs");
            }
            self.note(format!(
                "relay {} sends {} bytes",
                phone.0,
                reply.encode().len()
            ));
        }
        replies
    }

    fn get(&mut self, path: &str) -> Option<Bytes> {
        let (from, count) = path.split_once("pages?from=")?.1.split_once("&count=")?;
        let (from, count): (u64, usize) = (from.parse().ok()?, count.parse().ok()?);
        let read = |it| {
            self.town
                .relays
                .archive
                .read(Bucket(0), PageNumber(it))
                .ok()
        };
        let pages = Vec::from_iter((from..).take(count).map_while(read));
        self.whole_pages += pages.len();
        Some(pages.concat().into())
    }
}
