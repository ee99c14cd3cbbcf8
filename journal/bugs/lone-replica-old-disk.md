# K13: a lone replica with an old disk gave used numbers to new pages

**Found by** reading, and shown by a model that checked records. A model testing the operator's tools then found two relatives: after growth to three replicas, a disk from the days of one, or an
empty disk after an old repair, took itself for the only voter and forked the shard.

**Cause.** A survey asks the voters of the newest log that it has heard of. If that names only the surveyor, it ends at once.

**Fix.** Such a replica asks the other relays for the first page that its log lacks (`node/alone.rs`). It logs that round again, and as the only signer comes to the same bytes. If they show a later page and not that one,
it waits, and says how many are lost. `fed repair` then asks whether to void them, and agents send them again. Followers keep the newest page on disk, so this holds when both have restarted. It also waits for the reports of
any other replicas that the directory now lists. Versions with fewer replicas are now closed too, so the first relay's key alone certifies nothing after growth.

At first a disk that looked intact went on after 5 s of silence. The tester's snapshot that starts without its links forks in just that way, so it now waits.

**Cost.** With two cooperatives, a relay that has rebooted makes no pages until the other answers, or is replaced. One of 0.4.0 does not answer. A restart with `--runtime-dir` is as before.

**Still open.** Pages that no other relay saw, or whose witness was rolled back too, are not missed. We did not use agents' receipts: an agent may link at any time after the gate, so no wait makes that sure.
Pages more than 160 back, or from before the other relay's restart, had one copy, and only agents can bring their alerts back.

**Tests.** `simulation/administered.rs` in the replica, `a_lone_replica_with_an_old_disk_takes_its_pages_back_from_the_other_relay`, `with_the_pages_gone_from_both_it_waits_and_a_repair_says_what_is_lost` and
`after_growth_one_relays_key_certifies_nothing`. The open part is `a_replica_with_no_peer_notices_an_old_disk_though_no_relay_saw_its_last_pages`, which is expected to fail.

**Why that is forced.** The promise lets one replica of one save a page while it reaches no other relay. If its disk then goes back, no relay holds a trace of the page, and the start is the same as one after a plain reboot.
So it either never goes on after a reboot, or uses the number again. The only other way is to save nothing without the second relay, which would let either relay stop every shard, and leave no majority to retire it with.

**Closed** by [even shards](../even-shards.md): no new shard has one replica, and `fed rebalance` gives an old one a peer.
Release 0.6.0 also stopped taking pages back. That is restored with its two tests, for a replica that has no peer yet.

**Open** for a shard of an earlier release that has never been rebalanced, as a model noticed when it read the promises. It still has one replica, and so can still use a saved page's number again. Refusing to run such a shard would end that, and was not tried.
