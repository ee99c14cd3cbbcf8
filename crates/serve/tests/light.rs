//! Light reads over real sockets, by frames and by plain HTTP.

mod archive;

use archive::Archive;
use lantern_phone::Trouble;
use lantern_protocol::Bucket;
use lantern_protocol::light::{Ask, Branch, Check, Digests, Fetch, Follow, Reply, Seed};
use lantern_serve::Limits;

const BUCKET: Bucket = Bucket(0);
const PAGES: u64 = 10;
const PACE: usize = 13;
const COLUMNS: usize = PAGES as usize * PACE;
const SEED: Seed = Seed([5; 16]);

fn follow(archive: &Archive) -> Follow {
    Follow {
        from: 8,
        pages: 5,
        back: 8,
        fetches: 1,
        check: Some(Check {
            seed: SEED,
            branch: Branch::of(&archive.heads[0][7]),
        }),
    }
}

fn fetch(archive: &Archive, seed: Seed, column: usize) -> Fetch {
    Fetch {
        first: 0,
        pages: PAGES as u16,
        fetches: 1,
        branch: Branch::of(&archive.heads[0][9]),
        subsets: seed.subsets_but_for(COLUMNS, &[column]),
    }
}

fn xor(one: &[u8], other: &[u8]) -> Vec<u8> {
    one.iter().zip(other).map(|(a, b)| a ^ b).collect()
}

#[test]
fn each_connection_keeps_its_own_seed_from_tick_to_tick() {
    let (archive, _server) = Archive::serve(1, PAGES, PACE, Limits::default()).unwrap();
    let (mut source, mut partner) = (archive.client(), archive.client());
    let (mut follow, mut seed) = (follow(&archive), SEED);
    for column in (0..COLUMNS).step_by(9) {
        let one = match source.ask(BUCKET, &Ask::Follow(follow.clone())).unwrap() {
            Reply::Digests {
                digests: Digests::Certified(_),
                sums,
                ..
            } if column == 0 => sums,
            Reply::Digests {
                digests: Digests::Bare(_),
                sums,
                ..
            } if column > 0 => sums,
            reply => panic!("{reply:?}"),
        };
        let ask = Ask::Fetch(fetch(&archive, seed, column));
        let Ok(Reply::Sums(other)) = partner.ask(BUCKET, &ask) else {
            panic!("expected sums");
        };
        assert!(xor(&one, &other).starts_with(archive.rest_of_column(BUCKET, column)));
        (follow.check, seed) = (None, seed.next());
    }
}

#[test]
fn a_frame_past_a_limit_or_for_other_pages_is_refused() {
    let (archive, _server) = Archive::serve(1, PAGES, PACE, Limits::default()).unwrap();
    let status = |bucket, ask| match archive.client().ask(bucket, &ask) {
        Err(Trouble::Status(status)) => status,
        Err(Trouble::Busy(_)) => 503,
        other => panic!("{other:?}"),
    };
    let follow = |change: fn(&mut Follow)| {
        let mut follow = follow(&archive);
        change(&mut follow);
        status(BUCKET, Ask::Follow(follow))
    };
    assert_eq!(follow(|ask| ask.check = None), 400);
    assert_eq!(follow(|ask| ask.from = 9), 400);
    assert_eq!(follow(|ask| ask.back = 9), 400);
    assert_eq!(follow(|ask| ask.fetches = 17), 400);
    assert_eq!(follow(|ask| ask.from = u64::MAX), 400);
    assert_eq!(follow(|ask| ask.from = 100), 404);
    assert_eq!(follow(|ask| ask.from = 11), 503);
    let fetch = |bucket, change: fn(&mut Fetch)| {
        let mut fetch = fetch(&archive, SEED, 0);
        change(&mut fetch);
        status(bucket, Ask::Fetch(fetch))
    };
    assert_eq!(fetch(BUCKET, |ask| ask.pages = 0), 400);
    assert_eq!(fetch(BUCKET, |ask| ask.subsets.truncate(3)), 400);
    assert_eq!(fetch(BUCKET, |ask| ask.branch = Branch::default()), 400);
    assert_eq!(fetch(Bucket(1), |_| {}), 404);
}

#[test]
fn plain_http_gives_the_same_digests_and_columns() {
    let (archive, _server) = Archive::serve(1, PAGES, PACE, Limits::default()).unwrap();
    let mut client = archive.client();
    let reply = client.ask(BUCKET, &Ask::Follow(follow(&archive)));
    let Ok(Reply::Digests {
        digests: Digests::Certified(run),
        ..
    }) = reply
    else {
        panic!("expected a run");
    };
    assert_eq!(client.get("/v1/buckets/0/digests?from=8").unwrap(), run.0);
    let subsets = SEED.subsets_but_for(COLUMNS, &[77]);
    let [one, other] = [(0, &SEED.0[..]), (1, &subsets)].map(|(form, subsets)| {
        let counts = [0, PAGES as u8, 1, form];
        let body = [&[0; 8][..], &counts, &archive.heads[0][9].0[..16], subsets].concat();
        client.post("/v1/buckets/0/columns", &body).unwrap()
    });
    assert!(xor(&one, &other).starts_with(archive.rest_of_column(BUCKET, 77)));
}

#[test]
fn on_a_link_that_is_full_of_pulls_a_tick_is_answered_but_not_a_flood_of_them() {
    let limits = Limits {
        uplink_bits_per_s: Some(10_000),
        ..Limits::default()
    };
    let (archive, _server) = Archive::serve(1, PAGES, PACE, limits).unwrap();
    archive
        .client()
        .get("/v1/buckets/0/pages?from=0&count=10")
        .unwrap();
    let (mut client, ask) = (archive.client(), Ask::Follow(follow(&archive)));
    client.ask(BUCKET, &ask).unwrap();
    let refused = (0..20).find_map(|_| client.ask(BUCKET, &ask).err());
    assert!(matches!(refused, Some(Trouble::Busy(_))));
}
