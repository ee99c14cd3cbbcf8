# A link with escaped colons opens, but cannot be pasted

**Found by** a model that tried other projects' bug reports.

**How it showed.** A mail program wrote the colons as `%3A`. The app's form and `lantern member join` refused the link.

**Cause.** Only `considerLink` in `joining.js` undoes the escapes.

**Fix.** `find_codes` undoes them, for every program and kind of code.

**Tests.** Two in `links.test.js`.
