# Three ordinary set-ups stopped or slowed wake-ups

**Found by** a model that read other projects' bug reports, and tried them on the host with mock push services.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an IPv6 route that lost everything, no push went out, and `lantern fed status` said that nobody could open the app | Both waited for a name's first address until their time was up | Both race the addresses, with the code that links use. A visit looks the name up afresh, so that a check notices a name that has lapsed | The race has its own tests, in `crates/link/src/dial/tests.rs`. That these two use it has none, since a dead route needs a network namespace |
| Under the rule that Google publishes, wake-ups came every three minutes at best. Its real service was not tried | Each push had `Topic: wake`, which that service throttles | A push has no topic | `a_push_has_no_topic_by_which_a_service_would_throttle_it` |
| Behind a proxy that writes `address:port` in `X-Forwarded-For`, every subscription got 400 | Only a bare address was read | A port and brackets are allowed | `a_proxy_may_write_a_port_after_the_visitors_address` |

**Cost.** A device that comes back online can find two pushes waiting, and not one. No more can wait, since a push lives for one period.
