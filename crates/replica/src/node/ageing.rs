//! Keeping the pages that the chain's count would let go before their time.
//!
//! That count goes by when each pace was planned. If a change of pace was published or withdrawn late, more
//! pages were made than it allows for. Only the stored pages' own rounds show that.

use std::ops::Range;

use super::group::Group;
use crate::certified::Certified;
use crate::store::Pages;

#[derive(Default)]
pub(super) struct Ageing {
    /// No page that is still kept names an earlier version.
    oldest_version: u32,
}

impl Ageing {
    /// For after the chain's first page has moved on from `first`. It reads the archive only while
    /// that may hold pages of two paces.
    pub fn spare_young(&mut self, group: &mut Group, first: u64, archive: &impl Pages) {
        let (chain, directories) = (&mut group.chain, &group.setup.directories);
        let named = (directories.version(chain.directory)).filter(|_| first < chain.first_page);
        let Some((settings, newest)) = named.map(|it| &it.settings).zip(chain.last_round) else {
            return;
        };
        let mut kept =
            (self.oldest_version..chain.directory).filter_map(|it| directories.version(it));
        if kept.all(|it| it.settings.page_rounds() == settings.page_rounds()) {
            return;
        }
        let has_aged = |page: &Certified| {
            (settings.retention_rounds)
                .is_some_and(|it| newest.0.saturating_sub(page.round.0) >= it)
        };
        let last = last_aged(archive, first..chain.first_page, has_aged);
        chain.first_page = last.as_ref().map_or(first, |it| it.number.0 + 1);
        self.oldest_version = (last.and_then(|it| it.directory())).unwrap_or(self.oldest_version);
    }
}

/// A page that is missing may be young, so it goes only with a later one.
fn last_aged(
    archive: &impl Pages,
    mut among: Range<u64>,
    has_aged: impl Fn(&Certified) -> bool,
) -> Option<Certified> {
    let (mut last, mut number) = (None, among.end - 1);
    while !among.is_empty() {
        match archive.get(number) {
            Some(page) if !has_aged(&page) => among.end = number,
            page => (last, among.start) = (page.or(last), number + 1),
        }
        number = among.start.midpoint(among.end);
    }
    last
}
