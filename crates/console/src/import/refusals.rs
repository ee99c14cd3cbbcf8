//! Finds the words with which someone refuses alerts, in any cell, tag or heading.
//!
//! Case, accents, spaces and punctuation make no difference, and nor does the length of the text.

use std::sync::LazyLock;

use lantern_agent::search_key;

use super::dates;

/// Each is one or more whole words of a clause.
const PHRASES: &str = "unsub unsubbed optedout optout optouts optsout optingout donotcontact dontcontact donotsend \
    dontsend donottext donttext donotmessage donotnotify nottobecontacted nomorealerts nomoremessages noconsent \
    consentwithdrawn withdrewconsent blocklisted blacklisted suppressed markedasspam spamcomplaint removeme \
    repliedstop textedstop stopalerts stopsending debaja listanegra nocontactar noquiererecibir nodesearecibir";
static PHRASE_LIST: LazyLock<Vec<&str>> = LazyLock::new(|| PHRASES.split(' ').collect());
/// These count inside a word too.
const STEMS: [&str; 3] = ["unsubscri", "desuscri", "desinscri"];
const CLAUSE_ENDS: [char; 4] = [',', ';', '|', '\n'];
/// A question quotes no more of a cell than this.
pub const QUOTED_BYTES: usize = 100;

/// Where the word "baja" reads as a refusal. It also means low.
#[derive(Clone, Copy)]
pub enum Baja {
    Anywhere,
    Alone,
    Nowhere,
}

/// A text's letters and digits, run together in lower case and without accents.
struct Letters {
    all: String,
    /// Where each word starts, among those and in the text.
    starts: Vec<(usize, usize)>,
}

/// The tags or clauses of the text that have one, in order. A long clause is given from the refusal on.
pub fn find(text: &str, baja: Baja) -> Vec<&str> {
    let (letters, mut found, mut clause_start) = (Letters::of(text), Vec::new(), 0);
    let mut starts = &letters.starts[..];
    for clause in text.split(CLAUSE_ENDS) {
        let count = starts.partition_point(|it| it.1 < clause_start + clause.len());
        let (own, later) = starts.split_at(count);
        let end = later.first().map_or(letters.all.len(), |it| it.0);
        let word = |nth: usize| &letters.all[own[nth].0..own.get(nth + 1).map_or(end, |it| it.0)];
        let has = |wanted: &str| (0..count).any(|it| word(it) == wanted);
        let is_alone = |nth: usize| {
            let rest = own.get(1).map(|it| &clause[it.1 - clause_start..]);
            nth == 0 && rest.is_none_or(|it| dates::read(it).is_some())
        };
        let refuses = |&nth: &usize| match (word(nth), baja) {
            ("stop" | "stopall", _) | ("baja", Baja::Alone) if is_alone(nth) => true,
            ("baja", Baja::Anywhere) => !has("planta"),
            ("blocklist" | "blacklist", _) => true,
            _ => {
                let (start, rest) = (own[nth].0, &letters.all[own[nth].0..end]);
                let ends_a_word =
                    |at: usize| at == end || own.binary_search_by_key(&at, |it| it.0).is_ok();
                let is_whole = |it: &&str| rest.starts_with(it) && ends_a_word(start + it.len());
                STEMS
                    .iter()
                    .any(|it| rest.starts_with(it) || word(nth).contains(it))
                    || PHRASE_LIST.iter().any(is_whole)
            }
        };
        found.extend((0..count).find(refuses).map(|nth| {
            let is_long = clause.len() > QUOTED_BYTES;
            let from = if is_long {
                own[nth].1 - clause_start
            } else {
                0
            };
            clause[from..].trim_matches([' ', '"', '\'', '[', ']', '{', '}'])
        }));
        (starts, clause_start) = (later, clause_start + clause.len() + 1);
    }
    found
}

impl Letters {
    /// A word also starts at a capital that follows a small letter, as in "smsOptOut".
    fn of(text: &str) -> Self {
        let (mut all, mut starts, mut last) = (String::with_capacity(text.len()), Vec::new(), ' ');
        for (at, letter) in text.char_indices() {
            let is_new = !last.is_alphanumeric()
                || last.is_numeric() != letter.is_numeric()
                || last.is_lowercase() && letter.is_uppercase();
            if letter.is_alphanumeric() {
                starts.extend(is_new.then_some((all.len(), at)));
                match letter.is_ascii() {
                    true => all.push(letter.to_ascii_lowercase()),
                    false => all.push_str(&search_key(letter.encode_utf8(&mut [0; 4]))),
                }
            }
            last = letter;
        }
        Self { all, starts }
    }
}
