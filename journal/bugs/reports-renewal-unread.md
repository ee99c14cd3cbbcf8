# An expired certificate shuts browsers out, and no status says so

**Found by** a model testing the app behind real servers.

**How it shows.** A relay that cannot read its renewed `--web-certificate` shows browsers the expired one, and no status says so.

**Cause.** `WebCertificate` keeps the old pair when it cannot read the new one, and drops the error. Nothing reads a certificate's dates.

**Fix.** The status has a problem while the files cannot be used, and another once the certificate has expired. Files that failed are tried again after a second.
A relay whose files were missing at its start used to exit, which took a replica from every phone. It now runs, logs the error and has that problem.

**Cost.** The relay links `x509-parser`.

**Test.** `a_status_says_that_browsers_are_shown_an_expired_certificate`, and `a_relay_runs_without_its_web_certificate_says_so_and_takes_it_up_when_it_comes`.
