# Touching a notification showed the app's server that she had one

**Found by** a model that tried it in Chromium, with a real pointer on a virtual screen.

**How it showed.** With the browser's clock 25 hours on, it fetched `service-worker.js` 31 s after a notification was tapped or dismissed. It fetched nothing if the notification was left alone, or if only an hour had passed.

**Cause.** Either act starts the worker, and a browser checks a worker that it starts if it has not done so for a day.

**Fix.** An open app has it checked every 12 hours, on a timer.

**Cost.** The app's server sees her address twice a day, and not only when she opens the app.

**What is left.** [A notification that is still there 12 hours after the app was closed](old-notification-fetches-worker.md).

**Test.** The last step of `device.test.js` checks the timer. A headless browser has no notification to touch.
