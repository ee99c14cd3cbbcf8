//! TLS 1.3 in which a peer is its Ed25519 key in the directory.
//!
//! Certificates are self-signed wrappers for that key, so that ordinary clients can connect. Their names
//! and dates mean nothing. Sessions are never resumed: a ticket would link a phone's visits.

use std::sync::{Arc, LazyLock};

use lantern_protocol::{Identity, PublicKey};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoClientAuth, NoServerSessionStorage, ParsedCertificate};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use zeroize::Zeroizing;

use crate::web_certificate::{ByClient, WebCertificate};

pub(crate) const NAME: &str = "lantern";
/// The DER that precedes an Ed25519 public key and an Ed25519 seed (RFC 8410).
const PUBLIC_KEY_DER: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SEED_DER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = aws_lc_rs::default_provider();
    // AES-128 matches the strength of the rest, and every page is encrypted once for each phone.
    let first = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != first);
    Arc::new(provider)
});

/// A client makes a key for several of its groups at each dial, and P-384's takes longer than all the rest.
static PHONE_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        kx_groups: vec![
            aws_lc_rs::kx_group::X25519MLKEM768,
            aws_lc_rs::kx_group::X25519,
        ],
        ..CryptoProvider::clone(&PROVIDER)
    })
});

/// Links use a suite of their own. QUIC needs the standard one for its first packets, whose key is public.
static MESH_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            (&*crate::suite::SUITE).into(),
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ],
        ..aws_lc_rs::default_provider()
    })
});

/// An identity, ready for handshakes.
#[derive(Clone, Debug)]
pub struct Credentials {
    identity: Arc<Identity>,
    certified: Arc<SingleCertAndKey>,
    web: Option<Arc<WebCertificate>>,
}

impl Credentials {
    pub fn new(identity: &Identity) -> Self {
        let (certificate, key) = self_signed(identity);
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        let certified = CertifiedKey::from_der(vec![certificate.der().clone()], key, &PROVIDER);
        Self {
            identity: Arc::new(identity.clone()),
            certified: Arc::new(certified.expect("a matching key").into()),
            web: None,
        }
    }

    /// The public listener will show browsers this certificate instead.
    pub fn with_web_certificate(self, web: Option<Arc<WebCertificate>>) -> Self {
        Self { web, ..self }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// For the listener that phones use. Clients stay anonymous.
    pub fn public_server(&self) -> Arc<ServerConfig> {
        let mut config = Arc::unwrap_or_clone(self.server(&PROVIDER, Arc::new(NoClientAuth)));
        if let Some(web) = self.web.clone() {
            let pinned = self.certified.clone();
            config.cert_resolver = Arc::new(ByClient { web, pinned });
        }
        Arc::new(config)
    }

    /// For the listener that agents and relays use. Any key may connect: look up [`peer_key`] in
    /// the directory before reading from it.
    pub fn mesh_server(&self) -> Arc<ServerConfig> {
        self.server(&MESH_PROVIDER, Arc::new(Pin(None)))
    }

    /// For a link's QUIC connection, which only the holder of `client` may make.
    pub fn server_for(&self, client: PublicKey) -> Arc<ServerConfig> {
        self.server(&MESH_PROVIDER, Arc::new(Pin(Some(client))))
    }

    pub fn client(&self, server: PublicKey) -> Arc<ClientConfig> {
        let mut config = pinned_client(&MESH_PROVIDER, server);
        config.client_auth_cert_resolver = self.certified.clone();
        Arc::new(config)
    }

    fn server(
        &self,
        provider: &Arc<CryptoProvider>,
        clients: Arc<dyn ClientCertVerifier>,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(self.certified.clone());
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Arc::new(config)
    }
}

/// For a phone: accepts `server` alone, and shows no key of its own.
pub fn anonymous_client(server: PublicKey) -> Arc<ClientConfig> {
    Arc::new(pinned_client(&PHONE_PROVIDER, server))
}

fn pinned_client(provider: &Arc<CryptoProvider>, server: PublicKey) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pin(Some(server))))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// The name to give rustls when connecting. It is neither sent nor checked.
pub fn server_name() -> ServerName<'static> {
    ServerName::try_from(NAME).expect("a valid name")
}

/// The key that the other end proved in the handshake.
pub fn peer_key(connection: &rustls::CommonState) -> Option<PublicKey> {
    key_in(connection.peer_certificates()?.first()?).ok()
}

/// The certificate and the private key in PEM, for a cache that answers in a relay's name.
pub fn pem(identity: &Identity) -> (String, Zeroizing<String>) {
    let (certificate, key) = self_signed(identity);
    (certificate.pem(), Zeroizing::new(key.serialize_pem()))
}

fn self_signed(identity: &Identity) -> (rcgen::Certificate, rcgen::KeyPair) {
    let der = Zeroizing::new([SEED_DER, identity.seed()].concat());
    let key = rcgen::KeyPair::try_from(der.as_slice()).expect("any seed is an Ed25519 key");
    let mut params = rcgen::CertificateParams::new([NAME.to_owned()]).expect("a valid name");
    // A fixed serial number gives every handshake the same size.
    params.serial_number = Some(1.into());
    (params.self_signed(&key).expect("Ed25519 can sign"), key)
}

fn key_in(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let der = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    der.strip_prefix(PUBLIC_KEY_DER)
        .and_then(|key| key.try_into().ok())
        .map(PublicKey)
        .ok_or(CertificateError::BadEncoding.into())
}

/// Accepts one key, or any Ed25519 key.
#[derive(Debug)]
struct Pin(Option<PublicKey>);

impl Pin {
    fn check(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let key = key_in(certificate)?;
        match self.0.is_none_or(|pinned| pinned == key) {
            true => Ok(()),
            false => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signed, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate)
            .map(|()| ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Pin {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate)
            .map(|()| ClientCertVerified::assertion())
    }

    handshake_signatures!();
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    fn handshake(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> [Connection; 2] {
        let client = ClientConnection::new(client, server_name()).unwrap();
        let mut ends: [Connection; 2] =
            [client.into(), ServerConnection::new(server).unwrap().into()];
        while ends.iter().any(|end| end.wants_write()) {
            let mut flight = Vec::new();
            ends[0].write_tls(&mut flight).unwrap();
            let mut unread = &flight[..];
            while !unread.is_empty() {
                ends[1].read_tls(&mut unread).unwrap();
                ends[1].process_new_packets().unwrap();
            }
            ends.swap(0, 1);
        }
        assert!(ends.iter().all(|end| !end.is_handshaking()));
        ends
    }

    #[test]
    fn a_link_agrees_on_the_suite_that_survives_a_repeated_nonce() {
        let me = Credentials::new(&Identity::generate(&mut rand::rng()));
        let key = me.identity().card().signing;
        for server in [me.mesh_server(), me.server_for(key)] {
            for end in handshake(me.client(key), server) {
                assert_eq!(
                    end.negotiated_cipher_suite(),
                    Some((&*crate::suite::SUITE).into())
                );
            }
        }
    }

    #[test]
    fn a_relay_gives_no_session_ticket_even_to_a_client_that_takes_them() {
        let relay = Identity::generate(&mut rand::rng());
        let mut willing = Arc::unwrap_or_clone(anonymous_client(relay.card().signing));
        willing.resumption = Resumption::default();
        for end in handshake(willing.into(), Credentials::new(&relay).public_server()) {
            if let Connection::Client(client) = end {
                assert_eq!(client.tls13_tickets_received(), 0);
            }
        }
    }
}
