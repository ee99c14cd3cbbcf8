//! The bytes of a code, which enrolment also hashes.

use serde::Serialize;

pub(crate) const VERSION: u8 = 1;
/// Of an invitation whose terms are followed by the person's id, and then any key for replies.
pub(crate) const WITH_PERSON: u8 = 2;

pub(crate) fn body(code: &impl Serialize) -> Vec<u8> {
    body_of_version(VERSION, code)
}

pub(crate) fn body_of_version(version: u8, code: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(code, vec![version]).expect("a code holds only integers and arrays")
}
