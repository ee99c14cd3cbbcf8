# Alerts were open to online translation

**Found by** a model that tried other projects' bug reports.

**How it showed.** A browser in another language offers to translate a page, which can send its text to the browser's maker. Nothing kept alerts, names or the roster from that.

**Cause.** Neither the app nor the console opted out.

**Fix.** Both pages have `translate="no"`, and the `notranslate` tag that Chrome reads.

**Cost.** The browser no longer translates the buttons either.

**Tests.** `languages.test.js` in the app and `translation.test.js` in the console. They check the marks, and run no translator.
