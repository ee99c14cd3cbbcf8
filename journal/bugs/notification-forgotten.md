# With two tabs, the app could lose hold of a notification

**Found by** a browser test that once saw no notification.

**Cause.** Whenever a tab lists notifications, Chrome drops its record of any that is not yet on the screen. By its source, one that is being raised just then is still shown. But it is never listed, so no correction or erasure can take it back.
Each tab did these things in turn, but a second tab lists them as it opens, and the tests listed them every 100 ms. In a bare page, 331 of 1,000 were forgotten when a listing followed within 2 ms, and none without one or under a lock.

**Fix.** All tabs, and the tests, take turns by one Web Lock. A tab waits 2 s for it at most, since another may be frozen in its turn, and a late alert is worse than a forgotten notification.

**Tests.** In device.test.js: "no notification is forgotten while another tab takes one back", which lost 27 of 100 before the fix, and the next, about a frozen tab.
