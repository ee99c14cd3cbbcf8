//! The bytes of a code, which enrolment also hashes.

use serde::Serialize;

pub(crate) const VERSION: u8 = 1;

pub(crate) fn body(code: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(code, vec![VERSION]).expect("a code holds only integers and arrays")
}
