# `fed status` was well while the app was cut off

**Found by** a model testing the operator's tools.

**How it showed.** Two relays of three were replaced by ones with no web address, or all web certificates had expired. Nothing asked first, and the status exited with 0.

**Cause.** Only `fed show` made the check, and a relay's own warnings do not count towards the exit code.

**Fix.** A change that cuts the app off asks first. The status exits with 1 if a shard has no majority with an address and a certificate, once any relay has had a web address. It does not see a certificate that nginx holds.

**Test.** `a_change_that_cuts_off_the_app_asks_first_and_fails_the_status`.
