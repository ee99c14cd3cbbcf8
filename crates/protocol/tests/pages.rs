//! Pages, runs of digests and private fetches, whole and mutated.

use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::light::{
    Ask, Digest, Digests, Fetch, Follow, Frame, Key, Prepared, Query, Read, Reply, Run, Share,
};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, RelayId, Round, Settings,
    Shard,
};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

/// Columns in each page. A budget makes them differ, and so the lengths of the paths.
const PACES: [usize; 6] = [1, 2, 3, 14, 8, 1];

struct Chain {
    rng: StdRng,
    local: Local,
    pages: Vec<CertifiedPage>,
    prepared: Vec<Arc<Prepared>>,
}

impl Chain {
    fn new() -> Self {
        Self::with_paces(&PACES)
    }

    fn with_paces(paces: &[usize]) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let addresses = vec![("a:1".to_owned(), "a:2".to_owned()); 6];
        let local = founding::local(Settings::sized_for(6, 1), &addresses, &[1], &mut rng).unwrap();
        let (directory, mut previous) = (&local.directory, Hash::default());
        let mut signers = directory.replicas(Shard(0))[..directory.settings.majority()].to_vec();
        signers.sort();
        let mut pages = Vec::new();
        for (number, pace) in (0..).zip(paces) {
            let column_bytes = directory.settings.column_bytes;
            let mut body = vec![0; pace * usize::from(column_bytes)];
            rng.fill_bytes(&mut body);
            let (number, round) = (PageNumber(number), Round(100 + number * number));
            let header = Header {
                bucket: Bucket(0),
                number,
                round,
                directory: 1,
                previous,
            };
            let page = Page {
                header,
                column_bytes,
                body: body.into(),
                places: None,
            };
            previous = page.head(directory);
            let sign = |id: &RelayId| {
                (
                    *id,
                    Certificate::sign(&local.relays[usize::from(id.0)], &previous),
                )
            };
            pages.push(CertifiedPage {
                page,
                certificate: Certificate(signers.iter().map(sign).collect()),
            });
        }
        let prepare = |page: &CertifiedPage| Arc::new(Prepared::new(page.clone(), directory));
        let prepared = pages.iter().map(prepare).collect();
        Self {
            rng,
            local,
            pages,
            prepared,
        }
    }

    fn digests(&self, run: Bytes) -> Option<Vec<(Digest, Hash)>> {
        Run(run)
            .verify(&self.local.directory, Bucket(0), PageNumber(0))
            .ok()
    }

    /// Flips a bit, cuts the end off or adds to it. Headers get most of the flips.
    fn mutate(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let reach = if self.rng.random() {
            bytes.len()
        } else {
            bytes.len().min(70)
        };
        let at = self.rng.random_range(0..reach);
        match self.rng.random_range(0..8) {
            0 => bytes.truncate(at),
            1 => bytes.resize(bytes.len() + 1 + at, 0),
            _ => bytes[at] ^= 1 << self.rng.random_range(0..8),
        }
        bytes.into()
    }

    fn head(&self, page: usize) -> Hash {
        self.pages[page].page.head(&self.local.directory)
    }

    /// A fetch over all pages.
    fn ask(&mut self, chosen: &[usize]) -> (Fetch, [Share; 2]) {
        let shares = Share::both(Key(self.rng.random()), Key(self.rng.random()), 7);
        let fetch = Fetch::new(shares, 0, PACES.len() as u16, PACES.iter().sum(), chosen);
        (fetch, shares)
    }

    fn sums(&self, fetch: &Fetch, share: Share) -> Option<Bytes> {
        Query::private(fetch.clone(), share)?.answer(&self.prepared)
    }

    /// What the reader makes of the XOR of two answers.
    fn unmask(&self, (fetch, shares): &(Fetch, [Share; 2]), answers: [Bytes; 2]) -> Vec<u8> {
        let mut blocks = xor(&answers[0], &answers[1]);
        let head = self.head(fetch.first as usize + usize::from(fetch.pages) - 1);
        shares
            .iter()
            .for_each(|share| share.mask(fetch, &head, &mut blocks));
        blocks
    }

    fn fetch(&mut self, chosen: &[usize]) -> Vec<u8> {
        let asked = self.ask(chosen);
        self.unmask(
            &asked,
            asked.1.map(|share| self.sums(&asked.0, share).unwrap()),
        )
    }

    /// Each column's digest and index.
    fn columns(&self) -> Vec<(Digest, usize)> {
        let digests = self.digests(Run::encode(&self.prepared).0).unwrap();
        let columns =
            |(digest, _): (Digest, _)| (0..digest.columns()).map(move |at| (digest.clone(), at));
        digests.into_iter().flat_map(columns).collect()
    }

    fn fork_at(&mut self, page: usize) {
        let mut forked = self.pages[page].clone();
        forked.page.body = vec![0; forked.page.body.len()].into();
        self.prepared[page] = Arc::new(Prepared::new(forked, &self.local.directory));
    }
}

#[test]
fn no_mutated_page_verifies() {
    let mut chain = Chain::new();
    for page in chain.pages.clone() {
        let bytes = page.encode();
        assert_eq!(CertifiedPage::decode(bytes.clone()).as_ref(), Ok(&page));
        assert!(page.verify(&chain.local.directory).is_ok());
        for _ in 0..500 {
            let mutated = CertifiedPage::decode(chain.mutate(&bytes));
            assert!(
                mutated
                    .and_then(|page| page.verify(&chain.local.directory))
                    .is_err()
            );
        }
    }
}

#[test]
fn a_minority_cannot_certify_a_page_even_by_signing_twice() {
    let Chain {
        local, mut pages, ..
    } = Chain::new();
    let signatures = &mut pages[0].certificate.0;
    signatures[2] = signatures[1];
    assert!(pages[0].verify(&local.directory).is_err());
    pages[0].certificate.0.pop();
    assert!(pages[0].verify(&local.directory).is_err());
}

#[test]
fn a_run_has_the_heads_of_the_whole_pages_and_no_mutation_of_it_verifies() {
    let mut chain = Chain::new();
    let run = Run::encode(&chain.prepared).0;
    let heads = chain
        .digests(run.clone())
        .unwrap()
        .into_iter()
        .map(|(_, head)| head);
    assert!(
        heads.eq(chain
            .pages
            .iter()
            .map(|page| page.page.head(&chain.local.directory)))
    );
    for _ in 0..3000 {
        let mutated = chain.mutate(&run);
        assert!(chain.digests(mutated).is_none());
    }
}

#[test]
fn every_column_can_be_fetched_and_any_wrong_bit_fails_whichever_was_chosen() {
    let mut chain = Chain::new();
    let digests = chain.digests(Run::encode(&chain.prepared).0).unwrap();
    let mut place = 0;
    for ((digest, _), page) in digests.iter().zip(chain.pages.clone()) {
        for (index, column) in page.page.columns().enumerate() {
            let blocks = chain.fetch(&[0, place]);
            let mut block = blocks[blocks.len() / 2..].to_vec();
            assert_eq!(digest.open(index, &block).as_deref(), Some(column));
            for at in 0..block.len() {
                block[at] ^= 1;
                assert_eq!(digest.open(index, &block), None);
                block[at] ^= 1;
            }
            place += 1;
        }
    }
}

fn xor(one: &[u8], other: &[u8]) -> Vec<u8> {
    one.iter().zip(other).map(|(a, b)| a ^ b).collect()
}

#[test]
fn an_answer_from_another_branch_fails_whether_the_choice_is_before_or_after_the_fork() {
    let (mut chain, mut forked) = (Chain::new(), Chain::new());
    forked.fork_at(PACES.len() - 1);
    for (choice, (digest, index)) in chain.columns().into_iter().enumerate() {
        let asked @ (fetch, [source, partner]) = &chain.ask(&[choice]);
        for [one, other] in [[&chain, &forked], [&forked, &chain]] {
            let answers = [one.sums(fetch, *source), other.sums(fetch, *partner)];
            assert_eq!(
                digest.open(index, &chain.unmask(asked, answers.map(Option::unwrap))),
                None
            );
        }
    }
}

/// A source that could have its partner answer a fetch of its own making would learn from the reader's
/// reaction whether the change had touched the chosen column.
#[test]
fn a_source_sees_no_column_and_any_change_that_it_makes_to_a_fetch_fails_for_every_choice() {
    let mut chain = Chain::new();
    for (choice, (digest, index)) in chain.columns().into_iter().enumerate() {
        let asked @ (fetch, [source, partner]) = &chain.ask(&[choice]);
        let [own, other] = [source, partner].map(|share| chain.sums(fetch, *share).unwrap());
        let mut seen = xor(&own, &other);
        source.mask(fetch, &chain.head(PACES.len() - 1), &mut seen);
        assert_eq!(digest.open(index, &seen), None);

        let corrections = chain.mutate(&fetch.corrections);
        let changed = Fetch {
            corrections,
            ..fetch.clone()
        };
        let earlier = Share {
            counter: 6,
            ..*partner
        };
        for other in [chain.sums(&changed, *partner), chain.sums(fetch, earlier)]
            .into_iter()
            .flatten()
        {
            assert_eq!(
                digest.open(index, &chain.unmask(asked, [own.clone(), other])),
                None
            );
        }
    }
}

#[test]
fn digests_come_bare_or_in_certified_runs_with_the_same_heads() {
    let chain = Chain::with_paces(&[2; 70]);
    let answer = |pages, check, bytes| {
        let follow = Follow {
            from: 1,
            pages,
            check,
        };
        let span = follow.span(70).unwrap();
        follow.answer(
            &chain.prepared[span.start as usize..span.end as usize],
            bytes,
        )
    };
    let (Digests::Bare(run), 2) = answer(2, false, usize::MAX) else {
        panic!("expected a bare run");
    };
    let digests = run.chain(
        &chain.local.directory,
        chain.pages[0].page.header,
        chain.head(0),
    );
    let heads = digests.unwrap().into_iter().map(|(_, head)| head);
    assert!(heads.eq([chain.head(1), chain.head(2)]));
    assert!(matches!(
        answer(2, true, usize::MAX),
        (Digests::Certified(_), 2)
    ));
    assert!(
        matches!(answer(500, false, usize::MAX), (Digests::Certified(runs), 69) if runs.len() == 3)
    );
    assert!(matches!(
        answer(500, true, 100),
        (Digests::Certified(_), 32)
    ));
}

#[test]
fn a_posted_query_gives_the_same_block_and_any_mutation_is_refused_or_gets_a_bounded_answer() {
    let mut chain = Chain::new();
    // Both forms of a body, as docs/pages.md has them.
    let (seed, head) = ([2; 16], chain.head(PACES.len() - 1));
    let mut listed = Hash::of(&[b"lantern query\0", &seed, &[0; 4]]).0[..4].to_vec();
    listed[0] ^= 1 << 3;
    let bodies = [(0, &seed[..]), (1, &listed)].map(|(form, subsets)| {
        [
            &[0; 8][..],
            &[0, PACES.len() as u8, 1, form],
            &head.0[..16],
            subsets,
        ]
        .concat()
    });
    let answer = |body: Bytes, chain: &Chain| Query::decode(body)?.answer(&chain.prepared);
    let [one, other] = (bodies.clone()).map(|body| answer(body.into(), &chain).unwrap());
    assert_eq!(xor(&one, &other), chain.fetch(&[3]));
    for body in bodies.iter().cycle().take(4000) {
        let answer = answer(chain.mutate(body), &chain);
        assert!(answer.is_none_or(|answer| answer.len() < 64 * 1024));
    }
    chain.fork_at(PACES.len() - 1);
    assert!(
        bodies
            .into_iter()
            .all(|body| answer(body.into(), &chain).is_none())
    );
}

#[test]
fn a_mutated_frame_is_refused_or_gets_a_bounded_answer() {
    let mut chain = Chain::new();
    let (fetch, [share, _]) = chain.ask(&[3]);
    let read = Read {
        first: 0,
        pages: 6,
        places: vec![3, 20],
    };
    assert_eq!(
        read.clone()
            .query()
            .unwrap()
            .answer(&chain.prepared)
            .unwrap(),
        chain.fetch(&[3, 20])
    );
    for ask in [Ask::Fetch(None, fetch), Ask::Read(read)] {
        let frame = ask.frame();
        assert_eq!(Ask::length(&frame[..1]), Ok(Some(frame.len() - 1)));
        assert_eq!(Ask::decode(&frame[1..]), Ok(ask));
        for _ in 0..2000 {
            let sums = match Ask::decode(&chain.mutate(&frame[1..])) {
                Ok(Ask::Fetch(_, fetch)) => chain.sums(&fetch, share),
                Ok(Ask::Read(read)) => read.query().and_then(|it| it.answer(&chain.prepared)),
                _ => None,
            };
            assert!(sums.is_none_or(|sums| Reply::Sums(sums).frame().len() < 64 * 1024));
        }
    }
    assert_eq!(Ask::length(&[0x80]), Ok(None));
    assert!(Ask::length(&[0x81, 0x80, 0x10]).is_err() && Ask::length(&[0x80; 4]).is_err());
}

#[test]
fn queries_over_different_pages_get_in_one_pass_what_their_blocks_add_up_to() {
    let mut chain = Chain::with_paces(&[13, 13, 13, 13, 13, 13, 13, 2, 70, 1, 13]);
    let columns = chain.columns();
    let (mut queries, mut wanted) = (Vec::new(), Vec::new());
    for counter in 0..200 {
        let place = chain.rng.random_range(0..columns.len());
        let page = columns[place].0.header.number.0;
        let (first, last) = (
            chain.rng.random_range(0..=page),
            chain.rng.random_range(page..11),
        );
        let before = |page| columns.partition_point(|(digest, _)| digest.header.number.0 < page);
        let shares = Share::both(Key([1; 16]), Key([2; 16]), counter);
        let (pages, count) = ((last + 1 - first) as u16, before(last + 1) - before(first));
        let fetch = Fetch::new(shares, first, pages, count, &[place - before(first)]);
        queries.extend(shares.map(|share| Query::private(fetch.clone(), share).unwrap()));
        wanted.push(((fetch, shares), place));
    }
    let answers = Query::answer_all(&Vec::from_iter(&queries), &chain.prepared);
    for (answers, (asked, place)) in answers.as_chunks::<2>().0.iter().zip(wanted) {
        let block = chain.unmask(&asked, answers.clone().map(Option::unwrap));
        assert!(columns[place].0.open(columns[place].1, &block).is_some());
    }
}
