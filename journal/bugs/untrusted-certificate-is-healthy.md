# A self-signed certificate for another name passed the relay's status

**Found by** a model testing the fix for [a full nginx](reports-nginx-runs-out.md).

**How it showed.** nginx showed its default site's certificate, and `lantern relay status` exited 0, even with nothing behind nginx.

**Cause.** An unknown issuer ended the check, before the name or the request was tried.

**Fix.** The probe then asks again, and takes any issuer. A wrong name or a failed request is a problem. Otherwise the command says that it does not know the issuer.

**What is left.** An unknown issuer alone does not fail the status, since members' browsers may trust an authority that the relay's machine does not.

**Test.** `a_status_checks_the_name_in_a_certificate_of_an_unknown_issuer`.
