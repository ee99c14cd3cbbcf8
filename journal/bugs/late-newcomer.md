# Among six with two down, replacing a live relay could stop the shard

**Found** by a model testing six replicas, in 3 of about 33 runs. Another made it repeat at will.

**How it showed.** Rounds were committed and none was certified, until a dead relay returned. The newcomer's lateness, which gave the bug its name, had no part in it.

**Cause.** The first page under the new version needs the confirmations of four of the old six, so of the replaced relay, and each signer must hear them for itself. A replica linked to that relay again only if it had no leader.
But one link, the leader's, is enough for a leader. A replica that had once been without a leader also named all voters as needed for the rest of its life. So after any earlier stall the leader
never lost the replaced relay, and a signer that had started since never missed it. The same fault kept a seized relay linked until the swap.

**Fix.** A replica also takes the relay back when a page has waited 3 s for its certificate. Only a stall since the drop counts (`node/reach.rs`).
The same tester found that a relay which was taken back kept the links that it had dialled after the swap, since callers were reviewed only when the version changed. Relays are now reviewed every second.

**Why the simulation missed it.** Its network kept a replaced relay's links, and `replace_during_reboots` left this case out for six. The case is back, and passed at once. With the links modelled, 3 of 300 seeds stalled in the state that the tester saw.
None of 700 does now.

**Cost.** A stall that needs the replaced relay lasts about 2 s longer, for the reason in [the liar's entry](stopped-by-a-liar.md).

**Tests.** `with_two_down_every_signer_takes_a_replaced_relay_back`, `an_earlier_stall_does_not_keep_a_replaced_relay_linked` and `pages_go_on_when_a_relay_is_replaced_during_reboots_and_loses_its_links`.
On real processes, `a_reboot_before_a_newcomer_has_its_vote_…` waits for the links to end.
