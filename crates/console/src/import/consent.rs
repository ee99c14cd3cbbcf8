//! Whether a cell says that someone has opted out. That costs her the phone's enrolment, so only a
//! listed word or a real date counts, and any other text is a question.

use lantern_agent::headings::{is_among, simplify};

use super::cell::{self, whole_number};
use super::dates::{self, Date};
use super::headings::{self, Consent, speaks_of_leaving};

// These are as `simplify` leaves a value.
const YES: &str = "yes y true t 1 x on checked ticked si sí sim oui ja vrai wahr verdadero";
const NO: &str = "no n false f 0 off unchecked unticked non não nein nee faux falsch falso never";
const TICKS: &str = "checked ticked";
const NOTHING: &str = "none na nil null";
const OUT: &str = "unsubscribed unsubscribe optedout optout donotcontact spamcomplaint";
const BEFORE_DATES: &str = "asked confirmed checked since";
const IN: &str = "subscribed optedin optin";

/// `None` if the value says neither.
pub fn has_opted_out(value: &str, consent: Consent) -> Option<bool> {
    let word = |text: &str| match text.contains('?') {
        true => None,
        false => said(
            &simplify(whole_number(text).as_deref().unwrap_or(text)),
            consent,
        ),
    };
    // As in "Unsubscribed (3 May 2030)".
    let dated = || {
        let breaks = value.match_indices([' ', ',', ':', '(']).take(4);
        let mut splits = breaks.map(|(at, _)| value.split_at(at));
        splits.find_map(|(start, date)| {
            let date = date.trim_start_matches([' ', ',', ':', '(']);
            let worded = date
                .split_once(' ')
                .filter(|it| is_among(&simplify(it.0), BEFORE_DATES));
            let is_dated = dates::read(worded.map_or(date, |it| it.1)) == Some(Date::Real);
            word(start).filter(|_| is_dated && start.contains(char::is_alphabetic))
        })
    };
    let other = || match consent {
        Consent::Status => (!speaks_of_leaving(value)).then_some(false),
        _ => dates::read(value).map(|it| it == Date::Real && consent == Consent::OptOut),
    };
    let blank = value.is_empty().then_some(consent == Consent::Ticks);
    blank.or_else(|| word(value)).or_else(dated).or_else(other)
}

/// A blank may be how a column of opt-ins says no, if it has boxes, or a yes and no other way.
pub fn of_column<'a>(cells: impl Iterator<Item = &'a str> + Clone, heading: &str) -> Consent {
    let sense = headings::sense(heading).unwrap_or(Consent::OptOut);
    let any = |says: &dyn Fn(&str) -> bool| cells.clone().map(cell::value).any(says);
    let is_no = |it: &str| has_opted_out(it, sense) == Some(true);
    // Under "Opt-in time", a missing date says nothing.
    let takes_dates = headings::is_opt_out(heading);
    let is_yes = |it: &str| {
        is_among(&simplify(it), IN)
            || ((takes_dates || is_yes_or_no(it))
                && has_opted_out(it, Consent::OptOut) == Some(true))
    };
    match sense == Consent::OptIn && (has_boxes(cells.clone()) || (any(&is_yes) && !any(&is_no))) {
        true => Consent::Ticks,
        false => sense,
    }
}

/// Some programs write nothing at all for a box that is not ticked.
pub fn has_boxes<'a>(mut cells: impl Iterator<Item = &'a str>) -> bool {
    cells.any(|it| is_among(&simplify(it), TICKS))
}

pub fn is_yes_or_no(value: &str) -> bool {
    said(&simplify(value), Consent::OptOut).is_some()
}

fn said(word: &str, consent: Consent) -> Option<bool> {
    match consent {
        _ if is_among(word, OUT) => Some(true),
        _ if is_among(word, IN) || is_among(word, NOTHING) => Some(false),
        Consent::Status => None,
        Consent::OptIn | Consent::Ticks if word == "active" => Some(false),
        _ if is_among(word, YES) => Some(consent == Consent::OptOut),
        _ => is_among(word, NO).then_some(consent != Consent::OptOut),
    }
}
