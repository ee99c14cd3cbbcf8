//! The agent's local HTTP interface, which docs/agent-api.md describes.

mod bodies;
mod client;
mod downloads;
mod following;
mod locked;
mod problem;
mod routes;
mod scripts;
mod token;

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use lantern_process::door;
use tokio::net::TcpListener;

pub use super::tries::Tries;
pub use crate::threads::pace;
use crate::{Agent, Error, Options};
pub use bodies::MAX_BODY_BYTES;
pub use client::{Client, ClientError};
pub use door::Caller;
pub use following::Follow;
pub use locked::{Credentials, Starter};
pub use problem::Problem;
pub use routes::{CutOffs, Erasure, Invitations, OptOuts, routes};
pub use token::Endpoint;
use token::{ENDPOINT_FILE, RELEASE, Token};

/// Does a route's long work as the agent does its own: below the links' priority, and within the budget as far as it
/// calls [`pace`]. It goes on if the caller hangs up.
pub async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    super::aside(|| Ok(work())).await
}

pub struct Server {
    listener: TcpListener,
    token: Arc<Token>,
    /// Locked while the server lives, so that clients never send the token to a port that another
    /// program has since taken.
    announcement: Arc<File>,
}

impl Server {
    /// Listens, and announces a fresh token in the agent's folder.
    pub async fn bind(dir: &Path, address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let mut local = listener.local_addr()?;
        match local.ip() {
            ip if ip == Ipv4Addr::UNSPECIFIED => local.set_ip(Ipv4Addr::LOCALHOST.into()),
            ip if ip == Ipv6Addr::UNSPECIFIED => local.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let (token, announcement) = Token::announce(dir, format!("http://{local}"))?;
        Ok(Self {
            listener,
            token: token.into(),
            announcement: announcement.into(),
        })
    }

    pub fn endpoint(&self) -> Endpoint {
        self.token.endpoint()
    }

    /// Lets only those who have the token reach `routes`, as whoever unlocked `agent`. A script reaches
    /// only those that are listed for it.
    pub fn behind_token(&self, agent: &Agent, routes: Router) -> Router {
        let state = (self.token.clone(), agent.clone());
        routes.layer(from_fn_with_state(state, token::admit))
    }

    /// Says so to every caller, until the agent in `dir` has been started: by a holder of the token,
    /// or through `extra`, which must guard itself.
    pub async fn wait_for_passphrase(
        &self,
        dir: &Path,
        options: Options,
        extra: impl FnOnce(Starter) -> Router,
    ) -> io::Result<Agent> {
        let guard = |api: Router| {
            api.layer(from_fn_with_state(
                (self.token.clone(), Error::Locked),
                token::require,
            ))
        };
        locked::wait(&self.listener, guard, (dir, options), extra).await
    }

    /// Serves `/v1` behind the token, and `extra`, which must guard itself, until it is dropped.
    pub async fn serve(self, agent: Agent, extra: Router) -> io::Result<()> {
        let (token, announcement) = (self.token.clone(), Arc::downgrade(&self.announcement));
        let renew = move || announcement.upgrade().iter().for_each(|it| token.renew(it));
        let _first = agent.unlocker.token_renewal.set(Box::new(renew));
        let unlock = locked::unlocked(agent.clone()).route_layer(from_fn_with_state(
            (
                self.token.clone(),
                Error::NotGranted("unlock the agent".into()),
            ),
            token::require,
        ));
        let api = (self.behind_token(&agent, routes(agent.clone()))).merge(unlock);
        match door::serve(&self.listener, extra.nest("/v1", api)).await {}
    }
}
