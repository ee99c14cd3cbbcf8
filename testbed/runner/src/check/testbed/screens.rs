//! What the phone processes print, and when.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::ChildStdout;
use std::sync::Arc;

use lantern_protocol::PaceFor;
use parking_lot::Mutex;
use serde_json::Value;

#[derive(Default)]
pub struct Screens(pub(super) Arc<Mutex<BTreeMap<usize, Screen>>>);

#[derive(Clone, Default)]
pub(super) struct Screen {
    /// The time, the organizer and the text.
    pub alerts: Vec<(u64, usize, String)>,
    /// For each process, the pages that its cursor passed.
    pub pages: Vec<Vec<u64>>,
    /// The run that printed the last alert.
    last_run: usize,
    /// Forks, and replicas that it left for serving a bad page.
    alarms: u64,
    /// The pace that it has asked its member about, until she answers.
    question: Option<PaceFor>,
}

impl Screens {
    pub(super) fn watch(&self, member: usize, output: ChildStdout) {
        let screens = self.0.clone();
        let run = {
            let mut screens = screens.lock();
            let pages = &mut screens.entry(member).or_default().pages;
            pages.push(Vec::new());
            pages.len() - 1
        };
        std::thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                // A phone may be killed in the middle of a line.
                let event = serde_json::from_str(&line).unwrap_or_default();
                screens.lock().entry(member).or_default().take(run, &event);
            }
        });
    }

    /// The number of the next page that the phone needs.
    pub fn cursor(&self, member: usize) -> u64 {
        let screens = self.0.lock();
        let last = screens
            .get(&member)
            .and_then(|screen| screen.pages.iter().flatten().last());
        last.map_or(0, |page| page + 1)
    }

    pub(super) fn take_questions(&self) -> Vec<(usize, PaceFor)> {
        let mut screens = self.0.lock();
        Vec::from_iter(
            screens
                .iter_mut()
                .filter_map(|(member, it)| Some((*member, it.question.take()?))),
        )
    }

    pub fn alarms(&self, member: usize) -> u64 {
        self.0.lock().get(&member).map_or(0, |screen| screen.alarms)
    }
}

impl Screen {
    fn take(&mut self, run: usize, event: &Value) {
        match event["event"].as_str().unwrap_or_default() {
            "alert" => {
                let organizer = event["organizer"].as_u64().unwrap_or(u64::MAX) as usize;
                let text = event["text"].as_str().unwrap_or_default();
                // No phone can both print an alert and note that it has, in one step. So the last one
                // before a crash may be the first after it. Its inbox must still hold it only once.
                let is_after_crash = std::mem::replace(&mut self.last_run, run) != run;
                let is_last =
                    (self.alerts.last()).is_some_and(|it| (it.1, &*it.2) == (organizer, text));
                if !(is_after_crash && is_last) {
                    (self.alerts).push((crate::time::now_ms(), organizer, text.into()));
                }
            }
            "page" => self.pages[run].extend(event["page"].as_u64()),
            "pace_question" | "pace_notice" if event["pace"]["light"].is_null() => {
                self.question = Some(PaceFor::Whole)
            }
            "pace_question" | "pace_notice" => self.question = Some(PaceFor::Light),
            "fork" => self.alarms += 1,
            "switched" => self.alarms += u64::from(event["lie"] == true),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_alert_before_a_crash_may_be_printed_again_and_only_first() {
        let counted = |runs: &[&str]| {
            let mut screen = Screen::default();
            for (run, texts) in runs.iter().enumerate() {
                for text in texts.chars() {
                    screen.take(run, &serde_json::json!({ "event": "alert", "text": text }));
                }
            }
            String::from_iter(screen.alerts.into_iter().map(|it| it.2))
        };
        assert_eq!(counted(&["ab", "bc"]), "abc");
        assert_eq!(counted(&["abb"]), "abb");
        assert_eq!(counted(&["ab", "ab"]), "abab");
        assert_eq!(counted(&["ab", "bb"]), "abb");
        assert_eq!(counted(&["ab", "cb"]), "abcb");
    }
}
