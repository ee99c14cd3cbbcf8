//! Whether a text is a date. Which day it means does not matter, so any order of its parts will do.

use lantern_agent::headings::is_among;
use lantern_agent::search_key;

/// In English, French, Spanish, Portuguese, Italian, German and Dutch, without accents.
const MONTHS: [&str; 12] = [
    "january janvier enero janeiro gennaio januar januari",
    "february fevrier febrero fevereiro febbraio februar februari",
    "march mars marzo marco marz maart mrt",
    "april avril abril aprile",
    "may mai mayo maio maggio mei",
    "june juin junio junho giugno juni",
    "july juillet julio julho luglio juli",
    "august aout agosto augustus",
    "september septembre septiembre setembro settembre",
    "october octobre octubre outubro ottobre oktober",
    "november novembre noviembre novembro",
    "december decembre diciembre dezembro dicembre dezember",
];
const DAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
const FILLERS: &str = "st nd rd th er of on at de t z am pm utc gmt bst cet cest est edt cst cdt \
    mst mdt pst pdt akst akdt hst ast adt nst ndt wet west eet eest mez mesz msk ist sast wat cat \
    eat brt sgt hkt pht jst kst awst acst acdt aest aedt nzst nzdt";
/// Programs count time from these years, so they are what a zero shows as, in any time zone.
const YEARS_OF_ZERO: [u64; 9] = [1, 1601, 1753, 1899, 1900, 1904, 1969, 1970, 9999];
/// The same with two digits, as a year, a month and a day.
const SHORT_ZEROS: [[u64; 3]; 11] = [
    [0, 1, 0],
    [0, 1, 1],
    [1, 1, 1],
    [4, 1, 1],
    [4, 1, 2],
    [53, 1, 1],
    [69, 12, 31],
    [70, 1, 1],
    [99, 12, 30],
    [99, 12, 31],
    [0, 0, 0],
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Date {
    Real,
    /// What a program shows where it has no date.
    Zero,
}

pub fn read(text: &str) -> Option<Date> {
    let text = search_key(text.get(..100).unwrap_or(text));
    let text = with_minutes(&text.replace("a.m.", "am").replace("p.m.", "pm"));
    let (date, time) = without_time(&text)?;
    let mut month = None;
    let words = text.split(|it: char| !it.is_alphabetic());
    for word in words.filter(|it| !it.is_empty() && !is_among(it, FILLERS)) {
        let begins = |all: &str| word.len() > 2 && all.split(' ').any(|it| it.starts_with(word));
        match MONTHS.iter().position(|it| begins(it)) {
            Some(index) if month.is_none() => month = Some(index as u64 + 1),
            None if begins(DAYS) => {}
            _ => return None,
        }
    }
    let parts = Vec::from_iter(digits(date));
    let number = |it: &str| it.parse::<u64>().ok();
    let numbers: Vec<_> = parts.iter().map(|it| number(it)).collect::<Option<_>>()?;
    let is_long = parts.iter().any(|it| matches!(it.len(), 4 | 8));
    let judge = |orders: &[[u64; 3]]| {
        let is_zero = |it: &[u64; 3]| match is_long {
            true => YEARS_OF_ZERO.contains(&it[0]) && (it[0] > 1 || it[1..] == [1, 1]),
            false => SHORT_ZEROS.contains(it),
        };
        let is_real = |&[year, month, day]: &[u64; 3]| {
            let year = if is_long {
                year
            } else {
                year.saturating_add(2000)
            };
            let exists = || jiff::civil::Date::new(year as i16, month as i8, day as i8).is_ok();
            (1990..2100).contains(&year) && month <= 12 && day <= 31 && exists()
        };
        match orders.iter().any(is_zero) {
            true => Some(Date::Zero),
            false => orders.iter().any(is_real).then_some(Date::Real),
        }
    };
    // Its parts are set apart in one way, unlike those of "2-4, 6".
    let mut marks = date.matches(['/', '-']);
    let is_even = matches!((marks.next(), marks.next(), marks.next()), (a, b, None) if a == b);
    let is_month = is_long && date.len() == 7 && date.contains(['/', '-']);
    match (&numbers[..], month) {
        ([], None) => matches!(time?, "00:00" | "0:00" | "12:00").then_some(Date::Zero),
        (all, None) if all.iter().all(|it| *it == 0) => Some(Date::Zero),
        // Days since 1900, and seconds or milliseconds since 1970, from the year 2000 on.
        ([36_526..73_051 | 946_684_800..4_102_444_800], None) => Some(Date::Real),
        ([946_684_800_000..4_102_444_800_000], None) => Some(Date::Real),
        (&[all], None) if parts[0].len() == 8 => {
            judge(&[[all / 10_000, all / 100 % 100, all % 100]])
        }
        (&[a, b], None) if is_month => judge(&[[a, b, 1], [b, a, 1]]),
        (&[a, b, c], None) if is_even => judge(&[[a, b, c], [c, a, b], [c, b, a]]),
        (&[a, b], Some(month)) => judge(&[[a, month, b], [b, month, a]]),
        (&[year], Some(month)) if is_long => judge(&[[year, month, 1]]),
        (&[day], Some(month)) => judge(&[[28, month, day]]),
        _ => None,
    }
}

/// Makes "3:00" of a final "3pm".
fn with_minutes(text: &str) -> String {
    let hour = text.strip_suffix("am").or(text.strip_suffix("pm"));
    match hour
        .map(str::trim_end)
        .filter(|it| !it.contains(':') && it.ends_with(char::is_numeric))
    {
        Some(hour) => format!("{hour}:00"),
        None => text.into(),
    }
}

fn digits(text: &str) -> impl Iterator<Item = &str> {
    let runs = text.split(|it: char| !it.is_ascii_digit());
    runs.filter(|it| !it.is_empty())
}

/// What has the date's numbers, and the hours and minutes. `None` if both sides of those have some.
fn without_time(text: &str) -> Option<(&str, Option<&str>)> {
    let is_digit = |it: char| it.is_ascii_digit();
    let is_clock = |at: &usize| text[..*at].ends_with(is_digit);
    let Some(colon) = text.match_indices(':').map(|it| it.0).find(is_clock) else {
        return Some((text, None));
    };
    let start = text[..colon].trim_end_matches(is_digit).len();
    let time = text.get(start..colon + 3);
    let rest = text[colon..].trim_start_matches(|it: char| is_digit(it) || ":.".contains(it));
    let is_zone = rest
        .trim_start_matches([' ', 'g', 'm', 't', 'u', 'c'])
        .starts_with(['+', '-']);
    match (digits(&text[..start]).count(), digits(rest).count()) {
        (0, 1..) if !is_zone => Some((rest, time)),
        (_, 0) => Some((&text[..start], time)),
        (1.., 1 | 2) if is_zone => Some((&text[..start], time)),
        _ => None,
    }
}
