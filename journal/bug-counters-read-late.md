# `collusion` told an alert from silence by the relays' counters (open)

**Found by** the last `lantern check`, seed 1506476561, with four scenarios at a time on eight cores. The classifier guessed 99 of 149 trials, p = 3.7e-5.

**What leaned.** Only counters that the checker fetches after each trial. `lantern_uplink_sent_bytes_total` was greater with an alert in 106 trials and less in 43, by 13 ms of traffic on average.
The same traffic on the wire, which is counted by its own times, did not lean: 72 against 77. All sizes were equal.

**Likely cause, by reading.** Before fetching the counters, the checker read every node's record of disk writes. Agents write more during an alert, so that twin's counters were fetched later.
A relay that answers its admin port later during an alert would look the same, and is not ruled out.

**Change.** The counters are fetched first. No limit, seed or channel changed, and a second reader found the check as strict.

**That guess was only partly right.** The excess fell by 60 to 80%, and the counters still lean. These are all the later runs, on the same seed.

| Counters fetched | Cores | Verdict | Guessed, of 149 | That counter greater; less |
| --- | --- | --- | --- | --- |
| Last | Eight, shared for part of the run | Failed | 93 | 106; 43 |
| First | Eight, shared with other tests | Held | 94 | 79; 70 |
| Last | Six, with five busy loops | Failed | 107 | 105; 44 |
| First | The same | Held | 93 | 100; 49 |
| Last | Six, with nine busy loops | Failed | 129 | 93; 56 |
| First | The same | Failed | 128 | 86; 63 |

Both passes are narrow. The last two failed on another channel, the agents' lanes, although agents' traffic on the wire did not lean.
By reading, `Insiders::trial` counts offers until the alert's sends and cancels have returned, and not only those of the trial's rounds. No fix for that was tried.

With rounds of 4 s, [an hour](checking-0.5.0.md) gave 107 of 225.

**Test.** None of its own, since it takes a whole run.
