# Notifications stop unseen when the service worker is removed

**Found by** a model that tried other projects' bug reports.

**How it showed.** A cleaner removed the worker of an open app. Alerts reached the inbox without notifications, and the app said "Up to date".

**Cause.** `notices.js` notes once that it has a worker, and only logs a notification that fails.

**Open.** No fix was tried, for lack of time. A failure should register the worker again, and warn her until that works.

**Tests.** An expected failure in `losses.test.js`.
