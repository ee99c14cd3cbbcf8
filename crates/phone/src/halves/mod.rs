//! The two halves of a phone, for a shell whose threads share no memory, such as a browser's workers.
//!
//! The shell carries bytes between them, stores the keeper's rows, and brings the clocks and the
//! network. It must never make the reader wait for the keeper.

mod clocks;
mod keeper;
mod reader;
mod wire;

pub use clocks::Clocks;
pub use keeper::{KeeperHalf, RowChanges};
pub use reader::ReaderHalf;
