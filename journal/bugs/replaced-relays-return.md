# Relays that were replaced while down went on with the old log

**Found by** a model testing the operators' tools. A majority was paused or killed, replaced and repaired around. Back on, it certified pages of its own, and phones that had been away called those Current and lacked a saved alert.

**Cause.** Versions passed only from the relay that was dialled to one that it listed. A former relay was refused without a word.

**Fix.** In `relay/src/mesh/unlisted.rs`, a key that was once a relay's gets the versions that it lacks, and nothing else. That is not enough if every relay that it knows has left too. So present relays also call on former ones, which ask for what they lack.

**Cost.** Two new frames. A relay of 0.6.0 drops a link on which it is asked for a version, and dials again. A former relay's address is dialled for good, by all relays together about once in a thousandth of the time since it left, and by each at most every 10 s.

**What is left.** Former relays that can reach no present one [still go on](former-relays-pass-for-current.md), as do those that run 0.6.0 and know no present one.

**Tests.** The first two in `federation::missed_versions`.
