# N21, N14: an alert saw half of a list of people, or waited for ever on one

**Found by** models testing the send path and public reports of other products.

**How it showed.** While an import renamed a group, an alert that left the group out reached some of it. A disk that filled in an import held every scheduled alert until it expired.

**Cause.** A long list is applied 2,000 people at a time, with other jobs in between. New drafts looked at whatever was there, and scheduled alerts waited for the end.

**Fix.** A draft, preview or export that asks about groups or details waits for the list's end, and is refused with the disk's error if the list is stuck. A draft for everyone,
for named people or for an alert's recipients passes, since a list gives nobody a phone. Just before a list begins, each scheduled alert's audience and readers are looked up
and stored, and it starts by those, after a restart too. One transaction for the whole list would have been simpler, but would hold an urgent alert for all of it.

**Cost.** An alert to a group waits for the rest of an import. Posting people waits for an export. Someone who enrols while a list is applied misses a scheduled alert that starts in that time.

**Tests.** `worker/tests/whole.rs`: `a_draft_about_groups_waits_*`, `a_list_that_a_full_disk_stops_*`.
