# nginx's stock limit turns browsers away

**Found by** a model that tried other projects' bug reports.

**How it showed.** One worker with Debian's limit served 383 browsers, and `lantern relay status` exited with 0.

**Cause.** Each browser takes two of its 768 connections. The limit is in `nginx.conf`, where the shipped file cannot set it, and the relay never sees those who are refused.

**Fix.** The shipped file and the guide's step now give `worker_connections` and `worker_rlimit_nofile`, for 16,000 browsers a core. That mends only the instructions: nginx takes one `events` block, so no shipped file can set it.

So `lantern relay status` now asks at the relay's web address as a browser would, and fails if it is turned away. That also shows an nginx that is down, or whose certificate has expired. An authority that this machine does not know is [no problem by itself](untrusted-certificate-is-healthy.md), since browsers may know it.
The check sees one moment, and one of nginx's workers. `/healthz` and `fed status` do not make it.

**Tests.** `connections.test.js` serves 1,000 browsers with the limit that the shipped file gives. `a_status_says_that_a_full_web_server_turns_browsers_away` checks the status.
