# Open: a leader that drops one organizer's columns is not replaced

**Found by** a model reading the agent's invites: see [rota-dropped-columns](rota-dropped-columns.md). The README listed it with no test.

**How it shows.** Her status says `left_out`, and her alerts for that shard wait until the administrator replaces the relay.

**Cause.** Offers go only to the leader, so followers see the same pages as when her agent is off.

**Tried,** in `experiments/short-tenures`: every leader is passed over after 30 s. Her alert then got out. But honest leaders go too, and 7 of the 23 tests in `simulation/liveness.rs` failed, among them one seed in which a connected majority must publish. It was not kept.

**Untried.** She could complain to the followers, in a new message. They cannot check the complaint, so any one organizer could then unseat honest leaders, and the message would need a limit and a review for privacy.

**Test.** `an_organizer_whose_columns_a_leader_drops_gets_her_alert_out_through_another`, an expected failure.
