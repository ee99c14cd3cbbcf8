# N84: on a rota one late offer halved her lanes for good

**Found** by a model testing the rota. After one stall of 2.8 s an agent used one lane of two and blamed her link, 32 timely offers later.

**Cause.** Lateness was judged over four rounds. With turns eight rounds apart, one late offer was all of a window, and every gap
between turns counted as an absence, which put the limit back to where trouble had left it.

**Fix.** The rounds between two turns no longer count, unless the gap is long enough to be an outage. A window is then four turns.
Dividing the round by the rota's cycle was set aside, since turns come sooner when other organizers are off.

**Test.** `on_a_rota_one_late_turn_costs_nothing_and_lanes_come_back_after_several` in `crates/sending/src/lane_limit.rs`.
