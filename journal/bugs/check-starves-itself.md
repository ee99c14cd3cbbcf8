# On six cores, `lantern check` starved its own clusters and called promises broken

**Found by** running it with its defaults on six cores of its own, seed 9101. Eight alerts of 2,304 were up to 3.2 s late, three replicas ended behind, and two scenarios did not finish.

**Cause.** It ran two scenarios for each core, and one takes about 0.8 of a core. Twelve ran at once.

**Fix.** One scenario for every two cores. No limit, load or seed changed. With the same seed and cores, three at a time, every scenario that had failed held.

**Cost.** On eight cores a whole check takes longer. With 32 nothing changes.

**Test.** None: it takes six cores and a quarter of an hour, and what it shows is time.
