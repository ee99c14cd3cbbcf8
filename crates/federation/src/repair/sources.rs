//! Asking everyone who may hold a shard's pages. A question that fails is never an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lantern_protocol::{Bucket, PageNumber, RelayEntry, RelayId, Shard};

use super::evidence::{Account, Served};
use crate::error::Error;
use crate::network::{self, Connection, Network, ReplicaReport, Unheard};
use crate::survey::Survey;

/// The relays that have said what they hold of one shard.
pub struct Sources<'a> {
    survey: &'a Survey,
    shard: Shard,
    /// Those who keep a log, as they are now.
    pub replicas: BTreeMap<RelayId, ReplicaReport>,
    /// Every relay that has answered, with a log or without.
    pub heard: BTreeSet<RelayId>,
    clients: BTreeMap<RelayId, Box<dyn Connection + 'a>>,
    fetched: BTreeMap<(RelayId, u64), Served>,
}

impl<'a> Sources<'a> {
    /// Returns the accounts of the replicas, past and present, and of followers that saw a fork.
    pub fn ask(
        survey: &'a Survey,
        network: &'a dyn Network,
        shard: Shard,
        without: &[RelayId],
    ) -> Result<(Self, Vec<Account>), Error> {
        let mut sources = Self {
            survey,
            shard,
            replicas: BTreeMap::new(),
            heard: BTreeSet::new(),
            clients: BTreeMap::new(),
            fetched: BTreeMap::new(),
        };
        // One that has yet to hear of the last repair still tells of the log before it.
        let repairs = survey.directories.repairs(shard).next_back();
        let repaired_by = repairs.map_or(0, |(by, _)| by.version);
        let mut relays = sources.departed();
        relays.extend(
            survey
                .relays()
                .into_iter()
                .filter(|it| survey.answer(it.id).is_some()),
        );
        relays.retain(|it| !without.contains(&it.id));
        let reports = network::each(network, &relays, |relay| {
            Ok::<_, Unheard>((relay.report()?, relay.directory(None)?.version))
        });
        let mut failures = BTreeMap::new();
        let mut accounts = Vec::new();
        for (relay, report) in relays.iter().zip(reports) {
            let id = relay.id;
            match report {
                Ok((report, version)) if version >= repaired_by && sources.heard.insert(id) => {
                    sources.clients.insert(id, network.dial(relay));
                    let replica = report.shards.into_iter().find(|it| it.shard == shard);
                    if replica.is_some() || report.forked.contains(&shard) {
                        let held = match &replica {
                            Some(it) if it.next_page == 0 => 0..0,
                            // A new replica also serves the pages that it followed, which a repair would not keep.
                            Some(it) if !it.keeps_up() => {
                                let served = sources.held(id)?;
                                served.start..served.end.min(it.next_page)
                            }
                            _ => sources.held(id)?,
                        };
                        let dispute = replica.as_ref().and_then(|it| it.dispute);
                        accounts.push(Account {
                            relay: id,
                            held,
                            dispute,
                        });
                    }
                    sources.replicas.extend(replica.map(|it| (id, it)));
                }
                Ok(_) => {}
                Err(why) => drop(failures.insert(id, why)),
            }
        }
        // A relay that is about to move has been tried at both addresses.
        let has_fallen_silent = |(id, _): &(RelayId, _)| {
            !sources.heard.contains(id)
                && survey.answer(*id).is_some_and(|it| {
                    it.report.forked.contains(&shard) || survey.replica(*id, shard).is_some()
                })
        };
        match failures.into_iter().find(has_fallen_silent) {
            Some((id, why)) => Err(Error::Unanswered(shard, id, why)),
            None => Ok((sources, accounts)),
        }
    }

    /// One past the newest page that any mere follower can show, or a replica that may have been one.
    pub fn followed_end(&mut self) -> u64 {
        let mut followers = self.heard.clone();
        followers.retain(|it| self.replicas.get(it).is_none_or(|it| !it.keeps_up()));
        let shown = |relay| {
            let newest = self.held(relay).ok()?.next_back()?;
            self.fetch(relay, newest).ok().map(|_| newest + 1)
        };
        followers.into_iter().filter_map(shown).max().unwrap_or(0)
    }

    pub fn fetch(&mut self, relay: RelayId, number: u64) -> Result<Served, Error> {
        if let Some(served) = self.fetched.get(&(relay, number)) {
            return Ok(served.clone());
        }
        let (directories, shard) = (&self.survey.directories, self.shard);
        let client = self.clients.get_mut(&relay).expect("it has answered");
        let page = |bucket: Bucket| {
            let page = client.page(bucket, PageNumber(number))?;
            let header = page.page.header;
            let named = directories
                .named_in(self.shard, header.directory, header.round)
                .ok()?;
            let head = page.verify(named).ok()?;
            let stands = (header.bucket, header.number.0) == (bucket, number)
                && !directories.is_void(shard, header.number, header.directory);
            let signers = page.certificate.0.iter().map(|(signer, _)| *signer);
            stands.then(|| (header, (head, signers.collect())))
        };
        let buckets = directories.latest().settings.buckets_of(shard);
        let Some((headers, pages)) = buckets.map(page).collect::<Option<(Vec<_>, _)>>() else {
            let why = Unheard(format!("it does not give page {number}"));
            return Err(Error::Unanswered(shard, relay, why));
        };
        let served = Served {
            round: headers[0].round,
            directory: headers[0].directory,
            pages,
        };
        self.fetched.insert((relay, number), served.clone());
        Ok(served)
    }

    fn held(&mut self, relay: RelayId) -> Result<Range<u64>, Error> {
        let settings = &self.survey.in_force().settings;
        let bucket = settings
            .buckets_of(self.shard)
            .next()
            .expect("shards have buckets");
        let client = self.clients.get_mut(&relay).expect("it has answered");
        (client.held(bucket)).map_err(|why| Error::Unanswered(self.shard, relay, why))
    }

    /// Replicas that the directory no longer lists, of versions that are not closed.
    fn departed(&self) -> Vec<RelayEntry> {
        let survey = self.survey;
        let open = survey.in_force().oldest_named.unwrap_or(1)..survey.in_force().version;
        let versions = open.filter_map(|version| survey.directories.version(version));
        let replicas = versions.flat_map(|it| {
            let ids = it.replicas(self.shard).iter();
            ids.filter_map(|id| Some((*id, it.relay(*id)?.clone())))
        });
        let mut departed = BTreeMap::from_iter(replicas);
        departed.retain(|id, _| !survey.answers.contains_key(id));
        departed.into_values().collect()
    }
}
