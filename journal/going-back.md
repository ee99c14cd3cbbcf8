# Going back after clocks that were ahead

Page numbers and hashes already order a log. Rising rounds did three other jobs, and each needed its own answer.

| Job | Now |
| --- | --- |
| No key that a phone has erased is needed again | A shard goes back only within a day. Further back takes a repair, which begins an era |
| A leader cannot stay before a revocation | A follower takes `GoBack` only if its own clock says that the last round has not come, another replica has the entry, or no directory has taken effect since. The rules for late rounds apply too |
| Retired relays cannot go on under an old round | A phone takes an earlier round only if the page's version is not closed in the later one |

## Options

| Option | Result |
| --- | --- |
| An epoch in byte 45 of the header, with an era of keys for each | It would cure errors of any size. It changes pages, receipts, subscriptions and archives, and an era needs a first day that every reader knows without the page. Not built |
| Go back only into rounds that the jump skipped | It tells "were ahead" from "are behind". But a slow drift that a time server ends leaves no gap |
| Let `Publish` admit a much earlier round | No new format. But a replica of 0.6.0 would commit the entry and skip it, and so build another chain. It cannot read a new entry, and only falls behind |
| Phones keep yesterday's keys for some hours more | It only moves the limit, and weakens forward secrecy |
| A repair that voids nothing | Built, for errors past midnight. Its `last_round` is that of the last true page, so agents send again what they saved since |

## What keeping the pages broke

A version is closed from some round on. Pages from the future name an old version in a late round, so retiring a relay soon afterwards would have made them unverifiable for good.
After a repair, they are judged by what was closed at the repair. After going back, each replica reports its `latest_round`, and `fed` closes nothing before that.

The first guess was that agents would need much work. They already discarded offers from the future, for repairs. Only the receipt of the page that goes back was misread, as one for a skipped round.
An agent that was off meanwhile missed the step at first, as a model testing the fix found. It now compares its first receipt with its last expiry and its 256 newest open alerts.
An agent answers each round once, so after going back by under a minute it offers nothing until it reaches a new round.
