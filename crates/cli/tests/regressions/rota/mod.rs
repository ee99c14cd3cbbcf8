//! Rounds on a rota.
