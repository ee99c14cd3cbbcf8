# Open: smaller faults of the app's screens and notifications

**Found by** models that tested and reviewed the app.

| Bug | How it shows | Cause | The cure, which is untried |
| --- | --- | --- | --- |
| `reload-hides-outage` | After a reload during an outage, the status was a calm blue for 24 s | A new reader gives no verdict until its own tries have failed | Store that she was cut off, and say so until a page comes |
| `red-bar-covers-text` | The bar for an urgent alert covers that alert's text near the foot of the screen. It can cover the Join buttons too | The bar lies over the page, and shows whenever the text begins in the last 13 rem | Give the bar room of its own below the page |
| `join-buttons-out-of-sight` | On a small screen, a housemate does not see "Join as someone else" until he scrolls | The status and the terms come first | Put the terms below the answers, or scroll to them |
| `every-missed-alert-rings` | After an absence, each missed alert has a notification of its own | They are raised one by one | Sum up the ordinary ones beyond a few |
| Rejoining | Just after she has rejoined, the status still tells her to get a new invitation | Probably that the ended enrolment counts until the new one is confirmed | Leave that advice out while a reply is waiting |
| Ringing twice | With wake-ups on, an alert can ring twice if a tab closes just as it comes | An alert is noted as raised only afterwards, so that none is missed | Do not raise one whose notification is on the screen |
| A crowd of browsers | A browser may wait at three crowded relays, and add to their load | A queue notice comes before TLS, where a page cannot read it | Send the notice on the WebSocket |

**Tests.** The first is expected in `crates/app/browser/proxies.test.js`, and the next three in `slips.test.js`. The last three have none yet.
