//! What arrives, and in how many columns.

use super::*;

#[test]
fn every_field_arrives_at_every_length_and_width() {
    let widths = [
        *crate::layout::WIDTHS.start(),
        256,
        204,
        *crate::layout::WIDTHS.end(),
    ];
    for (layout, gap) in widths
        .into_iter()
        .flat_map(|it| [1, 200].map(|gap| (stream(it), gap)))
    {
        let mut world = World::of(1, 3, layout).spaced(gap);
        for (id, bytes) in (0..).zip([0, 1, 60, 280, 1000, MAX_TEXT_BYTES]) {
            let sent = Content {
                kind: [Kind::Vote, Kind::Eviction, Kind::Safety][id as usize % 3],
                expires_ms: (id % 2 == 1).then_some(NOW_MS + id),
                corrects: (id > 2).then_some(AlertId(u64::MAX - id)),
                ..content(id, &world.noise(bytes))
            };
            world.push(&sent, Priority::Bulk, 0..2);
            let saved = world.drain();
            assert_eq!(saved, [(sent.id, 0), (sent.id, 1)]);
            for member in &mut world.members[..2] {
                assert_eq!(
                    std::mem::take(&mut member.inbox),
                    std::slice::from_ref(&sent)
                );
            }
            assert_eq!(world.shown(), 0);
        }
    }
}

#[test]
fn oversized_content_is_refused() {
    let long = content(1, &"é".repeat(MAX_TEXT_BYTES / 2 + 1));
    assert_eq!(Alert::new(long).unwrap_err(), Error::TextTooLong(4098));
    let late = Content {
        expires_ms: Some(1 << 48),
        ..content(1, "")
    };
    assert_eq!(Alert::new(late).unwrap_err(), Error::TimeOutOfRange);
}

#[test]
fn urgency_and_notices_arrive_as_they_were_sent() {
    let mut world = World::new(1, 1);
    let notice = |it| Content::notice(AlertId(it as u64), it, NOW_MS, "Rosa Parks");
    let mut sent = Notice::ALL.map(notice).to_vec();
    sent.extend(Notice::ALL.map(|it| Content {
        standing: Some(Standing {
            person: PersonId([7; 8]),
            serial: Serial {
                restored_ms: (1 << 48) - 1,
                changed_ms: NOW_MS + it as u64,
            },
            mark_key: (it == Notice::Enrolled).then_some(crate::MarkKey([5; 16])),
        }),
        ..notice(it)
    }));
    sent.push(Content {
        urgent: true,
        ..content(9, "Leave now.")
    });
    for content in &sent {
        world.push(content, Priority::Bulk, [0]);
        world.drain();
    }
    assert_eq!(world.members[0].inbox, sent);
}

#[test]
fn a_pair_from_the_future_holds_back_nobody() {
    let mut world = World::new(1, 2);
    let early = &mut world.members[0];
    early
        .pair
        .forget_before(Era::FIRST, NOW_MS + 3 * RATCHET_MS);
    early.contact = Contact::new(early.pair.clone());
    world.push(&content(1, "now"), Priority::Bulk, 0..2);
    assert_eq!((world.step().len(), world.shown()), (2, 2));
}

#[test]
fn later_recipients_share_the_text_and_the_estimate_is_exact() {
    let cases = [
        (10, 2),
        (90, 14),
        (90, 130),
        (280, 2),
        (280, 30),
        (700, 9),
        (MAX_TEXT_BYTES, 3),
    ];
    let short_texts = (1..70).map(|recipients| (3, recipients));
    for ((bytes, recipients), layout) in cases
        .into_iter()
        .chain(short_texts)
        .flat_map(|case| [204, 224].map(|it| (case, stream(it))))
    {
        let mut world = World::of(5, recipients, layout);
        let alert = Alert::new(content(1, &world.noise(bytes))).unwrap();
        for (token, member) in (0..).zip(&world.members) {
            world
                .writer
                .push(&alert, Priority::Bulk, [(token, &member.pair)]);
        }
        let bytes = alert.stream_bytes(recipients, layout, Spacing::NONE);
        let estimate = bytes.div_ceil(layout.payload_bytes());
        assert!(world.writer.queued().eq([(
            AlertId(1),
            Role::Show,
            Priority::Bulk,
            Default::default(),
            bytes
        )]));
        assert_eq!(world.drain().len(), recipients);
        assert_eq!(world.pages.len(), estimate);
    }
}

#[test]
fn any_lone_alert_of_280_bytes_takes_two_columns_and_ordinary_language_one() {
    let notice = "The water will be off on Thursday from nine until about four, while the pipes under the \
        car park are replaced. Please fill a few bottles the night before, and look in on any neighbour \
        who may not see this. The hall will be open all day, with tea and working toilets. Thank you.";
    // A correction's longer header leaves less for a text that does not compress.
    let corrected = Some(AlertId(9));
    let cases = [(2, 280, None), (2, 273, corrected), (1, 0, corrected)];
    let all = [stream(204)]
        .into_iter()
        .flat_map(|it| cases.map(|case| (it, case)));
    for (layout, (columns, noise_bytes, corrects)) in all {
        let mut world = World::of(7, 1, layout);
        let text = if columns == 1 {
            notice.into()
        } else {
            world.noise(noise_bytes)
        };
        let sent = Content {
            expires_ms: Some(NOW_MS),
            revision: Some(1 << 47),
            corrects,
            ..content(1, &text)
        };
        world.push(&sent, Priority::Express, [0]);
        let offered = world.offer(9);
        assert_eq!(offered.len(), columns);
        assert_eq!(world.shown_by(0, &offered), [sent]);
    }
}

#[test]
fn one_column_holds_a_coded_text_of_129_bytes_for_a_member_or_a_cohort() {
    let mut world = World::new(7, 20);
    let key = world.cohort(1, 0..20);
    let (noise, mut most) = (world.noise(200), 0);
    for bytes in 120..200 {
        let mut sent = content(bytes as u64, &noise[..bytes]);
        sent.revision = Some(1 << 47);
        let coded = text::compress(sent.text.as_bytes(), text::Part::Text)
            .1
            .len();
        world.push(&sent, Priority::Bulk, [0]);
        assert_eq!(world.step().len(), usize::from(coded <= 129));
        world.drain();
        world.push_cohort(&Alert::new(sent).unwrap(), &key, 0..20);
        world.step();
        most = most.max(coded * usize::from(world.have(bytes as u64) == 20));
        world.drain();
    }
    assert_eq!(most, 129);
}

#[test]
fn backlog_of_personal_texts_leaves_little_of_a_column_empty() {
    let mut world = World::new(8, 40);
    for index in 0..40 {
        let sent = content(1, &world.noise(160));
        world.push(&sent, Priority::Bulk, [index]);
    }
    assert_eq!(world.drain().len(), 40);
    assert_eq!(world.shown(), 40);
    // Each just misses one column, so by itself it would take two.
    assert!(world.pages.len() <= 50, "{}", world.pages.len());
}

#[test]
fn a_long_list_takes_a_column_for_over_twelve_members_and_many_cohorts_few() {
    let mut world = World::new(9, 2);
    let alert = Alert::new(content(1, &world.noise(140))).unwrap();
    let list = (0..2344).map(|it| (it, &world.members[usize::from(it % 500 == 343)].pair));
    world.writer.push(&alert, Priority::Bulk, list);
    let her = world.members.remove(0);
    assert_eq!((world.drain().len(), world.shown()), (2344, 5));
    assert!(world.pages.len() <= 186, "{}", world.pages.len());

    world.members[0] = her;
    let (hers, other) = (
        world.cohort(1, 0..1),
        CohortKey::generate(1, NOW_MS, &mut world.rng),
    );
    for key in [&other; 36].into_iter().chain([&hers]) {
        world
            .writer
            .push_cohort(&alert, Priority::Bulk, COHORT, key, 64);
    }
    let columns = world.offer(9);
    assert_eq!((columns.len(), world.shown_by(0, &columns).len()), (5, 1));
}

#[test]
fn a_list_that_was_held_up_for_long_goes_back_to_long_runs() {
    let mut world = World::new(10, 2);
    let alert = Alert::new(content(1, &world.noise(1000))).unwrap();
    let list = (0..600).map(|it| (it, &world.members[usize::from(it == 599)].pair));
    world.writer.push(&alert, Priority::Bulk, list);
    world.members.remove(0);
    world.step();
    (0..2 * LOOKBACK_PAGES).for_each(|_| _ = world.save(&[]));
    let before = world.pages.len();
    assert_eq!((world.drain().len(), world.shown()), (600, 1));
    let bytes = alert.stream_bytes(600, world.layout, Spacing::NONE);
    let (taken, unbroken) = (
        world.pages.len() - before,
        bytes / world.layout.payload_bytes(),
    );
    assert!(
        taken <= unbroken * 3 / 2,
        "{taken} columns, against {unbroken}"
    );
}

/// How many each page saves, when these many get one short text, and `then` is queued behind.
fn saved_by_page(members: usize, then: Option<Content>) -> Vec<usize> {
    let mut world = World::new(1, members);
    world.push(&content(1, "The lift is out."), Priority::Bulk, 0..members);
    then.inspect(|it| world.push(it, Priority::Bulk, [0]));
    let pages = std::iter::from_fn(|| (!world.writer.is_empty()).then(|| world.step().len()));
    let saved = Vec::from_iter(pages);
    assert_eq!(
        (world.have(1), world.shown()),
        (members, saved.iter().sum())
    );
    saved
}

#[test]
fn a_list_is_cut_so_that_few_wait_for_its_last_column_and_nobody_waits_longer() {
    assert_eq!(saved_by_page(36, None), [0, 0, 34, 2]);
    let alert = Alert::new(content(1, "The lift is out.")).unwrap();
    for members in 1..=64 {
        let whole = alert.estimated_columns(members, stream(204));
        assert_eq!(saved_by_page(members, None).len(), whole, "{members}");
    }
}

#[test]
fn a_list_stays_whole_if_another_alert_wants_the_room_in_its_last_column() {
    let then = content(2, "So is the boiler.");
    assert_eq!(saved_by_page(36, Some(then)), [0, 0, 0, 37]);
}
