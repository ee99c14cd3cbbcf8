# The app stops on a disk that is really full

**Found by** a model testing the clients.

**How it showed.** With the browser's profile on a full disk, three of four alerts were not shown until there was room. The app said that it was not running, and lost nothing.

**Cause.** From reading the code: Chromium closes the database after the failed write. That ends the keeper, and the next cannot open the store. Earlier tests only lowered a quota.

**Fix.** A closed database is opened again at each write, and the keeper goes on from memory while that fails. It ends only if the database opens without its stamp, which means that it was erased.
On a real full disk that was not enough: aborting a transaction that the browser had already ended threw, which ended the keeper too.
The stamp was at first looked for only once, which fails while the browser is still erasing. A model testing that saw "Up to date" for 48 s, so it is now tried until it answers. `losses.test.js` clears the site's data and makes the first look fail.

**What is left.** If she closes the app meanwhile, it cannot read her keys until the browser opens the database again.

**Test.** In `losses.test.js`. Mounting a small disk needs privileges, so it closes the database itself and makes opening fail.
