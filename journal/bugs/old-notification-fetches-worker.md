# Touching an old notification can show the app's server that she had one (open)

**Found by** the model that fixed [notification-fetches-worker](notification-fetches-worker.md).

**How it shows.** She taps or dismisses a notification 12 hours or more after the app was closed. The browser may then fetch `service-worker.js`, which it would not have done without the notification.

**Cause.** A browser checks a worker that it starts, if it has not done so for a day. An open app has it checked every 12 hours, but a closed one runs no timer.

**Why it stays.** A page cannot turn that check off. Taking notifications back as the app closes would take unread alerts off her screen.

**Test.** There is none. The tests' browser is headless, so it has no notification to touch, and an event that a script makes does not cause the check. It also takes a browser whose own clock moves on by a day.
