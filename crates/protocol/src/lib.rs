//! Public formats: the signed directory, pages and receipts.
//!
//! Every role links this crate, so it holds nothing that can tell real bytes from cover. It opens
//! no socket. The modules that touch the disk or read the time exist only on Unix, so a build for
//! WebAssembly shows that nothing else needs them.

mod abridged;
pub mod answer;
mod budget;
mod certificate;
#[cfg(unix)]
pub mod clock;
mod contact;
pub mod costs;
mod directory;
#[cfg(unix)]
mod directory_store;
mod duty;
pub mod egress;
mod entries;
pub mod feed;
#[cfg(unix)]
pub mod files;
pub mod fixed_bytes;
pub mod founding;
#[cfg(unix)]
pub mod fresh;
mod half_aggregate;
mod hash;
mod history;
mod identity;
mod ids;
mod index;
#[cfg(unix)]
mod key_file;
mod lanes;
mod layout;
mod lookups;
mod offers;
pub mod old;
mod paces;
pub mod page;
mod places;
pub mod planted;
mod receipt;
mod release;
mod repair;
pub mod reply_drop;
mod settings;
mod signed;
pub mod sizing;
mod stretch;
mod turns;
mod word;

pub use abridged::Changes;
pub use budget::Budget;
pub use certificate::{Certificate, CertificateError};
pub use contact::{LastContact, Pass};
pub use directory::{Directory, DirectoryError, Keys};
#[cfg(unix)]
pub use directory_store::DirectoryStore;
pub use entries::{OrganizerEntry, RelayEntry};
pub use hash::Hash;
pub use history::{Directories, NamingError};
pub use identity::{Card, Identity, PublicKey, Signature};
pub use ids::{Bucket, OrganizerId, PageNumber, RelayId, Round, Shard};
pub use layout::{CHANNEL_MEMBERS, ChannelKey, Layout, LayoutId};
pub use offers::{Columns, OfferTree, Offers, OwnOffer};
pub use old::receipt::{ColumnHash, PageHashes, ReceiptKey};
pub use page::{CertifiedPage, Header, Page, PageError};
pub use places::{BodyHash, Places};
pub use receipt::{CertifiedReceipt, Receipt};
pub use release::{MalformedRelease, Release};
pub use repair::Repair;
pub use settings::{DAY_MS, PaceFor, RecordFormat, Settings};
pub use signed::SignedDirectory;
pub use stretch::Stretch;
pub use turns::{NextTurn, Share};
pub use word::Word;
