//! Which headings are those of ids and names, in lists made by hand and in other programs' exports.

use super::search_key;

// Each list is as `simplify` leaves a heading.
/// May stand beside the word for an id or a name, as in "Tenant name" and "Número de socio".
const SUBJECTS: &str = "member members membership person tenant resident supporter constituent \
    socio socia socioa miembro afiliado afiliada asociado asociada inquilino inquilina";
const IDS_OF_SUBJECTS: &str = "id n no nr nro num number numero # ref reference";
const IDS_OF_PROGRAMS: &str = "uuid contactid recordid userid nationbuilderid vanid";
const NAMES: [(NameHeading, &str); 4] = [
    (
        NameHeading::First,
        "firstname firstnames givenname givennames forename forenames fname first prenom \
         vorname voornaam",
    ),
    (
        NameHeading::Last,
        "lastname surname familyname lname last nachname achternaam apellido apellidos sobrenome \
         cognome nomdefamille",
    ),
    (
        NameHeading::Whole,
        "name fullname displayname contactname nombre nombrecompleto nombreyapellidos nom nome naam الاسم שם 姓名",
    ),
    (
        NameHeading::Collective,
        "householdname household organizationname organisationname organization organisation \
         companyname company sortname fileas",
    ),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NameHeading {
    First,
    Last,
    /// Beside a column of first or last names, it may hold only the other.
    Whole,
    /// What a contact that is not one person is called.
    Collective,
}

pub fn name_heading(heading: &str) -> Option<NameHeading> {
    let heading = simplify(heading);
    let has = |words| is_among(&heading, words) || beside_subject(&heading, words);
    NAMES.iter().find(|it| has(it.1)).map(|it| it.0)
}

pub fn is_plain_id(heading: &str) -> bool {
    let heading = simplify(heading);
    heading == "id" || beside_subject(&heading, IDS_OF_SUBJECTS)
}

/// Its column is there only to tell people apart, as "Email" and "Flat" are not.
pub fn is_for_ids(heading: &str) -> bool {
    is_plain_id(heading) || is_among(&simplify(heading), IDS_OF_PROGRAMS)
}

fn beside_subject(heading: &str, words: &str) -> bool {
    let before = |subject: &str| {
        let rest = heading.strip_suffix(subject)?;
        let word = ["de", "del", "dela"]
            .iter()
            .find_map(|it| rest.strip_suffix(it));
        // "No member" is no number.
        word.or(Some(rest).filter(|_| subject.starts_with("soci")))
    };
    let rests = |subject| [heading.strip_prefix(subject), before(subject)];
    (SUBJECTS.split(' ').flat_map(rests).flatten()).any(|rest| is_among(rest, words))
}

pub fn is_among(word: &str, words: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

pub fn simplify(heading: &str) -> String {
    let plain = match heading.is_ascii() {
        true => heading.to_ascii_lowercase(),
        false => search_key(heading),
    };
    plain.replace(|it: char| !it.is_alphanumeric() && it != '#', "")
}
