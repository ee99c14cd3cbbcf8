# The guide let a replaced relay be switched off too soon

**Found by** a model testing the administrator's tools.

**How it showed.** The guide said to keep the old relay on until `fed status --relays` passes. That passes before the replacement takes effect, and a shard of two then stopped.

**Fix.** The guide says what the command prints: keep it on until a rebalance has finished. The code is unchanged, so there is no test.
