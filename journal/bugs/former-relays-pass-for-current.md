# Open: replaced relays that reach no present one can make a phone current

**Found by** the model that mended [`replaced-relays-return`](replaced-relays-return.md), as what that fix leaves.

**How it shows.** A majority of a shard is replaced while it is down. It comes back where it can reach no present relay, and certifies pages of its own. A phone that was away reads those, says that it is current, and lacks the alerts that the successors have saved.

**Cause.** A directory never expires. Neither the former relays nor the phone can tell that theirs is no longer the latest.

**Untried cure.** A relay, or a phone, could stop calling pages current while no organizer has offered to them for minutes. That would be a false alarm where all agents sleep.
Or the administrator could sign the directory afresh at set times, and phones could warn once it is overdue.

**Test.** `relays_that_were_replaced_unawares_do_not_make_a_phone_current`, which is expected to fail. It plays the former relays' pages, so it shows only the phone's half.
