//! Every promise that a replica sends is held against what its disk has at that moment.

use crate::chain::Command;
use crate::lock::Stand;
use crate::membership::Membership;
use crate::message::{Body, RaftMessage};
use crate::store::Image;

/// What `body` promises that a power cut could undo. `is_pledging` is whether signatures need a lock or a pledge.
pub fn unsaved_promise(body: &Body, disk: &Image, is_pledging: bool) -> Option<&'static str> {
    let (saved, log) = (&disk.promises, &disk.log);
    match body {
        Body::Raft { term, message } => match message {
            RaftMessage::Canvass { trial: false, .. } | RaftMessage::Vote { trial: false, .. } => {
                (saved.term < *term).then_some("a vote")
            }
            // A later leader may have replaced the entries while the answer waited.
            RaftMessage::Appended { index, .. } => {
                ((saved.term, log.last().index) < (*term, *index)).then_some("an acknowledgement")
            }
            _ => None,
        },
        Body::Back(Stand { backing, .. }) if saved.term < backing.term => Some("a backing"),
        Body::Back(Stand {
            backing,
            is_locked: true,
        }) => {
            let mut locks = saved.pledges.locks.range(..=disk.commit).map(|it| it.1);
            let is_saved = locks.any(|it| it.digest == backing.digest && it.term >= backing.term);
            (!is_saved).then_some("a lock")
        }
        Body::Signatures { number, .. } => {
            let locked = (saved.pledges.locks.iter())
                .filter_map(|(index, it)| (it.number == *number).then_some(*index));
            let kept = match is_pledging {
                true => locked.fold(saved.pledges.index, u64::max).min(disk.commit),
                false => log.last().index,
            };
            let rounds = log.proposals_after(0).count() - log.proposals_after(kept).count();
            (*number >= log.base.next_page + rounds as u64).then_some("a signature")
        }
        // A relay that such reports leave out deletes its folder.
        Body::Report { report, .. } if report.complete && disk.commit < report.commit.index => {
            let members = committed_members(disk);
            let is_dismissed = |it| !report.membership.includes(it);
            (members.everyone().any(is_dismissed)).then_some("a dismissal")
        }
        _ => None,
    }
}

fn committed_members(disk: &Image) -> Membership {
    let (mut members, base) = (
        disk.log.base.membership.clone(),
        disk.log.base.applied.index,
    );
    for (entry, _) in disk.log.after(base).iter().zip(base..disk.commit) {
        if let Command::Membership(change) = &entry.command {
            members.apply(change);
        }
    }
    members
}
