//! What must be true of every command, whatever came before it. None of this asks the crate.

use std::collections::BTreeSet;

use lantern_federation::Change;
use lantern_protocol::{Directories, Directory, PublicKey, Round};

use crate::cluster::Cluster;

/// A rule that was broken, in words that are the same each time.
pub type Verdict = Result<(), String>;

pub fn require(holds: bool, rule: &str) -> Verdict {
    holds.then_some(()).ok_or(rule.into())
}

pub fn keys(directory: &Directory) -> BTreeSet<PublicKey> {
    let relays = directory.relays.iter().map(|it| it.card.signing);
    relays.chain(devices(directory)).collect()
}

fn devices(directory: &Directory) -> BTreeSet<PublicKey> {
    (directory.organizers.iter().map(|it| it.card.signing)).collect()
}

/// The keys that have been listed in some round up to this one, and are not listed in it.
pub fn shut_out(directories: &Directories, round: Round) -> BTreeSet<PublicKey> {
    let rounds = directories.iter().map(|it| it.activation);
    let ever = (rounds.filter(|it| *it <= round)).flat_map(|it| keys(directories.at(it)));
    &BTreeSet::from_iter(ever) - &keys(directories.at(round))
}

/// The keys that a version was said to take off the list, when it was signed.
fn said_to_remove(directories: &Directories, version: u32) -> BTreeSet<PublicKey> {
    let signed = directories.version(version).unwrap();
    let mut earlier = directories.iter().take(version as usize - 1).rev();
    let displaced = earlier.find(|it| it.activation <= signed.activation);
    &keys(displaced.unwrap()) - &keys(signed)
}

/// Judges the versions that one command has signed, with no question asked about them.
pub fn signed(
    change: &Change,
    first: &Directory,
    now: Round,
    before: &Directories,
    after: &Directories,
) -> Verdict {
    let may_return = match change {
        Change::Withdraw(version) => said_to_remove(before, *version),
        // Relays that were only going to leave have done no wrong.
        Change::Recover(_) => &keys(before.at(now)) - &devices(before.at(now)),
        _ => BTreeSet::new(),
    };
    let rule = match change {
        Change::Recover(recovery) if recovery.back_to.is_some() => "--back-to lists a key again",
        Change::Recover(_) => "recover drops a revocation",
        Change::Withdraw(_) => "withdraw takes back another change's revocation",
        _ => "a change lists a key again",
    };
    let moments = after.iter().map(|it| it.activation.max(first.activation));
    for round in moments {
        let back = &shut_out(before, round) & &keys(after.at(round));
        require(back.is_subset(&may_return), rule)?;
        let directory = after.at(round);
        let most = 24 * directory.settings.pace;
        let mut lanes = directory.organizers.iter().map(|it| it.lanes);
        // At the light pace lanes only wait for a return to the whole one.
        let fit = directory.layout.is_some() || lanes.all(|lanes| lanes <= most);
        require(
            fit,
            "an organizer has more lanes than her pages have columns",
        )?;
    }
    let (was, is) = (before.at(Round(u64::MAX)), after.at(Round(u64::MAX)));
    let stays_closed = is.oldest_named >= before.at(now).oldest_named;
    require(
        stays_closed,
        "relays that have left can certify pages again",
    )?;
    let lost = &devices(was) - &devices(is);
    match change {
        Change::Revoke(id) => {
            let key = before
                .at(first.activation)
                .organizer(*id)
                .unwrap()
                .card
                .signing;
            let is_out =
                !keys(after.at(first.activation)).contains(&key) && !keys(is).contains(&key);
            require(is_out, "a revocation does not hold")?;
            require(lost.iter().all(|it| *it == key), "a change drops a plan")
        }
        Change::ReplaceOrganizer(id, request) => {
            let later = after.iter().map(|it| it.activation.max(first.activation));
            let mut cards = later.map(|it| after.at(it).organizer(*id).map(|it| it.card));
            let holds = cards.all(|it| it == Some(request.card));
            require(holds, "a change of device does not hold")
        }
        Change::Withdraw(_) | Change::Recover(_) => Ok(()),
        Change::Set(_) => require(lost.is_empty(), "a change drops a plan"),
        _ => require(
            lost.is_empty() && was.settings.retention_rounds == is.settings.retention_rounds,
            "a change drops a plan",
        ),
    }
}

/// A change takes effect when she asked for it by the true time, whatever her clock says.
pub fn timed(
    change: &Change,
    asked_ms: u64,
    offline: bool,
    before: &Directories,
    first: &Directory,
) -> Verdict {
    let asked = first.settings.round_at(asked_ms);
    // Two moves never share a round, and offline a revocation may follow a plan that she takes for past.
    let plans = before.iter().filter(|it| it.activation > asked).count() as u64;
    let is_late = first.activation.0 > asked.0 + 1 + plans && !(offline && plans > 0);
    let may_be_early = matches!(change, Change::Withdraw(_) | Change::Recover(_)) || offline;
    require(
        !is_late && (may_be_early || first.activation > asked),
        "her clock, or her wait at a question, times a change",
    )
}

/// A device is shut out no later than she asked. It is sooner only if she agreed to that, or if she left
/// herself no more than ten seconds and something was amiss.
pub fn shuts_out_in_time(asked_ms: u64, may_be_early: bool, first: &Directory) -> Verdict {
    let due = first.settings.round_at(asked_ms).next();
    require(first.activation <= due, "a device is shut out late")?;
    require(
        may_be_early || first.activation == due,
        "a revocation loses its delay unasked",
    )
}

/// Judges a publication by what follows from it, if no relay starts or stops.
pub fn published(before: &Cluster, after: &Cluster) -> Verdict {
    let (mut without, mut with) = (before.clone(), after.clone());
    require(after.is_readable(), "a certified page is void or closed")?;
    let new = after.published.iter().skip(before.published.iter().len());
    let repaired = Vec::from_iter(new.flat_map(|it| &it.repairs).map(|it| it.shard));
    let rounds = after.published.iter().map(|it| it.activation);
    for round in BTreeSet::from_iter(rounds.map(|it| it.max(after.round().next()))) {
        let then_ms = after.in_force().settings.round_start_ms(round);
        let seconds = then_ms.saturating_sub(with.now_ms).div_ceil(1000);
        without.wait(seconds);
        with.wait(seconds);
        require(with.is_readable(), "a certified page is void or closed")?;
        let back = &shut_out(&before.published, before.round()) & &keys(with.in_force());
        require(back.is_empty(), "publish lists a key again")?;
        for shard in with.in_force().settings.all_shards() {
            let is_spoilt = before.has_majority(shard)
                && without.has_majority(shard)
                && !with.has_majority(shard);
            match repaired.contains(&shard) {
                true => require(!is_spoilt, "a repair takes a shard's majority")?,
                false => require(!is_spoilt, "a change takes a shard's majority")?,
            }
            let stops =
                before.makes_pages(shard) && without.makes_pages(shard) && !with.makes_pages(shard);
            require(!stops, "a change stops a shard")?;
        }
    }
    Ok(())
}

pub fn status(cluster: &Cluster, folder: &Directories, exit_code: u8) -> Verdict {
    let directory = cluster.in_force();
    let is_going = (directory.settings.all_shards()).all(|shard| cluster.makes_pages(shard));
    let all_can_send = devices(directory).iter().all(|key| cluster.can_send(key));
    let all_up = directory.relays.iter().all(|it| cluster.is_up(it.id));
    let is_level = folder.latest().id() == cluster.published.latest().id();
    let is_clean = exit_code == 0;
    require(
        !is_clean || (is_going && all_up && is_level),
        "status exits 0 with a fault",
    )?;
    require(
        !is_clean || all_can_send,
        "status exits 0 while an organizer can send nothing",
    )
}
