# Wake-ups

A closed tab heard nothing, while the organizer read "saved for 4 of 4". So the app's host sends an empty Web Push on a clock, and the service worker reads at each.

## The browser's half

A service worker cannot start a `Worker`, so the reader and the keeper share one thread there. Their separation is in time: it reads, hangs up, and only then decrypts. The code is the tabs', moved into `run.js`, `reading.js` and `ringing.js`.

| Question | Chosen | Not chosen, by reasoning alone |
| --- | --- | --- |
| How the worker gets the tabs' modules | A module worker that replaces the plain one only while wake-ups are on | A module for everyone would take notifications from browsers that cannot run one. A second registration owns other notifications, and can be of another release |
| When to hang up | When the reader says that it is level, or after 20 s | The keeper's verdict comes after decrypting |
| Where the next read begins | Where this one hung up, if the keeper has dealt with all of it | The last checkpoint costs up to 32 more pages each time |
| A tab opens during a read | Drop what was read | Finishing first makes the tab's first request wait for the decrypting |
| Telling the host again | Only after three missed periods | At every opening it would show the host who had just been rung |

A review found two mistakes in the first version:

- Pushes took turns, and a turn ended when the ringing did. A second push, sent just after the first, could so time the ringing. Turns now end a multiple of 5 s after the hang-up.
- If the host lost its key, the app said for ever that wake-ups were on. It now goes by when it last checked.

### In Firefox 153

These are from `benches/wake-firefox.sh`, on a busy machine, before those two changes. No run was unsubscribed.

| Period | Pace | Silent pushes | Bytes for each | Alerts shown after |
| --- | --- | --- | --- | --- |
| 3 s | Whole | 100 | 216 kB | 4.4, 2.7 and 5.1 s |
| 60 s | Whole | 5 | 360 kB | 1.7, 36.1 and 50.5 s |
| 60 s | Light | 2 | 302 kB | 2.5 and 56.6 s |
| 300 s | Whole | 2 | 923 kB | None sent |
| 300 s | Light | 2 | 760 kB | None sent |

So a wake-up costs about 200 kB even with nearly no new pages. The likely cause is that a browser stores none of the 128 pages before its cursor, and fetches them at every start. Storing them, as a native phone does, has not been tried.

## The host

| Question | Chosen | Set aside, on paper |
| --- | --- | --- |
| Signing | `aws-lc-rs`, which TLS already brings in. An empty push needs only one ES256 token for each service, renewed hourly | `web-push-native`: its main work is to encrypt a body, and there is none |
| HTTP | `hyper` connections, kept for each listed origin, with up to 512 pushes under way. It has no code that follows a redirect, and a stranger chooses only the path | `ureq` needs a thread for each push under way |
| Intervals | 0.5 to 0.95 periods, from the start of the last push. So a day has 1.38 times as many pushes as periods | Up to a whole period, which leaves no room for a late push |
| Counting networks through a restart | 16 bits of a keyed hash | Addresses, which would make the store a list of members. The price is that one network in 65,536 shares another's count |
| TLS for the app | nginx in front | A certificate in the host, which was not built |

Review found two mistakes in the first version. One 503 with `Retry-After`, on a path that a stranger chose, held a whole service for up to a day. It now holds the service for five minutes at most.
And a subscription that always failed kept its place for ever. It now ends after a week, counting only time in which its service took other pushes, so that an outage or a wrong clock ends none.

`benches/wake.py` gave these with 200,000 subscriptions, before those two changes. The host was a debug build. It shared two cores with the TLS push service, which answers in 50 ms, and with other work: the machine's load was 50 to 207.

| Period | Run | Intervals | Shortest and longest | Over the period | Latest start | Cores | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | 190 s | 705,374 | 28.3 and 57.6 s | 0 | 1.9 s | 0.28 | 137 MiB |
| 60 s | 190 s | 705,830 | 28.6 and 57.5 s | 0 | 1.5 s | 0.29 | 136 MiB |
| 300 s | 660 s | 439,089 | 148.5 and 286.2 s | 0 | 1.4 s | 0.08 | 128 MiB |

The subscriptions were written straight into the store, from which the host started in 0.4 to 0.6 s. The rate of new subscriptions was not measured.

ntfy 2.21.0 carried one subscription's pushes for a minute, at a period of 1 s, to a `curl` subscriber. With its defaults it took 70 and refused 9 with 429. With the host exempt from its request limit it took 80 of 80.
It turns an empty body into the text "triggered". No Android browser was tried, and one may discard that as a body that it cannot decrypt.
