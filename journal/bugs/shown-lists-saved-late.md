# An agent saved nobody for four minutes, with lists that phones could read

**Found by** `lantern check --pace-for light --seed 1409533534`, on nine cores of a busy machine, in one of four clusters.

**How it showed.** The last faults were a power cut at the agents and a change to the whole pace and back. One agent then saved nobody for 45 s, so promise 5 failed, with 1,098 of 5,913 notifications in alerts that were not wholly saved.
Its store showed that it finished no list for five minutes, and then one about every 15 s. Each list that was left lacked two to four people. Every recipient was shown her alert, once.

**Cause.** At the light pace a channel has a few members, so a list often has a whole cohort of two to four. Their text went twice: first by the cohort's record, which saves nobody, and then by their own, which wait for all else that is to be shown.
In a busy channel those second copies piled up. A restart or a change of pace then queues whoever is unsaved afresh. Those were exactly the cohorts, so every list's first copy went again before any second copy.
It was traced by reading, and a test then gave the same picture. The record of the first run was not looked at again.

**Fix.** If another alert of its priority is waiting to be shown in the channel, small cohorts are not used, and the text goes once. Small means 16 members or fewer, or own records that take less room than the text.
An alert that waits for no equal goes as before.

| Twelve alerts of 600 random letters, 48 people in 12 channels, after a restart | Before | After |
| --- | --- | --- |
| Pages until the first is saved | 36 | 6 |
| Until the last is shown | 33 | 39 |
| Until all are saved | 72 | 42 |

| Option, on paper | Why not |
| --- | --- |
| Never use a small cohort | Its record can show a lone alert a page sooner, which is the main job |
| Put second copies right behind their first | A large group's own records take minutes, and her next alert would wait for them |
| Use own records whenever they take no longer than the wait so far | Behind one large list, every later alert to a large group would take minutes too |
| Count a cohort's record as saving its members | A phone may lack the key |

**What is left.** Large cohorts still have all first copies before any second, on purpose. So does the one alert at the head of a backlog.

**Test.** `after_a_restart_a_backlog_for_small_cohorts_is_saved_as_it_is_shown`, which failed before the fix.
