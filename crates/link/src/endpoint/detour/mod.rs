//! Detours: a link whose path is cut is made again through a third relay, the go-between.
//!
//! The dialler opens a [pipe](pipes) on its link to the go-between, which opens one on its own link to the
//! target and copies between the two. The ends then make an ordinary link over that, with their own TLS.
//! So the go-between sees only sizes and times, and can only delay the link or end it.

mod go_between;
mod pipes;
mod routes;

pub use go_between::GoBetween;
pub(super) use routes::Routes;

#[cfg(test)]
mod tests;
