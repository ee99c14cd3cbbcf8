//! Whether a cell says that someone has opted out. That costs her the phone's enrolment, so only a
//! plain yes or a real date counts, and anything else that is not a plain no is a question.

use super::cell::whole_number;
use super::headings::{Consent, is_among, simplify};

// These are as `simplify` leaves a value.
const YES: &str = "yes y true t 1 x on si sí sim oui ja vrai wahr verdadero";
const NO: &str = "no n false f 0 off non não nein nee faux falsch falso never";
const NOTHING: &str = "none na nil null";
const OUT: &str = "unsubscribed unsubscribe optedout optout donotcontact spamcomplaint";
const IN: &str = "subscribed optedin optin active";
const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec";
/// Programs count time from these years, so they are what a zero shows as, in any time zone.
const YEARS_OF_ZERO: [u64; 7] = [1601, 1753, 1899, 1900, 1904, 1969, 1970];

/// `None` if the value says neither.
pub fn has_opted_out(value: &str, consent: Consent) -> Option<bool> {
    let word = simplify(whole_number(value).as_deref().unwrap_or(value));
    // As in "no (asked 3 May 2030)".
    let mut words = value.split(|it: char| !it.is_alphanumeric());
    let first = words.next().unwrap_or_default().to_lowercase();
    let says = |words| {
        let is_remarked = first.len() > 1 && first != "on" && value.contains(char::is_numeric);
        is_among(&word, words) || (is_remarked && is_among(&first, words))
    };
    let is_yes = match consent {
        _ if is_among(&word, OUT) => return Some(true),
        _ if value.is_empty() || is_among(&word, IN) || is_among(&word, NOTHING) => {
            return Some(false);
        }
        Consent::Status => return Some(false),
        _ if says(NO) => false,
        _ if says(YES) => true,
        _ if is_zero_time(value) => return Some(false),
        _ if is_date(value) => true,
        _ => return None,
    };
    Some(is_yes == (consent == Consent::OptOut))
}

fn numbers(value: &str) -> impl Iterator<Item = u64> {
    let digits = value.split(|it: char| !it.is_ascii_digit());
    digits.filter_map(|it| it.parse().ok())
}

fn is_zero_time(value: &str) -> bool {
    let is_zero_year = |it| YEARS_OF_ZERO.contains(&it);
    numbers(value).max() == Some(0) || numbers(value).take(3).any(is_zero_year)
}

/// In any order and language, or as a count of days or seconds.
fn is_date(value: &str) -> bool {
    let words = value.split(|it: char| !it.is_alphabetic());
    let words = Vec::from_iter(words.filter(|it| !it.is_empty()));
    match (&Vec::from_iter(numbers(value))[..], &words[..]) {
        ([_, _, _, ..], _) | ([_, _] | [2000..=u64::MAX], [] | [_]) => true,
        ([_] | [_, _], words) => {
            let is_month = |it: &&str| is_among(&format!("{:.3}", it.to_lowercase()), MONTHS);
            let is_ordinal = |it: &&str| is_among(it, "st nd rd th of");
            words.iter().any(is_month) && words.iter().all(|it| is_month(it) || is_ordinal(it))
        }
        ([], _) => false,
    }
}
