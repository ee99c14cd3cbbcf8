//! A subscriber's stored page, with any contents under a checksum that holds, and a member's scan of it.
#![no_main]

use std::sync::LazyLock;

use ed25519_dalek::SigningKey;
use lantern_fuzz::FEDERATION;
use lantern_notification::{MemberKey, Pair};
use lantern_phone::{Member, VerifiedPage, Window};
use lantern_protocol::{Bucket, CHANNEL_MEMBERS, Directories, OrganizerId, Round};

static PHONE: LazyLock<(Directories, Member)> = LazyLock::new(|| {
    let mut directories = Directories::new(FEDERATION.directory.clone()).unwrap();
    let mut light = FEDERATION.directory.successor(Round(1));
    light.lay_out(2, CHANNEL_MEMBERS).unwrap();
    directories
        .add(light.sign(&FEDERATION.federation).unwrap())
        .unwrap();
    let (key, device) = (
        MemberKey::from_seed([1; 32]),
        SigningKey::from_bytes(FEDERATION.organizers[0].seed()),
    );
    let pair = Pair::from_shared_secret(&[2; 32], key.public(), &device.verifying_key(), 0);
    let mut member = Member::new(key);
    member.add_contact(OrganizerId(0), pair);
    (directories, member)
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (directories, member) = &*PHONE;
    let file = [data, &crc32fast::hash(data).to_le_bytes()].concat();
    if let Ok(page) = VerifiedPage::decode_own(directories, Bucket(0), &mut &file[..])
        // A day's key takes a step for each day.
        && page.header().round < Round(1 << 24)
    {
        let mut window = Window::default();
        window.push(page);
        assert!(member.clone().scan(&window).is_empty());
    }
});
