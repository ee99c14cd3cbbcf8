# A full relay refused the partners that it needed

**Found by** a model reading the causes of [the restart storm](restart-storm.md). This is the relay's part of that.

**Cause.** Overload looked like failure in three ways.

- Partners dialled the phones' listener, so they were turned away with the phones, or waited behind their handshakes.
- A phone that had waited 10 s for its handshake was dropped, and dialled again.
- A front that was late with every page still took new sharings as fast as they came.

**Fix.**

- A partner puts a signature in the server name of its first TLS message. The front reads that before deciding, and gives the dial one of four places that are that replica's own. Someone on the path can copy it, and gains only a handshake.
- A phone keeps its turn for 60 s, and a connection that has sent nothing takes none.
- While the front itself, or more partners than can be spared, are a second late with 64 followings, requests for keys wait in a queue. Sixteen still leave it every 100 ms, so a lie cannot shut it.

**What lost.** Knowing partners by address fails behind a proxy, and where phones share the address. Another port would need a change to the directory and to firewalls.

**Tests.** `partners_reach_a_front_whose_connections_are_all_taken` and `phones_queue_for_keys_only_while_no_team_keeps_up`.
