# A malformed language tag emptied the inbox

**Found by** a model that tried other projects' bug reports.

**How it showed.** With the language `en-US@posix`, the app said "Up to date" and showed none of her alerts.

**Cause.** Formatting a date with that tag throws. The tab had already noted that it had an inbox.

**Fix.** A tag that `Intl` refuses gives way to the plain language. An inbox counts only once it has been drawn.

**Tests.** `languages.test.js`.
