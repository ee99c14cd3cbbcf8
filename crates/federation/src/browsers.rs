//! Whether the member's app can read each shard. It learns the time from a majority of the replicas.

use lantern_protocol::{Directory, RelayEntry, Shard};

use crate::doubt::Doubt;
use crate::survey::Survey;

/// The shards with too few replicas that have a web address and of which `works` is true.
fn cut_off(directory: &Directory, works: impl Fn(&RelayEntry) -> bool) -> Vec<Shard> {
    let is_cut_off = |shard: &Shard| {
        let replicas = (directory.replicas(*shard).iter()).filter_map(|id| directory.relay(*id));
        let served = replicas.filter(|it| it.web_address.is_some() && works(it));
        directory.app_address.is_some() && served.count() < directory.settings.majority()
    };
    directory.settings.all_shards().filter(is_cut_off).collect()
}

/// What is wrong by the directory alone.
pub fn unserved(directory: &Directory) -> Option<String> {
    let (short, all) = (cut_off(directory, |_| true).len(), directory.shards.len());
    (short > 0).then(|| {
        format!("the app stays cut off in {short} of {all} shards, where too few replicas have a --web-address")
    })
}

/// What is wrong now, once the federation has begun to serve browsers.
pub(crate) fn problem(survey: &Survey) -> Option<String> {
    let mut relays = survey.directories.iter().flat_map(|it| &it.relays);
    relays.find(|it| it.web_address.is_some())?;
    let works = |it: &RelayEntry| {
        survey
            .answer(it.id)
            .is_none_or(|it| !it.report.has_bad_certificate)
    };
    let short = cut_off(survey.in_force(), works).len();
    unserved(survey.in_force()).or((short > 0).then(|| {
        format!("the app is or will be cut off in {short} of the shards, where too many replicas' web certificates are expired or unreadable")
    }))
}

pub(crate) fn newly_cut_off(before: &Directory, next: &Directory) -> Option<Doubt> {
    let [was, mut is] = [before, next].map(|it| cut_off(it, |_| true));
    is.retain(|it| before.app_address.is_some() && !was.contains(it));
    (!is.is_empty()).then_some(Doubt::CutsOffApp(is))
}
