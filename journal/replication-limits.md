# Three stalls, of which one is forced

A stall is forced if it has a twin that is within the promises, looks the same to the running replicas, and loses a saved page however they go on. We first called all three forced. A second reader found that only the first is, so the others are known issues again.

**`reboot-with-two-down`.** Take 2f + 1 replicas: L, and sets A and B of f. A and L save a page while B is cut off. A dies, and L reboots on its disk as it was before that page. L and B see just what they see after a plain reboot with A dead.
A shard could go on only by assuming that no disk is ever rolled back, and a provider's snapshot does that without a trace. Witnesses do not help, since a majority may publish without them.
L and B could agree that every quorum needs both while A is away. But then L and A could not go on without B, and a majority is promised that.

**`reboots-await-successor`.** Two of three swap a newcomer in while the third is cut off, and save pages with it. The newcomer goes down, and both reboot on disks from before the swap. The three see just what they see if the newcomer never started.
This twin has two bad disks of three, which is beyond what is promised. Release 0.4.0 went on here. So the wait is a choice. It stays for now, since it ends a fork that [a tester produced](bugs/forgotten-swap.md).

**`clocks-ahead-together`.** Pages up to time T are saved, and a majority's clocks now show less. Either they were ahead and are right, or they were right and are behind. Voiding the pages loses true ones in the second case.
Going on from T with an offset voids nothing, but phones and agents derive keys, tags and freshness from the round, so nobody could use those pages.
But a third way loses nothing in either case: keep the pages, and go on under the next numbers with rounds that the jump skipped. Only our own rule that rounds must rise forbids it.
Changing that reaches phones, agents and the checks on held-back rounds, and was not tried.
