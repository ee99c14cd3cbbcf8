use lantern_encrypted_read::{
    Answers, Error, MAX_CHANNELS, MAX_ROW_BYTES, Processor, PublicHalves, Question, Secret, Shape,
    Table, own_bytes, shared_bytes,
};
use rand::RngExt;

use crate::{BUCKET, FEDERATION, HEAD, LAYOUT_ID, bytes, public, random};

fn every_processor_gives_each_slot_its_row(
    seed: u64,
    channels: usize,
    page_row_bytes: usize,
    pages: usize,
    slots: usize,
) {
    let case = format!(
        "seed {seed}: {channels} channels, {pages} pages of {page_row_bytes}, {slots} slots"
    );
    let (mut random, public) = (random(seed), public(channels));
    let pages = Vec::from_iter((0..pages).map(|_| bytes(&mut random, channels * page_row_bytes)));
    let pages = Vec::from_iter(pages.iter().map(Vec::as_slice));
    let mut wanted = vec![channels - 1, 0];
    wanted.resize_with(slots, || random.random_range(0..channels));
    let (secrets, questions): (Vec<_>, Vec<_>) = wanted
        .iter()
        .map(|&channel| Secret::ask(&public, channel as u16, &mut random).unwrap())
        .map(|(secret, bytes)| (secret, Question::decode(&public, &bytes).unwrap()))
        .unzip();
    let questions = Vec::from_iter(&questions);
    let table = || Table::new(&public, &HEAD, page_row_bytes, &pages).unwrap();
    let answers = table().answer(&questions).unwrap();
    for ((channel, secret), own) in wanted.iter().zip(secrets).zip(&answers.own) {
        let row = secret
            .read(&HEAD, page_row_bytes * pages.len(), &answers.shared, own)
            .unwrap();
        let rows = pages
            .iter()
            .flat_map(|it| &it[channel * page_row_bytes..][..page_row_bytes]);
        assert!(row.iter().eq(rows), "{case}: channel {channel}");
    }
    for (name, processor) in Processor::all() {
        let mut prepared = Answers::new(slots);
        for part in table().on(processor).prepare() {
            part.answer(&questions, &mut prepared).unwrap();
        }
        assert!(prepared == answers, "{case}: {name}, prepared");
        assert!(
            table().on(processor).answer(&questions).unwrap() == answers,
            "{case}: {name}"
        );
    }
    // A partner answers the same question among other ones.
    let alone = table().answer(&questions[slots - 1..]).unwrap();
    assert!(
        alone.shared == answers.shared && alone.own[0] == answers.own[slots - 1],
        "{case}"
    );
}

#[test]
fn rows_are_read_at_the_edges_of_every_fold_and_width() {
    for channels in [1, 32, 33, 192, 193, 384, 385, 768, 769, MAX_CHANNELS] {
        every_processor_gives_each_slot_its_row(0, channels, 205, 1, 3);
    }
    for row_bytes in [1, 129, 511, 512, 513, 1025] {
        every_processor_gives_each_slot_its_row(1, 545, row_bytes, 1, 2);
    }
}

#[test]
fn rows_are_read_with_every_number_of_residues_in_the_last_band() {
    for residues in 33..=64 {
        every_processor_gives_each_slot_its_row(1, 385, 4 * residues, 1, 11);
    }
    every_processor_gives_each_slot_its_row(1, 769, 512, 3, 19);
}

#[test]
fn rows_are_read_in_random_layouts_and_runs() {
    for seed in 0..24 {
        let mut random = random(seed);
        let [channels, row_bytes, pages, slots] = [(1, 1100), (129, 1025), (1, 3), (1, 14)]
            .map(|(least, most)| random.random_range(least..=most));
        every_processor_gives_each_slot_its_row(seed, channels, row_bytes, pages, slots);
    }
}

#[test]
fn a_crowd_gets_the_answers_that_each_would_get_alone() {
    every_processor_gives_each_slot_its_row(2, 545, 205, 1, 487);
}

#[test]
fn any_bytes_are_a_question_and_any_halves_a_row() {
    let (mut random, public) = (random(3), public(545));
    let length = public.shape().question_bytes();
    let questions = [
        vec![0; length],
        vec![0xff; length],
        vec![0x7f; length],
        bytes(&mut random, length),
    ];
    let questions = questions.map(|it| Question::decode(&public, &it).unwrap());
    let page = bytes(&mut random, 545 * 205);
    let mut answers = Processor::all().into_iter().map(|(_, processor)| {
        let table = Table::new(&public, &HEAD, 205, &[&page]).unwrap();
        table.on(processor).answer(&questions.each_ref()).unwrap()
    });
    let first = answers.next().unwrap();
    assert!(answers.all(|it| it == first));

    let secret = Secret::ask(&public, 7, &mut random).unwrap().0;
    for fill in [0, 0xff] {
        let row = secret.read(
            &HEAD,
            205,
            &vec![fill; shared_bytes(205)],
            &vec![fill; own_bytes(205)],
        );
        assert_eq!(row.unwrap().len(), 205);
    }
}

#[test]
fn a_generator_that_repeats_itself_gives_other_channels_and_layouts_unrelated_questions() {
    let ask =
        |public: PublicHalves, channel| Secret::ask(&public, channel, &mut random(4)).unwrap().1;
    let first = ask(public(545), 0);
    let others = [
        ask(public(545), 1),
        ask(
            PublicHalves::new(&[9; 32], BUCKET, &LAYOUT_ID, 545).unwrap(),
            0,
        ),
        ask(
            PublicHalves::new(&FEDERATION, 9, &LAYOUT_ID, 545).unwrap(),
            0,
        ),
        ask(
            PublicHalves::new(&FEDERATION, BUCKET, &[9; 16], 545).unwrap(),
            0,
        ),
    ];
    for other in others {
        // Under one secret, most bytes would be the same. By chance, one in 256 is.
        let same = first
            .iter()
            .zip(other)
            .filter(|(left, right)| *left == right)
            .count();
        assert!(same < first.len() / 150, "{same} bytes are the same");
    }
}

#[test]
fn wrong_sizes_and_layouts_are_refused() {
    for channels in [0, MAX_CHANNELS + 1] {
        assert_eq!(Shape::new(channels), Err(Error::Channels(channels)));
    }
    let (mut random, public) = (random(5), public(20));
    assert_eq!(
        Secret::ask(&public, 20, &mut random).err(),
        Some(Error::NoSuchChannel)
    );
    let (secret, question) = Secret::ask(&public, 19, &mut random).unwrap();
    let (shared, own) = (vec![0; shared_bytes(205)], vec![0; own_bytes(205)]);
    let errors = [
        Question::decode(&public, &question[1..]).err(),
        Table::new(&public, &HEAD, 205, &[&[0; 20 * 205], &[0; 19 * 205]]).err(),
        secret.read(&HEAD, 205, &shared[1..], &own).err(),
        secret.read(&HEAD, 205, &shared, &own[1..]).err(),
    ];
    assert!(
        errors
            .iter()
            .all(|it| matches!(it, Some(Error::Length { .. }))),
        "{errors:?}"
    );

    for row_bytes in [MAX_ROW_BYTES + 1, usize::MAX] {
        let errors = [
            Table::new(&public, &HEAD, row_bytes, &[&[]]).err(),
            secret.read(&HEAD, row_bytes, &shared, &own).err(),
        ];
        assert_eq!(errors, [Some(Error::RowTooLong); 2]);
    }

    let other = PublicHalves::new(&FEDERATION, BUCKET + 1, &LAYOUT_ID, 20).unwrap();
    let table = Table::new(&other, &HEAD, 205, &[&[0; 20 * 205]]).unwrap();
    let (question, mut answers) = (
        Question::decode(&public, &question).unwrap(),
        Answers::new(1),
    );
    assert_eq!(
        table
            .prepare()
            .next()
            .unwrap()
            .answer(&[&question], &mut answers),
        Err(Error::OtherLayout)
    );
    assert_eq!(answers, Answers::new(1));
}
