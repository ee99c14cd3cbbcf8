# K28: pages were late after all relays restarted

**Found** in the city's simulation, with 48 relays.

**Cause.** Handshakes went latest first. A phone whose four dials had grown old was passed by everyone who dialled later, even by phones that were only changing relay, and had no feed for 11 s.
Once pages flowed, handshakes also fell to a fifth of the link, although their phones had waited longest.

**Fix.** Handshakes go in order. One that has waited 7 s goes to the back, since a long queue would otherwise serve only phones that are about to give up. In a relay's first 20 s they weigh as much as new pages.

| 48 relays and 4,800 phones | Late pages, of 194,000, on seeds 1 to 3 |
| --- | --- |
| Before; with the new lead-ins (seed 1) | 80; 79 |
| Handshakes in order | 1, 8, 4 |
| That, with a third of the link | 1, 0, 0 |
| That, with half of it for 20 s | 0, 0, 0 |

Of six seeds that nothing was tuned to, seed 12 had one page late, by 0.2 s. A relay that is starting now asks nobody to move while handshakes wait. Seeds 7, 9, 10 and 12 to 14 then had none.

**Cost.** For its first 20 s, a flood of dials can take half of a relay's link. **The margin is thin:** the slowest page comes 8.9 to 9.7 s after the majority is back. Each phone still makes 2.4 handshakes, since one that is
told to wait dials the next relay. Keeping its request until the relay has caught up, or having the phone wait, would gain most. Neither was tried, and phones that poll were not looked at.

**Test:** `when_all_48_relays_restart_no_page_is_late`, which was an expected failure.

**Open again with six replicas.** The same run then has 30 late pages of about 194,000. The margin was thin already, and what uses it up is not traced. We kept six, since a fork loses alerts.
`when_all_48_relays_restart_no_page_is_late_with_six_replicas` is expected to fail.
