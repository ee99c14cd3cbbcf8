# T2 and T3: the city's tests had an easy crowd, and limits were raised after they failed

**Found** by a model reading the history of the tests. Phones start within 10 s again, where that had been cut to 5. The old limits and the harder
crowds are back as tests of their own. All of these failed, and were marked so. Each bug's own file has what was done about it.

| Open bug | Test | In the simulation |
| --- | --- | --- |
| `lead-ins-lag` | Uneven uplinks within 2 s; the dispatcher's 2.4 s and 3 s | A page takes 3.3 s on uneven uplinks |
| `returning-phones-late` (K24) | A third return, on seeds 2 to 6 | 27, 0, 0, 5 and 7 pages are late |
| | The same behind 30 addresses, dialling over 2.5 s | 243 are late on seed 1, by up to 9 s |
| `slow-backlog` (K25) | Backlog within 1.25 times what its bytes need | Between 1.25 and 1.5 times |
| `dozing-phones-late` (K27) | Dozing phones within 10 s of waking | 84 of 13,724 pages are late with a relay silent, and 210 beside a client with 40 feeds on each relay |
| `late-after-all-restart` (K28) | All 48 relays restart under 4,800 phones | 80 of 193,615 pages are late |

K27 was known only from real processes, with no cause. It shows in the simulation once the client takes just the spare room.
The figures are from `cargo run -p lantern-city --example city`, with each test's sizes.
