//! One bucket as a relay holds it, pulled from that relay.

use std::time::Duration;

use anyhow::Result;
use lantern_phone::Client;
use lantern_protocol::{Bucket, Directory, PageNumber, RelayId};

/// Pages shown on each side of the one with the alert.
const PAGES_AROUND: u64 = 3;
const BYTES_SHOWN: usize = 12;

pub struct View {
    pub relay: RelayId,
    bucket: Bucket,
    client: Client,
}

impl View {
    pub fn new(directory: &Directory, bucket: Bucket, timeout: Duration) -> Self {
        let shard = directory
            .settings
            .shard_of(bucket)
            .expect("a member's bucket exists");
        let relay = directory.replicas(shard)[0];
        let entry = directory.relay(relay).expect("replicas are listed");
        Self {
            relay,
            bucket,
            client: Client::new(entry, timeout),
        }
    }

    pub fn has_history(&mut self) -> bool {
        self.is_past(PageNumber(0))
    }

    pub fn is_past(&mut self, page: PageNumber) -> bool {
        (self.client.head(self.bucket)).is_ok_and(|head| head.next > page.0 + PAGES_AROUND)
    }

    pub fn print(&mut self, alert: PageNumber) -> Result<()> {
        let first = PageNumber(alert.0.saturating_sub(PAGES_AROUND));
        println!("   page  bytes  columns  contents");
        for served in self
            .client
            .pages(self.bucket, first, 2 * PAGES_AROUND + 1)?
        {
            let (page, bytes) = (&served.page, served.encode().len());
            let (number, columns) = (page.header.number, page.columns().len());
            let start = hex::encode(&page.body[..BYTES_SHOWN]);
            let note = if number == alert {
                "  <- only the phone knows"
            } else {
                ""
            };
            println!(
                "   {:>4}  {bytes:>5}  {columns:>7}  {start}...{note}",
                number.0
            );
        }
        println!(
            "\n   The agent offers the same number of columns in every round, and every page is"
        );
        println!(
            "   the same size and looks random, with or without an alert. No relay can tell which is which."
        );
        Ok(())
    }
}
