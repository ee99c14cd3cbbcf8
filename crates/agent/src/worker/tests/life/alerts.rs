//! What happens to alerts.

use super::model::Alert;
use super::*;
use crate::{AlertId, State};

const HOUR_MS: u64 = 3_600_000;

/// A scheduled alert's id and text, as the colleague last saw them.
pub struct Form(AlertId, String);

impl Life {
    fn alert_in(&mut self, phases: &[Phase]) -> Option<(String, Alert)> {
        let alerts = self
            .model
            .alerts
            .iter()
            .filter(|it| phases.contains(&it.1.phase));
        // The latest are the likeliest to be under way.
        let chosen = alerts.rev().take(3).choose(&mut self.rng);
        chosen.map(|(text, alert)| (text.clone(), alert.clone()))
    }

    /// They sort by age. Some take several columns.
    fn new_text(&mut self) -> String {
        let words = [0, 0, 0, 40][self.rng.random_range(0..4)];
        let filler = (0..words).map(|_| format!(" {:x}", self.rng.random::<u64>()));
        let filler = String::from_iter(filler);
        format!("{:05}{filler}", self.next())
    }

    fn note_alert(
        &mut self,
        text: &str,
        id: AlertId,
        aim: Aim,
        urgent: bool,
        languages: Vec<usize>,
    ) {
        let alert = Alert {
            id,
            aim,
            urgent,
            phase: Phase::Scheduled,
            first: text.into(),
            is_in_place: false,
            allowed: Humans::new(),
            owed: Humans::new(),
            languages,
            spoken: BTreeMap::new(),
        };
        self.model.alerts.insert(text.into(), alert);
    }

    pub(super) fn send(&mut self) {
        let (to, aim) = match self.rng.random_range(0..5) {
            3.. => self.mix(),
            0 => (Audience::Everyone, Aim::Everyone),
            1 => {
                let name = GROUPS[self.rng.random_range(0..3)];
                let today = self.model.renamed.get(name).map_or(name, |it| it);
                (Audience::Group(name.into()), Aim::Group(today.into()))
            }
            _ => {
                let humans = self
                    .model
                    .enrolled(&Aim::Everyone)
                    .into_iter()
                    .sample(&mut self.rng, 2);
                let ids = humans
                    .iter()
                    .map(|it| self.model.tenants[it].person.id.clone());
                (
                    Audience::People(ids.collect()),
                    Aim::These(humans.into_iter().collect()),
                )
            }
        };
        let (text, urgent, is_later) = (self.new_text(), self.chance(0.3), self.chance(0.35));
        self.tell(format!("{text:.5} to {to:?}; later: {is_later}"));
        let (languages, texts) = self.translate(&text);
        let draft = Draft {
            to,
            texts,
            urgent,
            send_in_ms: is_later.then_some(HOUR_MS),
            ..to_all(&text)
        };
        let Ok(accepted) = self.bench.send(draft) else {
            return self.require(
                self.model.enrolled(&aim).is_empty(),
                "a sound alert was refused",
            );
        };
        self.note_alert(&text, accepted.alert, aim, urgent, languages);
        if !is_later {
            self.model.start(&text, &self.facts);
        }
    }

    pub(super) fn time_passes(&mut self) {
        let Some((text, alert)) = self.alert_in(&[Phase::Scheduled]) else {
            return;
        };
        // Alerts start only once a receipt has certified the time.
        self.round();
        self.tell(format!("{text:.5} is due"));
        let is_for_nobody = self.model.enrolled(&alert.aim).is_empty();
        let warnings = self.bench.status().warnings;
        let is_warned = warnings
            .iter()
            .any(|it| it.text.contains("will go to nobody"));
        self.require(
            !is_for_nobody || is_warned,
            "an alert for nobody had no warning",
        );
        self.facts.due.insert(text.clone());
        self.bench.bring_forward(alert.id);
        self.bench.work();
        self.model.start(&text, &self.facts);
        let state = self.bench.alert(alert.id).state;
        self.require(
            state != State::Cancelled,
            "an alert that nobody cancelled reads cancelled",
        );
    }

    pub(super) fn cancel(&mut self) {
        if let Some((text, alert)) = self.alert_in(&[Phase::Scheduled, Phase::Going]) {
            self.cancel_this(&text, alert.id);
        }
    }

    fn cancel_this(&mut self, text: &str, id: AlertId) {
        if self.bench.worker().cancel(id).unwrap().state == State::Cancelled {
            self.tell(format!("{text:.5} is cancelled"));
            self.model.alerts.get_mut(text).unwrap().phase = Phase::Stopped;
        }
    }

    /// She sees her mistake while it is going out, and something may come between.
    pub(super) fn take_back(&mut self) {
        self.send();
        self.round();
        let between: [Act; 4] = [
            Self::offer,
            Self::stop_and_start,
            Self::cut_off,
            Self::crash,
        ];
        for act in between.into_iter().sample(&mut self.rng, 1) {
            act(self);
        }
        if let Some((text, alert)) = self.model.alerts.last_key_value() {
            let (text, id) = (text.clone(), alert.id);
            self.cancel_this(&text, id);
            self.correct_this(text);
        }
    }

    pub(super) fn correct(&mut self) {
        if let Some((wrong, _)) = self.alert_in(&[Phase::Going, Phase::Stopped]) {
            self.correct_this(wrong);
        }
    }

    /// She never thinks to say that it is urgent.
    fn correct_this(&mut self, wrong: String) {
        let original = self.model.alerts[&wrong].clone();
        let (before, text) = (self.bench.alert(original.id), self.new_text());
        if before.state == State::Scheduled {
            return;
        }
        let is_going = before.state == State::Queued;
        let mut series = (self.model.alerts.values()).filter(|it| it.first == original.first);
        let stops_any = series.any(|it| self.bench.alert(it.id).state.is_open());
        self.tell(format!(
            "{text:.5} corrects {wrong:.5}, which is {:?}",
            before.state
        ));
        let (languages, texts) = self.translate(&text);
        let outcome = self.bench.send(Draft {
            texts,
            ..correction(original.id, &text)
        });
        let id = outcome.as_ref().map_or(AlertId(0), |it| it.alert);
        self.note_alert(
            &text,
            id,
            Aim::Holders(wrong.clone()),
            original.urgent,
            languages,
        );
        self.model.start(&text, &self.facts);
        let alert = self.model.alerts.get_mut(&text).unwrap();
        alert.first = original.first.clone();
        alert.is_in_place = stops_any;
        if let Err(refusal) = outcome {
            let owed = self.model.alerts.remove(&text).unwrap().owed;
            let is_redirected = refusal.to_string().contains("took that alert's place");
            return self.require(
                owed.is_empty() || is_redirected,
                "a needed correction was refused",
            );
        }
        if is_going {
            // It goes in the original's place.
            let others = original.allowed.clone();
            self.facts
                .doubted
                .entry(wrong.clone())
                .or_default()
                .extend(others);
            alert.owed = original.owed;
            self.model.alerts.get_mut(&wrong).unwrap().phase = Phase::Stopped;
        }
        let earlier = self
            .model
            .alerts
            .iter_mut()
            .filter(|it| *it.0 != text && it.1.first == original.first);
        for (_, earlier) in earlier {
            if self.bench.alert(earlier.id).state == State::Replaced {
                earlier.phase = Phase::Stopped;
            }
        }
        if let Some(first) = before.correction {
            let first = self.bench.alert(first);
            // It may have gone to people whom this one is not for.
            let theirs = self.model.alerts.get(&first.text).map(|it| &it.allowed);
            let is_wider = theirs.is_none_or(|it| *it != original.allowed)
                || first.corrects != Some(original.id);
            self.require(
                first.correction.is_some() || is_wider,
                "a second correction did not mark the first",
            );
        }
    }

    pub(super) fn open_alert_form(&mut self) {
        self.open_alert = self
            .alert_in(&[Phase::Scheduled])
            .map(|it| Form(it.1.id, it.0));
    }

    /// The colleague saves her form, or the organizer edits an alert as it now is.
    pub(super) fn edit_alert(&mut self) {
        let is_hers = self.chance(0.5);
        let hers = self.open_alert.take_if(|_| is_hers);
        let login = hers.as_ref().map(|_| "Colleague".to_owned());
        let Some(Form(id, old)) = hers.or(self
            .alert_in(&[Phase::Scheduled])
            .map(|it| Form(it.1.id, it.0)))
        else {
            return;
        };
        let current = self
            .model
            .alerts
            .get(&old)
            .filter(|it| it.phase == Phase::Scheduled)
            .cloned();
        let text = self.new_text();
        let (languages, texts) = self.translate(&text);
        let mut submission = Submission::from(Draft {
            texts,
            text: text.clone(),
            ..Draft::default()
        });
        (submission.edits, submission.sent_by) = (Some(id), login);
        let outcome = self.bench.worker().accept(vec![submission]).remove(0);
        self.tell(format!("{old:.5} is edited to {text:.5}: {outcome:?}"));
        match (current, outcome) {
            (Some(alert), Ok(accepted)) => {
                self.model.alerts.remove(&old);
                self.note_alert(&text, accepted.alert, alert.aim, false, languages);
            }
            (Some(alert), Err(_)) => self.require(
                self.model.enrolled(&alert.aim).is_empty(),
                "a sound alert was refused",
            ),
            (None, outcome) => self.require(
                outcome.is_err(),
                "an alert's open form overwrote a later edit",
            ),
        }
    }
}
