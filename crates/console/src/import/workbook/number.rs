//! A number as its cell shows it: 7 as `00007`, 612.5 as `£612.50`, 43528 as `04/03/2019`.
//!
//! What cannot be shown exactly is a bad cell, since a near miss is a wrong date or amount.

use ssfmt::{DateSystem, FormatOptions, NumberFormat, format_code_from_id};

use super::code::{self, Piece, Section};
use crate::import::cell::UNSHOWN;

/// Excel's own bound.
const MAX_CODE_CHARS: usize = 255;
/// The day after 31 December 9999.
const END_OF_DATES: f64 = 2_958_466.0;
/// Lower ids are the standard's.
const FIRST_CUSTOM_ID: u32 = 164;
const DATE: &str = "yyyy-mm-dd";

#[derive(Default)]
pub enum Format {
    #[default]
    General,
    Sections(Vec<Section>),
    Unknown,
}

impl Format {
    /// Some formats follow the settings of the computer that shows them, which the file does not
    /// give. Those dates are written year first, which nobody reads in the wrong order.
    pub fn built_in(id: u32) -> Self {
        let code = match id {
            14 | 27..=31 | 36 | 50..=54 | 57 | 58 => Some(DATE),
            // Times in Chinese, and dates in Japanese.
            34 | 35 | 55 | 56 => Some("[<1]hh:mm;yyyy-mm-dd"),
            22 => Some("yyyy-mm-dd hh:mm"),
            32 | 33 => Some("hh:mm"),
            47 => Some("mm:ss.0"),
            5 | 6 | 41 | 42 => Some("#,##0"),
            7 | 8 | 43 | 44 => Some("#,##0.00"),
            FIRST_CUSTOM_ID.. => Some(""),
            _ => format_code_from_id(id),
        };
        code.map_or(Self::Unknown, Self::custom)
    }

    pub fn custom(code: &str) -> Self {
        let lowercase = code.to_lowercase();
        let sections = match () {
            () if matches!(&*lowercase, "general" | "@" | "") => return Self::General,
            () if code.chars().count() > MAX_CODE_CHARS => None,
            () => code::parse(code),
        };
        let has_hours = |it: &Section| it.pieces.iter().any(|it| matches!(it, Piece::Date('h', _)));
        let sections = match sections {
            Some(all) if names_months_in_another_language(&lowercase) => {
                let has_time = all.iter().any(has_hours);
                code::parse(if has_time { "yyyy-mm-dd hh:mm" } else { DATE })
            }
            sections => sections,
        };
        sections.map_or(Self::Unknown, Self::Sections)
    }

    pub fn is_date(&self) -> bool {
        matches!(self, Self::Sections(all) if all.iter().any(Section::is_date))
    }

    pub fn show(&self, number: f64, date_system: DateSystem) -> String {
        let shown = match self {
            _ if !number.is_finite() => return "#NUM!".into(),
            Self::General => return general(number),
            Self::Sections(sections) => show(sections, number, date_system),
            Self::Unknown => None,
        };
        // A format pads with spaces to line up a column, as between a currency and its amount.
        let shown = shown.map(|it| Vec::from_iter(it.split_whitespace()).join(" "));
        (shown.filter(|it| !it.is_empty() || number == 0.0)).unwrap_or(UNSHOWN.into())
    }

    /// `None` if the format adds nothing to a text.
    pub fn show_text(&self, text: &str) -> Option<String> {
        let Self::Sections(sections) = self else {
            return None;
        };
        let section = (sections.get(3)).or(sections.last().filter(|it| it.is_text))?;
        let shown = join(&section.pieces, text).filter(|it| !it.trim().is_empty());
        match shown {
            _ if text.trim().is_empty() => None,
            Some(shown) => (shown.trim() != text.trim()).then_some(shown),
            None => Some(UNSHOWN.into()),
        }
    }
}

fn show(sections: &[Section], number: f64, date_system: DateSystem) -> Option<String> {
    let sections = match sections {
        [numbers @ .., last] if !numbers.is_empty() && (last.is_text || numbers.len() == 3) => {
            numbers
        }
        all => all,
    };
    let (section, is_signed) = choose(sections, number)?;
    let size = number.abs();
    let shown = match () {
        () if section.is_date() && number < 0.0 => None,
        () if section.is_date() => date(&section.pieces, number, date_system),
        () if section.pieces.iter().any(is_placeholder) => amount(&section.pieces, size),
        () => join(&section.pieces, &general(size)),
    }?;
    let is_minus = is_signed && number < 0.0 && shown.contains(|it| ('1'..='9').contains(&it));
    Some(if is_minus {
        format!("-{}", shown.trim_start())
    } else {
        shown
    })
}

/// The section for a number, and whether a minus must be put before what it shows.
fn choose(sections: &[Section], number: f64) -> Option<(&Section, bool)> {
    if sections.iter().all(|it| it.condition.is_none()) {
        return match sections {
            // Only its colour says that it is negative.
            [plus, minus, ..]
                if number < 0.0 && minus.is_coloured && minus.pieces == plus.pieces =>
            {
                None
            }
            [_, minus, ..] if number < 0.0 => Some((minus, false)),
            [_, _, zero] if number == 0.0 => Some((zero, false)),
            _ => Some((&sections[0], true)),
        };
    }
    let is_last = |index| index + 1 == sections.len();
    for (index, section) in sections.iter().enumerate() {
        match section.admits(number) {
            // Spreadsheets differ over the sign, unless the section is plainly for both signs or one.
            Some(true) if number < 0.0 => {
                let takes = |it| section.admits(it) == Some(true);
                let is_signed = takes(f64::MIN_POSITIVE);
                return (is_signed || (index == 0 && !takes(0.0) && takes(-f64::MIN_POSITIVE)))
                    .then_some((section, is_signed));
            }
            Some(true) => return Some((section, false)),
            None if number < 0.0 || index == 0 => return None,
            None if is_last(index) => return Some((section, false)),
            Some(false) | None => {}
        }
    }
    None
}

/// Pieces that have no place for digits.
fn join(pieces: &[Piece], value: &str) -> Option<String> {
    let text = |piece: &Piece| match piece {
        Piece::Sign(sign) if sign == "%" || is_placeholder(piece) => None,
        Piece::Literal(text) | Piece::Sign(text) => Some(text.clone()),
        Piece::Value => Some(value.into()),
        _ => None,
    };
    pieces.iter().map(text).collect()
}

fn is_sign(piece: &Piece, signs: &str) -> bool {
    matches!(piece, Piece::Sign(it) if signs.contains(&**it))
}

fn is_placeholder(piece: &Piece) -> bool {
    is_sign(piece, "0#?")
}

/// The formatter lays out the digits, which are then checked. What stands round them is put there here.
fn amount(pieces: &[Piece], size: f64) -> Option<String> {
    let start = pieces.iter().position(|it| is_sign(it, "0#?."))?;
    let end = pieces.iter().rposition(|it| is_sign(it, "0123456789#?"))? + 1;
    let (before, digits, after) = (&pieces[..start], pieces.get(start..end)?, &pieces[end..]);
    let commas = after.iter().take_while(|it| is_sign(it, ",")).count();
    let percents = pieces.iter().filter(|it| is_sign(it, "%")).count();
    let size = size * 100_f64.powi(percents as i32) / 1000_f64.powi(commas as i32);
    let around = |pieces: &[Piece]| {
        let text = |piece: &Piece| match piece {
            Piece::Literal(text) | Piece::Sign(text) => Some(text.clone()),
            _ => None,
        };
        pieces.iter().map(text).collect::<Option<String>>()
    };
    let written = |piece: &Piece| match piece {
        Piece::Sign(sign) if sign != "%" => Some(sign.clone()),
        Piece::Literal(text) if text == " " => Some(text.clone()),
        Piece::Literal(text) => Some(text.chars().flat_map(|it| ['\\', it]).collect()),
        _ => None,
    };
    let code: String = digits.iter().map(written).collect::<Option<_>>()?;
    let has_exponent = digits.iter().any(|it| is_sign(it, "E+E-e+e-"));
    let shown = match digits.iter().any(|it| is_sign(it, "/")) {
        // The formatter multiplies by the denominator.
        true if size >= 1e4 => None,
        true => formatted(&code, size, DateSystem::default()),
        false if has_exponent => formatted(&code, size, DateSystem::default()),
        false => {
            let decimals = digits.iter().skip_while(|it| !is_sign(it, "."));
            let places = decimals.filter(|it| is_placeholder(it)).count();
            let scale = 10_f64.powi(places as i32);
            // 1.005 is stored as a little less, and a spreadsheet still shows it as 1.01.
            let units = general(size * scale).parse::<f64>().ok()?.round();
            let shown = formatted(&code, units / scale, DateSystem::default());
            let figures = |text: &str| {
                let figures = String::from_iter(text.matches(|it: char| it.is_ascii_digit()));
                figures.trim_matches('0').to_owned()
            };
            shown.filter(|it| units < 1e15 && figures(it) == figures(&units.to_string()))
        }
    }?;
    Some([around(before)?, shown, around(&after[commas..])?].concat())
}

fn date(pieces: &[Piece], number: f64, date_system: DateSystem) -> Option<String> {
    let has = |wanted: fn(&Piece) -> bool| pieces.iter().any(wanted);
    let places = pieces.iter().filter(|it| is_sign(it, "0")).count() as u32;
    // A day with no month may have lost it to the minutes.
    let lacks_month = has(|it| matches!(it, Piece::Date('d', 1 | 2)))
        && has(|it| matches!(it, Piece::Date('n', _)))
        && !has(|it| matches!(it, Piece::Date('m', _)));
    if places > 3 || number >= END_OF_DATES || lacks_month {
        return None;
    }
    let per_second = 10_u64.pow(places);
    let ticks = (number * 86_400.0 * per_second as f64).round() as u64;
    let seconds = ticks / per_second;
    let (day, hour) = ((seconds / 86_400) as f64, seconds / 3600 % 24);
    let fraction = format!("{:01$}", ticks % per_second, places as usize);
    let mut fraction = fraction.chars();
    let padded = |number: u64, width: &usize| Some(format!("{number:00$}", (*width).min(2)));
    let text = |piece: &Piece| match piece {
        Piece::Date('h', width) if has(|it| matches!(it, Piece::Half(_))) => {
            padded((hour + 11) % 12 + 1, width)
        }
        Piece::Date('h', width) => padded(hour, width),
        Piece::Date('n', width) => padded(seconds / 60 % 60, width),
        Piece::Date('s', width) => padded(seconds % 60, width),
        Piece::Date('y', 3) => formatted("yyyy", day, date_system),
        Piece::Date(unit, width) => formatted(&unit.to_string().repeat(*width), day, date_system),
        Piece::Elapsed('h', width) => padded(seconds / 3600, width),
        Piece::Elapsed('m', width) => padded(seconds / 60, width),
        Piece::Elapsed(_, width) => padded(seconds, width),
        Piece::Half(both) => {
            let half = both.split('/').nth(usize::from(hour >= 12))?;
            Some(if half.len() > 1 {
                half.to_uppercase()
            } else {
                half.into()
            })
        }
        Piece::Sign(sign) if sign == "0" => fraction.next().map(String::from),
        piece => join(std::slice::from_ref(piece), "").filter(|_| *piece != Piece::Value),
    };
    pieces.iter().map(text).collect()
}

fn formatted(code: &str, number: f64, date_system: DateSystem) -> Option<String> {
    let options = FormatOptions {
        date_system,
        ..FormatOptions::default()
    };
    let format = NumberFormat::parse(code).ok().filter(|_| number < 1e15)?;
    format.try_format(number, &options).ok()
}

/// The formatter knows only English names. A tag such as `[$-40c]` ends in its language, and
/// `[$-f800]` is the long date of the computer that shows it.
fn names_months_in_another_language(code: &str) -> bool {
    let tag = code.split_once("[$-").and_then(|it| it.1.split_once(']'));
    let is_english = |tag: &str| tag.ends_with("09") || tag.starts_with("en");
    tag.is_some_and(|(tag, rest)| {
        !is_english(tag) && (rest.contains("mmm") || rest.contains("ddd"))
    })
}

/// Spreadsheets keep 15 digits, which hides the error in sums such as 0.1 + 0.2.
fn general(number: f64) -> String {
    let rounded = format!("{number:.14e}").parse().unwrap_or(number);
    match rounded.abs() < 1e15 {
        true => rounded.to_string(),
        false => format!("{rounded:E}").replace('E', "E+"),
    }
}
