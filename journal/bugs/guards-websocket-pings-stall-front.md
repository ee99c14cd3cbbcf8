# One address's WebSocket pings stalled every subscriber

**Found** by a model testing the guards of 0.6.0.

**How it showed.** 2,000 WebSockets that sent pings without a pause made alerts late at another address, and filled the relay's memory.

**Cause.** Requests wait at the front's gate, but pings were answered below it. Pongs, text, empty messages and empty fragments were free too.

**Fix.** Each connection may send only so many bytes that carry no request (`serve/src/browser/overhead.rs`), and ends past that. They are counted at the socket, since the library never shows empty fragments.

**Cost.** A client that keeps pinging more often than about every 4 s is cut off, as is one that sends thousands of one-byte messages at once.

**Test.** `a_flood_of_frames_that_carry_no_request_ends_the_connection`.
