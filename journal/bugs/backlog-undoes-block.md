# A backlog can undo a block that was lifted

**Found by** a model testing clocks.

**How it showed.** The relays' clocks were an hour ahead for a few rounds, and a phone went off. With all clocks right again, the member blocked an organizer, an alert was saved, and she unblocked. The phone then started, and showed the alert that it should have skipped for good.

**Cause.** When time went back, `go_back_in_time` ended every lifted block at that time, in case false pages had dated its end. In a backlog that time is an old page's, so a block that came later and was dated rightly covers nothing.
A repair takes the same path. In the simulation, a repair while the phone is off does it with no wrong clock at all.

**Fix.** By [the rule for blocks](../when-a-block-begins.md), the phone keeps its note of each word, and dates it again when time goes back.

**Cost.** A block that 0.6.0 stored has no such note, and is still cut short.

**Tests.** `so_it_is_if_the_relays_clocks_were_ahead_before_the_block` and `so_it_is_if_the_shard_was_repaired_before_the_block`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
