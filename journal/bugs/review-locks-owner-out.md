# Colleagues who waited for the review locked its owner out

**Found by** a model testing the console.

**How it showed.** After a restore, five logins by colleagues with their right passphrases made the owner wait, although only she can do the review.

**Cause.** A try is counted before its outcome is known, and was taken back only by a login that succeeded.

**Fix.** It is taken back whenever the passphrase was right.

**Test.** `a_login_from_a_backup_waits_for_the_review`, whose sixth try got 429 before the fix.
