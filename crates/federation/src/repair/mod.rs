//! Bringing a forked or stalled shard back to one log.

mod evidence;
mod sources;

use std::collections::BTreeSet;

use lantern_protocol::{
    Card, Directories, Directory, Hash, PageNumber, PublicKey, RelayEntry, RelayId, Repair, Round,
    Shard,
};

pub use self::evidence::Finding;
use self::evidence::{Account, Served};
use self::sources::Sources;
use crate::change::ORDINARY_DELAY_S;
use crate::doubt::Doubt;
use crate::error::Error;
use crate::health;
use crate::network::Network;
use crate::outline::Outline;
use crate::survey::Survey;
use crate::timeline::Timeline;

/// What the administrator asks to have repaired.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Scope {
    /// The shard to repair even if it only makes no pages [default: every shard whose replicas differ,
    /// whose pages are from the future, or whose majority is gone or has lost its disks].
    pub shard: Option<Shard>,
    /// Relays that are gone for good, or lie. Pages that only they hold become void.
    #[arg(long, value_name = "ID", num_args = 1..)]
    pub without: Vec<RelayId>,
}

/// One shard's repair, and the evidence for it.
#[derive(Clone, Debug)]
pub struct Mending {
    pub repair: Repair,
    pub finding: Finding,
    /// The pages that become void do so because the replicas' disks have lost them.
    pub is_lost: bool,
    /// Most replicas' disks are lost, so there may have been more pages than any relay can show.
    pub may_void_more: bool,
    /// Its last pages were made while the relays' clocks were ahead. They stand.
    pub is_ahead: bool,
    silent: Vec<RelayId>,
    /// The version that the last page names.
    named: u32,
    /// That page's round, if it is from the future.
    false_round: Option<Round>,
}

/// The repairs that the scope's shard needs, or without one, those of every shard whose replicas differ.
pub fn examine(
    survey: &Survey,
    network: &dyn Network,
    scope: &Scope,
) -> Result<Vec<Mending>, Error> {
    let settings = &survey.in_force().settings;
    if scope.shard.is_some_and(|shard| shard.0 >= settings.shards) {
        return Err(Error::NoSuchShard);
    }
    let shards = (settings.all_shards()).filter(|shard| scope.shard.is_none_or(|it| it == *shard));
    let mendings = shards.map(|shard| examine_shard(survey, network, shard, scope));
    mendings.filter_map(Result::transpose).collect()
}

/// Refuses to publish a repair that was to void nothing, unless the log still ends where it did.
pub(crate) fn check_unpublished(survey: &Survey, network: &dyn Network) -> Result<(), Error> {
    let Some(published) = survey.published() else {
        return Ok(());
    };
    let (old, new) = (survey.directories.iter(), survey.directories.iter());
    let old = old.take(published as usize).cloned().map(Ok);
    for by in new.skip(published as usize) {
        for repair in by
            .repairs
            .iter()
            .filter(|it| !by.voids_pages.contains(&it.shard))
        {
            let before = Survey::take(Directories::from_versions(old.clone())?, network);
            let scope = Scope {
                shard: Some(repair.shard),
                without: Vec::new(),
            };
            let found = examine(&before, network, &scope).unwrap_or_default();
            if !found.iter().any(|it| it.repair == *repair) {
                return Err(Error::StaleRepair(by.version));
            }
        }
    }
    Ok(())
}

/// The first round that follows every page that stands.
pub(crate) fn earliest(mendings: &[Mending]) -> Round {
    let rounds = mendings.iter().filter_map(|it| it.repair.last_round);
    rounds.max().map_or(Round(0), Round::next)
}

pub(crate) fn mend(next: &mut Directory, mendings: &[Mending], outline: &mut Outline) {
    for mending in mendings {
        let Mending { repair, silent, .. } = mending;
        if mending.finding.first_void < mending.finding.end {
            next.voids_pages.push(repair.shard);
            (outline.doubts).push(Doubt::VoidsPages(repair.shard, repair.page));
            if silent.len() > 1 {
                outline.doubts.push(Doubt::SilentReplicas(silent.clone()));
            }
        }
        keep_revocations(next, outline.directories(), mending);
        unseat(next, repair.shard, &mending.finding.liars, outline.survey);
        next.repairs.push(repair.clone());
    }
    outline.doubts.push(Doubt::RepairIsFinal);
}

/// A device that was shut out under false clocks stays so, although by true ones that version's time has not
/// come. The last page names it, or it follows such a version at once, or it was about to take effect.
fn keep_revocations(next: &mut Directory, directories: &Directories, mending: &Mending) {
    let Some(named) = directories.version(mending.named) else {
        return;
    };
    let mut due = named.activation;
    if due > next.activation {
        let shut_out = Timeline::up_to(directories, named.version).shut_out(due);
        keep_out(next, &shut_out, directories.at(due));
    }
    let imminent = mending.false_round.map(|round| {
        let until_ms = named.settings.round_start_ms(round) + u64::from(ORDINARY_DELAY_S) * 1000;
        round..=named.settings.round_at(until_ms)
    });
    let all = Timeline::of(directories);
    for version in all.effective() {
        let round = version.activation;
        if round == due.next() || imminent.as_ref().is_some_and(|it| it.contains(&round)) {
            due = round;
            if round > next.activation {
                let shut_out = &all.shut_out(round) - &all.shut_out(Round(round.0 - 1));
                keep_out(next, &shut_out, version);
            }
        }
    }
}

/// A device's successor in version `by` keeps its place.
fn keep_out(next: &mut Directory, shut_out: &BTreeSet<PublicKey>, by: &Directory) {
    let listed = next.clone();
    next.organizers.retain_mut(|entry| {
        if !shut_out.contains(&entry.card.signing) {
            return true;
        }
        let successor = by.organizer(entry.id);
        let is_new = |it: &Card| listed.organizer_with_key(&it.signing).is_none();
        let card = successor.map(|it| it.card).filter(is_new);
        card.inspect(|it| entry.card = *it).is_some()
    });
}

fn examine_shard(
    survey: &Survey,
    network: &dyn Network,
    shard: Shard,
    scope: &Scope,
) -> Result<Option<Mending>, Error> {
    let directory = survey.in_force();
    let (mut sources, accounts) = Sources::ask(survey, network, shard, &scope.without)?;
    let mut finding = evidence::examine(&accounts, |relay, number| sources.fetch(relay, number))?;
    // Relays whose clocks are behind must not take the shard back, so hers has to agree.
    let now = directory
        .settings
        .round_at(survey.now_ms().max(network.now_ms()));
    let ahead = match health::is_ahead(survey, shard, now) {
        true => {
            evidence::first_after(now, &accounts, |relay, number| sources.fetch(relay, number))?
        }
        false => None,
    };
    let ahead = ahead.map(|(_, last_true)| last_true);
    let forgotten = Vec::from_iter(sources.replicas.values().filter_map(|it| it.forgotten));
    let fetch = |relay, number| sources.fetch(relay, number);
    let replaced = evidence::first_replaced(&forgotten, &accounts, fetch)?;
    finding.first_void = replaced.into_iter().fold(finding.first_void, u64::min);
    let differ = finding.fork.or(replaced).is_some()
        || ahead.is_some()
        || accounts.iter().any(|it| it.dispute.is_some());
    let is_stopped = health::shard_health(survey, shard).stopped.is_some();
    let awaits_repair = sources.replicas.values().any(|it| it.awaits_repair);
    let is_due = scope.shard.is_some() || awaits_repair || survey.is_stranded(shard);
    if !(differ || is_stopped && is_due) {
        // Each shard misses a dead relay in its own time. One that is passed over would stay stopped.
        if !scope.without.is_empty() && survey.needing_the_gone(shard).is_some() {
            return Err(Error::NotYetStopped(shard));
        }
        let mut alarmed = accounts.iter().map(|it| it.relay);
        return match alarmed.find(|it| !sources.replicas.contains_key(it)) {
            Some(follower) => Err(Error::ForkUnshown(shard, follower)),
            None => Ok(None),
        };
    }
    let listed = directory.replicas(shard);
    let is_up = |it: &RelayId| match scope.without.contains(it) {
        true => survey.replica(*it, shard).is_some(),
        false => sources.replicas.contains_key(it),
    };
    let silent = Vec::from_iter(listed.iter().copied().filter(|it| !is_up(it)));
    if listed.len() - silent.len() < directory.settings.majority() {
        return Err(Error::NoMajority(shard, silent));
    }
    let sound = listed
        .iter()
        .filter(|it| is_up(it) && is_sound(survey, **it, shard));
    if !differ && !silent.is_empty() && sound.count() < directory.settings.majority() {
        return Err(match health::awaited_successor(survey, shard) {
            Some(successor) => Error::AwaitsSuccessor(shard, successor),
            None => Error::AwaitsRelays(shard, silent),
        });
    }

    // A lone replica that has restarted must hear from another relay, with a repair or without.
    let others = directory.working_relays().map(|it| it.id);
    let others = Vec::from_iter(others.filter(|it| !listed.contains(it)));
    let is_unheard = !others.is_empty() && others.iter().all(|it| survey.is_silent(*it));
    if listed.len() == 1 && !is_sound(survey, listed[0], shard) && is_unheard {
        return Err(Error::AwaitsRelays(shard, others));
    }

    let is_forked = finding.fork.is_some() || finding.first_void < finding.end;
    let holds = |it: &&Account| it.held.end >= finding.first_void && !it.held.is_empty();
    let holders = Vec::from_iter(accounts.iter().filter(holds).map(|it| it.relay));
    let last = match (finding.first_void.checked_sub(1), holders.first()) {
        (Some(last), Some(first)) => {
            let holder = holders.iter().find(|it| listed.contains(it));
            Some(sources.fetch(*holder.ok_or(Error::NotCopied(shard, *first))?, last)?)
        }
        _ => None,
    };
    if !is_forked {
        let excused = scope
            .without
            .iter()
            .chain(&finding.liars)
            .copied()
            .collect();
        let unheard = may_hold_more(survey, shard, &sources, last.as_ref(), &excused);
        if !unheard.is_empty() {
            return Err(Error::EndUnproven(shard, unheard));
        }
        finding.end = finding.end.max(published_end(&mut sources, listed));
        let has_lost = listed.iter().any(|it| !is_sound(survey, *it, shard));
        if finding.end > finding.first_void && !has_lost {
            return Err(Error::GoesOn(shard));
        }
    }
    let no_heads = vec![Hash::default(); directory.settings.buckets_of(shard).len()];
    // The log goes on after the last page, and the time after the last that was true.
    let true_round = |it: &Served| ahead.into_iter().fold(it.round, Round::min);
    let named = last.as_ref().map_or(0, |it| it.directory);
    let false_round = ahead.and(last.as_ref()).map(|it| it.round);
    let repair = Repair {
        shard,
        page: PageNumber(finding.first_void),
        last_round: last.as_ref().map(true_round),
        heads: last.map_or(no_heads, |it| it.pages.iter().map(|it| it.0).collect()),
    };
    Ok(Some(Mending {
        is_ahead: ahead.is_some(),
        may_void_more: awaits_repair,
        is_lost: finding.first_void < finding.end && !is_forked || replaced.is_some(),
        repair,
        finding,
        silent,
        named,
        false_round,
    }))
}

/// One past the newest page that a follower shows, or that a lone replica knows itself to have lost.
fn published_end(sources: &mut Sources, listed: &[RelayId]) -> u64 {
    let lone = sources
        .replicas
        .get(&listed[0])
        .filter(|_| listed.len() == 1);
    let known = lone.filter(|it| it.lost_pages > 0);
    let known = known.map_or(0, |it| it.next_page.saturating_add(it.lost_pages));
    known.max(sources.followed_end())
}

/// The unheard relays that could have a certified page after `last`. A majority of some version's
/// replicas would have committed that page, so enough sound ones that have not rule it out.
fn may_hold_more(
    survey: &Survey,
    shard: Shard,
    sources: &Sources,
    last: Option<&Served>,
    excused: &BTreeSet<RelayId>,
) -> Vec<RelayId> {
    let repairs = survey.directories.repairs(shard).map(|(by, _)| by.version);
    let first = repairs.chain(last.map(|it| it.directory)).max();
    let rules_out = |relay: &&RelayId| {
        let replica = sources.replicas.get(relay);
        replica.is_some_and(|it| it.is_sound() && it.last_round <= last.map(|it| it.round))
    };
    let versions = (survey.directories.iter()).filter(|it| {
        Some(it.version) >= first
            && it.activation <= survey.round().max(survey.in_force().activation)
    });
    let signers = Vec::from_iter(versions.map(|it| it.replicas(shard)));
    if (signers.iter()).all(|it| it.iter().filter(rules_out).count() > it.len() / 2) {
        return Vec::new();
    }
    let holders = BTreeSet::from_iter(signers.concat());
    Vec::from_iter(&(&holders - &sources.heard) - excused)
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
