//! Pages, runs of digests and private fetches, whole and mutated.

use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::founding::{self, Local};
use lantern_protocol::light::{
    Ask, Branch, Check, Digest, Digests, Fetch, Follow, Frame, Prepared, Query, Reply, Run, Seed,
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
        let mut signers = directory.replicas(Shard(0))[..3].to_vec();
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

    fn branch(&self, page: usize) -> Branch {
        Branch::of(&self.pages[page].page.head(&self.local.directory))
    }

    /// The two halves of a query over all pages, the last two of which are new to the reader.
    fn asks(&mut self, chosen: &[usize]) -> (Follow, Fetch) {
        let (seed, old) = (Seed(self.rng.random()), PACES.len() - 2);
        let branch = self.branch(old - 1);
        let follow = Follow {
            from: old as u64,
            pages: 2,
            back: old as u8,
            fetches: chosen.len() as u8,
            check: Some(Check { seed, branch }),
        };
        let fetch = Fetch {
            first: 0,
            pages: PACES.len() as u16,
            fetches: chosen.len() as u8,
            branch: self.branch(PACES.len() - 1),
            subsets: seed.subsets_but_for(PACES.iter().sum(), chosen),
        };
        (follow, fetch)
    }

    fn follow(&self, follow: &Follow, seed: &mut Option<Seed>) -> Option<(Digests, Bytes)> {
        let span = follow.span(PACES.len() as u64)?;
        let pages = self.prepared.get(span.start as usize..span.end as usize)?;
        let (digests, query) = follow.answer(pages, seed)?;
        Some((digests, query?.answer(&self.prepared)?))
    }

    fn sums(&self, fetch: Fetch) -> Option<Bytes> {
        fetch.query()?.answer(&self.prepared)
    }

    /// The XOR of two replicas' answers.
    fn fetch(&mut self, chosen: &[usize]) -> Vec<u8> {
        let (follow, fetch) = self.asks(chosen);
        let Some((Digests::Certified(_), sums)) = self.follow(&follow, &mut None) else {
            panic!("a check gets a certificate");
        };
        let other = self.sums(fetch).unwrap();
        sums.iter().zip(other).map(|(a, b)| a ^ b).collect()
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

#[test]
fn a_replica_on_another_branch_refuses_whether_the_choice_is_before_or_after_the_fork() {
    let mut chain = Chain::new();
    chain.fork_at(PACES.len() - 3);
    chain.fork_at(PACES.len() - 1);
    for choice in 0..PACES.iter().sum() {
        let (follow, fetch) = chain.asks(&[choice]);
        assert!(chain.follow(&follow, &mut None).is_none());
        assert_eq!(chain.sums(fetch), None);
    }
}

#[test]
fn after_a_check_digests_come_bare_with_the_same_heads_and_a_new_seed() {
    let mut chain = Chain::new();
    let (checked, _) = chain.asks(&[0]);
    let bare = Follow {
        check: None,
        ..checked.clone()
    };
    let mut seed = None;
    assert!(chain.follow(&bare, &mut seed).is_none());
    chain.follow(&checked, &mut seed).unwrap();
    let Some((Digests::Bare(run), _)) = chain.follow(&bare, &mut seed) else {
        panic!("expected a bare run");
    };
    assert_eq!(seed, checked.check.map(|check| check.seed.next()));
    let directory = &chain.local.directory;
    let [.., before, one, other] = &chain.pages[..] else {
        panic!("too few pages");
    };
    let digests = run.chain(directory, before.page.header, before.page.head(directory));
    let heads = digests.unwrap().into_iter().map(|(_, head)| head);
    assert!(heads.eq([one, other].map(|page| page.page.head(directory))));
}

#[test]
fn each_query_alone_has_the_chosen_column_half_the_time() {
    let seeds = std::iter::successors(Some(Seed([2; 16])), |seed| Some(seed.next()));
    let listed = |seed: Seed| seed.subsets_but_for(8, &[5])[0];
    let subsets: Vec<u8> = seeds.take(4000).map(listed).collect();
    for column in 0..8 {
        let times = subsets
            .iter()
            .filter(|subset| *subset >> column & 1 == 1)
            .count();
        assert!((1870..2130).contains(&times), "column {column}: {times}");
    }
}

/// Both forms of a `POST`'s body, as docs/pages.md has them.
fn posted(follow: &Follow, fetch: &Fetch, head: Hash) -> [Vec<u8>; 2] {
    let seed = follow.check.unwrap().seed.0;
    [(0, &seed[..]), (1, &fetch.subsets)].map(|(form, subsets)| {
        let counts = [0, PACES.len() as u8, fetch.fetches, form];
        [&[0; 8][..], &counts, &head.0[..16], subsets].concat()
    })
}

#[test]
fn a_posted_query_gives_the_same_block_and_any_mutation_is_refused_or_gets_a_bounded_answer() {
    let mut chain = Chain::new();
    let (follow, fetch) = chain.asks(&[3]);
    let head = chain.pages[PACES.len() - 1]
        .page
        .head(&chain.local.directory);
    let bodies = posted(&follow, &fetch, head);
    let answer = |body: Bytes, chain: &Chain| Query::decode(body)?.answer(&chain.prepared);
    let [one, other] = bodies
        .clone()
        .map(|body| answer(body.into(), &chain).unwrap());
    let block: Vec<u8> = one.iter().zip(other).map(|(a, b)| a ^ b).collect();
    assert_eq!(block, chain.fetch(&[3]));
    for body in bodies.iter().cycle().take(4000) {
        let answer = answer(chain.mutate(body), &chain);
        assert!(answer.is_none_or(|answer| answer.len() < 16 * 1024));
    }
}

#[test]
fn a_mutated_frame_is_refused_or_gets_a_bounded_answer() {
    let mut chain = Chain::new();
    let (follow, fetch) = chain.asks(&[3]);
    for ask in [Ask::Follow(follow), Ask::Fetch(fetch)] {
        let frame = ask.frame();
        assert_eq!(Ask::length(&frame[..1]), Ok(Some(frame.len() - 1)));
        assert_eq!(Ask::decode(&frame[1..]), Ok(ask));
        for _ in 0..2000 {
            let reply = match Ask::decode(&chain.mutate(&frame[1..])) {
                Ok(Ask::Follow(follow)) => {
                    chain
                        .follow(&follow, &mut None)
                        .map(|(digests, sums)| Reply::Digests {
                            digests,
                            sums,
                            current: true,
                        })
                }
                Ok(Ask::Fetch(fetch)) => chain.sums(fetch).map(Reply::Sums),
                Err(_) => None,
            };
            assert!(reply.is_none_or(|reply| reply.frame().len() < 16 * 1024));
        }
    }
    assert_eq!(Ask::length(&[0x80]), Ok(None));
    assert!(Ask::length(&[0x81, 0x80, 0x10]).is_err() && Ask::length(&[0x80; 4]).is_err());
}

#[test]
fn queries_over_different_pages_get_in_one_pass_what_their_blocks_add_up_to() {
    let mut chain = Chain::with_paces(&[13, 13, 13, 13, 13, 13, 13, 2, 70, 1, 13]);
    let columns: Vec<_> = (0..chain.pages.len())
        .flat_map(|page| (0..chain.pages[page].page.columns().len()).map(move |at| (page, at)))
        .collect();
    let digests = chain.digests(Run::encode(&chain.prepared).0).unwrap();
    let (mut queries, mut wanted) = (Vec::new(), Vec::new());
    for _ in 0..200 {
        let (page, at) = columns[chain.rng.random_range(0..columns.len())];
        let first = chain.rng.random_range(0..=page);
        let last = chain.rng.random_range(page..chain.pages.len());
        let own: Vec<_> = columns
            .iter()
            .filter(|(page, _)| (first..=last).contains(page))
            .collect();
        let place = own.binary_search(&&(page, at)).unwrap();
        let seed = Seed(chain.rng.random());
        let listed = seed.subsets_but_for(own.len(), &[place]);
        let mut seeded = listed.to_vec();
        seeded[place / 8] ^= 1 << (place % 8);
        let fetch = Fetch {
            first: first as u64,
            pages: (last + 1 - first) as u16,
            fetches: 2,
            branch: chain.branch(last),
            subsets: [&listed[..], &seeded].concat().into(),
        };
        queries.push(fetch.query().unwrap());
        wanted.push((page, at));
    }
    let answers = Query::answer_all(&Vec::from_iter(&queries), &chain.prepared);
    for (answer, (page, at)) in answers.into_iter().zip(wanted) {
        let answer = answer.unwrap();
        let (one, other) = answer.split_at(answer.len() / 2);
        let block: Vec<u8> = one.iter().zip(other).map(|(a, b)| a ^ b).collect();
        let column = chain.pages[page].page.columns().nth(at);
        assert_eq!(digests[page].0.open(at, &block).as_deref(), column);
    }
}
