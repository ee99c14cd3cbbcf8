# Any excuse let two liars stall an audit for 4,800 pages

**Found by** a model that compared the promises with those of release 0.8.0, after [the fix for short runs](phone-short-runs-convict-honest-relays.md).

**How it showed.** Two liars answered an audit's request by saying that they were full. They then stayed her pair for five hours, where release 0.8.0 gave them ten minutes. One dead replica had the same effect.

**Cause.** Every broken connection but a timeout was an excuse, whoever it came from, and one excuse outweighed all withholding for the rest of the run. Nothing made her leave a pair whose audit was pending.

**Fix.** Convicting a pair and leaving it are now two decisions.

- Each source's last failure counts, and not the best excuse of the run. A replica that is down or silent is no excuse.
- Once another replica has failed her too, the pair's own excuses count for nothing. That needs four replicas or more. With fewer the pair is a majority, so pages can come while all others are down, and her own slow link would convict it.
- Whatever the excuse, she leaves the pair after 128 pages, and the audit stays pending. Her next front is asked for its pages first.
- While an audit is pending, its two relays come after the others in every later choice. That covers runs that are too short to count anything.

**What failed.** A pending audit first counted as one strike. Honest replicas that had just refused her its pages then ranked below the liars, and she chose those again. It now counts as three.

**Cost.** If all replicas refuse whole pages for over eight minutes, a phone with a pending audit uploads a question to another pair. Conviction still takes 4,800 pages while a replica outside the pair says that it is full, but they are no longer her pair by then. In a shard of two there is no other pair.

**Tests.** `neither_its_own_excuse_nor_a_dead_replica_lets_a_pair_stall_an_audit_past_150_pages`, and the two after it.
