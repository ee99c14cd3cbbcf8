//! Whether the member's app can read each shard. It learns the time from a majority of the replicas.

use lantern_protocol::{Directory, RelayEntry, RelayId, Shard};
use serde::Serialize;

use crate::doubt::{Doubt, Remark, ids};
use crate::network::{self, Network, Site, Visit};
use crate::survey::Survey;

/// What browsers would find.
#[derive(Default, Serialize)]
pub struct WebHealth {
    /// The app's site, and the web address of each relay that runs.
    pub sites: Vec<SiteHealth>,
    /// The shards that the app cannot read.
    pub cut_off: Vec<Shard>,
    /// The site's copy of the directories leads a new member to no relay.
    pub has_stale_copy: bool,
}

#[derive(Serialize)]
pub struct SiteHealth {
    /// `None` is the app's site.
    pub relay: Option<RelayId>,
    pub address: String,
    pub works: bool,
    /// When its certificate expires, in Unix seconds.
    pub expiry: Option<i64>,
}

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

/// Visits the app's site and the relays that run. Also says in words what is wrong.
pub(crate) fn visit(survey: &Survey, network: &dyn Network) -> (WebHealth, Vec<String>) {
    let directory = survey.in_force();
    let app_address = directory.app_address.as_deref();
    let running = (directory.relays.iter()).filter(|it| survey.answer(it.id).is_some());
    let relays = running
        .filter_map(|it| Some((it.web_address.as_deref()?, Site::Relay(it.id, app_address))));
    let app = app_address.map(|it| (it, Site::App(&survey.directories)));
    let sites = Vec::from_iter(app.into_iter().chain(relays));
    let visits = network::at_once(network, &sites, |(url, site)| network.visit(url, *site));

    let (mut web, mut problems) = (WebHealth::default(), Vec::new());
    let (mut served, mut copy) = (Vec::new(), None);
    for ((url, site), visit) in sites.into_iter().zip(visits) {
        web.sites.push(SiteHealth {
            relay: match site {
                Site::Relay(id, _) => Some(id),
                Site::App(_) => None,
            },
            address: url.into(),
            works: visit.is_ok(),
            expiry: visit.as_ref().ok().and_then(|it| it.expiry),
        });
        match (site, visit) {
            (Site::App(all), Ok(Visit { copied, .. })) => copy = copied.and_then(|it| all.version(it)),
            (Site::Relay(id, _), Ok(_)) => served.push((id, url)),
            (Site::App(_), Err(why)) => problems.push(format!(
                "the app's site at {url:?} does not work ({why}), so nobody can open an invitation's link"
            )),
            (Site::Relay(id, _), Err(why)) => problems.push(format!(
                "browsers cannot reach relay {id} at {url:?} ({why})"
            )),
        }
    }
    let is_served = |it: &RelayEntry| {
        (it.web_address.as_deref()).is_some_and(|url| served.contains(&(it.id, url)))
    };
    // With no relay to be led to, a newer copy would not help.
    if let Some(copy) = copy.filter(|it| it.version < directory.version && !served.is_empty())
        && !copy.relays.iter().any(is_served)
    {
        web.has_stale_copy = true;
        problems.push(format!(
            "the app's site has the directories only up to version {}, which leads new members to no relay; \
             copy the `directories` folder there again",
            copy.version
        ));
    }
    // Until some relay has had a web address, the app is still being set up.
    let mut ever_listed = survey.directories.iter().flat_map(|it| &it.relays);
    if ever_listed.any(|it| it.web_address.is_some()) {
        web.cut_off = cut_off(directory, is_served);
        problems.extend(unserved(directory).or((!web.cut_off.is_empty()).then(|| {
            format!(
                "the app is cut off in shards {}, where browsers reach too few replicas",
                ids(&web.cut_off)
            )
        })));
    }
    (web, problems)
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

#[cfg(test)]
mod tests {
    use lantern_protocol::{Directories, Identity};

    use super::*;
    use crate::health::tests::sound_with;
    use crate::network::{Connection, Unheard};

    /// Every site works, and the app's has the directories up to this version.
    struct Copied(u32);

    impl Network for Copied {
        fn now_ms(&self) -> u64 {
            unreachable!("the survey has the time")
        }

        fn dial(&self, _: &RelayEntry) -> Box<dyn Connection + '_> {
            unreachable!("the survey has the answers")
        }

        fn visit(&self, _: &str, site: Site) -> Result<Visit, Unheard> {
            let copied = matches!(site, Site::App(_)).then_some(self.0);
            Ok(Visit {
                expiry: None,
                copied,
            })
        }

        fn at_once(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
            (0..count).for_each(job);
        }
    }

    #[test]
    fn an_old_copy_is_stale_only_if_it_leads_to_no_relay() {
        let mut survey = sound_with(2, 2);
        let key = Identity::generate(&mut rand::rng());
        let mut first = Directory::clone(survey.in_force());
        first.federation = key.public_key();
        first.app_address = Some("https://app.test".into());
        survey.directories = Directories::new(first.sign(&key).unwrap()).unwrap();
        for hosts in [["a", "b"], ["c", "b"], ["c", "d"]] {
            let last = survey.directories.latest();
            let mut next = last.successor(last.activation.next());
            for (relay, host) in next.relays.iter_mut().zip(hosts) {
                relay.web_address = Some(format!("https://{host}.test"));
            }
            assert!(survey.directories.add(next.sign(&key).unwrap()).unwrap());
        }
        assert_eq!(survey.in_force().version, 4);
        let is_stale = |version| {
            let (web, problems) = visit(&survey, &Copied(version));
            assert_eq!(problems.len(), usize::from(web.has_stale_copy));
            web.has_stale_copy
        };
        assert_eq!([1, 2, 3, 4].map(is_stale), [true, true, false, false]);
    }
}
