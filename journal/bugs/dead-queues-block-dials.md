# Three dead dials kept a subscriber from dialling

**Found by** a model testing [the new queues](../deadlines-and-queues.md), which caused it. No release had it.

**How it showed.** Relays hung, and their machines were switched off and on. Alerts then took 19 s.

**Cause.** A dial that a machine took just before it lost power looks like a place in a queue, and three of those forbade any other for 30 s.

**Fix.** While she waits in three queues, she trades the last place for a new dial after 5.5 s of silence. A fourth connection would have filled relays in a storm, and TCP's keepalive does not pass a proxy.

**Test.** `dials_that_hung_machines_took_do_not_keep_a_phone_from_them_once_they_are_back`.

**Cost.** One dial every 5.5 s in a long queue. It costs no handshake unless its turn comes.
