# N64: a stranger took a relay's memory through slow Pass connections

**Found** by a model testing the guards. Each connection that sent 4,096 Pass frames and read the answers slowly cost the
partner 27 MiB: 1,395 MiB at 48 connections, with no end.

**Cause.** Anyone could act as a source. A link may hold thousands of answers, and those under 16 KiB counted against nothing,
on the assumption that a connection has one at a time.

**Fix.** A source signs its partner's key and sends that in a header, and a Pass without it gets 400. All links of one relay
share one window: 8,192 fetches, and 16 MiB for the wide ones. A link whose answers are not taken for 3 s ends.

| Option | Verdict |
| --- | --- |
| Count every answer against the shared 128 MiB | A stranger who holds that room then stops every honest tick, which is N66 again |
| A pool of its own, in which the oldest gives way | A 40-byte Pass costs 12 KB, so a stranger can push honest answers out cheaply |
| Sign a value exported from the TLS session | Breaks behind a cache that ends TLS in the relay's name |
| Client certificates on the public port | Adds bytes to every phone's handshake |
| A signed header | Chosen. Only the partner sees it, and it is good for no other |

**Cost.** A 0.4.0 source is refused by a newer partner, so light readers may have to try another pair while both releases run.

**Test.** `only_a_relay_may_pass_fetches_on` in `crates/serve/tests/light.rs`. No test fills a listed relay's window.
