//! Codes bytes by a model's frequencies, with range asymmetric numeral systems (Duda, 2013).
//!
//! Every symbol makes the state larger, so a decoder that is back at the first state has finished:
//! there is no length and no end marker.

/// The longest text, in bytes of UTF-8. Decoding stops there.
pub const MAX_TEXT_BYTES: usize = 4096;

/// How likely each byte is to come next. Each is below [`TOTAL`], and they add up to no more.
pub(super) type Frequencies = [u32; 256];
pub(super) const TOTAL: u32 = 1 << 16;

const FIRST_STATE: u32 = TOTAL;
/// While bytes remain, the state is kept at or above this.
const LOW_STATE: u32 = 1 << 24;

/// `model` is given each prefix of the text in turn, and must not rule out any byte of `text`.
pub(super) fn encode(text: &[u8], mut model: impl FnMut(&[u8]) -> Frequencies) -> Vec<u8> {
    let mut state = FIRST_STATE;
    let mut bytes = Vec::new();
    let mut shift_below = |limit: u32, state: &mut u32| {
        while *state >= limit {
            bytes.push(*state as u8);
            *state >>= 8;
        }
    };
    let range = |(index, &byte): (usize, &u8)| {
        let frequencies = model(&text[..index]);
        let start: u32 = frequencies[..byte.into()].iter().sum();
        (start, frequencies[usize::from(byte)])
    };
    let ranges: Vec<_> = text.iter().enumerate().map(range).collect();
    for (start, frequency) in ranges.into_iter().rev() {
        shift_below(frequency * TOTAL, &mut state);
        state = state / frequency * TOTAL + start + state % frequency;
    }
    shift_below(1, &mut state);
    bytes.reverse();
    bytes
}

pub(super) fn decode(
    mut bytes: &[u8],
    mut model: impl FnMut(&[u8]) -> Frequencies,
) -> Option<Vec<u8>> {
    let mut state = 0;
    let mut text = Vec::new();
    while text.len() <= MAX_TEXT_BYTES {
        while state < LOW_STATE
            && let Some(&byte) = bytes.split_off_first()
        {
            state = state << 8 | u32::from(byte);
        }
        if state <= FIRST_STATE {
            return (state == FIRST_STATE).then_some(text);
        }
        let frequencies = model(&text);
        let mut offset = state % TOTAL;
        let passes = |&frequency: &u32| offset.checked_sub(frequency).map(|rest| offset = rest);
        let byte = frequencies.iter().map_while(passes).count();
        state = state / TOTAL * frequencies.get(byte)? + offset;
        text.push(byte as u8);
    }
    None
}
