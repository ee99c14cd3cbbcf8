# T1 and T5: the judge excused more than the requirements do

**Found** by a model reading the history of the tests.

| The judge | Now |
| --- | --- |
| Gave every phone of a mixed replay 70 s, though a tenth doze | `summary.json` lists the dozing members, and only they get their sleep |
| Did not start the 10 s while relays had a slow or full disk or a wrong clock, or were cut only from each other | Those outages are `Hindered`, and excuse nothing |
| Did not count a rebooted replica until three peers ran, and took a replay's `kill` for a reboot | A replica that kept its disk counts as soon as it runs. Only one that lost its disk waits, since the page may then be on no replica that runs |

An alert that is never shown is lost unless, from within 10 s of its saving to the end of the run, the phone is offline or a majority is dead,
paused or cut off from phones. We first removed that excuse too. A replay whose workload leaves a phone offline then broke promise 1, which
the requirements do not say. What had made the excuse a hole was that hindered and rebooted relays counted towards it.

A second model went through each outage that the checker opens, and found one more excuse. An alert that was in a phone's inbox and never printed had no deadline if
that phone had ever been restarted. The next run now prints such alerts, so it counts as late.

**Tests.** `another_phones_sleep_excuses_nothing`, `replicas_that_phones_can_reach_count_whatever_else_ails_them` and
`a_phone_goes_without_only_if_it_never_again_reaches_a_majority` in `testbed/judge`.
