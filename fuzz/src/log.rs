//! The framing of a replica's log.

pub const HEADER_BYTES: usize = 8;
pub const FRAME_HEAD_BYTES: usize = 12;

pub fn frame(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_le_bytes();
    let checks = [crc32fast::hash(&length), crc32fast::hash(body)].map(u32::to_le_bytes);
    [&length, checks.as_flattened(), body].concat()
}
