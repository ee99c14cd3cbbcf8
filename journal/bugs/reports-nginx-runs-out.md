# nginx's stock limit turns browsers away

**Found by** a model that tried other projects' bug reports.

**How it showed.** One worker with Debian's limit served 383 browsers, and `lantern relay status` exited with 0.

**Cause.** Each browser takes two of its 768 connections. The limit is in `nginx.conf`, where the shipped file cannot set it, and the relay never sees those who are refused.

**Open.** No fix was tried, for lack of time. Raising `worker_connections` and `worker_rlimit_nofile` avoids it.

**Tests.** An expected failure in `connections.test.js`.
