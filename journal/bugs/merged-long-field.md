# N74: a merged alert with a long field crawled

**Found by** a model checking a record of requests.

**How it showed.** An urgent alert with a field of 3.3 kB took 32 s and not 6 s, at one column a round.

**Cause.** It was booked by its bare template.

**Fix.** Booking fills the text for up to 128 recipients, who stand for the rest, and adds the whole texts of those whose values cannot go with their records.

**Cost.** Up to 128 reads and compressions for each merged alert. A rare long value that the sample misses still has few tries.

**Test.** `a_merged_alert_has_as_many_tries_as_its_filled_text` in `worker/tests/room.rs`.
