//! One tick: new digests from the source, and then a fetch that it passes on to the partner.

use lantern_protocol::light::{
    Ask, Digests, Fetch, Follow, MAX_BATCHED_FETCHES, MAX_QUERY_COLUMNS, MAX_RUN_PAGES, Read,
    Reply, Run,
};
use rand::RngExt;

use super::pairing::{Blame, Pairing};
use super::reach::{Reach, STEPS, Span};
use crate::chain::{ChainedDigest, ColumnId, Cursor};
use crate::error::Trouble;
use crate::options::{Light, least_fetches};
use crate::reader::visit::Reading;
use crate::report::{Report, Track};
use crate::transport::{Request, Source};

/// What the keeper gets to go through new digests. A tick's take it well under a millisecond.
const THINK_MS: u64 = 100;

/// What a tick asks its source for. All of it is public.
pub(super) struct Plan {
    pub track: Track,
    pub from: Cursor,
    pub pages: u64,
    pub light: Light,
    /// When the next tick begins, unless one has to follow this at once or waits for a push.
    pub next_ms: Option<u64>,
}

/// What the source sent.
pub(super) struct Followed {
    pub new: Vec<ChainedDigest>,
    pub more: bool,
    pub current: bool,
}

type Columns = Vec<(ColumnId, Vec<u8>)>;

impl Reading {
    pub(super) async fn follow(
        &mut self,
        plan: &Plan,
        reach: &mut Reach,
        pairing: &mut Pairing,
    ) -> Result<Followed, Trouble> {
        let followed = self.ask_for_digests(plan, reach, pairing).await;
        if let Err(Trouble::Forked) = followed {
            reach.drop_bare_pages();
            if let (Track::InOrder, Some(last)) = (plan.track, reach.digests.last()) {
                self.cursor = Some(Cursor::after(last.link()));
            }
        }
        followed
    }

    async fn ask_for_digests(
        &mut self,
        plan: &Plan,
        reach: &Reach,
        pairing: &mut Pairing,
    ) -> Result<Followed, Trouble> {
        let before = reach.digests.last().filter(|_| !reach.needs_check(0));
        let follow = Follow {
            from: plan.from.next.0,
            pages: plan.pages as u16,
            check: before.is_none(),
        };
        let ask = Ask::Follow(follow);
        let request = match std::mem::take(&mut pairing.will_push) {
            true => Request::Pushed,
            false => Request::Light(self.bucket, &ask),
        };
        let Reply::Digests {
            digests,
            more,
            current,
        } = self.exchange(self.source, request).await?
        else {
            return Err(Trouble::Malformed);
        };
        let new = match (digests, before) {
            (Digests::Certified(runs), _) => self.verify_runs(plan.from, runs, pairing).await?,
            (Digests::Bare(run), Some(before)) => before.extend(&self.directories, run)?,
            (Digests::Bare(_), None) => return Err(Trouble::Malformed),
        };
        if new.len() as u64 > plan.pages {
            return Err(Trouble::WrongPage);
        }
        let mut cursor = plan.from;
        (new.iter()).try_for_each(|digest| self.extend(&mut cursor, digest.link()))?;
        Ok(Followed {
            // A source that lagged on purpose could always say that it has more.
            more: more && new.len() as u64 >= MAX_RUN_PAGES,
            new,
            current,
        })
    }

    async fn verify_runs(
        &mut self,
        from: Cursor,
        runs: Vec<Run>,
        pairing: &mut Pairing,
    ) -> Result<Vec<ChainedDigest>, Trouble> {
        let version = runs.iter().filter_map(Run::directory).max().unwrap_or(0);
        // Fetching a directory takes a new connection.
        pairing.introduced &= version <= self.directories.latest().version;
        self.fetch_directories(version).await?;
        self.heed_repair()?;
        let mut digests: Vec<ChainedDigest> = Vec::new();
        for run in runs {
            let next = digests
                .last()
                .map_or(from.next, |last| last.number().next());
            digests.extend(ChainedDigest::certified(
                &self.directories,
                self.bucket,
                next,
                run,
            )?);
        }
        Ok(digests)
    }

    /// Fetches the columns, and only then takes the new pages into the reach.
    pub(super) async fn finish_tick(
        &mut self,
        plan: &Plan,
        reach: &mut Reach,
        pairing: &mut Pairing,
        new: Vec<ChainedDigest>,
    ) -> Result<(), Blame> {
        let (track, read_ms, new_pages) = (plan.track, self.now_ms(), new.len());
        let new_columns = new.iter().map(|page| page.digest().columns()).sum();
        let pages = [&reach.digests[..], &new].concat();
        let span = Span::new(&pages).ok_or_else(|| Blame::one(self.source, Trouble::Stale))?;
        let repeats = span.repeats(plan.from.next);
        self.report(Report::Digests {
            track,
            digests: new,
            repeats: repeats.iter().map(|place| span.columns[*place]).collect(),
        });
        self.clock.sleep_until(read_ms + THINK_MS).await;
        let settings = &self.directories.latest().settings;
        let (round_ms, least) = (
            settings.round_ms.into(),
            least_fetches(settings, new_columns),
        );
        let fetches = |pages| plan.light.fetches(pages, round_ms);
        let chosen = self.choose(
            track,
            &span,
            least.max(fetches(reach.most_pages(new_pages))),
        );
        let owed_ticks = match fetches(new_pages as u64) > plan.light.columns {
            true => STEPS - 1,
            false => reach.owed_ticks.saturating_sub(1),
        };
        // The source can push the next digests if the phone will have nothing else to ask before them.
        let is_plain =
            owed_ticks == 0 && repeats.is_empty() && !reach.needs_check(new_pages.max(1));
        // The newest pages' fetches must not queue behind backlogs, so they may take several queries.
        let each = match usize::from(fetches(reach.most_pages(new_pages))) <= MAX_BATCHED_FETCHES {
            true => MAX_BATCHED_FETCHES,
            false => MAX_QUERY_COLUMNS,
        };
        let push_ms = plan.next_ms.filter(|_| is_plain && chosen.len() <= each);
        let mut columns = Vec::new();
        for chosen in chosen.chunks(each) {
            columns.extend(
                self.fetch_privately(&span, chosen, push_ms, pairing)
                    .await?,
            );
        }
        for chosen in repeats.chunks(MAX_QUERY_COLUMNS) {
            let fetched = self.fetch_openly(&span, chosen).await;
            columns.extend(fetched.map_err(|why| Blame::one(self.source, why))?);
        }
        let (first, last) = (span.first(), *span.last().link());
        if track == Track::InOrder {
            self.cursor = Some(Cursor::after(&last));
        }
        self.saw(&last.header);
        self.report(Report::Columns {
            track,
            columns,
            pages: first..last.header.number.next(),
        });
        reach.owed_ticks = owed_ticks;
        reach.advance(pages, new_pages, plan.light.back_pages(round_ms));
        Ok(())
    }

    /// A column at a time, from the same pages.
    pub(super) async fn fetch_before_dozing(
        &mut self,
        mut plan: Plan,
        reach: &mut Reach,
        pairing: &mut Pairing,
    ) -> Result<(), Blame> {
        (plan.from, plan.light.columns) = (self.cursor.unwrap_or(plan.from), 1);
        for _ in 0..plan.light.further_fetches() {
            self.finish_tick(&plan, reach, pairing, Vec::new()).await?;
        }
        Ok(())
    }

    /// The places of the columns that the keeper wants first, and of random ones after those.
    fn choose(&mut self, track: Track, span: &Span<'_>, fetches: u8) -> Vec<usize> {
        let random = |_| self.rng.random_range(0..span.columns.len());
        let mut chosen: Vec<usize> = (0..fetches).map(random).collect();
        let wanted = self.wanted.lock()[track as usize].clone();
        let places = (wanted.iter()).filter_map(|column| span.columns.binary_search(column).ok());
        (chosen.iter_mut().zip(places)).for_each(|(choice, place)| *choice = place);
        chosen
    }

    async fn fetch_privately(
        &mut self,
        span: &Span<'_>,
        chosen: &[usize],
        push_ms: Option<u64>,
        pairing: &mut Pairing,
    ) -> Result<Columns, Blame> {
        let (source, partner) = (self.source, Source::Relay(pairing.partner));
        let (introduction, shares) = pairing.next();
        let fetch = Fetch::new(
            shares,
            span.first().0,
            span.page_count(),
            span.columns.len(),
            chosen,
        );
        let after_ms = push_ms.and_then(|ms| ms.saturating_sub(self.now_ms()).try_into().ok());
        let ask = match (introduction, after_ms) {
            (None, Some(after_ms)) => Ask::FetchAndFollow(fetch.clone(), after_ms),
            _ => Ask::Fetch(introduction, fetch.clone()),
        };
        pairing.will_push = matches!(ask, Ask::FetchAndFollow(..));
        let mut blocks = match self.ask(source, &ask).await {
            Ok(Reply::Sums(sums)) => Vec::from(sums),
            Ok(Reply::PartnerRefused(refused)) => return Err(Blame::one(partner, refused.into())),
            other => {
                return Err(Blame::one(
                    source,
                    other.err().unwrap_or(Trouble::Malformed),
                ));
            }
        };
        (shares.iter()).for_each(|share| share.mask(&fetch, &span.last().link().head, &mut blocks));
        // Finding out which of the two lied would take showing one of them both keys.
        let both = [source, partner].map(|source| (source, Trouble::WrongColumn));
        span.open(chosen, &blocks).ok_or(Blame(both.into()))
    }

    async fn fetch_openly(
        &mut self,
        span: &Span<'_>,
        chosen: &[usize],
    ) -> Result<Columns, Trouble> {
        let read = Read {
            first: span.first().0,
            pages: span.page_count(),
            places: chosen.iter().map(|place| *place as u32).collect(),
        };
        match self.ask(self.source, &Ask::Read(read)).await? {
            Reply::Sums(blocks) => span.open(chosen, &blocks).ok_or(Trouble::WrongColumn),
            _ => Err(Trouble::Malformed),
        }
    }
}
