# Fitting an hour of twins on one machine

Twin clusters of 48 relays are 96 relay processes and 4,512 links, all through the checker's proxy. An hour of them with faults had never been completed.

| Tried, with rounds of 4 s | Result |
| --- | --- |
| Eight cores, both clusters started together | All eight were full, links timed out, and the first scenario never started. With one cluster paused, the other took 3.7 cores |
| Ten cores | It started within a minute, and took 7 to 8 cores without faults, and 8 to 9 with them |
| Longer rounds | Not tried. Heartbeats go every 200 ms whatever the round, and eight pairings of 25 trials would no longer fit an hour |

The clusters now start in turn. In 32 trials on ten cores, with kills, pauses and a cut, the checker held at most 16,000 open files and grew by about 4 MB a trial, from 0.9 GB. The folder grew by 2 to 3 MB a second, from 3 GB. The relays took 5.8 GB.

A fault came in every twentieth trial, and there are eight pairings. So faults struck only two of those, and never a surge, which is the case that matters most. An hour had eleven.
They now come in every fifth long trial, or every nineteenth short one.

The name `privacy` chose three scenarios, of which two would run at once and pass the limit of 20,000 files. The first is now `privacy-twins`.
