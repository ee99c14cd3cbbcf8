//! Which pages may be read whole, and verifying those.

use lantern_protocol::{CertifiedPage, SignedDirectory, page};
use lantern_subscription::encrypted::Cost;

use super::Reading;
use crate::buffered::BufferedConnection;
use crate::chain::VerifiedPage;
use crate::consent::{Spent, Way};
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Source;

impl Reading {
    /// A cache keeps single pages only.
    pub fn pages_path(&self, from: u64, count: u64) -> String {
        match self.setup.cached {
            true => format!("pages/{from}"),
            false => format!("pages?from={from}&count={count}"),
        }
    }

    /// The latest version that the clock or a page shows to have begun.
    pub fn in_force(&self) -> &SignedDirectory {
        let by_clock = self.directories.at_time(self.federation_ms());
        let by_pages = self.directories.at(self.connections.reached);
        std::cmp::max_by_key(by_clock, by_pages, |it| it.version)
    }

    /// How the pages that name this version are read. `None` if they wait for the member's word.
    pub fn way(&self, version: u32) -> Option<Way> {
        let (consent, version) = (
            self.setup.choices.consent,
            self.directories.version(version)?,
        );
        let way = consent.way_among(&self.directories, version, self.in_force())?;
        match way == Way::Encrypted && self.is_small(version) {
            true => Some(Way::Whole),
            false => Some(way),
        }
    }

    /// Whether its pages take no more data than her encrypted answers would.
    fn is_small(&self, version: &SignedDirectory) -> bool {
        Cost::of(version, self.setup.choices.followed.len()).is_some_and(|it| it.reads_whole)
    }

    /// What her word covers today beyond her usual way.
    pub fn spare_bytes(&self) -> u64 {
        (self.setup.choices.consent).spare_bytes(
            &self.directories,
            self.in_force(),
            self.federation_ms(),
        )
    }

    pub fn spend(&mut self, bytes: u64) {
        self.note_spent((self.setup.choices.consent.spent).and(bytes, self.federation_ms()));
    }

    /// For what was paid for, and will not come.
    pub fn refund(&mut self, bytes: u64) {
        if bytes > 0 {
            self.note_spent(self.setup.choices.consent.spent.less(bytes));
        }
    }

    fn note_spent(&mut self, spent: Spent) {
        self.setup.choices.consent.spent = spent;
        self.report(Report::Spent(spent));
    }

    fn admit(&self, version: u32) -> Result<(), Trouble> {
        match self.way(version) {
            Some(Way::Whole) => Ok(()),
            _ => Err(Trouble::NeedsDirectory(version)),
        }
    }

    /// Breaks off a page that is not to be read whole, or is so large that it may not be.
    pub fn admit_begun(&self, connection: &BufferedConnection) -> Result<(), Trouble> {
        let usual_bytes = CertifiedPage::wire_bytes(self.settings(), self.settings().pace);
        match page::named_version(connection.begun()) {
            Some(version)
                if version <= self.directories.latest().version
                    || connection.begun().len() > 2 * usual_bytes =>
            {
                self.admit(version)
            }
            _ => Ok(()),
        }
    }

    /// For a page that is to be read.
    pub async fn verify(
        &mut self,
        source: Source,
        page: CertifiedPage,
    ) -> Result<VerifiedPage, Trouble> {
        let page = self.verify_at_any_pace(source, page).await?;
        self.admit(page.header().directory).map(|()| page)
    }

    /// Fetches any directories that the page needs. The page is kept meanwhile,
    /// because all phones get here together and the uplinks have no room to repeat it.
    pub async fn verify_at_any_pace(
        &mut self,
        source: Source,
        page: CertifiedPage,
    ) -> Result<VerifiedPage, Trouble> {
        self.fetch_directories(source, page.page.header.directory)
            .await?;
        self.heed_repair()?;
        self.setup
            .pool
            .page(&self.directories, self.setup.bucket, page)
    }
}
