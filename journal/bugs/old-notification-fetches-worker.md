# Touching an old notification can show the app's server that she had one (open)

**Found by** the model that fixed [notification-fetches-worker](notification-fetches-worker.md).

**How it shows.** She taps or dismisses a notification 12 hours or more after the app was closed. The browser may then fetch `service-worker.js`, which it would not have done without the notification.

**Cause.** A browser checks a worker that it starts, if it has not done so for a day. An open app has it checked every 12 hours, but a closed one runs no timer.

**Why it stays.** A page cannot turn that check off. Taking notifications back as the app closes would take unread alerts off her screen.

**Test.** `closed.test.js` expects it. Chromium runs under libfaketime, whose offset moves on by 25 hours. A headless browser has no notification to touch, so the test has the browser start the worker, as a touch does, and then stop it.
Its controls are that the same act asks nothing on the same day, and that the new day alone asks nothing.
An event that a script makes does not cause the check, and nor does a start alone: a worker with a debugger attached never stops by itself.
