//! Keeping invitations out of people's details, since whoever reads one can join as that person.

use lantern_notification::{Code, find_codes};

const PREFIX: &str = "lantern:invitation:";

/// Whether it has one that can be read however it is wrapped or escaped, or the start of one that was cut short.
pub fn holds_invitation(text: &str) -> bool {
    let has_start = || {
        let text = text.to_ascii_lowercase().replace("%3a", ":");
        let mut rests = text.split(PREFIX).skip(1);
        rests.any(|it| it.starts_with(|it: char| it.is_ascii_alphanumeric()))
    };
    text.len() > PREFIX.len() && text.contains([':', '%']) && (has_start() || has_whole_one(text))
}

fn has_whole_one(text: &str) -> bool {
    (find_codes(text).iter()).any(|it| matches!(it.code, Ok(Code::Invitation(_))))
}

/// The text's other words, or nothing if it is not clear where an invitation ends. `None` if it has none.
pub fn without_invitations(text: &str) -> Option<String> {
    holds_invitation(text).then(|| {
        let words = text.split_inclusive(char::is_whitespace);
        let rest = String::from_iter(words.filter(|it| !has_whole_one(it)));
        match holds_invitation(&rest) {
            true => String::new(),
            false => rest.trim().into(),
        }
    })
}
