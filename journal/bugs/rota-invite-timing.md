# K32 on a rota: a leader could time her disk with its invites

**Found** as a lead by a model testing the rota, and shown in a test of the agent's links.

**How it showed.** The lease is 6 to 10 s ahead, and she takes invites to rounds up to 12 s ahead. A leader that names such a round and asks for the offer
after 15 ms gets it only if a sync took less than that. Her alerts use the same disk. A disk that stalled for 6 s also stopped all her offers.

**Cause.** Offers on a rota were held to the lease, which [the last fix](rota-lease.md) only renewed earlier.

**Fix.** They no longer are. The lease keeps her from answering two committees in one round. A rota's leader learns nothing from a second offer, since columns
are salted afresh after a crash, and it could invite her to the next round anyway. Refusing invites that are far ahead would only have moved the margin.

**What timing still gives a leader.** With a member's key, it sees when that member's own column is first offered, which is what any recipient learns from her wait.

**Cost.** After a power cut during a sync she may offer twice in one round. An honest leader refuses the second, and its columns go again.

**Tests.** `a_rotas_leader_cannot_time_her_disk_by_its_invites`, and `rota::turns::a_disk_that_stalls_costs_no_offer` on real processes.
