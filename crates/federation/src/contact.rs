//! Who has been heard from, by the word of the relays, and which organizers can send.

use std::collections::HashMap;

use lantern_protocol::{
    Directory, LastContact, OrganizerEntry, OrganizerId, Pass, PublicKey, RelayId, old,
};
use serde::Serialize;

use crate::network::{self, Network};
use crate::survey::Survey;

/// Relays ping each other every 2 s. An agent that runs speaks to some relay eight times a round,
/// whether or not it is her turn.
const QUIET_MS: u64 = 10_000;
/// An agent that has let this many of her turns pass is not just waiting out an election.
const MISSED_TURNS: u64 = 5;

#[derive(Serialize)]
pub struct OrganizerHealth {
    pub organizer: OrganizerId,
    pub name: String,
    pub release: Option<String>,
    /// By the clock of the relay that heard her last.
    pub last_contact_ms: Option<u64>,
    /// Why she can send nothing.
    pub problem: Option<&'static str>,
}

/// Each organizer's last contact with any relay. `None` if no relay takes the pass.
pub fn organizers(
    survey: &Survey,
    network: &dyn Network,
    pass: &Pass,
    are_rounds_held: bool,
) -> Option<Vec<OrganizerHealth>> {
    let mut relays = survey.relays();
    relays.retain(|relay| survey.answer(relay.id).is_some());
    let answers = network::each(network, &relays, |relay| relay.organizers(pass).ok());
    answers.iter().flatten().next()?;
    let mut newest: HashMap<PublicKey, LastContact> = HashMap::new();
    for (relay, contacts) in relays.iter().zip(answers) {
        for (key, contact) in contacts.into_iter().flatten() {
            let contact = by_our_clock(survey, relay.id, contact);
            newest
                .entry(key)
                .and_modify(|it| *it = merge(*it, contact))
                .or_insert(contact);
        }
    }
    let health = |entry: &OrganizerEntry| {
        let contact = newest.get(&entry.card.signing);
        OrganizerHealth {
            organizer: entry.id,
            name: entry.name.clone(),
            release: contact.and_then(|it| it.release).map(|it| it.to_string()),
            last_contact_ms: contact.map(|it| it.heard_ms),
            problem: match survey.in_force().channels(entry.id) {
                Some(0) => Some("she has no channel until the next layout; see `lantern fed show`"),
                _ => problem(survey, contact, are_rounds_held),
            },
        }
    };
    Some(survey.in_force().organizers.iter().map(health).collect())
}

/// The last that any other relay has heard of this one.
pub fn relay(survey: &Survey, relay: RelayId) -> Option<LastContact> {
    let heard = survey.answers.iter().filter_map(|(by, answer)| {
        let mut peers = answer.as_ref().ok()?.report.peers.iter();
        Some(by_our_clock(survey, *by, peers.find(|it| it.0 == relay)?.1))
    });
    heard.reduce(merge)
}

/// Whether it answers here, and yet none of the other relays hears it.
pub fn is_cut_off(survey: &Survey, id: RelayId) -> bool {
    let mut others = survey.answers.iter().filter(|(other, _)| **other != id);
    let is_linked = |it: LastContact| it.release.is_some() && is_recent(survey, &it);
    survey.in_force().relay(id).is_some()
        && others.any(|(_, it)| it.is_ok())
        && !relay(survey, id).is_some_and(is_linked)
}

fn problem(
    survey: &Survey,
    contact: Option<&LastContact>,
    are_rounds_held: bool,
) -> Option<&'static str> {
    let directory = survey.in_force();
    let Some(contact) = contact else {
        return Some("no relay has heard from her agent");
    };
    let since_ms = survey
        .began_ms()
        .saturating_sub(QUIET_MS.max(MISSED_TURNS * turn_ms(directory)));
    let offers = contact.last_offer >= Some(directory.settings.round_at(since_ms));
    if !is_recent(survey, contact) {
        Some("her agent is off, or cannot reach the relays")
    } else if directory.settings.has_old_records() {
        Some(old::UPGRADE_STEP)
    } else if are_rounds_held && !offers {
        Some("her agent is linked, but makes no offers; `lantern org status` tells her why")
    } else {
        None
    }
}

/// The longest that a sound agent waits between two offers.
fn turn_ms(directory: &Directory) -> u64 {
    directory.cycle_pages() * directory.settings.page_gap_ms()
}

fn is_recent(survey: &Survey, contact: &LastContact) -> bool {
    contact.heard_ms.saturating_add(QUIET_MS) >= survey.began_ms()
}

/// A relay whose clock is wrong still knows how long ago it was.
fn by_our_clock(survey: &Survey, by: RelayId, mut contact: LastContact) -> LastContact {
    let ahead_ms = survey.answer(by).map_or(0, |it| it.ahead_ms);
    let ahead_ms = ahead_ms.saturating_sub(survey.clock_error_ms().unwrap_or(0));
    contact.heard_ms = (contact.heard_ms.saturating_sub_signed(ahead_ms)).min(survey.now_ms());
    contact
}

/// A link that has just been made has not yet named its release, so a moment earlier counts as well.
fn merge(one: LastContact, other: LastContact) -> LastContact {
    let (newer, older) = match one.heard_ms >= other.heard_ms {
        true => (one, other),
        false => (other, one),
    };
    let is_close = newer.heard_ms - older.heard_ms < QUIET_MS;
    LastContact {
        heard_ms: newer.heard_ms,
        release: newer.release.or(older.release.filter(|_| is_close)),
        last_offer: newer.last_offer.max(older.last_offer),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::tests::sound_with;

    #[test]
    fn a_stopped_agent_is_off_after_ten_seconds_however_rare_her_turns() {
        let mut survey = sound_with(4, 4);
        let key = lantern_protocol::Identity::generate(&mut rand::rng());
        let mut first = Directory::clone(survey.in_force());
        (first.federation, first.organizers[0].lanes) = (key.public_key(), 6 * first.settings.pace);
        first.organizers.push(OrganizerEntry::new(
            OrganizerId(9),
            "Bo".into(),
            key.card(),
            1,
        ));
        assert!(MISSED_TURNS * turn_ms(&first) > 30_000);
        survey.directories = lantern_protocol::Directories::new(first.sign(&key).unwrap()).unwrap();
        let after = |quiet_ms| {
            let contact = LastContact {
                heard_ms: survey.began_ms() - quiet_ms,
                release: Some(lantern_protocol::Release::this()),
                last_offer: Some(first.settings.round_at(survey.began_ms() - 25_000)),
            };
            problem(&survey, Some(&contact), true)
        };
        assert_eq!(after(9_000), None);
        assert!(after(11_000).unwrap().contains("is off"));
    }
}
