//! A certificate from a public authority, for browsers, which cannot pin a relay's key.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::tls::PROVIDER;

/// Such certificates last for weeks, and a program that renews them tells nobody.
const READ_AGAIN: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(1);

/// Two PEM files: the chain, and its private key.
#[derive(Debug)]
pub struct WebCertificate {
    files: [PathBuf; 2],
    held: Mutex<Held>,
}

#[derive(Debug, Default)]
struct Held {
    certified: Option<Arc<CertifiedKey>>,
    read_at: Option<Instant>,
    has_failed: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum WebCertificateError {
    #[error("cannot read {0}: {1}")]
    File(PathBuf, pem::Error),
    #[error("the certificate for browsers and its key cannot be used together: {0}")]
    Pair(#[from] rustls::Error),
}

/// Browsers always name their protocols with ALPN. Phones and relays never do.
#[derive(Debug)]
pub(crate) struct ByClient {
    pub web: Arc<WebCertificate>,
    pub pinned: Arc<dyn ResolvesServerCert>,
}

impl WebCertificate {
    /// Until the files can be read, browsers are shown the relay's own certificate, which they refuse.
    pub fn new(chain: PathBuf, key: PathBuf) -> Self {
        Self {
            files: [chain, key],
            held: Mutex::default(),
        }
    }

    /// Says why the files cannot be used now.
    pub fn check(&self) -> Result<(), WebCertificateError> {
        read(&self.files).map(drop)
    }

    /// The certificate in use, and whether the last reading of its files failed.
    pub fn review(&self) -> (Option<CertificateDer<'static>>, bool) {
        let held = self.at(Instant::now());
        let chain = held.certified.as_ref().map(|it| &it.cert);
        (chain.and_then(|it| it.first().cloned()), held.has_failed)
    }

    /// Files that are in the middle of being replaced leave the old one in use.
    fn at(&self, now: Instant) -> MutexGuard<'_, Held> {
        let mut held = self.held.lock();
        let wait = if held.has_failed { RETRY } else { READ_AGAIN };
        if held.read_at.is_none_or(|at| now >= at + wait) {
            let renewed = read(&self.files).ok();
            (held.read_at, held.has_failed) = (Some(now), renewed.is_none());
            held.certified = renewed.or(held.certified.take());
        }
        held
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> Result<Arc<CertifiedKey>, WebCertificateError> {
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates = certificates.map_err(|it| WebCertificateError::File(chain.clone(), it))?;
    let secret = PrivateKeyDer::from_pem_file(key)
        .map_err(|it| WebCertificateError::File(key.clone(), it))?;
    Ok(CertifiedKey::from_der(certificates, secret, &PROVIDER)?.into())
}

impl ResolvesServerCert for ByClient {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let web = (hello.alpn()).and_then(|_| self.web.at(Instant::now()).certified.clone());
        web.or_else(|| self.pinned.resolve(hello))
    }
}

#[test]
fn a_renewed_certificate_is_taken_up_once_both_its_files_are_there() {
    let folder = tempfile::tempdir().unwrap();
    let [chain, key] = ["chain.pem", "key.pem"].map(|name| folder.path().join(name));
    let new = || rcgen::generate_simple_self_signed(["example.org".into()]).unwrap();
    let (first, second) = (new(), new());
    std::fs::write(&chain, first.cert.pem()).unwrap();
    std::fs::write(&key, first.signing_key.serialize_pem()).unwrap();
    let web = WebCertificate::new(chain.clone(), key.clone());
    let after = |minutes| {
        web.at(Instant::now() + READ_AGAIN * minutes)
            .certified
            .clone()
            .unwrap()
            .cert[0]
            .clone()
    };
    assert_eq!(after(0), *first.cert.der());

    std::fs::write(&chain, second.cert.pem()).unwrap();
    assert!(web.check().is_err());
    assert_eq!(after(1), *first.cert.der());
    std::fs::write(&key, second.signing_key.serialize_pem()).unwrap();
    assert_eq!(after(2), *second.cert.der());
}
