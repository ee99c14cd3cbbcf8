# K34: a machine that was resumed from a memory snapshot reused noise and packet numbers

**Closed in 0.6.0** by [another cipher](../resumed-links.md). What follows is as of 0.5.0.

**Found by** the model that made [generators fresh](../snapshots.md). No hypervisor was tried, then or now.

**Noise.** A relay draws a sum's noise ahead, so two lives could add the same to two sums, whose difference is then exact. Others take part in a sum only at its own time, so a second use needs a jump of the relay's clock.
A relay that finds that it has missed a round now drops what it had drawn. The cost is that it sits out an attempt that begins in that very round, and the next pair counts.

**Packet numbers.** A link's nonce is a counter, so two lives seal different packets under one keystream, and whoever recorded both learns their difference. No check can prevent that: until an input differs the two lives are one,
and the first that differs may be what is sealed. The clock need not have been set by then. What would work is a cipher that survives a repeated nonce, such as AES-GCM-SIV, for notes, for QUIC and for TLS on TCP. Neither QUIC nor TLS has such a suite, and we did not write one.

**Tests.** `noise_that_a_snapshot_may_hold_is_drawn_again`. `resumed-link-reuses-nonces` is expected to fail.
