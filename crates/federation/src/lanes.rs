//! The rosters that an earlier release's lanes stood for. Its directories give only their total.
//!
//! Releases had two rules for lanes, and a federation may have used both. So each organizer's are read
//! by the version that gave them to her.

use std::collections::HashMap;

use lantern_protocol::{Directory, OrganizerId, Selection, sizing};

/// The total may be out of date, or allow for members to come, so it moves a guess by this factor at most.
const TRUST_IN_TOTAL: f64 = 2.0;
/// A rota of release 0.5.0 gave nobody more lanes than so many pages have columns.
const MOST_PAGES: u16 = 16;

pub(crate) struct Estimate {
    pub roster: u32,
    /// She had the most lanes that anyone could, so her roster may be many times as large.
    pub is_open: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A power of two that covered twice her roster's part of the pace.
    Round,
    /// On a rota of release 0.5.0: at least those, and one for each column of a list to her whole roster.
    List,
}

/// The rosters that were given one count of lanes.
#[derive(Clone, Copy)]
struct Span {
    least: f64,
    usual: f64,
    most: f64,
}

/// What one version's lanes stood for.
struct Scale {
    pace: u16,
    buckets: f64,
    members: f64,
    fewest: u16,
    most_in_a_round: u16,
    for_a_lane: f64,
    in_a_column: f64,
}

impl Scale {
    fn of(version: &Directory) -> Self {
        let (settings, pace) = (&version.settings, version.settings.pace);
        let members = settings.members.unwrap_or(settings.peak.into()) as f64;
        // A committee had this limit from release 0.4.0 on.
        let limit = (u32::from(pace) * 3 / 10).max(2) as u16;
        let is_limited = version.is_on_a_committee() && lanes(version).all(|it| it <= limit);
        Self {
            pace,
            buckets: settings.buckets.into(),
            members,
            fewest: sizing::lone_alert_columns(settings),
            most_in_a_round: if is_limited { limit } else { pace },
            for_a_lane: members.min(settings.peak.into()) / f64::from(pace) / 2.0,
            in_a_column: f64::from(settings.column_bytes)
                / sizing::bucket_bytes(settings, 1.0, 0.0),
        }
    }

    fn needs_lists(&self, lanes: u16) -> bool {
        lanes > self.pace || !(lanes.is_power_of_two() || [self.fewest, self.pace].contains(&lanes))
    }

    fn span(&self, rule: Rule, lanes: u16) -> Span {
        let largest_with = |lanes: u16| {
            let power = lanes.checked_ilog2().map_or(0, |it| 1u16 << it);
            let in_a_round = f64::from(power) * self.for_a_lane.max(self.buckets);
            match rule {
                Rule::Round => in_a_round,
                Rule::List if lanes >= self.pace => f64::from(lanes) * self.in_a_column,
                Rule::List => in_a_round.min(f64::from(lanes) * self.in_a_column),
            }
        };
        let is_capped = match rule {
            Rule::Round => lanes >= self.most_in_a_round,
            Rule::List => lanes >= self.pace.saturating_mul(MOST_PAGES),
        };
        let most = largest_with(lanes);
        let (least, usual) = match largest_with(lanes.saturating_sub(1)) {
            // Most rosters are small.
            _ if lanes <= self.fewest => (0.0, (most / 2.0).min(1.5 * self.in_a_column)),
            least if is_capped => (least, 2.0 * least),
            least => (least, least.midpoint(most)),
        };
        let most = if is_capped { f64::INFINITY } else { most };
        Span { least, usual, most }
    }

    fn founders_rule(&self, first: &Directory) -> Rule {
        let reaches_total =
            |rule| lanes(first).map(|it| self.span(rule, it).most).sum::<f64>() >= self.members;
        // Release 0.5.0 always named the rota, and 0.4.0 only if it was asked for.
        let is_named = first.settings.selection == Some(Selection::Rota);
        let by_lists = lanes(first).any(|it| self.needs_lists(it))
            || is_named && (reaches_total(Rule::List) || !reaches_total(Rule::Round));
        rule(first, by_lists)
    }

    /// Beside such lanes, release 0.5.0 gave a new device none for lists.
    fn has_few_lanes(&self, version: &Directory) -> bool {
        lanes(version).all(|it| it <= self.pace)
            && (version.total_lanes() as f64) < (self.members / self.in_a_column).floor()
    }
}

fn lanes(version: &Directory) -> impl Iterator<Item = u16> {
    version.organizers.iter().map(|it| it.lanes)
}

fn rule(version: &Directory, by_lists: bool) -> Rule {
    match by_lists && !version.is_on_a_committee() {
        true => Rule::List,
        false => Rule::Round,
    }
}

fn spans(versions: &[&Directory]) -> HashMap<OrganizerId, Span> {
    let (first, scale) = (versions[0], Scale::of(versions[0]));
    let founders = scale.founders_rule(first);
    let spans = (first.organizers.iter()).map(|it| (it.id, scale.span(founders, it.lanes)));
    let mut spans = HashMap::from_iter(spans);
    let mut knew_lists = founders == Rule::List;
    for (before, version) in versions.iter().zip(&versions[1..]) {
        let scale = Scale::of(version);
        let had_few = scale.has_few_lanes(before);
        // Lanes followed each of these, and that says nothing new of a roster.
        let terms = |it: &Directory| (it.settings.pace, it.settings.column_bytes, it.selection());
        let is_retuned = terms(before) != terms(version);
        knew_lists |= version.settings.selection == Some(Selection::Rota);
        for entry in &version.organizers {
            let was = before.organizer(entry.id);
            if was.is_some_and(|it| is_retuned || it.lanes == entry.lanes) {
                continue;
            }
            let is_resized = was.is_some_and(|it| it.card == entry.card);
            let by_lists = is_resized || scale.needs_lists(entry.lanes) || knew_lists && !had_few;
            let rule = rule(version, by_lists);
            knew_lists |= rule == Rule::List;
            spans.insert(entry.id, scale.span(rule, entry.lanes));
        }
    }
    spans
}

/// In the list's order. `past` has the versions that led to `directory`, whose format is still the old.
pub(crate) fn estimated_rosters(past: &[&Directory], directory: &Directory) -> Vec<Estimate> {
    let spans = spans(&[past, &[directory]].concat());
    let spans = Vec::from_iter(directory.organizers.iter().map(|it| spans[&it.id]));
    let members = Scale::of(directory).members;
    let roster =
        |it: &Span, factor: f64| (it.usual * factor).min(it.most).min(members).max(it.least);
    let (mut low, mut high) = (TRUST_IN_TOTAL.recip(), TRUST_IN_TOTAL);
    while high - low > 0.001 {
        let factor = low.midpoint(high);
        match spans.iter().map(|it| roster(it, factor)).sum::<f64>() < members {
            true => low = factor,
            false => high = factor,
        }
    }
    Vec::from_iter(spans.iter().map(|it| Estimate {
        roster: roster(it, high) as u32,
        is_open: it.most.is_infinite(),
    }))
}

#[cfg(test)]
mod tests;
