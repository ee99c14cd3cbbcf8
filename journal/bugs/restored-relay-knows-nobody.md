# A restored relay never rejoined if the others had moved or been replaced

**Found by** a model testing the operators' tools, and as `core-restored-relay-misses-directory` by one testing the core. Of two relays, nothing was saved again.

**Cause.** A relay got versions only from those that it dialled, and its backup had none of their addresses.

**Fix.** A relay asks for a version that a caller's pings show, even if it does not list the caller. The federation's signature is checked before anything is parsed, as on the public port. Two such strangers are heard at once, for 10 s each.

Handing a newcomer the folder would then have published it, past the checks of `fed publish`. So a relay gives versions only if it is linked to another or holds pages. By then the others could fetch them anyway.

**Cost.** A stranger's link lasts up to 2 s in silence, where it was closed at once, and may carry a message of 20 MiB.

**Test.** `a_restored_relay_rejoins_though_it_knows_none_of_the_others`.
