//! An encrypted read from the question to her columns, and what a front cannot change on the way.

mod world;

use bytes::Bytes;
use lantern_protocol::{Certificate, CertifiedPage, PageNumber, RelayId, Round, Shard};
use lantern_subscription::encrypted::{
    Asked, Basis, Ciphertext, Cost, Question, Run, SLOT_COUNTS, Sample, Secrets, Seed, ask,
};
use lantern_subscription::frames::{Reply, SharingNumber, Vouched};
use lantern_subscription::partner_frames::{MAX_FRAME_BYTES, ShareId, ToPartner};
use lantern_subscription::wire::Frame;
use lantern_subscription::{SealError, Terms};
use world::{BUCKET, World};

struct Read {
    world: World,
    pages: Vec<CertifiedPage>,
    asked: Asked,
    secrets: Secrets,
    seed: Seed,
    vouched: Vouched,
}

fn chain(world: &mut World, count: u64) -> Vec<CertifiedPage> {
    let mut pages: Vec<CertifiedPage> = Vec::new();
    for nth in 0..count {
        let mut page = world.page();
        page.header.number = PageNumber(7 + nth);
        page.header.round = Round(20 + 300 * nth);
        if let Some(before) = pages.last() {
            page.header.previous = before.page.head(&world.directory);
        }
        let head = page.head(&world.directory);
        let sign = |it: u16| {
            (
                RelayId(it),
                Certificate::sign(&world.relays[usize::from(it)], &head),
            )
        };
        let certificate =
            Certificate((0..4).map(sign).collect()).published(&world.directory, Shard(0), &head);
        pages.push(CertifiedPage { page, certificate });
    }
    pages
}

fn terms(basis: &Basis) -> Terms {
    Terms {
        bucket: BUCKET,
        layout: basis.layout(),
        front: Some(RelayId(0)),
    }
}

impl Read {
    fn new(channels: &[u16], pages: u64) -> Self {
        let mut world = World::new(20);
        let pages = chain(&mut world, pages);
        let (directory, rng) = (&world.directory, &mut world.rng);
        let basis = Basis::of(directory, BUCKET).unwrap();
        let (asked, secrets) = ask(&basis, channels, rng).unwrap();
        let (seed, sealed) =
            Seed::seal(&terms(&basis), (directory, world.keys[1].signed()), rng).unwrap();

        let question = Question::decode(&basis, &asked.bytes).unwrap();
        let run = Run::of(&basis, directory, &Vec::from_iter(&pages)).unwrap();
        let (shared, own) = run.answer(&question).unwrap();
        let partners = Seed::open(
            &world.keys[1],
            &directory.federation,
            &terms(&basis),
            &sealed,
        )
        .unwrap();
        let sent = Reply::Vouched(Vouched {
            sharing: SharingNumber(1),
            is_pushed: false,
            span: run.span().clone(),
            voucher: partners.vouch(&run.statement(&shared), &question.id(), &[&own]),
            shared,
            own,
        });
        let Ok(Reply::Vouched(vouched)) = Reply::decode(sent.encode().into()) else {
            panic!("the frame did not come back");
        };
        Self {
            world,
            pages,
            asked,
            secrets,
            seed,
            vouched,
        }
    }

    fn check(&self, vouched: &Vouched) -> Option<Ciphertext> {
        let pages = vouched.span.verify(&self.world.directory)?;
        (self.seed).check(
            &self.asked,
            &pages,
            (&vouched.shared, &vouched.own),
            &vouched.voucher,
        )
    }
}

#[test]
fn she_reads_her_columns_from_a_page_and_from_a_run() {
    for (channels, slots, pages) in [(&[3][..], 2, 1), (&[0, 19], 2, 2), (&[4, 7, 11], 4, 6)] {
        let read = Read::new(channels, pages);
        assert_eq!(read.asked.slots, slots);
        let expected = Vec::from_iter(read.pages.iter().map(|it| {
            let column = |channel: u16| {
                it.page
                    .columns()
                    .nth(channel.into())
                    .map(Bytes::copy_from_slice)
            };
            Vec::from_iter(
                channels
                    .iter()
                    .map(|&it| (it, column(it).filter(|_| it % 5 != 4))),
            )
        }));
        assert_eq!(
            read.secrets.read(&read.check(&read.vouched).unwrap()),
            Some(expected)
        );
    }
}

#[test]
fn no_byte_of_an_answer_can_be_changed() {
    let read = Read::new(&[3, 5], 2);
    let frame = Reply::Vouched(read.vouched.clone()).encode();
    // The first six bytes are the frame's head, her number for the sharing and a flag.
    for place in (6..400).chain((400..frame.len()).step_by(37)) {
        let mut changed = frame.clone();
        changed[place] ^= 1;
        if let Ok(Reply::Vouched(vouched)) = Reply::decode(changed.into()) {
            assert_eq!(read.check(&vouched), None, "byte {place}");
        }
    }
}

#[test]
fn a_front_cannot_move_bytes_between_halves_or_drop_a_page() {
    let read = Read::new(&[3, 5], 2);
    let mut moved = read.vouched.clone();
    moved.shared = [&moved.shared[..], &moved.own.split_to(1)].concat().into();
    assert_eq!(read.check(&moved), None);

    let mut shorter = read.vouched.clone();
    shorter.span.pages.remove(0);
    (shorter.span.first, shorter.span.previous) =
        (PageNumber(8), read.pages[1].page.header.previous);
    assert!(shorter.span.verify(&read.world.directory).is_some());
    assert_eq!(read.check(&shorter), None);
}

#[test]
fn pages_that_make_no_chain_make_no_run() {
    let mut world = World::new(20);
    let pages = chain(&mut world, 3);
    let basis = Basis::of(&world.directory, BUCKET).unwrap();
    assert!(Run::of(&basis, &world.directory, &[&pages[0], &pages[2]]).is_none());
    assert!(Run::of(&basis, &world.directory, &[]).is_none());
}

#[test]
fn a_seed_is_for_another_cooperative_and_is_no_share() {
    let World {
        directory,
        keys,
        mut rng,
        ..
    } = World::new(20);
    let terms = terms(&Basis::of(&directory, BUCKET).unwrap());
    let own = Seed::seal(&terms, (&directory, keys[0].signed()), &mut rng);
    assert_eq!(own.err(), Some(SealError::FrontsOwn));
    let (_, sealed) = Seed::seal(&terms, (&directory, keys[1].signed()), &mut rng).unwrap();
    assert!(keys[1].open(&directory, &terms, &sealed).is_none());
}

#[test]
fn her_terms_count_the_frame_that_she_is_sent() {
    for (channels, slots) in [(&[3][..], 2), (&[4, 7, 11], 4)] {
        let Read { world, vouched, .. } = Read::new(channels, 1);
        let sent = Reply::Vouched(vouched).encode();
        assert_eq!(Cost::answer_bytes(&world.directory, slots), sent.len());
    }
}

#[test]
fn a_page_of_a_few_channels_is_read_whole_and_further_organizers_cost_in_steps() {
    let cost =
        |channels, organizers| Cost::of(&World::new(channels).directory, organizers).unwrap();
    assert!(cost(8, 1).reads_whole && cost(8, 1) == cost(8, 5));
    let bytes = [0, 2, 3, 4, 5, 16, 17].map(|it| cost(545, it).bytes_a_day);
    assert!(!cost(545, 1).reads_whole && bytes[0] == bytes[1] && bytes[2] == bytes[3]);
    assert!(bytes[1] < bytes[2] && bytes[3] < bytes[4] && bytes[4] < bytes[5]);
    assert!(bytes[6] < bytes[5] + bytes[0] && bytes[6] > bytes[5]);
}

#[test]
fn each_part_of_a_run_is_checked_against_its_own_few_pages() {
    let read = Read::new(&[4, 7, 11], 11);
    let (directory, Vouched { span, .. }) = (&read.world.directory, &read.vouched);
    let (basis, pages) = (
        Basis::of(directory, BUCKET).unwrap(),
        span.verify(directory).unwrap(),
    );
    let is_true = |shared: &Bytes, own: &Bytes, parts| {
        let sample = Sample::of(&read.asked, &pages, (shared, own), parts);
        let whole = (sample.pages()).map(|it| &read.pages[(it - span.first.0) as usize].page);
        let whole = Vec::from_iter(whole);
        assert!((whole.iter().map(|it| it.head(directory))).eq(sample.heads().iter().copied()));
        (sample.is_true(&basis, &whole), whole.len())
    };
    let flipped = |half: &Bytes, at: usize| {
        let mut bytes = half.to_vec();
        bytes[at] ^= 1;
        Bytes::from(bytes)
    };
    let (shared, own) = (&read.vouched.shared, &read.vouched.own);
    assert_eq!(pages.parts(), 5);
    for part in 0..5 {
        assert!(matches!(is_true(shared, own, part..part + 1), (true, ..=4)));
        let (false_shared, false_own) = (
            flipped(shared, 1536 * part),
            flipped(own, own.len() / 4 * 3 + 768 * part),
        );
        for checked in 0..5 {
            for (shared, own) in [(&false_shared, own), (shared, &false_own)] {
                let (is_true, _) = is_true(shared, own, checked..checked + 1);
                assert_eq!(is_true, checked != part);
            }
        }
    }
    assert_eq!(is_true(shared, own, 0..5), (true, 11));
    assert!(!is_true(shared, &own.slice(..9), 0..5).0 && !is_true(&Bytes::new(), own, 4..5).0);
}

#[test]
fn secrets_that_were_carried_to_another_worker_read_the_same() {
    let read = Read::new(&[4, 7, 11], 3);
    let (bytes, answer) = (read.secrets.to_bytes(), read.check(&read.vouched).unwrap());
    let columns = Secrets::from_bytes(&bytes).unwrap().read(&answer);
    assert_eq!(columns.unwrap(), read.secrets.read(&answer).unwrap());
    assert!(Secrets::from_bytes(&bytes[1..]).is_none());
}

/// A longer frame ends its link, and nothing makes a relay's link to itself again.
#[test]
fn the_longest_question_of_any_layout_fits_in_a_frame_between_replicas() {
    let Read {
        mut world, asked, ..
    } = Read::new(&[3], 1);
    let terms = terms(&Basis::of(&world.directory, BUCKET).unwrap());
    let key = (&world.directory, world.keys[1].signed());
    let slots = SLOT_COUNTS[SLOT_COUNTS.len() - 1];
    let open = ToPartner::OpenQuestion {
        share: ShareId(0),
        terms,
        question: asked.id,
        slots: slots as u8,
        seed: Some(Seed::seal(&terms, key, &mut world.rng).unwrap().1),
        bytes: Some(vec![0; slots * Asked::most_slot_bytes(u16::MAX)].into()),
    };
    assert!(open.encode().len() <= MAX_FRAME_BYTES);
}
