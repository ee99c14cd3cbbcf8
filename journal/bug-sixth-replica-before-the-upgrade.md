# `fed rebalance --yes` signs a version that no relay can read

**Found** by a model testing six replicas, once. **It is open.**

**How it shows.** With every relay on 0.4.0, each refuses the version with six replicas. It stays in the folder, and a later `fed revoke` is signed on top of it and cannot be published.

**Cause, by reading.** `releases.rs` checks a version only against what 0.3.0 can read.

**Fix.** None has been tried. There is no test yet.
