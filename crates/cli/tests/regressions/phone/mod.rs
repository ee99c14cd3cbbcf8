//! What a phone shows and says.

mod held_up;
