//! What the packer calls saved, a reader finds.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use super::*;

#[test]
fn every_field_arrives_at_every_length_and_width() {
    let widths = [
        *crate::layout::WIDTHS.start(),
        256,
        default_width(),
        *crate::layout::WIDTHS.end(),
    ];
    for layout in [widths.map(short), widths.map(bundled)].concat() {
        let mut world = World::of(1, 3, layout);
        for (id, bytes) in (0..).zip([0, 1, 60, 280, 1000, MAX_TEXT_BYTES]) {
            let sent = Content {
                kind: [Kind::Vote, Kind::Eviction, Kind::Safety][id as usize % 3],
                expires_ms: (id % 2 == 1).then_some(NOW_MS + id),
                corrects: (id > 2).then_some(AlertId(u64::MAX - id)),
                ..content(id, &world.noise(bytes))
            };
            world.push(&sent, Priority::Bulk, 0..2);
            let mut saved = Vec::new();
            while !world.packer.is_empty() {
                let packed_columns = world.pack_all();
                let page = world.publish(
                    packed_columns
                        .iter()
                        .flat_map(|each| each.column.clone())
                        .collect(),
                );
                saved.extend(
                    packed_columns
                        .iter()
                        .flat_map(|each| world.packer.saved(each.id, page, NOW_MS)),
                );
            }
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

/// Packed columns are missed, salted afresh, published late and out of order, and reported later still.
#[test]
fn saved_means_shown_under_contention() {
    for (seed, layout) in (0..12).flat_map(|seed| layouts().map(|it| (seed, it))) {
        let most = if layout.has_bundles() { 40 } else { 16 };
        let mut world = World::of(seed, most, layout);
        let mut wanted = BTreeSet::new();
        for id in 0..8 {
            let bytes = [20, 280, 280, 1500][id as usize % 4];
            let sent = content(id, &world.noise(bytes));
            let to = 0..world.rng.random_range(1..=[1, most][id as usize % 2]);
            wanted.extend(to.clone().map(|index| (sent.id, index as u64)));
            world.push(&sent, Priority::Bulk, to);
        }
        let (mut out, mut published, mut saved) = (Vec::new(), Vec::new(), Vec::new());
        while !world.packer.is_empty() {
            assert!(world.pages.len() < 80_000, "seed {seed} does not finish");
            out.extend((0..2).filter_map(|_| world.pack()));
            out.shuffle(&mut world.rng);
            for packed in out.split_off(out.len() / 3) {
                let mut packed = packed;
                if world.rng.random_bool(0.1)
                    && let Some(mut copy) = world.copy(&packed)
                {
                    if world.rng.random() {
                        std::mem::swap(&mut packed, &mut copy);
                    }
                    world.packer.missed(copy.id);
                }
                match world.rng.random_bool(0.3) {
                    true => published.push((packed.id, world.publish(packed.column))),
                    false => world.packer.missed(packed.id),
                }
            }
            for _ in 0..world.rng.random_range(0..=4 * seed) {
                world.publish(Vec::new());
            }
            published.shuffle(&mut world.rng);
            for (id, page) in published.split_off(published.len() / 2) {
                for (alert, token) in world.packer.saved(id, page, NOW_MS) {
                    let inbox = &world.members[token as usize].inbox;
                    assert!(inbox.iter().any(|shown| shown.id == alert), "seed {seed}");
                    saved.push((alert, token));
                }
            }
        }
        saved.sort();
        assert_eq!(saved, Vec::from_iter(wanted), "seed {seed}");
        let shown = (0..)
            .zip(&world.members)
            .flat_map(|(token, it)| it.inbox.iter().map(move |it| (it.id, token)));
        assert_eq!(
            saved,
            Vec::from_iter(BTreeSet::from_iter(shown)),
            "seed {seed}"
        );
    }
}

/// Returns a world in which a two-column alert's text is out, and then its record.
fn text_then_record() -> (World, PackedColumn, PackedColumn) {
    let mut world = World::new(2, 1, default_width());
    let text = world.noise(default_width() * 5 / 4);
    world.push(&content(1, &text), Priority::Bulk, [0]);
    let [text, record] = world.pack_all().try_into().unwrap();
    (world, text, record)
}

#[test]
fn text_is_resent_only_once_it_has_left_the_window() {
    for gap in [LOOKBACK_PAGES, LOOKBACK_PAGES + 1] {
        let (mut world, text, record) = text_then_record();
        world.save(text);
        for _ in 1..gap {
            world.publish(Vec::new());
        }
        let in_window = usize::from(gap == LOOKBACK_PAGES);
        assert_eq!(world.save(record).len(), in_window);
        assert_eq!(world.shown(), in_window);
        assert_eq!(world.drain().len(), 1 - in_window);
        assert_eq!(world.shown(), 1);
    }
}

#[test]
fn pending_record_survives_storage_and_is_resent_once_readers_give_up() {
    for days in [1, 2] {
        let (mut world, text, record) = text_then_record();
        world.packer.missed(text.id);
        assert!(world.save(record).is_empty());
        world.time_ms += days * RATCHET_MS;
        let contact = &mut world.members[0].contact;
        *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
        contact.forget_before(Era::EARLY, world.time_ms);
        assert_eq!(contact.pending(), usize::from(days == 1));
        assert_eq!(world.drain().len(), 1);
        assert_eq!(world.shown(), 1);
    }
}

#[test]
fn column_published_after_midnight_is_sent_again() {
    let mut world = World::new(3, 1, default_width());
    world.push(&content(1, "late"), Priority::Bulk, [0]);
    let packed = world.pack().unwrap();
    world.time_ms += RATCHET_MS;
    assert!(world.save(packed).is_empty());
    assert_eq!(world.drain().len(), 1);
    assert_eq!(world.shown(), 1);
}

#[test]
fn express_passes_a_backlog_and_cancel_stops_it() {
    let mut world = World::new(4, 40, default_width());
    world.push(&content(1, "everyone"), Priority::Bulk, 0..40);
    let early = world.pack().unwrap();
    world.push(&content(2, "you"), Priority::Express, [39]);
    assert_eq!(world.packer.queued_columns(AlertId(2)), 1);
    world.packer.cancel(AlertId(1));
    let express = world.pack().unwrap();
    assert_eq!(express.priority, Priority::Express);
    assert_eq!(world.save(express), [(AlertId(2), 39)]);
    assert!(world.pack().is_none());
    let saved = world.save(early).len();
    assert!((1..40).contains(&saved));
    assert_eq!(world.shown(), 1 + saved);
    assert!(world.packer.is_empty());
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
    // Beside a very short text it is slots that limit a head, and not bytes.
    let short_texts = (1..70).map(|recipients| (3, recipients));
    for ((bytes, recipients), layout) in cases
        .into_iter()
        .chain(short_texts)
        .flat_map(|case| layouts().map(|it| (case, it)))
    {
        let mut world = World::of(5, recipients, layout);
        let alert = Alert::new(content(1, &world.noise(bytes))).unwrap();
        for (token, member) in (0..).zip(&world.members) {
            world
                .packer
                .push(&alert, Priority::Bulk, [(token, &member.pair)]);
        }
        let estimate = alert.estimated_columns(recipients, world.layout);
        assert_eq!(world.packer.queued_columns(AlertId(1)), estimate);
        assert_eq!(world.drain().len(), recipients);
        assert_eq!(world.pages.len(), estimate);
    }
}

/// Fetches the likeliest column each time. Returns how many that took each member at most, and apart
/// from those, how many times in all someone's own tag matched by chance.
fn fetches_of_light_readers(layout: Layout, members: usize, text_bytes: usize) -> (usize, usize) {
    let mut world = World::of(6, members, layout);
    let sent = content(1, &world.noise(text_bytes));
    world.push(&sent, Priority::Bulk, 0..members);
    let packed_columns = world.pack_all();
    let device = world.device.verifying_key();
    let mut by_chance = 0;
    let read = |Member { key, contact, .. }: &mut Member| {
        let mut unread: Vec<_> = packed_columns
            .iter()
            .rev()
            .map(|packed| &packed.column[..])
            .collect();
        let (mut found, mut fetched) = (Vec::new(), Vec::new());
        while found.is_empty() {
            let wants = contact.wants(key, &device, &starts(layout, unread.iter().copied()));
            let odds = |(_, want): &(usize, Want)| match want {
                Want::Record { .. } | Want::Cohort { .. } => PartOdds::Remote,
                Want::Part(odds) => *odds,
                Want::Linked { .. } => PartOdds::Sure,
            };
            let column = unread.remove(wants.into_iter().min_by_key(odds).unwrap().0);
            let column = Columns::new(0, NOW_MS, layout, column.to_vec().into());
            found = contact.scan(key, &device, &column, &fetched);
            match found.is_empty() && contact.pending() == 0 {
                true => by_chance += 1,
                false => fetched.push(column),
            }
        }
        assert_eq!(Vec::from_iter(found.iter().map(Verified::content)), [&sent]);
        fetched.len()
    };
    (world.members.iter_mut().map(read).max().unwrap(), by_chance)
}

#[test]
fn digests_lead_a_light_reader_past_other_members_records_to_the_text() {
    let [short, bundled] = layouts();
    assert_eq!(fetches_of_light_readers(bundled, 14, 90), (2, 0));
    assert_eq!(fetches_of_light_readers(bundled, 75, 100), (3, 1));
    assert_eq!(fetches_of_light_readers(short, 1, 100), (1, 0));
    assert_eq!(fetches_of_light_readers(short, 75, 100), (2, 0));
    assert_eq!(fetches_of_light_readers(short, 30, 1), (2, 0));
    assert_eq!(fetches_of_light_readers(short, 35, 600), (5, 0));
}

#[test]
fn any_lone_alert_of_280_bytes_takes_two_columns_and_ordinary_language_one() {
    let notice = "The water will be off on Thursday from nine until about four, while the pipes under the \
        car park are replaced. Please fill a few bottles the night before, and look in on any neighbour \
        who may not see this. The hall will be open all day, with tea and working toilets. Thank you.";
    // A correction's longer header leaves less for a text that does not compress.
    let corrected = Some(AlertId(9));
    let cases = [(2, 280, None), (2, 273, corrected), (1, 0, corrected)];
    let all = layouts()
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
        let packed_columns = world.pack_all();
        assert_eq!(packed_columns.len(), columns);
        assert_eq!(world.shown_by(0, &joined(&packed_columns)), [sent]);
    }
}

#[test]
fn backlog_of_personal_texts_leaves_little_of_a_column_empty() {
    let mut world = World::new(8, 40, default_width());
    for index in 0..40 {
        let sent = content(1, &world.noise(160));
        world.push(&sent, Priority::Bulk, [index]);
    }
    assert_eq!(world.drain().len(), 40);
    assert_eq!(world.shown(), 40);
    // Each just misses one column, so by itself it would take two.
    assert!(world.pages.len() <= 62, "{}", world.pages.len());
}

#[test]
fn records_are_sent_again_if_the_head_that_they_link_to_is_lost_or_salted_afresh() {
    for resalted in [false, true] {
        let mut world = World::new(9, 25, default_width());
        world.push(&content(1, "for all of you"), Priority::Bulk, 0..25);
        let [head, early, late] = world.pack_all().try_into().unwrap();
        assert_eq!(world.save(early), []);
        let mut saved = Vec::new();
        if resalted {
            let copy = world.copy(&head).unwrap();
            saved = world.save(copy);
        } else {
            world.packer.missed(head.id);
        }
        assert!(!world.packer.is_current(late.id, NOW_MS));
        assert_eq!(world.save(late), []);
        saved.extend(world.drain());
        assert_eq!((saved.len(), world.shown()), (25, 25));
        assert!(world.packer.is_empty());
    }
}

#[test]
fn a_packed_column_says_how_many_wait_for_it_and_since_when() {
    let mut world = World::new(1, 30, default_width());
    let later = Content {
        sent_ms: NOW_MS + 5,
        ..content(2, "later")
    };
    world.push(&content(1, "first"), Priority::Bulk, 0..9);
    world.push(&later, Priority::Bulk, 9..30);
    let mut next = || {
        let packed = world.pack().unwrap();
        (
            (packed.worth, packed.since_ms),
            world.save(packed).len() as f32,
        )
    };
    let (head, saved) = next();
    assert_eq!(head, (9.0, NOW_MS));
    let (shared, more) = next();
    assert_eq!(shared, (30.0 - saved, NOW_MS));
    assert!(saved + more > 9.0);
    assert_eq!(next().0, (9.0, NOW_MS + 5));
}

#[test]
fn a_text_for_several_is_not_split_to_fill_a_gap() {
    let mut world = World::new(1, 2, default_width());
    for id in 0..6 {
        let text = world.noise(60);
        world.push(&content(id, &text), Priority::Bulk, 0..2);
    }
    let packed_columns = world.pack_all();
    assert_eq!(packed_columns.len(), 6);
    for packed in packed_columns.into_iter().rev() {
        assert_eq!(world.save(packed).len(), 2);
    }
}

#[test]
fn urgency_and_notices_arrive_as_they_were_sent() {
    let mut world = World::new(1, 1, default_width());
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
    let mut world = World::new(1, 2, default_width());
    let early = &mut world.members[0];
    early
        .pair
        .forget_before(Era::EARLY, NOW_MS + 3 * RATCHET_MS);
    early.contact = Contact::new(early.pair.clone());
    world.push(&content(1, "now"), Priority::Bulk, 0..2);
    let packed = world.pack().unwrap();
    assert_eq!((world.save(packed).len(), world.shown()), (2, 2));
}

#[test]
fn a_resalted_copy_does_for_the_first_until_midnight() {
    let mut world = World::new(1, 1, default_width());
    world.push(&content(1, "again"), Priority::Bulk, [0]);
    let packed = world.pack().unwrap();
    let mut resalt = |time_ms| world.packer.resalt(packed.id, time_ms, &mut world.rng);
    assert_eq!(resalt(NOW_MS + RATCHET_MS), None);
    let copy = world.copy(&packed).unwrap();
    assert_ne!(copy.column, packed.column);
    assert_eq!(world.save(copy).len(), 1);
    assert_eq!(world.shown(), 1);
}

#[test]
fn records_that_were_published_before_their_head_was_salted_afresh_may_have_been_shown() {
    let mut world = World::new(1, 12, default_width());
    world.push(&content(1, "for all of you"), Priority::Bulk, 0..12);
    let [head, follower] = world.pack_all().try_into().unwrap();
    world.save(follower);
    let copy = world.copy(&head).unwrap();
    world.packer.cancel(AlertId(1));
    world.publish(head.column);
    let mut tokens = Vec::from_iter(world.save(copy).into_iter().map(|it| it.1));
    assert!(tokens.len() < 12);
    // Those in the head find both of its copies, which a phone shows as one.
    for (token, member) in (0..).zip(&world.members) {
        assert_eq!(member.inbox.len(), 1 + usize::from(tokens.contains(&token)));
    }
    tokens.extend(world.packer.take_unsure());
    tokens.sort();
    tokens.dedup();
    assert_eq!(tokens, Vec::from_iter(0..12));
}

#[test]
fn a_text_in_a_logs_first_pages_does_not_count_as_wanted_from_a_later_one() {
    let mut world = World::of(7, 14, layouts()[0]);
    let sent = content(1, &world.noise(100));
    world.push(&sent, Priority::Bulk, 0..14);
    let packed_columns = world.pack_all();
    (0..20).for_each(|_| _ = world.publish(Vec::new()));
    let mut head = starts(world.layout, [&packed_columns[0].column[..]]);
    head.number = world.publish(joined(&packed_columns[1..]));
    let Member { key, contact, .. } = &mut world.members[13];
    assert_eq!(
        contact.wants(key, &world.device.verifying_key(), &head),
        [(0, Want::Linked { from_page: 20 })]
    );
}
