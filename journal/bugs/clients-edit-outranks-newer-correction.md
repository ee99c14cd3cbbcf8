# Moving a scheduled correction made its old text the last word

**Found by** a model testing the clients.

**How it showed.** Ana had a newer correction of her own. After `org edit --at` of the older one, her phone marked hers as corrected by it.

**Cause.** Every edit became the newest version, and an edit ignored `seen`.

**Fix.** An edit that leaves the texts alone keeps its revision and its place behind later versions. Any edit gets 409 if there is a later version that its author has not seen.

**Cost.** `org edit` needs `--seen` in that case.

**Tests.** `moving_a_scheduled_correction_does_not_make_it_newer_than_a_later_one`.
