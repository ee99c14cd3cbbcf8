//! A SOCKS5 proxy (RFC 1928), which is also left to look names up.

use std::str::FromStr;
use std::{fmt, io};

use tokio_socks::io::AsyncSocket;
use tokio_socks::tcp::Socks5Stream;

/// Parsed from `[socks5://][USER:PASSWORD@]HOST:PORT`. `socks5h://` means the same.
#[derive(Clone, PartialEq, Eq)]
pub struct Proxy {
    pub(super) address: String,
    login: Option<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "give a SOCKS5 proxy as HOST:PORT or socks5://[USER:PASSWORD@]HOST:PORT, such as 127.0.0.1:9050"
)]
pub struct BadProxy;

impl Proxy {
    /// Asks the proxy, at the other end of `socket`, to connect it to `target`.
    pub(super) async fn open<S>(&self, socket: S, target: &str) -> io::Result<S>
    where
        S: AsyncSocket + Unpin,
    {
        let opened = match &self.login {
            Some((user, password)) => {
                Socks5Stream::connect_with_password_and_socket(socket, target, user, password).await
            }
            None => Socks5Stream::connect_with_socket(socket, target).await,
        };
        let refused = |error| io::Error::other(format!("the proxy {self} answered: {error}"));
        opened.map(Socks5Stream::into_inner).map_err(refused)
    }

    pub(super) fn unreachable(&self, error: &io::Error) -> io::Error {
        let cause = format!("cannot reach the proxy {self}: {error}");
        io::Error::new(error.kind(), cause)
    }
}

impl FromStr for Proxy {
    type Err = BadProxy;

    fn from_str(text: &str) -> Result<Self, BadProxy> {
        let rest = match text.split_once("://") {
            Some(("socks5" | "socks5h", rest)) => rest.trim_end_matches('/'),
            Some(_) => return Err(BadProxy),
            None => text,
        };
        let (login, address) = match rest.rsplit_once('@') {
            Some((login, address)) => (Some(login.split_once(':').ok_or(BadProxy)?), address),
            None => (None, rest),
        };
        let (host, port) = address.rsplit_once(':').ok_or(BadProxy)?;
        // RFC 1929 allows no other lengths.
        let fits = |part: &str| (1..=255).contains(&part.len());
        let is_bad_login = login.is_some_and(|(user, password)| !fits(user) || !fits(password));
        if is_bad_login || host.is_empty() || port.parse::<std::num::NonZeroU16>().is_err() {
            return Err(BadProxy);
        }
        Ok(Self {
            address: address.into(),
            login: login.map(|(user, password)| (user.into(), password.into())),
        })
    }
}

/// Leaves the login out, so store the text that was parsed and not this.
impl fmt::Display for Proxy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.address)
    }
}

impl fmt::Debug for Proxy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Proxy({self})")
    }
}
