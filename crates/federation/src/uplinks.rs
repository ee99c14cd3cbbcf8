//! Whether a version's pages fit the relays' uplinks.

use lantern_protocol::{Directory, sizing};

use crate::change::fitted;
use crate::doubt::Doubt;

/// A few new members take a fitted uplink past its part, and that needs no warning.
pub const TOO_FULL: f64 = 0.87;

/// The fullest of the versions that are too full, and fuller than the one that each displaces. So a
/// fault that is there already stops no revocation.
pub(crate) fn overfull<'a>(
    versions: impl IntoIterator<Item = (Option<&'a Directory>, &'a Directory)>,
) -> Option<Doubt> {
    let worse = versions.into_iter().filter_map(|(displaced, next)| {
        let allowed = displaced.and_then(filled).unwrap_or(0.0).max(TOO_FULL);
        filled(next).filter(|it| *it > allowed)
    });
    let percent = worse.map(|it| (it * 100.0).round() as u64).max()?;
    Some(Doubt::Overfull { percent })
}

fn filled(directory: &Directory) -> Option<f64> {
    let (settings, relays) = fitted(&directory.settings, &directory.relays);
    sizing::uplink_filled(&settings, relays)
}
