//! Each recipient of a merged text sees her own fields, and nobody else's.

use super::attacks::Opened;
use super::*;
use crate::pair::Day;
use crate::seal::Plan;

const TEMPLATE: [Piece<'_>; 5] = [
    Piece::Text("Dear "),
    Piece::Field(0),
    Piece::Text(", {{name}} is no field. Your code is "),
    Piece::Field(1),
    Piece::Field(0),
];

fn values(index: usize) -> [String; 2] {
    let name = ["Ana", "Борис Ким", "{{code}}", ""][index % 4];
    [name.into(), format!("Q{index}#z")]
}

fn push(world: &mut World, template: &[Piece<'_>]) -> Alert {
    let fields =
        Vec::from_iter((0..world.members.len()).map(|it| Fields::new(&values(it)).unwrap()));
    let alert = Alert::merged(&content(1, ""), template, &fields, world.layout)
        .unwrap()
        .unwrap();
    let recipients = (0..).zip(&world.members).zip(&fields);
    let recipients = recipients.map(|((token, member), fields)| (token, &member.pair, fields));
    world.packer.push_merged(&alert, Priority::Bulk, recipients);
    alert
}

#[test]
fn everyone_gets_her_own_text_from_one_template() {
    let usual = layouts().into_iter().flat_map(|it| [(it, 0), (it, 900)]);
    for (layout, extra_bytes) in usual.chain([(short(1024), 0), (bundled(1024), 0)]) {
        let mut world = World::of(1, 24, layout);
        let extra = world.noise(extra_bytes);
        push(
            &mut world,
            &[&TEMPLATE[..], &[Piece::Text(&extra)]].concat(),
        );
        assert_eq!(world.drain().len(), 24);
        for (index, member) in world.members.iter().enumerate() {
            let [name, code] = values(index);
            let text =
                format!("Dear {name}, {{{{name}}}} is no field. Your code is {code}{name}{extra}");
            assert_eq!(member.inbox, [content(1, &text)]);
        }
        assert!(world.pages.len() <= 9 + extra_bytes / 180);
    }
}

#[test]
fn fellow_recipient_can_neither_read_change_nor_swap_fields() {
    let mut world = World::new(2, 2, default_width());
    let alert = push(&mut world, &TEMPLATE);
    let column = world.pack().unwrap().column;
    let own = Opened::new(
        &world.members[0].pair.ratchet.key(Day::at(NOW_MS)),
        &column,
        0,
    );
    assert_eq!(world.shown_by(1, &own.column()).len(), 1);
    let others = Fields::new(&values(1))
        .unwrap()
        .padded(alert.field_bytes)
        .unwrap();
    let seen = own.segment.fields_of(1).unwrap();
    assert!(seen.iter().zip(&others).filter(|(a, b)| a == b).count() < 3);
    for at in 0..=own.segment.fields.len() {
        let mut forged = own.clone();
        match forged.segment.fields.get_mut(at) {
            Some(byte) => *byte ^= 1,
            None => forged.segment.fields.rotate_left(alert.field_bytes),
        }
        assert_eq!(world.shown_by(1, &forged.column()), []);
    }
}

#[test]
fn a_template_is_never_shown_without_fields() {
    let mut world = World::new(3, 2, default_width());
    let cohort = world
        .cohort(1, 0..2)
        .day_key(Day::at(NOW_MS), &world.device.verifying_key());
    let own = world.members[0].pair.ratchet.key(Day::at(NOW_MS));
    let plain = Alert::new(content(1, "plain")).unwrap();
    for (alert, shown) in [(push(&mut world, &TEMPLATE), 0), (plain, 1)] {
        for (key, cohorts) in [(&cohort, 1), (&own, 0)] {
            let records = vec![(key.clone(), &[][..])];
            let plan = Plan::Signed {
                records,
                cohorts,
                link: None,
                data: alert.packed_message(world.layout),
            };
            let (column, _) = seal::column(&world.device, &[plan], world.layout, &mut world.rng);
            assert_eq!(world.shown_by(0, &column).len(), shown);
        }
    }
}

#[test]
fn one_long_value_does_not_lengthen_everyones_fields() {
    let mut world = World::new(4, 0, default_width());
    let long = Fields::new(&[world.noise(120).replace('\n', " "), "1".into()]).unwrap();
    let mut sample = Vec::from_iter((0..50).map(|it| Fields::new(&values(it)).unwrap()));
    sample.push(long.clone());
    let merged = |template: &[Piece<'_>]| {
        Alert::merged(&content(1, ""), template, &sample, world.layout).unwrap()
    };
    let alert = merged(&TEMPLATE).unwrap();
    assert!(alert.takes(&sample[1], world.layout) && !alert.takes(&long, world.layout));
    assert!(merged(&[Piece::Field(MAX_FIELDS)]).is_none());
    assert!(Fields::new(&["two\nlines"]).is_none());
}

#[test]
fn fields_cannot_blow_a_text_up_past_the_limit() {
    let fields = Fields::new(&["a".repeat(MAX_TEXT_BYTES / 2)])
        .unwrap()
        .padded(99)
        .unwrap();
    assert!(fields::fill(&[0xf5; 2], &fields).is_some());
    assert!(fields::fill(&[0xf5; 3], &fields).is_none());
    assert!(fields::fill(&[0xf6], &fields).is_none());
}

#[test]
fn a_long_list_starts_to_arrive_within_two_columns() {
    for layout in layouts() {
        let mut world = World::of(5, 40, layout);
        push(&mut world, &TEMPLATE);
        for _ in 0..2 {
            let packed = world.pack().unwrap();
            world.save(packed);
        }
        assert!(world.shown() > 0);
        world.drain();
        assert_eq!(world.shown(), 40);
    }
}
