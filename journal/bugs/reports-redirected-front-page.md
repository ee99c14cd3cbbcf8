# A redirect kept the app from opening again

**Found by** a model that tried other projects' bug reports.

**How it showed.** A server sent `/` on to `/index.html`. She joined, and from then on got the browser's error page.

**Cause.** The service worker kept the redirected answer, which browsers refuse for a page.

**Fix.** It answers with a copy, which has no trace of the redirect.

**Tests.** `releases.test.js`.
