# The app stops on a disk that is really full

**Found by** a model testing the clients.

**How it showed.** With the browser's profile on a full disk, three of four alerts were not shown until there was room. The app said that it was not running, and lost nothing.

**Cause.** From reading the code: Chromium closes the database after the failed write. That ends the keeper, and the next cannot open the store. Earlier tests only lowered a quota.

**Open.** No fix was tried, for lack of time. The keeper must go on from memory, and still tell this from storage that was erased.

**Tests.** An expected failure in `losses.test.js`. Mounting a small disk needs privileges, so it closes the database itself and makes opening fail.
