# Open: on some limited hosts, her offers still show a surge

**Found** by a model that tested [the budget for real work](../budget-for-real-work.md) with twins of 38,000 people each. The caps were kept by signals, and not stated to the agent. Release 0.8.0 has these too.

| The host | While one twin sends | Cause |
| --- | --- | --- |
| Gives 5% of a core in each 100 ms | 50 to 69% of the twins' offers leave over 20 ms apart, against none when idle | A stop counts only if it is over 100 ms, so no budget begins |
| Has six busy neighbours | 4 to 7% of the sender's offers are over 20 ms behind her twin's | The budget begins at eight |
| Gives 3% of a core in each second | About 4% of her columns are absent from public pages, against none | The agent learns of the cap only by running into it. This was measured before a first sighting became a trial, which should double it |

**The untried cures** are to add up short stops, and to set a budget beside any busy neighbour. The second would slow large alerts on many ordinary servers, and burn more time on cover work. For the last, only a budget that always holds would do.

**Tests.** `a_cap_with_a_short_period_sets_a_budget` and `so_do_six_busy_neighbours`, which are expected to fail. They show that no budget begins, and not the offers' times.
