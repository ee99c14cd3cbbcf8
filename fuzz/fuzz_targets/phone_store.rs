//! A phone's damaged folder, in today's format and those of 0.3.0 to 0.5.0.
//!
//! The phone refuses it, or has all that it held, or has a part and says that it is damaged. While
//! one of its two copies is sound, it has all.
#![no_main]

use std::sync::LazyLock;

use lantern_fuzz::folder::{Edit, Folder, released};
use lantern_phone::{Phone, Status};

static PHONES: LazyLock<Vec<(Folder, Phone)>> = LazyLock::new(|| {
    let mut phones = Vec::new();
    for version in ["0.3.0", "0.4.0", "0.5.0"] {
        let release = released(version);
        let path = release.path().join("current");
        let (old, mut phone) = (Folder::read(&path), Phone::open(&path).unwrap());
        assert!(phone.inbox().len() > 2 && phone.status().repairs == 0);
        // A write brings the files up to date.
        phone.set_preferences(|_| ()).unwrap();
        phones.push((Folder::read(&path), Phone::open(&path).unwrap()));
        phones.push((old, phone));
    }
    phones
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&PHONES); }, |input: (u8, Vec<Edit>)| {
    let (stored, original) = &PHONES[usize::from(input.0) % PHONES.len()];
    let edited = stored.edited(&input.1);
    let is_sound = |copy| {
        let mut files = edited.0.iter().zip(&stored.0);
        files.all(|(is, was)| is == was || !is.0.starts_with(copy))
    };
    let (has_sound_copy, folder) = (is_sound("phone") || is_sound("mirror"), edited.write());
    // What an opening has mended or dropped must be right at the next one too.
    for _ in 0..2 {
        let phone = match Phone::open(folder.path()) {
            Ok(phone) => phone,
            Err(error) => return assert!(!has_sound_copy, "{error:?}"),
        };
        let (status, held) = (phone.status(), original.inbox());
        let enrolments = |of: Status| Vec::from_iter(of.organizers.into_iter().map(|it| it.enrolments));
        assert_eq!(enrolments(phone.status()), enrolments(original.status()));
        assert!(phone.preferences() == original.preferences());
        for entry in phone.inbox() {
            assert!(held.iter().any(|it| it.alert == entry.alert), "{entry:?}");
        }
        if has_sound_copy || !status.damaged {
            assert_eq!(phone.inbox(), held);
            assert_eq!(status.organizers, original.status().organizers);
            assert_eq!(status.next_page, original.status().next_page);
        }
    }
});
