# Among six, a late newcomer cannot sign, and the shard stops

**Found** by a model testing six replicas. **It is open.**

**How it shows.** A live relay is replaced, two others go down, and the newcomer starts 3 s or more late. No page is made until a dead relay returns. Five replicas go on, and 0.4.0 stalls in another way.

**Cause.** Not known. It showed in 3 of about 33 runs, all with overloaded cores. The first guess was that the newcomer never links to the relay that it replaces, but in one stall it had that link.

**Fix.** None has been tried.

**Test.** None yet. The same steps on one seed of the replica's simulation did not stall, so it needs real processes.
