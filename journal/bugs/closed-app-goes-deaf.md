# Open: a closed app can lose its wake-ups, and tells nobody

**Found by** a model that read browsers' sources and bug reports, and tried them in Firefox with a mock push service.

In both cases an urgent alert does not ring. Only Settings says that the checks have stopped.

| Bug | How it shows | Cause | The cure, which is not built |
| --- | --- | --- | --- |
| `paused-notifications-end-wake-ups` | With its notifications paused, Firefox ended the subscription after 15 or 16 pushes. That is about an hour at the usual period | Firefox allows a site 16 pushes that show nothing, until her next visit. The worker takes asking for a notification for showing one | Subscribe anew after a fixed count of pushes, which fills the allowance. The host would see each renewal |
| `push-service-forgets` | The push service drops its record of the browser, as it may. No push comes again | `wake-worker.js` does not listen for `pushsubscriptionchange` | Subscribe again and tell the host, with the key and the period kept in the worker's notes. If that fails, raise a notification |

A rough trial of each cure passed the case that showed its bug. Neither was checked for what it shows the host or a relay.

**Tests.** Two steps of `crates/app/browser/wake.test.js` expect them. CI has only Chromium, so one counts Firefox's allowance itself, and the other raises the event itself.
