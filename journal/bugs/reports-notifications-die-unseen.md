# Notifications stop unseen when the service worker is removed

**Found by** a model that tried other projects' bug reports.

**How it showed.** A cleaner removed the worker of an open app. Alerts reached the inbox without notifications, and the app said "Up to date".

**Cause.** `notices.js` notes once that it has a worker, and only logs a notification that fails.

**Fix.** Each tab asks the browser for its worker every 2 s, and warns while there is none. It registers it again once a minute. Doing so when a notification fails would show the network that an alert had come.

**Tests.** The first in `losses.test.js`.
