//! A number format's code, cut into sections and pieces (ECMA-376, part 1, section 18.8.31).
//!
//! The formatter's own parser takes months for minutes and drops pieces without a word, so it is
//! given only one piece at a time. A code that has anything unknown is not read at all.

use std::cmp::Ordering;

const COLOURS: &str = "black blue cyan green magenta red white yellow color";

#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    Literal(String),
    /// `General`, or `@` for a text.
    Value,
    /// One of `0#?.,%/`, a digit, or the start of an exponent.
    Sign(String),
    /// One of `ymdhs`, with `n` for minutes, and how often it is repeated.
    Date(char, usize),
    /// The same in brackets, for a length of time.
    Elapsed(char, usize),
    /// `AM/PM` or `A/P`.
    Half(String),
}

#[derive(Default)]
pub struct Section {
    pub pieces: Vec<Piece>,
    /// How a number may compare with this one.
    pub condition: Option<(Vec<Ordering>, f64)>,
    pub is_text: bool,
    pub is_coloured: bool,
}

pub fn parse(code: &str) -> Option<Vec<Section>> {
    let (mut sections, mut section, mut rest) = (Vec::new(), Section::default(), code);
    while let Some(first) = rest.chars().next() {
        let begins =
            |word: &&str| (rest.get(..word.len())).is_some_and(|it| it.eq_ignore_ascii_case(word));
        let word = ["general", "am/pm", "a/p", "e+", "e-"]
            .into_iter()
            .find(begins);
        let length = match first {
            _ if let Some(word) = word => word.len(),
            '"' => rest[1..].find('"')? + 2,
            '[' => rest.find(']')? + 1,
            '\\' | '_' | '*' => 1 + rest[1..].chars().next()?.len_utf8(),
            'a'..='z' | 'A'..='Z' => {
                rest.len()
                    - rest
                        .trim_start_matches(|it: char| it.eq_ignore_ascii_case(&first))
                        .len()
            }
            _ => first.len_utf8(),
        };
        let text;
        (text, rest) = rest.split_at(length);
        section.is_text |= first == '@';
        let piece = match first.to_ascii_lowercase() {
            ';' => {
                sections.push(std::mem::take(&mut section));
                continue;
            }
            '[' => match section.bracket(&text[1..length - 1])? {
                Some(piece) => piece,
                None => continue,
            },
            '"' => Piece::Literal(text[1..length - 1].into()),
            '\\' => Piece::Literal(text[1..].into()),
            '_' => Piece::Literal(" ".into()),
            // It fills the column's width, which a text does not have.
            '*' if text == "*0" => return None,
            '*' => continue,
            '@' => Piece::Value,
            'g' if word.is_some() => Piece::Value,
            'a' if word.is_some() => Piece::Half(text.into()),
            'e' if word.is_some() => Piece::Sign(text.into()),
            '0'..='9' | '#' | '?' | '.' | ',' | '%' | '/' => Piece::Sign(text.into()),
            letter @ ('y' | 'm' | 'd' | 'h' | 's') => Piece::Date(letter, length),
            't' | 'z' if length == 1 => Piece::Literal(text.into()),
            'a'..='z' | '午' => return None,
            _ => Piece::Literal(text.into()),
        };
        section.pieces.push(piece);
    }
    sections.push(section);
    sections.iter_mut().for_each(Section::find_minutes);
    (sections.len() <= 4).then_some(sections)
}

impl Section {
    /// `None` for what is not known, such as another calendar or other numerals.
    fn bracket(&mut self, inside: &str) -> Option<Option<Piece>> {
        if let Some(tag) = inside.strip_prefix('$') {
            let (currency, language) = tag.split_once('-').unwrap_or((tag, ""));
            let number = u32::from_str_radix(language, 16).unwrap_or(0);
            let is_plain = matches!(number >> 16, 0 | 1 | 0x100 | 0x101) && !language.contains(',');
            return is_plain.then(|| Some(Piece::Literal(currency.into())));
        }
        let inside = inside.to_lowercase();
        let number = inside.trim_start_matches(['<', '=', '>']);
        let signs = inside[..inside.len() - number.len()].chars();
        let orders = Vec::from_iter(signs.map(|it| it.cmp(&'=')));
        let letter = inside.chars().next()?;
        match () {
            () if !orders.is_empty() => {
                self.condition = Some((orders, number.trim().parse().ok()?))
            }
            () if "hms".contains(letter) && inside.chars().all(|it| it == letter) => {
                return Some(Some(Piece::Elapsed(letter, inside.len())));
            }
            () if COLOURS.split(' ').any(|it| inside.starts_with(it)) => self.is_coloured = true,
            () => return None,
        }
        Some(None)
    }

    /// `m` and `mm` are minutes right after hours or right before seconds.
    fn find_minutes(&mut self) {
        let unit = |piece: &Piece| match piece {
            Piece::Date(unit, _) | Piece::Elapsed(unit, _) => Some(*unit),
            _ => None,
        };
        for at in 0..self.pieces.len() {
            let before = self.pieces[..at].iter().rev().find_map(unit);
            let after = self.pieces[at + 1..].iter().find_map(unit);
            if let Piece::Date(unit @ 'm', 1 | 2) = &mut self.pieces[at]
                && (before == Some('h') || after == Some('s'))
            {
                *unit = 'n';
            }
        }
    }

    pub fn is_date(&self) -> bool {
        let is_date =
            |it: &Piece| matches!(it, Piece::Date(..) | Piece::Elapsed(..) | Piece::Half(_));
        self.pieces.iter().any(is_date)
    }

    pub fn admits(&self, number: f64) -> Option<bool> {
        let (orders, bound) = self.condition.as_ref()?;
        Some(orders.contains(&number.partial_cmp(bound)?))
    }
}
