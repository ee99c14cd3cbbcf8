//! What a replica keeps, and the files that keep it.

mod archive;
mod bookmark;
mod disk;
mod file;
mod image;
mod interface;
mod record;
#[cfg(test)]
mod tests;
mod threads;
mod upgrade;
mod wal;

pub use archive::{Archive, ReadError};
pub(crate) use disk::Folder;
pub(crate) use image::{Image, Promises, Update};
pub(crate) use interface::{Done, Found, Job, Lane, Pages, Read, Store, StoreError};
pub(crate) use threads::DiskStore;
