//! Asking the source for whole pages, and verifying them.

use lantern_protocol::{CertifiedPage, PageNumber};

use super::visit::Reading;
use crate::chain::{Cursor, VerifiedPage};
use crate::error::Trouble;

impl Reading {
    /// Fetches `count` pages that chain to each other. Those that came before a failure are kept.
    pub(super) async fn fetch(
        &mut self,
        from: u64,
        count: u64,
    ) -> (Vec<VerifiedPage>, Result<(), Trouble>) {
        let mut chain = Cursor::starting_at(PageNumber(from));
        let mut pages = Vec::new();
        let mut outcome = Ok(());
        while outcome.is_ok() && (pages.len() as u64) < count {
            let mut answer = Vec::new();
            let received = self
                .receive(chain.next, count - pages.len() as u64, &mut answer)
                .await;
            for page in answer {
                let page = self.verify(page).await;
                match page.and_then(|page| chain.advance(page.link()).map(|()| page)) {
                    Ok(page) => pages.push(page),
                    Err(trouble) => return (pages, Err(trouble)),
                }
            }
            outcome = received;
        }
        (pages, outcome)
    }

    /// The whole answer is read first, since verifying a page may take other requests.
    async fn receive(
        &mut self,
        from: PageNumber,
        count: u64,
        pages: &mut Vec<CertifiedPage>,
    ) -> Result<(), Trouble> {
        self.get(&self.pages_path(from.0, count));
        while let Some(page) = self.connections.page().await? {
            if pages.len() as u64 == count {
                return Err(Trouble::WrongPage);
            }
            pages.push(page);
        }
        match pages.is_empty() {
            true => Err(Trouble::Malformed),
            false => Ok(()),
        }
    }

    /// A cache keeps single pages only.
    pub(super) fn pages_path(&self, from: u64, count: u64) -> String {
        match self.cached {
            true => format!("pages/{from}"),
            false => format!("pages?from={from}&count={count}"),
        }
    }

    /// Fetches any directories that the page needs. The page is kept meanwhile,
    /// because all phones get here together and the uplinks have no room to repeat it.
    pub(super) async fn verify(&mut self, page: CertifiedPage) -> Result<VerifiedPage, Trouble> {
        self.fetch_directories(page.page.header.directory).await?;
        self.heed_repair()?;
        self.pool.page(&self.directories, self.bucket, page)
    }
}
