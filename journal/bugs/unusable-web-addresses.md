# `fed set` signed web addresses that no browser can use

**Found by** a model testing the commands, once.

**How it showed.** It left no script, so which addresses it tried is not known.

**Cause.** By reading, two kinds passed: a port that browsers block, and a page's address, to which a link adds a slash.

**Fix.** Both are refused, with the reason.

**Test.** `an_address_that_no_browser_can_use_is_refused`.
