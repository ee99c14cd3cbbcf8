//! Shutting a device out by no clock.
//!
//! A version that is dated by clocks that are ahead waits long once they are mended. So while the time is in
//! doubt, it is dated in the round after the version before, and takes effect as it is published.

use lantern_protocol::{Directory, OrganizerId, Round};

use super::{ORDINARY_DELAY_S, SHORT_DELAY_S, is_irrevocable};
use crate::doubt::Doubt;
use crate::health;
use crate::outline::Outline;
use crate::survey::Survey;

/// Moves the start of a change that shuts out this organizer's device, if it is due soon and the time is in doubt.
pub fn bring_forward(outline: &mut Outline, id: OrganizerId) {
    let (survey, due) = (outline.survey, outline.from);
    if doubtful_delay_s(survey).is_none_or(|it| due > survey.round_in(it)) {
        return;
    }
    let mut from = last_begun(outline, id).next();
    while survey.directories.at(from).activation == from {
        from = from.next();
    }
    if from < due && due > survey.round_in(SHORT_DELAY_S) {
        outline.doubts.push(Doubt::LosesDelay);
    }
    outline.from = from.min(due);
}

/// The longest delay that no clock is trusted with. If the relays' are ahead of hers, either may be the wrong
/// ones. While a shard stands still, none of its pages can name the change before false clocks are mended.
fn doubtful_delay_s(survey: &Survey) -> Option<u32> {
    let mut shards = survey.in_force().settings.all_shards();
    match survey.clock_error_ms() {
        Some(ahead_ms @ 1..) => {
            Some((ahead_ms / 1000).clamp(SHORT_DELAY_S.into(), ORDINARY_DELAY_S.into()) as u32)
        }
        _ if shards.all(|it| health::goes_on(survey, it)) => None,
        _ => Some(SHORT_DELAY_S),
    }
}

/// The start of the last version that the change has to follow. A plan whose time has come only by the relays'
/// clocks is overtaken, unless a page has named it, it cannot be signed again, or it brings the device.
fn last_begun(outline: &Outline, id: OrganizerId) -> Round {
    let (survey, directories) = (outline.survey, outline.directories());
    let last = directories.at(outline.from);
    let ahead_ms = survey.clock_error_ms().unwrap_or(0).max(0);
    let hers_ms = (last.settings.round_start_ms(outline.from)).saturating_add_signed(-ahead_ms);
    let replicas = survey.answered().flat_map(|it| &it.report.shards);
    let named = replicas.filter_map(|it| directories.version(it.page_directory?));
    let irrevocable = (directories.iter()).filter(|it| is_irrevocable(directories, it.version));
    let device = |it: &Directory| it.organizer(id).map(|her| her.card);
    let begun = (outline.effective().rev()).filter(|it| it.activation <= last.activation);
    let with_device = begun.take_while(|it| device(it) == device(last)).last();
    (named.chain(irrevocable).map(|it| it.activation))
        .chain(with_device.map(|it| it.activation))
        .filter(|it| *it <= last.activation)
        .fold(directories.at_time(hers_ms).activation, Round::max)
}

#[cfg(test)]
mod tests {
    use lantern_protocol::RelayId;

    use super::*;
    use crate::health::tests::sound_with;
    use crate::network::Unheard;
    use crate::{Amendment, Change};

    fn revocation(survey: &Survey, delay_s: Option<u32>) -> Amendment {
        Amendment::new(survey, Change::Revoke(OrganizerId(0)), delay_s).unwrap()
    }

    /// Every clock is an hour ahead as it is signed, and is mended at once.
    fn is_on_time_after(fault: impl FnOnce(&mut Survey)) -> bool {
        let mut truly = sound_with(3, 3);
        let mut survey = Survey::offline(truly.directories.clone(), truly.now_ms() + 3_600_000);
        for answer in truly.answers.values_mut().flatten() {
            answer.report.shards[0].last_round = Some(survey.round());
        }
        survey.answers = std::mem::take(&mut truly.answers);
        fault(&mut survey);
        revocation(&survey, None).versions[0].activation <= truly.round_in(SHORT_DELAY_S)
    }

    #[test]
    fn no_clock_dates_a_revocation_while_a_shard_stands_still() {
        assert!(is_on_time_after(|survey| {
            let dead = [1, 2].map(|it| (RelayId(it), Err(Unheard(String::new()))));
            survey.answers.extend(dead);
        }));
        assert!(is_on_time_after(|survey| {
            for answer in survey.answers.values_mut().flatten() {
                answer.report.shards[0].last_round = Some(Round(1));
            }
        }));
    }

    #[test]
    #[should_panic(expected = "open bug: mended-clocks-undo-revocation")]
    fn a_revocation_stands_if_every_clock_is_mended_within_its_ten_seconds() {
        let is_on_time = is_on_time_after(|_| {});
        assert!(is_on_time, "open bug: mended-clocks-undo-revocation");
    }

    #[test]
    fn with_a_slow_clock_she_gets_her_delay_or_a_question() {
        let mut survey = sound_with(3, 3);
        (survey.answers.values_mut().flatten()).for_each(|it| it.ahead_ms = 200_000);
        assert_eq!(revocation(&survey, None).doubts, []);
        for delay_s in [15, 100, 120, 300] {
            let signed = revocation(&survey, Some(delay_s));
            let waits = signed.versions[0].activation == survey.round_in(delay_s);
            assert_eq!(signed.doubts.is_empty(), waits, "{delay_s} s");
        }
    }
}
