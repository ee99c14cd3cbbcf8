//! What one cell holds: a value, an id, a placeholder, or a spreadsheet's failure to give any.

use lantern_agent::headings::{is_among, simplify};

use super::quote;

/// A noncharacter, put before what a workbook gives as an error.
pub const FAULT_MARK: char = '\u{fdd0}';
/// Stands for a formula that has no result in the file.
pub const UNCALCULATED: &str = "\u{fdd0}#UNCALCULATED!";
/// Stands for a value whose format cannot be followed exactly.
pub const UNSHOWN: &str = "\u{fdd0}#FORMAT!";

/// The errors, in the usual languages, that end in neither `!` nor `?`.
const BARE_ERRORS: &str = "#N/A #N/D #N/B #NV #N/V #Н/Д #SAKNAS #YOK #GETTING_DATA";
/// As `simplify` leaves a value.
const NO_ID: &str = "tbc tbd na none null new pending unknown";
/// What databases and typists put where there is no value. "None" and "NA" may be values, and "Null" a name.
const PLACEHOLDERS: &str = r"NULL null (null) <null> \N undefined NaT <NA> nan N/A n/a (blank)";
/// How the day before any other, or after, is written. A date of nothing but zeros is one too.
const NO_DATES: &str = "0001-01-01 01/01/0001 1/1/0001 1899-12-30 30/12/1899 12/30/1899 \
    1900-01-00 00/01/1900 01/00/1900 1/0/1900 00.01.1900 9999-12-31 31/12/9999 12/31/9999";

/// A workbook said that this cell is an error or has no result, whatever its text.
pub fn is_marked_fault(cell: &str) -> bool {
    cell.starts_with(FAULT_MARK)
}

/// An error such as `#REF!`, a formula in place of its result, or a number that lost digits to a narrow column.
pub fn is_fault(cell: &str) -> bool {
    if let Some(rest) = cell.strip_prefix('#') {
        let is_shouted = !rest.contains(|it: char| it.is_lowercase() || it.is_whitespace());
        let is_error =
            is_shouted && rest.contains(char::is_alphabetic) && rest.ends_with(['!', '?']);
        is_error
            || is_among(cell, BARE_ERRORS)
            || (cell.len() > 2 && rest.bytes().all(|it| it == b'#'))
    } else if let Some(rest) = cell.strip_prefix('=') {
        rest.starts_with(|it: char| it.is_ascii_alphanumeric() || "($'".contains(it))
    } else {
        is_marked_fault(cell)
            || is_rounded(cell)
            || cell == "NaN"
            || cell.strip_prefix("Err:").is_some_and(is_number)
    }
}

/// As `4.47701E+11`, which is how a spreadsheet saves a long number unless its column is text.
pub fn is_rounded(cell: &str) -> bool {
    let number = cell.trim_start_matches('-');
    let parts =
        (number.starts_with(|it: char| it.is_ascii_digit())).then(|| number.split_once(['E', 'e']));
    // With neither a point nor a sign, as `4E11`, it is a code.
    parts.flatten().is_some_and(|(digits, power)| {
        is_number(power.trim_start_matches('+'))
            && digits.split(['.', ',']).all(is_number)
            && (power.starts_with('+') || !is_number(digits))
    })
}

/// Whether `new` is what a spreadsheet leaves of the code `old` by taking it for a number: its last
/// digits are zeros, or its leading zeros or plus sign are gone, or it has separators.
pub fn is_worn(old: &str, new: &str) -> bool {
    if let Some(digits) = whole_number(new).filter(|it| it != new && old.len() > 6) {
        return digits == old || is_worn(old, &digits);
    }
    if old == new || old.len() < 4 || !is_number(new) || !is_number(old.trim_start_matches('+')) {
        return false;
    }
    let whole = old.trim_start_matches(['+', '0']);
    let zeros = new.len() - new.trim_end_matches('0').len();
    // Numbers of up to eleven digits are shown whole. Others keep a few digits if shown, and 15 if stored.
    let has_lost_digits = whole.len() > 15 || (whole.len() > 11 && new.len() - zeros <= 8);
    let is_near = || {
        let [old, new] = [whole, new].map(|it| it.parse::<u128>().ok());
        Some(old?.abs_diff(new?) < 10_u128.checked_pow(zeros as u32)?)
    };
    whole == new || (has_lost_digits && is_near() == Some(true))
}

/// Exports write 007 as `="007"` or `'007` to keep its zeros, and guard `+44` and `-73.2` alike.
pub fn value(cell: &str) -> &str {
    let formula = cell.strip_prefix("=\"").and_then(|it| it.strip_suffix('"'));
    let is_guarded = |it: &&str| it.starts_with(['+', '-', '=', '@']) || is_decimal(it);
    let guarded = cell.strip_prefix('\'').filter(is_guarded);
    formula
        .filter(|it| !it.contains('"'))
        .or(guarded)
        .unwrap_or(cell)
}

/// Stands where there is no value, and so is read as a blank.
pub fn is_placeholder(value: &str) -> bool {
    let date = value.split([' ', 'T']).next().unwrap_or_default();
    let parts = || date.split(['-', '/', '.']);
    let is_zeros = |part: &str| part.len() > 1 && part.bytes().all(|it| it == b'0');
    is_among(value, PLACEHOLDERS)
        || value.chars().all(|it| "-\u{2013}\u{2014}".contains(it))
        || (date.starts_with(|it: char| it.is_ascii_digit())
            && ((parts().all(is_zeros) && parts().count() == 3) || is_among(date, NO_DATES)))
}

/// The id in a cell that is not blank, or what is wrong with it.
pub fn id(cell: &str, digits: Option<u8>) -> Result<String, String> {
    let id = value(cell);
    let id = whole_number(id).unwrap_or_else(|| id.into());
    let word = simplify(&id);
    match digits {
        _ if is_rounded(&id) => Err(format!(
            "a spreadsheet has rounded its id to {}, as it does unless the column is text",
            quote(&id)
        )),
        _ if is_fault(cell) => Err(format!("its id is {}", fault(cell))),
        _ if word.is_empty() || is_among(&word, NO_ID) || is_placeholder(&id) => {
            Err(format!("it has {} in place of an id", quote(&id)))
        }
        Some(digits) if is_number(&id) => Ok(with_digits(&id, digits.into())),
        _ => Ok(id),
    }
}

pub fn fault(cell: &str) -> String {
    match cell == UNCALCULATED || cell.starts_with('=') {
        true => "a formula that was never calculated".into(),
        false if is_rounded(cell) || whole_number(cell).is_some() => format!(
            "{}, which a spreadsheet has rounded or reformatted, as it does unless the column is text",
            quote(cell)
        ),
        false => format!(
            "the spreadsheet error {}",
            quote(cell.trim_start_matches(FAULT_MARK))
        ),
    }
}

/// The digits of `7.0` or `1,234`, which a cell's format makes of a number.
pub fn whole_number(text: &str) -> Option<String> {
    let whole = text.strip_suffix(".0").or(text.strip_suffix(".00"));
    let mut thousands = whole.unwrap_or(text).split(',');
    let is_whole =
        thousands.clone().all(is_number) && thousands.clone().skip(1).all(|it| it.len() == 3);
    is_whole.then(|| thousands.by_ref().collect())
}

fn is_decimal(text: &str) -> bool {
    text.split(['.', ' ']).all(is_number)
}

pub fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

pub fn with_digits(number: &str, digits: usize) -> String {
    format!("{:0>1$}", number.trim_start_matches('0'), digits.max(1))
}
