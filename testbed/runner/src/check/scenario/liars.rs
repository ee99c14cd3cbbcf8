//! A surge at the light pace, while each replica of a live phone's bucket in turn alters its answers.
//!
//! A [`Tap`] changes what the liar sends to other fronts as their partner, and to phones as their front.
//! A lie excuses no delay.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use lantern_judge::Rule;
use lantern_judge::record::Record;
use lantern_protocol::PaceFor;
use lantern_subscription::encrypted::Voucher;
use lantern_subscription::frames::Reply;
use lantern_subscription::partner_frames::ToFront;
use lantern_subscription::wire::Frame;

use super::faults::{shape, surge};
use super::load::under_load;
use super::tap::{Role, Tap, Teller};
use crate::check::Options;
use crate::check::testbed::{Shape, Testbed};

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Once,
    Rule::Timely,
    Rule::Forward,
    Rule::Genuine,
    Rule::Asked,
    Rule::Settled,
];

/// Longer than the 10 s of the first promise, so that waiting a lie out cannot pass.
const TURN: Duration = Duration::from_secs(13);
/// So many that nearly every relay is some phone's front.
const PHONES: usize = 16;

#[derive(Default)]
struct Lies {
    liar: Option<(usize, Role)>,
    /// The answers that were altered in each role.
    told: [usize; 2],
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let options = &Options {
        pace_for: PaceFor::Light,
        ..options.plain()
    };
    let shape = Shape {
        phones: PHONES,
        ..shape(options)
    };
    let mut testbed = Testbed::found(options, folder, shape)?;
    let tap = Tap::start(&testbed, Lies::default())?;
    testbed.start_all()?;
    let replicas = testbed.record.replicas[testbed.members.buckets[0]].clone();
    under_load(
        &mut testbed,
        || surge(shape),
        |testbed| {
            for role in [Role::Front, Role::Partner] {
                for &relay in &replicas {
                    testbed.note(&format!("relay {relay} lies as a {role:?}"))?;
                    tap.teller.lock().liar = Some((relay, role));
                    std::thread::sleep(TURN);
                }
            }
            Ok(())
        },
    )?;
    ensure!(
        !tap.teller.lock().told.contains(&0),
        "in one role no liar was ever asked"
    );
    testbed.stop()
}

impl Teller for Lies {
    /// Flips one bit in each of the liar's answers.
    fn tell(&mut self, who: (usize, Role), frame: Vec<u8>) -> Result<Vec<u8>> {
        if self.liar != Some(who) {
            return Ok(frame);
        }
        let mut flip = |answers: &mut Bytes, count: usize| {
            let mut altered = answers.to_vec();
            for answer in altered.chunks_mut(answers.len().checked_div(count).unwrap_or(1)) {
                answer[rand::random_range(0..answer.len())] ^= 1;
                self.told[who.1 as usize] += 1;
            }
            *answers = altered.into();
        };
        if who.1 == Role::Partner {
            let mut frame = ToFront::decode(frame.into())?;
            match &mut frame {
                ToFront::Batch(batch) => flip(&mut batch.answers, batch.tickets.len()),
                ToFront::Vouchers { vouchers, .. } => {
                    for (_, Voucher(voucher)) in vouchers {
                        let mut bytes = Bytes::copy_from_slice(voucher);
                        flip(&mut bytes, 1);
                        voucher.copy_from_slice(&bytes);
                    }
                }
                _ => {}
            }
            return Ok(frame.encode());
        }
        let mut reply = Reply::decode(frame.into())?;
        match &mut reply {
            Reply::Run(run) => run.answers.iter_mut().for_each(|it| flip(&mut it.sum, 1)),
            Reply::Next { answer, .. } => flip(&mut answer.sum, 1),
            Reply::Vouched(it) if rand::random() => flip(&mut it.shared, 1),
            Reply::Vouched(it) => flip(&mut it.own, 1),
            _ => {}
        }
        Ok(reply.encode())
    }
}
