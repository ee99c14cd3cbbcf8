//! What a stranger can take from a process.
