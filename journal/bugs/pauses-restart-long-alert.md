# A long alert never arrived from an agent that kept being paused

**Found by** a model testing the fix for [missed receipts](missed-receipts.md). 0.6.0 has it too.

**How it showed.** The agent was paused for 18 s after every six pages, as a dozing laptop might be. A text of 3,900 letters was not shown in 240 s.

**Cause.** A jump of the clock may be a resumed snapshot, whose other life has offered the next columns. A run's next column has only 16 free bits, so the two lives could offer the same bytes. Every run therefore began again.

**Fix.** That nonce is now a secret permutation of the clock, in steps of 64 ms. Two lives at different times cannot share one, so a jump only discards the columns that were ready.
The nonces repeat after 70 minutes. So after a jump of half that, a run whose proof is not out still begins again, but with its proof earlier and its text as a rest. A rest has 56 random bits in each salt, and goes on after any jump.

| Option, on paper | Why not |
| --- | --- |
| Go on with a random nonce | The largest agent has 18,944 channels, so one resumed snapshot in four would show a relay a real column |
| Tell a pause from a snapshot by the uptime | A paused virtual machine reads the same as a resumed one |
| Ask the receipts | They show what the other life published, and not what it offered |

**Cost.** Nine hashes for each such column. The worked example's bytes changed, though the format did not. Two copies of one snapshot that run at once, and seal the same column in the same 64 ms, make the same bytes.

**Tests.** `a_long_text_arrives_although_the_agent_is_paused_after_each_turn`, `a_text_ends_although_the_clock_jumps_by_an_hour_after_each_column` and `a_run_goes_on_after_a_jump_with_no_bytes_that_another_life_offered`.
