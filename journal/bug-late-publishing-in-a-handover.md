# Two more faults when a handover's versions are published late (open)

**Found by** a model testing [the fix of handovers](bug-handover-plans-change.md), each in two runs of two. Twelve other handovers were right.

| How it shows | Cause |
| --- | --- |
| The successor takes the signed folder by hand, and it is published after its time. She sends what the old device cancelled in between | `in_time` takes her having a version for the relays' having it. Only a relay's word should count |
| A withdrawal is published just after the takeover, which needs `--yes`, and the old device sends a kept alert. After the real handover she cannot correct it | The first receipt clears an alert's doubts for good. That fix removed the step in `deadlines.rs` that gave them back, so this one is new |

**Fix.** None has been tried, and there is no test yet. The earlier fix stays, since the four faults that it mended took fewer steps.
