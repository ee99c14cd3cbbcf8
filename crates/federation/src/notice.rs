//! Announcing a change of pace, a new layout or a new organizer before it takes effect.

use lantern_protocol::{Directory, Round};

use crate::change::SHORT_DELAY_S;
use crate::doubt::Doubt;
use crate::error::Error;
use crate::survey::Survey;
use crate::timeline::Timeline;
use crate::{light_pace, members, plan};

/// Most members look at the app within a week, and a phone reads nothing until its member has decided.
pub const PACE_S: u32 = 7 * 86_400;
/// Phones need no answer for a layout, only time to subscribe again without all doing so at once.
pub const LAYOUT_S: u32 = 3600;
/// A layout costs every phone a fresh sharing: 8.25 bytes for each channel, and about 1.2 kB. With this
/// much time between layouts, that adds under 2% to her data in a federation of any size.
const LAYOUT_GAP_S_PER_CHANNEL: u32 = 4;
const LEAST_LAYOUT_GAP_S: u32 = 600;

/// When a new or resized organizer gets her channels: with a layout that is planned anyway, or else as
/// soon as the notice and the gap since the last one allow.
pub fn next_layout(survey: &Survey) -> Round {
    let noticed = survey.round_in(LAYOUT_S);
    let channels = u32::from(survey.directories.at(noticed).settings.pace);
    let gap_s = LEAST_LAYOUT_GAP_S + LAYOUT_GAP_S_PER_CHANNEL * channels;
    let latest = survey.round_in(LAYOUT_S + gap_s);
    let versions = Timeline::of(&survey.directories).effective();
    let steps = versions
        .array_windows()
        .filter(|[was, is]| was.layout != is.layout);
    let mut starts = steps.map(|[_, is]| is.activation);
    let planned = starts.clone().find(|it| (noticed..=latest).contains(it));
    planned.unwrap_or_else(|| {
        let last = starts.rfind(|it| *it < noticed);
        last.map_or(noticed, |it| {
            noticed.max(Round(it.0 + (latest.0 - noticed.0)))
        })
    })
}

/// Gives each of `versions` from round `from` on a layout that fits its organizers. They follow
/// `previous`, in order. Those before `from` keep theirs, which phones may have subscribed to.
pub fn lay_out_from(
    from: Round,
    previous: &Directory,
    versions: &mut Vec<Directory>,
) -> Result<(), Error> {
    let first = versions.partition_point(|it| it.activation < from);
    if let Some(last) = versions[..first].last()
        && versions.get(first).is_none_or(|it| it.activation > from)
    {
        versions.insert(first, last.taking_effect(from));
    }
    let (kept, later) = versions.split_at_mut(first);
    let mut before = kept.last().unwrap_or(previous);
    let mut planned = before.layout.clone();
    for next in later {
        let is_new = next.layout != planned;
        planned.clone_from(&next.layout);
        if let Some(layout) = before.layout.clone().filter(|_| !is_new) {
            next.set_layout(layout);
        }
        if let Some(rounds) = next.settings.page_rounds
            && (is_new || !next.layout_fits())
        {
            light_pace::lay_out(next, rounds)?;
        }
        before = next;
    }
    versions.dedup_by(|plan, before| *plan == before.taking_effect(plan.activation));
    Ok(())
}

/// The versions to sign ahead of `versions`, if those bring another layout or organizer, or `ask` members.
/// A phone looks for new versions only when a page names one, so the first changes nothing and takes effect
/// at once. The others are the plans that it overtakes.
pub fn heralds(survey: &Survey, versions: &[Directory], ask: bool) -> Vec<Directory> {
    let (directories, until) = (&survey.directories, versions[0].activation);
    // It lets a repair or a step that is about to take effect go first.
    let imminent = directories.at(survey.round_in(SHORT_DELAY_S).min(until));
    let from = imminent.activation.max(survey.round()).next();
    let is_known = |it: &Directory| {
        let known = directories.at(it.activation);
        let mut devices = it.organizers.iter().map(|entry| &entry.card.signing);
        let is_imminent = it.activation <= survey.round_in(SHORT_DELAY_S);
        have_same_pages(it, known)
            && (is_imminent || devices.all(|key| known.organizer_with_key(key).is_some()))
    };
    if from >= until || (!ask && versions.iter().all(is_known)) {
        return Vec::new();
    }
    let mut heralds =
        plan::followed_by_plans(directories, directories.at(from).taking_effect(from));
    heralds.retain(|it| it.activation <= until);
    heralds
}

/// Whether a phone reads in the same way under both.
pub fn have_same_pages(one: &Directory, other: &Directory) -> bool {
    one.layout == other.layout && one.settings.page_rounds == other.settings.page_rounds
}

/// The paces and layouts that `after` brings, and `before` has not announced, with under `percent` of
/// their notice left.
pub fn too_short(survey: &Survey, before: &Timeline, after: &Timeline, percent: u32) -> Vec<Doubt> {
    let mut last = before.at(survey.round());
    let asked = members::newly_asked(before, after, survey.round());
    let mut doubts = Vec::new();
    for round in after.moments(survey.round()) {
        let (announced, next) = (before.at(round), after.at(round));
        let is_within = |notice_s: u32| round < survey.round_in(notice_s / 100 * percent);
        let known = [last, announced];
        let doubt = if asked.iter().any(|(at, who)| *at == round && who.can_wait()) {
            is_within(PACE_S).then_some(Doubt::SuddenPace)
        } else {
            let is_new = next.layout.is_some() && known.iter().all(|it| it.layout != next.layout);
            (is_new && is_within(LAYOUT_S)).then_some(Doubt::SuddenLayout)
        };
        doubts.extend(doubt.filter(|it| !doubts.contains(it)));
        last = next;
    }
    doubts
}

#[cfg(test)]
mod tests;
