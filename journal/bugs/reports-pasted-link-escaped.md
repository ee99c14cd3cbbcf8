# A link with escaped colons opens, but cannot be pasted

**Found by** a model that tried other projects' bug reports.

**How it showed.** A mail program wrote the colons as `%3A`. The app's form and `lantern member join` refused the link.

**Cause.** Only `considerLink` in `joining.js` undoes the escapes.

**Open.** No fix was tried, for lack of time. Links should be parsed in one place, by a URL library.

**Tests.** Two expected failures in `links.test.js`.
