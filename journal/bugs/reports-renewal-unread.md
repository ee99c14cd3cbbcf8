# An expired certificate shuts browsers out, and no status says so (open)

**Found by** a model testing the app behind real servers.

**How it shows.** A relay that cannot read its renewed `--web-certificate` shows browsers the expired one, and no status says so.

**Cause.** `WebCertificate` keeps the old pair when it cannot read the new one, and drops the error. Nothing reads a certificate's dates.

**Not attempted.** There was no time for a fix.

**Test.** `a_status_says_that_browsers_are_shown_an_expired_certificate` is expected to fail.
