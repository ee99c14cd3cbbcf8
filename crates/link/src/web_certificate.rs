//! A certificate from a public authority, for browsers, which cannot pin a relay's key.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::tls::PROVIDER;

/// Such certificates last for weeks, and a program that renews them tells nobody.
const READ_AGAIN: Duration = Duration::from_secs(60);

/// Two PEM files: the chain, and its private key.
#[derive(Debug)]
pub struct WebCertificate {
    files: [PathBuf; 2],
    held: Mutex<(Arc<CertifiedKey>, Instant)>,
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
    pub fn load(chain: PathBuf, key: PathBuf) -> Result<Self, WebCertificateError> {
        let files = [chain, key];
        let held = Mutex::new((read(&files)?, Instant::now()));
        Ok(Self { files, held })
    }

    /// Files that are in the middle of being replaced leave the old one in use.
    fn at(&self, now: Instant) -> Arc<CertifiedKey> {
        let (certified, read_at) = &mut *self.held.lock();
        if now.duration_since(*read_at) >= READ_AGAIN {
            *read_at = now;
            _ = read(&self.files).map(|renewed| *certified = renewed);
        }
        certified.clone()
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
        if hello.alpn().is_some() {
            return Some(self.web.at(Instant::now()));
        }
        self.pinned.resolve(hello)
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
    let web = WebCertificate::load(chain.clone(), key.clone()).unwrap();
    let after = |minutes| web.at(Instant::now() + READ_AGAIN * minutes).cert[0].clone();

    std::fs::write(&chain, second.cert.pem()).unwrap();
    assert!(WebCertificate::load(chain, key.clone()).is_err());
    assert_eq!(after(1), *first.cert.der());
    std::fs::write(&key, second.signing_key.serialize_pem()).unwrap();
    assert_eq!(after(2), *second.cert.der());
}
