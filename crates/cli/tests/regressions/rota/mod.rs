//! Rounds on a rota.

mod turns;
mod world;
