//! The routes of docs/http.md that a reader uses.

use bytes::Bytes;
use lantern_feed::route::{AWAITED_GAPS, Ask, Plan, RUN_BYTES, number, parameter};
use lantern_feed::{Pages, Refusal};
use lantern_protocol::Bucket;

use super::shelf::Replicas;
use super::{Counter, Use, now_us};
use crate::system::now_ms;
use crate::wire::{Down, Line};

impl Counter {
    pub(super) fn get(&mut self, line: Line, target: &str, replicas: &Replicas) {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let answer = match Vec::from_iter(path.split('/'))[1..] {
            ["v1", "buckets", bucket, ref rest @ ..] => {
                let ask = Ask::parse(rest, query).unwrap().expect("a route");
                self.whole_pages((line, number(bucket).unwrap()), ask, replicas)
            }
            ["v1", "directory"] => Ok(Some(self.shelf.directories.latest().bytes().clone())),
            ["v1", "directory", version] => {
                self.directory(number(version).unwrap(), query).map(Some)
            }
            _ => panic!("a reader asks for {target}"),
        };
        answer
            .transpose()
            .into_iter()
            .for_each(|it| self.answer(line, it));
    }

    /// Answers those who wait for a page that has come, or have waited long enough.
    pub(super) fn end_waits(&mut self) {
        let over = |(line, caller): (&Line, &super::Caller)| match caller.in_use {
            Use::Awaits(bucket, number, limit_ms) => {
                let page = self.shelf.page(bucket, number);
                (page.is_some() || limit_ms <= now_ms()).then_some((*line, page))
            }
            _ => None,
        };
        for (line, page) in Vec::from_iter(self.callers.iter().filter_map(over)) {
            self.set_use(line, Use::Idle);
            self.answer(line, page.ok_or(Refusal::NOT_YET));
        }
    }

    pub(super) fn answer(&mut self, line: Line, answer: Result<Bytes, Refusal>) {
        self.begin_answer(line);
        self.tell(line, answer.map_or_else(Down::Refused, Down::Bytes));
        self.tell(line, Down::End);
    }

    pub(super) fn begin_answer(&mut self, line: Line) {
        let date_ms = Some(now_ms() / 1000 * 1000);
        self.tell(line, Down::Head { date_ms });
    }

    fn directory(&self, version: u32, query: &str) -> Result<Bytes, Refusal> {
        let all = &self.shelf.directories;
        let directory = all
            .version(version)
            .ok_or(Refusal::NotFound("no such version"))?;
        let run = all
            .run_from(version)
            .filter(|_| parameter(query, "changes") == Ok(Some(1)));
        Ok(run.map_or_else(|| directory.file(), |it| it.to_vec().into()))
    }

    /// `None` if the answer is to come.
    fn whole_pages(
        &mut self,
        (line, bucket): (Line, Bucket),
        ask: Ask,
        replicas: &Replicas,
    ) -> Result<Option<Bytes>, Refusal> {
        let held = self.shelf.servable(bucket)?;
        let numbers = match held.plan(ask)? {
            Plan::Feed(request, wanted) => {
                for number in wanted.rev() {
                    let Some(page) = self.shelf.read(replicas, bucket, number) else {
                        break;
                    };
                    self.shelf.put(bucket, number, page);
                }
                let place = (bucket, self.callers[&line].network());
                let id = (self.dispatcher).handle_feed(place, (&request, 0), &self.shelf, now_us());
                self.set_use(line, Use::Feed(id));
                self.begin_answer(line);
                return Ok(None);
            }
            Plan::Await(number) => {
                let gap_ms = self.shelf.directories.latest().settings.page_gap_ms();
                self.set_use(
                    line,
                    Use::Awaits(bucket, number, now_ms() + AWAITED_GAPS * gap_ms),
                );
                return Ok(None);
            }
            Plan::Head(head) => return Ok(Some(serde_json::to_vec(&head).unwrap().into())),
            Plan::Page(number, _) => number..number + 1,
            Plan::Pages(numbers, _) => numbers,
            Plan::Stream { .. } => panic!("readers ask for feeds"),
        };
        let (first, mut run) = (numbers.start, Vec::new());
        for page in numbers.map_while(|it| self.shelf.read(replicas, bucket, it)) {
            run.extend_from_slice(&page);
            if run.len() >= RUN_BYTES {
                break;
            }
        }
        match run.is_empty() {
            true => Err(held.excuse(first)),
            false => Ok(Some(run.into())),
        }
    }
}
