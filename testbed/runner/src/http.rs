//! The testbed's own requests to relays and agents. They ignore any proxy in the environment.

use std::fmt;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lantern_link::tls;
use lantern_protocol::PublicKey;
use serde_json::Value;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, StreamOwned};
use ureq::config::{Config, ConfigBuilder};
use ureq::http::{Method, Request, StatusCode, header};
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, TcpConnector, Transport,
    TransportAdapter,
};
use ureq::{Agent, Error};

/// For each step of a request. One limit on the whole would start a thread for every request.
const TIMEOUT: Option<Duration> = Some(Duration::from_secs(5));

/// For listeners without TLS. A refusal is an answer like any other.
pub fn plain_client() -> Agent {
    config().http_status_as_error(false).build().into()
}

/// Accepts this relay alone. A refusal is an error.
pub fn relay_client(relay: PublicKey) -> Agent {
    let connector = TcpConnector::default().chain(Pinned(tls::anonymous_client(relay)));
    Agent::with_parts(config().build(), connector, DefaultResolver::default())
}

/// Calls the interface of the agent that runs in `folder`, wherever that listens now.
pub fn ask_agent(
    http: &Agent,
    folder: &Path,
    (method, path): (Method, &str),
    body: &Value,
) -> anyhow::Result<(StatusCode, Value)> {
    let endpoint: Value = serde_json::from_slice(&std::fs::read(folder.join("endpoint.json"))?)?;
    let field = |name| endpoint[name].as_str().context("a bad endpoint file");
    let url = format!("{}/v1/{path}", field("url")?.trim_end_matches('/'));
    let request = Request::builder()
        .method(method)
        .uri(url)
        .header(header::AUTHORIZATION, format!("Bearer {}", field("token")?))
        .header(header::CONTENT_TYPE, "application/json");
    let (head, answer) = http.run(request.body(body.to_string())?)?.into_parts();
    let answer = answer.into_with_config().read_to_vec()?;
    Ok((head.status, serde_json::from_slice(&answer)?))
}

fn config() -> ConfigBuilder<AgentScope> {
    Config::builder()
        .proxy(None)
        .timeout_connect(TIMEOUT)
        .timeout_send_request(TIMEOUT)
        .timeout_send_body(TIMEOUT)
        .timeout_recv_response(TIMEOUT)
        .timeout_recv_body(TIMEOUT)
}

/// ureq's own TLS cannot pin a key.
#[derive(Debug)]
struct Pinned(Arc<ClientConfig>);

struct Encrypted {
    buffers: LazyBuffers,
    stream: StreamOwned<ClientConnection, TransportAdapter>,
}

impl fmt::Debug for Encrypted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stream.conn.fmt(f)
    }
}

impl<Tcp: Transport> Connector<Tcp> for Pinned {
    type Out = Encrypted;

    fn connect(
        &self,
        details: &ConnectionDetails,
        tcp: Option<Tcp>,
    ) -> Result<Option<Encrypted>, Error> {
        let tcp = tcp.ok_or(Error::ConnectionFailed)?.boxed();
        let mut socket = TransportAdapter::new(tcp, details.current_time.clone());
        socket.set_timeout(details.timeout);
        let mut connection = ClientConnection::new(self.0.clone(), tls::server_name())
            .map_err(std::io::Error::other)?;
        connection.complete_io(&mut socket)?;
        let config = details.config;
        Ok(Some(Encrypted {
            buffers: LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size()),
            stream: StreamOwned::new(connection, socket),
        }))
    }
}

impl Transport for Encrypted {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, bytes: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..bytes])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.sock.set_timeout(timeout);
        let bytes = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(bytes);
        Ok(bytes > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;
    use std::thread;

    use lantern_protocol::Identity;
    use tokio_rustls::rustls::ServerConnection;

    use super::*;

    #[test]
    fn a_relays_client_keeps_its_connection_and_accepts_no_other_key() {
        let [relay, other] = [(); 2].map(|_| Identity::generate(&mut rand::rng()));
        let server = tls::Credentials::new(&relay).public_server();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/", listener.local_addr().unwrap());
        thread::spawn(move || {
            for (number, socket) in listener.incoming().take(2).enumerate() {
                let connection = ServerConnection::new(server.clone()).unwrap();
                let mut stream = BufReader::new(StreamOwned::new(connection, socket.unwrap()));
                while (stream.by_ref().lines().map_while(Result::ok)).any(|it| it.is_empty()) {
                    let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n{number}");
                    stream.get_mut().write_all(answer.as_bytes()).unwrap();
                }
            }
        });
        let ask = |client: &Agent| client.get(&url).call()?.into_body().read_to_string();
        assert!(ask(&relay_client(other.public_key())).is_err());
        let client = relay_client(relay.public_key());
        assert_eq!([ask(&client).unwrap(), ask(&client).unwrap()], ["1", "1"]);
    }
}
