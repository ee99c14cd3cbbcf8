//! The agent's store, its backups and its secrets.

mod backups;
mod callers;
mod copies;
mod device;
mod requests;
