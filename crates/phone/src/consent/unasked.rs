//! The way that a phone takes where the member's word names none.
//!
//! It must trust no relay for privacy, and take no more data than her word covers. Otherwise she is asked.

use lantern_protocol::{Directories, Directory};
use lantern_subscription::ReadingTerms;

use super::{Choice, Consent, VOUCHING, Way, pace_start};

impl Consent {
    /// For the pages that name `version`, and the replicas of `holders`.
    pub(super) fn unasked_way(
        self,
        directories: &Directories,
        version: &Directory,
        holders: &Directory,
    ) -> Option<Way> {
        let way = match version.layout {
            None if self.waits_for_light() => return None,
            // She may have chosen that so that no two relays can withhold an alert.
            Some(_) if self.light.is_some_and(|it| it.way == Way::Whole) => Way::Whole,
            Some(_) if !self.behind_cache && holders.fewest_colluders() >= VOUCHING => {
                Way::Encrypted
            }
            _ => Way::Whole,
        };
        let bytes = Choice::of(way, version).bytes_a_day(version, self.organizers)?;
        (bytes <= self.most_bytes_a_day(directories, version)).then_some(way)
    }

    /// The data that her word covers while `version` is in force.
    pub fn most_bytes_a_day(self, directories: &Directories, version: &Directory) -> u64 {
        let last_at = |is_light: bool| {
            let so_far = directories.current_and_coming(0);
            (so_far.map(|it| &**it).chain([version]))
                .rfind(|it| it.version <= version.version && it.layout.is_some() == is_light)
        };
        let at_light = self.light.zip(last_at(true)).and_then(|(light, pages)| {
            // Her terms count one light subscription, and her own way grows and shrinks with that.
            let hers = Choice::of(light.way, pages).bytes_a_day(pages, self.organizers)?;
            let one = ReadingTerms::of(pages, pages, light.shard)?.bytes_a_day;
            Some((hers as f64 * light.terms.most_bytes_a_day() as f64 / one as f64) as u64)
        });
        // An answer for this light pace takes the place of her word for the whole one before it.
        let is_answered =
            (self.light).is_some_and(|it| pace_start(directories, version) <= it.began);
        let at_whole = last_at(false)
            .filter(|it| !is_answered && self.named_way(directories, it).is_some())
            .and_then(|it| Choice::WholePace.bytes_a_day(it, 1));
        at_light.max(at_whole.map(ReadingTerms::grown)).unwrap_or(0)
    }

    /// What is left of today's [spare data](super::spare), which is no more than her usual way takes.
    pub fn spare_bytes(self, directories: &Directories, in_force: &Directory, now_ms: u64) -> u64 {
        let way = self
            .way(directories, in_force)
            .filter(|it| it.is_subscribed());
        let spare = way.and_then(|way| {
            let usual = Choice::of(way, in_force).bytes_a_day(in_force, self.organizers)?;
            Some(
                self.most_bytes_a_day(directories, in_force)
                    .checked_sub(usual)?
                    .min(usual),
            )
        });
        spare.unwrap_or(0).saturating_sub(self.spent.on(now_ms))
    }
}
