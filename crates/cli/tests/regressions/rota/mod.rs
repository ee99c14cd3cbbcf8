//! Rounds on a rota.

mod change;
mod turns;
mod world;
