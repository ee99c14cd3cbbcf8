# A repair did not resend a phone's notice (fixed for a week)

**Found by** models testing the clients and the operator's tools.

**How it showed.** A phone that was away when it was cut off, on a page that a repair then voided, said "enrolled" for good. One that was enrolled there said that it was not yet, until its first alert.

**Cause.** A former phone's keys were erased as soon as its notice was saved, and the notice's row with them. A record can only be made with those keys.

**Fix.** Each batch of notices leaves a row for seven days (`roster/told.rs`), from which a repair makes them owed again. The daily pass steps its keys as it does members', and erases it.

**Cost.** A removed member's public key and pair secret, with no name, stay in the store a week longer.

**What cannot be fixed.** Whatever can tell a phone something also identifies it, pages are kept for ever by default, and a repair can void any of them. So either no removed member's keys are ever erased, or some repair comes too late.
That takes a phone that has been away for over a week, and a repair that reaches as far back. It gets no alerts either way.

**Tests.** `a_phone_that_was_told_on_a_void_page_is_told_again`. The rest is now a stated limit, and the phone says "unconfirmed": see [eras](../key-eras.md#notices-on-void-pages).
