# Retries go down connections that her router has forgotten

**Found by** a model that tried other projects' bug reports.

**How it showed.** With relays behind nginx, an alert took 16 s after her router lost its connections.

**Cause.** The reader gives up on a request, but the browser sends the next down the same dead HTTP/2 connection.

**Open.** No fix was tried, for lack of time. A script cannot close the browser's connections, but a WebSocket or HTTP/1.1 may avoid the pool.

**Tests.** An expected failure in `connections.test.js`. It first uses a connection to every relay, so the reader's random choice does not matter. The alert then took about 25 s.
