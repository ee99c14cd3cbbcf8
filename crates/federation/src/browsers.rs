//! Whether the member's app can read each shard. It learns the time from a majority of the replicas.

use lantern_protocol::{Directory, RelayEntry, Shard};

use crate::doubt::{Doubt, Remark, ids};
use crate::network::{self, Network, Site};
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

/// What is wrong now, by visits to the app's site and to the relays that run.
pub(crate) fn problems(survey: &Survey, network: &dyn Network) -> Vec<String> {
    let directory = survey.in_force();
    let first = survey
        .directories
        .version(1)
        .expect("there is always version 1");
    let running = (directory.relays.iter()).filter(|it| survey.answer(it.id).is_some());
    let relays = running.filter_map(|it| Some((it.web_address.as_ref()?, Site::Relay(it.id))));
    let app = directory
        .app_address
        .iter()
        .map(|it| (it, Site::App(first)));
    let sites = Vec::from_iter(app.chain(relays));
    let visits = network::at_once(network, &sites, |(url, site)| network.visit(url, *site));

    let (mut problems, mut served) = (Vec::new(), Vec::new());
    for ((url, site), visit) in sites.into_iter().zip(visits) {
        match (site, visit) {
            (Site::App(_), Ok(())) => {}
            (Site::Relay(id), Ok(())) => served.push(id),
            (Site::App(_), Err(why)) => problems.push(format!(
                "the app's site at {url:?} does not work ({why}), so nobody can open an invitation's link"
            )),
            (Site::Relay(id), Err(why)) => problems.push(format!(
                "browsers cannot reach relay {id} at {url:?} ({why})"
            )),
        }
    }
    // Until some relay has had a web address, the app is still being set up.
    let mut ever_listed = survey.directories.iter().flat_map(|it| &it.relays);
    if ever_listed.any(|it| it.web_address.is_some()) {
        let short = cut_off(directory, |it| served.contains(&it.id));
        problems.extend(unserved(directory).or((!short.is_empty()).then(|| {
            format!(
                "the app is cut off in shards {}, where browsers reach too few replicas",
                ids(short)
            )
        })));
    }
    problems
}

/// Those that `next` adds with no way in for browsers, where they would need one.
pub(crate) fn newcomers_unserved(before: &Directory, next: &Directory) -> Vec<Remark> {
    let has_browsers = before.app_address.is_some();
    let newcomers = next
        .relays
        .iter()
        .filter(|it| before.relay(it.id).is_none());
    let unserved = newcomers.filter(|it| has_browsers && it.web_address.is_none());
    unserved.map(|it| Remark::NoWebAddress(it.id)).collect()
}

pub(crate) fn newly_cut_off(before: &Directory, next: &Directory) -> Option<Doubt> {
    let [was, mut is] = [before, next].map(|it| cut_off(it, |_| true));
    is.retain(|it| before.app_address.is_some() && !was.contains(it));
    (!is.is_empty()).then_some(Doubt::CutsOffApp(is))
}
