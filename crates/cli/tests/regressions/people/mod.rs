//! Enrolling, editing and cutting off.
