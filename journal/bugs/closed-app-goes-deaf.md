# A closed app could lose its wake-ups, and told nobody

**Found by** a model that read browsers' sources and bug reports, and tried them in Firefox with a mock push service.

In both cases an urgent alert did not ring, and only Settings said that the checks had stopped.

| Bug | How it showed | Cause |
| --- | --- | --- |
| `paused-notifications-end-wake-ups` | With its notifications paused, Firefox ended the subscription after 15 or 16 pushes. That is about an hour at the usual period | Firefox allows a site 16 pushes that show nothing, until her next visit. The worker took asking for a notification for showing one |
| `push-service-forgets` | The push service dropped its record of the browser, as it may. No push came again | Nothing listened for `pushsubscriptionchange` |

**Fix.** At each push the worker looks whether its silent notification shows, and subscribes anew after 8 that did not. It does the same at `pushsubscriptionchange`, and a tab does if it opens and finds no subscription. If the worker fails, a notification tells her. The app's first screen says when checks have stopped.
A renewal takes its turn among the pushes and ends before any decrypting, so its time shows no alert.

**Why not renew at every eighth push.** That was the first idea, and passes a short trial. But Firefox gives a new subscription `8 * days^-0.8` unseen pushes, by the days since her last visit, and none after a month. Blind renewals would end a subscription that was doing well, and show the host her address twice an hour. For the same reason the 8 falls to 1 within two days of her last visit.

**Cost.** The host sees her address at each renewal, and can guess that her notifications are paused. Each wake-up waits half a second for the look.

**Limit.** By that formula, a pause still ends the wake-ups if she has not opened the app for a month. They begin again when she does.

**Tests.** Three steps of `crates/app/browser/wake.test.js`. CI has only Chromium, so one counts Firefox's allowance itself, and another raises the event itself.
