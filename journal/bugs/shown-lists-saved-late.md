# An agent saved nobody for four minutes, with lists that phones could read (open)

**Found by** `lantern check --pace-for light --seed 1409533534`, on nine cores of a busy machine, in one of four clusters.

**How it shows.** The last faults were a power cut at the agents and a change to the whole pace and back. One agent then saved nobody for 45 s, so promise 5 failed, with 1,098 of 5,913 notifications in alerts that were not wholly saved.
Its store shows that it finished no list for five minutes, and then one about every 15 s. Each list that was left lacked two to four people. Every recipient was shown her alert, once.

**Cause.** Not traced, and no fix was tried. One guess is that those people's own records wait behind the first copies of all later lists.

**Test.** None. The seed was not run again.
