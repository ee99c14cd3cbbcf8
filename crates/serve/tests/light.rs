//! Light reads over real sockets, by frames and by plain HTTP.

mod archive;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use archive::Archive;
use lantern_phone::Trouble;
use lantern_protocol::light::{
    Ask, Digests, Fetch, Follow, Frame, Introduction, Pass, Read, Reply, Ticket,
};
use lantern_protocol::{Bucket, RelayId};
use lantern_serve::{Limits, Server};

const BUCKET: Bucket = Bucket(0);
const PAGES: u64 = 10;
const PACE: usize = 13;
const COLUMNS: usize = PAGES as usize * PACE;
const FOLLOW: Follow = Follow {
    from: 8,
    pages: 5,
    check: true,
};

fn serve() -> (Arc<Archive>, [Server; 2]) {
    Archive::serve(1, PAGES, PACE, Limits::default()).unwrap()
}

#[test]
fn many_readers_fetch_through_one_link_each_way() {
    let (archive, servers) = serve();
    let mut readers: Vec<_> = (0..40)
        .map(|it| archive.reader(it % 2, 1 - it % 2, BUCKET).unwrap())
        .collect();
    thread::scope(|scope| {
        for (first, reader) in readers.iter_mut().enumerate() {
            let archive = &archive;
            scope.spawn(move || {
                for column in (first..COLUMNS).step_by(40) {
                    assert!(archive.fetch(reader, &[column, 0]).unwrap().is_none());
                }
            });
        }
    });
    assert_eq!(
        servers.each_ref().map(|server| server.stats().connections),
        [21, 21]
    );
}

#[test]
fn a_source_pushes_the_digests_after_a_fetchs_last_page_no_sooner_than_asked() {
    let (archive, _servers) = serve();
    let mut reader = archive.reader(0, 1, BUCKET).unwrap();
    assert!(archive.fetch(&mut reader, &[0]).unwrap().is_none());
    reader.push_after_ms = Some(400);
    for end in [8, 10] {
        let began = Instant::now();
        assert!(
            archive
                .fetch_before(end, &mut reader, &[5])
                .unwrap()
                .is_none()
        );
        let pushed = reader.client.pushed().unwrap();
        assert!(began.elapsed().as_millis() >= 400);
        let follow = Follow {
            from: end as u64,
            check: false,
            ..FOLLOW
        };
        let asked = reader.client.ask(BUCKET, &Ask::Follow(follow)).unwrap();
        assert_eq!(pushed.frame(), asked.frame());
    }
}

#[test]
fn a_replica_that_catches_up_during_a_request_does_not_call_its_old_digests_current() {
    let (archive, _servers) = serve();
    // Opening the connection asks for the pages too.
    let mut client = archive.client(0);
    client.ask(BUCKET, &Ask::Follow(FOLLOW)).unwrap();
    archive.lacking.store(1, SeqCst);
    for is_whole in [false, true] {
        let reply = client.ask(BUCKET, &Ask::Follow(FOLLOW)).unwrap();
        let Reply::Digests { more, current, .. } = reply else {
            panic!("{reply:?}");
        };
        assert_eq!((more, current), (false, is_whole));
    }
}

#[test]
fn a_backlog_is_fetched_from_pages_that_are_no_longer_in_memory() {
    let (archive, _servers) = Archive::serve(1, 1500, 4, Limits::default()).unwrap();
    let chosen: Vec<_> = (0..64).map(|it| it * 93).collect();
    let mut reader = archive.reader(0, 1, BUCKET).unwrap();
    assert!(archive.fetch(&mut reader, &chosen).unwrap().is_none());
    let follow = Follow {
        from: 0,
        pages: u16::MAX,
        check: true,
    };
    let reply = reader.client.ask(BUCKET, &Ask::Follow(follow)).unwrap();
    assert!(
        matches!(reply, Reply::Digests { digests: Digests::Certified(runs), more: true, .. } if runs.len() == 16)
    );
}

#[test]
fn a_partner_that_is_down_unlisted_or_given_a_false_ticket_is_named() {
    let (archive, [_source, partner]) = serve();
    let reader = |change: fn(&mut Introduction)| {
        let mut reader = archive.reader(0, 1, BUCKET).unwrap();
        reader.introduction.iter_mut().for_each(change);
        reader
    };
    let refused = |mut reader| match archive.fetch(&mut reader, &[0]).unwrap() {
        Some(Reply::PartnerRefused(refused)) => refused.status,
        other => panic!("{other:?}"),
    };
    assert_eq!(refused(reader(|it| it.ticket = Ticket([0; 16]))), 400);
    assert_eq!(refused(reader(|it| it.partner = RelayId(99))), 502);
    let reader = reader(|_| {});
    drop(partner);
    assert_eq!(refused(reader), 502);
}

#[test]
fn a_frame_past_a_limit_or_for_other_pages_is_refused() {
    let (archive, _servers) = serve();
    let status = |bucket, ask| match archive.client(0).ask(bucket, &ask) {
        Err(Trouble::Status(status)) => status,
        Err(Trouble::Busy(_)) => 503,
        other => panic!("{other:?}"),
    };
    let follow = |from, check| {
        status(
            BUCKET,
            Ask::Follow(Follow {
                from,
                check,
                ..FOLLOW
            }),
        )
    };
    assert_eq!(follow(0, false), 400);
    assert_eq!(follow(u64::MAX, true), 400);
    assert_eq!(follow(100, true), 404);
    assert_eq!(follow(11, false), 503);
    let read = |pages, places| {
        Ask::Read(Read {
            first: 0,
            pages,
            places,
        })
    };
    assert_eq!(status(BUCKET, read(0, vec![0])), 400);
    assert_eq!(status(BUCKET, read(1, vec![0; 65])), 400);
    assert_eq!(status(BUCKET, read(1, vec![500])), 400);
    assert_eq!(status(Bucket(1), read(1, vec![0])), 404);
    let introduction = archive.reader(0, 1, BUCKET).unwrap().introduction;
    let fetch = |bytes| Fetch {
        first: 0,
        pages: 1,
        fetches: 1,
        corrections: vec![0; bytes].into(),
    };
    assert_eq!(status(BUCKET, Ask::Fetch(None, fetch(16))), 400);
    assert_eq!(status(BUCKET, Ask::Fetch(introduction, fetch(15))), 400);
}

#[test]
fn plain_http_gives_the_same_digests_and_columns() {
    let (archive, _servers) = serve();
    let mut client = archive.client(0);
    let Ok(Reply::Digests {
        digests: Digests::Certified(runs),
        ..
    }) = client.ask(BUCKET, &Ask::Follow(FOLLOW))
    else {
        panic!("expected a run");
    };
    assert_eq!(
        client.get("/v1/buckets/0/digests?from=8").unwrap(),
        runs[0].0
    );
    let mut subset = [0; COLUMNS.div_ceil(8)];
    subset[77 / 8] = 1 << (77 % 8);
    let body = [
        &[0; 8][..],
        &[0, PAGES as u8, 1, 1],
        &archive.heads[0][9].0[..16],
        &subset,
    ]
    .concat();
    let block = client.post("/v1/buckets/0/columns", &body).unwrap();
    assert!(block.starts_with(archive.rest_of_column(BUCKET, 77)));
}

#[test]
fn a_light_readers_tick_is_in_the_newest_class_and_a_flood_of_them_is_backlog() {
    let (archive, servers) = Archive::serve(1, PAGES, PACE, Limits::default()).unwrap();
    let (mut client, ask) = (archive.client(0), Ask::Follow(FOLLOW));
    client.ask(BUCKET, &ask).unwrap();
    assert_eq!(servers[0].stats().counts.backlog_bytes, 0);
    (0..2000).for_each(|_| _ = client.ask(BUCKET, &ask).unwrap());
    let counts = servers[0].stats().counts;
    assert!(2 * counts.backlog_bytes > counts.served_bytes, "{counts:?}");
}

#[test]
fn only_a_relay_may_pass_fetches_on() {
    let (archive, _servers) = serve();
    let mut reader = archive.reader(0, 1, BUCKET).unwrap();
    let (Ask::Fetch(Some(introduction), fetch), _) = archive.next_fetch(10, &mut reader, &[0])
    else {
        panic!("expected a first fetch");
    };
    let pass = Ask::Pass(Pass {
        id: 0,
        bucket: BUCKET,
        ticket: introduction.ticket,
        counter: 0,
        fetch,
    });
    let answer = archive.client(1).ask(BUCKET, &pass);
    assert!(matches!(answer, Err(Trouble::Status(400))), "{answer:?}");
}

#[test]
fn a_fetch_that_only_just_fits_its_frame_leaves_the_shared_link_open() {
    let (archive, [_source, partner]) = serve();
    for spare_bytes in 0..32 {
        let mut reader = archive.reader(0, 1, BUCKET).unwrap();
        assert!(archive.fetch(&mut reader, &[0]).unwrap().is_none());
        let fetch = Fetch {
            first: 0,
            pages: 1,
            fetches: 1,
            corrections: vec![0; (16 << 10) - 7 - spare_bytes].into(),
        };
        let answer = reader.client.ask(BUCKET, &Ask::Fetch(None, fetch));
        assert!(matches!(answer, Err(Trouble::Status(400))), "{answer:?}");
        thread::sleep(Duration::from_millis(50));
        assert!(partner.stats().connections >= 1, "the link has ended");
    }
}

#[test]
fn with_no_room_a_reader_gets_one_run_at_a_time_and_its_widest_fetch() {
    let limits = Limits {
        room_kib: 0,
        ..Limits::default()
    };
    let (archive, _servers) = Archive::serve(1, 100, 40, limits).unwrap();
    let mut reader = archive.reader(0, 1, BUCKET).unwrap();
    let follow = Follow {
        from: 0,
        pages: 100,
        check: true,
    };
    let reply = reader.client.ask(BUCKET, &Ask::Follow(follow)).unwrap();
    assert!(reply.encoded_bytes() > 16 << 10);
    assert!(
        matches!(reply, Reply::Digests { digests: Digests::Certified(runs), more: true, .. } if runs.len() == 1)
    );
    let chosen = Vec::from_iter((0..64).map(|it| it * 60));
    assert!(archive.fetch(&mut reader, &chosen).unwrap().is_none());
}
