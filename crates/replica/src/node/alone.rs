//! A shard's only replica takes back from the followers what its old disk lacks.
//!
//! It logs each round again, and as the only signer comes to the same bytes.

use bytes::Bytes;
use lantern_protocol::CertifiedPage;

use super::group::Group;
use crate::chain::Command;
use crate::log::Entry;
use crate::proposal::{Placing, Proposal};
use crate::seen::verify;

/// Logs the round of these pages, if that gives exactly them. Returns the next page's number.
/// A replica with a peer takes none, since the peer may hold the forgotten entries in other places.
pub(super) fn take_back(group: &mut Group, pages: Vec<Bytes>) -> Option<u64> {
    let (directories, shard) = (&group.setup.directories, group.setup.shard);
    let last = group.log().last();
    let may_take = group.gate.floor.is_none()
        && group.gate.shown.beyond(group.pages_logged()) > 0
        && group.chain.membership.voters == [group.setup.me]
        && group.peers().is_empty()
        && group.raft_log().last_index() == last.index;
    may_take.then_some(())?;
    let verified = pages.into_iter().map(|it| verify(directories, shard, it));
    let (pages, heads): (Vec<CertifiedPage>, Vec<_>) = verified.collect::<Option<_>>()?;
    let first = &pages.first()?.page;
    let command = Command::Publish(Proposal {
        round: first.header.round,
        directory: first.header.directory,
        columns: pages.iter().map(|it| it.page.body.clone()).collect(),
        attestation: None,
        placing: first.places.clone().map(|places| Placing {
            places,
            is_repeated: false,
        }),
    });
    let mut chain = group.chain.clone();
    let logged = group.log().after(chain.applied.index).iter();
    for command in logged.map(|it| &it.command).chain([&command]) {
        if let Some(round) = command.proposal() {
            chain.publish(
                command,
                directories.version(round.directory)?,
                shard,
                u64::MAX,
            );
        }
    }
    (chain.heads == heads).then_some(())?;
    tracing::warn!(%shard, page = %first.header.number, "the disk is old; taking a page back from another relay");
    let term = group.term();
    let entry = Entry { term, command }.to_raft(last.index + 1);
    group.raft.raft.raft_log.append(&[entry]);
    Some(chain.next_page)
}
