//! What a heading says about its column, in lists made by hand and in other programs' exports.

use lantern_agent::headings::{NameHeading, is_among, name_heading, simplify};
pub use lantern_agent::headings::{is_for_ids, is_plain_id};
use lantern_agent::{Meaning, group_key};

use super::options::Choices;
use super::refusals::{self, Baja};

// Each list is as `simplify` leaves a heading.
const EMAILS: &str = "email emailaddress correo correoelectronico";
const GROUPS: &str = "group groups tag tags taglist usertags can2usertags labels \
    grupo grupos groupe groupes gruppe gruppen";
const OPT_OUTS: &str =
    "optout optedout isoptout unsubscribed unsubtime unsubscribedat donotcontact nocontactar";
const OPT_INS: &str = "subscribed optin optedin suscrito suscrita";
const OWN_STATUSES: &str = "status subscriptionstatus subscriberstatus can2subscriptionstatus \
    statut estado estatus estadodesuscripcion estadodelasuscripcion";
/// Parts of headings that may speak of consent. They only raise a question.
const SENSES: [(Sense, &str); 3] = [
    (
        Sense::OptOut,
        "optout optedout unsub donot noalert notsub nonsub notopted nocontact withdrawn withdrew \
         suppress bounce cleantime emaildisabled",
    ),
    (Sense::OptIn, "subscri suscri optin optedin consent"),
    (Sense::Status, "status estado marketing permis"),
];
/// Over a column of yes and no, these may be about consent, either way round.
const MESSAGES: &str = "contact alert text sms mail messag newsletter dnc gdpr rgpd aviso comunica \
    recib autoriz baja notif warning whatsapp stop muted";
/// What else one may have a status in, or consent to. One that is missing here costs a question.
const OTHER_MATTERS: &str =
    "marital civil housing tenancy employment payment pago paid amount price photo video film";
/// Parts of headings over remarks.
const REMARKS: &str = "note nota comment coment remark observ motivo";
/// Under these, "baja" means low or the ground floor. One that is missing here costs a question.
const LEVELS: &str =
    "planta piso floor direcc domicil address nivel level priori categor zona grupo group";
/// Parts of headings that speak of a name, which may be a person's.
const NAME_STEMS: &str = "name naam nombre apellido cognom sobrenome family household";
/// Whole headings, less their spaces, whose columns do not say who someone is. One that is missing
/// here costs a question, and one too many can give her phone to the next tenant.
const IMPERSONAL: &str = "email e-mail emailaddress e-mailaddress phone phonenumber mobilephone \
    language preferredlanguage hearing hearingdate date streetaddress streetaddress1 \
    streetaddress2 town/city city/town";
/// So are these, alone or before "name".
const NAMED_OTHERS: &str = "street road building block group branch campaign city town landlord \
    agent agency employer emergencycontact nextofkin doctor lawyer solicitor steward organizer \
    organiser";
/// Words in the headings of columns that say where someone was.
const WHEREABOUTS: &str = "ip ipaddress latitude longitude lat lon lng coordinates geolocation gps";

/// How a column says that someone has opted out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sense {
    /// By a yes or a date.
    OptOut,
    /// By a no.
    OptIn,
    /// By a word such as "unsubscribed".
    Status,
}

/// For a heading that could be the ids': the lower, the surer.
pub fn id_rank(heading: &str, choices: Choices) -> Option<u8> {
    if let Some(id) = &choices.options.id {
        return same(heading, id).then_some(0);
    }
    let known = choices.roles.find(heading);
    match known.filter(|it| it.meaning == Meaning::Id) {
        Some(known) if !known.is_field => Some(0),
        // It has the ids of only some on the roster.
        Some(_) => Some(usual_id_rank(heading).unwrap_or(3).min(3)),
        None => usual_id_rank(heading),
    }
}

/// Merging has its own meaning for it.
pub fn is_reserved(heading: &str) -> bool {
    matches!(&*group_key(heading), "id" | "name" | "groups")
}

/// Its column is kept as a field even if it gives the ids.
pub fn is_detail(heading: &str) -> bool {
    !is_for_ids(heading) && !is_reserved(heading)
}

pub fn usual_id_rank(heading: &str) -> Option<u8> {
    match () {
        () if is_plain_id(heading) => Some(1),
        () if is_for_ids(heading) => Some(2),
        () if is_among(&simplify(heading), EMAILS) => Some(4),
        () => is_among(&simplify(heading), "dni nif dninie").then_some(5),
    }
}

/// The columns that make up the name, in the order in which they are joined.
pub fn names(headings: &[&str]) -> Vec<usize> {
    let find = |kind| {
        let all = (0..headings.len()).filter(|it| name_heading(headings[*it]) == Some(kind));
        all.min_by_key(|it| headings[*it].len())
    };
    let (first, last, whole) = (
        find(NameHeading::First),
        find(NameHeading::Last),
        find(NameHeading::Whole),
    );
    // Beside a surname, "Name" may be the first name, and beside that, "Nom" is the last.
    let whole_is = |word| whole.filter(|it| simplify(headings[*it]) == word);
    let given = whole.filter(|it| !has_stem(headings[*it], "full display contact"));
    match (first.or(given), last.or(whole_is("nom"))) {
        (Some(first), Some(last)) if first != last => vec![first, last],
        _ => Vec::from_iter((whole.or(first).or(last)).or(find(NameHeading::Collective))),
    }
}

/// For a heading whose column can name someone who has nothing in the usual ones: the lower, the better.
pub fn spare_name_rank(heading: &str) -> Option<NameHeading> {
    name_heading(heading).filter(|it| *it >= NameHeading::Whole)
}

pub fn is_name_part(heading: &str) -> bool {
    name_heading(heading).is_some_and(|it| it <= NameHeading::Last)
}

pub fn is_plain_name(heading: &str) -> bool {
    name_heading(heading) == Some(NameHeading::Whole) && simplify(heading) != "nombre"
}

pub fn speaks_of_a_name(heading: &str) -> bool {
    has_stem(heading, NAME_STEMS)
}

/// Its values do not say who the row's person is. Punctuation counts: "Street / name" is two things.
pub fn is_impersonal(heading: &str) -> bool {
    let heading = (heading.to_lowercase()).replace(|it: char| it.is_whitespace() || it == '_', "");
    let is_state =
        is_status(&heading) && heading == simplify(&heading) && !speaks_of_a_name(&heading);
    let other = heading.strip_suffix("name").unwrap_or(&heading);
    is_among(&heading, IMPERSONAL) || is_state || is_among(other, NAMED_OTHERS)
}

pub fn is_groups(heading: &str) -> bool {
    is_among(&simplify(heading), GROUPS)
}

pub fn is_whereabouts(heading: &str) -> bool {
    let mut words = heading.split(|it: char| !it.is_alphanumeric());
    words.any(|word| is_among(&word.to_lowercase(), WHEREABOUTS))
}

pub fn is_opt_out(heading: &str) -> bool {
    let heading = simplify(heading);
    is_among(&heading, OPT_OUTS) || is_among(&heading, OPT_INS)
}

fn is_status(heading: &str) -> bool {
    simplify(heading).ends_with("status")
}

/// It is the status of her place on the list, and not of a strike, say, or of text messages.
pub fn is_own_status(heading: &str) -> bool {
    is_among(&simplify(heading), OWN_STATUSES)
}

pub fn speaks_of_messages(heading: &str) -> bool {
    has_stem(heading, MESSAGES)
}

pub fn is_for_remarks(heading: &str) -> bool {
    has_stem(heading, REMARKS)
}

pub fn is_for_levels(heading: &str) -> bool {
    has_stem(heading, LEVELS)
}

pub fn is_about_something_else(heading: &str) -> bool {
    has_stem(heading, OTHER_MATTERS)
        && sense(heading) != Some(Sense::OptOut)
        && !speaks_of_messages(heading)
        && !has_stem(heading, OPT_INS)
}

/// Which way round a column of opt-outs is, if its heading says.
pub fn sense(heading: &str) -> Option<Sense> {
    match simplify(heading).as_str() {
        "baja" | "inactive" | "inactivo" => Some(Sense::OptOut),
        "active" | "activo" | "enabled" => Some(Sense::OptIn),
        _ if is_own_status(heading) => Some(Sense::Status),
        // Alone, "Stop" may be a bus's.
        simple if simple != "stop" && !refusals::find(heading, Baja::Nowhere).is_empty() => {
            Some(Sense::OptOut)
        }
        _ => SENSES
            .iter()
            .find(|it| has_stem(heading, it.1))
            .map(|it| it.0),
    }
}

pub fn same(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(str::to_lowercase);
    one.split_whitespace().eq(other.split_whitespace())
}

fn has_stem(text: &str, stems: &str) -> bool {
    let text = simplify(text);
    stems.split(' ').any(|it| text.contains(it))
}
