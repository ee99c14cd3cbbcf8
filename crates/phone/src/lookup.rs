//! Finding a federation's directory from an invitation alone, free of I/O.
//!
//! The app's address has a copy of the `directories` folder, which may be old, so relays are then
//! asked for later versions. Nobody is believed: version 1 must bear the key in the invitation.

use bytes::Bytes;
use lantern_protocol::{Directories, PublicKey, RelayEntry, RelayId, SignedDirectory, sizing};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::error::{Error, Trouble};
use crate::pool::Pool;

/// So many relays must say that they have nothing newer, since one may lag or lie.
const CONFIRMATIONS: usize = 2;
/// Someone is waiting, and the phone reads on from any version once it runs.
const MOST_RELAYS: usize = 6;

pub struct Lookup {
    federation: PublicKey,
    directories: Option<Directories>,
    can_reach: fn(&RelayEntry) -> bool,
    /// The last is being asked. While there is none, the app's address is.
    asked: Vec<RelayId>,
    confirmations: usize,
    /// The next version's changes did not come, or will not do.
    needs_file: bool,
    is_over: bool,
}

/// A `GET` to make.
pub struct Question<'a> {
    /// `None` is the app's address.
    pub relay: Option<&'a RelayEntry>,
    pub path: String,
}

impl Lookup {
    /// It is not told the organizer. To ask only about an unknown one would show that she is new, and so who she is.
    pub fn new(
        federation: [u8; 32],
        known: Option<&Directories>,
        can_reach: fn(&RelayEntry) -> bool,
    ) -> Result<Self, Error> {
        let federation = PublicKey(federation);
        match known.map(Directories::latest) {
            Some(it) if it.federation != federation => Err(Error::OtherFederation),
            _ => Ok(Self {
                federation,
                directories: known.cloned(),
                can_reach,
                asked: Vec::new(),
                confirmations: 0,
                needs_file: known.is_none(),
                is_over: false,
            }),
        }
    }

    /// Whether relays can stand in for the app's address.
    pub fn knows_relays(&self) -> bool {
        self.directories.is_some()
    }

    /// `None` once it is time for [`Lookup::finish`].
    pub fn question(&self) -> Option<Question<'_>> {
        let latest = self.directories.as_ref().map(Directories::latest);
        let version = latest.map_or(1, |it| it.version + 1);
        let mut versions = self.directories.iter().flat_map(|it| it.iter().rev());
        let relay = (self.asked.last()).and_then(|id| versions.find_map(|it| it.relay(*id)));
        let format = sizing::FORMAT as u8;
        let path = match (relay, self.needs_file) {
            (Some(_), false) => format!("/v1/directory/{version}?changes=1&format={format}"),
            (Some(_), true) => format!("/v1/directory/{version}"),
            (None, false) => format!("/directories/{version}.changes"),
            (None, true) => format!("/directories/{version}.directory"),
        };
        (!self.is_over).then_some(Question { relay, path })
    }

    pub fn answer(&mut self, answer: Result<Bytes, Trouble>, rng: &mut impl Rng) {
        // A folder from an earlier release has no runs. A relay that has a version has its changes.
        let is_silent = matches!(answer, Err(Trouble::Unreachable(_) | Trouble::Status(0)));
        let may_have_file = answer.is_ok() || (self.asked.is_empty() && !is_silent);
        let outcome = answer.and_then(|answer| self.add(answer));
        self.needs_file = outcome.is_err() && may_have_file && !self.needs_file;
        let (Err(trouble), false) = (outcome, self.needs_file) else {
            return;
        };
        self.confirmations +=
            usize::from(matches!(trouble, Trouble::Status(404)) && !self.asked.is_empty());
        let relays = self.directories.iter().flat_map(|it| &it.latest().relays);
        let others = relays.filter(|it| (self.can_reach)(it) && !self.asked.contains(&it.id));
        let goes_on = self.confirmations < CONFIRMATIONS && self.asked.len() < MOST_RELAYS;
        match others.choose(rng).filter(|_| goes_on) {
            Some(relay) => self.asked.push(relay.id),
            None => self.is_over = true,
        }
    }

    pub fn finish(self) -> Result<Directories, Error> {
        self.directories.ok_or(Error::NoDirectory)
    }

    fn add(&mut self, file: Bytes) -> Result<(), Trouble> {
        let Some(directories) = &mut self.directories else {
            let first = SignedDirectory::parse_signed_by(file, &[self.federation])?;
            self.directories = Some(Directories::new(first)?);
            return Ok(());
        };
        for next in Pool::NONE.next_directory(directories, file.into())? {
            (directories.add(next)?.then_some(())).ok_or(Trouble::Malformed)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lantern_local_federation::founding::{self, Local};
    use lantern_protocol::{Round, Settings};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn federation(seed: u64) -> Local {
        let addresses = vec![(String::new(), String::new()); 8];
        let rng = &mut StdRng::seed_from_u64(seed);
        founding::local(Settings::sized_for(8, 100), &addresses, &[1], rng).unwrap()
    }

    /// The newest version found, and how many questions that took.
    fn look_up(
        local: &Local,
        mut serve: impl FnMut(&Question<'_>) -> Result<Bytes, Trouble>,
    ) -> (Option<u32>, usize) {
        let (rng, key) = (&mut StdRng::seed_from_u64(0), local.directory.federation.0);
        let lookup = Lookup::new(key, None, |_| true);
        let (mut lookup, mut questions) = (lookup.unwrap(), 0);
        while let Some(question) = lookup.question() {
            lookup.answer(serve(&question), rng);
            questions += 1;
        }
        (
            lookup.finish().ok().map(|it| it.latest().version),
            questions,
        )
    }

    #[test]
    fn an_old_folder_and_one_lagging_relay_hide_no_version() {
        let local = federation(1);
        let second = local.directory.successor(Round(1));
        let (second, mut lagging) = (second.sign(&local.federation).unwrap(), None);
        let found = look_up(&local, |it| match (&*it.path, it.relay.map(|it| it.id)) {
            ("/directories/1.directory", None) => Ok(local.directory.bytes().clone()),
            ("/v1/directory/2?changes=1&format=4", Some(id))
                if *lagging.get_or_insert(id) != id =>
            {
                Ok(second.bytes().clone())
            }
            _ => Err(Trouble::Status(404)),
        });
        assert_eq!(found, (Some(2), 6));
    }

    #[test]
    fn a_long_history_comes_as_one_file_and_a_few_runs_or_else_as_files() {
        let local = federation(1);
        let mut history = Directories::new(local.directory.clone()).unwrap();
        for round in 1..40 {
            let next = history.latest().successor(Round(round));
            history.add(next.sign(&local.federation).unwrap()).unwrap();
        }
        for (has_runs, questions) in [(true, 1 + 5 + 4), (false, 1 + 2 * 39 + 4)] {
            let found = look_up(&local, |it| {
                let name = it.path.strip_prefix("/directories/");
                let answer = match name.and_then(|it| it.split_once('.')) {
                    Some((version, "directory")) => history
                        .version(version.parse().unwrap())
                        .map(|it| it.file()),
                    Some((version, _)) if has_runs => history.run_from(version.parse().unwrap()),
                    _ => None,
                };
                answer.ok_or(Trouble::Status(404))
            });
            assert_eq!(found, (Some(40), questions));
        }
    }

    #[test]
    fn another_federations_directory_is_not_taken_and_a_repeated_one_ends() {
        let (ours, other) = (federation(1), federation(2));
        let always = |it: &Local| look_up(&ours, |_| Ok(it.directory.bytes().clone()));
        assert_eq!(always(&other), (None, 1));
        assert_eq!(always(&ours), (Some(1), 3 + 2 * MOST_RELAYS));
    }
}
