# On a busy host, public pages showed who sent

**Found by** a model that tested crowds and stalls, after another had suspected it from [the offers of 10 bytes](offers-of-ten-bytes.md).

**How it showed.** Two agents with 38,000 people each shared a core with 45 busy neighbours, and neither was late while idle. When one sent to everyone, 7 to 45% of her columns were marked absent in the next 44 s, against at most 1% of her twin's. Anyone could fetch those pages.

**Cause.** Only niceness kept real work from the links, and it counts for nothing when the host limits the whole process. Her surge made about 18 offers late. She then [took her link for thin](thin-after-a-stall.md), which made that last.

**Fix.** Real work [keeps to a budget](../budget-for-real-work.md), and lateness no longer costs channels. The same run now has 0% for both, and one size of offer.

**Cost.** On such a host a large alert takes minutes. [The threat model](../../docs/threat-model.md#what-lantern-relies-on) says what can still show.

**Tests.** The twins in `crates/cli/tests/twins`, on real processes and outside CI. In CI, the tests of `threads::budget`, `threads::gauge` and `threads::quota` in the agent.
