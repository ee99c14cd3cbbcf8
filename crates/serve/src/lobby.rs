//! Room for callers who have not yet shown who they are.
//!
//! A newcomer always gets in. When the room is full, the oldest caller of the network with the most
//! gives way, so one address can neither keep others out nor push them out.

use std::collections::HashMap;
use std::net::IpAddr;

use tokio::task::AbortHandle;

use crate::admission::{Prefix, prefix_of};

pub struct Lobby {
    limit: usize,
    oldest_first: Vec<(Prefix, AbortHandle)>,
}

impl Lobby {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            oldest_first: Vec::new(),
        }
    }

    /// Whether a caller would be the only one of its network, and make nobody give way.
    pub fn has_room_for(&mut self, address: IpAddr) -> bool {
        let callers = &mut self.oldest_first;
        callers.retain(|(_, task)| !task.is_finished());
        callers.len() < self.limit && callers.iter().all(|it| it.0 != prefix_of(address))
    }

    /// The caller stays until its task ends, or is aborted to make room.
    pub fn enter(&mut self, address: IpAddr, task: AbortHandle) {
        let callers = &mut self.oldest_first;
        callers.push((prefix_of(address), task));
        if callers.len() > self.limit {
            callers.retain(|(_, task)| !task.is_finished());
        }
        if callers.len() > self.limit
            && let Some(index) = gives_way(callers.iter().map(|(network, _)| (*network, 1)))
        {
            callers.remove(index).1.abort();
        }
    }
}

/// Of these holdings, the place of the first whose network holds the most in all.
pub(crate) fn gives_way<N: Eq + std::hash::Hash>(
    mut holdings: impl Iterator<Item = (N, usize)> + Clone,
) -> Option<usize> {
    let mut totals = HashMap::<N, usize>::new();
    for (network, amount) in holdings.clone() {
        *totals.entry(network).or_default() += amount;
    }
    let most = *totals.values().max()?;
    holdings.position(|(network, _)| totals[&network] == most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_spare_place_is_not_for_a_network_that_has_one() {
        let (mut lobby, task) = (Lobby::new(2), tokio::spawn(std::future::pending::<()>()));
        lobby.enter([192, 0, 2, 1].into(), task.abort_handle());
        let has_room = [1, 2].map(|host| lobby.has_room_for([192, 0, 2, host].into()));
        assert_eq!(has_room, [false, true]);
    }

    #[tokio::test]
    async fn a_flood_from_one_address_pushes_out_only_its_own() {
        let mut lobby = Lobby::new(4);
        let tasks = [1, 2, 2, 2, 2, 2, 3].map(|host| {
            let task = tokio::spawn(std::future::pending::<()>());
            lobby.enter([192, 0, 2, host].into(), task.abort_handle());
            task
        });
        tokio::task::yield_now().await;
        let stayed = tasks.map(|it| !it.is_finished());
        assert_eq!(stayed, [true, false, false, false, true, true, true]);
    }
}
