# After a handover, the successor sent what the old device had edited, cancelled or corrected

**Found by** a model reading the code, and by another testing a record of requests.

**How it showed.** An alert in the backup fell due before the agreed time, and the old device cancelled it. The new one sent it at the takeover. If the old one corrected it while it was going out,
some phones got the correction as [a plain alert](correction-in-place.md), and then the wrong text, unmarked.

**Cause.** Each device took its own store for the only one, and nothing passes between them.

**Fix.** A scheduled alert that fell due after the review, while the directory listed another device, waits with a warning until it is renewed or cancelled (`worker/handover.rs`). Dropping it would lose it if the old laptop was stolen or off.
And a correction names an original that has started whenever a backup has that, so phones mark it in either order.

On real processes the first version held an alert again if it was renewed before the takeover. It now goes then. The script for the correction had to be adapted to renew the alert, and is otherwise the same.

**Cost.** One decision for each such alert. With a backup in between, a correction in the original's place can say that the original is missing. One more commit for each backup.
What is due after the takeover, or was overdue at the review, goes as the successor decided: the old organizer must tell her of changes, and her status says so.

**Tests.** `a_successor_sends_what_fell_due_under_the_old_device_only_if_she_renews_it`, `a_correction_names_an_original_that_a_backup_can_still_send`.
