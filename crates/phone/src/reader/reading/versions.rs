//! Taking new versions of the directory, and waiting for those that a whole page names.

use lantern_protocol::{Directories, DirectoryError, SignedDirectory, sizing};

use super::{LATER_FORMAT, Reading};
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Source;

/// It doubles with each version in a row that has not come.
const ANSWER_MS: u64 = 3000;

impl Reading {
    /// Takes all the newer versions that `source` has. Nearly always there is none.
    pub async fn look_for_directories(&mut self, source: Source) {
        while self.fetch_directory(source).await.is_ok() {}
    }

    pub async fn fetch_directories(&mut self, source: Source, up_to: u32) -> Result<(), Trouble> {
        while self.directories.latest().version < up_to {
            self.directory_failures += 1;
            self.fetch_directory(source).await?;
            self.directory_failures = 0;
            if self.directories.latest().version >= up_to {
                // No page names a change that is only announced, and the member may have to agree to it.
                self.look_for_directories(source).await;
            }
        }
        Ok(())
    }

    /// Fetches the version after the newest that the phone has, and perhaps more.
    async fn fetch_directory(&mut self, source: Source) -> Result<(), Trouble> {
        for as_changes in [true, false] {
            let answer = self.get_next_directory(source, as_changes).await;
            if self.take_directory(answer, as_changes)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if the changes will not do, so that the whole file is needed.
    pub fn take_directory(
        &mut self,
        answer: Result<Vec<u8>, Trouble>,
        as_changes: bool,
    ) -> Result<bool, Trouble> {
        let parsed = match answer {
            // Only the file has the federation's word for that.
            Err(Trouble::Status(LATER_FORMAT)) if as_changes => return Ok(false),
            answer => self.setup.pool.next_directory(&self.directories, answer?),
        };
        match parsed {
            // A later release may have signed fields that this one would leave out.
            Err(_) if as_changes => return Ok(false),
            Err(Trouble::TooOld(format)) => self.report(Report::LaterFormat(format)),
            _ => {}
        }
        let added = (parsed?.into_iter()).try_for_each(|it| self.add_directory(it));
        // The relay that confirmed the phone's versions may have lied.
        if let Err(Trouble::BadDirectory(DirectoryError::OtherHistory(_))) = added {
            self.unconfirmed = self.directories.version(2).map(|it| it.version);
        }
        added.and(Ok(true))
    }

    fn add_directory(&mut self, directory: SignedDirectory) -> Result<(), Trouble> {
        if !self.directories.add(directory.clone())? {
            return Err(Trouble::Malformed);
        }
        self.report(Report::Directory(directory));
        // The shard may have moved.
        self.list_sources();
        Ok(())
    }

    pub fn take_offered_directories(&mut self, offered: &Directories) {
        let first = self.directories.latest().version + 1;
        // Those that it has are refused.
        (offered.iter()).for_each(|version| _ = self.add_directory(version.clone()));
        self.unconfirmed = self
            .unconfirmed
            .or(self.directories.version(first).and(Some(first)));
    }

    async fn get_next_directory(
        &mut self,
        source: Source,
        as_changes: bool,
    ) -> Result<Vec<u8>, Trouble> {
        // Every phone asks at once, so an answer may have to queue.
        let allowed_ms = ANSWER_MS << self.directory_failures.saturating_sub(1).min(3);
        let path = self.next_directory_path(as_changes);
        self.connections
            .get(&self.directories, source, &path, allowed_ms)
            .await
    }

    pub fn next_directory_path(&self, as_changes: bool) -> String {
        directory_path(self.directories.latest().version + 1, as_changes)
    }

    /// Whether the newest page names a version that the relays may have otherwise.
    pub fn names_unconfirmed(&self) -> bool {
        (self.unconfirmed.zip(self.newest())).is_some_and(|(first, page)| first <= page.directory)
    }
}

pub(in crate::reader) fn directory_path(version: u32, as_changes: bool) -> String {
    match as_changes {
        true => format!(
            "/v1/directory/{version}?changes=1&format={}",
            sizing::FORMAT as u8
        ),
        false => format!("/v1/directory/{version}"),
    }
}
