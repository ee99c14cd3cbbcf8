use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

const CHANNEL: Channel = Channel::first(Bucket(3));
const NOW_MS: u64 = 20_000 * RATCHET_MS;
const DELAY: Duration = Duration::from_secs(180);

struct Book {
    cohorts: Cohorts,
    rng: StdRng,
    now_ms: u64,
}

impl Book {
    fn new() -> Self {
        Self {
            cohorts: Cohorts::default(),
            rng: StdRng::seed_from_u64(1),
            now_ms: NOW_MS,
        }
    }

    fn plan(&mut self, label: Label, people: impl IntoIterator<Item = u32>) {
        self.cohorts.plan(
            CHANNEL,
            label,
            &Vec::from_iter(people),
            self.now_ms,
            &mut self.rng,
        );
    }

    fn due(&mut self, delay: Duration) -> Vec<KeyColumn> {
        self.cohorts.poll_due(8, delay, self.now_ms, &mut self.rng)
    }

    /// Returns how many members got a key.
    fn deliver(&mut self, columns: &[KeyColumn]) -> usize {
        for column in columns {
            let members = self.cohorts.get(column.cohort).unwrap().members.clone();
            for person in &members[column.position.into()..][..column.members.into()] {
                self.cohorts.handle_delivered(column.cohort, *person);
            }
        }
        columns.iter().map(|it| usize::from(it.members)).sum()
    }

    fn settle(&mut self, label: Label, people: impl IntoIterator<Item = u32> + Clone) -> usize {
        self.plan(label, people.clone());
        let due = self.due(Duration::ZERO);
        let delivered = self.deliver(&due);
        self.plan(label, people);
        delivered
    }

    /// The cohorts' records, and the own records, that an alert to `people` needs before it is shown.
    fn records(&self, people: impl IntoIterator<Item = u32>) -> (usize, u64) {
        let mut people = Vec::from_iter(RoaringBitmap::from_iter(people));
        (
            self.cohorts.cover(CHANNEL, &mut people, self.now_ms).len(),
            people.len() as u64,
        )
    }
}

#[test]
fn a_cohort_serves_only_once_all_have_its_key_and_only_if_all_are_recipients() {
    let mut book = Book::new();
    book.plan(0, 0..60);
    let due = book.due(Duration::ZERO);
    book.deliver(&due[1..]);
    assert_eq!(
        (book.records(0..60), book.cohorts.changes().len()),
        ((0, 60), 0)
    );
    book.deliver(&due[..1]);
    assert_eq!(
        (book.records(0..61), book.cohorts.changes().len()),
        ((1, 1), 1)
    );
    assert_eq!(book.records(1..61), (0, 60));
}

#[test]
fn a_lost_phone_retires_her_cohorts_at_once_and_no_others() {
    let mut book = Book::new();
    assert_eq!(book.settle(0, 0..640) + book.settle(1, 0..100), 740);
    assert_eq!(
        (book.records(0..640), book.records(0..100)),
        ((10, 0), (2, 0))
    );
    book.cohorts.handle_lost_phones(&RoaringBitmap::from([500]));
    assert_eq!(book.cohorts.counts(), (11, 0));
    // Nine of her 64 are reached by the other audience's cohorts.
    assert_eq!(
        (book.records(0..640), book.records(0..100)),
        ((11, 55), (2, 0))
    );
    assert_eq!(book.settle(0, 0..640), 64);
    assert_eq!(book.records(0..640), (10, 0));
}

#[test]
fn a_newcomer_joins_the_smallest_cohort_which_serves_meanwhile() {
    let mut book = Book::new();
    book.settle(0, 0..70);
    for _ in 0..2 {
        book.plan(0, 0..71);
        assert_eq!(book.records(0..71), (2, 1));
    }
    assert_eq!(book.settle(0, 0..71), 7);
    assert_eq!(
        (book.records(0..71), book.cohorts.counts()),
        ((2, 0), (2, 0))
    );
    assert_eq!(book.settle(0, 0..71), 0);
}

#[test]
fn churn_leaves_no_more_cohorts_than_an_audience_needs_and_never_covers_a_stranger() {
    let mut book = Book::new();
    let mut people = BTreeSet::from_iter(0..500);
    for step in 0..300 {
        let leaver = book.rng.random_range(0..500 + step);
        people.remove(&leaver);
        people.insert(500 + step);
        book.plan(0, people.clone());
        let due = book.due(DELAY);
        book.deliver(&due);
        book.now_ms += 60_000;
        let mut left = Vec::from_iter(people.iter().copied());
        let cohorts = book.cohorts.cover(CHANNEL, &mut left, book.now_ms);
        let covered = Vec::from_iter(cohorts.iter().flat_map(|it| &it.0.members));
        assert!(covered.iter().all(|it| people.contains(it)));
        let gained: usize = cohorts.iter().map(|it| it.1.len()).sum();
        assert_eq!(gained + left.len(), people.len());
    }
    book.cohorts.handle_reset();
    while book.settle(0, people.clone()) > 0 {}
    let (cohorts, own) = book.records(people.clone());
    assert!(
        own <= 1 && cohorts <= people.len().div_ceil(64) + 1,
        "{cohorts} {own}"
    );
    assert_eq!(book.cohorts.counts(), (cohorts, 0));
}

#[test]
fn every_key_is_renewed_at_a_time_of_its_own_before_phones_drop_it() {
    let mut book = Book::new();
    book.settle(0, 0..6400);
    let first = book.cohorts.next_number;
    let mut renewed = Vec::new();
    for _ in 0..KEY_DAYS - 2 {
        book.now_ms += RATCHET_MS;
        book.cohorts.forget_before(|_| Some(book.now_ms));
        book.plan(0, 0..6400);
        assert_eq!(
            book.records(0..6400),
            (100, 0),
            "the old key serves until the new one is out"
        );
        renewed.push(book.settle(0, 0..6400) / 64);
    }
    assert!(
        renewed.iter().all(|count| (3..30).contains(count)),
        "{renewed:?}"
    );
    assert!((0..first).all(|number| book.cohorts.get(number).is_none()));
    book.now_ms += LIFETIME_MS;
    assert_eq!(book.records(0..6400), (0, 6400));
}

#[test]
fn each_column_waits_its_own_time_and_a_reset_sends_only_what_is_lacking() {
    let mut book = Book::new();
    book.plan(0, 0..6400);
    assert_eq!(book.due(DELAY), []);
    book.now_ms += DELAY.as_millis() as u64;
    let due = book.due(DELAY);
    assert!((450..560).contains(&due.len()));
    let delivered = book.deliver(&due[..300]);
    book.cohorts.handle_reset();
    assert_eq!(book.settle(0, 0..6400), 6400 - delivered);
    assert_eq!(book.cohorts.counts(), (100, 0));
}
