# N87: one reboot during a replacement stopped the shard

**Found by** a model testing the replicated core.

**How it showed.** `replace-relay` on three relays, then a reboot before the newcomer had its vote. All four ran, and there was no page until a repair.

**Cause.** The directory drops the old relay at once, which ended its links. It was still a voter, and the survey needed its answer.

**Fix.** A replica that has followed no leader for 3 s names the voters that it needs, and its relay links to them until they are voted out.
Keeping every replaced relay linked until the swap would have been simpler, but a seized one could then hold up its own replacement. A shard that can do without it still cuts it off at once.

**Cost.** Such a stall lasts about 5 s. A replaced relay that is taken back is a voter again until the swap, with what one liar can do.

**Test.** `a_reboot_before_a_newcomer_has_its_vote_…` in the regressions.
