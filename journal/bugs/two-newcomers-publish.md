# Two new relays published their folder

**Found by** a model testing an earlier fix. No release had it.

**How it showed.** Two newcomers were started before `fed publish`, and the running relays took every version that they had.

**Cause.** A relay gave versions once any other had admitted it, and they admitted each other.

**Fix.** Only a relay that holds pages gives versions.

**Cost.** A relay that is no shard's replica cannot bring a restored one up to date that way.

**Test.** `two_newcomers_that_start_early_publish_nothing`.
