//! An organizer's day on a cluster of real processes, through the command line and HTTP alone.

mod audiences;
mod deputies;
mod drop;
mod following;
mod interface;
mod mail_merge;
mod monitoring;
mod restore;
mod sending;
mod service;
mod status;
mod streams;
mod tokens;
mod world;
