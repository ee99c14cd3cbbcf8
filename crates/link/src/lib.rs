//! Dialling, TLS pinned by the directory, and the links that carry messages between agents and relays.
//!
//! [`session`] is a link's protocol, without I/O, and `endpoint` runs it. See docs/links.md.

pub mod bind;
pub mod dial;
#[cfg(feature = "async")]
mod endpoint;
#[cfg(feature = "async")]
pub mod session;
mod suite;
pub mod tls;
mod web_certificate;

#[cfg(feature = "async")]
pub use endpoint::{
    Acceptor, Dialler, GoBetween, Link, Meter, Receiver, Sender, Waits, connect, is_displaced,
};
#[cfg(feature = "async")]
pub use session::{MAX_FRAME_BYTES, Order, Stats, Traffic, encode};
pub use tls::Credentials;
pub use web_certificate::{WebCertificate, WebCertificateError};
