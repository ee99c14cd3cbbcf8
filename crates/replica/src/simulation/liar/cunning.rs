//! A liar that sees into every replica, and decides which of their words reach each other.
//!
//! While it is at work, replicas believe any term and never pass it over, so it can lead as often as it likes.
//! Then it falls silent, and they must go on by themselves. Beyond the usual seeds, about one in a thousand
//! meets the open bug `swap-stopped-by-a-liar`.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{Certificate, Hash, RelayId, Round, Shard};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::leader::Liar;
use crate::chain::Command;
use crate::lock::{Backing, Stand};
use crate::log::{Entry, Log};
use crate::membership::Change;
use crate::message::{Body, RaftMessage, WitnessRequest};
use crate::planted::{BUG, Bug};
use crate::simulation::checker::Violation;
use crate::simulation::faults::Damage;
use crate::simulation::lost_majority::forked_by;
use crate::simulation::network::{Packet, Word};
use crate::simulation::scenarios::Outcome;
use crate::simulation::world::{ROUND_MS, proposal};
use crate::simulation::{assert_each_passes, seeds};
use crate::tail::Tail;

const MOVES: usize = 24;
const AHEAD_MS: i64 = 3_600_000;

/// A page that some replica has held.
struct Known {
    number: u64,
    version: u32,
    hashes: Vec<Hash>,
    hash: Hash,
    /// It ends in this page.
    log: Log,
    /// By term.
    backings: BTreeMap<u64, Backing>,
}

/// What happens besides lies, cuts, crashes and reboots.
#[derive(Clone, Copy, PartialEq)]
enum Amid {
    Nothing,
    NewVoters,
    LostDisks,
    MendedClocks,
    Revocation,
}

struct Cunning {
    liar: Liar,
    replicas: usize,
    /// By digest.
    known: BTreeMap<[u8; 32], Known>,
}

impl Cunning {
    fn followers(&self) -> Vec<usize> {
        let machines = 1..self.liar.world.machines.len();
        Vec::from_iter(machines.filter(|it| self.liar.world.machines[*it].node.is_some()))
    }

    fn some_followers(&mut self) -> Vec<usize> {
        let (mut some, rng) = (self.followers(), &mut self.liar.world.rng);
        some.shuffle(rng);
        some.truncate(rng.random_range(1..=some.len()));
        some
    }

    fn chance(&mut self, of: f64) -> bool {
        self.liar.world.rng.random_bool(of)
    }

    fn watch_for(&mut self, duration_ms: u64) -> Outcome {
        for _ in 0..duration_ms / 20 {
            self.liar.world.run_for(20)?;
            let machines = (0..).zip(&self.liar.world.machines);
            for (id, node) in machines.filter_map(|(id, it)| Some((id, it.node.as_ref()?))) {
                for page in node.waiting() {
                    let known = (self.known.entry(page.ballot.digest.0)).or_insert_with(|| Known {
                        number: page.number(),
                        version: page.directory.version,
                        hashes: page.committed.hashes.clone(),
                        hash: page.agreement.hash,
                        log: node.unsettled_until(page.index()),
                        backings: BTreeMap::new(),
                    });
                    if let Some(Stand { backing, .. }) = page.ballot.stand_of(RelayId(id)) {
                        let all = known.backings.entry(backing.term).or_insert_with(|| {
                            let own = backing.sign(&self.liar.world.local.relays[0]);
                            let signatures = [(RelayId(0), own)].into();
                            Backing {
                                signatures,
                                ..backing
                            }
                        });
                        all.signatures.extend(backing.signatures);
                    }
                }
            }
        }
        Ok(())
    }

    /// Lets those at the gate through, on the word that it has what they have.
    fn answer_surveys(&mut self) {
        let term = self.liar.report.term;
        self.liar.learn_of_restarts();
        self.liar.report.term = term;
        for index in self.followers() {
            let node = self.liar.world.machines[index].node.as_ref();
            let (mut report, wants_reply) = (node.unwrap().report(), false);
            (report.trust, report.may_have_forgotten) = (self.liar.report.trust, false);
            self.liar.audience = vec![index];
            self.liar.post(Body::Report {
                report,
                wants_reply,
            });
        }
    }

    fn some_command(&mut self, log: &Log) -> Command {
        let world = &mut self.liar.world;
        let latest = world.directories.latest().clone();
        let (version, voters) = (latest.version, latest.replicas(Shard(0)).to_vec());
        match world.rng.random_range(0..10) {
            0 => Command::Nothing,
            1 | 2 if version > 1 => {
                let newest = *voters.iter().max().unwrap();
                let changes = [
                    Change::AddLearner(newest),
                    Change::DropLearner(newest),
                    Change::BeginSwap { version, voters },
                    Change::FinishSwap,
                ];
                Command::Membership(changes.choose(&mut world.rng).unwrap().clone())
            }
            _ => {
                let now = world.clock_of(1).wall_ms / ROUND_MS;
                let round = Round(now + world.rng.random_range(0..4));
                let body = vec![world.rng.random::<u8>(); latest.settings.column_bytes.into()];
                world.checker.proposed(round, body.clone().into());
                let mut page = proposal(&world.directories, round, body.into());
                if world.rng.random_bool(0.2) {
                    page.directory = 1;
                }
                let last = log.proposals_after(0).next_back().map(|it| it.round);
                match last.or(log.base.last_round) {
                    Some(last) if latest.settings.may_go_back(last, round) => Command::GoBack(page),
                    _ => Command::Publish(page),
                }
            }
        }
    }

    /// A log that it has seen, cut anywhere and with other entries after that, or the same in other places.
    fn some_log(&mut self) -> Log {
        let model = self.some_followers()[0];
        let node = self.liar.world.machines[model].node.as_ref();
        let mut log = node.unwrap().unsettled_until(u64::MAX);
        let end = (self.liar.world.rng).random_range(log.base.applied.index..=log.last().index);
        let mut moved = Vec::from_iter(log.after(end).iter().rev().map(|it| it.command.clone()));
        log.replace_after(end, Vec::new());
        for _ in 0..self.liar.world.rng.random_range(1..3) {
            let again = self.chance(0.3).then(|| moved.pop()).flatten();
            let command = again.unwrap_or_else(|| self.some_command(&log));
            let term = self.liar.report.term;
            log.replace_after(log.last().index, vec![Entry { term, command }]);
        }
        log
    }

    fn lead(&mut self) -> Outcome {
        self.liar.learn_of_restarts();
        self.liar.report.term += u64::from(self.chance(0.7));
        let (log, audience) = (self.some_log(), self.some_followers());
        // Those that take entries back must first pass the gate.
        for _ in 0..3 {
            self.answer_surveys();
            let mut previous = log.base.applied;
            for entry in log.after(0) {
                let (entries, commit) = (vec![entry.clone()], previous.index + 1);
                let message = RaftMessage::Append {
                    previous,
                    entries,
                    commit,
                };
                let term = self.liar.report.term;
                self.liar.audience.clone_from(&audience);
                self.liar.post(Body::Raft { term, message });
                previous = entry.at(commit);
            }
            self.watch_for(80)?;
        }
        Ok(())
    }

    /// Its pages are true, and its place in the log is not.
    fn send_snapshot(&mut self) {
        let (mut chain, term) = (self.some_log().base, self.liar.report.term);
        chain.applied.index += [1, 3, 1_000].choose(&mut self.liar.world.rng).unwrap();
        chain.applied.term = term;
        self.liar.audience = self.some_followers();
        let message = RaftMessage::Snapshot(chain);
        self.liar.post(Body::Raft { term, message });
    }

    /// Tells some followers anything that it can prove of each recent page.
    fn whisper(&mut self) -> Outcome {
        let (known, pages) = (
            std::mem::take(&mut self.known),
            self.liar.world.checker.pages(),
        );
        let recent = || known.iter().filter(|it| it.1.number + 1 >= pages);
        for (digest, page) in recent() {
            let Known { number, hash, .. } = *page;
            self.liar.audience = self.some_followers();
            self.liar.back(number, Hash(*digest));
            let mut words = Vec::from_iter(page.backings.values().map(|it| {
                let (backing, is_locked) = (it.clone(), true);
                Body::Back(Stand { backing, is_locked })
            }));
            let sign = |hash| Certificate::sign(&self.liar.world.local.relays[0], hash);
            let signatures = page.hashes.iter().map(sign).collect();
            let best = page.backings.values().max_by_key(|it| it.signatures.len());
            let (log, locks) = (page.log.clone(), Vec::from_iter(best.cloned()));
            words.extend([
                Body::Confirm { number, hash },
                Body::Tail(Tail { log, locks }),
            ]);
            words.extend(
                self.liar
                    .signs
                    .then_some(Body::Signatures { number, signatures }),
            );
            for word in words {
                if self.chance(0.3) {
                    self.liar.audience = self.some_followers();
                    self.liar.post(word);
                }
            }
            let request = WitnessRequest {
                directory: 1,
                number,
                hash,
            };
            for to in self.replicas..self.liar.world.machines.len() {
                let (from, bytes) = (0, request.encode());
                self.liar
                    .world
                    .network
                    .deliver_at(Packet { from, to, bytes }, 0);
            }
        }
        self.known = known;
        self.watch_for(120)
    }

    fn rig_network(&mut self) {
        let (side, all) = (self.some_followers(), self.followers());
        let world = &mut self.liar.world;
        world.network.heal();
        if world.rng.random_bool(0.3) {
            world.network.isolate(&side, all.last().unwrap() + 1);
        }
        for word in [Word::Backing, Word::Lock, Word::Signature] {
            let chance = *[0.0, 0.5, 0.9].choose(&mut world.rng).unwrap();
            let deaf = all.iter().filter(|_| world.rng.random_bool(chance));
            world.network.unheard.extend(deaf.map(|it| (*it, word)));
        }
    }

    fn restart_one(&mut self) {
        let (index, is_reboot) = (self.some_followers()[0], self.chance(0.3));
        match is_reboot {
            true => self.liar.world.cut_power(index),
            false => self.liar.world.kill(index),
        }
        self.liar.world.start(index);
    }

    /// A replica that forgets a word on a page that others still lack counts as a second liar. So this one
    /// has given no such word.
    fn lose_a_disk(&mut self) -> Outcome {
        let (index, all) = (self.some_followers()[0], self.followers());
        let world = &mut self.liar.world;
        let node = |it: &usize| world.machines[*it].node.as_ref().unwrap();
        let me = RelayId(index as u16);
        let is_calm = (node(&index).waiting()).all(|it| it.spoken(me) == (None, false))
            && (all.iter())
                .all(|it| node(it).is_sound() && world.hole(*it, world.checker.pages()).is_none());
        if is_calm {
            let damages = [
                Damage::Wipe,
                Damage::Restore,
                Damage::Rollback,
                Damage::TornLog,
            ];
            let damage = *damages.choose(&mut world.rng).unwrap();
            world.read_archive(index)?;
            world.damage(index, damage);
            world.start(index);
        } else {
            world.back_up(index);
        }
        Ok(())
    }

    fn change_voters(&mut self) {
        let world = &mut self.liar.world;
        let mut listed = Vec::from_iter((0..self.replicas as u16).map(RelayId));
        match world.rng.random_range(0..4) {
            0 if self.replicas == 4 => listed.extend([RelayId(4), RelayId(5)]),
            0 => listed.truncate(4),
            1 => listed[0] = RelayId(self.replicas as u16),
            _ => listed[2] = RelayId(self.replicas as u16),
        }
        world.amend(|it| (it.settings.replicas, it.shards) = (listed.len() as u8, vec![listed]));
        world.start_all();
    }

    fn set_clocks(&mut self, error_ms: i64) {
        let world = &mut self.liar.world;
        world.settled_error_ms = world.settled_error_ms.max(error_ms);
        (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = error_ms);
    }

    fn play(&mut self, amid: Amid) -> Outcome {
        let turn = self.liar.world.rng.random_range(1..MOVES / 2);
        for step in 0..MOVES {
            match amid {
                Amid::NewVoters if step == turn => self.change_voters(),
                Amid::MendedClocks if step == 0 => self.set_clocks(AHEAD_MS),
                Amid::MendedClocks if step == turn => self.set_clocks(0),
                Amid::Revocation if step == 2 * turn => self.liar.world.revoke(),
                Amid::LostDisks if self.chance(0.5) => self.lose_a_disk()?,
                _ => {}
            }
            match self.liar.world.rng.random_range(0..11) {
                0..5 => self.lead()?,
                5..7 => self.rig_network(),
                7..9 => self.restart_one(),
                9 => self.send_snapshot(),
                // The others may elect a leader of their own.
                _ => {
                    self.liar.world.proposing = self.chance(0.7);
                    let wait_ms = self.liar.world.rng.random_range(500..5_000);
                    self.watch_for(wait_ms)?;
                    self.liar.world.proposing = false;
                }
            }
            self.whisper()?;
        }
        Ok(())
    }

    /// Fails if two pages of one number each have this many honest signers.
    fn check(&self, least: impl Fn(usize) -> usize) -> Outcome {
        let (world, mut signed) = (&self.liar.world, BTreeMap::new());
        let mut heard = world.overheard.clone();
        heard.dedup();
        for page in self.known.values() {
            let (directory, head) = (
                world.directories.version(page.version).unwrap(),
                page.hashes[0],
            );
            let mut signers = BTreeSet::new();
            for (_, it) in heard.iter().filter(|it| it.0 == page.number) {
                if !signers.contains(&it.0)
                    && Certificate::verify_one(directory, Shard(0), &head, it).is_ok()
                {
                    signers.insert(it.0);
                }
            }
            if signers.len() >= least(directory.settings.majority())
                && *signed.entry(page.number).or_insert(head) != head
            {
                return Err(Violation::Fork(page.number));
            }
        }
        Ok(())
    }

    fn go_on(&mut self) -> Outcome {
        let world = &mut self.liar.world;
        world.network.heal();
        world.proposing = true;
        let (goal, until_ms) = (world.checker.pages() + 24, world.now_ms + 120_000);
        loop {
            self.watch_for(500)?;
            let world = &self.liar.world;
            let is_well = |it| {
                world
                    .status(it)
                    .is_some_and(|it| it.current && it.next_page.0 >= goal)
            };
            if world.listed().into_iter().all(|it| it == 0 || is_well(it)) {
                return Ok(());
            } else if world.now_ms > until_ms {
                return Err(Violation::Stuck(world.describe()));
            }
        }
    }
}

fn run(replicas: u8, seed: u64, bug: Bug) -> Outcome {
    let amid = [
        Amid::Nothing,
        Amid::NewVoters,
        Amid::LostDisks,
        Amid::MendedClocks,
        Amid::Revocation,
    ][seed as usize % 5];
    let mut cunning = Cunning {
        liar: Liar::among(replicas, seed),
        replicas: replicas.into(),
        known: BTreeMap::new(),
    };
    cunning.liar.signs = cunning.chance(0.5);
    BUG.set(Some(bug));
    let played = planted::with(&[Flaw::KeepsIdleLeader], || cunning.play(amid));
    BUG.set(None);
    let mut outcome = played.and_then(|()| cunning.go_on());
    // Liar or none, a replica that missed a round while the clocks were ahead may take it only when its time has come.
    if amid == Amid::MendedClocks && matches!(outcome, Err(Violation::Stuck(_))) {
        cunning.set_clocks(AHEAD_MS);
        outcome = cunning.go_on();
    }
    // Among five, a page is safe only from a rival that could be certified.
    cunning.check(|majority| if replicas == 5 { majority - 1 } else { 1 })?;
    outcome
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn three_of_four_sign_no_rival_pages_and_go_on() {
    assert_each_passes(seeds(), |seed| run(4, seed, Bug::BelievesAnyTerm));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_of_six_sign_no_rival_pages_and_go_on() {
    assert_each_passes(seeds(), |seed| run(6, seed, Bug::BelievesAnyTerm));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn four_of_five_that_reach_their_witnesses_fork_nothing() {
    assert_each_passes(seeds(), |seed| match run(5, seed, Bug::BelievesAnyTerm) {
        // `forks` has the expected failure.
        Err(Violation::Stuck(_)) => Ok(()),
        outcome => outcome,
    });
}

#[test]
#[should_panic(expected = "open bug: five-fork-beside-witnesses")]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_do_they_in_a_rare_schedule() {
    let outcome = run(5, 880_045, Bug::BelievesAnyTerm);
    forked_by("five-fork-beside-witnesses", outcome);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn replicas_that_skip_a_rule_of_locks_are_caught_signing_rival_pages() {
    for bug in [Bug::DropsLocks, Bug::SignsOnItsOwnLock] {
        let is_caught = |seed: &u64| matches!(run(4, *seed, bug), Err(Violation::Fork(_)));
        println!("{bug:?}: seed {}", (0..1_000).find(is_caught).unwrap());
    }
}
