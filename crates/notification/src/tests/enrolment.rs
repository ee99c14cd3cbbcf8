//! Invitations, the ratchet and a change of device.

use super::*;

fn invitation(world: &mut World) -> (InvitationSecret, Pair, Reply) {
    let rng = &mut world.rng;
    let secret = InvitationSecret::generate(OrganizerId(u32::MAX), [9; 32], NOW_MS, rng);
    let invitation: Invitation = format!(" {}\n", secret.invitation()).parse().unwrap();
    let device = world.device.verifying_key();
    let (pair, reply) = invitation
        .accept(&MemberKey::generate(rng), &device, rng)
        .unwrap();
    (secret, pair, reply)
}

#[test]
fn codes_give_both_sides_one_pair() {
    let mut world = World::new(1, 0);
    let (secret, pair, reply) = invitation(&mut world);
    let reply: Reply = reply.to_string().parse().unwrap();
    assert_eq!(reply.invitation_id(), secret.id());
    assert_eq!(secret.accept(&reply, &world.device), Ok(pair));
    assert_eq!(secret.invitation().organizer(), OrganizerId(u32::MAX));
    assert_eq!(secret.invitation().federation(), [9; 32]);
    // A version 7 QR code holds this much, when all but the prefix is capitals and digits.
    assert!(secret.invitation().to_string().len() <= 163 && reply.to_string().len() <= 163);
}

#[test]
fn reply_to_another_invitation_or_for_another_member_is_refused() {
    let mut world = World::new(2, 1);
    let (secret, _, reply) = invitation(&mut world);
    let (_, _, other) = invitation(&mut world);
    assert_eq!(secret.accept(&other, &world.device), Err(Error::WrongReply));
    let stranger = world.members[0].key.public();
    for (member, error) in [(stranger, Error::WrongReply), ([0; 32], Error::WeakKey)] {
        let mut fields = postcard::to_stdvec(&reply).unwrap();
        fields[8..40].copy_from_slice(&member);
        let swapped = postcard::from_bytes(&fields).unwrap();
        assert_eq!(secret.accept(&swapped, &world.device), Err(error));
    }
}

#[test]
fn device_key_with_torsion_is_refused() {
    let mut world = World::new(4, 1);
    let (secret, ..) = invitation(&mut world);
    let torsion = curve25519_dalek::constants::EIGHT_TORSION[1];
    for point in [torsion, world.device.verifying_key().to_edwards() + torsion] {
        let key = &world.members[0].key;
        let accepted = secret
            .invitation()
            .accept(key, &point.into(), &mut world.rng);
        assert_eq!(accepted.unwrap_err(), Error::WeakKey);
    }
}

#[test]
fn stolen_phone_opens_no_page_of_an_earlier_day() {
    let mut world = World::new(5, 1);
    world.push(&content(1, "yesterday"), Priority::Bulk, [0]);
    world.drain();
    world.time_ms += RATCHET_MS;
    world.members[0]
        .contact
        .forget_before(Era::FIRST, world.time_ms);
    let old_column = world.pages[0].column(0).to_vec();
    for time_ms in [NOW_MS, world.time_ms] {
        let Member { key, contact, .. } = &mut world.members[0];
        let page = Columns::new(0, time_ms, world.layout, old_column.clone().into());
        assert!(
            contact
                .scan(key, &world.device.verifying_key(), &page, &[])
                .is_empty()
        );
    }
    world.push(&content(2, "today"), Priority::Bulk, [0]);
    world.drain();
    assert_eq!(world.shown(), 2);
}

#[test]
fn new_device_keeps_its_members_and_shuts_out_the_thief() {
    let mut world = World::new(6, 1);
    let (stolen_device, stolen_pair) = (world.device.clone(), world.members[0].pair.clone());
    world.device = Arc::new(SigningKey::from_bytes(&[8; 32]));
    world.push(&content(1, "from the thief"), Priority::Bulk, [0]);
    world.drain();
    assert_eq!(world.shown(), 0);

    world.writer = Writer::new(world.device.clone(), world.layout);
    world.push(&content(2, "from the organizer"), Priority::Bulk, [0]);
    world.drain();
    assert_eq!(world.members[0].inbox, [content(2, "from the organizer")]);

    // The thief has the chain and the old binding, but cannot even spot the new column.
    let (page, key) = (world.pages.last().unwrap(), &world.members[0].key);
    let old = stolen_device.verifying_key();
    let mut thief = Contact::new(stolen_pair);
    let before = postcard::to_stdvec(&thief);
    assert_eq!(thief.scan(key, &old, page, &[]), []);
    assert_eq!(postcard::to_stdvec(&thief), before);
}
