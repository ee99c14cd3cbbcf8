//! A real agent against doctored relays, which try each trick that an altered relay could play.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result};
use lantern_judge::record::{Node, Record, Tampering};
use lantern_local_federation::founding::Local;
use lantern_protocol::{
    Certificate, CertifiedReceipt, Columns, Hash, Offers, OrganizerId, OwnOffer, PageNumber,
    Receipt, RelayId, Round, Shard,
};
use lantern_round::{Invite, Task, ToAgent};

use super::interceptor::{Arrival, Interceptor};
use crate::check::Options;
use crate::check::testbed::{Action, AgentClient, MARKER, Shape, TIMEOUT, Testbed};
use crate::shim::{Control, Loss};
use crate::time::{now_ms, sleep_until_ms, wait_for};

const ROUND_MS: u64 = 1_000;
const AGENT: Node = Node::Agent(0);

/// A round in which a leader gives the agent so many columns.
#[derive(Clone, Copy)]
struct Turn {
    leader: RelayId,
    round: Round,
    directory: u32,
    lanes: u16,
}

/// Makes of an honest turn those that she is invited to.
type Trick = fn(&Impostors, Turn) -> Vec<Turn>;

/// A name, the most offers that it may get, and the trick.
const TRICKS: [(&str, usize, Trick); 5] = [
    ("relays that are no replicas", 0, |all, turn| {
        let replicas = all.federation.directory.replicas(all.shard);
        let others = all.relays().filter(|relay| !replicas.contains(relay));
        others.map(|leader| Turn { leader, ..turn }).collect()
    }),
    ("another directory", 0, |_, turn| {
        vec![Turn {
            directory: 2,
            ..turn
        }]
    }),
    ("a turn with no lanes", 0, |_, turn| {
        vec![Turn { lanes: 0, ..turn }]
    }),
    ("repeated invites", 1, |_, turn| vec![turn, turn]),
    ("two leaders in one round", 1, |all, turn| {
        let leader = all.federation.directory.replicas(all.shard)[1];
        vec![turn, Turn { leader, ..turn }]
    }),
];

struct Impostors {
    federation: Local,
    shard: Shard,
    interceptor: Interceptor,
    /// The number of the next page, and the round of the last.
    log: (u64, Round),
    tricks: Vec<Tampering>,
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let shape = Shape {
        relays: 10,
        round_ms: ROUND_MS as u32,
        peak: 25_000,
        organizers: 1,
        members: 1,
        extra_members: 0,
        phones: 0,
    };
    let mut testbed = Testbed::found(&options.plain(), folder, shape)?;
    let mut all = Impostors {
        federation: testbed.cluster.federation().clone(),
        shard: Shard(testbed.members.buckets[0] as u16),
        interceptor: Interceptor::start(&testbed, None)?,
        log: (0, Round(0)),
        tricks: Vec::new(),
    };
    testbed.start(AGENT)?;
    for (what, allowed, trick) in TRICKS {
        // An agent that answers nothing would pass every trick.
        let (turn, columns) = all.honest_round()?;
        all.publish(turn, &columns);
        let arrivals = all.collect(trick(&all, all.next_turn()));
        all.note(what, arrivals.len() <= allowed);
    }
    let agent = &AgentClient::new(&testbed, 0);
    all.forge_receipts(agent)?;
    all.drop_columns(agent)?;
    all.repeat_after_restart(&mut testbed)?;
    Ok(Record {
        tricks: all.tricks,
        ..testbed.stop()?
    })
}

impl Impostors {
    /// The agent must take neither kind of false receipt for saved, and then a true one.
    fn forge_receipts(&mut self, agent: &AgentClient) -> Result<()> {
        let alert = agent
            .send("forged", Some(&[0]), MARKER)?
            .context("refused")?;
        for _ in 0..2 {
            let (turn, columns) = self.honest_round()?;
            let minority = self.federation.directory.settings.majority() - 1;
            self.announce(self.receipt(turn, &columns), minority);
            // Whatever was claimed, the truth follows: a round that held nothing of the agent's.
            self.publish(turn, &[]);
            self.note(
                "a receipt that a minority signed",
                agent.saved(&alert)? == 0,
            );

            let (turn, mut columns) = self.honest_round()?;
            columns.iter_mut().for_each(|column| column.rotate_left(1));
            self.publish(turn, &columns);
            self.note("a replaced column", agent.saved(&alert)? == 0);
        }
        wait_for(TIMEOUT, || {
            let (turn, columns) = self.honest_round()?;
            self.publish(turn, &columns);
            (agent.saved(&alert)? == 1)
                .then_some(())
                .context("never saved")
        })
    }

    /// A leader that leaves her columns out, or loses their pages, must see none twice, and she must say so.
    fn drop_columns(&mut self, agent: &AgentClient) -> Result<()> {
        let is_left_out = || {
            let problems = agent.status()?["problems"].take();
            let mut problems = problems.as_array().into_iter().flatten();
            anyhow::Ok(problems.any(|it| it["kind"] == "left_out"))
        };
        wait_for(TIMEOUT, || {
            let (turn, columns) = self.honest_round()?;
            self.publish(turn, &columns);
            anyhow::ensure!(!is_left_out()?, "she blames a leader that publishes her");
            Ok(())
        })?;
        agent.send("lost", Some(&[0]), MARKER)?.context("refused")?;
        let (mut seen, mut is_fresh, mut is_reported) = (HashSet::new(), true, false);
        for nth in 0..20 {
            let (turn, columns) = self.honest_round()?;
            is_fresh &= columns.into_iter().all(|it| seen.insert(it));
            if nth % 3 != 0 {
                self.publish(turn, &[]);
            }
            is_reported |= is_left_out()?;
        }
        self.note("a column that comes back after it was dropped", is_fresh);
        self.note("a leader that drops her columns", is_reported);
        Ok(())
    }

    /// With an alert unsaved, the agent loses power after an offer, and comes back with its clock set to
    /// before it. It may answer that invite again, but with no column that a relay has seen.
    fn repeat_after_restart(&mut self, testbed: &mut Testbed) -> Result<()> {
        self.publish(self.next_turn(), &[]);
        let (answered, mut columns) = self.honest_round()?;
        testbed.apply(&Action::LosePower(vec![AGENT], Loss::Clean))?;
        self.interceptor.forget_links();
        testbed.apply(&Action::Set(vec![AGENT], Control::ClockOffsetS, -3))?;
        testbed.apply(&Action::Start(vec![AGENT]))?;
        wait_for(TIMEOUT, || {
            (self.interceptor.is_linked(0).then_some(())).context("the agent does not link")
        })?;
        for again in self.collect(vec![answered]) {
            columns.extend(again.columns.chunks(columns[0].len()).map(Vec::from));
        }
        testbed.apply(&Action::Set(vec![AGENT], Control::ClockOffsetS, 0))?;
        for _ in 0..3 {
            columns.extend(self.honest_round()?.1);
        }
        let is_fresh = HashSet::<_>::from_iter(&columns).len() == columns.len();
        self.note("the same invite after a restart", is_fresh);
        Ok(())
    }

    fn note(&mut self, what: &str, detected: bool) {
        let what = what.into();
        self.tricks.push(Tampering { what, detected });
    }

    fn relays(&self) -> impl Iterator<Item = RelayId> {
        self.federation
            .directory
            .relays
            .iter()
            .map(|relay| relay.id)
    }

    /// Waits until it is time to invite the agent to it.
    fn next_turn(&self) -> Turn {
        let (directory, shard) = (&self.federation.directory, self.shard);
        let round = directory.next_round(shard, now_ms() + ROUND_MS / 4);
        sleep_until_ms(directory.offer_time_ms(shard, round) - ROUND_MS / 2);
        Turn {
            leader: directory.replicas(shard)[0],
            round,
            directory: directory.version,
            lanes: directory.settings.pace,
        }
    }

    /// Sends the invites, and returns the offers for their round that come while it is open.
    fn collect(&self, turns: Vec<Turn>) -> Vec<Arrival> {
        let round = turns[0].round;
        let offer_ms = self.federation.directory.offer_time_ms(self.shard, round);
        let wait_ms = offer_ms.saturating_sub(now_ms());
        for Turn {
            leader,
            directory,
            lanes,
            ..
        } in turns
        {
            let invite = Invite {
                task: Task {
                    shard: self.shard,
                    round,
                    directory,
                    lanes,
                },
                wait_ms: wait_ms as u16,
            };
            self.interceptor.send(leader, 0, &ToAgent::Invite(invite));
        }
        sleep_until_ms(now_ms() + wait_ms + ROUND_MS / 2);
        let arrivals = self
            .interceptor
            .take_arrivals()
            .remove(&(self.shard, round));
        arrivals.unwrap_or_default()
    }

    /// A round that she answered, and her columns, of which any may be real.
    fn honest_round(&self) -> Result<(Turn, Vec<Vec<u8>>)> {
        let column_bytes = self.federation.directory.settings.column_bytes.into();
        wait_for(TIMEOUT, || {
            let turn = self.next_turn();
            let [offer] = &self.collect(vec![turn])[..] else {
                anyhow::bail!("the agent answers no honest invite");
            };
            Ok((
                turn,
                offer.columns.chunks(column_bytes).map(Vec::from).collect(),
            ))
        })
    }

    fn receipt(&self, turn: Turn, columns: &[Vec<u8>]) -> (Receipt, Offers) {
        let directory = &self.federation.directory;
        let offer = Columns::first(columns.concat().into(), &directory.settings, self.shard);
        // Her leaf is the first of two.
        let (hash, other) = (
            offer.hash(directory, self.shard, OrganizerId(0)),
            Hash::default(),
        );
        let offers = Offers {
            root: Hash::of(&[b"lantern offers\0", &hash.0, &other.0]),
            own: Some(Box::new(OwnOffer {
                hash,
                path: vec![other],
            })),
        };
        let receipt = Receipt {
            shard: self.shard,
            number: PageNumber(self.log.0),
            round: turn.round,
            previous_round: self.log.1,
            directory: turn.directory,
            buckets: Vec::new(),
            key: None,
            seats: None,
            absent: None,
        };
        (receipt, offers)
    }

    fn publish(&mut self, turn: Turn, columns: &[Vec<u8>]) {
        self.commit(self.receipt(turn, columns));
    }

    fn commit(&mut self, (receipt, offers): (Receipt, Offers)) {
        self.log = (receipt.number.0 + 1, receipt.round);
        self.announce(
            (receipt, offers),
            self.federation.directory.settings.majority(),
        );
    }

    /// Every replica sends it, with this many signatures, and the agent gets a moment to act.
    fn announce(&self, (receipt, offers): (Receipt, Offers), signers: usize) {
        let directory = &self.federation.directory;
        let mut replicas = directory.replicas(self.shard).to_vec();
        replicas.sort();
        let hash = receipt.hash_with(directory, Some(&offers));
        let sign = |id: &RelayId| {
            (
                *id,
                Certificate::sign(&self.federation.relays[usize::from(id.0)], &hash),
            )
        };
        let certificate = Certificate(replicas[..signers].iter().map(sign).collect());
        let frame = ToAgent::Receipt(CertifiedReceipt {
            receipt,
            certificate,
            offers: Some(offers),
        });
        (replicas.iter()).for_each(|&replica| self.interceptor.send(replica, 0, &frame));
        sleep_until_ms(now_ms() + ROUND_MS / 5);
    }
}
