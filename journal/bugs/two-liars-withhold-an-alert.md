# Open: two lying relays can withhold an alert from an encrypted reader

**Found by** the model that designed [the audits](../auditing-encrypted-reads.md). We first called it a limit. It breaks the first promise under the default reads, so it is a bug.

**How it shows.** Her front and its partner answer as if her channel were absent from the few pages of one alert, and vouch for that. The alert never comes, and her phone says that it is current.
Two liars among six replicas are the pair of one phone in 15. They must know or guess when the alert is sent, and they can forge nothing.

**Cause.** Only the partner's voucher says that an answer was computed from the true page. One answer in 1,000 is audited, so three spoilt pages are caught once in 330 times.
She may not react to what she decrypts, since relays could then find her channel by spoiling one after another.

**Untried cures.**

| Cure | What it would cost |
| --- | --- |
| A third replica vouches too, so that two liars always fail | Half as much arithmetic again, and three replicas must answer her |
| The agent repeats each alert at secret times, in columns that would have been cover. Liars must then spoil so many pages that an audit catches them | The alert comes late. Each repeat must heed cancellations, removals, blocks and expiry |

**Test.** `an_alert_comes_though_her_two_relays_spoil_only_its_pages`, which is expected to fail. Its organizer is simulated, so the second cure must be added to that too.
