//! Alerts and people, in words.

use lantern_agent::{AlertStatus, Named, Preview, State, Tally, Unreached, any_of};
use lantern_protocol::clock::now_ms;

use crate::terminal::{plain, time};

/// An alert that was first saved this long after its time is shown as late.
const LATE_MS: u64 = 60_000;

pub fn count(people: u64) -> String {
    format!("{people} {}", if people == 1 { "person" } else { "people" })
}

pub fn person(Named { id, name }: &Named) -> String {
    plain(format!("{id} {name}").trim_end())
}

pub fn people(people: &[Named]) -> String {
    Vec::from_iter(people.iter().map(person)).join(", ")
}

fn quoted(text: &str) -> String {
    format!("\n{}", crate::terminal::quoted(text, "  | "))
}

/// The times that were set, each with its zone.
pub fn times(send_ms: Option<u64>, expires_ms: Option<u64>) -> String {
    let goes = send_ms.map(|it| format!(" It goes at {}.", time(it)));
    let expires = expires_ms.map(|it| format!(" It expires at {}.", time(it)));
    goes.into_iter().chain(expires).collect()
}

pub fn preview(preview: &Preview) -> String {
    let pace = match preview.estimated_ms {
        _ if preview.error.is_some() => "It would not go".into(),
        Some(ms) if preview.yields => format!(
            "About {} s, unless other alerts of yours go first",
            ms.div_ceil(1000)
        ),
        Some(ms) => format!("About {} s", ms.div_ceil(1000)),
        None if preview.delayed == 0 => "It may be held up (see `lantern org status`)".into(),
        None => format!(
            "Alerts are not all going out now, and {} must wait (see `lantern org status`)",
            count(preview.delayed)
        ),
    };
    let opted_out = match preview.opted_out {
        0 => String::new(),
        people => format!(", and {people} opted out"),
    };
    let in_place = match preview.in_place {
        0 => String::new(),
        due => format!(
            " The original stops, and {} get this in its place.",
            count(due)
        ),
    };
    format!(
        "For {} ({} left out, not enrolled{opted_out}). {} bytes. {pace}, with {} notifications already queued.{}{in_place}{}",
        count(preview.recipients),
        preview.not_enrolled - preview.opted_out,
        preview.text_bytes,
        preview.queued,
        times(
            Some(preview.send_ms).filter(|it| *it > now_ms()),
            preview.expires_ms
        ),
        readers(preview),
    )
}

/// A line for each reason why something that an alert names leads to no recipient.
pub fn unreached(all: &[Unreached]) -> String {
    String::from_iter(all.iter().map(|it| format!("\n{}", plain(&it.text))))
}

/// What stands in its way, whom it leaves out, and who gets which text.
fn readers(preview: &Preview) -> String {
    let refused = (preview.error.iter()).map(|it| format!("\nIt would be refused: {}.", plain(it)));
    let mut lines =
        String::from_iter(refused) + &unreached(&preview.unreached) + &kept_values(preview);
    lines += &followers(preview);
    if preview.left_out > 0 {
        lines += &format!("\nIt leaves out {} as you asked.", count(preview.left_out));
    }
    for it in preview.unmatched.iter().filter(|it| !it.values.is_empty()) {
        lines += &format!(
            "\nLeft out by {}: {}.",
            plain(&it.field),
            tallies(&it.values)
        );
    }
    for (number, text) in preview.texts.iter().enumerate() {
        let rest = if number + 1 == preview.texts.len() {
            "Everyone else, "
        } else {
            ""
        };
        let who = match text.recipients {
            0 => "nobody".into(),
            some => format!("{} ({})", count(some), tallies(&text.values)),
        };
        lines += &format!("\n{rest}{who}:{}", quoted(&text.sample));
    }
    match preview.texts.is_empty() {
        true => lines + &quoted(&preview.sample),
        false => lines,
    }
}

/// How many organizers follow her, and whether they will pass this on.
fn followers(preview: &Preview) -> String {
    let (all, reached) = (preview.followers, preview.followers_reached);
    let follow = match all {
        1 => "1 organizer follows you".into(),
        _ => format!("{all} organizers follow you"),
    };
    match (preview.pass_on, all, reached) {
        (false, _, 0) => String::new(),
        (false, ..) => format!("\n{follow}. Without --pass-on, none passes this on."),
        (true, 0, _) => "\nNo organizer follows you, so nobody passes this on.".into(),
        (true, ..) => format!(
            "\n{follow}. It goes to {reached} of them, to pass on. {}",
            passed_on(&preview.languages_passed_on)
        ),
    }
}

/// Which of a marked alert's texts leave her roster.
pub fn passed_on(languages: &[String]) -> String {
    match languages {
        [] => "Followers get its main text, and no other.".into(),
        _ => plain(&format!(
            "Followers get its main text and those for {}, and no other.",
            languages.join(", ")
        )),
    }
}

fn tallies(values: &[Tally]) -> String {
    let worded = |it: &Tally| format!("{} {}", any_of(std::slice::from_ref(&it.value)), it.people);
    plain(&Vec::from_iter(values.iter().map(worded)).join(", "))
}

fn texts(status: &AlertStatus) -> String {
    let Some(texts) = &status.texts else {
        return quoted(&status.text);
    };
    let variants = texts.variants.iter();
    let variants = variants.map(|it| (format!("{} {}", texts.field, any_of(&it.values)), &it.text));
    let all = variants.chain([("Everyone else".into(), &status.text)]);
    let worded = |((who, text), people): ((String, &String), &u64)| {
        format!("\n  {}, {}:{}", plain(&who), count(*people), quoted(text))
    };
    all.zip(&status.readers).map(worded).collect()
}

pub fn held(status: &AlertStatus) -> Option<String> {
    let (people, id) = (status.held.as_ref()?, status.alert);
    let confirm = (status.release_plan.iter()).map(|it| format!(" --confirm {it}"));
    let confirm = String::from_iter(confirm);
    Some(plain(&format!(
        "Held for {people}. Once this shows the right values on the roster, send it to them with `lantern org release {id}{confirm}`."
    )))
}

/// A line each for those for whom an edit or a correction has no values, or others than today's.
pub fn kept_values(preview: &Preview) -> String {
    let held = (preview.held.iter()).map(|it| format!("It will be held for {it}."));
    let differing = preview.differing.iter().map(|it| {
        format!("It has the values that the alert was confirmed with, which are not today's for {it}. For today's, add --new-values.")
    });
    String::from_iter(held.chain(differing).map(|it| format!("\n{}", plain(&it))))
}

pub fn alert(status: &AlertStatus) -> String {
    let state = match status.state {
        State::Scheduled => "scheduled, ",
        State::Queued => "queued, ",
        State::Saved => "",
        State::Expired => "expired, ",
        State::Cancelled => "cancelled, ",
        State::Replaced => "replaced, ",
        State::NoRecipients => "NOT SENT, ",
    };
    let late_ms = status
        .first_saved_ms
        .filter(|it| *it > status.send_ms + LATE_MS);
    let notes = [
        status.to.mix().map(|it| format!("To {it}.")),
        (!status.missing.is_empty()).then(|| {
            format!(
                "It names what nobody has, or some no longer have: {}.",
                status.missing.join(", ")
            )
        }),
        late_ms.map(|it| format!("It went late, at {}.", time(it))),
        (status.recipients + status.dropped == 0).then(|| match status.state {
            State::Scheduled => "It is for nobody who is enrolled now.".into(),
            _ => "It was for nobody who is enrolled.".into(),
        }),
        status.slowed.then(|| {
            let why = match status.login_removed {
                true => "Its login has been removed, so it waits for the owner",
                false => "It fell due before this device took over",
            };
            format!(
                "{why}. Cancel it, or to send it: lantern org renew {}",
                status.alert
            )
        }),
        held(status),
        (status.dropped > 0).then(|| {
            format!(
                "{} had no phone by the time it went.",
                count(status.dropped)
            )
        }),
        status
            .unsure
            .then(|| format!("Up to {} more may have it.", status.may_have)),
        status
            .pass_on
            .then(|| "It is marked to be passed on.".into()),
        (status.passes_on)
            .map(|it| format!("It passes on an alert of organizer {}.", it.writer().0)),
        status.corrects.map(|it| format!("It corrects {it}.")),
        status.corrected_by.map(|it| format!("Corrected by {it}.")),
        (status
            .correction
            .filter(|it| status.corrected_by != Some(*it)))
        .map(|it| format!("Its correction {it} is not saved for anyone.")),
        (status.uncorrected > 0).then(|| {
            format!(
                "{} may have it with no correction.",
                count(status.uncorrected)
            )
        }),
        status.sent_by.as_ref().map(|it| format!("Sent by {it}.")),
    ];
    let notes = notes
        .iter()
        .flatten()
        .map(|it| format!("\n  {}", plain(it)));
    format!(
        "{}  {}  {state}saved for {} of {}{}{}",
        status.alert,
        time(status.send_ms),
        status.saved,
        status.recipients,
        texts(status),
        String::from_iter(notes),
    )
}
