//! The phone library's two halves, as the workers in web/ call them. Each worker has an instance of
//! its own, so the reader's memory never holds a key.

mod fault;
mod keeper;
mod reader;
