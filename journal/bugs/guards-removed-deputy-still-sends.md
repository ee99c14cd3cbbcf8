# A removed deputy's alert went out as the organizer's

**Found by** a model testing the guards.

**How it showed.** A deputy scheduled an alert, and the owner removed her. Members got it, verified, and nothing had mentioned it to the owner.

**Cause.** A login's right was checked only as she handed a draft in. Her alerts that had started went on too, and a draft that waited in the worker's queue behind her removal was accepted after it.

**Fix.** The commit that removes any login also lists her open alerts. They neither start nor go on until the owner renews or edits them, and the status warns of them. The worker checks a draft's login as it takes the draft. A store that has no such list makes it from the alerts whose logins are gone.

Comparing names alone would have needed no list, but a new login of the same name would then have released them. Cancelling them would lose alerts that the owner wants. A new passphrase for a login holds nothing, since she can still send.

**Tests.** `worker/tests/restore/former_logins.rs`.

**Cost.** One row. A change of logins reads every open alert. The owner renews alerts one by one. Columns that were already offered may still be saved.
