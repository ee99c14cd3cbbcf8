# Three stalls that no design can end

Each has a twin in which the running replicas have the same disks, clocks and messages, and in which going on gives a saved page's number to another page. Any rule acts alike in both. So they are stated limits, and their tests now require the wait.

**`reboot-with-two-down`.** Take 2f + 1 replicas: L, and sets A and B of f. A and L save a page while B is cut off. A dies, and L reboots on its disk as it was before that page. L and B see just what they see after a plain reboot with A dead.
A shard could go on only by assuming that no disk is ever rolled back, and a provider's snapshot does that without a trace. Witnesses do not help, since a majority may publish without them.

**`reboots-await-successor`.** Two of three swap a newcomer in while the third is cut off, and save pages with it. The newcomer goes down, and both reboot on disks from before the swap. The three see just what they see if the newcomer never started.
This twin has two bad disks of three, which is beyond what is promised. So the wait is a choice, but it ends a fork that [a tester produced](bug-forgotten-swap.md), and a stall is the lesser harm.

**`clocks-ahead-together`.** Pages up to time T are saved, and a majority's clocks now show less. Either they were ahead and are right, or they were right and are behind. Voiding the pages loses true ones in the second case.
Going on from T with an offset voids nothing, but phones and agents derive keys, tags and freshness from the round, so nobody could use those pages. Only someone who knows the true time can choose, and that is `fed repair`.
