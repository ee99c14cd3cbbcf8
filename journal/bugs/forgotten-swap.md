# Old disks and a replaced relay forked a shard of three

**Found by** a model testing replication on real processes, in 3 runs of 3. Of replicas a, b and c, c died and d replaced it. Then a came back from a backup made before the swap, b came back empty, d was off, and c was switched on.
The old three gave saved pages' numbers to other pages, and a saved alert was lost. Release 0.4.0 passes, because it never [takes a dropped relay back](reboot-during-replacement.md).

**Cause.** A survey passed with any number of bad disks if all voters answered, since "whatever survives has been reported". But it took the voters from those same disks. The log had survived with d, whom it did not count.

**Fix.** The survey counts as one silent voter if any replica of a later version that has come into force is silent. It needs none of them if the sound voters meet every majority, since one of those would know of a swap.

A backup may hold an old directory too, and then knows of no successor. So a survey that rests on a majority of bad disks, one of them lost, must pass again 3 s later. Pings bring a directory within 2 s.

**Not taken.** Refusing to take a dropped relay back for a lost disk would leave the same fork with a relay that is only retired, and still linked.

**Cost.** Two of three that reboot during a replacement wait for the successor. If it never starts, replacing it ends the wait, unless a disk is lost too. With two of three disks lost, a start takes 3 s more.
Five and six wait for a successor only with at least two or three disks lost.

**What it leaves.** The old voters still fork the shard in three cases, in the simulation. Two disks are rolled back without a trace, and the silent successor has been replaced too, by a relay that answers. Or no relay in reach has the newer directory.
Or the swap's version was withdrawn so late that the swap had happened. Each has a test that is expected to fail, named `forgotten-successor`. No fix was tried.

**Tests.** `simulation/forgotten_swaps.rs`. Its first three fork without the fix, and 664 seeds of the random one pass with it. The case on real processes passes with an empty and with an old second disk.

**Closed** by [even shards](../even-shards.md) for four replicas and six, and for a withdrawn swap among three. The other two cases are a stated limit, with the proof there.
