# Retries go down connections that her router has forgotten

**Found by** a model that tried other projects' bug reports.

**How it showed.** With relays behind nginx, an alert took 16 s after her router lost its connections.

**Cause.** The reader gives up on a request, but the browser sends the next down the same dead HTTP/2 connection.

**Fix.** The shipped nginx files use HTTP/1.1, where giving up on a request closes its connection, and a relay's site keeps no idle ones.

**Cost.** Behind nginx, each request takes a handshake. A feed or a subscription is one request.

**Test.** "An alert is on time after her router restarts", in `connections.test.js`.
