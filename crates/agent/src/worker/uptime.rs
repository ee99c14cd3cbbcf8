//! Keeping what receipts have said of this machine's uptime, for a run that starts offline.

use serde::{Deserialize, Serialize};

use super::Worker;
use crate::Error;
use crate::outbox::clock_setting::ClockSetting;
use crate::store::{Row, Table, unless_damaged};

#[derive(Serialize, Deserialize)]
struct Uptime(ClockSetting);

impl Row for Uptime {
    const TABLE: Table = Table::Uptime;
}

impl Worker {
    pub(super) fn recall_uptime(&mut self) -> Result<(), Error> {
        if let Some(Uptime(setting)) = unless_damaged(self.store.find(0))?.flatten() {
            self.clock.remember(setting);
        }
        Ok(())
    }

    pub(super) fn keep_uptime(&mut self) -> Result<(), Error> {
        let setting = self.clock.present().setting;
        self.clock.remember(setting);
        // Without it, the next run goes by its own clock.
        let _unwritten = self.store.put(0, &Uptime(setting));
        Ok(())
    }
}
