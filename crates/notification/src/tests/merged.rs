//! Each recipient of a merged text sees her own fields, and nobody else's.

use super::forged::Forged;
use super::*;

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
    world.push_merged(
        1,
        template,
        &Vec::from_iter((0..world.members.len()).map(values)),
    )
}

#[test]
fn everyone_gets_her_own_text_from_one_template() {
    for (width, extra_bytes) in [(204, 0), (204, 900), (1024, 0)] {
        let mut world = World::of(1, 24, stream(width));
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
    let mut world = World::new(2, 2);
    let alert = push(&mut world, &TEMPLATE);
    let (own, each) = (Forged::of_next_column(&mut world), alert.field_bytes);
    assert_eq!(world.shown_by(1, &own.page()).len(), 1);
    let others = Fields::new(&values(1)).unwrap().padded(each).unwrap();
    for fields in own.body[..2 * each].chunks(each) {
        assert!(fields.iter().zip(&others).filter(|(a, b)| a == b).count() < 3);
    }
    for at in 0..=2 * each {
        let mut forged = own.clone();
        match forged.body[..2 * each].get_mut(at) {
            Some(byte) => *byte ^= 1,
            None => forged.body[..2 * each].rotate_left(each),
        }
        assert_eq!(world.shown_by(1, &forged.page()), []);
    }
}

#[test]
fn a_template_is_never_shown_without_fields() {
    let mut world = World::new(3, 2);
    let mut forged = Forged::of_alert(&mut world, "text", 1, 0);
    let plain = Alert::new(content(1, "plain")).unwrap();
    for (alert, shown) in [(push(&mut world, &TEMPLATE), 0), (plain, 1)] {
        forged.set_message(alert.message());
        assert_eq!(
            world
                .shown_by(0, &forged.signed(&world.device).page())
                .len(),
            shown
        );
    }
}

#[test]
fn the_longest_fields_arrive_however_far_apart_the_turns_are() {
    for width in [128, 204, 1024] {
        let mut world = World::of(6, 3, stream(width)).spaced(200);
        let (noise, layout) = (world.noise(400).replace('\n', " "), world.layout);
        let mut all = (0..400).map(|it| [noise[..it].to_owned(), String::new()]);
        let longest = all
            .rfind(|it| Fields::new(it).unwrap().fit(layout))
            .unwrap();
        world.push_merged(1, &TEMPLATE, &vec![longest; 3]);
        assert_eq!((world.drain().len(), world.shown()), (3, 3));
    }
}

#[test]
fn one_long_value_does_not_lengthen_everyones_fields() {
    let mut world = World::new(4, 0);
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
#[should_panic(expected = "open bug: scattered-alerts")]
fn a_long_list_starts_to_arrive_within_two_columns() {
    let mut world = World::new(5, 40);
    push(&mut world, &TEMPLATE);
    (0..2).for_each(|_| _ = world.step());
    let early = world.shown();
    world.drain();
    assert_eq!(world.shown(), 40);
    assert!(early > 0, "open bug: scattered-alerts");
}
