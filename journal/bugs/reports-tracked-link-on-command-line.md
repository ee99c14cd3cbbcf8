# The command line refuses a link with a tracking parameter

**Found by** a model that tried other projects' bug reports.

**How it showed.** A messenger put `?clid=…` before the `#`. `lantern member join` asked for `--federation`.

**Cause.** `app_of_link` looks for the exact text `/#lantern:`.

**Open.** No fix was tried, for lack of time. It needs the same fix as [escaped links](reports-pasted-link-escaped.md).

**Tests.** An expected failure in `links.test.js`.
