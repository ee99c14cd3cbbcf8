//! What a heading says about its column, in lists made by hand and in other programs' exports.

use super::Options;

// Each list is as `simplify` leaves a heading.
/// May stand before the word for an id or a name, as in "Tenant name".
const SUBJECTS: &str = "member members membership person tenant resident supporter constituent";
const IDS_OF_SUBJECTS: &str = "id no nr num number # ref reference";
const IDS_OF_PROGRAMS: &str = "uuid contactid recordid userid nationbuilderid vanid";
const EMAILS: &str = "email emailaddress";
const NAMES: &str = "name fullname displayname contactname nombre nom nome naam الاسم שם 姓名";
/// What a contact that is not one person is called, where it has no first or last name.
const COLLECTIVE_NAMES: &str = "householdname household organizationname organisationname \
    organization organisation companyname company sortname fileas";
const NAME_PARTS: [&str; 2] = [
    "firstname givenname forename fname first prénom vorname nombre",
    "lastname surname familyname lname last nom nachname apellido apellidos",
];
const GROUPS: &str = "group groups tag tags taglist usertags can2usertags labels \
    grupo grupos groupe groupes gruppe gruppen";
const OPT_OUTS: &str =
    "optout optedout isoptout unsubscribed unsubtime unsubscribedat donotcontact";
const OPT_INS: &str = "subscribed optin optedin";
/// Words in the headings of columns that say where someone was.
const WHEREABOUTS: &str = "ip ipaddress latitude longitude lat lon lng coordinates geolocation gps";

/// How a column says that someone has opted out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    /// By a yes or a date.
    OptOut,
    /// By a no.
    OptIn,
    /// By a word such as "unsubscribed", among any others.
    Status,
}

/// For a heading that could be the ids': the lower, the surer.
pub fn id_rank(heading: &str, options: &Options) -> Option<u8> {
    if let Some(id) = &options.id {
        return same(heading, id).then_some(0);
    }
    let heading = simplify(heading);
    match () {
        () if heading == "id" || after_subject(&heading, IDS_OF_SUBJECTS) => Some(0),
        () if is_among(&heading, IDS_OF_PROGRAMS) => Some(1),
        () => is_among(&heading, EMAILS).then_some(2),
    }
}

/// The columns that make up the name, in the order in which they are joined.
pub fn names<'a>(headings: impl Iterator<Item = &'a str>) -> Vec<usize> {
    let headings = Vec::from_iter(headings.map(simplify));
    let find = |words| {
        let plain = headings.iter().position(|it| is_among(it, words));
        plain.or_else(|| headings.iter().position(|it| after_subject(it, words)))
    };
    match NAME_PARTS.map(find) {
        [Some(first), Some(last)] => vec![first, last],
        parts => Vec::from_iter(find(NAMES).or(parts[0]).or(parts[1])),
    }
}

/// For a heading whose column can name someone who has nothing in the usual ones: the lower, the better.
pub fn spare_name_rank(heading: &str) -> Option<usize> {
    let heading = simplify(heading);
    let mut all = NAMES.split(' ').chain(COLLECTIVE_NAMES.split(' '));
    all.position(|it| it == heading || after_subject(&heading, it))
}

pub fn is_name_part(heading: &str) -> bool {
    let heading = simplify(heading);
    let is_part = |words| is_among(&heading, words) || after_subject(&heading, words);
    NAME_PARTS.into_iter().any(is_part)
}

pub fn is_groups(heading: &str) -> bool {
    is_among(&simplify(heading), GROUPS)
}

pub fn is_whereabouts(heading: &str) -> bool {
    let mut words = heading.split(|it: char| !it.is_alphanumeric());
    words.any(|word| is_among(&word.to_lowercase(), WHEREABOUTS))
}

pub fn consent(heading: &str) -> Option<Consent> {
    match simplify(heading) {
        it if is_among(&it, OPT_OUTS) => Some(Consent::OptOut),
        it if is_among(&it, OPT_INS) => Some(Consent::OptIn),
        it => it.ends_with("status").then_some(Consent::Status),
    }
}

pub fn same(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(str::to_lowercase);
    one.split_whitespace().eq(other.split_whitespace())
}

fn after_subject(heading: &str, words: &str) -> bool {
    let mut rests = SUBJECTS
        .split(' ')
        .filter_map(|it| heading.strip_prefix(it));
    rests.any(|rest| is_among(rest, words))
}

pub fn is_among(word: &str, words: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

pub fn simplify(heading: &str) -> String {
    let kept = heading.matches(|it: char| it.is_alphanumeric() || it == '#');
    kept.collect::<String>().to_lowercase()
}
