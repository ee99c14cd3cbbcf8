# `collusion` told an alert from silence by the relays' counters (cause not proved)

**Found by** the last `lantern check`, seed 1506476561, with four scenarios at a time on eight cores. The classifier guessed 99 of 149 trials, p = 3.7e-5.

**What leaned.** Only counters that the checker fetches after each trial. `lantern_uplink_sent_bytes_total` was greater with an alert in 106 trials and less in 43, by 13 ms of traffic on average.
The same traffic on the wire, which is counted by its own times, did not lean: 72 against 77. All sizes were equal.

**Likely cause, by reading.** Before fetching the counters, the checker read every node's record of disk writes. Agents write more during an alert, so that twin's counters were fetched later.
A relay that answers its admin port later during an alert would look the same, and is not ruled out.

**Change.** The counters are fetched first. No limit, seed or channel changed.
