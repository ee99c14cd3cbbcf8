# K3, again: a copy that lacked only the proxy dialled relays directly

**Found** by a model testing [the witness](copied-folder.md). The proxy was set, nothing else changed, and the earlier copy was put back.

**Cause.** A start stored the route before it began to count commits for the witness, so the copy was not behind. The fix's own test also cut a phone off, which hid that.

**Fix.** The route is stored after the witness is kept, and the witness is synced with it.

**Test.** `a_copy_that_lacks_only_the_proxy_dials_nobody`.
