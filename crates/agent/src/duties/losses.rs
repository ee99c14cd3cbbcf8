//! The pages that the links have found to be gone, until their alerts have been queued again.

use std::collections::VecDeque;

use lantern_sending::Loss;
use serde::{Deserialize, Serialize};

use super::repair;
use crate::Result;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::store::{Store, row};

/// A shard's last loss that has been made good, under the shard's number. The links tell of it at each start.
#[derive(Serialize, Deserialize)]
struct MadeGood(Loss);

row!(MadeGood, Losses);

#[derive(Default)]
pub struct Losses(VecDeque<Loss>);

impl Losses {
    pub fn push(&mut self, loss: Loss) {
        self.0.push_back(loss);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The oldest that has not been made good.
    fn next(&mut self, store: &Store) -> Result<Option<Loss>> {
        while let Some(&loss) = self.0.front() {
            match store.sound(loss.shard.0.into())? {
                Some(MadeGood(last)) if last == loss => self.0.pop_front(),
                _ => return Ok(Some(loss)),
            };
        }
        Ok(None)
    }

    fn note_made_good(&mut self, store: &Store, loss: Loss) -> Result<()> {
        store.put(loss.shard.0.into(), &MadeGood(loss))?;
        self.0.retain(|it| *it != loss);
        Ok(())
    }

    pub fn follow_loss(&mut self, dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
        let Some(loss) = self.next(&books.store)? else {
            return Ok(());
        };
        tracing::error!(shard = %loss.shard, "the relays' disks have lost saved pages; sending their alerts again");
        dispatch.settle(books)?;
        books.flush()?;
        let reopened = repair::reopen(dispatch, books, loss.shard, Some(loss.after), true);
        dispatch.attempt(books, Dispatch::requeue);
        reopened?;
        books.flush()?;
        self.note_made_good(&books.store, loss)
    }
}
