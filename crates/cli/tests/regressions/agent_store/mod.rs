//! The agent's store, its backups and its secrets.
