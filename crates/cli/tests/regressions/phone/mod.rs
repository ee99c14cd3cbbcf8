//! What a phone shows and says.
