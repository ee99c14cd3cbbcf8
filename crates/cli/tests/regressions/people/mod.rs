//! Enrolling, editing and cutting off.

mod housemates;
mod twins;
