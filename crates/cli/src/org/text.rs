//! An alert's text on the command line, where `-` stands for standard input.

use std::io::{Read, stdin};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use lantern_agent::MAX_TEXT_BYTES;

/// Leaves room for a byte order mark and a last line break, so that the agent judges the length.
const MOST_READ: usize = 2 * MAX_TEXT_BYTES;

pub fn read(argument: &str) -> Result<String> {
    static IS_READ: AtomicBool = AtomicBool::new(false);
    if argument != "-" {
        return Ok(argument.into());
    }
    ensure!(
        !IS_READ.swap(true, Relaxed),
        "only one text can come from standard input"
    );
    let mut bytes = Vec::new();
    stdin().take(MOST_READ as u64).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() < MOST_READ,
        "standard input has over {MAX_TEXT_BYTES} bytes, which is the limit for a text"
    );
    let text = str::from_utf8(&bytes).context("standard input is not UTF-8 text")?;
    let text = text.trim_start_matches('\u{feff}');
    Ok(text.trim_end_matches(['\r', '\n']).into())
}

/// The same as an option's value, which `--` cannot escape. If she left the text out, the next option stands here.
pub fn read_value(argument: &str) -> Result<String> {
    let name = argument.strip_prefix("--");
    let is_option =
        name.is_some_and(|it| it.chars().next().is_none_or(|it| it.is_ascii_alphabetic()));
    ensure!(
        !is_option && argument != "-h",
        "expected a text, and not {argument:?}; if it is the text, put - in its place and give it on standard input"
    );
    read(argument)
}

/// The same among options. A text may start with a minus, but a mistyped option must not be sent as one.
pub fn read_positional(argument: &str) -> Result<String> {
    let name = argument.trim_start_matches('-');
    let is_option = name != argument && name.starts_with(|it: char| it.is_ascii_alphabetic());
    let mut escaped = std::env::args_os().skip_while(|it| it != "--");
    ensure!(
        !is_option || escaped.any(|it| it == argument),
        "there is no such option; if it is the text, put it last, with -- before it"
    );
    read(argument)
}
