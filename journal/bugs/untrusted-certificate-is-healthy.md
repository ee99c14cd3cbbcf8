# A self-signed certificate passed the relay's status

**Found by** a model testing the fix for [a full nginx](reports-nginx-runs-out.md).

**How it showed.** nginx showed its default site's certificate, and `lantern relay status` exited 0, even with nothing behind nginx.

**Cause.** An unknown issuer ended the check and passed it, since browsers may trust an authority that the relay's machine does not.

**Fix.** The probe carries Mozilla's authorities (`webpki-roots`) beside the machine's, and every error of the certificate is a problem. A first fix only checked the name, so a self-signed certificate with the right one still passed.

**Cost.** A private authority must be installed on the relay's machine, or named in `SSL_CERT_FILE`. A chain without its intermediate fails, though some browsers would fetch that.

**Tests.** `a_status_says_that_a_full_web_server_turns_browsers_away` and `a_status_refuses_a_certificate_for_another_name_whoever_issued_it`.
