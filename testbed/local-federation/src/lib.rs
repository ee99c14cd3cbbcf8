//! A federation for demos, replays and tests. In a real one, nobody holds more than her own key.

pub mod founding;
