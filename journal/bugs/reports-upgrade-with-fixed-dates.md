# Files with fixed dates hid an upgrade

**Found by** a model that tried other projects' bug reports.

**How it showed.** A tool gave every file of every release one date. Browsers kept the old app for good.

**Cause.** nginx tells versions apart by date and length, and the service worker always has the same length. So it answered "not modified".

**Fix.** `packaging/nginx/app.conf` turns both checks off. Another web server needs the same, as the guide now says.

**Cost.** An upgrade fetches unchanged files too, 0.9 MB in all.

**Tests.** `releases.test.js`.
