//! No change to the roster alters whom an alert is for or what it says, unless the organizer has said how.

use super::Worker;
use crate::outbox::Stored;
use crate::roster::import::{self, Vetting};
use crate::roster::renamings::Renamings;
use crate::store::unless_damaged;
use crate::{Answer, Change, Error, Regrouping};

impl Worker {
    pub fn regrouping(&self, answers: &[Answer]) -> Result<Regrouping, Error> {
        let watched = self.checker().watched()?;
        Regrouping::new(&self.roster, &self.store, watched, answers)
    }

    /// Fails with the open questions, or if a renaming would spoil an alert.
    pub fn check_regrouping(&self, mut regrouping: Regrouping) -> Result<(), Error> {
        self.renamed_alerts(&regrouping)?;
        regrouping.settle(&self.roster, &self.store)?;
        regrouping.check(&self.roster, &self.store)
    }

    /// For a few changes that come with no answers.
    pub(super) fn check_departures(&self, changes: &mut [Change]) -> Result<(), Error> {
        let mut vetting = Vetting::new(self.regrouping(&[])?);
        vetting.follow(&self.roster, &self.store, changes)?;
        vetting.regrouping.check(&self.roster, &self.store)
    }

    /// Begins to go through the staged import, with these answers.
    pub fn answer_import(&mut self, answers: &[Answer]) -> Result<(), Error> {
        self.vetting = Some(Vetting::new(self.regrouping(answers)?));
        Ok(())
    }

    /// Goes through one more slice, and returns whether that was the last.
    pub fn vet_import(&mut self) -> Result<bool, Error> {
        let vetting = self.vetting.as_mut();
        vetting.map_or(Ok(true), |it| it.step(&self.roster, &self.store))
    }

    /// The renamings of people, of alerts and of names that drafts may use take effect in one write.
    pub(super) fn commit_vetted(&mut self) -> Result<(), Error> {
        let mut vetting = match self.vetting.take() {
            Some(vetting) => vetting,
            None => Vetting::new(self.regrouping(&[])?),
        };
        // An alert may have been scheduled meanwhile.
        vetting.watch(self.checker().watched()?);
        while !vetting.step(&self.roster, &self.store)? {}
        let regrouping = vetting.regrouping;
        regrouping.check(&self.roster, &self.store)?;
        // It also leaves no alert in memory, so that the rows below are the only copies.
        self.look_up_scheduled()?;
        let alerts = self.renamed_alerts(&regrouping)?;
        let all = Renamings::clone(&self.roster.renamings).then(&regrouping.renamings);
        let (store, editions) = (&self.store, regrouping.editions(&self.roster));
        import::commit(&mut self.roster, store, || {
            (alerts.iter()).try_for_each(|(number, alert)| store.put(*number, alert))?;
            (editions.iter()).try_for_each(|(series, it)| store.put(*series, it))?;
            match regrouping.renamings.is_empty() {
                true => Ok(()),
                false => store.put(0, &all),
            }
        })?;
        self.roster.renamings = all;
        let released = regrouping.released();
        if !released.is_empty() {
            self.outbox.details_stamp = rand::random();
            for number in self.outbox.merging.clone() {
                *self.dispatch.stale_texts.entry(number).or_default() |= &released;
            }
        }
        Ok(())
    }

    fn renamed_alerts(&self, regrouping: &Regrouping) -> Result<Vec<(u32, Stored)>, Error> {
        let (renamings, mut renamed) = (&regrouping.renamings, Vec::new());
        for number in (self.outbox.open.numbers.iter()).take_while(|_| !renamings.is_empty()) {
            if let Some(alert) = unless_damaged(self.outbox.read(&self.store, number))? {
                let new = alert.under(renamings, &regrouping.after)?;
                renamed.extend(new.map(|it| (number, it)));
            }
        }
        Ok(renamed)
    }
}
