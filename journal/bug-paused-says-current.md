# A replica that resumes from a pause calls its old head current

**Found** by a model testing the replicas. **It is open**, and 0.4.0 has it too.

**How it shows.** After a pause of 8 s, `head` said `current` while 8 pages behind, for 0.1 to 1 s, in 6 pauses of 6.

**Cause, by reading.** The relay's `shards.rs` starts a round's grace when it notices the trouble, however old that is.

**Fix.** None has been tried. There is no test yet.
