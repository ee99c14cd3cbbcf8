# The command line refuses a link with a tracking parameter

**Found by** a model that tried other projects' bug reports.

**How it showed.** A messenger put `?clid=…` before the `#`. `lantern member join` asked for `--federation`.

**Cause.** `app_of_link` looks for the exact text `/#lantern:`.

**Fix.** It finds the fragment, escaped or not, and drops any query before it.

**Tests.** The last in `links.test.js`.
