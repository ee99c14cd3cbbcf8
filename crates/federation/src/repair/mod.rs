//! Bringing a forked or stalled shard back to one log.

mod evidence;

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{
    Bucket, Directories, Directory, Hash, PageNumber, RelayEntry, RelayId, Repair, Round, Shard,
};

pub use self::evidence::Finding;
use self::evidence::{Account, Served};
use crate::doubt::Doubt;
use crate::error::Error;
use crate::health;
use crate::network::{Connection, Network};
use crate::outline::Outline;
use crate::survey::Survey;

/// One shard's repair, and the evidence for it.
#[derive(Clone, Debug)]
pub struct Mending {
    pub repair: Repair,
    pub finding: Finding,
    silent: Vec<RelayId>,
}

/// One shard's replicas, as far as they answer.
struct Replicas<'a> {
    directories: &'a Directories,
    shard: Shard,
    clients: BTreeMap<RelayId, Box<dyn Connection + 'a>>,
    fetched: BTreeMap<(RelayId, u64), Option<Served>>,
}

/// The repairs that `named` needs, or without it, those of every shard whose replicas differ.
pub fn examine(
    survey: &Survey,
    network: &dyn Network,
    named: Option<Shard>,
) -> Result<Vec<Mending>, Error> {
    let settings = &survey.in_force().settings;
    if named.is_some_and(|shard| shard.0 >= settings.shards) {
        return Err(Error::NoSuchShard);
    }
    let shards = (settings.all_shards()).filter(|shard| named.is_none_or(|it| it == *shard));
    let mendings = shards.map(|shard| examine_shard(survey, network, shard, named.is_some()));
    mendings.filter_map(Result::transpose).collect()
}

/// The first round that follows every page that stands.
pub(crate) fn earliest(mendings: &[Mending]) -> Round {
    let rounds = mendings.iter().filter_map(|it| it.repair.last_round);
    rounds.max().map_or(Round(0), Round::next)
}

pub(crate) fn mend(next: &mut Directory, mendings: &[Mending], outline: &mut Outline) {
    for Mending {
        repair,
        finding,
        silent,
    } in mendings
    {
        if silent.len() > 1 {
            outline.doubts.push(Doubt::SilentReplicas(silent.clone()));
        }
        unseat(next, repair.shard, &finding.liars, outline.survey);
        next.repairs.push(repair.clone());
    }
    outline.doubts.push(Doubt::RepairIsFinal);
}

fn examine_shard(
    survey: &Survey,
    network: &dyn Network,
    shard: Shard,
    is_named: bool,
) -> Result<Option<Mending>, Error> {
    let directory = survey.in_force();
    let (listed, answers) = (directory.replicas(shard), survey.answers.keys().copied());
    let saw_a_fork = |it: &RelayId| {
        survey
            .answer(*it)
            .is_some_and(|it| it.report.forked.contains(&shard))
    };
    let followers = Vec::from_iter(answers.filter(|it| saw_a_fork(it) && !listed.contains(it)));
    let (mut replicas, accounts) = Replicas::ask(survey, network, shard, &followers);
    let finding = evidence::examine(&accounts, |relay, number| replicas.fetch(relay, number));
    let is_disputed = accounts.iter().any(|account| account.dispute.is_some());
    let differ = finding.fork.is_some() || is_disputed;
    let stopped = health::shard_health(survey, shard).stopped;
    if !(differ || is_named && (stopped.is_some() || !followers.is_empty())) {
        return Ok(None);
    }
    let mut silent = listed.to_vec();
    silent.retain(|relay| accounts.iter().all(|it| it.relay != *relay));
    if listed.len() - silent.len() < directory.settings.majority() {
        return Err(Error::NoMajority(shard, silent));
    }
    let sound = accounts
        .iter()
        .filter(|it| is_sound(survey, it.relay, shard));
    if !differ && !silent.is_empty() && sound.count() < directory.settings.majority() {
        return Err(Error::AwaitsRelays(shard, silent));
    } else if !differ && health::spare_helpers(survey) < 0 {
        return Err(Error::NoCommittee(shard));
    }
    let mut repair = Repair {
        shard,
        page: PageNumber(finding.first_void),
        last_round: None,
        heads: vec![Hash::default(); directory.settings.buckets_of(shard).len()],
    };
    if let Some(last) = finding.first_void.checked_sub(1) {
        let served = accounts
            .iter()
            .find_map(|it| replicas.fetch(it.relay, last));
        let served = served.ok_or(Error::PageUnserved(shard, last))?;
        repair.last_round = Some(served.round);
        repair.heads = served.pages.iter().map(|(head, _)| *head).collect();
    }
    Ok(Some(Mending {
        repair,
        finding,
        silent,
    }))
}

fn is_sound(survey: &Survey, relay: RelayId, shard: Shard) -> bool {
    (survey.replica(relay, shard)).is_some_and(|it| it.is_sound())
}

/// Retires the liars, while two relays stay. The first one's place in the shard goes to the least
/// busy relay that may have it, since a version may replace only one replica. The newcomer has no log,
/// so that waits for a rebalance unless a majority can go on without either.
fn unseat(next: &mut Directory, shard: Shard, liars: &BTreeSet<RelayId>, survey: &Survey) {
    let stays = |relay: &&RelayEntry| !relay.retiring && !liars.contains(&relay.id);
    if next.relays.iter().filter(stays).count() >= 2 {
        (next.relays.iter_mut()).for_each(|relay| relay.retiring |= liars.contains(&relay.id));
    }
    let honest = next.replicas(shard).iter().filter(|it| !liars.contains(it));
    if honest.filter(|it| is_sound(survey, **it, shard)).count() < next.settings.majority() {
        return;
    }
    let may_hold =
        |id: &RelayId| (next.replicas(shard).iter()).all(|other| next.are_independent(*id, *other));
    let staying = next.working_relays().filter(stays).map(|relay| relay.id);
    let staying = staying.filter(|relay| survey.answer(*relay).is_some());
    let successor = staying
        .filter(may_hold)
        .min_by_key(|id| next.shards_held_by(*id).count());
    let mut places = next.shards[usize::from(shard.0)].iter_mut();
    if let Some((place, successor)) = places.find(|id| liars.contains(id)).zip(successor) {
        *place = successor;
    }
}

impl<'a> Replicas<'a> {
    fn ask(
        survey: &'a Survey,
        network: &'a dyn Network,
        shard: Shard,
        followers: &[RelayId],
    ) -> (Self, Vec<Account>) {
        let (directory, mut clients) = (survey.in_force(), BTreeMap::new());
        let account = |&relay: &RelayId| {
            // One that has yet to hear of the last repair still tells of the log before it.
            let repairs = survey.directories.repairs(shard).next_back();
            survey
                .answer(relay)
                .filter(|it| repairs.is_none_or(|(by, _)| it.newest.0 >= by.version))?;
            let dispute = match followers.contains(&relay) {
                true => None,
                false => survey.replica(relay, shard)?.dispute,
            };
            let mut client = network.dial(directory.relay(relay)?);
            let held = client.held(directory.settings.buckets_of(shard).next()?);
            clients.insert(relay, client);
            let held = held.unwrap_or(0..0);
            Some(Account {
                relay,
                held,
                dispute,
            })
        };
        let accounts = directory
            .replicas(shard)
            .iter()
            .chain(followers)
            .filter_map(account)
            .collect();
        let (directories, fetched) = (&survey.directories, BTreeMap::new());
        (
            Self {
                directories,
                shard,
                clients,
                fetched,
            },
            accounts,
        )
    }

    fn fetch(&mut self, relay: RelayId, number: u64) -> Option<Served> {
        let (directories, shard) = (self.directories, self.shard);
        let client = self.clients.get_mut(&relay)?;
        let page = |bucket: Bucket| {
            let page = client.page(bucket, PageNumber(number))?;
            let header = page.page.header;
            let head = page
                .verify(directories.named(header.directory, header.round).ok()?)
                .ok()?;
            let stands = (header.bucket, header.number.0) == (bucket, number)
                && !directories.is_void(shard, header.number, header.directory);
            let signers = page.certificate.0.iter().map(|(signer, _)| *signer);
            stands.then(|| (header.round, (head, signers.collect())))
        };
        let fetch = || {
            let buckets = directories.latest().settings.buckets_of(shard);
            let (rounds, pages): (Vec<_>, _) = buckets.map(page).collect::<Option<_>>()?;
            Some(Served {
                round: *rounds.first()?,
                pages,
            })
        };
        self.fetched
            .entry((relay, number))
            .or_insert_with(fetch)
            .clone()
    }
}
