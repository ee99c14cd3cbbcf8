//! Printing what people typed.

use std::io::{self, ErrorKind, Write, stderr, stdout};

use anyhow::Context;
use jiff::Timestamp;
use jiff::tz::TimeZone;

/// Prints one line: the value as JSON, or what `describe` says of it. If nothing reads the output any more,
/// as after `head`, the command goes on, and ends as it would have.
pub fn answer<T: serde::Serialize>(
    value: &T,
    json: bool,
    describe: impl FnOnce(&T) -> String,
) -> anyhow::Result<()> {
    unless_unread(deliver(value, json, describe))
}

/// Takes it for no failure that nothing reads the output.
pub fn unless_unread(printed: anyhow::Result<()>) -> anyhow::Result<()> {
    let is_unread = |it: &io::Error| it.kind() == ErrorKind::BrokenPipe;
    match printed {
        Err(error) if error.downcast_ref().is_some_and(is_unread) => Ok(()),
        printed => printed,
    }
}

/// As [`answer`], for a line without which there is no point in going on.
pub fn deliver<T: serde::Serialize>(
    value: &T,
    json: bool,
    describe: impl FnOnce(&T) -> String,
) -> anyhow::Result<()> {
    let line = match json {
        true => serde_json::to_string(value)?,
        false => describe(value),
    };
    writeln!(stdout(), "{line}").context("cannot print the answer")
}

/// A line on standard error. Unlike `eprintln!`, it does not end the program when the disk is full.
pub fn remark(line: &str) {
    _ = writeln!(stderr(), "{line}");
}

/// A text of several lines, each after `margin`. It keeps its tabs.
pub fn quoted(text: &str, margin: &str) -> String {
    let line = |line: &str| {
        let cells = Vec::from_iter(line.split('\t').map(plain));
        format!("{margin}{}", cells.join("\t"))
    };
    let text = text.replace("\r\n", "\n");
    Vec::from_iter(text.split_terminator(is_line_break).map(line)).join("\n")
}

fn is_line_break(character: char) -> bool {
    matches!(character, '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}')
}

/// A text that stays in its line and its column: tabs and line breaks become spaces.
///
/// Escapes what a terminal would act on, and the override that shows text backwards. Other marks of
/// direction pass, and are closed at the end so that they reorder nothing but their own text.
pub fn plain(text: &str) -> String {
    const END_EMBEDDING: char = '\u{202c}';
    const END_ISOLATE: char = '\u{2069}';
    let (mut plain, mut open) = (String::with_capacity(text.len()), Vec::new());
    for character in text.chars() {
        match character {
            '\u{202a}' | '\u{202b}' | '\u{202d}' => open.push(END_EMBEDDING),
            '\u{2066}'..='\u{2068}' => open.push(END_ISOLATE),
            END_EMBEDDING | END_ISOLATE => _ = open.pop_if(|end| *end == character),
            _ => {}
        }
        if character == '\t' || is_line_break(character) {
            plain.push(' ');
        } else if character.is_control() || character == '\u{202e}' {
            plain.extend(character.escape_default());
        } else {
            plain.push(character);
        }
    }
    plain.extend(open.into_iter().rev());
    plain
}

pub fn time(unix_ms: u64) -> String {
    let time = i64::try_from(unix_ms)
        .ok()
        .and_then(|ms| Timestamp::from_millisecond(ms).ok());
    let zoned = time.unwrap_or(Timestamp::MAX).to_zoned(TimeZone::system());
    zoned.strftime("%Y-%m-%d %H:%M:%S %Z").to_string()
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_cannot_drive_the_terminal() {
        let shown = super::plain("a\x1b[2J\r\u{9b}\u{202e}b, مرحبا");
        assert_eq!(shown, "a\\u{1b}[2J \\u{9b}\\u{202e}b, مرحبا");
    }

    #[test]
    fn pasted_white_space_is_shown_as_white_space_and_cannot_leave_the_margin() {
        let pasted = "Flat 3B\t09:00\r\nb\rc\u{b}d\u{c}e\u{85}f\u{2028}g\u{2029}\nh\n";
        let lines = "|Flat 3B\t09:00\n|b\n|c\n|d\n|e\n|f\n|g\n|\n|h";
        assert_eq!(super::quoted(pasted, "|"), lines);
        assert_eq!(super::plain(pasted), "Flat 3B 09:00  b c d e f g  h ");
    }

    #[test]
    fn marks_of_direction_pass_and_end_with_their_text() {
        let number = "\u{200f}اتصل \u{202a}+44 7700\u{202c} \u{2066}3B\u{2069}";
        assert_eq!(super::plain(number), number);
        let unclosed = "\u{2067}שלום \u{202a}3B";
        assert_eq!(
            super::plain(unclosed),
            format!("{unclosed}\u{202c}\u{2069}")
        );
    }
}
