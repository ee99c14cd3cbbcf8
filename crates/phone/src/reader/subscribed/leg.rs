//! One sharing on one line: what has been asked there, and which page each answer is for.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{Hash, Header, Round, SignedDirectory};
use lantern_subscription::frames::{
    Answer, MAX_FETCHES, MAX_NEWEST, MAX_RUN_PAGES, Request, Run, SharingNumber,
};

use super::line::{Line, LineId};
use super::pipe::URGENT_PAGES;
use crate::error::Trouble;
use crate::reader::reading::Reading;

/// Before the phone asks again for what stopped short.
pub(super) const AGAIN_MS: u64 = 400;

/// The pages that a subscription is to bring.
#[derive(Default)]
pub(super) struct Wants {
    pub follows: bool,
    /// The next new page.
    pub next: u64,
    /// What is left of each part of the backlog.
    pub fetches: Vec<Range<u64>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Following {
    No,
    Asked,
    Yes,
    /// It has stopped on purpose. It starts again with one fetch, which is all that a wake-up usually needs.
    Paused,
    /// That fetch is out, from this page.
    Waking(u64),
    /// It has brought all the pages that there were.
    Woken,
}

pub(super) struct Leg {
    pub line: LineId,
    pub sharing: SharingNumber,
    is_encrypted: bool,
    pub following: Following,
    /// How many published pages it starts with.
    pub newest: u8,
    /// As they were asked for.
    pub fetches: Vec<Range<u64>>,
    /// What has stopped short is not asked for again before these.
    pub follow_ms: u64,
    pub fetch_ms: u64,
    /// Nor are old pages before this.
    pub scan_ms: u64,
    /// Fetches that it has answered, and that slower replicas still owe.
    answered: Vec<Range<u64>>,
    /// The last page that was pushed.
    pushed: Option<(Header, Hash)>,
}

/// An answer, and the page that its sender says it is for.
pub(super) struct Sum {
    pub header: Header,
    pub head: Hash,
    /// It is a new page, and no part of the backlog.
    pub is_pushed: bool,
    pub bytes: Bytes,
}

impl Wants {
    pub fn are_any(&self) -> bool {
        self.follows || !self.fetches.is_empty()
    }

    /// A fetch brings its oldest page first. So on a thin link the pages that came while she uploaded get fetches of
    /// their own, which go before the others.
    pub fn split_newest(&mut self, room: u64) {
        let (most, next) = (room.min(MAX_NEWEST.into()), self.next);
        let is_newest =
            |it: &Range<u64>| it.end + URGENT_PAGES / 4 > next && it.end - it.start > room;
        while let Some(place) = self.fetches.iter().position(is_newest) {
            let end = self.fetches[place].end;
            self.fetches[place].end -= most;
            self.fetches.insert(place, end - most..end);
        }
    }

    pub fn is_scan(&self, pages: &Range<u64>) -> bool {
        !self.follows || pages.end + URGENT_PAGES <= self.next
    }
}

impl Leg {
    pub fn new(line: LineId, sharing: SharingNumber, is_encrypted: bool) -> Self {
        Self {
            line,
            sharing,
            is_encrypted,
            following: Following::No,
            newest: MAX_NEWEST,
            fetches: Vec::new(),
            follow_ms: 0,
            fetch_ms: 0,
            scan_ms: 0,
            answered: Vec::new(),
            pushed: None,
        }
    }

    /// No more than `room` pages of the backlog are asked for at a time.
    pub fn ask(&mut self, reading: &Reading, line: &mut Line, wants: &Wants, room: u64) {
        let (sharing, from, newest) = (self.sharing, wants.next, self.newest);
        match (wants.follows, self.following) {
            (true, Following::Paused) if line.fetches < MAX_FETCHES && self.fetches.is_empty() => {
                self.fetch(line, from..from + URGENT_PAGES);
                self.following = Following::Waking(from);
            }
            (true, Following::No | Following::Paused | Following::Woken)
                if reading.clock.has_come(self.follow_ms) =>
            {
                line.send(&Request::Follow {
                    sharing,
                    from,
                    newest,
                });
                self.following = Following::Asked;
            }
            (false, Following::Asked | Following::Yes) => {
                line.send(&Request::Pause { sharing });
                self.following = Following::Paused;
            }
            (false, Following::Woken) => self.following = Following::Paused,
            _ => {}
        }
        self.answered.retain(|it| overlaps(&wants.fetches, it));
        for pages in wants.fetches.iter().cloned() {
            let is_asked = overlaps(&self.fetches, &pages) || overlaps(&self.answered, &pages);
            let at_ms = (self.fetch_ms).max(self.scan_ms * u64::from(wants.is_scan(&pages)));
            if !is_asked && line.fetches < MAX_FETCHES && reading.clock.has_come(at_ms) {
                let asked: u64 = self.fetches.iter().map(|it| it.end - it.start).sum();
                if asked > 0 && asked + (pages.end - pages.start) > room {
                    break;
                }
                // Where other phones' runs end too, if the link has room for one.
                let end = (pages.start + room) / MAX_RUN_PAGES as u64 * MAX_RUN_PAGES as u64;
                let is_aligned = self.is_encrypted && end > pages.start;
                let end = if is_aligned { end } else { pages.start + room };
                self.fetch(line, pages.start..pages.end.min(end));
            }
        }
    }

    fn fetch(&mut self, line: &mut Line, pages: Range<u64>) {
        line.fetches += 1;
        self.fetches.push(pages.clone());
        let sharing = self.sharing;
        line.send(&Request::Fetch { sharing, pages });
    }

    pub fn end_fetch(&mut self, answered: &Range<u64>, now_ms: u64) {
        let ended = self.fetches.extract_if(.., |it| it.start == answered.start);
        let Some(is_short) = ended.last().map(|asked| asked != *answered) else {
            return;
        };
        match (
            self.following == Following::Waking(answered.start),
            is_short,
        ) {
            (true, true) => {
                (self.following, self.follow_ms) = (Following::Woken, now_ms + AGAIN_MS)
            }
            (true, false) => self.following = Following::No,
            (false, true) => self.fetch_ms = self.fetch_ms.max(now_ms + AGAIN_MS),
            (false, false) => self.answered.push(answered.clone()),
        }
    }

    /// A pushed answer in its short form, as a run of one page.
    pub fn run_of(&self, answer: Answer) -> Result<Run, Trouble> {
        let (before, head) = self.pushed.ok_or(Trouble::Malformed)?;
        Ok(Run {
            sharing: self.sharing,
            is_pushed: true,
            header: after(&before, head, answer.rounds)?,
            answers: vec![answer],
        })
    }

    /// The version that an answer names, if it has the sharing's layout and the first page was asked for.
    pub fn admit<'a>(
        &self,
        reading: &'a Reading,
        layout: &SignedDirectory,
        (version, first): (u32, u64),
        is_pushed: bool,
    ) -> Result<&'a SignedDirectory, Trouble> {
        let directory = (reading.directories.version(version))
            .filter(|it| it.version == layout.version || it.layout_id() == layout.layout_id());
        let is_asked = is_pushed || self.fetches.iter().any(|it| it.contains(&first));
        directory.filter(|_| is_asked).ok_or(Trouble::WrongPage)
    }

    /// Whether a fetched page is a new one, which the phone has woken to.
    pub fn wakes_to(&self, page: u64) -> bool {
        matches!(self.following, Following::Waking(from) if from <= page)
    }

    /// Works out each page's head. `layout` is a version with the sharing's layout.
    pub fn sums(
        &mut self,
        reading: &Reading,
        layout: &SignedDirectory,
        run: Run,
    ) -> Result<Vec<Sum>, Trouble> {
        let named = (run.header.directory, run.header.number.0);
        let directory = self.admit(reading, layout, named, run.is_pushed)?;
        let mut sums = Vec::<Sum>::with_capacity(run.answers.len());
        for answer in run.answers {
            let header = match sums.last() {
                Some(before) => after(&before.header, before.head, answer.rounds)?,
                None => run.header,
            };
            sums.push(Sum {
                header,
                head: header.placed_head(
                    directory,
                    directory.settings.pace.into(),
                    &answer.body_hash,
                ),
                is_pushed: run.is_pushed || self.wakes_to(header.number.0),
                bytes: answer.sum,
            });
        }
        if let Some(last) = sums.last().filter(|it| it.is_pushed) {
            self.pushed = Some((last.header, last.head));
        }
        Ok(sums)
    }
}

fn overlaps(ranges: &[Range<u64>], pages: &Range<u64>) -> bool {
    ranges
        .iter()
        .any(|it| it.start < pages.end && pages.start < it.end)
}

fn after(before: &Header, head: Hash, rounds: u8) -> Result<Header, Trouble> {
    let round = (before.round.0.checked_add(rounds.into())).filter(|_| before.number.0 < u64::MAX);
    Ok(Header {
        round: Round(round.ok_or(Trouble::Malformed)?),
        number: before.number.next(),
        previous: head,
        ..*before
    })
}
