//! Where to connect, and whom to expect there.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lantern_link::tls;
use lantern_protocol::{PublicKey, RelayEntry};
use lantern_subscription::crowding::QUEUE_NAME;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use url::{Position, Url};

#[derive(Clone)]
pub(crate) struct Endpoint {
    /// `host:port`.
    pub address: String,
    /// The `Host` header.
    pub host: String,
    /// What goes before every path.
    pub prefix: String,
    pub tls: Option<Trust>,
    pub is_cache: bool,
    /// The address to connect from, if this one is on loopback.
    pub loopback_source: Option<Ipv4Addr>,
}

#[derive(Clone)]
pub(crate) enum Trust {
    Key(PublicKey),
    /// The same, and it says that it comes to subscribe.
    Queues(PublicKey),
    Web(Arc<ClientConfig>, ServerName<'static>),
}

impl Trust {
    pub fn start(self) -> Result<ClientConnection, rustls::Error> {
        match self {
            Self::Key(key) => ClientConnection::new(tls::anonymous_client(key), tls::server_name()),
            Self::Queues(key) => {
                let mut config = tls::anonymous_client(key);
                Arc::make_mut(&mut config).enable_sni = true;
                ClientConnection::new(config, QUEUE_NAME.try_into().expect("a valid name"))
            }
            Self::Web(config, name) => ClientConnection::new(config, name),
        }
    }
}

impl Endpoint {
    pub fn relay(relay: &RelayEntry) -> Self {
        Self {
            address: relay.public_address.clone(),
            host: "lantern".into(),
            prefix: String::new(),
            is_cache: false,
            loopback_source: None,
            tls: Some(Trust::Key(relay.card.signing)),
        }
    }

    /// From `http[s]://HOST[:PORT][/PATH]`.
    pub fn cache(url: &str) -> Option<Self> {
        let url = Url::parse(url).ok()?;
        let login = &url[Position::BeforeUsername..Position::BeforeHost];
        if !login.is_empty() || !url[Position::AfterPath..].is_empty() {
            return None;
        }
        let name = url.host_str()?;
        let server = ServerName::try_from(name.trim_matches(['[', ']']).to_owned()).ok()?;
        Some(Self {
            address: format!("{name}:{}", url.port_or_known_default()?),
            host: url[Position::BeforeHost..Position::AfterPort].into(),
            prefix: url.path().trim_end_matches('/').into(),
            is_cache: true,
            loopback_source: None,
            tls: match url.scheme() {
                "http" => None,
                "https" => Some(Trust::Web(web_client(), server)),
                _ => return None,
            },
        })
    }
}

/// Trusts the machine's authorities, and Mozilla's too, since phones keep theirs out of reach.
fn web_client() -> Arc<ClientConfig> {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    // A session ticket would link a phone's visits.
    config.resumption = rustls::client::Resumption::disabled();
    Arc::new(config)
}
