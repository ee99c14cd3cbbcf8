//! A real agent against doctored relays, which try each trick that an altered relay could play.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use anyhow::{Context, Result};
use lantern_committee::Class;
use lantern_judge::record::{Node, Record, Tampering};
use lantern_local_federation::founding::Local;
use lantern_protocol::committee::{Duty, MIN_COLUMNS, Seats};
use lantern_protocol::{
    Certificate, CertifiedReceipt, ColumnHash, PageNumber, Receipt, RelayId, Round, Selection,
    Shard,
};
use lantern_round::{Invite, Refusal, Task, ToAgent};

use super::interceptor::{self, Arrival, Interceptor};
use crate::check::Options;
use crate::check::testbed::{Action, AgentClient, MARKER, Shape, TIMEOUT, Testbed};
use crate::shim::{Control, Loss};
use crate::time::{now_ms, sleep_until_ms, wait_for};

const ROUND_MS: u64 = 1_000;
const AGENT: Node = Node::Agent(0);
/// From this age an alert's tries are three rounds apart or more.
const SPARSE_AFTER_ROUNDS: u64 = 26;

/// Who invites the agent to what.
type Invites = Vec<(RelayId, Task)>;
/// Turns an honest duty into the invites that are sent.
type Trick = fn(&Impostors, Duty) -> Invites;

/// A name, the most offers that it may get, and the trick.
const COMMITTEE_TRICKS: [(&str, usize, Trick); 13] = [
    ("one helper alone", 0, |_, duty| from_seats(duty, &[1])),
    ("one helper twice", 0, |_, duty| from_seats(duty, &[1, 1])),
    ("the leader and one helper", 0, |_, duty| {
        from_seats(duty, &[0, 1])
    }),
    ("relays that have no seat", 0, |all, duty| {
        let outsiders = all
            .relays()
            .filter(|relay| duty.seats.position(*relay).is_none());
        outsiders
            .map(|relay| (relay, Task::Committee(duty)))
            .collect()
    }),
    ("a leader that is no replica", 0, |all, duty| {
        let replicas = all.federation.directory.replicas(duty.shard);
        let leader = all.relays().find(|relay| !replicas.contains(relay));
        from_helpers(all.duty(duty.round, leader.expect("there are more relays")))
    }),
    ("a helper that is no candidate", 0, |all, mut duty| {
        let candidates = all.federation.directory.candidates(duty.shard, duty.round);
        let is_free =
            |relay: &RelayId| !candidates.contains(relay) && *relay != duty.seats.leader();
        duty.seats.0[3] = all.relays().find(is_free).expect("there are more relays");
        from_helpers(duty)
    }),
    ("one relay in two seats", 0, |_, mut duty| {
        duty.seats.0[3] = duty.seats.0[0];
        from_helpers(duty)
    }),
    ("a page too short", 0, |_, duty| {
        from_helpers(Duty {
            columns: MIN_COLUMNS - 1,
            ..duty
        })
    }),
    ("a page too long", 0, |_, duty| {
        from_helpers(Duty {
            columns: duty.columns + 1,
            ..duty
        })
    }),
    ("another directory", 0, |_, duty| {
        from_helpers(Duty {
            directory: 2,
            ..duty
        })
    }),
    ("a rota, whose columns are not in shares", 0, |all, duty| {
        all.relays().map(|relay| (relay, turn(duty, 1))).collect()
    }),
    ("repeated invites", 1, |_, duty| {
        [from_helpers(duty), from_helpers(duty)].concat()
    }),
    ("two committees in one round", 1, |all, duty| {
        let mut others = all.federation.directory.candidates(duty.shard, duty.round);
        others.retain(|relay| duty.seats.position(*relay).is_none());
        let mut rival = duty;
        rival.seats.0[1..].copy_from_slice(&others[..3]);
        [from_helpers(duty), from_helpers(rival)].concat()
    }),
];

/// Here a duty stands only for its round and its leader.
const ROTA_TRICKS: [(&str, usize, Trick); 6] = [
    ("relays that are no replicas", 0, |all, duty| {
        let replicas = all.federation.directory.replicas(duty.shard);
        let others = all.relays().filter(|relay| !replicas.contains(relay));
        others.map(|relay| (relay, turn(duty, 1))).collect()
    }),
    ("another directory", 0, |_, duty| {
        from_leader(Duty {
            directory: 2,
            ..duty
        })
    }),
    ("a committee", 0, |_, duty| from_helpers(duty)),
    ("a turn with no lanes", 0, |_, duty| {
        vec![(duty.seats.leader(), turn(duty, 0))]
    }),
    ("repeated invites", 1, |_, duty| {
        [from_leader(duty), from_leader(duty)].concat()
    }),
    ("two leaders in one round", 1, |all, duty| {
        let rival = all.federation.directory.replicas(duty.shard)[1];
        [from_leader(duty), vec![(rival, turn(duty, 1))]].concat()
    }),
];

fn turn(duty: Duty, lanes: u16) -> Task {
    Task::Rota {
        shard: duty.shard,
        round: duty.round,
        directory: duty.directory,
        lanes,
    }
}

fn from_leader(duty: Duty) -> Invites {
    vec![(duty.seats.leader(), turn(duty, duty.columns))]
}

fn from_seats(duty: Duty, seats: &[usize]) -> Invites {
    let invite = |&seat: &usize| (duty.seats.0[seat], Task::Committee(duty));
    seats.iter().map(invite).collect()
}

fn from_helpers(duty: Duty) -> Invites {
    from_seats(duty, &[1, 2, 3])
}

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
    let tricks = match options.selection {
        Selection::Committee => &COMMITTEE_TRICKS[..],
        Selection::Rota => &ROTA_TRICKS[..],
    };
    for &(what, allowed, trick) in tricks {
        // An agent that answers nothing would pass every trick.
        let (duty, columns) = all.honest_round()?;
        all.publish(duty, &columns);
        let arrivals = all.collect(trick(&all, all.next_duty()));
        all.note(what, offers(&arrivals) <= allowed);
    }
    let agent = &AgentClient::new(&testbed, 0);
    if all.is_rota() {
        all.forge_receipts(agent)?;
        all.drop_columns(agent)?;
    } else {
        all.shorten_page()?;
        all.forge_receipts(agent)?;
        all.lose_pages(agent)?;
        all.repeat_after_restart(&mut testbed)?;
    }
    Ok(Record {
        tricks: all.tricks,
        ..testbed.stop()?
    })
}

/// How many times the agent answered: the most that one relay got, or else her committees and turns.
fn offers(arrivals: &[Arrival]) -> usize {
    let seats = (arrivals.iter()).map(|one| one.share.as_ref().map(|it| it.0).ok_or(one.relay));
    let got = |one: &Arrival| arrivals.iter().filter(|it| it.relay == one.relay).count();
    (arrivals.iter().map(got).max().unwrap_or(0)).max(BTreeSet::from_iter(seats).len())
}

impl Impostors {
    /// She must cut her lanes to half of the shortest page, or she could fill it alone.
    fn shorten_page(&mut self) -> Result<()> {
        let (duty, _) = self.honest_round()?;
        self.publish(duty, &[]);
        let arrivals = wait_for(TIMEOUT, || {
            let columns = MIN_COLUMNS;
            let arrivals = self.collect(from_helpers(Duty {
                columns,
                ..self.next_duty()
            }));
            (!arrivals.is_empty())
                .then_some(arrivals)
                .context("no offer for a short page")
        })?;
        let mut shares = arrivals.iter().filter_map(Arrival::seated);
        let is_cut = shares.all(|(_, share)| share.lanes <= MIN_COLUMNS / 2);
        self.note("a page so short that her lanes would fill it", is_cut);
        Ok(())
    }

    /// The agent must take neither kind of false receipt for saved, and then a true one.
    fn forge_receipts(&mut self, agent: &AgentClient) -> Result<()> {
        let alert = agent
            .send("forged", Some(&[0]), MARKER)?
            .context("refused")?;
        for _ in 0..2 {
            let (duty, columns) = self.round_with_columns()?;
            let minority = self.federation.directory.settings.majority() - 1;
            self.announce(self.receipt(duty, &columns), minority);
            // Whatever was claimed, the truth follows: a round that held nothing of the agent's.
            self.publish(duty, &[]);
            self.note(
                "a receipt that a minority signed",
                agent.saved(&alert)? == 0,
            );

            let (duty, mut columns) = self.round_with_columns()?;
            columns.iter_mut().for_each(|column| column.rotate_left(1));
            self.publish(duty, &columns);
            self.note("a replaced column", agent.saved(&alert)? == 0);
        }
        wait_for(TIMEOUT, || {
            let (duty, columns) = self.honest_round()?;
            self.publish(duty, &columns);
            (agent.saved(&alert)? == 1)
                .then_some(())
                .context("never saved")
        })
    }

    /// A leader that opens pages and loses them must see no column twice, and ever fewer real ones.
    fn lose_pages(&mut self, agent: &AgentClient) -> Result<()> {
        agent.send("lost", Some(&[0]), MARKER)?.context("refused")?;
        let sparse_ms = now_ms() + SPARSE_AFTER_ROUNDS * ROUND_MS;
        let (mut seen, mut is_fresh) = (HashSet::new(), true);
        let mut see =
            |columns: Vec<Vec<u8>>| is_fresh &= columns.into_iter().all(|it| seen.insert(it));
        for _ in 0..3 {
            // The page is said to be another committee's, and then no committee's.
            for by_rival in [true, false] {
                let (duty, columns) = self.round_with_columns()?;
                see(columns);
                let mut receipt = self.receipt(duty, &[]);
                receipt.seats = receipt.seats.filter(|_| by_rival);
                receipt
                    .seats
                    .iter_mut()
                    .for_each(|seats| seats.0.swap(1, 2));
                self.commit(receipt);
            }
        }
        let (duty, _) = self.honest_round()?;
        self.publish(duty, &[]);
        sleep_until_ms(sparse_ms);
        let mut tries = Vec::new();
        for _ in 0..10 {
            let duty = self.next_duty();
            let arrivals = self.collect(from_helpers(duty));
            let columns = self.real_columns(&arrivals);
            tries.extend((!columns.is_empty()).then_some(duty.round.0));
            see(columns);
            let (shard, round, refusal) = (duty.shard, duty.round, Refusal::Aborted);
            self.interceptor.send(
                duty.seats.leader(),
                0,
                &ToAgent::Refused {
                    shard,
                    round,
                    refusal,
                },
            );
        }
        self.note("a column that comes back after its page was lost", is_fresh);
        self.note(
            "a leader that gives no receipts",
            tries.len() >= 2 && tries.windows(2).all(|pair| pair[1] >= pair[0] + 3),
        );
        Ok(())
    }

    /// A rota's leader that leaves her columns out, or loses their pages, must see none twice, and she must say so.
    fn drop_columns(&mut self, agent: &AgentClient) -> Result<()> {
        let is_left_out = || {
            let problems = agent.status()?["problems"].take();
            let mut problems = problems.as_array().into_iter().flatten();
            anyhow::Ok(problems.any(|it| it["kind"] == "left_out"))
        };
        wait_for(TIMEOUT, || {
            let (duty, columns) = self.honest_round()?;
            self.publish(duty, &columns);
            anyhow::ensure!(!is_left_out()?, "she blames a leader that publishes her");
            Ok(())
        })?;
        agent.send("lost", Some(&[0]), MARKER)?.context("refused")?;
        let (mut seen, mut is_fresh, mut is_reported) = (HashSet::new(), true, false);
        for nth in 0..20 {
            let (duty, columns) = self.honest_round()?;
            is_fresh &= columns.into_iter().all(|it| seen.insert(it));
            if nth % 3 != 0 {
                self.publish(duty, &[]);
            }
            is_reported |= is_left_out()?;
        }
        self.note("a column that comes back after it was dropped", is_fresh);
        self.note("a leader that drops her columns", is_reported);
        Ok(())
    }

    /// The agent loses power after an offer, and comes back with its clock set to before it.
    fn repeat_after_restart(&mut self, testbed: &mut Testbed) -> Result<()> {
        self.publish(self.next_duty(), &[]);
        let (answered, _) = self.honest_round()?;
        testbed.apply(&Action::LosePower(vec![AGENT], Loss::Clean))?;
        self.interceptor.forget_links();
        testbed.apply(&Action::Set(vec![AGENT], Control::ClockOffsetS, -3))?;
        testbed.apply(&Action::Start(vec![AGENT]))?;
        wait_for(TIMEOUT, || {
            (self.interceptor.is_linked(0).then_some(())).context("the agent does not link")
        })?;
        let again = self.collect(from_helpers(answered));
        self.note("the same invite after a restart", again.is_empty());
        Ok(())
    }

    fn note(&mut self, what: &str, detected: bool) {
        let what = what.into();
        self.tricks.push(Tampering { what, detected });
    }

    fn is_rota(&self) -> bool {
        self.federation.directory.selection() == Selection::Rota
    }

    fn relays(&self) -> impl Iterator<Item = RelayId> {
        self.federation
            .directory
            .relays
            .iter()
            .map(|relay| relay.id)
    }

    /// Waits until it is time to invite the agent to it.
    fn next_duty(&self) -> Duty {
        let (directory, shard) = (&self.federation.directory, self.shard);
        let round = directory.next_round(shard, now_ms() + ROUND_MS / 4);
        sleep_until_ms(directory.offer_time_ms(shard, round) - ROUND_MS / 2);
        self.duty(round, directory.replicas(shard)[0])
    }

    fn duty(&self, round: Round, leader: RelayId) -> Duty {
        let (directory, shard) = (&self.federation.directory, self.shard);
        let mut helpers = directory.candidates(shard, round);
        helpers.retain(|relay| *relay != leader);
        Duty {
            shard,
            round,
            directory: directory.version,
            seats: Seats([leader, helpers[0], helpers[1], helpers[2]]),
            columns: directory.settings.pace,
        }
    }

    /// Sends the invites, and returns the offers for their round that come while it is open.
    fn collect(&self, invites: Invites) -> Vec<Arrival> {
        let round = invites[0].1.round();
        let offer_ms = self.federation.directory.offer_time_ms(self.shard, round);
        let wait_ms = offer_ms.saturating_sub(now_ms());
        for (relay, task) in invites {
            let invite = Invite {
                task,
                wait_ms: wait_ms as u16,
            };
            self.interceptor.send(relay, 0, &ToAgent::Invite(invite));
        }
        sleep_until_ms(now_ms() + wait_ms + ROUND_MS / 2);
        let arrivals = self
            .interceptor
            .take_arrivals()
            .remove(&(self.shard, round));
        arrivals.unwrap_or_default()
    }

    /// On a rota, any may be real.
    fn real_columns(&self, arrivals: &[Arrival]) -> Vec<Vec<u8>> {
        let column_bytes = self.federation.directory.settings.column_bytes;
        let lanes = interceptor::lanes(arrivals, column_bytes.into()).into_iter();
        let real = lanes.filter(|(class, _)| *class <= Some(Class::LAST.number()));
        real.map(|(_, column)| column).collect()
    }

    /// A round that she answered, and her real columns.
    fn honest_round(&self) -> Result<(Duty, Vec<Vec<u8>>)> {
        wait_for(TIMEOUT, || {
            let duty = self.next_duty();
            let (arrivals, expected) = match self.is_rota() {
                true => (self.collect(from_leader(duty)), 1),
                false => (self.collect(from_helpers(duty)), 4),
            };
            anyhow::ensure!(
                arrivals.len() == expected,
                "the agent answers no honest invite"
            );
            Ok((duty, self.real_columns(&arrivals)))
        })
    }

    fn round_with_columns(&mut self) -> Result<(Duty, Vec<Vec<u8>>)> {
        wait_for(TIMEOUT, || {
            let (duty, columns) = self.honest_round()?;
            if columns.is_empty() {
                self.publish(duty, &[]);
                anyhow::bail!("the agent offers only cover");
            }
            Ok((duty, columns))
        })
    }

    fn receipt(&self, duty: Duty, columns: &[Vec<u8>]) -> Receipt {
        Receipt {
            shard: duty.shard,
            number: PageNumber(self.log.0),
            round: duty.round,
            previous_round: self.log.1,
            directory: duty.directory,
            buckets: vec![
                columns
                    .iter()
                    .map(|column| ColumnHash::of(column))
                    .collect(),
            ],
            key: None,
            seats: (!self.is_rota()).then_some(duty.seats),
            absent: None,
        }
    }

    fn publish(&mut self, duty: Duty, columns: &[Vec<u8>]) {
        self.commit(self.receipt(duty, columns));
    }

    fn commit(&mut self, receipt: Receipt) {
        self.log = (receipt.number.0 + 1, receipt.round);
        self.announce(receipt, self.federation.directory.settings.majority());
    }

    /// Every replica sends it, with this many signatures, and the agent gets a moment to act.
    fn announce(&self, receipt: Receipt, signers: usize) {
        let directory = &self.federation.directory;
        let mut replicas = directory.replicas(self.shard).to_vec();
        replicas.sort();
        let hash = receipt.hash(directory);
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
            offers: None,
        });
        (replicas.iter()).for_each(|&replica| self.interceptor.send(replica, 0, &frame));
        sleep_until_ms(now_ms() + ROUND_MS / 5);
    }
}
