//! When an alert will have gone, by what is queued ahead of it and the paces that are announced.

use lantern_notification::{AlertId, Layout};
use lantern_sending::{Arrangement, Load, Pace};

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::{AlertStatus, Result, State, sending};

/// What is left of an alert from some time on, at one pace.
struct Stretch {
    pace: Pace,
    load: Load,
    from_ms: u64,
    /// `None` if nothing goes at that pace.
    end_ms: Option<u64>,
}

impl Stretch {
    fn left_at(&self, time_ms: u64) -> Load {
        let all = self.load.own + self.load.ahead;
        let left = self.end_ms.map_or(all, |end_ms| {
            (all * (end_ms - time_ms)).div_ceil(end_ms - self.from_ms)
        });
        let own = left.min(self.load.own);
        Load {
            own,
            ahead: left - own,
        }
    }
}

/// Says when what is left of a queued alert will go, or that it waits for the owner.
pub fn forecast(dispatch: &Dispatch, books: &Books, status: &mut AlertStatus) -> Result<()> {
    let (store, outbox) = (&books.store, &books.outbox);
    if status.state.is_open() && books.orphans.holds_id(store, outbox, status.alert)? {
        (status.slowed, status.login_removed) = (true, true);
        return Ok(());
    }
    let now_ms = books.clock.wall_ms();
    let forecast = dispatch.sender.forecast(status.alert, now_ms);
    if let Some(it) = forecast.filter(|_| status.state == State::Queued) {
        let alert = || Ok(books.find(status.alert)?.1);
        status.expected_ms =
            across_paces(dispatch, books, alert, it.load, (now_ms, it.offered_ms))?;
    }
    Ok(())
}

/// From the send time until it is saved. What is left of the alert that it `replaces` is not ahead of it.
pub fn estimate_ms(
    dispatch: &Dispatch,
    books: &Books,
    alert: &Stored,
    replaces: AlertId,
) -> Result<Option<u64>> {
    let (settings, sender) = (dispatch.settings(), &dispatch.sender);
    let round_ms = u64::from(settings.round_ms);
    let until_sent_ms = alert.send_ms.saturating_sub(books.clock.now_ms());
    let in_channel = |(channel, texts): (_, sending::Parts)| {
        let texts = Vec::from_iter(texts.into_iter().map(|it| it.1));
        let load = sender.load_of_new(channel, (alert.priority(), &texts), replaces);
        let [alone, behind] =
            [load.own, load.own + load.ahead].map(|it| sender.pace().wait_ms(it).unwrap_or(0));
        // Some of what is ahead goes before it is sent.
        let wait_ms = alone.max(behind.saturating_sub(until_sent_ms));
        let ahead = (load.ahead * (wait_ms - alone))
            .checked_div(behind - alone)
            .unwrap_or(load.ahead);
        (wait_ms, Load { ahead, ..load })
    };
    let channels = dispatch.measured(books, alert, dispatch.recipients(books, 0, alert))?;
    let slowest = channels
        .into_iter()
        .map(in_channel)
        .max_by_key(|it| (it.0, it.1.own + it.1.ahead));
    let (wait_ms, load) = slowest.unwrap_or_default();
    let from_ms = books.clock.wall_ms() + until_sent_ms;
    let times = (from_ms, from_ms + wait_ms);
    let offered_ms = across_paces(dispatch, books, || Ok(alert.clone()), load, times)?;
    // Under a budget, the pace rises only once the claim has been counted.
    let delay = (settings.budget).map_or(1, |budget| u64::from(budget.sum_rounds) + 3);
    Ok(offered_ms.map(|it| it - from_ms + delay * round_ms))
}

/// When the last of an alert is offered, if at the present pace its `load` would go between these
/// times. `None` if no version that is announced lets it end.
fn across_paces(
    dispatch: &Dispatch,
    books: &Books,
    alert: impl Fn() -> Result<Stored>,
    load: Load,
    (from_ms, end_ms): (u64, u64),
) -> Result<Option<u64>> {
    let (key, present) = (&books.listing.key, dispatch.sender.directory());
    let pace = Pace::of(present, key);
    let end_ms = (pace.lanes > 0).then_some(end_ms);
    let mut last = Stretch {
        pace,
        load,
        from_ms,
        end_ms,
    };
    for version in (books.listing.directories).current_and_coming(books.clock.wall_ms()) {
        let from_ms = (version.settings.round_start_ms(version.activation)).max(last.from_ms);
        let pace = Pace::of(version, key);
        if pace == last.pace || last.end_ms.is_some_and(|it| it <= from_ms) {
            continue;
        }
        let mut load = last.left_at(from_ms);
        // It starts again in the new channels.
        if pace.arrangement != last.pace.arrangement {
            load.own = columns_under(dispatch, books, &alert()?, pace.arrangement)?;
        }
        let end_ms = pace.wait_ms(load.own + load.ahead).map(|it| from_ms + it);
        last = Stretch {
            pace,
            load,
            from_ms,
            end_ms,
        };
    }
    Ok(last.end_ms)
}

/// About the most that what is unsaved of the alert takes in one channel.
fn columns_under(
    dispatch: &Dispatch,
    books: &Books,
    alert: &Stored,
    arrangement: Arrangement,
) -> Result<u64> {
    let fullest = sending::fullest(alert, &books.roster, arrangement);
    let channels = dispatch.measured(books, alert, fullest)?;
    let bytes = channels
        .iter()
        .map(|it| sending::bytes(&it.1).iter().sum::<usize>());
    let payload_bytes = Layout::of(dispatch.settings()).payload_bytes();
    Ok(bytes.max().unwrap_or(0).div_ceil(payload_bytes) as u64)
}
