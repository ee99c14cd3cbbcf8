# A shard skips rounds on links that are nearly full (open)

**Found by** a model testing [the locks](../locks.md) on real processes.

**How it shows.** Four relays ran with `--round-ms 500 --pace 200`, whose columns take about 650 kbit/s. Each inbound link was suddenly held to 900. Three runs made 15 pages in 60 rounds, 12 in 40 and 26 in 40. Two runs of a build from before the locks made a page in every round. Nothing was lost.

Both builds keep up at 1,000 kbit/s, and neither does at 700. A link that was eased down to 900 lost no round.

**Cause.** Not traced. The runs were few, and the machine was busy. It has no test, and no fix was tried.
