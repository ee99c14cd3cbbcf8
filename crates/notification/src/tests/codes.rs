//! Codes as people pass them on, and the leave code.

use super::*;
use crate::{Code, Leave, PersonId, find_codes};

/// As release 0.2.0 printed them.
const OLD_INVITATION: &str = "lantern:invitation:AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBrAKfnAGF0zBZaPVxmRCk_QepPdYvfnZmZusUDiyZ0ubZxbX4GMCsGsc";
const OLD_REPLY: &str = "lantern:reply:AUB8bxwAaCTiC1nNB_NAaNKzHr0NZJpxFkcDzS5SrsLyvnRocllC12Y_Yn_m5n6pu-4nTwFrKEXwOlTA6nb-aexCsSX-0-AncmUodiE-jo6RjXTHOrsNPSvQgpzA";

fn enrol(world: &mut World, key: &MemberKey) -> (Invitation, Reply, Pair) {
    let rng = &mut world.rng;
    let secret = InvitationSecret::generate(OrganizerId(7), [9; 32], NOW_MS, rng);
    let invitation = secret.invitation().for_person(PersonId(rng.random()));
    let device = world.device.verifying_key();
    let (pair, reply) = invitation.accept(key, &device, rng).unwrap();
    (invitation, reply, pair)
}

fn one_of_each(world: &mut World) -> [Code; 3] {
    let key = MemberKey::generate(&mut world.rng);
    let (invitation, reply, pair) = enrol(world, &key);
    let leave = Code::Leave(Leave::new(&key, &pair));
    [Code::Invitation(invitation), Code::Reply(reply), leave]
}

fn codes(text: &str) -> Vec<Result<Code, Error>> {
    find_codes(text).into_iter().map(|it| it.code).collect()
}

fn wrapped(code: &str, width: usize, gap: &str) -> String {
    let lines = code.as_bytes().chunks(width);
    Vec::from_iter(lines.map(|it| str::from_utf8(it).unwrap())).join(gap)
}

/// None of these changes the case of the body.
fn passed_on(code: &str) -> Vec<String> {
    vec![
        wrapped(code, 72, "\r\n"),
        wrapped(code, 11, "\n> > "),
        wrapped(code, 76, "=\n"),
        wrapped(code, 4, " "),
        wrapped(code, 30, "\u{ad}\u{200b}"),
        format!("\u{201c}{code}\u{201d}."),
        format!("<{code}>,thanks"),
        format!("\u{202b}הקוד: {code}\u{202c}"),
        format!("Here is my code:{code} See you at 9 - Ana_R"),
        code.replacen("lantern:", "Lantern: ", 1),
        code.replace('_', "\\_").replace("--", "\u{2014}"),
    ]
}

#[test]
fn a_code_is_read_however_it_was_passed_on() {
    let mut world = World::new(1, 0);
    for code in (0..20).flat_map(|_| one_of_each(&mut world)) {
        let text = code.to_string();
        let (prefix, body) = text.split_at(text.rfind(':').unwrap() + 1);
        let retyped = [
            text.to_uppercase(),
            text.to_lowercase(),
            format!("{prefix}{}", wrapped(body, 40, "-\n")),
            format!("{prefix}{}", body.replace('O', "0").replace('I', "1")),
        ];
        for form in passed_on(&text).into_iter().chain(retyped) {
            assert_eq!(codes(&form), [Ok(code.clone())], "{form}");
        }
    }
}

#[test]
fn codes_of_earlier_releases_are_read_in_the_same_ways() {
    let invitation: Invitation = OLD_INVITATION.parse().unwrap();
    assert_eq!(invitation.organizer(), OrganizerId(300));
    assert_eq!(invitation.person(), None);
    let reply: Reply = OLD_REPLY.parse().unwrap();
    for form in passed_on(OLD_INVITATION) {
        assert_eq!(form.parse(), Ok(invitation.clone()), "{form}");
    }
    for form in passed_on(OLD_REPLY) {
        assert_eq!(form.parse(), Ok(reply.clone()), "{form}");
    }
}

#[test]
fn every_printing_of_an_invitation_enrols() {
    let mut world = World::new(5, 0);
    let (rng, person) = (&mut world.rng, PersonId([3; 8]));
    let secret = InvitationSecret::generate(OrganizerId(7), [9; 32], NOW_MS, rng);
    let printings = [
        secret.invitation().clone(),
        secret.invitation().for_person(person),
    ];
    for (printed, person) in printings.into_iter().zip([None, Some(person)]) {
        let read: Invitation = printed.to_string().parse().unwrap();
        assert_eq!(
            (read.person(), &read.terms()),
            (person, secret.invitation())
        );
        let (key, device) = (MemberKey::generate(rng), world.device.verifying_key());
        let (pair, reply) = read.accept(&key, &device, rng).unwrap();
        assert_eq!(secret.accept(&reply, &world.device), Ok(pair));
    }
}

#[test]
fn a_broken_code_does_not_swallow_the_next() {
    let mut world = World::new(2, 0);
    let [invitation, reply, leave] = one_of_each(&mut world);
    let cut = &reply.to_string()[..60];
    let text = format!("{cut}\n{reply}{leave}\n\nOn Monday you wrote:\n> {invitation}");
    let expected = [Ok(reply.clone()), Ok(leave), Ok(invitation)];
    assert_eq!(codes(&text)[0], Err(Error::DamagedCode));
    assert_eq!(codes(&text)[1..], expected);
    assert_eq!(text.parse().map(Code::Reply), Ok(reply.clone()));

    let [_, other, _] = one_of_each(&mut world);
    let two = format!("{reply} or {other}");
    assert_eq!(two.parse::<Reply>(), Err(Error::SeveralCodes));
    let mistaken = two.parse::<Invitation>();
    assert!(matches!(mistaken, Err(Error::WrongKindOfCode(_))));
}

#[test]
fn a_mutated_code_is_itself_or_is_refused() {
    let mut world = World::new(3, 0);
    let mut refused = 0;
    for code in one_of_each(&mut world) {
        for _ in 0..1000 {
            let mut text: Vec<char> = code.to_string().chars().collect();
            let at = world.rng.random_range(0..text.len());
            match world.rng.random_range(0..3) {
                0 => text.truncate(at),
                1 => text.insert(at, world.rng.random_range('!'..'ÿ')),
                _ => text[at] = world.rng.random_range('!'..'ÿ'),
            }
            match codes(&String::from_iter(text)).pop() {
                Some(Ok(read)) => assert_eq!(read, code),
                _ => refused += 1,
            }
        }
    }
    assert!(refused > 2000, "{refused}");
}

#[test]
fn a_leave_code_holds_for_one_enrolment_and_only_its_member_makes_it() {
    let mut world = World::new(4, 0);
    let key = MemberKey::generate(&mut world.rng);
    let (_, _, mut pair) = enrol(&mut world, &key);
    let leave = Leave::new(&key, &pair);
    assert_eq!(leave.phone(), key.public()[..8]);
    assert_eq!(leave.verify(&pair), Ok(()));

    let (_, _, again) = enrol(&mut world, &key);
    assert_eq!(leave.verify(&again), Err(Error::WrongLeave));
    let thief = MemberKey::generate(&mut world.rng);
    let forged = Leave::new(&thief, &pair);
    assert_eq!(forged.verify(&pair), Err(Error::WrongLeave));
    let mut fields = postcard::to_stdvec(&forged).unwrap();
    let start = ..fields.len() - 64;
    fields[start].copy_from_slice(&postcard::to_stdvec(&leave).unwrap()[start]);
    let relabelled: Leave = postcard::from_bytes(&fields).unwrap();
    assert_eq!(relabelled.phone(), key.public()[..8]);
    assert_eq!(relabelled.verify(&pair), Err(Error::WrongLeave));

    pair.forget_before(Era::EARLY, NOW_MS + 700 * RATCHET_MS);
    let new_device = SigningKey::from_bytes(&[8; 32]);
    pair.bind_as_organizer(&new_device).unwrap();
    assert_eq!(leave.verify(&pair), Ok(()));
}

#[test]
fn a_joint_leave_code_holds_for_the_enrolments_that_its_member_named_and_fits_one_post() {
    let mut world = World::new(4, 0);
    // Half of all keys are the one Edwards point, and half the other.
    for count in 2..=Leave::MOST_ENROLMENTS {
        let [key, thief] = [(); 2].map(|()| MemberKey::generate(&mut world.rng));
        let mut pairs = Vec::from_iter((0..=count).map(|_| enrol(&mut world, &key).2));
        let all = Vec::from_iter(&pairs);
        let leave = Leave::of_all(&key, &all[1..]);
        assert_eq!(leave.to_string().parse(), Ok(leave.clone()));
        assert!(Leave::signed_by(&key.public())(&leave));

        let [hers, mut forged] = [&leave, &Leave::of_all(&key, &all[..count])]
            .map(|it| postcard::to_stdvec(it).unwrap());
        forged[hers.len() - 64..].copy_from_slice(&hers[hers.len() - 64..]);
        let renamed = postcard::from_bytes(&forged).unwrap();
        for code in [&leave, &renamed, &Leave::of_all(&thief, &all[..count])] {
            assert_eq!(code.verify(&pairs[0]), Err(Error::WrongLeave));
        }
        for pair in &mut pairs[1..] {
            pair.forget_before(Era::EARLY, NOW_MS + 700 * RATCHET_MS);
            assert_eq!(leave.verify(pair), Ok(()));
        }

        let (code, device) = (
            crate::MemberCode::Leave(leave),
            SigningKey::from_bytes(&[8; 32]),
        );
        let public = lantern_protocol::PublicKey(device.verifying_key().to_bytes());
        let sealed = code.seal(&public, &mut world.rng).unwrap();
        assert_eq!(crate::ReplyKey::of(&device).open(&sealed), Some(code));
    }
}
