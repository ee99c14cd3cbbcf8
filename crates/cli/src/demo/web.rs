//! What stands in for a federation's web servers: the app's files, and a plain port in front of each
//! relay. Browsers take plain HTTP from their own machine, so no certificate is needed.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use axum::Router;
use lantern_link::tls;
use lantern_protocol::{Directory, RelayEntry};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;

use crate::host::files;

/// Dropping it closes every port.
pub struct Web(Runtime);

impl Web {
    pub fn new() -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).enable_all().build().map(Self)
    }

    /// Starts serving, and lists the addresses in `first`.
    pub fn serve(&self, app: &Path, directories: &Path, first: &mut Directory) -> io::Result<()> {
        let _inside = self.0.enter();
        let files = files::site(Router::new(), app, directories);
        let listener = listen(&mut first.app_address)?;
        self.0.spawn(axum::serve(listener, files).into_future());
        for relay in &mut first.relays {
            let listener = listen(&mut relay.web_address)?;
            let relay = relay.clone();
            self.0.spawn(async move {
                while let Ok((browser, _)) = listener.accept().await {
                    tokio::spawn(pass_on(browser, relay.clone()));
                }
            });
        }
        Ok(())
    }
}

fn listen(address: &mut Option<String>) -> io::Result<tokio::net::TcpListener> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    *address = Some(format!("http://{}", listener.local_addr()?));
    listener.set_nonblocking(true)?;
    listener.try_into()
}

async fn pass_on(mut browser: TcpStream, relay: RelayEntry) -> io::Result<(u64, u64)> {
    let socket = TcpStream::connect(&relay.public_address).await?;
    [&browser, &socket]
        .iter()
        .try_for_each(|it| it.set_nodelay(true))?;
    let connector = TlsConnector::from(tls::anonymous_client(relay.card.signing));
    let mut relay = connector.connect(tls::server_name(), socket).await?;
    tokio::io::copy_bidirectional(&mut browser, &mut relay).await
}
