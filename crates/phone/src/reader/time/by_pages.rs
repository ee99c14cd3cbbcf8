//! What time it is, by the newest page of a majority of the replicas.
//!
//! One relay may lag and the phone's clock may be wrong, even by the same amount. The replicas are
//! asked side by side, on connections of their own, and the phone reads on meanwhile. Only its word on
//! the time waits for them, and with that its claim to be current.

use std::task::Poll;

use lantern_protocol::{CertifiedPage, Header, PageNumber};

use super::timetable::RETELL_MS;
use crate::buffered::{BufferedConnection, Lead};
use crate::error::Trouble;
use crate::reader::connections::{AFTER_EXCUSE_MS, timed_out};
use crate::reader::reading::Reading;
use crate::report::Report;
use crate::transport::{Head, Source};

/// What a replica gets before another is asked too, and how long it may be silent.
const OPINION_MS: u64 = 1500;
/// For an answer that keeps coming.
const GIVE_UP_MS: u64 = 6000;
/// Without a majority's opinion the phone may be following a replica that lags, so it asks again.
const RECHECK_MS: u64 = 6000;
/// How long after a source has named its newest page that page may come, beyond one interval.
const FRESH_MS: u64 = 3000;

#[derive(Default)]
pub(in crate::reader) struct ByPages {
    /// The first page that shows the shard to be alive. `None` until the clock has been checked.
    alive_from: Option<PageNumber>,
    opinions: Option<Opinions>,
    recheck_ms: Option<u64>,
    /// Where a source's pages ended, and when it said so.
    announced: Option<(u64, u64)>,
}

/// A question that is out.
struct Opinions {
    /// The newest page so far, and when it came.
    best: (Header, u64),
    /// How many more would make a majority.
    lacking: usize,
    /// Over the source's clock, and over that of each replica that has counted.
    leads: Vec<Lead>,
    asked: Vec<Asked>,
    /// The next is last.
    unasked: Vec<Source>,
}

struct Asked {
    source: Source,
    connection: BufferedConnection,
    dialled_ms: u64,
    has_head: bool,
}

enum Said {
    Head(Head),
    Page(CertifiedPage),
}

impl Opinions {
    fn count(&mut self, asked: &Asked) {
        self.leads.extend(asked.connection.lead);
        self.lacking = self.lacking.saturating_sub(1);
    }

    fn add(&mut self, page: (Header, u64)) {
        self.best = std::cmp::max_by_key(page, self.best, |(page, _)| page.number);
    }
}

impl ByPages {
    pub fn is_asking(&self) -> bool {
        self.opinions.is_some()
    }

    /// The next whole page has the clock checked again.
    pub fn forget(&mut self) {
        (self.alive_from, self.opinions) = (None, None);
    }

    /// Those that have yet to answer are asked again.
    pub fn hang_up(&mut self) {
        if let Some(Opinions { asked, unasked, .. }) = &mut self.opinions {
            unasked.extend(asked.drain(..).map(|it| it.source));
        }
    }

    pub fn announce(&mut self, reading: &Reading, next: u64) {
        self.announced = Some((next, reading.now_ms()));
    }

    /// Notes a page that a feed has brought, and when it came if it is that feed's newest.
    /// Returns whether the clock has been judged.
    pub fn saw(&mut self, reading: &mut Reading, header: &Header, newest_ms: Option<u64>) -> bool {
        let Some(alive_from) = self.alive_from else {
            return false;
        };
        let is_alive = alive_from <= header.number;
        if reading.newest().is_none_or(|it| it.number < header.number) {
            (self.opinions.iter_mut()).for_each(|it| it.add((*header, reading.now_ms())));
            if reading.saw_page(header) && is_alive && self.bears_out_the_clock(reading, header) {
                self.tell(reading);
            }
        }
        if let Some(came_ms) = newest_ms.filter(|_| is_alive && !reading.timetable.has_told()) {
            self.recheck_ms.get_or_insert(came_ms + RECHECK_MS);
        }
        !self.is_asking()
    }

    /// A stalled shard and a full link both look like a fast clock. A page that is newer than the
    /// replicas' newest was rules out the one, and its coming just after a head the other.
    fn bears_out_the_clock(&self, reading: &Reading, page: &Header) -> bool {
        let gap_ms = reading.named_by(page).settings.page_gap_ms();
        let is_fresh = self.announced.is_some_and(|(next, at_ms)| {
            page.number.next().0 >= next && reading.now_ms() <= at_ms + FRESH_MS + gap_ms
        });
        is_fresh || !reading.timetable.seems_fast()
    }

    pub fn must_check(&self, reading: &Reading) -> bool {
        self.opinions.is_none()
            && (self.alive_from.is_none()
                || (self.recheck_ms).is_some_and(|at_ms| at_ms <= reading.now_ms()))
    }

    /// Compares the phone's clock with `newest`, the source's newest page and when it came. If they
    /// disagree, or both may be wrong, it asks for opinions. On a full link a page is late for that
    /// reason, and each opinion would cost a handshake.
    pub async fn check(
        &mut self,
        reading: &mut Reading,
        source: Source,
        newest: (Header, u64),
        lead: Option<Lead>,
        is_link_full: bool,
    ) {
        let replicas = reading.replicas();
        let others = replicas.iter().rev().filter(|it| **it != source);
        let may_ask = !is_link_full || reading.timetable.is_in_doubt();
        self.opinions = Some(Opinions {
            best: newest,
            lacking: replicas.len() / 2 + usize::from(!replicas.contains(&source)),
            leads: Vec::from_iter(lead),
            asked: Vec::new(),
            unasked: others.copied().filter(|_| may_ask).collect(),
        });
        (self.alive_from, self.recheck_ms) = (Some(newest.0.number.next()), None);
        self.hear(reading).await;
        self.announce(reading, newest.0.number.next().0);
    }

    /// Whether pages seem late, and the replicas have yet to say if that is the clock's fault.
    pub fn may_blame_clock(&self, reading: &Reading) -> bool {
        (self.opinions.as_ref()).is_some_and(|it| !fits(reading, it.best))
    }

    /// Takes what has come. Returns whether that has settled the question.
    pub async fn hear(&mut self, reading: &mut Reading) -> bool {
        let Some(mut opinions) = self.opinions.take() else {
            return false;
        };
        for mut asked in std::mem::take(&mut opinions.asked) {
            let came_ms = reading.now_ms();
            match listen(reading, &mut asked) {
                Poll::Pending => opinions.asked.push(asked),
                Poll::Ready(Ok(Said::Head(head))) if is_news(reading, head, opinions.best) => {
                    let path = reading.pages_path(head.next - 1, 1);
                    asked.connection = reading.get_on(Some(asked.connection), asked.source, &path);
                    asked.has_head = true;
                    opinions.asked.push(asked);
                    step_again(reading);
                }
                Poll::Ready(Ok(Said::Head(head))) if head.next > head.first => {
                    opinions.count(&asked)
                }
                Poll::Ready(Ok(Said::Page(page))) => {
                    if let Ok(header) = verify_opinion(reading, asked.source, page).await {
                        opinions.add((header, came_ms));
                        opinions.count(&asked);
                    }
                }
                Poll::Ready(_) => {}
            }
        }
        let is_enough = opinions.lacking == 0
            || (reading.timetable.trusts_clock() && fits(reading, opinions.best));
        // One page that fits a trusted clock is enough.
        let wanted = [opinions.lacking, 1][usize::from(reading.timetable.trusts_clock())];
        let is_hope = |it: &&Asked| !reading.clock.has_come(it.dialled_ms + OPINION_MS);
        let hopes = opinions.asked.iter().filter(is_hope).count();
        for _ in (hopes..wanted).filter(|_| !is_enough) {
            let Some(source) = opinions.unasked.pop() else {
                break;
            };
            opinions.asked.push(Asked {
                source,
                connection: reading.get_on(None, source, "head"),
                dialled_ms: reading.now_ms(),
                has_head: false,
            });
            step_again(reading);
        }
        if is_enough || opinions.asked.is_empty() {
            self.judge(reading, &opinions);
        } else {
            self.opinions = Some(opinions);
        }
        self.opinions.is_none()
    }

    fn judge(&mut self, reading: &mut Reading, opinions: &Opinions) {
        let ((page, seen_ms), fits) = (opinions.best, fits(reading, opinions.best));
        self.alive_from = Some(page.number.next());
        reading.timetable.trust_clock();
        self.recheck_ms = (!fits && opinions.lacking > 0).then_some(next_check_ms(reading));
        if opinions.lacking == 0 {
            reading
                .timetable
                .saw_majority(reading.schedule(&page), seen_ms, &opinions.leads);
        }
        match reading.schedule(&page) {
            _ if fits => self.tell(reading),
            schedule => reading.timetable.set_error(schedule.age_ms(seen_ms)),
        }
    }

    /// A source that lags looks just like a fast clock, so only a majority's word makes it one. Behind
    /// a cache there is none to be had, and the time that the phone knew stands against the cache's.
    fn tell(&mut self, reading: &mut Reading) {
        if self.opinions.is_some() {
            return;
        }
        let federation_ms = reading.timetable.federation_ms(reading.now_ms());
        let known_ms = reading.timetable.known_ms() + (reading.now_ms() - reading.setup.began_ms);
        let is_sure = match reading.setup.cached {
            true => !reading.timetable.seems_fast() && federation_ms + RETELL_MS >= known_ms,
            false => reading.timetable.is_borne_out(),
        };
        if !is_sure && !reading.setup.cached {
            self.recheck_ms = self.recheck_ms.or(Some(next_check_ms(reading)));
        }
        if reading.timetable.tell(reading.now_ms(), is_sure) && is_sure {
            let federation_ms = reading.timetable.proven_ms(reading.now_ms());
            reading.report(Report::Time { federation_ms });
        }
    }
}

/// To start the timers of a request that has just been made.
fn step_again(reading: &Reading) {
    reading.clock.has_come(reading.now_ms() + 1);
}

/// Whether the replica's newest page is worth its bytes. The one after a page that fits changes nothing.
fn is_news(reading: &Reading, head: Head, best: (Header, u64)) -> bool {
    head.next > best.0.number.next().0 + u64::from(fits(reading, best))
}

fn listen(reading: &Reading, asked: &mut Asked) -> Poll<Result<Said, Trouble>> {
    let (connection, now_ms) = (&mut asked.connection, reading.now_ms());
    if asked.has_head {
        if let Poll::Ready(page) = connection.page(now_ms)? {
            return Poll::Ready(page.map(Said::Page).ok_or(Trouble::Malformed));
        }
    } else if let Poll::Ready(body) = connection.body(Head::MAX_BYTES, now_ms)? {
        return Poll::Ready(Head::parse(&body).map(Said::Head));
    }
    let since_ms = connection.asked_ms.max(connection.excused_ms);
    let silent_ms =
        (connection.active_ms() + OPINION_MS).max(connection.excused_ms + AFTER_EXCUSE_MS);
    let is_over = match connection.is_excused() {
        true => reading.connections.is_stuck(connection),
        false => reading.clock.has_come(silent_ms.min(since_ms + GIVE_UP_MS)),
    };
    match is_over {
        true => Poll::Ready(Err(timed_out())),
        false => Poll::Pending,
    }
}

/// Any directory that the page needs comes from the same replica.
async fn verify_opinion(
    reading: &mut Reading,
    from: Source,
    page: CertifiedPage,
) -> Result<Header, Trouble> {
    let steps = reading.clock.steps.get();
    let page = reading.verify(from, page).await;
    if reading.clock.steps.get() > steps {
        reading.connections.hang_up();
    }
    Ok(*page?.header())
}

fn fits(reading: &Reading, (page, seen_ms): (Header, u64)) -> bool {
    reading.schedule(&page).fits(seen_ms)
}

fn next_check_ms(reading: &Reading) -> u64 {
    reading.now_ms() + RECHECK_MS.max((reading.now_ms() - reading.setup.began_ms) / 8)
}
