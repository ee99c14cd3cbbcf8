//! What time it is, by the newest page of a majority of the replicas.
//!
//! One relay may lag and the phone's clock may be wrong, even by the same amount. The replicas are
//! asked side by side, on connections of their own, and the phone reads on meanwhile. Only its word on
//! the time waits for them, and with that its claim to be current.

use std::task::Poll;

use lantern_protocol::{CertifiedPage, Header};

use super::connections::{AFTER_EXCUSE_MS, timed_out};
use super::timetable::RETELL_MS;
use super::visit::Reading;
use crate::buffered::{BufferedConnection, Lead};
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::{Head, Source};

/// What a replica gets before another is asked too, and how long it may be silent.
const OPINION_MS: u64 = 1500;
/// For an answer that keeps coming.
const GIVE_UP_MS: u64 = 6000;
/// Without a majority's opinion the phone may be following a replica that lags, so it asks again.
pub(super) const RECHECK_MS: u64 = 6000;

/// A question that is out.
pub(super) struct Opinions {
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

    /// Those that have yet to answer are asked again.
    pub fn hang_up(&mut self) {
        (self.unasked).extend(self.asked.drain(..).map(|it| it.source));
    }

    pub fn add(&mut self, page: (Header, u64)) {
        self.best = std::cmp::max_by_key(page, self.best, |(page, _)| page.round);
    }
}

impl Reading {
    pub(super) fn must_check_clock(&self) -> bool {
        self.opinions.is_none() && (self.alive_from.is_none() || self.must_check_clock_again())
    }

    pub(super) fn must_check_clock_again(&self) -> bool {
        (self.recheck_ms).is_some_and(|at_ms| at_ms <= self.now_ms())
    }

    /// For the alerts that are found before the time is known. A delay can only make it too early.
    pub(super) fn tell_the_date(&mut self, lead: Option<Lead>) {
        if let Some(lead) = lead
            && !std::mem::replace(&mut self.has_told_date, true)
        {
            let source_ms = self.now_ms().saturating_add_signed(-lead.most_ms);
            self.report(Report::Dated { source_ms });
        }
    }

    /// Compares the phone's clock with `newest`, the source's newest page and when it came. If they
    /// disagree, or both may be wrong, it asks for opinions. On a full link a page is late for that
    /// reason, and each opinion would cost a handshake.
    pub(super) async fn check_clock(
        &mut self,
        newest: (Header, u64),
        lead: Option<Lead>,
        is_link_full: bool,
    ) {
        let replicas = self.replicas();
        let others = replicas.iter().rev().filter(|it| **it != self.source);
        let may_ask = !is_link_full || self.timetable.is_in_doubt();
        self.opinions = Some(Opinions {
            best: newest,
            lacking: replicas.len() / 2 + usize::from(!replicas.contains(&self.source)),
            leads: Vec::from_iter(lead),
            asked: Vec::new(),
            unasked: others.copied().filter(|_| may_ask).collect(),
        });
        (self.alive_from, self.recheck_ms) = (Some(newest.0.number.next()), None);
        self.hear_opinions().await;
    }

    /// Whether pages seem late, and the replicas have yet to say if that is the clock's fault.
    pub(super) fn may_blame_clock(&self) -> bool {
        (self.opinions.as_ref()).is_some_and(|it| !self.fits(it.best))
    }

    /// Takes what has come. Returns whether that has settled the question.
    pub(super) async fn hear_opinions(&mut self) -> bool {
        let Some(mut opinions) = self.opinions.take() else {
            return false;
        };
        for mut asked in std::mem::take(&mut opinions.asked) {
            let came_ms = self.now_ms();
            match self.listen(&mut asked) {
                Poll::Pending => opinions.asked.push(asked),
                Poll::Ready(Ok(Said::Head(head))) if self.is_news(head, opinions.best) => {
                    let path = self.pages_path(head.next - 1, 1);
                    asked.connection = self.get_on(Some(asked.connection), asked.source, &path);
                    asked.has_head = true;
                    opinions.asked.push(asked);
                    self.step_again();
                }
                Poll::Ready(Ok(Said::Head(head))) if head.next > head.first => {
                    opinions.count(&asked)
                }
                Poll::Ready(Ok(Said::Page(page))) => {
                    if let Ok(header) = self.verify_opinion(asked.source, page).await {
                        opinions.add((header, came_ms));
                        opinions.count(&asked);
                    }
                }
                Poll::Ready(_) => {}
            }
        }
        let is_enough = opinions.lacking == 0 || (self.trusts_clock && self.fits(opinions.best));
        // One page that fits a trusted clock is enough.
        let wanted = [opinions.lacking, 1][usize::from(self.trusts_clock)];
        let is_hope = |it: &&Asked| !self.clock.has_come(it.dialled_ms + OPINION_MS);
        let hopes = opinions.asked.iter().filter(is_hope).count();
        for _ in (hopes..wanted).filter(|_| !is_enough) {
            let Some(source) = opinions.unasked.pop() else {
                break;
            };
            opinions.asked.push(Asked {
                source,
                connection: self.get_on(None, source, "head"),
                dialled_ms: self.now_ms(),
                has_head: false,
            });
            self.step_again();
        }
        if is_enough || opinions.asked.is_empty() {
            self.judge_clock(&opinions);
        } else {
            self.opinions = Some(opinions);
        }
        self.opinions.is_none()
    }

    /// To start the timers of a request that has just been made.
    fn step_again(&self) {
        self.clock.has_come(self.now_ms() + 1);
    }

    /// Whether the replica's newest page is worth its bytes. The one after a page that fits changes nothing.
    fn is_news(&self, head: Head, best: (Header, u64)) -> bool {
        head.next > best.0.number.next().0 + u64::from(self.fits(best))
    }

    fn listen(&self, asked: &mut Asked) -> Poll<Result<Said, Trouble>> {
        let (connection, now_ms) = (&mut asked.connection, self.now_ms());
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
            true => self.connections.is_stuck(connection),
            false => self.clock.has_come(silent_ms.min(since_ms + GIVE_UP_MS)),
        };
        match is_over {
            true => Poll::Ready(Err(timed_out())),
            false => Poll::Pending,
        }
    }

    /// Any directory that the page needs comes from the same replica.
    async fn verify_opinion(
        &mut self,
        from: Source,
        page: CertifiedPage,
    ) -> Result<Header, Trouble> {
        let (visited, steps) = (
            std::mem::replace(&mut self.source, from),
            self.clock.steps.get(),
        );
        let page = self.verify(page).await;
        self.source = visited;
        if self.clock.steps.get() > steps {
            self.connections.hang_up(Some(visited));
        }
        Ok(*page?.header())
    }

    fn fits(&self, (page, seen_ms): (Header, u64)) -> bool {
        self.schedule(&page).fits(seen_ms)
    }

    fn judge_clock(&mut self, opinions: &Opinions) {
        let ((page, seen_ms), fits) = (opinions.best, self.fits(opinions.best));
        (self.alive_from, self.trusts_clock) = (Some(page.number.next()), true);
        self.recheck_ms = (!fits && opinions.lacking > 0).then_some(self.next_check_ms());
        if opinions.lacking == 0 {
            self.timetable
                .saw_majority(self.schedule(&page), seen_ms, &opinions.leads);
        }
        match self.schedule(&page) {
            _ if fits => self.tell_the_time(),
            schedule => self.timetable.set_error(schedule.age_ms(seen_ms)),
        }
    }

    fn next_check_ms(&self) -> u64 {
        self.now_ms() + RECHECK_MS.max((self.now_ms() - self.began_ms) / 8)
    }

    /// A source that lags looks just like a fast clock, so only a majority's word makes it one. Behind
    /// a cache there is none to be had, and the time that the phone knew stands against the cache's.
    pub(super) fn tell_the_time(&mut self) {
        if self.opinions.is_some() {
            return;
        }
        let federation_ms = self.timetable.federation_ms(self.now_ms());
        let known_ms = self.known_ms + (self.now_ms() - self.began_ms);
        let is_sure = match self.cached {
            true => !self.timetable.seems_fast() && federation_ms + RETELL_MS >= known_ms,
            false => self.timetable.is_borne_out(),
        };
        if !is_sure && !self.cached {
            self.recheck_ms = self.recheck_ms.or(Some(self.next_check_ms()));
        }
        if self.timetable.tell(self.now_ms(), is_sure) && is_sure {
            let federation_ms = self.timetable.proven_ms(self.now_ms());
            self.report(Report::Time { federation_ms });
        }
    }
}
