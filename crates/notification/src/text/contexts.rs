//! What a model looks at to predict the next byte, the most telling first.

/// A one followed by the bytes, or one of the marks below.
pub(super) type Context = u128;

const MOST_BYTES: usize = size_of::<Context>() - 1;
const CHARACTERS: usize = 5;
/// The next byte continues a character.
const INSIDE: Context = 2;
/// Plus the first byte of the last character, which says what script it is in.
const SCRIPT: Context = 0x200;
/// Chinese, Japanese and Korean characters start with this byte or a higher one, and count as one script.
const EAST_ASIAN: u8 = 0xe3;

/// The last four bytes, three, and so on. Codings 1 and 3 use them.
pub(super) fn bytes(history: &[u8]) -> Vec<Context> {
    let starts = history.len().saturating_sub(4)..=history.len();
    starts.map(|start| pack(&history[start..])).collect()
}

/// The last five characters, four, and so on, and then the last one's script. A context that starts
/// inside a character would mix up letters that only share their last byte.
pub(super) fn characters(history: &[u8]) -> Vec<Context> {
    let window = &history[history.len().saturating_sub(MOST_BYTES)..];
    let starts = Vec::from_iter((0..window.len()).filter(|at| window[*at] & 0xc0 != 0x80));
    let recent = &starts[starts.len().saturating_sub(CHARACTERS)..];
    let mut contexts = Vec::from_iter(recent.iter().map(|start| pack(&window[*start..])));
    match recent.last().map(|start| &window[*start..]) {
        Some(last @ [first @ 0xc0..0xf5, ..]) if last.len() < first.leading_ones() as usize => {
            contexts.push(INSIDE);
        }
        Some([first @ 0xc0..0xf5, ..]) => {
            contexts.extend([SCRIPT + Context::from(EAST_ASIAN.min(*first)), pack(&[])]);
        }
        _ => contexts.push(pack(&[])),
    }
    contexts
}

fn pack(bytes: &[u8]) -> Context {
    (bytes.iter()).fold(1, |context, &byte| context << 8 | Context::from(byte))
}
