# Which late alerts the light pace has ended

**Problem.** The known late alerts of phones and feeds were all found at the whole pace. A federation that chooses a pace needs to know which of them it would keep.

This comes from reading each cause against the subscriber's code. The city, which holds most of these tests, has no subscribers, so none was run at the light pace.
"Ended" means that the cause does not exist there. A crowd of subscribers meets [other limits](../docs/http.md#limits-on-subscriptions), which the replay measures. A member who chooses whole reads at the light pace keeps a feed's faults.

| Bug | Cause | At the light pace |
| --- | --- | --- |
| `lead-ins-lag`, `slow-backlog`, `scattered-alerts`, `dozing-in-a-crowd` | Pages are sized to nearly fill the uplinks, so a backlog gets only what is left | Ended. A subscriber takes a twentieth of the bytes, and does not pass through the feeds' queue |
| `few-addresses`, `streams-beside-pollers` | That queue shares a full uplink among networks | Ended. Nobody polls, and one network may take three quarters of each limit |
| `all-phones-restart` | Handshakes take the little room that pages leave, and the pace falls | Ended. Load does not lower the light pace |
| `frozen-replicas`, `dead-replicas` | A phone spends its dials on followers that are down | Ended. There are no followers, and `the_front_and_any_other_replica_may_fall_silent` holds |
| `lagging-relay` | After two slow relays a phone takes the network to be full | Stays. A subscriber then allows 12 s, and later 30 s |
| `short-runs-on-a-thin-link` | Each run reads the newest 160 pages first, and drops them at its end | Had it too, for runs under 70 kB in place of 740 kB |
| `old-pages-without-files` | A page on disk needs a file descriptor | Stays. The 503 sends a phone to another replica |

## The two that only the light pace had

**`quick-joins`.** Each join replaces the reader, and the keeper dropped whatever the old one still brought. Joins 3 s apart starved the phone. Waiting longer before each change of reader would have delayed the new organizer's first alert.
The keeper now scans those pages ahead of the cursor. Twelve joins, 1, 3 or 20 s apart, leave every alert within 10 s.

**`withheld-backlog`.** A front got 12 s for older pages, so that a crowd would not share afresh while it waited for scans. But an honest front starts a scan or says that it is full within 8 s. It now gets 8.3 s, and the next 30 s as before, so a phone in a crowd moves once, only sooner.
A front that answers each fetch after 8 s still passes for a busy one, and 2,000 pages then take 24.5 s. That is open, as `dawdling-front`.
