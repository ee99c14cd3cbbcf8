# N92: `fed rebalance` waited for a far plan, an undone step or a passed-over replica

**Found by** a model testing the operator's tools.

| It waited for | Cause | Fix |
| --- | --- | --- |
| Next week's new relay | Any planned change of relays counted as unfinished | Only one within ten minutes does. It says at the end that a later one needs another run |
| A newcomer whose step was undone | The voters never changed, so their version stayed one that still wanted it | A swap to the same voters moves the version on, and the learner is dropped |
| A swap to one replica | Only a new voter can finish it, and the leader would not hand over to one that was passed over | A leader that has been voted out hands over to any new voter that is level |

**Cost.** A step is refused, with the plan's number, if a far plan that moves shards cannot follow it.

**Tests.** `rebalance_does_not_wait_for_next_weeks_relay`, `a_newcomer_whose_step_was_undone_before_it_voted_is_dismissed`, `a_leader_that_is_voted_out_hands_over_even_to_a_reluctant_voter`.
