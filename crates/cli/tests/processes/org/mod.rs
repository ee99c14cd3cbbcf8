//! An organizer's day on a cluster of real processes, through the command line and HTTP alone.

mod audiences;
mod deputies;
mod drop;
mod interface;
mod restore;
mod sending;
mod service;
mod status;
mod streams;
mod world;
